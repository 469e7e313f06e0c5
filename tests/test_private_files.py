import errno
import fcntl
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from pushsum import Peer
from pushsum.base.private_files import sync_path, write_private_file
from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings


def test_every_sync_is_a_full_sync_on_apple_systems(tmp_path, monkeypatch):
    synced_inodes = set()

    def record_full_sync(descriptor, command):
        assert command == fcntl.F_FULLFSYNC
        synced_inodes.add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(fcntl, "F_FULLFSYNC", 51, raising=False)
    monkeypatch.setattr(fcntl, "fcntl", record_full_sync)
    for name in ("fsync", "fdatasync"):
        monkeypatch.delattr(os, name, raising=False)
    credentials_path = tmp_path / "keys" / "nested" / "phone.credentials"
    create_swarm(tmp_path / "swarm", SwarmSettings())
    enroll_device(tmp_path / "swarm", "phone", credentials_path)
    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced_inodes
    synced_inodes.clear()
    with Peer(tmp_path / "data", credentials=credentials_path, model={"w": np.ones(1)}, listen=None):
        assert {(tmp_path / name).stat().st_ino for name in ("", "data", "data/peer.state")} <= synced_inodes


def test_fsync_replaces_an_unsupported_full_sync_but_not_a_failed_one(tmp_path, monkeypatch):
    error_numbers, synced_descriptors = [errno.EIO, errno.ENOTSUP, errno.ENOTTY, errno.EINVAL], []

    def fail_full_sync(descriptor, command):
        raise OSError(error_numbers.pop(), "full sync failed")

    monkeypatch.setattr(fcntl, "F_FULLFSYNC", 51, raising=False)
    monkeypatch.setattr(fcntl, "fcntl", fail_full_sync)
    monkeypatch.setattr(os, "fsync", synced_descriptors.append)
    for _ in range(3):
        sync_path(tmp_path)
    with pytest.raises(OSError, match="full sync failed"):
        sync_path(tmp_path)
    assert len(synced_descriptors) == 3


def test_only_one_concurrent_writer_creates_a_file(tmp_path):
    with ThreadPoolExecutor(8) as executor:
        writes = [executor.submit(write_private_file, tmp_path / "key", [b"%d" % index]) for index in range(8)]
    assert [index for index, write in enumerate(writes) if not write.exception()] == [
        int((tmp_path / "key").read_text())
    ]
    assert os.listdir(tmp_path) == ["key"]
