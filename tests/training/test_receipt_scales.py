"""A final receipt has the scale with which its step has moved the model. In the simulator."""

import pytest

from pushsum.accounts import author_divisors
from tests.protocol.faults import record_messages
from tests.protocol.support import list_owners, wait_until
from tests.training.fleet import DENSE_DELTAS, PHONE_WEIGHT


@pytest.mark.parametrize("mixing", ["auto"])
@pytest.mark.parametrize(("later_step_count", "is_divisor_kept"), [(0, True), (6, True), (6, False)])
def test_the_scale_of_a_step_is_right_if_its_author_misses_later_blocks(
    create_fleet, monkeypatch, later_step_count, is_divisor_kept
):
    if not is_divisor_kept:
        monkeypatch.setattr(author_divisors, "_MAX_VALUE_COUNT", 1)
    fleet = create_fleet(phone_count=4, min_cohort_count=1)
    swarm = fleet.swarm

    def submit_step(name, index, step_weight):
        swarm.submit_update(name, {"w": DENSE_DELTAS[index]}, as_step=True, step_weight=step_weight)

    name, other_name = [each for each in fleet.names if each not in list_owners(swarm)][:2]
    submit_step(other_name, 0, PHONE_WEIGHT)
    swarm.run_rounds(3)
    record_messages(swarm, lambda sender, receiver, phase: receiver == name and phase == "block")
    submit_step(name, 1, PHONE_WEIGHT)
    swarm.run_rounds(2)
    for index in range(later_step_count):
        submit_step(other_name, 2 + index, 10 * PHONE_WEIGHT)
        swarm.run_rounds(1)
    swarm.network.intercept = None
    device = swarm.devices[name]
    (update_id,) = device.history.receipts
    assert not device.node.core.get_receipt(update_id).is_scale_exact
    wait_until(swarm, lambda: device.node.core.get_receipt(update_id).is_final)
    weight_fraction = PHONE_WEIGHT / (4 * PHONE_WEIGHT + 1)
    scale = device.node.core.get_receipt(update_id).scale
    assert device.node.core.get_receipt(update_id).is_scale_exact == is_divisor_kept
    assert not is_divisor_kept or weight_fraction * scale == pytest.approx(
        fleet.get_estimate() @ DENSE_DELTAS[1], rel=1e-2
    )
