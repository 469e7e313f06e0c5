"""Groups recover from disagreements about who is in them."""

from dataclasses import replace

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.messages import (
    CoordinatorReport,
    GossipMean,
    GossipOffer,
    LeaveGroup,
    Progress,
    Redirect,
    Shuffle,
)
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_coordinator,
    get_contact,
    get_protocol,
    list_owners,
    send_message,
    start_group,
    submit_update,
    sum_counter,
    wait_until,
)


def test_other_traffic_does_not_keep_a_former_member_in_its_group():
    swarm = create_swarm("abc")
    coordinator = find_coordinator(swarm, "a")
    member = min(set("abc") - {coordinator})
    swarm.network.intercept = lambda _, __, message: None if isinstance(message, LeaveGroup | Shuffle) else message
    swarm.devices[member].call(lambda core, now: start_group(get_protocol(swarm, member).mixer))
    for _ in range(12):
        send_message(swarm, member, coordinator, Progress())
        swarm.run_rounds(0.25)
    assert swarm.devices[coordinator].get_status().group_size == 2


def test_a_member_stays_in_its_group_after_a_partition_has_raised_its_timeout():
    swarm = create_swarm("abc")
    member = min(set("abc") - {find_coordinator(swarm, "a")})
    swarm.network.set_offline(member, True)
    swarm.run_rounds(60)
    assert get_protocol(swarm, member).connections.timeouts.failure_s > 100
    swarm.network.heal()
    wait_until(swarm, lambda: len(get_protocol(swarm, member).mixer.configuration.members) == 3, max_rounds=20)
    swarm.run_rounds(1)
    for _ in range(100):
        swarm.run_rounds(0.1)
        assert {device.get_status().group_size for device in swarm.devices.values()} == {3}


def test_a_member_that_is_redirected_to_its_failed_coordinator_tries_it_again():
    swarm = create_swarm("abc", stripe_count=1)
    coordinator = find_coordinator(swarm, "a")
    # It cannot coordinate, so it turns to the others.
    member = add_peer(swarm, "d", is_dial_only=True).name
    assert_converges_to(swarm, 1.0)
    redirect, redirect_times = Redirect(get_contact(swarm, member, coordinator)), []

    def separate_from_coordinator(sender, receiver, message):
        if receiver == member and isinstance(message, Redirect | CoordinatorReport) and sender != coordinator:
            redirect_times.append(swarm.scheduler.now)
            return redirect
        return None if {sender, receiver} == {member, coordinator} else message

    swarm.network.intercept = separate_from_coordinator
    for socket in swarm.devices[member].node.sockets.values():
        if socket.remote_host.name == coordinator:
            swarm.network.expire_mapping(socket)
    swarm.run_rounds(10)
    assert 0 < len(redirect_times) <= 10
    swarm.network.heal()
    submit_update(swarm, member, 4.0)
    assert assert_converges_to(swarm, 2.0) <= 6


def test_a_publish_after_sleep_is_not_a_new_mix():
    swarm = create_swarm("ab", group_size=1, staleness_limit_rounds=6)
    device = swarm.devices[list_owners(swarm)[0]]
    swarm.run_rounds(0.95)
    device.node.is_paused = True
    swarm.network.set_offline(device.name, True)
    swarm.run_rounds(20)
    device.node.resume()
    assert device.get_status().is_stale


def test_a_slow_owner_does_not_serve_every_new_member_at_once():
    swarm = create_swarm("", size=2000, stripe_count=4)
    # The estimate takes about one round on the slow link.
    swarm.network.links = replace(swarm.network.links, model_scale=150.0)
    for name in "ab":
        add_peer(swarm, name, None, slowdown=10, is_dial_only=name == "b")
    swarm.run_rounds(30)
    for index in range(24):
        add_peer(swarm, f"peer{index}", None, seeds="a")
    wait_for_convergence(swarm)
    assert swarm.devices["a"].get_status().counters["sync_bytes_sent"] <= sum_counter(swarm, "sync_bytes_sent") / 2


def test_a_new_owner_does_not_gossip_before_the_previous_owner_can_forward_its_sum():
    swarm = create_swarm("abcdef", group_size=4, stripe_count=1)
    previous_owners, gossiping_names = list_owners(swarm), set()

    def record_gossip(sender, receiver, message):
        if isinstance(message, GossipOffer | GossipMean):
            gossiping_names.add(sender)
        return message

    swarm.run_rounds(0.55)
    swarm.network.intercept = record_gossip
    mixer = swarm.devices[previous_owners[0]].node.core._protocol.mixer
    mixer._drain._stage = type(mixer._drain._stage).RELEASING
    swarm.devices[previous_owners[0]].hand_over(60.0, is_permanent=False)
    swarm.run_rounds(0.2)
    assert set(list_owners(swarm)) - set(previous_owners)
    assert gossiping_names <= set(previous_owners)


def test_two_connected_peers_that_are_both_unreachable_form_a_group(monkeypatch):
    monkeypatch.setattr("pushsum.node.protocol_node.ProtocolNode.is_reachable", False)
    swarm = create_swarm("ab")
    submit_update(swarm, "a", 2.0)
    assert_converges_to(swarm, 2.0)


def test_a_pause_during_a_dial_does_not_count_as_a_round_trip():
    swarm = create_swarm("a")
    device = add_peer(swarm, "b", is_dial_only=True)
    wait_until(swarm, lambda: swarm.devices["a"].get_status().connection_count)
    device.node.is_paused = True
    swarm.run_rounds(5)
    device.node.resume()
    swarm.run_rounds(0.002)
    connections = get_protocol(swarm, "b").connections
    assert connections.timeouts.failure_s <= 2 * connections.timeouts.base_s
