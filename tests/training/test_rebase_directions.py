"""Rebases on steps that each change every value, as real training does, and on models that do not start at zero."""

import numpy as np
import pytest

from pushsum import Peer
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.node.estimate_history import EstimateHistory
from pushsum.node.rebase import Rebaser
from pushsum.node.stale_holding import StaleHolding
from tests.training.night_search import MODEL_SIZE, Fleet
from tests.training.test_rebase import save_and_stop, start_phones, train_without

# The rows of each are orthonormal.
SPARSE_DELTAS = np.eye(MODEL_SIZE)
DENSE_DELTAS = np.linalg.qr(np.random.default_rng(1).normal(size=(MODEL_SIZE, MODEL_SIZE)))[0]


def compute_receipt_ratio(fleet, delta):
    """Return the coefficient of `delta` in the average, over that which the receipts of steps give it."""
    return (fleet.compute_average() @ delta) / (fleet.compute_step_average() @ delta)


def train_apart(fleet, deltas, delay_rounds, step_count):
    """Let two phones train behind a partition and stop before it heals. They return once the others have trained."""
    names = fleet.names[:2]
    fleet.swarm.network.set_partition(set(names))
    fleet.swarm.run_rounds(delay_rounds)
    fleet.start_phone("phone0").take_steps(step_count, deltas[0])
    fleet.swarm.run_rounds(20)
    fleet.stop_phones(names[0])
    fleet.swarm.network.heal()
    newest = train_without(fleet, names[1], step_size=deltas[1])
    start_phones(fleet, names)
    assert fleet.compute_average() @ deltas[1] > 0.8 * (newest @ deltas[1])


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_dense_unmixed_step_counts_once(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing)
    save_and_stop(fleet, "phone0", DENSE_DELTAS[0])
    train_without(fleet, "phone1", step_size=DENSE_DELTAS[1])
    start_phones(fleet, ["phone0"])
    assert fleet.phones["phone0"].trainer.counters["rebases"] == 1
    assert compute_receipt_ratio(fleet, DENSE_DELTAS[0]) == pytest.approx(1, rel=0.01)


def test_a_dense_publish_that_waited_for_the_absent_phone_counts_once(monkeypatch):
    # These are orthogonal on each stripe, whose shares arrive separately.
    late_delta, later_delta = np.ones(MODEL_SIZE), np.resize([1.0, -1.0], MODEL_SIZE)
    fleet = Fleet(monkeypatch, "groups", seed=1)
    fleet.phones["phone3"].take_steps(3, late_delta)
    fleet.swarm.run_rounds(0.6)
    fleet.swarm.network.set_partition({"phone0"})
    fleet.phones["phone3"].take_steps(1, late_delta, duration_rounds=0)
    newest = train_without(fleet, "phone0", step_size=later_delta)
    fleet.swarm.network.heal()
    start_phones(fleet, ["phone0"])
    assert fleet.get_estimate() @ late_delta == pytest.approx(newest @ late_delta, rel=0.01)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_rebase_keeps_the_dense_training_of_a_partition(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing)
    train_apart(fleet, DENSE_DELTAS, delay_rounds=8, step_count=3)
    assert compute_receipt_ratio(fleet, DENSE_DELTAS[0]) == pytest.approx(1, rel=0.01)


@pytest.mark.parametrize("deltas", [SPARSE_DELTAS, DENSE_DELTAS])
def test_a_rebase_keeps_a_step_that_stayed_in_one_pair(monkeypatch, deltas):
    fleet = Fleet(monkeypatch, "pairs")
    train_apart(fleet, deltas, delay_rounds=0, step_count=1)
    assert compute_receipt_ratio(fleet, deltas[0]) == pytest.approx(1, rel=0.01)


@pytest.mark.parametrize(
    ("mixing", "deltas", "delay_rounds", "step_count"),
    [
        ("groups", DENSE_DELTAS, 8, 3),
        ("pairs", DENSE_DELTAS, 8, 3),
        ("groups", SPARSE_DELTAS, 0, 1),
        pytest.param("groups", DENSE_DELTAS, 0, 1, marks=pytest.mark.xfail(reason="L8", strict=True)),
    ],
)
def test_a_rebase_keeps_the_training_of_a_partition_after_longer_common_training(
    monkeypatch, mixing, deltas, delay_rounds, step_count
):
    fleet = Fleet(monkeypatch, mixing)
    fleet.phones["phone2"].take_steps(10, 3 * deltas[2])
    fleet.swarm.run_rounds(10)
    train_apart(fleet, deltas, delay_rounds, step_count)
    assert compute_receipt_ratio(fleet, deltas[0]) == pytest.approx(1, rel=0.01)


@pytest.mark.xfail(reason="L8", strict=True, raises=AssertionError)
def test_a_rebase_keeps_the_dense_training_of_a_partition_whose_sides_share_a_direction(monkeypatch):
    fleet, (own_delta, shared_delta) = Fleet(monkeypatch, "groups"), DENSE_DELTAS[:2]
    train_apart(fleet, (0.3 * own_delta + shared_delta, shared_delta), delay_rounds=8, step_count=3)
    assert compute_receipt_ratio(fleet, own_delta) == pytest.approx(1, rel=0.01)


def test_a_peer_keeps_a_bounded_number_of_snapshots_of_one_generation(monkeypatch):
    fleet = Fleet(monkeypatch, "groups", phone_count=2)
    state = fleet.swarm.devices["phone0"].state
    for delta in DENSE_DELTAS[:6]:
        fleet.phones["phone0"].take_steps(3, delta)
        fleet.stop_phones("phone1")
        fleet.swarm.run_rounds(8)
        fleet.start_phone("phone1")
    assert len(state.rebases.snapshots) == 4
    fleet.swarm.publish_generation("phone0")
    assert not state.rebases.snapshots


@pytest.mark.parametrize("noise_scale", [0, 0.02])
@pytest.mark.parametrize(("factor", "expected_norm"), [(-1, 0), (-0.3, 0), (0.5, 5)])
def test_an_adopter_follows_uncounted_training_only_forward(noise_scale, factor, expected_norm):
    """With a `noise_scale`, the application's initial model differs from the swarm's."""
    origin, noise, progress = np.random.default_rng(0).normal(size=(3, 10_000))
    progress *= 10 / np.linalg.norm(progress)
    holding = StaleHolding(
        1, TrainingDistance(), origin, origin, origin, False, adopted_progress=progress + noise_scale * noise
    )
    delta = holding.compute_delta(origin + factor * progress, TrainingDistance(uncounted_round=1))
    assert np.linalg.norm(delta) == pytest.approx(expected_norm, abs=0.2)


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_a_peer_keeps_the_initial_model_of_its_application(monkeypatch, tmp_path, swarm, is_upgrade):
    holdings, initial_model = [], {"w": np.linspace(-3, -1, MODEL_SIZE)}
    monkeypatch.setattr(Rebaser, "get_unacknowledged", lambda rebaser: holdings.append(rebaser._capture_holding()))
    model, credentials = {"w": np.ones(MODEL_SIZE)}, swarm.enroll_device()
    with Peer(tmp_path / "seed", credentials=swarm.enroll_device(), model=model, listen="127.0.0.1:0") as seed:
        options = {"credentials": credentials, "model": initial_model, "seeds": [seed.address], "adopt": True}
        if is_upgrade:
            with monkeypatch.context() as patch:
                patch.setattr(EstimateHistory, "record_initial_model", lambda *_: None)
                Peer(tmp_path / "phone", **options).close()
        Peer(tmp_path / "phone", **options).close()
        with Peer(tmp_path / "phone", credentials=credentials) as phone:
            phone.get_rebase()
    assert holdings[0].adopted_progress == pytest.approx(1 - initial_model["w"], rel=0.01)


def test_the_initial_model_of_an_adopter_does_not_limit_counted_training():
    origin, distance = np.ones(4), TrainingDistance(2, 2)
    holding = StaleHolding(1, TrainingDistance(), origin, origin, origin, False, adopted_progress=origin)
    assert holding.compute_delta(np.zeros(4), distance) == pytest.approx(-origin)
