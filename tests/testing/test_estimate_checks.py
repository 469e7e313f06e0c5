"""The oracle's checks of estimates, on synthetic histories whose answers are known."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from pushsum import Receipt
from pushsum.testing.oracle import history
from pushsum.testing.oracle.checker import check_summaries
from pushsum.testing.oracle.contents import Contents, LabelledSum, StripeContents, encode_ranges
from pushsum.testing.oracle.summary import read_summary, summarize_history, write_summary
from pushsum.testing.scenarios.connectivity import Connectivity
from pushsum.testing.scenarios.definition import Scenario

PEERS = range(4)
MODEL, NOISE, *DELTAS = np.random.default_rng(0).normal(size=(2 + len(PEERS), 1000))
TARGET = MODEL + np.mean(DELTAS, axis=0)


def create_sample(time_s, peer, estimate, **fields):
    counters = {"bytes_sent": 100 * (peer + 1)}
    fields = {"is_current": True, "rounds_since_mix": 0, "has_partner": True, "counters": counters} | fields
    return history.Sampled(time_s=time_s, peer=peer, estimate=estimate, **fields)


def create_history(scenario, machine_index, machine_count, samples):
    """Peers of weight 1 save one update each at 0.1 s, and estimate the target at 10 s."""
    peers, bounds = PEERS[machine_index::machine_count], (0, 1000)
    yield history.RunStarted(
        scenario=scenario, machine_index=machine_index, machine_count=machine_count, bounds=bounds, stripe_bounds=bounds
    )
    samples = [sample for sample in samples if sample.peer in peers]
    yield from (history.Joined(peer=peer, weight=1, model=MODEL) for peer in peers)
    yield from (sample for sample in samples if getattr(sample, "time_s", 1) < 0.1)
    disks, entries = [], []
    for peer in peers:
        receipt = Receipt(f"{peer}-0", 1, 0, 1.0, "")
        yield history.UpdateSent(peer=peer, update_id=receipt.update_id, delta=DELTAS[peer])
        yield history.UpdateAcknowledged(time_s=0.1, peer=peer, receipt=receipt)
        disks.append(history.Disk(peer=peer, join_id=peer, weight_units=2**64, last_receipt=receipt))
        entries.append(LabelledSum(labels=encode_ranges((peer, 0, 2)), weight_units=2**64, mass=MODEL + DELTAS[peer]))
    yield from (sample for sample in samples if getattr(sample, "time_s", 1) >= 0.1)
    yield history.Inspected(
        time_s=10,
        purpose="final",
        disks=disks,
        groups=[list(peers)],
        group_contents=[Contents(generation=0, stripes=[StripeContents(entries=entries, remainder=0 * MODEL)])],
        stopped_contents=Contents(),
        estimates=dict.fromkeys(peers, TARGET),
    )


@pytest.fixture
def check_samples(tmp_path):
    def check(samples, machine_count=1, checks=(), **fields):
        swarm = {"round_period_s": 1}
        scenario = Scenario(peer_count=len(PEERS), swarm=swarm, checks=dict(checks, audit=False), **fields)
        summaries = []
        for machine_index in range(machine_count):
            records = create_history(scenario, machine_index, machine_count, samples)
            (tmp_path / "history").write_text("".join(record.model_dump_json() + "\n" for record in records))
            write_summary(tmp_path / "summary", summarize_history(tmp_path / "history"))
            summaries.append(read_summary(tmp_path / "summary"))
        return check_summaries(summaries)[0]

    return check


@pytest.mark.parametrize(
    ("multiple", "noise_scale", "is_current", "is_kept"),
    [
        (1, 0, True, True),
        (1, 100, True, True),
        (1.05, 0.1, True, False),
        (-0.05, 0.1, True, False),
        (40, 0, False, True),
    ],
)
def test_magnified_or_negative_update_in_a_current_estimate_is_caught(
    check_samples, multiple, noise_scale, is_current, is_kept
):
    estimate = MODEL + multiple * DELTAS[2] + 0.25 * DELTAS[0] + noise_scale * NOISE
    result = check_samples([create_sample(1, 0, estimate, is_current=is_current)])
    assert result.passed == result.promises_kept["same_model"] == is_kept


@pytest.mark.parametrize(
    ("isolated_s", "is_current", "is_kept"), [(40, True, True), (43, True, False), (43, False, True)]
)
def test_current_estimate_of_an_isolated_peer_is_caught(check_samples, isolated_s, is_current, is_kept):
    result = check_samples([create_sample(1, 0, TARGET, isolated_s=isolated_s, is_current=is_current)])
    assert result.passed == result.promises_kept["current"] == is_kept


@pytest.mark.parametrize(("multiple", "is_kept"), [(0.25, True), (0.26, False), (0.5, False)])
def test_update_counts_at_most_its_share_of_the_weight_that_was_current_before_it(check_samples, multiple, is_kept):
    samples = [create_sample(0, peer, MODEL) for peer in PEERS] + [create_sample(1, 0, MODEL + multiple * DELTAS[2])]
    assert check_samples(samples).promises_kept["same_model"] == is_kept


@pytest.mark.parametrize("machine_count", [1, 2])
def test_convergence_counts_until_every_peer_was_read_at_the_target(check_samples, machine_count):
    samples = [create_sample(1.5, 3, MODEL), create_sample(2.5, 0, TARGET)]
    samples += [create_sample(time_s, peer, TARGET) for time_s in (4.5, 5.5) for peer in (1, 2, 3)]
    figures = check_samples(samples, machine_count).convergence
    assert (figures["rounds"], figures["detection_rounds"]) == (4.5, 3)
    assert (figures["mean_bytes_sent"], figures["busiest_over_median"]) == (350, 800 / 250)


@pytest.mark.parametrize("machine_count", [1, 2])
def test_tracking_error_is_measured_from_the_receipts_of_all_machines(check_samples, machine_count):
    samples = [create_sample(0.25, peer, MODEL) for peer in (0, 1)]
    samples += [create_sample(0.25, 2, TARGET + 2 * NOISE), create_sample(0.25, 3, 9 * NOISE, is_current=False)]
    samples += [create_sample(1.25, peer, MODEL) for peer in PEERS]
    figures = check_samples(samples, machine_count, duration_s=2, load={"tracking": True}).tracking
    expected = {"median_error": 0.5, "worst_error": 2, "current_fraction": 7 / 8, "read_delay_rounds": 0.25}
    assert figures == pytest.approx(expected, rel=0.1)


def test_isolation_counts_the_time_that_a_peer_was_off(monkeypatch):
    clock = SimpleNamespace(now=0)
    monkeypatch.setattr(time, "monotonic", lambda: clock.now)
    connectivity = Connectivity(range(2), ())
    connectivity.states |= {0: "running", 1: "running"}
    with connectivity.track_action([1]):
        connectivity.states[1], clock.now = "stopped", 5
    connectivity.isolated_indexes, clock.now = frozenset([1]), 100
    with connectivity.track_action([1]):
        connectivity.states[1] = "running"
    assert [connectivity.measure_isolation_s(index) for index in range(2)] == [95, 95]
    connectivity.states[0] = "left"
    assert connectivity.measure_isolation_s(1) == 0


def check_stability(check_samples, machine_count, settled_error, later_error, action="kill", **fields):
    samples = [create_sample(5.5, peer, TARGET + settled_error * NOISE) for peer in PEERS]
    samples.append(create_sample(7, 1, TARGET + later_error * NOISE, **fields))
    result = check_samples(samples, machine_count, duration_s=8, faults=[{"action": action, "at_s": 6}])
    return result.promises_kept.get("stability")


@pytest.mark.parametrize("machine_count", [1, 2])
@pytest.mark.parametrize(
    ("settled_error", "later_error", "options", "is_kept"),
    [
        (3e-4, 9e-4, {}, True),
        (3e-4, 2e-3, {}, False),
        (3e-4, np.nan, {}, False),
        (3e-4, 1, {"is_current": False}, True),
        (3e-4, 1, {"action": "join"}, True),
        (2e-3, 1, {}, None),
    ],
)
def test_settled_swarm_must_keep_its_average(
    check_samples, machine_count, settled_error, later_error, options, is_kept
):
    assert check_stability(check_samples, machine_count, settled_error, later_error, **options) == is_kept


@pytest.mark.parametrize("machine_count", [1, 2])
@pytest.mark.parametrize(("multiple", "is_kept"), [(0.249, True), (0.253, False)])
def test_update_on_any_machine_widens_the_stability_bound(check_samples, machine_count, multiple, is_kept):
    samples = [create_sample(time_s, peer, TARGET) for time_s in (5.5, 6.5) for peer in PEERS]
    samples += [
        history.UpdateSent(peer=0, update_id="0-1", delta=NOISE),
        create_sample(7, 1, TARGET + multiple * NOISE),
    ]
    result = check_samples(samples, machine_count, duration_s=8, faults=[{"action": "kill", "at_s": 6}])
    assert result.promises_kept["stability"] == is_kept


def test_swarm_must_be_settled_at_settled_at_s(check_samples):
    samples = [create_sample(5.5, peer, MODEL) for peer in PEERS]
    result = check_samples(samples, duration_s=8, checks={"settled_at_s": 6})
    assert "stability: the swarm was not settled at checks.settled_at_s = 6" in result.violations
