"""Manifests with parts, against a set of points."""

import random

import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import UNIT_COUNT, Part, encode_parts
from pushsum.errors import ProtocolError

CELL_COUNT = 4
CELL_SIZE = UNIT_COUNT // CELL_COUNT


def draw_part(rng, label_ranges):
    low, high = sorted(rng.sample(range(CELL_COUNT + 1), 2))
    return Part(rng.randrange(2), *rng.choice(label_ranges), low * CELL_SIZE, high * CELL_SIZE)


def list_points(parts):
    return {
        (part.author_id, label, cell)
        for part in parts
        for label in range(part.start, part.stop)
        for cell in range(part.low // CELL_SIZE, part.high // CELL_SIZE)
    }


def test_overlap_is_that_of_the_points():
    rng, label_ranges = random.Random(0), [(0, 1), (0, 3), (1, 3), (2, 4), (3, 4)]
    for _ in range(2000):
        first, second = ([draw_part(rng, label_ranges) for _ in range(rng.randrange(4))] for _ in range(2))
        manifests = Manifest.from_parts(first), Manifest.from_parts(second)
        assert manifests[0].overlaps(manifests[1]) == bool(list_points(first) & list_points(second))
        assert manifests[0] | manifests[1] == Manifest.from_parts(first + second)
        (manifests[0] | manifests[1]).check_invariants()


def test_the_missing_parts_complete_an_entry_and_its_weight():
    rng, entry = random.Random(1), Part(1, 2, 5)
    for _ in range(500):
        counted = [draw_part(rng, [(2, 5), (5, 6)]) for _ in range(rng.randrange(5))]
        manifest = Manifest.from_parts(counted)
        missing = manifest.list_missing_parts(entry)
        assert list_points(missing) == list_points([entry]) - list_points(counted)
        assert (manifest | Manifest.from_parts(missing)).count_labels(*entry[:3]) == 3
        weight_units, others = rng.randrange(-(2**70), 2**70), Manifest.from_parts(missing).list_missing_parts(entry)
        assert sum(part.scale_weight(weight_units) for part in missing + others) == weight_units


@pytest.mark.parametrize(
    "data",
    [
        b"x",
        encode_parts([Part(1, 0, 1)]),
        encode_parts([Part(1, 1, 1, 0, 5)]),
        encode_parts([Part(1, 0, 1, 5, 5)]),
        encode_parts([Part(1, 0, 1, 5, UNIT_COUNT + 1)]),
        encode_parts([Part(2, 0, 1, 0, 5), Part(1, 0, 1, 0, 5)]),
        encode_parts([Part(1, 0, 1, 0, 5), Part(1, 0, 1, 5, 9)]),
    ],
)
def test_malformed_parts_are_refused(data):
    with pytest.raises(ProtocolError):
        Manifest(parts=data).check_invariants()


def test_a_manifest_absorbs_an_earlier_one_that_had_only_parts_of_its_entries():
    earlier = Manifest.from_parts([Part(1, 0, 1, 0, 5), Part(2, 0, 1, 0, 5)])
    for later in (Manifest.from_parts([Part(1, 0, 2), Part(2, 0, 1, 0, high)]) for high in (9, UNIT_COUNT)):
        assert later | earlier == earlier | later == later
