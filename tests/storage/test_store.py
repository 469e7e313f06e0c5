"""The store recovers exactly what was saved, or refuses."""

import contextlib
import errno
import itertools
import os
import random
import stat
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.accounts.records import ContributionAdded
from pushsum.accounts.state import create_state
from pushsum.core.state import ReceiptIssued, ReplicaChanged, ShareState, apply_record
from pushsum.errors import CorruptDataError, DirectoryInUseError, StorageError
from pushsum.overlay.effects import Effects
from pushsum.results import Receipt
from pushsum.storage import store as store_module
from pushsum.storage.files import LocalDirectory
from pushsum.storage.frames import FrameFile
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import MARKER_NAME, STATE_NAME, SnapshotPolicy, Store
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.support import CrashError, fail_operation, recover_state, serialize_state

# The unsealed mass.
STATE_BYTES_PER_PARAMETER = 8
FREQUENT_SNAPSHOTS = SnapshotPolicy(max_log_ratio=1.0, min_log_bytes=0)


def open_store(files, policy=None):
    return Store(files, SHARE_FORMAT, policy)


def read_state(files):
    return store_module.read_state(files, SHARE_FORMAT)


def create_joined_state(size=200):
    state = ShareState("swarm", create_state(TensorSchema.from_tensors({"w": np.zeros(size)}), 1, 3 * 2**64), None)
    apply_record(state, ReplicaChanged(ContributionAdded(np.arange(size) / 7, 3.0, (0, 0))))
    return state


def apply_update(state, must_sync=True):
    index = state.receipts.count + 1
    delta = np.random.default_rng(index).standard_normal(state.schema.size, np.float32)
    receipt = Receipt(f"u{index}", index, 0, 1.0, "")
    records = [ReplicaChanged(ContributionAdded(delta, 3.0, (index, index))), ReceiptIssued(receipt, None)]
    for record in records:
        apply_record(state, record)
    return Effects(records, must_sync)


def populate_directory(files, update_count=3, policy=None, size=200):
    state = create_joined_state(size)
    with contextlib.closing(open_store(files, policy)) as store:
        store.create(state)
        for _ in range(update_count):
            store.save(apply_update(state), state)
    return state


@pytest.mark.parametrize("policy", [None, FREQUENT_SNAPSHOTS])
def test_recovery_is_bit_exact_and_the_log_continues(tmp_path, policy):
    files = LocalDirectory(tmp_path / "new" / "peer")
    assert recover_state(files) is None
    state = populate_directory(files, 10, policy)
    with contextlib.closing(open_store(files, policy)) as store:
        recovered = store.recover()
        assert serialize_state(recovered) == serialize_state(state)
        store.save(apply_update(recovered, must_sync=False), recovered)
    assert serialize_state(read_state(files)) == serialize_state(recovered)


def test_directory_is_private_and_locked_but_readable(tmp_path):
    state = populate_directory(LocalDirectory(tmp_path))
    with contextlib.closing(open_store(LocalDirectory(tmp_path))):
        with pytest.raises(DirectoryInUseError, match="in use"):
            open_store(LocalDirectory(tmp_path))
        assert serialize_state(read_state(LocalDirectory(tmp_path))) == serialize_state(state)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()} == {0o600}


def test_unusable_paths_are_named(tmp_path):
    (tmp_path / "file").write_text("text")
    with pytest.raises(StorageError, match=r"cannot use data directory .*file"):
        open_store(LocalDirectory(tmp_path / "file"))
    with pytest.raises(StorageError, match="not a peer's data directory"):
        read_state(LocalDirectory(tmp_path))
    with pytest.raises(StorageError, match="No such file"):
        read_state(LocalDirectory(tmp_path / "missing"))
    assert not (tmp_path / "missing").exists()


def test_missing_state_file_is_not_an_empty_directory(tmp_path):
    populate_directory(LocalDirectory(tmp_path))
    (tmp_path / STATE_NAME).unlink()
    with pytest.raises(CorruptDataError, match=r"peer\.state is missing"):
        recover_state(LocalDirectory(tmp_path))


def test_create_never_overwrites_a_peer(tmp_path):
    state = populate_directory(LocalDirectory(tmp_path))
    with pytest.raises(StorageError, match="already holds a peer"):
        populate_directory(LocalDirectory(tmp_path), 0)
    assert serialize_state(read_state(LocalDirectory(tmp_path))) == serialize_state(state)


def test_corrupt_file_is_refused_and_left_unchanged(tmp_path):
    populate_directory(LocalDirectory(tmp_path))
    content = bytearray((tmp_path / STATE_NAME).read_bytes())
    content[content.rindex(b"u3")] ^= 1
    (tmp_path / STATE_NAME).write_bytes(content)
    with pytest.raises(CorruptDataError, match=r"peer\.state is corrupt at offset"):
        recover_state(LocalDirectory(tmp_path))
    assert (tmp_path / STATE_NAME).read_bytes() == content


def test_short_writes_are_completed(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "writev", lambda descriptor, parts: os.write(descriptor, b"".join(parts)[:97]))
    state = populate_directory(LocalDirectory(tmp_path))
    assert serialize_state(read_state(LocalDirectory(tmp_path))) == serialize_state(state)


@pytest.mark.parametrize("error", [CrashError(), OSError(errno.EIO, "I/O error"), OSError(errno.ENOSPC, "disk full")])
@pytest.mark.parametrize("is_recovered_before_power_loss", [False, True])
def test_failure_at_every_operation_loses_nothing_acknowledged(error, is_recovered_before_power_loss):
    for operation_index, seed in itertools.product(range(40), range(5)):
        disk = SimulatedDisk(random.Random(seed))
        fail_operation(disk, operation_index, error)
        state, store = create_joined_state(), open_store(disk, FREQUENT_SNAPSHOTS)
        allowed = [None, serialize_state(state)]
        with pytest.raises((CrashError, StorageError)):
            store.create(state)
            for index in range(100):
                if index % 3 != 1:
                    del allowed[:-1]
                effects = apply_update(state, must_sync=index % 3 != 0)
                allowed.append(serialize_state(state))
                store.save(effects, state)
        with pytest.raises(StorageError, match="unusable"):
            store.save(Effects(), state)
        store.close()
        if is_recovered_before_power_loss:
            recovered = recover_state(disk)
            assert (recovered and serialize_state(recovered)) in allowed
            # A peer acts on what it has recovered, so that must now be durable.
            allowed = [recovered and serialize_state(recovered)]
        disk.lose_power()
        recovered = recover_state(disk)
        assert (recovered and serialize_state(recovered)) in allowed
        assert (MARKER_NAME in disk.list_names()) == (recovered is not None)


def test_blob_is_deleted_only_after_the_log_is_synced():
    disk, state = SimulatedDisk(random.Random(0)), create_joined_state()
    store = open_store(disk)
    store.create(state)
    store.save_blob("old", [b"ab", b"c"])
    store.save_blob("new", [b"d"])
    store.retain_blobs({"new"})
    store.save(apply_update(state, must_sync=False), state)
    assert store.load_blob("old") == b"abc"
    store.save(Effects(must_sync=True), state)
    assert store.load_blob("new") == b"d"
    with pytest.raises(CorruptDataError, match=r"peer\.blob\.old is missing"):
        store.load_blob("old")


def test_flipped_bit_in_a_blob_is_found_at_recovery(tmp_path):
    populate_directory(LocalDirectory(tmp_path))
    with contextlib.closing(open_store(LocalDirectory(tmp_path))) as store:
        store.save_blob("mass", [b"values"])
    path = tmp_path / "peer.blob.mass"
    path.write_bytes(path.read_bytes().replace(b"values", b"walues"))
    with pytest.raises(CorruptDataError, match=r"peer\.blob\.mass is corrupt"):
        recover_state(LocalDirectory(tmp_path))


def test_snapshots_bound_disk_use_and_add_little_to_the_bytes_written(tmp_path):
    size, update_count = 50_000, 100
    state = create_joined_state(size)
    with contextlib.closing(open_store(LocalDirectory(tmp_path))) as store:
        store.create(state)
        for _ in range(update_count):
            store.save(apply_update(state), state)
            assert (tmp_path / STATE_NAME).stat().st_size < 9.5 * STATE_BYTES_PER_PARAMETER * size
    assert store.counters["disk_bytes_written"] < 1.15 * 4 * size * update_count


def test_recovery_memory_does_not_grow_with_the_log(tmp_path):
    size = 500_000
    populate_directory(LocalDirectory(tmp_path), 12, size=size)
    tracemalloc.start()
    try:
        read_state(LocalDirectory(tmp_path))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < (STATE_BYTES_PER_PARAMETER + 8) * size


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.integers(0, 600), st.integers(0, 20), st.binary(max_size=20))
def test_fuzzed_snapshot_with_a_valid_checksum_is_decoded_or_refused(offset, size, replacement):
    payload = bytearray(serialize_state(create_joined_state(2)))
    payload[offset : offset + size] = replacement
    disk = SimulatedDisk(random.Random(0))
    frames = FrameFile(disk.open_file(STATE_NAME, "create"), STATE_NAME)
    frames.version = SHARE_FORMAT.version
    frames.append_frame([payload])
    frames.sync()
    try:
        state = read_state(disk)
    except CorruptDataError:
        return
    state.verify()
    assert serialize_state(state)


@pytest.mark.parametrize(("snapshot_mb", "expected_log_mb"), [(1, 8), (10, 50), (60, 60), (600, 600)])
def test_log_of_a_large_model_is_limited_in_bytes(snapshot_mb, expected_log_mb):
    sizes = expected_log_mb * 10**6 - 1, expected_log_mb * 10**6
    assert [SnapshotPolicy().is_due(snapshot_mb * 10**6, size, 0.0) for size in sizes] == [False, True]
