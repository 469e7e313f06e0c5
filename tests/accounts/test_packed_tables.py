"""The size on the wire of the tables that have a row for every peer."""

import random

import pytest

from pushsum.accounts.joins import Join, JoinMap, decode_joins, pack_joins
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.base.weights import to_units
from pushsum.errors import ProtocolError
from pushsum.replication.recent_blocks import RecentBlocks
from pushsum.serialization import DecodeError, Serializer
from tests.fuzzing import fuzz_parser

REMOTE_SERIALIZER = Serializer(Manifest, 1024)


def draw_joins(count):
    rng = random.Random(count)
    weights = [to_units(rng.lognormvariate(7, 1)) for _ in range(count)]
    return JoinMap.from_mapping(
        {rng.getrandbits(63): Join(weight).rename(f"phone{index}") for index, weight in enumerate(weights)}
    )


def draw_manifest(count, label_count):
    rng = random.Random(count)
    return Manifest.from_parts(Part(rng.getrandbits(63), 0, 2**50 + rng.randrange(label_count)) for _ in range(count))


def encode_manifest(manifest):
    return b"".join(REMOTE_SERIALIZER.encode(manifest))


@pytest.mark.parametrize("count", [0, 1, 7, 8, 9, 300])
def test_tables_of_any_length_decode_unchanged(count):
    joins, manifest = draw_joins(count), draw_manifest(count, 2**40)
    assert decode_joins(pack_joins(joins)).data == joins.data
    assert REMOTE_SERIALIZER.decode(encode_manifest(manifest)) == manifest


def test_a_join_takes_23_bytes_and_a_new_author_8_to_11():
    assert len(pack_joins(draw_joins(2000))) < 23 * 2000
    assert len(encode_manifest(draw_manifest(2000, 1))) < 8.1 * 2000
    assert len(encode_manifest(draw_manifest(2000, 10**7))) < 11.1 * 2000


def test_a_saved_manifest_keeps_its_rows():
    manifest = draw_manifest(100, 1)
    assert manifest.data in Serializer(Manifest).encode(manifest)


def test_mutated_tables_are_refused_or_can_be_read():
    fuzz_parser(lambda data: dict(decode_joins(data)), [pack_joins(draw_joins(9))], ProtocolError)
    fuzz_parser(REMOTE_SERIALIZER.decode, [encode_manifest(draw_manifest(9, 1000))], DecodeError)


@pytest.mark.parametrize("skipped_label_count", [0, 1, -1])
def test_a_long_manifest_is_extended_by_a_block(skipped_label_count):
    parent = [Part(author_id, start, start + 5) for author_id in range(0, 200, 2) for start in (0, 10)]
    added = [Part(author_id, 15, 17) for author_id in range(0, 100, 2)] + [Part(100, 15 + skipped_label_count, 17)]
    first, second = Manifest.from_parts(parent), Manifest.from_parts(added)
    assert first | second == second | first == Manifest.from_parts(parent + added)
    assert first.overlaps(second) == second.overlaps(first) == (skipped_label_count < 0)


def test_blocks_are_kept_while_they_are_smaller_than_the_values_and_the_manifest():
    manifest = draw_manifest(250, 1)
    recent = RecentBlocks(1000, lambda: manifest)
    for height in range(10):
        recent.add_block((1, height), None, bytes(1000))
    assert list(recent.by_key) == [(1, height) for height in range(6, 10)]
