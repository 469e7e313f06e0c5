"""The disk format and copy detection, on a simulated disk."""

import contextlib
import math
import random
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.errors import CorruptDataError, StorageError
from pushsum.network.audit_reports import compute_audit
from pushsum.overlay.overlay import OverlayConfig
from pushsum.peer import core_factory
from pushsum.settings import SwarmSettings
from pushsum.storage.frames import FrameFile
from pushsum.storage.store import STATE_NAME
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.simulator.disk import SimulatedDisk

MODEL = np.arange(1.0, 7.0)


def start_core(disk, rng, max_bytes_written=math.inf):
    swarm_settings = SwarmSettings()
    store = core_factory.open_store(disk)
    store.max_bytes_written = max_bytes_written
    if (state := store.recover()) is None:
        schema = TensorSchema.from_tensors({"kernel": MODEL})
        store.create(state := core_factory.create_state("swarm", schema, MODEL, 1.0, adopt=False, rng=rng))
    return core_factory.create_core(
        state, swarm_settings, store, OverlayConfig(None, ()), rng=rng, now=0.0, wall_time=0.0
    ), store


def run_peer(disk, rng):
    """Save and publish one update, and return the state."""
    core, store = start_core(disk, rng)
    core.submit_update(MODEL, f"update-{core.state.receipts.count}", 0.0, checkpoint=b"checkpoint")
    for now in (0.0, 10.0, 20.0, 30.0):
        core.start_round(now)
        core.advance(now)
        store.save(core.take_effects(), core.state)
    core.prepare_close(30.0)
    store.save(core.take_effects(), core.state)
    store.close()
    return core.state


def test_power_loss_at_any_operation_is_not_taken_for_a_copy():
    rng = random.Random(0)
    disk = SimulatedDisk(rng)
    peer_id = run_peer(disk, rng).replica.peer_id

    def fail_randomly(_):
        if rng.random() < 0.05:
            raise OSError("power loss")

    disk.before_operation = fail_randomly
    for _ in range(200):
        with contextlib.suppress(StorageError):
            run_peer(disk, rng)
        disk.lose_power()
    state = core_factory.read_saved_state(disk)
    assert (state.replica.peer_id, state.rollback_count) == (peer_id, 0)
    copied = run_peer(SimulatedDisk(rng, contents=disk.get_contents()), rng)
    assert copied.replica.peer_id != peer_id
    assert (copied.replica.join_id, copied.rollback_count) == (peer_id, 1)


@pytest.fixture(scope="module")
def payloads():
    disk = SimulatedDisk(random.Random(0))
    run_peer(disk, random.Random(0))
    log = FrameFile(disk.open_file(STATE_NAME, "read"), STATE_NAME)
    return [bytes(log.read_range(frame.offset, frame.size)) for frame in log.scan_frames()]


@settings(derandomize=True, max_examples=2000, deadline=None)
@given(st.data(), st.binary(min_size=1, max_size=8) | st.sampled_from([b"0", b"1", b"7", b"-1"]))
def test_fuzzed_frame_with_a_valid_checksum_is_decoded_or_refused(payloads, data, replacement):
    fuzzed = [bytearray(each) for each in payloads]
    payload = fuzzed[data.draw(st.integers(0, len(fuzzed) - 1))]
    offset = data.draw(st.integers(0, len(payload) - 1))
    payload[offset : offset + len(replacement)] = replacement
    disk = SimulatedDisk(random.Random(0))
    log = FrameFile(disk.open_file(STATE_NAME, "create"), STATE_NAME)
    for each in fuzzed:
        log.append_frame([each])
    log.sync()
    try:
        state = core_factory.read_saved_state(disk)
    except CorruptDataError:
        return
    assert all(np.isfinite(state.replica.compute_average(each.index)).all() for each in state.replica.stripes)


def test_audit_reports_two_weights_for_one_join():
    report = start_core(SimulatedDisk(random.Random(0)), random.Random(0))[0].get_ledger_report(0.0)
    assert compute_audit([report, report]).is_balanced
    audit = compute_audit([report, replace(report, joins={report.join_id: 2 * report.joined_weight})])
    assert audit.mismatches == (f"join {report.join_id} has the weights 1.0 and 2.0",)
