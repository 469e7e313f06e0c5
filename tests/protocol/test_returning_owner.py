"""An owner that has stopped before its step block spread takes nothing back when it returns."""

import numpy as np
import pytest

from tests.protocol.faults import expect_failure, get_counters, get_value, record_messages, set_owner
from tests.protocol.support import FixedWorkload, create_swarm, wait_until


@pytest.mark.parametrize(("later_names", "later_count"), [("bcd", 0), ("bcd", 3), ("b", 3)])
def test_a_block_whose_steps_were_published_again_changes_nothing(later_names, later_count):
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1, min_cohort_count=1)

    def save_steps(names):
        for name in names:
            swarm.submit_update(name, {"w": np.ones(8)}, as_step=True)

    def count_blocks():
        return swarm.devices["a"].state.replica.progress[0].block_count

    save_steps("bcd")
    swarm.run_rounds(4)
    set_owner(swarm, "a")
    record_messages(swarm, lambda sender, _, phase: sender == "a" and phase == "block")
    block_count = count_blocks()
    save_steps("bcd")
    wait_until(swarm, lambda: count_blocks() > block_count)
    swarm.devices["a"].stop()
    swarm.network.intercept = None
    swarm.run_rounds(20)
    for _ in range(later_count):
        save_steps(later_names)
        swarm.run_rounds(2)
    expected = get_value(swarm, "b")
    assert expected > 1.99 + later_count / 4
    swarm.devices["a"].start()
    swarm.run_rounds(10)
    assert sum(get_counters(swarm, name)["branches_merged"] for name in "abcd") == 1
    assert [get_value(swarm, name) for name in "abcd"] == [expected] * 4


@expect_failure("W1240: a merge of branches changes the coefficients of final steps, but not their receipts")
def test_a_final_step_keeps_its_scale_when_an_owner_returns_with_its_own_step():
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1, min_cohort_count=1)

    def count_blocks():
        return swarm.devices["a"].state.replica.progress[0].block_count

    swarm.submit_update("b", {"w": np.zeros(8)}, as_step=True)
    swarm.run_rounds(8)
    set_owner(swarm, "a")
    record_messages(swarm, lambda sender, _, phase: sender == "a" and phase == "block")
    block_count = count_blocks()
    swarm.submit_update("a", {"w": np.zeros(8)}, as_step=True)
    wait_until(swarm, lambda: count_blocks() > block_count)
    swarm.devices["a"].stop()
    swarm.network.intercept = None
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(20)
    expected = get_value(swarm, "b")
    swarm.devices["a"].start()
    swarm.run_rounds(10)
    assert get_value(swarm, "b") == pytest.approx(expected)
