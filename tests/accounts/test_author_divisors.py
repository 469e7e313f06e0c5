"""A branch knows the divisor of each author's last block, or that it does not know it."""

import random

import pytest

from pushsum.accounts import author_divisors
from pushsum.accounts.author_divisors import AuthorDivisors, merge_divisors
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part

EMPTY = Manifest(), AuthorDivisors()


def add_block(branch, author_ids, divisor, digest=0):
    parent, divisors = branch
    added = Manifest.from_parts(Part(each, parent.get_stop(each), parent.get_stop(each) + 1) for each in author_ids)
    return parent | added, divisors.add_block(parent, added, parent | added, divisor, digest)


def list_divisors(branch, author_ids):
    return [branch[1].find_divisor(branch[0], each) for each in author_ids]


@pytest.mark.parametrize("seed", range(3))
def test_each_author_has_the_divisor_of_its_last_block_and_no_other_is_kept(seed):
    rng, branch, expected = random.Random(seed), EMPTY, {}
    author_ids = [2**62 + each for each in rng.sample(range(50), 20)]
    for _ in range(100):
        authors, divisor = rng.sample(author_ids, rng.randrange(4)), rng.uniform(1, 100)
        branch = add_block(branch, authors, divisor)
        expected |= dict.fromkeys(authors, divisor)
        assert list_divisors(branch, author_ids) == [expected.get(each) for each in author_ids]
    assert len(branch[1].values) == 8 * len(set(expected.values()))


def test_only_sparse_blocks_add_the_digest_of_the_previous_block_of_each_author():
    assert not add_block(add_block(EMPTY, [1], 10.0), [1], 20.0)[1].previous_numbers
    branch = EMPTY
    for author_ids, digest in [([2], 3), ([1, 2], 5), ([2, 3], 0), ([1], 7)]:
        branch = add_block(branch, author_ids, 10.0, digest)
    assert [branch[1].find_projection_digest(branch[0], each, is_previous=True) for each in (1, 2, 3)] == [5, 5, None]
    assert len(branch[1].values) == 8 * 3


def test_the_oldest_divisors_become_unknown(monkeypatch):
    monkeypatch.setattr(author_divisors, "_MAX_VALUE_COUNT", 2)
    branch = EMPTY
    for author_id in (3, 1, 2):
        branch = add_block(branch, [author_id], 10.0 * author_id)
    assert list_divisors(branch, (1, 2, 3)) == [10, 20, None]


def test_a_merge_keeps_each_divisor_unless_the_branches_disagree():
    common = add_block(EMPTY, [1, 2, 3, 4], 10.0)
    branches = [add_block(common, [2, 4, 5], 20.0), add_block(common, [3, 4, 6], 30.0), EMPTY]
    manifest = branches[0][0] | branches[1][0]
    assert list_divisors((manifest, merge_divisors(branches, manifest)), range(1, 7)) == [10, 20, 30, None, 20, 30]


def test_a_step_in_two_blocks_has_no_divisor():
    first, second = (Manifest.from_parts([Part(1, 0, 1, *units)]) for units in ((0, 5), (5, 9)))
    divisors = AuthorDivisors().add_block(Manifest(), first, first, 10.0)
    assert divisors.find_divisor(first, 1) == 10
    assert divisors.add_block(first, second, first | second, 20.0).find_divisor(first | second, 1) is None


@pytest.mark.parametrize("values", [b"", b"x", bytes(8), b"\xff" * 8])
@pytest.mark.parametrize("numbers", [b"", b"\x01", b"\x01\x00", b"\xff\xff"])
def test_malformed_divisors_are_unknown(values, numbers):
    branch = Manifest.from_range(1, 0, 1), AuthorDivisors(values, numbers)
    assert list_divisors(branch, [1]) == [None]
    assert list_divisors(add_block(branch, [2], 10.0), [1, 2]) == [None, 10]
