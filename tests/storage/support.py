"""Helpers for the storage tests, and access to the archives that the create_*.py scripts wrote."""

import contextlib
import itertools
import os
import random
from pathlib import Path

import numpy as np

from pushsum.storage.frames import FrameFile
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.state_format import Payload
from pushsum.storage.store import STATE_NAME, Store, read_directory
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.upgrade.holdings import StoppedDisk, compute_total_holdings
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
    return b"".join(SHARE_FORMAT.snapshot_serializer.encode(state))


def recover_state(files):
    with contextlib.closing(Store(files, SHARE_FORMAT)) as store:
        return store.recover()


def list_payloads(disk):
    """Return the snapshot and the batches of the state file."""
    log = FrameFile(disk.open_file(STATE_NAME, "read"), STATE_NAME)
    return [Payload(log, frame) for frame in log.scan_frames()]


def replay_log(replay, disk):
    snapshot, *batches = list_payloads(disk)
    return replay(snapshot, iter(batches))


def load_archive(name, directory=SWARM_DIRECTORY):
    """Return the archive's disks by name, and its expected values."""
    contents, expected = read_archive(directory / name)
    return {key: SimulatedDisk(random.Random(0), key, each) for key, each in contents.items()}, expected


def write_directory(path, contents):
    path.mkdir()
    for name, data in contents.items():
        (path / name).write_bytes(data)
    return path


def compute_holdings(disks):
    results = [read_directory(disk, SHARE_FORMAT) for disk in disks]
    return compute_total_holdings([StoppedDisk(state.replica, state.upgrade, load) for state, load in results])


def assert_mass_equal(mass, expected, max_error=1e-12):
    error = np.abs(mass - expected).max() / (np.abs(expected).max() or 1.0)
    assert error <= max_error, f"the relative error of the mass is {error:.3g}"


def assert_holdings_equal(disks, expected):
    mass, weight_units = compute_holdings(disks)
    assert weight_units == expected["weight_units"]
    assert_mass_equal(mass, expected["mass"])
