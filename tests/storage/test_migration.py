"""Directories of disk formats 1 and 2 read and migrate to what their releases read from them."""

import contextlib
import dataclasses
import errno
import itertools
import json
import random
import shutil

import numpy as np
import pytest

from pushsum.core.state import ADOPTED_BLOB_NAME
from pushsum.errors import CorruptDataError, StorageError
from pushsum.storage.files import LocalDirectory
from pushsum.storage.migrations import format1_conversion, format1_records, format1_state, format2_conversion
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import STATE_NAME, Store, read_directory, read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.upgrade.holdings import StoppedDisk, compute_total_holdings
from pushsum.upgrade.state import ESTIMATE_BLOB_NAME
from tests.storage.support import (
    FIXTURE_DIRECTORY,
    FORMAT1_DIRECTORY,
    SWARM_NAMES,
    CrashError,
    assert_holdings_equal,
    assert_mass_equal,
    compute_holdings,
    fail_operation,
    list_payloads,
    load_archive,
    recover_state,
    serialize_state,
)
from tests.upgrade.support import list_fixture_names, load_fixture

LOADERS = {
    **{name: lambda name=name: load_archive(name)[0] for name in ("dormant", "joining", "rolled_back")},
    "release3": lambda: load_archive("release3", FIXTURE_DIRECTORY)[0],
    **{
        name: lambda name=name: load_fixture(name)[0]
        for name in ("1d0bd08-groups-generation", "1d0bd08-groups-faults14")
    },
}


def describe_receipt(receipt, expected):
    return {key: getattr(receipt, key) for key in expected}


def read_everything(disk):
    state, load_blob = read_directory(disk, SHARE_FORMAT)
    return serialize_state(state), {name: bytes(load_blob(name)) for name in state.list_blob_names()}


def get_format_version(disk):
    return disk.get_contents()[STATE_NAME][8]


def check_disk(disk, expected):
    """Check what every fixture records of a directory."""
    state, load_blob = read_directory(disk, SHARE_FORMAT)
    assert (state.has_left, state.rollback_count) == (expected["has_left"], expected["rollback_count"])
    assert (state.checkpoint and state.checkpoint.decode()) == expected["checkpoint"]
    assert {*(contact.address for contact in state.contacts.view), *state.contacts.lost} >= set(expected["addresses"])
    if "receipts" in expected:
        receipts = zip(state.receipts.recent.values(), expected["receipts"], strict=True)
        assert all(describe_receipt(receipt, fields) == fields for receipt, fields in receipts)
    dtype = state.schema.estimate_dtype
    estimate = state.pending_join.model if state.pending_join else np.frombuffer(load_blob(ESTIMATE_BLOB_NAME), dtype)
    assert np.array_equal(estimate.astype(dtype), np.array(expected["estimate"], dtype))
    return state, load_blob


def assert_migrates_whole(disk):
    disk.before_operation = lambda operation: None
    converted = read_everything(disk)
    assert get_format_version(disk) < 3
    assert serialize_state(recover_state(disk)) == converted[0]
    disk.lose_power()
    assert get_format_version(disk) == 4
    assert read_everything(disk) == converted


@pytest.mark.parametrize("name", SWARM_NAMES)
def test_a_swarm_of_format_1_is_read_without_writing_and_migrates_whole(name):
    disks, expected = load_archive(name)
    for disk_name, disk in disks.items():
        fail_operation(disk, 0, AssertionError("a reader changed the directory"))
        state, load_blob = check_disk(disk, peer := expected["peers"][disk_name])
        adopted = (
            np.frombuffer(load_blob(ADOPTED_BLOB_NAME), state.schema.estimate_dtype) if state.has_adopted else None
        )
        assert (None if adopted is None else adopted.tolist()) == peer["adopted"]
        assert bool(state.pending_join and state.pending_join.adopts_estimate) == peer["is_joining"]
        assert state.clock.local_time == peer["local_time"]
        assert_holdings_equal([disk], peer)
    peer_ids = [peer["chain"][0][0] for peer in expected["peers"].values() if peer["chain"]]
    # The release counted an undetected copy twice.
    if len(set(peer_ids)) == len(peer_ids):
        assert_holdings_equal(disks.values(), expected)
    for disk in disks.values():
        assert_migrates_whole(disk)


@pytest.mark.parametrize("name", list_fixture_names(""))
def test_a_swarm_of_format_2_is_read_without_writing_and_migrates_whole(name):
    disks, expected = load_fixture(name)
    peers = expected["peers"]
    for disk_name, disk in disks.items():
        fail_operation(disk, 0, AssertionError("a reader changed the directory"))
        state, _ = check_disk(disk, peer := peers[disk_name])
        assert (state.joined_weight, state.generation_number) == (peer["joined_units"], peer["generation"])
        assert list(dataclasses.astuple(state.clock)[:4]) == peer["clock"]
    has_copy = len({peer["peer_id"] for peer in peers.values()}) < len(peers)
    has_trainer = any(
        each and each.training for each in (read_state(d, SHARE_FORMAT).upgrade.directory for d in disks.values())
    )
    if not (has_copy or has_trainer):
        number = max(peer["generation"] for peer in peers.values())
        assert_holdings_equal([disks[key] for key, peer in peers.items() if peer["generation"] == number], expected)
    for disk in disks.values():
        assert_migrates_whole(disk)


def test_logs_of_format_1_have_every_record_type_and_variant():
    kinds = set()
    for disk in (disk for name in SWARM_NAMES for disk in load_archive(name)[0].values()):
        for batch in list_payloads(disk)[1:]:
            for record in batch.decode(format1_records.BATCH_SERIALIZER):
                variant = getattr(record, "plan", None) or getattr(record, "content", None)
                kinds |= {type(record), type(variant), getattr(record, "mode", None)}
    classes = [each for each in vars(format1_records).values() if dataclasses.is_dataclass(each)]
    assert kinds >= {each for each in classes if each.__module__ == format1_records.__name__}
    assert kinds >= {"mix", "replace", "defer", "hold"}


@pytest.mark.parametrize("error", [CrashError(), OSError(errno.ENOSPC, "disk full")])
@pytest.mark.parametrize("name", LOADERS)
def test_failure_at_every_operation_of_the_migration_loses_nothing(name, error):
    rng = random.Random(0)
    for original in itertools.islice(LOADERS[name]().values(), 6):
        contents, expected, operations = original.get_contents(), read_everything(original), []
        original.before_operation = operations.append
        Store(original, SHARE_FORMAT).recover()
        for index, is_power_lost in itertools.product(range(len(operations)), (False, True)):
            disk = SimulatedDisk(rng, contents=contents)
            fail_operation(disk, index, error)
            with pytest.raises((CrashError, StorageError)):
                recover_state(disk)
            if is_power_lost:
                disk.lose_power()
            assert read_everything(disk) == expected
            fail_operation(disk, rng.randrange(len(operations)), CrashError())
            with contextlib.suppress(CrashError):
                recover_state(disk)
            disk.before_operation = lambda operation: None
            recover_state(disk)
            disk.lose_power()
            assert get_format_version(disk) == 4
            assert read_everything(disk) == expected


@pytest.mark.parametrize("held_weight", [2**64, -(2**64)])
def test_huge_estimate_of_a_tiny_weight_does_not_round_away_held_mass(held_weight):
    old = list_payloads(LocalDirectory(FORMAT1_DIRECTORY / "peer"))[0].decode(format1_state.SNAPSHOT_SERIALIZER)
    own_mass, held_mass = np.random.default_rng(0).standard_normal((2, old.schema.size))
    old.holding = format1_state.Holding(own_mass * 2**30, 2**34, None)
    old.held = [format1_state.HeldMass(held_mass, held_weight)]
    old.ledger.chain = [format1_state.Incarnation(1, 0, None, 0, True, [])]
    state, blobs = format2_conversion.convert_state(format1_conversion.convert_state(old, None)[0], None)
    disk = StoppedDisk(state.replica, state.upgrade, lambda name: b"".join(blobs[name]()))
    assert_mass_equal(compute_total_holdings([disk])[0], own_mass + held_mass)


@pytest.mark.parametrize("name", ["dormant", "release3"])
def test_damaged_directory_is_refused_and_left_unchanged(name):
    for original in LOADERS[name]().values():
        for file_name, data in original.get_contents().items():
            if data:
                contents = original.get_contents() | {file_name: data[:70] + bytes([data[70] ^ 1]) + data[71:]}
                disk = SimulatedDisk(random.Random(0), contents=contents)
                with pytest.raises(CorruptDataError, match=file_name):
                    recover_state(disk)
                assert disk.get_contents() == contents


def test_directory_with_an_unchecked_adopt_value_keeps_its_update():
    disks, receipts = load_archive("unchecked_adopt", FORMAT1_DIRECTORY)
    assert disks.keys() >= {"none", "zero", "one"}
    for name, disk in disks.items():
        for state in (read_state(disk, SHARE_FORMAT), recover_state(disk), read_state(disk, SHARE_FORMAT)):
            assert state.pending_join is None
            assert describe_receipt(state.receipts.recent["update"], receipts[name]) == receipts[name]
            assert state.checkpoint == b"trainer"
        mass, weight_units = compute_holdings([disk])
        assert (weight_units, mass.tolist()) == (2 * 2**64, [2, 4, 6])


def test_the_fixture_of_the_first_release_migrates(tmp_path):
    expected = json.loads((FORMAT1_DIRECTORY / "expected.json").read_text())
    files = LocalDirectory(shutil.copytree(FORMAT1_DIRECTORY / "peer", tmp_path / "peer"))
    for state in (read_state(files, SHARE_FORMAT), recover_state(files), read_state(files, SHARE_FORMAT)):
        receipts = zip(state.receipts.recent.values(), expected["receipts"], strict=True)
        assert all(describe_receipt(receipt, fields) == fields for receipt, fields in receipts)
        assert state.checkpoint == b"trainer"
        assert (
            sum(bool(share.conditions) for share in state.upgrade.shares.values())
            == len(expected["open_share_ids"])
            > 0
        )
        assert_holdings_equal([files], expected)
