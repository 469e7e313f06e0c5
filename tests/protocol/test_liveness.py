"""Any connected set of peers keeps averaging."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base import tuning
from pushsum.overlay.overlay import Overlay
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.testing.workloads import Workload
from pushsum.wire.messages import Ping, Progress
from pushsum.wire.messages.calls import CallRequest
from pushsum.wire.messages.shares import ShareMessage
from tests.protocol.faults import (
    begin_transfer,
    for_each_mixing,
    get_counters,
    is_published,
    record_messages,
    set_owner,
)
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    get_connection,
    get_node,
    list_owners,
    send_message,
    submit_update,
    wait_until,
)


@for_each_mixing
def test_a_swarm_of_mostly_dial_only_peers_converges(mixing):
    swarm = create_swarm("", size=3000, mixing=mixing)
    for index in range(21):
        add_peer(swarm, f"peer{index}", float(index), is_dial_only=index >= 2)
    assert_converges_to(swarm, 10.0)


@pytest.mark.parametrize("slowdowns", [(10,), (10, 10), (10, 10, 10, 10), (1, 10, 10)])
def test_slow_peers_converge(slowdowns):
    swarm = create_swarm("")
    for name, slowdown in zip("abcd", slowdowns, strict=False):
        add_peer(swarm, name, slowdown=slowdown)
    swarm.run_rounds(25)
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("name", "abcd")
def test_the_others_keep_averaging_while_any_one_peer_is_paused(name):
    swarm = create_swarm("abcd")
    others = sorted(set("abcd") - {name})
    swarm.devices[name].pause()
    swarm.run_rounds(2)
    submit_update(swarm, others[0], 12.0)
    assert assert_converges_to(swarm, 4.0, others) <= 3
    swarm.devices[name].resume()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_each_side_of_a_partition_averages_and_the_sides_reconcile(mixing):
    swarm = create_swarm("abcdef", mixing=mixing, staleness_limit_rounds=6)
    swarm.network.set_partition("ace")
    swarm.run_rounds(4)
    submit_update(swarm, "a", 6.0)
    submit_update(swarm, "b", 12.0)
    assert_converges_to(swarm, 2.0, "ace")
    assert_converges_to(swarm, 3.0, "bdf")
    swarm.network.heal()
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_a_peer_whose_only_partner_was_reinstalled_is_current_again(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    complete_handover(swarm, "b", is_permanent=False)
    swarm.destroy_disk("a")
    add_peer(swarm, "a", 5.0)
    swarm.devices["b"].start()
    swarm.run_rounds(50)
    assert_converges_to(swarm, 7 / 3)


def test_swarms_that_filled_their_views_apart_meet_through_their_seeds(monkeypatch):
    monkeypatch.setattr(tuning, "VIEW_SIZE", 4)
    swarm, sides = create_swarm(""), ("abcdef", "uvwxyz")
    for name in "".join(sides):
        swarm.add_host(name, ["a", "u"])
    swarm.network.set_partition(sides[0])
    for value, names in zip((1.0, 3.0), sides, strict=True):
        for name in names:
            add_peer(swarm, name, value)
    swarm.run_rounds(10)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("request_type", [CallRequest, Ping])
def test_a_pause_before_a_reply_does_not_lengthen_later_timeouts(request_type, seed):
    swarm = create_swarm("ab", stripe_count=1, round_period_s=0.5, seed=seed)
    node, connections = swarm.devices["a"].node, get_node(swarm, "a").overlay.connections

    def pause_after_request(sender, receiver, message):
        node.is_paused |= sender == "a" and isinstance(message, request_type)
        return message

    swarm.network.intercept = pause_after_request
    swarm.devices["a"].call(lambda core, now: connections.ping(next(iter(connections))))
    submit_update(swarm, "b", 2.0)
    wait_until(swarm, lambda: node.is_paused)
    swarm.network.intercept = None
    swarm.run_rounds(19)
    submit_update(swarm, "b", 2.0)
    node.resume()
    swarm.run_rounds(0.1)
    assert connections.timeouts.failure_s <= 2 * connections.timeouts.base_s
    assert assert_converges_to(swarm, 3.0) <= 15


def test_a_pause_during_a_dial_does_not_count_as_a_round_trip():
    swarm = create_swarm("a")
    device = add_peer(swarm, "b", is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["a"].get_status().connection_count)
    device.pause()
    swarm.run_rounds(5)
    device.resume()
    swarm.run_rounds(0.002)
    timeouts = get_node(swarm, "b").overlay.connections.timeouts
    assert timeouts.failure_s <= 2 * timeouts.base_s


def test_other_traffic_does_not_keep_a_silent_owner_in_its_role():
    swarm = create_swarm("abc", stripe_count=1)
    (owner,), author = list_owners(swarm), find_non_owner(swarm)
    swarm.network.intercept = lambda sender, _, message: (
        None if sender == owner and isinstance(message, ShareMessage) else message
    )
    receipt = submit_update(swarm, author, 3.0)
    for _ in range(40):
        if get_connection(swarm, owner, author) is not None:
            send_message(swarm, owner, author, Progress())
        swarm.run_rounds(0.25)
    assert is_published(swarm.devices[author], receipt)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


def test_a_peer_stays_current_after_a_long_partition():
    swarm = create_swarm("abc")
    device = swarm.devices[find_non_owner(swarm)]
    swarm.network.set_offline(device.name, True)
    swarm.run_rounds(60)
    swarm.network.heal()
    wait_until(swarm, lambda: device.node.core.node.is_current, max_rounds=20)
    swarm.run_rounds(1)
    for _ in range(100):
        swarm.run_rounds(0.1)
        assert all(each.get_status().is_current for each in swarm.devices.values())


def test_a_dial_only_peer_that_was_separated_from_the_owner_tries_it_again():
    swarm = create_swarm("abc", stripe_count=1)
    device = add_peer(swarm, "d", is_dial_only=True)
    assert_converges_to(swarm, 1.0)
    (owner,), dial_count = list_owners(swarm), get_counters(swarm, "d")["dials"]
    record_messages(swarm, lambda sender, receiver, phase: {sender, receiver} == {"d", owner})
    for socket in device.node.sockets.values():
        if socket.remote_host.name == owner:
            swarm.network.expire_mapping(socket)
    swarm.run_rounds(10)
    assert get_counters(swarm, "d")["dials"] - dial_count <= 10
    swarm.network.heal()
    submit_update(swarm, "d", 4.0)
    assert assert_converges_to(swarm, 2.0) <= 6


def test_the_heartbeat_of_an_owner_after_sleep_is_not_a_new_mix():
    swarm = create_swarm("ab", staleness_limit_rounds=6)
    device = swarm.devices[list_owners(swarm)[0]]
    swarm.run_rounds(0.95)
    device.pause()
    swarm.network.set_offline(device.name, True)
    swarm.run_rounds(20)
    device.resume()
    assert device.get_status().is_stale


def test_a_slow_seed_does_not_serve_every_new_peer_at_once():
    swarm = create_swarm("", workload=Workload(26, 2000, seed=0), stripe_count=4)
    # The estimate takes about one round on the slow link.
    swarm.network.links = replace(swarm.network.links, model_scale=150.0)
    for name in "ab":
        add_peer(swarm, name, None, slowdown=10, is_dial_only=name == "b")
    swarm.run_rounds(30)
    for index in range(24):
        add_peer(swarm, f"peer{index}", None, seeds="a")
    wait_for_convergence(swarm)
    block_bytes = {name: host.counters["block_bytes"] for name, host in swarm.network.hosts.items()}
    assert block_bytes["a"] <= sum(block_bytes.values()) / 2


def test_two_connected_peers_that_are_both_unreachable_average(monkeypatch):
    monkeypatch.setattr(Overlay, "is_reachable", False)
    swarm = create_swarm("ab")
    submit_update(swarm, "a", 2.0)
    assert_converges_to(swarm, 2.0)


def test_idle_owners_stay_current_when_the_route_between_them_drops_all_packets():
    swarm = create_swarm("abc", stripe_count=3, staleness_limit_rounds=6)
    for _ in range(30):
        swarm.run_rounds(len(list_owners(swarm)) < 2)
    # A shuffle between the two would detect the fault.
    for name in swarm.devices:
        get_node(swarm, name).overlay.membership.advance = lambda: None
    swarm.network.set_pair_blocked(*list_owners(swarm)[:2])
    swarm.run_rounds(15)
    assert all(device.get_estimate().is_current for device in swarm.devices.values())


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_an_idle_peer_on_a_slow_link_gives_up_its_stripes(upload_mode):
    size, fast_names = 100_000, "abcd"
    workload = FixedWorkload({"w": np.ones(size)})
    swarm = create_swarm([*fast_names, "slow"], workload=workload, stripe_count=5, upload_mode=upload_mode)
    set_owner(swarm, "a")
    set_owner(swarm, "slow", slice(1))
    swarm.network.hosts["slow"].bytes_per_s = 0.1 * size / swarm.period_s
    rng = np.random.default_rng(0)

    def submit_updates():
        return {swarm.devices[name]: swarm.submit_update(name, {"w": rng.normal(size=size)}) for name in fast_names}

    submit_updates()
    swarm.run_rounds(45)
    for _ in range(5):
        receipts = submit_updates()
        wait_until(swarm, lambda receipts=receipts: all(is_published(*each) for each in receipts.items()), 3)
    assert [device.get_status().is_leaf for device in swarm.devices.values()] == [False] * 4 + [True]
    assert sum(swarm.devices[name].get_status().owned_stripe_count for name in fast_names) == 5


def test_an_owner_keeps_collecting_while_a_neighbor_is_late_with_its_consent_to_a_transfer():
    swarm = create_swarm("abcd", stripe_count=1)
    set_owner(swarm, "a")
    get_node(swarm, "d").engine._handover.handle_ownership_request = lambda request, stripe_index: None
    begin_transfer(swarm, "d")
    receipt = submit_update(swarm, "b", 4.0)
    wait_until(swarm, lambda: is_published(swarm.devices["b"], receipt), 3)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("as_step", [False, True])
def test_the_others_keep_averaging_while_the_owner_is_in_a_crash_loop(as_step):
    """H1242."""
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1)
    swarm.run_rounds(12)
    set_owner(swarm, "a")
    swarm.devices["a"].stop()
    receipt = swarm.submit_update("b", {"w": np.ones(8)}, as_step=as_step)
    for _ in range(10):
        swarm.run_rounds(0.75)
        swarm.devices["a"].start()
        swarm.run_rounds(0.25)
        swarm.devices["a"].stop()
    assert is_published(swarm.devices["b"], receipt)
