"""The first step block of an owner fixes the model from which it trains, which must be that of the steps' authors."""

import numpy as np
import pytest

from pushsum.accounts.sums import Lane
from tests.protocol.support import FixedWorkload, add_peer, assert_converges_to, create_swarm, submit_update, wait_until


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("has_trained", [False, True])
def test_a_step_is_not_added_to_the_model_of_a_replaced_seed(mixing, has_trained):
    """The new seed owns a stripe at once, and its download of the swarm's model is slower than the step's upload."""
    swarm = create_swarm("ab", stripe_count=1, min_cohort_count=1, mixing=mixing)
    if has_trained:
        submit_update(swarm, "b", 0.0, as_step=True)
        assert_converges_to(swarm, 1.0)
    swarm.destroy_disk("a")
    swarm.add_host("a", [])
    held_until = swarm.scheduler.now + 12 * swarm.period_s

    def hold_downloads(sender, receiver, message):
        has_model = dict(swarm.traffic.list_payloads(message)).keys() & {"block", "account"}
        return None if receiver == "a" and has_model and swarm.scheduler.now < held_until else message

    swarm.network.intercept = hold_downloads
    add_peer(swarm, "a", 4.0)
    wait_until(swarm, lambda: swarm.devices["a"].get_status().connection_count)
    submit_update(swarm, "b", 1.0, as_step=True)
    swarm.run_rounds(20)
    assert_converges_to(swarm, 2.0 if has_trained else 3.0)


def test_the_rounding_remainder_of_a_model_that_never_counts_does_not_count():
    """The join is rounded before the first step block arrives, and the peer also has an update."""
    rng = np.random.default_rng(0)
    models = [{"w": scale * rng.normal(size=(30, 10))} for scale in (1, 1000)]
    swarm = create_swarm("ab", stripe_count=1, workload=FixedWorkload(models[0], *models), min_cohort_count=1)
    zeros, late = {"w": np.zeros((30, 10))}, add_peer(swarm, "late", None)
    swarm.submit_update("late", zeros)
    wait_until(swarm, lambda: late.state.replica.logs[0].entries[0].lane is Lane.MODEL)
    late.pause()
    swarm.submit_update("a", zeros, as_step=True)
    wait_until(swarm, lambda: swarm.devices["a"].get_status().has_trained)
    late.resume()
    swarm.run_rounds(20)
    assert late.get_status().mixed_update_index == 1
    assert np.std(late.get_estimate().tensors["w"] - models[0]["w"]) < 1e-3
