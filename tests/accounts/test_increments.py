import random
import zlib

import pytest

from pushsum.accounts.increments import decode_increments, encode_increments
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.errors import ProtocolError


def create_manifest(rows):
    return Manifest.from_parts(Part(*row) for row in rows)


@pytest.mark.parametrize("seed", range(20))
def test_any_manifest_survives_a_round_trip(seed):
    rng = random.Random(seed)
    for _ in range(20):
        starts = [[(rng.randrange(30), rng.randrange(6)) for _ in range(rng.randrange(60))] for _ in range(2)]
        parent, manifest = (
            create_manifest((author_id, start, start + rng.choice((1, 2, 2**60))) for author_id, start in each)
            for each in starts
        )
        assert decode_increments(*encode_increments(manifest, parent), parent) == manifest


@pytest.mark.parametrize("training_fraction", [0.05, 0.5, 0.9])
def test_a_step_block_of_20000_trainers_has_a_manifest_of_about_a_bit_for_each(training_fraction):
    rng = random.Random(0)
    stops = {rng.getrandbits(63): rng.getrandbits(51) for _ in range(20_000)}
    parent = create_manifest((key, 0, stop) for key, stop in stops.items())
    manifest = create_manifest((key, stop, stop + 1) for key, stop in stops.items() if rng.random() < training_fraction)
    rest, data = encode_increments(manifest, parent)
    assert not rest and len(data) < 3000
    assert decode_increments(rest, data, parent) == manifest


@pytest.mark.parametrize(
    "data",
    [
        b"junk",
        zlib.compress(b""),
        zlib.compress(b"\x80"),
        zlib.compress(b"\x80" + bytes(8)),
        zlib.compress(b"\x80" + b"\xff" * 8),
        zlib.compress(b"\x80\x01" + bytes(7))[:-2],
        zlib.compress(bytes(10_000)),
    ],
    ids=["no stream", "no bitmap", "no length", "zero", "overflow", "truncated", "oversized"],
)
def test_malformed_increments_are_refused(data):
    with pytest.raises(ProtocolError):
        decode_increments(Manifest(), data, Manifest.from_range(1, 0, 5))
