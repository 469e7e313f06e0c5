"""A share's label stays true, and its block has what its manifest says."""

import random

import numpy as np
import pytest

from pushsum.accounts.parts import UNIT_COUNT, Part
from pushsum.accounts.state import create_state
from pushsum.accounts.sums import Lane, Term
from pushsum.errors import ProtocolError
from pushsum.pairs.precision import Grid
from pushsum.pairs.share import Share, decode_share
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages.pairs import TermConditions

SIZE = 128
BOUNDS = (0, SIZE)


def create_share(part, weight_units=0):
    """Return the share of one term, whose entry is 1 at the index of its author."""
    return Share.from_term(Term(part, weight_units, np.eye(SIZE)[part.author_id]), TermConditions())


@pytest.mark.parametrize("seed", range(5))
def test_a_block_matches_its_manifest_whichever_halves_are_lost_or_repeated(seed):
    rng, state = random.Random(seed), create_state(TensorSchema.from_tensors({"w": np.zeros((SIZE, 1))}), 1, 1)
    grid = Grid(state, 0, Lane.UPDATE, rng)
    parts = [Part(index, 0, 1, rng.choice([0, UNIT_COUNT // 3])) for index in range(8)]
    shares = [create_share(part, 10**20) for part in parts]
    for _ in range(60):
        sender, receiver = rng.sample(range(len(shares)), 2)
        shares[sender], half = shares[sender].split_halves(grid)
        for _ in range(rng.choice([0, 1, 1, 2])):
            shares[receiver] += decode_share(half.encode_payloads(BOUNDS), TermConditions(), BOUNDS)
        total = shares[receiver].compute_sum(2.0**-24)
        missing = [total.manifest.list_missing_parts(Part(index, 0, 1)) for index in range(8)]
        fractions = [1 - sum(part.fraction for part in each) for each in missing]
        assert total.mass[:8] == pytest.approx(fractions, abs=1e-5)
        assert total.header.weight_units == pytest.approx(sum(fractions) * 10**20, rel=1e-12)
        assert all(fraction <= part.fraction + 1e-15 for fraction, part in zip(fractions, parts, strict=True))


def test_of_two_overlapping_rows_the_shorter_is_a_conflict():
    shorter, longer, other = Part(1, 0, 2), Part(1, 0, 3, 5), Part(1, 3, 4)
    assert sum(map(create_share, [shorter, longer, other]), Share()).find_conflicts() == [shorter]
    assert not sum(map(create_share, [longer, longer, other]), Share()).find_conflicts()


@pytest.mark.parametrize(
    ("index", "change"),
    [
        (0, lambda rows: rows[:-1]),
        (0, lambda rows: rows[64:] + rows[:64]),
        (0, lambda rows: rows[:64] * 2),
        (0, lambda rows: bytes(64) + rows[64:]),
        (1, lambda _: np.array([1.0]).tobytes()),
        (1, lambda _: np.array([1.0, np.nan]).tobytes()),
        (1, lambda _: np.array([1.0, -0.5]).tobytes()),
        (1, lambda _: np.array([1e-200, 0.0]).tobytes()),
        (1, lambda _: np.zeros(2).tobytes()),
        (2, lambda mass: mass[:-1]),
    ],
)
def test_a_malformed_half_is_refused(index, change):
    payloads = (create_share(Part(1, 0, 1)) + create_share(Part(2, 0, 1))).encode_payloads(BOUNDS)
    payloads[index] = change(payloads[index])
    with pytest.raises(ProtocolError):
        decode_share(payloads, TermConditions(), BOUNDS)
