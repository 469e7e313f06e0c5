"""Rebases on training that was published with provisional weight."""

import numpy as np
import pytest

from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.node.stale_holding import StaleHolding
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.training.night_search import MODEL_SIZE, Fleet
from tests.training.test_rebase import start_phones, train_without

FIRST_DELTA, SECOND_DELTA = np.eye(MODEL_SIZE)[:2]


def resume_without_weight(fleet, names, holder_names):
    """Suspend the phones `names`, stop the peers that have taken their weight, and resume them."""
    for name in names:
        complete_handover(fleet.swarm, name, is_permanent=False)
    fleet.swarm.run_rounds(3)
    for name in holder_names:
        fleet.swarm.devices[name].stop()
    start_phones(fleet, names)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("return_order", [["seed", "phone0"], ["phone0", "seed"]])
def test_a_killed_phone_rebases_during_and_after_an_outage(monkeypatch, mixing, return_order):
    fleet = Fleet(monkeypatch, mixing)
    train_without(fleet, "phone0", step_size=FIRST_DELTA)
    resume_without_weight(fleet, fleet.names[1:], ["seed"])
    fleet.start_phone("phone3").take_steps(10, SECOND_DELTA)
    fleet.swarm.run_rounds(12)
    newest = fleet.get_estimate("phone3")
    for name in return_order:
        fleet.swarm.devices[name].start()
        fleet.swarm.run_rounds(45)
    assert newest[:2].min() > 2
    assert fleet.get_estimate()[:2] == pytest.approx(newest[:2], rel=0.02)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_phone_that_holds_the_missing_weight_does_not_repeat_provisional_steps(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing)
    complete_handover(fleet.swarm, "seed", is_permanent=True)
    resume_without_weight(fleet, fleet.names[1:], ["phone0"])
    fleet.start_phone("phone3").take_steps(10, FIRST_DELTA)
    fleet.swarm.run_rounds(12)
    newest = fleet.get_estimate("phone3")
    start_phones(fleet, ["phone0"])
    fleet.swarm.run_rounds(15)
    assert fleet.get_estimate("phone3")[0] == pytest.approx(newest[0], rel=0.02)


def test_concurrent_provisional_steps_count_once_in_the_distance(monkeypatch):
    fleet = Fleet(monkeypatch, "groups")
    resume_without_weight(fleet, fleet.names, ["seed"])
    for _ in range(10):
        for name in fleet.names * 2:
            fleet.swarm.submit_update(name, {"w": FIRST_DELTA}, as_step=True)
        fleet.swarm.run_rounds(3)
    assert fleet.swarm.devices["phone0"].state.training.distance.provisional == pytest.approx(20)


def test_the_training_of_a_copied_estimate_cancels_no_later_provisional_step(monkeypatch):
    fleet = Fleet(monkeypatch, "groups")
    for name in fleet.names:
        if name == "phone2":
            fleet.phones[name].take_steps(10, FIRST_DELTA)
        complete_handover(fleet.swarm, name, is_permanent=False)
    resume_without_weight(fleet, [], ["seed"])
    for names, step_count in ((fleet.names[:2], 1), (fleet.names[2:], 10)):
        start_phones(fleet, names)
        fleet.start_phone("phone0").take_steps(step_count, np.eye(MODEL_SIZE)[step_count])
        fleet.swarm.run_rounds(3)
    newest = fleet.get_estimate("phone0")
    fleet.swarm.devices["seed"].start()
    fleet.swarm.run_rounds(40)
    assert fleet.get_estimate()[[0, 10]] == pytest.approx(newest[[0, 10]], rel=0.01)


def test_a_provisional_step_shortens_the_rebase_of_surplus_weight_by_only_its_length():
    zeros = np.zeros(1)
    holding = StaleHolding(4, TrainingDistance(), zeros, zeros, zeros, False, own_weight_fraction=0.25)
    assert holding.compute_delta(np.array([26.0]), TrainingDistance(25, 25, provisional=1)) == pytest.approx([25.25])
