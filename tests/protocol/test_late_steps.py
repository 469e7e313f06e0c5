"""H480: phones that return with a step from a much larger cohort shorten few blocks of the present trainers."""

import numpy as np
import pytest

from tests.protocol.faults import ignore_step_offers, is_published
from tests.protocol.support import FixedWorkload, create_swarm
from tests.protocol.test_announcements import announce_steps

PRESENT_NAMES, LATE_NAMES = "abc", [f"late{index}" for index in range(6)]
# Each of these peers stands for many phones, beside late ones of weight 1.
PRESENT_WEIGHT, NIGHT_WEIGHT = 1e3, 1e5
PRESENT_INDEX, LATE_INDEX = 0, 1


def save_step(swarm, name, value_index, step_weight):
    """Save a step that adds 1 to that value of each stripe."""
    return swarm.submit_update(name, {"w": np.tile(np.eye(2)[value_index], 2)}, as_step=True, step_weight=step_weight)


def train_rounds(swarm, round_count):
    for _ in range(round_count):
        for name in PRESENT_NAMES:
            save_step(swarm, name, PRESENT_INDEX, PRESENT_WEIGHT)
        announce_steps(swarm, PRESENT_NAMES, PRESENT_WEIGHT)
        swarm.run_rounds(1)


def read_second_stripe(swarm):
    return swarm.devices["a"].get_estimate().tensors["w"][2:]


def stop_with_late_steps(monkeypatch, **settings):
    """Return a swarm, and the receipts of `LATE_NAMES`, which have stopped with a step that only stripe 0 has."""
    names, workload = [*PRESENT_NAMES, "night", *LATE_NAMES], FixedWorkload({"w": np.zeros(4)})
    swarm = create_swarm(names, workload=workload, min_cohort_count=1, staleness_limit_rounds=6, **settings)
    train_rounds(swarm, 2)
    announce_steps(swarm, LATE_NAMES)
    announce_steps(swarm, ["night"], NIGHT_WEIGHT)
    # Only the second round's steps share their base with the late ones.
    train_rounds(swarm, 2)
    swarm.run_rounds(2)
    announce_steps(swarm, ["night"], 0.0)
    (ignored := ignore_step_offers(monkeypatch)).add(1)
    receipts = {name: save_step(swarm, name, LATE_INDEX, 1.0) for name in LATE_NAMES}
    swarm.run_rounds(2)
    for name in LATE_NAMES:
        swarm.devices[name].stop()
    ignored.clear()
    train_rounds(swarm, 28)
    swarm.run_rounds(2)
    assert not read_second_stripe(swarm)[LATE_INDEX]
    return swarm, receipts


@pytest.mark.parametrize("settings", [{}, {"small_batch_policy": "hold", "min_aggregation_count": 3}])
def test_late_steps_shorten_one_block_in_six_and_keep_the_divisor_of_their_base(monkeypatch, settings):
    swarm, receipts = stop_with_late_steps(monkeypatch, **settings)
    previous_value = read_second_stripe(swarm)[PRESENT_INDEX]
    for name in LATE_NAMES:
        swarm.devices[name].start()
        train_rounds(swarm, 1)
    train_rounds(swarm, 6)
    swarm.run_rounds(2)
    assert all(is_published(swarm.devices[name], receipt) for name, receipt in receipts.items())
    values = read_second_stripe(swarm)
    assert 9.9 < values[PRESENT_INDEX] - previous_value < 12.01
    assert 0 < values[LATE_INDEX] < len(LATE_NAMES) / NIGHT_WEIGHT
