"""Helpers for the storage tests, and access to the archives that create_format1_fixtures.py wrote."""

import contextlib
import functools
import itertools
import os
import random
from pathlib import Path

import numpy as np

from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.ledger.state import STATE_SERIALIZER
from pushsum.ledger.totals import DiskTotals
from pushsum.storage.store import Store, read_blob, read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.archives import read_archive

FIXTURE_DIRECTORY = Path(__file__).parent
FORMAT1_DIRECTORY = FIXTURE_DIRECTORY / "format1"
SWARM_DIRECTORY = Path(os.environ.get("PUSHSUM_FORMAT1_DIRECTORY", FORMAT1_DIRECTORY / "swarms"))
SWARM_NAMES = sorted(path.stem for path in SWARM_DIRECTORY.iterdir())


class CrashError(Exception):
    pass


def fail_operation(disk, index, error):
    indexes = itertools.count()

    def before_operation(_):
        if next(indexes) == index:
            raise error

    disk.before_operation = before_operation


def serialize_state(state):
    return b"".join(STATE_SERIALIZER.encode(state))


def recover_state(files):
    with contextlib.closing(Store(files)) as store:
        return store.recover()


def load_archive(name, directory=SWARM_DIRECTORY):
    """Return the archive's disks by name, and its expected values."""
    contents, expected = read_archive(directory / name)
    return {key: SimulatedDisk(random.Random(0), key, each) for key, each in contents.items()}, expected


def write_directory(path, contents):
    path.mkdir()
    for name, data in contents.items():
        (path / name).write_bytes(data)
    return path


def assert_mass_equal(mass, expected):
    assert np.abs(mass - expected).max() <= 1e-12 * np.abs(expected).max()


def describe_disk(disk):
    state = read_state(disk)
    ledger = state.ledger
    return {
        "weight_units": state.holding.weight,
        "mass": state.compute_mass(),
        "estimate": state.holding.estimate,
        "receipts": [(each.update_id, each.round_index, each.digest) for each in state.receipts.recent.values()],
        "checkpoint": state.checkpoint and state.checkpoint.decode(),
        "flags": (state.is_joining, state.has_adopted, state.has_left),
        "chain": [(entry.incarnation, entry.sequence, entry.is_confirmed) for entry in ledger.chain],
        "evidence": [(peer_id, each.lineage.head.sequence) for peer_id, each in ledger.observations.items()],
        "cursors": [(receiver, list(inbox.cursors.items())) for receiver, inbox in ledger.inboxes.items()],
        "outboxes": [(channel, each.first_number, each.last_number) for channel, each in state.outboxes.items()],
        "addresses": [contact.address for contact in state.contacts.view],
        "times": (state.clock.local_time, state.clock.mixed_at),
        "blob_names": sorted(state.list_blob_names()),
    }


def compute_totals(disks):
    states = [read_state(disk) for disk in disks]
    totals = DiskTotals(states[0])
    for disk, state in zip(disks, states, strict=True):
        totals.add_disk(state, functools.partial(read_blob, disk))
    return totals.compute_totals()


def assert_totals_equal(disks, expected):
    mass, weight = compute_totals(disks)
    assert weight == expected["weight_units"]
    assert_mass_equal(mass, expected["mass"])


def audit_disks(disks):
    return compute_audit([build_ledger_report(read_state(disk)) for disk in disks])


def compute_receipt_target(expected):
    peers = [peer for peer in expected["peers"].values() if not peer["is_joining"]]
    return np.average([peer["contribution"] for peer in peers], 0, [peer["joined_weight"] for peer in peers])


def flatten_tensors(tensors):
    return np.concatenate([tensor.ravel() for tensor in tensors.values()])


def compute_error(values, target):
    return np.linalg.norm(values - target) / np.linalg.norm(target)
