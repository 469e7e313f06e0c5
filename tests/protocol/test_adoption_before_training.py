"""A peer adopts an estimate that has a plain update, while the swarm is about to train."""

import numpy as np
import pytest

from tests.protocol.faults import expect_failure
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, wait_until


def create_updated_swarm():
    """Return a swarm with a model of 1 and an estimate of 3."""
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.ones(64)}), min_cohort_count=1)
    swarm.submit_update("a", {"w": np.full(64, 8.0)})
    swarm.run_rounds(5)
    return swarm


def submit_step(swarm, name):
    return swarm.submit_update(name, {"w": np.full(64, 0.5)}, as_step=True).update_id


def train_across_partition():
    """Return the swarm after the heal, and the update id of each side's step."""
    swarm = create_updated_swarm()
    swarm.network.set_partition("cd")
    swarm.run_rounds(12)
    add_peer(swarm, "e", None, seeds=["a"], adopt=True)
    swarm.run_rounds(30)
    update_ids = {name: submit_step(swarm, name) for name in "ac"}
    swarm.run_rounds(5)
    swarm.network.heal()
    swarm.run_rounds(40)
    return swarm, update_ids


def test_an_adoption_during_a_partition_does_not_discard_a_sides_steps():
    swarm, update_ids = train_across_partition()
    assert all(swarm.devices[name].get_receipt(each).scale for name, each in update_ids.items())


@expect_failure("L417: an adoption moves a part of the update into the origin of only its side")
def test_an_adoption_during_a_partition_does_not_dilute_the_update():
    swarm, _ = train_across_partition()
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(3.5, rel=2e-3)


def test_an_adoption_that_meets_the_first_step_does_not_dilute_the_update():
    swarm = create_updated_swarm()
    adopter = add_peer(swarm, "e", None, adopt=True, weight=4.0)
    wait_until(swarm, lambda: any(entry.slots for log in adopter.state.replica.logs for entry in log.entries))
    adopter.pause()
    submit_step(swarm, "a")
    swarm.run_rounds(15)
    adopter.resume()
    swarm.run_rounds(30)
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(3.5, rel=2e-3)
