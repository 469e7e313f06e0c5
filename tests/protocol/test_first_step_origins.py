"""A join can move the average of one stripe before its first block, so that the stripes judge a step differently."""

import numpy as np
import pytest

from tests.protocol.faults import wait_for_phase
from tests.protocol.support import FixedWorkload, create_swarm, find_non_owner, list_owners, wait_until


@pytest.mark.parametrize(("moved_size", "is_counted"), [(0, True), (32, True), (64, False)])
def test_an_uploaded_first_step_counts_in_all_stripes_or_in_none(moved_size, is_counted):
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.ones(64)}), min_cohort_count=1)
    author, other = sorted(swarm.devices.keys() - list_owners(swarm))[:2]
    update_id = swarm.submit_update(author, {"w": np.ones(64)}, as_step=True).update_id
    wait_for_phase(swarm, "upload", is_lost=True)
    swarm.devices[author].stop()
    swarm.run_rounds(5)
    swarm.add_host("newcomer", [other])
    swarm.add_peer("newcomer", model={"w": np.where(np.arange(64) < moved_size, 9.0, 1.0)})
    swarm.run_rounds(5)
    swarm.submit_update(other, {"w": np.zeros(64)}, as_step=True)
    swarm.run_rounds(5)
    before = swarm.devices[other].get_estimate().tensors["w"]
    swarm.devices[author].start()
    swarm.run_rounds(12)
    changes = swarm.devices[other].get_estimate().tensors["w"] - before
    assert (changes > 0).tolist() == [is_counted] * 64
    assert (swarm.devices[author].get_receipt(update_id).scale > 0) == is_counted


def test_an_uploaded_step_that_is_dropped_for_its_origin_has_no_exact_scale():
    """The block with its upload can return, and its origin can then win."""
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(64)}), stripe_count=1, min_cohort_count=1)
    author = swarm.devices[find_non_owner(swarm)]
    owner = swarm.devices[list_owners(swarm)[0]]
    update_id = swarm.submit_update(author.name, {"w": np.ones(64)}, as_step=True).update_id
    wait_until(swarm, lambda: owner.state.replica.progress[0].step_count)
    swarm.network.set_partition(swarm.devices.keys() - {author.name})
    author.stop()
    for name in "xy":
        swarm.add_host(name, [author.name, "x"])
        swarm.add_peer(name, model={"w": np.full(64, -50.0)})
    swarm.run_rounds(10)
    swarm.submit_update("x", {"w": np.zeros(64)}, as_step=True)
    swarm.run_rounds(5)
    author.start()
    wait_until(swarm, lambda: author.state.replica.progress[0].step_count, max_rounds=40)
    swarm.network.heal()
    swarm.run_rounds(30)
    assert author.get_estimate().tensors["w"] == pytest.approx(2)
    receipt = author.get_receipt(update_id)
    assert receipt.scale > 0 or not receipt.is_scale_exact
