"""The budget's arguments and schedule, and its limits on running peers."""

import contextlib
import itertools
import math
import random
import struct
import types
import zlib

import numpy as np
import pytest

from pushsum import Budget, BudgetError, InvalidInputError, PeerTimeoutError, StorageError, Trainer
from pushsum.accounts.step_log import StepLog
from pushsum.base.phases import Throttle
from pushsum.core.state import CheckpointSaved
from pushsum.core.writer import RecordWriter
from pushsum.peer.budget_tracker import BUDGET_FILE_NAME, BudgetTracker
from pushsum.peer.core_factory import create_state
from pushsum.peer.run_budget import BudgetSchedule, BudgetUsage, UpdateMeter
from pushsum.settings import SwarmSettings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import STATE_NAME, SnapshotPolicy, Store
from pushsum.tensors.schema import TensorSchema
from tests.peer.support import TIMEOUT_S, wait_until

PARAMETER_COUNT = 25_000
MIN_NETWORK_BYTES, MIN_DISK_BYTES = 1_000_000, 4_500_000
NIGHT_S = 8 * 3600


def create_tensors(seed):
    return {"w": np.random.default_rng(seed).standard_normal(PARAMETER_COUNT, np.float32)}


def submit_updates_until(peer, condition):
    """Submit one update after each publish, and return the sum of the saved ones."""
    total = np.zeros(PARAMETER_COUNT)
    for index in itertools.count(peer.get_status().update_count + 1):
        if condition():
            break
        with contextlib.suppress(BudgetError, PeerTimeoutError):
            receipt = peer.submit_update(create_tensors(index), update_id=str(index))
            total += create_tensors(index)["w"]
            peer.wait_for_estimate(mixed_after=receipt, timeout_s=0.2)
    return total


def has_converged(peer, expected):
    estimate = peer.get_estimate()
    return estimate.is_current and np.linalg.norm(estimate.tensors["w"] - expected) <= 1e-3 * np.linalg.norm(expected)


@pytest.fixture(autouse=True)
def reduce_overhead(monkeypatch):
    """Smaller minimums are spent sooner, and suffice for a swarm of three."""
    monkeypatch.setattr("pushsum.peer.run_budget._OVERHEAD_PARAMETER_COUNT", 100_000)


@pytest.fixture
def mixing():
    return "auto"


@pytest.fixture
def swarm(swarm_factory, mixing):
    return swarm_factory(mixing=mixing)


@pytest.fixture
def open_pair(open_peer):
    """Return a function that opens a swarm of three, and returns a peer with no budget and the one with one."""

    def open_peers(**limits):
        host = open_peer("host", model=create_tensors(0))
        open_peer("second-host", model=create_tensors(0), seeds=[host.address])
        phone = open_peer("phone", model=create_tensors(0), seeds=[host.address], budget=Budget(**limits))
        phone.wait_for_estimate()
        return host, phone

    return open_peers


@pytest.mark.parametrize("name", ["duration_s", "network_bytes", "disk_bytes"])
@pytest.mark.parametrize("value", [0, -1, math.nan, math.inf, 10**400, True, "200 MB"])
def test_a_limit_must_be_a_positive_number(name, value):
    with pytest.raises(InvalidInputError, match=f"budget {name} must be a positive number"):
        Budget(**{"duration_s": 1, "network_bytes": 1e9} | {name: value})


def test_a_budget_needs_a_limit(open_peer):
    with pytest.raises(InvalidInputError, match="needs network_bytes, disk_bytes or both"):
        Budget(duration_s=1)
    with pytest.raises(InvalidInputError, match="budget must be of type Budget"):
        open_peer(budget=200e6)


@pytest.mark.parametrize(("name", "min_bytes"), [("network_bytes", MIN_NETWORK_BYTES), ("disk_bytes", MIN_DISK_BYTES)])
def test_a_budget_that_is_too_small_is_refused_with_the_minimum(open_peer, tmp_path, name, min_bytes):
    budget, message = Budget(duration_s=60, **{name: min_bytes - 1}), f"{name}={min_bytes - 1} .* at least {min_bytes} "
    with pytest.raises(InvalidInputError, match=message):
        open_peer("phone", model=create_tensors(0), budget=budget)
    assert not (tmp_path / "phone" / STATE_NAME).exists()
    open_peer("phone", model=create_tensors(0), budget=Budget(duration_s=60, **{name: min_bytes})).close()
    with pytest.raises(InvalidInputError, match=message):
        open_peer("phone", model=None, budget=budget)


@pytest.mark.parametrize(("limit_bytes", "burst_count"), [(45e6, 1), (200e6, 4), (1e9, 17)])
def test_the_schedule_spreads_bursts_over_a_night_and_keeps_the_reserve(limit_bytes, burst_count):
    schema = TensorSchema.from_tensors({"w": np.broadcast_to(np.float32(0), 5_000_000)})
    sent_bytes, end_times_s, is_active = 0, [], True
    budget = Budget(duration_s=NIGHT_S, network_bytes=limit_bytes)
    schedule = BudgetSchedule(budget, schema, SwarmSettings(), lambda: sent_bytes, lambda: 0, now=0.0)
    for now in range(0, 2 * NIGHT_S, 10):
        was_active, is_active = is_active, schedule.update_throttle(now) is Throttle.NONE
        if is_active:
            sent_bytes += 1_700_000
        elif was_active:
            sent_bytes += 5_000_000
            end_times_s.append(now)
        assert sent_bytes <= 50e6 + limit_bytes * now / (0.9 * NIGHT_S)
    assert len(end_times_s) == burst_count and end_times_s[-1] < NIGHT_S
    assert limit_bytes - sent_bytes == pytest.approx(min(41e6, limit_bytes / 2), abs=9e6)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("trainer_name", ["host", "phone"])
@pytest.mark.parametrize(
    ("name", "counter_name", "limit_bytes"),
    [
        ("network_bytes", "bytes_sent", MIN_NETWORK_BYTES),
        ("download_bytes", "bytes_received", MIN_NETWORK_BYTES),
        ("disk_bytes", "disk_bytes_written", MIN_DISK_BYTES),
    ],
)
def test_a_peer_hands_over_within_its_budget_whoever_trains(
    open_pair, mixing, trainer_name, name, counter_name, limit_bytes
):
    limit_bytes *= 2 if mixing == "pairs" else 1
    host, phone = open_pair(duration_s=NIGHT_S, **{name: limit_bytes})
    trainer = host if trainer_name == "host" else phone
    total = submit_updates_until(trainer, lambda: phone.get_status().phase == "dormant")
    status = phone.get_status()
    assert status.is_throttled and not status.is_current
    assert 0 < getattr(status, f"budget_remaining_{name}") < limit_bytes
    with pytest.raises(BudgetError, match="is_throttled"):
        phone.submit_update(create_tensors(0), update_id="refused")
    assert trainer.submit_update(create_tensors(1), update_id="1").update_index == 1
    wait_until(lambda: has_converged(host, create_tensors(0)["w"] + total / 3))
    assert phone.get_status().counters[counter_name] <= limit_bytes
    phone.suspend(timeout_s=0)


def test_a_dormant_peer_resumes_and_converges(open_pair, monkeypatch):
    host, phone = open_pair(duration_s=NIGHT_S, network_bytes=20e6)
    total = submit_updates_until(phone, lambda: phone.get_status().phase == "dormant")
    total += submit_updates_until(host, lambda: host.get_status().update_count == 1)
    update_throttle = BudgetSchedule.update_throttle
    monkeypatch.setattr(BudgetSchedule, "update_throttle", lambda self, now: update_throttle(self, now + NIGHT_S))
    wait_until(lambda: has_converged(phone, create_tensors(0)["w"] + total / 3))


def test_a_peer_that_has_spent_its_budget_can_leave(open_pair):
    host, phone = open_pair(duration_s=1, network_bytes=MIN_NETWORK_BYTES)
    total = submit_updates_until(phone, lambda: phone.get_status().phase == "dormant")
    assert phone.get_status().is_budget_spent
    phone.leave(TIMEOUT_S)
    wait_until(lambda: host.get_status().member_count == 2)
    wait_until(lambda: has_converged(host, create_tensors(0)["w"] + total / 3))


@pytest.mark.parametrize("bytes_per_parameter", [10, 12, 18])
def test_the_reserve_pays_for_a_leave_with_a_large_model(open_peer, bytes_per_parameter):
    rng, parameter_count = np.random.default_rng(0), 500_000
    model = {"w": rng.standard_normal(parameter_count, np.float32)}
    host = open_peer("host", model=model)
    budget = Budget(duration_s=NIGHT_S, network_bytes=bytes_per_parameter * parameter_count)
    phone = open_peer("phone", model=model, seeds=[host.address], listen=None, budget=budget)
    while not (status := phone.get_status()).is_throttled:
        with contextlib.suppress(BudgetError, PeerTimeoutError):
            update = {"w": 0.1 * rng.standard_normal(parameter_count, np.float32)}
            receipt = phone.submit_update(update, update_id=str(status.update_count))
            phone.wait_for_estimate(mixed_after=receipt, timeout_s=1)
    wait_until(lambda: phone.get_status().phase == "dormant")
    phone.leave(TIMEOUT_S)


def test_requests_from_other_peers_cannot_exceed_the_network_limit(open_peer, monkeypatch):
    monkeypatch.setattr(BudgetSchedule, "update_throttle", lambda *_: Throttle.NONE)
    budget = Budget(duration_s=NIGHT_S, network_bytes=MIN_NETWORK_BYTES)
    phone = open_peer("phone", model=create_tensors(0), budget=budget)
    other = open_peer("other", model=create_tensors(0), seeds=[phone.address])
    while phone.get_status().budget_remaining_network_bytes > 4 * PARAMETER_COUNT:
        other.fetch_partner_estimate()
    with pytest.raises(PeerTimeoutError):
        for _ in range(3):
            other.fetch_partner_estimate(timeout_s=1)
    assert phone.get_status().counters["bytes_sent"] <= MIN_NETWORK_BYTES


def test_a_snapshot_above_the_limit_is_left_to_the_next_run(tmp_path):
    policy = SnapshotPolicy(max_log_ratio=1e-9, min_log_bytes=0)
    schema = TensorSchema.from_tensors(create_tensors(0))
    model = create_tensors(0)["w"]
    with contextlib.closing(Store(LocalDirectory(tmp_path), SHARE_FORMAT, policy)) as store:
        store.create(create_state("swarm", schema, model, 1.0, adopt=False, rng=random.Random(0)))
    for limit_bytes, snapshot_count, checkpoint in ((100, 0, None), (10**6, 1, b"saved")):
        with contextlib.closing(Store(LocalDirectory(tmp_path), SHARE_FORMAT, policy)) as store:
            writer = RecordWriter(store.recover(), store)
            assert writer.state.checkpoint == checkpoint
            store.snapshot_limit_bytes = limit_bytes
            writer.write_record(CheckpointSaved(b"saved"), sync=True)
            store.save(writer.effects.take(), writer.state)
            assert store.counters["snapshots"] == snapshot_count


def test_a_write_above_the_disk_limit_stops_the_peer_and_loses_nothing_saved(open_peer):
    peer = open_peer("phone", model=create_tensors(0), budget=Budget(duration_s=60, disk_bytes=MIN_DISK_BYTES))
    peer.submit_update(create_tensors(1), update_id="saved")
    with pytest.raises(StorageError, match=f"would exceed budget disk_bytes={MIN_DISK_BYTES}"):
        peer.submit_update(create_tensors(2), update_id="large", checkpoint=b"x" * MIN_DISK_BYTES)
    assert open_peer("phone", model=None).get_status().update_count == 1


@pytest.fixture
def budget_clock(monkeypatch):
    """Replace both clocks of `BudgetTracker` by the attribute `now` of the result."""
    clock = types.SimpleNamespace(now=0.0, time=lambda: clock.now)
    monkeypatch.setattr("pushsum.peer.budget_tracker.time", clock)
    monkeypatch.setattr("pushsum.peer.budget_tracker.read_clock", clock.time)
    return clock


@pytest.fixture
def open_tracker(tmp_path, budget_clock):
    """Return a function that starts a run of 5M parameters, as after a kill, and returns its tracker and counters."""
    schema = TensorSchema.from_tensors({"w": np.broadcast_to(np.float32(0), 5_000_000)})

    def start_run(**limits):
        counters = {"bytes_sent": 0, "bytes_received": 0, "disk_bytes_written": 0}
        tracker = BudgetTracker(Budget(**limits), tmp_path, types.SimpleNamespace(counters=counters))
        cleanup.callback(tracker.close)
        tracker.start_schedule(schema, SwarmSettings(), counters)
        return tracker, counters

    with contextlib.ExitStack() as cleanup:
        yield start_run


@pytest.mark.parametrize(
    ("name", "counter_name"), [("network_bytes", "bytes_sent"), ("download_bytes", "bytes_received")]
)
def test_the_reserve_has_a_byte_a_parameter_for_a_leave_with_unsent_rows(open_tracker, name, counter_name):
    tracker, counters = open_tracker(duration_s=NIGHT_S, is_paced=False, **{name: 50e6})
    schema = TensorSchema.from_tensors(create_tensors(0))
    state = create_state("swarm", schema, create_tensors(0)["w"], 1.0, adopt=False, rng=random.Random(0))
    limits = []
    for remainder in (np.zeros(0), np.ones(PARAMETER_COUNT)):
        state.replica.step_logs[0] = StepLog(remainder=remainder)
        tracker.measure_updates(types.SimpleNamespace(state=state))
        limits.append(0)
        while tracker.schedule.update_throttle(0) is Throttle.NONE:
            counters[counter_name] = limits[-1] = limits[-1] + 1_000_000
        counters[counter_name], tracker.schedule.is_throttled = 0, False
    assert limits[0] - limits[1] == 5_000_000


@pytest.mark.parametrize(
    ("name", "counter_name"),
    [("network_bytes", "bytes_sent"), ("download_bytes", "bytes_received"), ("disk_bytes", "disk_bytes_written")],
)
def test_kills_change_neither_the_limit_nor_the_pace(open_tracker, budget_clock, name, counter_name):
    limit_bytes, batch_bytes, spent_bytes, kill_count = 1e9, 1_700_000, 0, 16
    for now in range(0, NIGHT_S, 10):
        budget_clock.now = now
        if now % (NIGHT_S // kill_count) == 0:
            tracker, counters = open_tracker(duration_s=NIGHT_S, **{name: limit_bytes})
        if tracker.schedule.update_throttle(now) is Throttle.NONE:
            counters[counter_name] += batch_bytes
            spent_bytes += batch_bytes
        tracker.save_usage(0)
        assert spent_bytes <= 90e6 + limit_bytes * now / (0.9 * NIGHT_S)
    assert 0.8 * limit_bytes <= spent_bytes <= limit_bytes


@pytest.mark.parametrize(
    ("downtime_s", "changes", "expected_limit_bytes", "expected_duration_s"),
    [
        (3600, {}, 169e6, NIGHT_S - 3600),
        (3600, {"duration_s": NIGHT_S - 3600}, 169e6, NIGHT_S - 3600),
        (3600, {"duration_s": 60}, 169e6, 60),
        (3600, {"duration_s": 2 * NIGHT_S}, 169e6, 2 * NIGHT_S - 3600),
        (-10 * NIGHT_S, {}, 169e6, NIGHT_S),
        (3600, {"network_bytes": 170e6}, 170e6, NIGHT_S),
        (NIGHT_S, {}, 200e6, NIGHT_S),
    ],
)
def test_a_budget_resumes_only_with_equal_limits_and_within_its_duration(
    open_peer, open_tracker, budget_clock, downtime_s, changes, expected_limit_bytes, expected_duration_s
):
    limits = {"duration_s": NIGHT_S, "network_bytes": 200e6}
    open_tracker(**limits)[0].save_usage(outgoing_bytes=30_000_000)
    budget_clock.now += downtime_s
    tracker, _ = open_tracker(**limits | changes)
    status = tracker.schedule.complete_status(open_peer().get_status(), budget_clock.now)
    assert tracker.max_bytes_sent == status.budget_remaining_network_bytes == expected_limit_bytes
    assert status.budget_remaining_s == expected_duration_s


@pytest.mark.parametrize("data", [bytes(69), b"\xff" * 200, b"short"], ids=["zeros", "erased", "truncated"])
def test_a_damaged_budget_file_is_reported_and_replaced(open_tracker, tmp_path, caplog, data):
    (tmp_path / BUDGET_FILE_NAME).write_bytes(data)
    open_tracker(duration_s=NIGHT_S, network_bytes=200e6)[0].save_usage(outgoing_bytes=30_000_000)
    assert "damaged" in caplog.text
    assert open_tracker(duration_s=NIGHT_S, network_bytes=200e6)[0].max_bytes_sent == 169e6


@pytest.mark.parametrize(
    ("name", "limit_bytes"), [("network_bytes", MIN_NETWORK_BYTES), ("disk_bytes", MIN_DISK_BYTES)]
)
def test_a_throttled_peer_stays_throttled_across_restarts(open_pair, open_peer, name, limit_bytes):
    limits = {"duration_s": NIGHT_S, name: limit_bytes}
    host, phone = open_pair(**limits)
    total = submit_updates_until(phone, lambda: phone.get_status().phase == "dormant")
    for _ in range(2):
        before = phone.get_status()
        phone.close()
        phone = open_peer("phone", model=None, budget=Budget(**limits))
        after = phone.get_status()
        assert after.is_throttled
        assert getattr(after, f"budget_remaining_{name}") <= getattr(before, f"budget_remaining_{name}")
    assert Trainer(phone, create_tensors(0)).is_interrupted == after.is_budget_spent
    wait_until(lambda: has_converged(host, create_tensors(0)["w"] + total / 3))


def test_a_dormant_peer_with_nothing_to_hand_over_opens_without_traffic(open_pair, open_peer):
    """H1164."""
    limits = {"duration_s": NIGHT_S, "disk_bytes": MIN_DISK_BYTES}
    host, phone = open_pair(**limits)
    submit_updates_until(phone, lambda: phone.get_status().phase == "dormant")
    phone.close()
    with open_peer("phone", model=None) as phone:
        phone.suspend(TIMEOUT_S)
    with open_peer("phone", model=None, seeds=[host.address], budget=Budget(**limits)) as phone:
        assert phone.get_status().phase == "dormant"
    assert phone.counters_at_stop["bytes_sent"] == phone.counters_at_stop["bytes_received"] == 0


def test_a_dormant_peer_opens_after_restarts_have_spent_its_disk_budget(open_pair, open_peer):
    limits = {"duration_s": NIGHT_S, "disk_bytes": MIN_DISK_BYTES}
    _, phone = open_pair(**limits)
    submit_updates_until(phone, lambda: phone.get_status().phase == "dormant")
    for _ in range(40):
        phone.close()
        phone = open_peer("phone", model=None, budget=Budget(**limits))
        assert phone.get_status().is_throttled


def test_the_disk_limit_covers_the_writes_of_earlier_runs(open_peer, monkeypatch):
    monkeypatch.setattr(BudgetSchedule, "update_throttle", lambda *_: Throttle.NONE)
    budget, checkpoint = Budget(duration_s=NIGHT_S, disk_bytes=MIN_DISK_BYTES), b"x" * (MIN_DISK_BYTES // 2)
    with open_peer("phone", model=create_tensors(0), budget=budget) as peer:
        peer.submit_update(create_tensors(1), update_id="saved", checkpoint=checkpoint)
    peer = open_peer("phone", model=None, budget=budget)
    with pytest.raises(StorageError, match="earlier runs"):
        peer.submit_update(create_tensors(2), update_id="refused", checkpoint=checkpoint)
    assert open_peer("phone", model=None).get_status().update_count == 1


def test_the_disk_reserve_covers_a_handover_and_an_opening():
    schema = TensorSchema.from_tensors({"w": np.zeros(1_000_000, np.float32)})
    budget, written_bytes = Budget(duration_s=1, disk_bytes=100e6), (100 - 16 - 8) * schema.size
    schedule = BudgetSchedule(budget, schema, SwarmSettings(), lambda: 0, lambda: written_bytes, 0.0)
    assert schedule.update_throttle(1.0) is Throttle.HAND_OVER


def test_a_handover_disconnects_before_it_spends_the_reserve_for_an_opening():
    schema = TensorSchema.from_tensors({"w": np.zeros(1_000_000, np.float32)})
    budget, written_bytes = Budget(duration_s=1, disk_bytes=100e6), (100 - 9) * schema.size
    schedule = BudgetSchedule(budget, schema, SwarmSettings(), lambda: 0, lambda: written_bytes, 0.0)
    assert schedule.update_throttle(1.0) is Throttle.DISCONNECT


def test_a_peer_opens_dormant_if_its_disk_budget_cannot_pay_for_sealing_its_update(open_peer, unreachable_seeds):
    budget = Budget(duration_s=NIGHT_S, disk_bytes=MIN_DISK_BYTES)
    with open_peer("phone", model=create_tensors(0), budget=budget, seeds=unreachable_seeds) as peer:
        checkpoint = b"x" * (peer.get_status().budget_remaining_disk_bytes - 8 * PARAMETER_COUNT)
        peer.submit_update(create_tensors(1), update_id="saved", checkpoint=checkpoint)
    for _ in range(3):
        with open_peer("phone", model=None, budget=budget) as peer:
            wait_until(lambda: peer.get_status().phase == "dormant")
            status = peer.get_status()
            assert status.is_budget_spent and status.update_count == 1 and status.budget_remaining_disk_bytes > 0
            with pytest.raises(BudgetError):
                peer.submit_update(create_tensors(2), update_id="refused")
    peer = open_peer("phone", model=None)
    wait_until(lambda: has_converged(peer, create_tensors(0)["w"] + create_tensors(1)["w"]))


def test_a_checkpoint_that_does_not_fit_the_disk_budget_never_stops_the_peer(open_peer):
    budget = Budget(duration_s=NIGHT_S, disk_bytes=MIN_DISK_BYTES)
    peer = open_peer("phone", model=create_tensors(0), budget=budget)
    checkpoint, rng = None, random.Random(0)
    for size_bytes in (100_000, 10_000, 1000):
        with pytest.raises(BudgetError, match="too little remains of disk_bytes"):
            while True:
                peer.save_checkpoint(data := rng.randbytes(size_bytes))
                checkpoint = data
    assert peer.get_status().is_budget_spent and peer.get_checkpoint() == checkpoint
    peer.close()
    assert open_peer("phone", model=None, budget=budget).get_checkpoint() == checkpoint


def test_requests_to_other_peers_cannot_exceed_the_download_limit(open_peer, monkeypatch):
    monkeypatch.setattr(BudgetSchedule, "update_throttle", lambda *_: Throttle.NONE)
    other = open_peer("other", model=create_tensors(0))
    budget = Budget(duration_s=NIGHT_S, download_bytes=MIN_NETWORK_BYTES)
    phone = open_peer("phone", model=create_tensors(0), seeds=[other.address], budget=budget)
    while phone.get_status().budget_remaining_download_bytes > 0:
        with contextlib.suppress(PeerTimeoutError):
            phone.fetch_partner_estimate(timeout_s=1)
    with pytest.raises(PeerTimeoutError):
        phone.fetch_partner_estimate(timeout_s=1)
    assert phone.get_status().counters["bytes_received"] == MIN_NETWORK_BYTES


@pytest.mark.parametrize(("update_bytes", "expected_count"), [(1_300_000, 30), (400_000, 100), (6_000_000, 5)])
def test_the_reserve_follows_the_measured_cost_of_an_update(open_tracker, budget_clock, update_bytes, expected_count):
    limits = {"duration_s": NIGHT_S, "network_bytes": 50e6, "download_bytes": 50e6, "is_paced": False}
    tracker, counters = open_tracker(**limits)
    receipts, engine = types.SimpleNamespace(count=0), types.SimpleNamespace(find_published_index=lambda count: count)
    state = types.SimpleNamespace(receipts=receipts, replica=types.SimpleNamespace(logs=[], step_logs=[]))
    node = types.SimpleNamespace(state=state, engine=engine, is_current=True)
    # Catching up is no part of an update's cost.
    counters["bytes_received"] = 8_000_000
    tracker.measure_updates(node)
    while tracker.schedule.update_throttle(0.0) is Throttle.NONE:
        receipts.count += 1
        counters["bytes_sent"] += update_bytes
        counters["bytes_received"] += update_bytes
        tracker.measure_updates(node)
    tracker.save_usage(0)
    assert receipts.count == expected_count
    assert update_bytes < 50e6 - counters["bytes_received"] < 2 * update_bytes + 1.5e6
    assert open_tracker(**limits)[0].schedule.compute_resume_time() == math.inf
    # The next budget starts with that reserve, and not with half of its limit.
    budget_clock.now += NIGHT_S
    tracker, counters = open_tracker(**limits)
    counters["bytes_sent"] = 35_000_000
    assert tracker.schedule.update_throttle(budget_clock.now) is Throttle.NONE


def test_one_expensive_update_does_not_change_the_measured_cost():
    meter, total_bytes = UpdateMeter(BudgetUsage(NIGHT_S)), 0
    for index, size_bytes in enumerate([0, 100, 9000, 100, 9000, 100]):
        total_bytes += size_bytes
        meter.record_counters(index, total_bytes, 2 * total_bytes)
        assert meter.cost_bytes == ((100, 200) if index else (0, 0))


def test_a_budget_of_release_0_4_continues(open_tracker, tmp_path):
    record = struct.pack("<5d3Q?", 200e6, 0, 0, NIGHT_S, 0, 30_000_000, 0, 0, False)
    (tmp_path / BUDGET_FILE_NAME).write_bytes(record + zlib.crc32(record).to_bytes(4, "little"))
    assert open_tracker(duration_s=NIGHT_S, network_bytes=200e6)[0].max_bytes_sent == 170e6
