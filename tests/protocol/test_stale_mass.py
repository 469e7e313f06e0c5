"""Stale mass is limited and counted, whatever the clocks say and however many members bring it."""

import numpy as np
import pytest

from pushsum.wire.messages import Delivery
from tests.protocol.support import (
    assert_converges_to,
    create_swarm,
    find_coordinator,
    restart_peer,
    submit_update,
    sum_counter,
    wait_for_delivery,
    wait_until,
)


def test_stale_members_that_return_together_share_one_limit():
    fresh_names, stale_names = "abcdefghi", "jklmnopqr"
    swarm = create_swarm(fresh_names + stale_names, staleness_limit_rounds=12)
    for name in stale_names:
        swarm.devices[name].stop()
    swarm.run_rounds(4)
    submit_update(swarm, "a", 9.0)
    swarm.run_rounds(16)
    for name in stale_names:
        swarm.devices[name].start()
    values = []
    for _ in range(16):
        estimate = swarm.devices["a"].get_estimate()
        assert estimate.is_current
        values.append(estimate.tensors["w"][0])
        swarm.run_rounds(1)
    assert values[0] == pytest.approx(2.0, abs=1e-2)
    assert -np.diff(values).min() <= 1 / 8
    assert_converges_to(swarm, 1.5)


@pytest.mark.parametrize(("wall_error_s", "is_stale"), [(0.0, False), (-5.0, False), (-3600.0, True)])
def test_a_wall_clock_that_has_gone_back_by_over_a_round_makes_the_saved_estimate_stale(wall_error_s, is_stale):
    swarm = create_swarm("abc")
    restart_peer(swarm, "c", wall_error_s=wall_error_s)
    assert swarm.devices["c"].get_status().is_stale == is_stale
    assert_converges_to(swarm, 1.0)


@pytest.mark.parametrize(("kind", "upload_mode"), [("upload", "masked"), ("upload", "plain"), ("gossip", "plain")])
def test_a_share_is_stale_although_every_peer_was_off_and_had_its_wall_clock_set_back(kind, upload_mode):
    settings = {"staleness_limit_rounds": 6, "min_aggregation_count": 3, "upload_mode": upload_mode}
    swarm = create_swarm("abcd", size=400, group_size=3 if kind == "gossip" else 4, **settings)
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    wait_for_delivery(swarm, kind, is_lost=True)
    for device in swarm.devices.values():
        device.stop()
    swarm.run_rounds(12)
    for device in swarm.devices.values():
        device.start(wall_error_s=-3600.0)
    assert_converges_to(swarm, 3.0)
    assert sum_counter(swarm, "stale_shares_limited")


def test_a_stale_share_of_weight_is_counted_and_enters_in_installments():
    swarm = create_swarm("abc")
    receiver = find_coordinator(swarm, "a")
    sender = min(swarm.devices.keys() - {receiver})
    swarm.devices[sender].hand_over(60.0, is_permanent=False)
    swarm.network.intercept = lambda name, _, message: (
        None if name == sender and isinstance(message, Delivery) else message
    )
    wait_until(swarm, lambda: swarm.devices[sender].state.holding.weight == 0)
    swarm.network.intercept = None
    swarm.devices[sender].stop()
    swarm.run_rounds(4)
    submit_update(swarm, receiver, 6.0)
    swarm.run_rounds(40)
    swarm.devices[sender].start()
    values = []
    for _ in range(16):
        values.append(swarm.devices[receiver].get_estimate().tensors["w"][0])
        swarm.run_rounds(1)
    assert swarm.devices[receiver].get_status().counters.get("stale_shares_limited")
    assert -np.diff(values).min() <= 0.5
    assert_converges_to(swarm, 3.0)
