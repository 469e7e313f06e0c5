"""A peer that lags, is slow or has a full link delays only itself."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import assert_stays_within, expect_failure, get_value, record_messages
from tests.protocol.scenarios import drop_blocks
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    submit_update,
    wait_until,
)
from tests.protocol.test_block_drafts import submit_noise


def create_lagging_swarm():
    """Return a swarm at w = 2, whose only owner, "a", has a block that does not reach "d"."""
    swarm = create_swarm("a", staleness_limit_rounds=40, upload_mode="plain")
    for name in "bcd":
        add_peer(swarm, name, nat_kind="symmetric")
    wait_for_convergence(swarm)
    drop_blocks(swarm, "d")
    submit_update(swarm, "b", 4.0)
    swarm.run_rounds(6)
    return swarm


def test_a_lagging_peer_does_not_make_the_others_stale():
    swarm = create_lagging_swarm()
    for _ in range(55):
        swarm.run_rounds(1)
        assert swarm.devices["b"].get_estimate().is_current
    assert not swarm.devices["d"].get_estimate().is_current
    swarm.network.intercept = None
    assert_converges_to(swarm, 2.0)


def test_a_lagging_peer_does_not_delay_the_updates_of_the_others():
    swarm = create_lagging_swarm()
    for _ in range(8):
        submit_update(swarm, "b", 1.0)
        swarm.run_rounds(1)
    assert swarm.devices["b"].get_status().mixed_update_index >= 1 + 7


def test_a_lagging_peer_does_not_delay_a_handover():
    swarm = create_lagging_swarm()
    device = add_peer(swarm, "e", 7.0, nat_kind="symmetric")
    wait_until(swarm, lambda: swarm.devices["a"].get_status().member_count == 5)
    device.hand_over(10 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: device.node is None, max_rounds=3)
    assert get_value(swarm, "a") == pytest.approx(3.0, rel=1e-3)


@pytest.mark.parametrize("names", ["b", "bcde"])
def test_new_peers_that_get_no_blocks_do_not_delay_an_update(names):
    swarm = create_swarm("a", upload_mode="plain")
    drop_blocks(swarm, names)
    for name in names:
        add_peer(swarm, name, 6.0, is_dial_only=True)
    swarm.run_rounds(1)
    submit_update(swarm, "a", 5.0)
    assert_stays_within(swarm, 1.0, 6.0, 3)
    # The update counts, and only its wait needs a second disk.
    assert not swarm.devices["a"].state.replica.logs[0].entries
    assert swarm.devices["a"].get_status().mixed_update_index == 0
    swarm.network.intercept = None
    wait_until(swarm, lambda: swarm.devices["a"].node.core.has_mixed(1, swarm.devices["a"].node.now))
    assert_converges_to(swarm, 6.0)


@pytest.mark.parametrize("sync_round", [12, 15, 18])
def test_a_slow_new_peer_converges_right_after_its_first_download(sync_round):
    swarm = create_swarm("abc", upload_mode="plain")
    drop_blocks(swarm, ["slow"])
    add_peer(swarm, "slow", 5.0, slowdown=10.0)
    swarm.run_rounds(sync_round)
    swarm.network.intercept = None
    assert assert_converges_to(swarm, 2.0) <= 3


def test_slow_peers_that_started_apart_converge():
    swarm = create_swarm("")
    add_peer(swarm, "a", slowdown=10.0)
    swarm.network.set_partition("a")
    for name in "bcde":
        add_peer(swarm, name, 6.0, slowdown=10.0, seeds=["a"])
    swarm.run_rounds(12)
    swarm.network.heal()
    wait_until(swarm, lambda: swarm.devices["a"].get_status().member_count == 5, max_rounds=30)
    assert_converges_to(swarm, 5.0)


def test_an_upload_that_takes_several_rounds_is_sent_once():
    swarm = create_swarm("a", size=9000, stripe_count=1, staleness_limit_rounds=40, upload_mode="plain")
    for name in "bc":
        add_peer(swarm, name, nat_kind="symmetric")
    wait_for_convergence(swarm)
    swarm.network.links = replace(swarm.network.links, model_scale=15_000)
    counters = swarm.devices["c"].get_status().counters
    swarm.submit_update("c", {**swarm.workload.get_model(0), "w": np.linspace(-1, 1, 9000)})
    swarm.run_rounds(5)
    assert swarm.devices["c"].get_status().mixed_update_index == 0
    wait_for_convergence(swarm)
    assert swarm.devices["c"].get_status().counters["uploads"] - counters.get("uploads", 0) == 1


def test_a_block_that_needs_over_15_bits_a_value_is_still_compact():
    swarm = create_swarm("ab", size=9000, stripe_count=1, upload_mode="plain")
    sent, delta = record_messages(swarm), np.linspace(-50, 50, 9000)
    zeros = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}
    swarm.submit_update("a", zeros | {"w": delta})
    wait_for_convergence(swarm)
    payloads = [each for *_, message in sent for each in swarm.traffic.list_payloads(message)]
    assert 0 < 8 * sum(size for kind, size in payloads if kind == "block") / 9000 < 24
    errors = swarm.devices["b"].get_estimate().tensors["w"] - (1 + delta / 2)
    assert np.linalg.norm(errors) < swarm.config.settings.agreement_tolerance * np.linalg.norm(1 + delta / 2)


@pytest.mark.parametrize("delay_s", [2.0, 11.0])
def test_a_returning_heavy_phone_converges_although_its_reports_and_offers_are_late(delay_s):
    swarm = create_swarm("y", stripe_count=1)
    swarm.add_host("a", ["y"])
    heavy = add_peer(swarm, "x", weight=6.0, is_dial_only=True, seeds=["y", "a"])
    swarm.run_rounds(4)
    complete_handover(swarm, "x", is_permanent=False)
    swarm.devices["y"].stop()
    for name in "abcdef":
        add_peer(swarm, name)
    swarm.run_rounds(6)
    transmit = swarm.network._transmit

    def delay_message(socket, remote, message, duration_s):
        is_late = socket.host.name == "x" and type(message).__name__ in ("NeighborReport", "OfferList")
        transmit(socket, remote, message, duration_s + delay_s * is_late)

    swarm.network._transmit = delay_message
    heavy.start()
    submit_update(swarm, "x", 13.0)
    assert assert_converges_to(swarm, 7.0) <= 15


@expect_failure("H3: a suspend waits for the running batch and its own, which take 7 rounds of their aggregator's link")
def test_a_suspend_takes_at_most_six_rounds_on_full_links():
    size = 4000
    swarm = create_swarm("abcdefghijklmnop", stripe_count=1, workload=FixedWorkload({"w": np.ones(size)}))
    swarm.network.links = replace(swarm.network.links, model_scale=2000.0)
    for _ in range(3):
        submit_noise(swarm, swarm.devices, size)
        swarm.run_rounds(1)
    device = swarm.devices[find_non_owner(swarm)]
    device.hand_over(1000.0, is_permanent=False)
    assert swarm.run_rounds(6, lambda: device.node is None)
