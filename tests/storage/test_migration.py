"""Directories of disk format 1 read and migrate to what pushsum 0.1.0 read from them."""

import contextlib
import dataclasses
import errno
import itertools
import json
import random
import shutil

import numpy as np
import pytest

from pushsum.errors import CorruptDataError, StorageError
from pushsum.ledger.ledger import list_debts
from pushsum.ledger.shares import BLOCKS_SERIALIZER
from pushsum.ledger.state import ADOPTED_BLOB_NAME
from pushsum.ledger.weights import to_float
from pushsum.storage.files import LocalDirectory
from pushsum.storage.frames import FrameFile
from pushsum.storage.migrations import format1_conversion, format1_records, format1_state
from pushsum.storage.store import STATE_NAME, Store, read_blob, read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.support import (
    FORMAT1_DIRECTORY,
    SWARM_NAMES,
    CrashError,
    assert_mass_equal,
    assert_totals_equal,
    audit_disks,
    fail_operation,
    load_archive,
    recover_state,
    serialize_state,
)


def describe_receipt(receipt):
    """Return the fields that a receipt had in format 1, which knew only generation 0."""
    fields = dataclasses.asdict(receipt)
    assert fields.pop("generation") == 0
    return fields


def read_directory(disk):
    state = read_state(disk)
    names = state.list_blob_names() - (set() if state.has_adopted else {ADOPTED_BLOB_NAME})
    return serialize_state(state), {name: bytes(read_blob(disk, name)) for name in names}


def get_format_version(disk):
    return disk.get_contents()[STATE_NAME][8]


def check_disk(disk, expected):
    state = read_state(disk)
    ledger, dtype = state.ledger, state.schema.estimate_dtype
    fields = {
        "weight_units": state.holding.weight,
        "is_joining": state.is_joining,
        "has_left": state.has_left,
        "adopted": np.frombuffer(read_blob(disk, ADOPTED_BLOB_NAME), dtype).tolist() if state.has_adopted else None,
        "receipts": [describe_receipt(receipt) for receipt in state.receipts.recent.values()],
        "checkpoint": state.checkpoint and state.checkpoint.decode(),
        "local_time": state.clock.local_time,
        "chain": [(entry.incarnation, entry.sequence, entry.started_at) for entry in ledger.chain],
        "evidence": [dataclasses.astuple(each.lineage) for each in ledger.observations.values()],
        "joins": list(ledger.joins.items()),
        "join_holders": ledger.join_holders,
        "rollback_count": ledger.rollback_count,
    }
    assert json.loads(json.dumps(fields)) == {name: expected[name] for name in fields}
    assert {*(contact.address for contact in state.contacts.view), *state.contacts.lost} >= set(expected["addresses"])
    assert np.array_equal(state.holding.estimate, np.array(expected["estimate"], dtype))
    assert_mass_equal(state.compute_mass(), expected["mass"])
    for fork_depth, expected_debt in enumerate(expected["debts"], 1):
        debts, mass = list_debts(ledger.chain, fork_depth), np.zeros(state.schema.size)
        for debt in debts:
            if debt.blob_name is None:
                mass += debt.sign * to_float(debt.weight) * np.array(expected["estimate"])
            else:
                mass += debt.sign * state.sum_blocks(BLOCKS_SERIALIZER.decode(read_blob(disk, debt.blob_name)))
        assert sum(debt.sign * debt.weight for debt in debts) == expected_debt["weight_units"]
        assert_mass_equal(mass, expected_debt["mass"])


@pytest.mark.parametrize("name", SWARM_NAMES)
def test_swarm_is_read_without_writing_and_migrates_whole(name, stripe_count):
    disks, expected = load_archive(name)
    for disk_name, disk in disks.items():
        fail_operation(disk, 0, AssertionError("a reader changed the directory"))
        check_disk(disk, expected["peers"][disk_name])
    assert_totals_equal(disks.values(), expected)
    # An old disk that is not yet detected, or a lost join record, unbalances the audit in either format.
    if not expected["audit"]["mismatches"] and expected["audit"]["departed_weight"] >= 0:
        audit = audit_disks(disks.values())
        assert audit.is_balanced
        # The release's totals count a retired incarnation's share in flight, which its audit reported as departed.
        live_units, held_units = (
            expected["weight_units"],
            sum(each["weight_units"] for each in expected["peers"].values()),
        )
        assert audit.joined_weight == expected["audit"]["joined_weight"]
        assert (audit.live_weight, audit.in_flight_weight) == (to_float(live_units), to_float(live_units - held_units))
        assert audit.weight_error == 0
    for disk in disks.values():
        disk.before_operation = lambda operation: None
        converted = read_directory(disk)
        assert get_format_version(disk) == 1
        assert serialize_state(recover_state(disk)) == converted[0]
        disk.lose_power()
        assert get_format_version(disk) == 2
        assert read_directory(disk) == converted


def test_fixture_logs_have_every_record_type_and_variant():
    kinds = set()
    for disk in (disk for name in SWARM_NAMES for disk in load_archive(name)[0].values()):
        log = FrameFile(disk.open_file(STATE_NAME, "read"), STATE_NAME)
        for frame in list(log.scan_frames())[1:]:
            for record in format1_records.BATCH_SERIALIZER.decode(log.file.read(frame.offset, frame.size)):
                variant = getattr(record, "plan", None) or getattr(record, "content", None)
                kinds |= {type(record), type(variant), getattr(record, "mode", None)}
    classes = [each for each in vars(format1_records).values() if dataclasses.is_dataclass(each)]
    assert kinds >= {each for each in classes if each.__module__ == format1_records.__name__}
    assert kinds >= {"mix", "replace", "defer", "hold"}


@pytest.mark.parametrize("error", [CrashError(), OSError(errno.ENOSPC, "disk full")])
@pytest.mark.parametrize("name", ["dormant", "joining", "rolled_back"])
def test_failure_at_every_operation_of_the_migration_loses_nothing(name, error):
    rng = random.Random(0)
    for original in load_archive(name)[0].values():
        contents, expected, operations = original.get_contents(), read_directory(original), []
        original.before_operation = operations.append
        Store(original).recover()
        for index, is_power_lost in itertools.product(range(len(operations)), (False, True)):
            disk = SimulatedDisk(rng, contents=contents)
            fail_operation(disk, index, error)
            with pytest.raises((CrashError, StorageError)):
                recover_state(disk)
            if is_power_lost:
                disk.lose_power()
            assert read_directory(disk) == expected
            fail_operation(disk, rng.randrange(len(operations)), CrashError())
            with contextlib.suppress(CrashError):
                recover_state(disk)
            disk.before_operation = lambda operation: None
            recover_state(disk)
            disk.lose_power()
            assert get_format_version(disk) == 2
            assert read_directory(disk) == expected


@pytest.mark.parametrize("held_weight", [2**64, -(2**64)])
def test_huge_estimate_of_a_tiny_weight_does_not_round_away_held_mass(held_weight):
    log = FrameFile(LocalDirectory(FORMAT1_DIRECTORY / "peer").open_file(STATE_NAME, "read"), STATE_NAME)
    with contextlib.closing(log.file):
        frame = next(log.scan_frames())
        old = format1_state.SNAPSHOT_SERIALIZER.decode(log.file.read(frame.offset, frame.size))
    own_mass, held_mass = np.random.default_rng(0).standard_normal((2, old.schema.size))
    old.holding = format1_state.Holding(own_mass * 2**30, 2**34, None)
    old.held = [format1_state.HeldMass(held_mass, held_weight)]
    assert_mass_equal(format1_conversion.convert_state(old, {})[0].compute_mass(), own_mass + held_mass)


def test_damaged_directory_is_refused_and_left_unchanged():
    for original in load_archive("dormant")[0].values():
        for name, data in original.get_contents().items():
            if data:
                contents = original.get_contents() | {name: data[:70] + bytes([data[70] ^ 1]) + data[71:]}
                disk = SimulatedDisk(random.Random(0), contents=contents)
                with pytest.raises(CorruptDataError, match=name):
                    recover_state(disk)
                assert disk.get_contents() == contents


def test_directory_with_an_unchecked_adopt_value_keeps_its_update():
    disks, receipts = load_archive("unchecked_adopt", FORMAT1_DIRECTORY)
    assert disks.keys() >= {"none", "zero", "one"}
    for name, disk in disks.items():
        for state in (read_state(disk), recover_state(disk), read_state(disk)):
            assert state.is_joining is False
            assert describe_receipt(state.receipts.recent["update"]) == receipts[name]
            assert (state.holding.weight, state.compute_mass().tolist()) == (2 * 2**64, [2, 4, 6])
            assert state.checkpoint == b"trainer"


def test_the_fixture_of_the_first_release_migrates(tmp_path):
    expected = json.loads((FORMAT1_DIRECTORY / "expected.json").read_text())
    files = LocalDirectory(shutil.copytree(FORMAT1_DIRECTORY / "peer", tmp_path / "peer"))
    for state in (read_state(files), recover_state(files), read_state(files)):
        assert state.holding.weight == expected["weight_units"]
        assert state.compute_mass().tolist() == expected["mass"]
        assert [describe_receipt(receipt) for receipt in state.receipts.recent.values()] == expected["receipts"]
        assert state.checkpoint == b"trainer"
        assert sorted(map(list, state.staged)) == expected["open_share_ids"] != []
