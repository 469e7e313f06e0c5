"""Manifests, compared with Python sets of labels."""

import random
import struct

import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.base.constraints import compile_check
from pushsum.errors import ProtocolError
from pushsum.serialization import Serializer
from tests.fuzzing import fuzz_parser

AUTHOR_IDS = [0, 1, 256, 2**63 - 2, 2**63 - 1]


def pack_rows(rows):
    return b"".join(struct.pack("<QQQ", *row) for row in rows)


def build_manifest(labels):
    starts = sorted((author_id, label) for author_id, label in labels if (author_id, label - 1) not in labels)
    stops = sorted((author_id, label + 1) for author_id, label in labels if (author_id, label + 1) not in labels)
    return Manifest(pack_rows((*start, stop) for start, (_, stop) in zip(starts, stops, strict=True)))


def generate_labels(rng, offset):
    labels = set()
    for _ in range(rng.choice([0, 1, 5, 150])):
        author_id, start = rng.choice(AUTHOR_IDS), offset + rng.randrange(281)
        labels.update((author_id, start + index) for index in range(rng.choice([1, 2, 20])))
    return labels


@pytest.mark.parametrize("offset", [0, 2**62 - 300])
def test_operations_match_sets(offset):
    rng = random.Random(0)
    for _ in range(150):
        labels, other_labels = generate_labels(rng, offset), generate_labels(rng, offset)
        if rng.random() < 0.5:
            other_labels -= labels
        manifest, other = build_manifest(labels), build_manifest(other_labels)
        manifest.check_invariants()
        assert bool(manifest) == bool(labels)
        assert manifest | other == build_manifest(labels | other_labels)
        assert manifest.overlaps(other) == bool(labels & other_labels)
        assert manifest.list_author_ids() == sorted({author_id for author_id, _ in labels})
        for author_id in [*AUTHOR_IDS, 7]:
            author_labels = [label for label_author_id, label in labels if label_author_id == author_id]
            start, stop = offset + rng.randrange(301), offset + rng.randrange(301)
            expected_count = sum(start <= label < stop for label in author_labels)
            assert manifest.count_labels(author_id, start, stop) == expected_count
            assert manifest.get_stop(author_id) == max(author_labels, default=-1) + 1


def test_adjacent_ranges_merge_and_an_empty_range_is_the_empty_set():
    assert Manifest.from_range(1, 0, 3) | Manifest.from_range(1, 3, 2**62) == Manifest.from_range(1, 0, 2**62)
    assert Manifest.from_range(1, 3, 3) == Manifest()


@pytest.mark.parametrize("arguments", [(-1, 0, 1), (2**63, 0, 1), (0, -1, 1), (0, 2, 1), (0, 0, 2**62 + 1)])
def test_an_invalid_range_raises(arguments):
    with pytest.raises(ValueError, match="author_id"):
        Manifest.from_range(*arguments)


@pytest.mark.parametrize("valid_row_count", [0, 100])
@pytest.mark.parametrize(
    "rows",
    [
        [(1, 2, 2)],
        [(1, 3, 2)],
        [(2**63, 0, 1)],
        [(1, 0, 2**62 + 1)],
        [(1, 0, 2), (1, 2, 3)],
        [(1, 0, 2), (1, 1, 3)],
        [(1, 5, 6), (1, 0, 1)],
        [(2, 0, 1), (1, 5, 6)],
    ],
)
def test_a_received_manifest_must_be_canonical(rows, valid_row_count):
    manifest = Manifest(pack_rows([(0, 2 * index, 2 * index + 1) for index in range(valid_row_count)] + rows))
    serializer = Serializer(Manifest)
    with pytest.raises(ProtocolError):
        compile_check(Manifest)(serializer.decode(b"".join(serializer.encode(manifest))), 1)


def test_fuzzed_manifests_are_rejected_or_canonical():
    def parse_manifest(data):
        manifest = Manifest(data)
        manifest.check_invariants()
        assert manifest | manifest == manifest

    samples = [pack_rows((index // 3, 9 * index, 9 * index + 4) for index in range(count)) for count in (4, 60)]
    fuzz_parser(parse_manifest, samples, ProtocolError)


def test_a_snapshot_has_equal_large_manifests_once():
    def create_manifest(stop):
        return Manifest.from_parts(Part(author_id, 0, stop) for author_id in range(1000))

    manifests, serializer = [create_manifest(stop) for stop in (1, 1, 2, 1, 2)], Serializer(list[Manifest])
    data = b"".join(serializer.encode(manifests))
    assert len(data) < 2.1 * len(manifests[0].data)
    assert (decoded := serializer.decode(data)) == manifests
    assert len({id(each.data) for each in decoded}) == 2
