"""A leaver publishes the rows that sparse blocks have omitted from its steps."""

import numpy as np
import pytest

from pushsum.accounts import step_remainder
from pushsum.compression import rows
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import FixedWorkload, create_swarm, sum_counter, wait_until

SHAPE = 2048, 64
NAMES = "abcd"
RARE_ROWS = slice(1, None, 4)


def submit_steps(swarm, names, update_id, row_indexes=slice(0, None, 32)):
    delta = np.zeros(SHAPE)
    delta[row_indexes] = 1.0
    options = {"delta": delta.ravel(), "update_id": update_id, "as_step": True, "compress": True}
    for name in names:
        swarm.devices[name].call(lambda core, now: core.submit_update(now=now, **options))


def measure_rare_rows(swarm):
    return swarm.devices["b"].get_estimate().tensors["w"][RARE_ROWS].mean()


@pytest.fixture
def swarm(monkeypatch):
    """The step of "a" on RARE_ROWS is published, but most of those rows are not."""
    monkeypatch.setattr(rows, "_MIN_SPARSE_ROW_COUNT", SHAPE[0])
    settings = {"step_rows": "sparse", "small_batch_policy": "hold", "min_aggregation_count": 3}
    swarm = create_swarm(NAMES, workload=FixedWorkload({"w": np.zeros(SHAPE)}), stripe_count=1, **settings)
    for update_id in "xyz":
        submit_steps(swarm, NAMES[1:], update_id)
        submit_steps(swarm, "a", update_id, *[RARE_ROWS] * (update_id == "z"))
        swarm.run_rounds(3)
    assert swarm.devices["a"].get_status().mixed_update_index == 3 and measure_rare_rows(swarm) < 0.1
    return swarm


def test_the_unsent_rows_of_a_leaver_count_once_and_wait_for_a_full_batch(swarm):
    leaver = swarm.devices["a"]
    leaver.hand_over(is_permanent=True)
    swarm.run_rounds(6)
    assert leaver.node is not None and measure_rare_rows(swarm) < 0.1
    submit_steps(swarm, NAMES[1:], "last")
    wait_until(swarm, lambda: leaver.node is None)
    assert leaver.history.has_left and sum_counter(swarm, "exposed_uploads") == 0
    assert measure_rare_rows(swarm) == pytest.approx(1 / len(NAMES), rel=0.02)


def test_the_step_of_a_leaver_is_compressed_and_its_block_has_all_rows(swarm):
    leaver = swarm.devices["a"]
    leaver.hand_over(is_permanent=True)
    swarm.run_rounds(1)
    (entry,) = leaver.state.replica.step_logs[0].entries
    assert entry.rms
    submit_steps(swarm, NAMES[1:], "last")
    wait_until(swarm, lambda: leaver.node is None)
    assert swarm.devices["b"].get_estimate().tensors["w"][RARE_ROWS].mean(axis=1).min() > 0.15


def test_suspend_keeps_the_unsent_rows_and_saves_no_step(swarm):
    complete_handover(swarm, "a", is_permanent=False)
    swarm.devices["a"].start()
    assert swarm.devices["a"].get_status().update_count == 3 and measure_rare_rows(swarm) < 0.1


def test_a_peer_that_wakes_to_leave_publishes_no_stale_rows(swarm, monkeypatch):
    monkeypatch.setattr(step_remainder, "MAX_REMAINDER_AGE_BLOCKS", 2)
    complete_handover(swarm, "a", is_permanent=False)
    for update_id in "uvw":
        submit_steps(swarm, NAMES[1:], update_id)
        swarm.run_rounds(swarm.config.settings.staleness_limit_rounds / 2)
    swarm.devices["a"].start()
    complete_handover(swarm, "a", is_permanent=True)
    assert measure_rare_rows(swarm) < 0.1
