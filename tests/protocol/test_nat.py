"""Peers behind NAT: reachability, punching, relays, and the addresses that a peer can be made to contact."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.overlay.connections import Connections
from pushsum.overlay.effects import Dial, Punch
from pushsum.overlay.target_filter import MAX_UNVERIFIED_COUNT
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.node import Node
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import Addresses, DialBackRequest, Introduction, IntroductionRequest, PeerHello, Shuffle
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.messages.reports import NeighborReport
from pushsum.wire.packed_offers import decode_offers
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    get_node,
    get_peer_id,
    list_owners,
    send_message,
    submit_update,
    sum_counter,
    wait_until,
)


def create_nat_swarm(nat_kind, phone_count, public_names=("public",), **options):
    swarm = create_swarm(public_names, marker_count=64, **options)
    for index in range(phone_count):
        add_peer(swarm, f"phone{index}", nat_kind=nat_kind)
    swarm.run_rounds(10)
    assert_converges_to(swarm, 1.0)
    return swarm


@pytest.fixture
def openings(monkeypatch):
    """(host name, opening) of every dial, punch, tunnel and relay."""
    recorded, perform_output = [], Node._perform_output

    def record_openings(node, output):
        recorded.extend((node._host.name, opening) for opening in output.openings)
        perform_output(node, output)

    monkeypatch.setattr(Node, "_perform_output", record_openings)
    return recorded


@pytest.mark.parametrize("nat_kind", ["home", "symmetric"])
def test_a_listener_behind_nat_is_never_gossiped_as_public(nat_kind):
    swarm, addresses = create_swarm("ab"), set()

    def record_addresses(sender, receiver, message):
        if isinstance(message, Shuffle):
            addresses.update(contact.address for contact, _ in message.contacts)
        elif isinstance(message, NeighborReport):
            owners = [each.heartbeat.owner for each in message.stripes if each.heartbeat]
            addresses.update(each.address for each in (*owners, message.sample, *message.punch_candidates) if each)
        elif isinstance(message, OfferList):
            addresses.update(offer.author.address for offer, _ in decode_offers(message))
        elif isinstance(message, PeerHello | Addresses):
            addresses.add(getattr(message, "addresses", message).public)
        return message

    swarm.network.intercept = record_addresses
    for index in range(6):
        add_peer(swarm, f"phone{index}", 5.0, nat_kind=nat_kind)
    swarm.run_rounds(30)
    assert_converges_to(swarm, 4.0)
    assert addresses == {None, "a:7400", "b:7400"}


def test_symmetric_nats_converge_through_relays():
    # The public peer is slow, so the owners are behind NAT too.
    swarm = create_swarm("", stripe_count=3)
    add_peer(swarm, "public", slowdown=10)
    for index, nat_kind in enumerate(["home"] * 3 + ["symmetric"] * 4):
        add_peer(swarm, f"phone{index}", nat_kind=nat_kind)
    swarm.run_rounds(25)
    submit_update(swarm, "phone6", 8.0)
    assert assert_converges_to(swarm, 2.0) <= 3
    assert all(swarm.devices[f"phone{index}"].get_status().relayed_connection_count for index in range(3, 7))


@pytest.mark.parametrize("failure", ["kill", "power_loss", "pause"])
def test_a_transfer_survives_the_failure_of_its_relay(failure):
    swarm, relay_names = create_nat_swarm("home", 4, "ab", stripe_count=6, size=1200), []
    add_peer(swarm, "symmetric", nat_kind="symmetric")
    swarm.run_rounds(10)
    swarm.network.on_relayed_transfer = relay_names.append
    submit_update(swarm, "symmetric", 7.0)
    wait_until(swarm, lambda: relay_names)
    relay = swarm.devices[relay_names[0]]
    if failure == "pause":
        relay.pause()
    else:
        relay.stop(is_power_lost=failure == "power_loss")
    assert wait_for_convergence(swarm, [name for name in swarm.devices if name != relay.name]) <= 8
    (relay.resume if failure == "pause" else relay.start)()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("nat_kind", ["home", "symmetric"])
@pytest.mark.parametrize("inject_fault", [Node.expire_mappings, Node.change_address])
def test_phones_reconnect_after_losing_every_connection_silently(nat_kind, inject_fault):
    swarm = create_nat_swarm(nat_kind, 5)
    for index in range(5):
        inject_fault(swarm.devices[f"phone{index}"].node)
    submit_update(swarm, "phone0", 6.0)
    assert assert_converges_to(swarm, 2.0) <= 8


def test_keepalives_renew_mappings_that_are_shorter_than_a_round(monkeypatch):
    def list_connections():
        connections = ((name, each) for name in swarm.devices for each in get_node(swarm, name).overlay.connections)
        return {(name, each.contact.peer_id, each.connection_id) for name, each in connections}

    # An unused connection would be closed as idle. This way, keepalives alone must keep it working.
    monkeypatch.setattr(tuning, "MIN_IDLE_TIMEOUT_S", 1e6)
    swarm = create_nat_swarm("home", 5, round_period_s=60.0, stripe_count=6)
    swarm.network.links = replace(swarm.network.links, mapping_lifetime_s=30.0)
    swarm.run_rounds(10)
    punch_count, earlier = sum_counter(swarm, "connections_punched"), list_connections()
    for index in range(10):
        submit_update(swarm, "phone0", 6.0)
        assert assert_converges_to(swarm, 2.0 + index) <= 2
    # Two phones may meet for the first time in a batch. No connection is punched again.
    assert earlier <= list_connections()
    assert sum_counter(swarm, "connections_punched") - punch_count == len(list_connections() - earlier)


@pytest.mark.parametrize("seed", range(2))
def test_punchable_phones_keep_averaging_after_the_last_public_peer_dies(seed):
    swarm = create_nat_swarm("home", 16, stripe_count=4, seed=seed)
    swarm.run_rounds(20)
    swarm.destroy_disk("public")
    swarm.run_rounds(20)
    submit_update(swarm, "phone0", 17.0)
    assert_converges_to(swarm, 2.0)
    swarm.run_rounds(10)
    swarm.destroy_disk(list_owners(swarm)[0])
    swarm.run_rounds(5)
    submit_update(swarm, next(iter(swarm.devices)), 17.0)
    assert_converges_to(swarm, 3.0)


def test_a_dial_back_goes_only_to_the_observed_host_at_a_limited_rate(openings):
    swarm = create_nat_swarm("home", 1)
    swarm.devices["phone0"].node.change_address()
    swarm.run_rounds(8)
    openings.clear()
    for port in range(1000, 1100):
        send_message(swarm, "phone0", "public", DialBackRequest(port))
        swarm.run_rounds(0.01)
    hosts = [each.address.split(":")[0] for name, each in openings if name == "public" and isinstance(each, Dial)]
    assert set(hosts) == {"phone0.1"}
    assert len(hosts) <= swarm.period_s / tuning.MIN_TIMEOUT_S + 1


def test_a_punch_goes_only_to_observed_addresses(openings):
    def claim_other_address(sender, receiver, message):
        return replace(message, local="192.168.0.9:7401") if isinstance(message, Addresses) else message

    swarm = create_swarm(["public"])
    swarm.network.intercept = claim_other_address
    for name in "ab":
        add_peer(swarm, name, nat_kind="home")
    swarm.run_rounds(10)
    addresses = {address for _, each in openings if isinstance(each, Punch) for address in each.addresses}
    assert addresses == {"a:7401", "b:7401"}


@pytest.mark.parametrize("is_forged", [False, True])
def test_introductions_cause_punches_at_a_limited_rate(openings, is_forged):
    swarm = create_nat_swarm("home", 2)
    target_id = get_peer_id(swarm, "phone1")
    openings.clear()
    for token in range(1, 501):
        if is_forged:
            introduction = Introduction(Contact(token, token, None), token, False, False, ("phone0:7401",), None)
            send_message(swarm, "public", "phone1", introduction)
        else:
            send_message(swarm, "phone0", "public", IntroductionRequest(target_id, token, is_relayed=False))
        swarm.run_rounds(0.001)
    punch_count = sum(name == "phone1" and isinstance(each, Punch) for name, each in openings)
    assert 0 < punch_count <= 2 * tuning.MAX_TRAVERSAL_COUNT


def test_a_tunnel_moves_off_a_slow_relay():
    swarm = create_swarm("", stripe_count=4)
    add_peer(swarm, "slow", slowdown=10)
    for name, nat_kind in zip("abc", ["home", "home", "symmetric"], strict=True):
        add_peer(swarm, name, nat_kind=nat_kind)
    swarm.run_rounds(25)
    assert swarm.devices["slow"].get_status().relay_count
    add_peer(swarm, "fast")
    swarm.run_rounds(15)
    assert swarm.devices["c"].get_status().relayed_connection_count
    assert swarm.devices["slow"].get_status().relay_count == 0


def send_forged_introduction(swarm, token, punch_addresses=(), lan_address=None, public_address=None):
    introduction = Introduction(
        Contact(token, token, public_address), token, False, False, punch_addresses, lan_address
    )
    send_message(swarm, "public", "phone0", introduction)
    swarm.run_rounds(0.02)


def list_punch_addresses(openings):
    return [address for _, each in openings if isinstance(each, Punch) for address in each.addresses]


def test_a_forged_introduction_reaches_no_system_port_and_no_internal_host(openings):
    swarm = create_nat_swarm("home", 1)
    internal = ["127.0.0.1:8080", "[::ffff:7f00:1]:8080", "[::1]:8080", "169.254.0.9:8080", "[fe80::9]:8080"]
    for token, address in enumerate([*internal, "192.0.2.9:443", "192.168.0.1:80", "192.0.2.9:8080"], 1):
        send_forged_introduction(swarm, token, (address, "10.0.0.9:8080"), address)
    assert list_punch_addresses(openings) == ["192.0.2.9:8080"]


def test_a_host_with_no_enrolled_peer_gets_few_attempts(openings):
    swarm = create_nat_swarm("home", 1)
    swarm.add_host("outsider", [])
    for token in range(2000, 2040):
        send_forged_introduction(swarm, token, (f"192.0.2.9:{token}", f"[2001:db8::{token}]:{token}"))
        send_forged_introduction(swarm, token, public_address=f"outsider:{token}")
    assert len(list_punch_addresses(openings)) == 2 * MAX_UNVERIFIED_COUNT
    assert sum(isinstance(each, Dial) and "outsider" in each.address for _, each in openings) == MAX_UNVERIFIED_COUNT


def count_tunnels(swarm):
    return sum(device.get_status().relayed_connection_count for device in swarm.devices.values())


def test_a_punch_replaces_a_tunnel_after_a_transient_failure():
    swarm = create_nat_swarm("home", 3, stripe_count=6)
    swarm.traversal.punch_failure_fraction = 1.0
    add_peer(swarm, "late", nat_kind="home")
    swarm.run_rounds(5)
    assert count_tunnels(swarm)
    swarm.traversal.punch_failure_fraction = 0.0
    swarm.run_rounds(20)
    assert count_tunnels(swarm) == 0
    assert swarm.devices["late"].get_status().reachability == "punchable"


def count_tunnels_around_a_new_public_peer(seed):
    """Return the tunnels of both public peers 30 rounds after the second has joined."""
    swarm = create_nat_swarm("home", 5, stripe_count=6, seed=seed)
    for index in range(6):
        add_peer(swarm, f"symmetric{index}", nat_kind="symmetric")
    swarm.run_rounds(5)
    add_peer(swarm, "second")
    swarm.run_rounds(30)
    return [swarm.devices[name].get_status().relay_count for name in ("public", "second")]


@pytest.mark.parametrize("seed", [0, 4])
def test_tunnels_move_to_a_public_peer_that_joins_later(seed):
    relay_counts = count_tunnels_around_a_new_public_peer(seed)
    assert min(relay_counts) >= 0.31 * sum(relay_counts) > 0


@pytest.mark.parametrize("seed", [0, 4])
def test_only_idle_tunnels_close_when_a_public_peer_joins(seed, monkeypatch):
    """The first end that removes a tunnel has replaced it or found it idle. Only that end's idle time counts."""
    idle_times_s, closed_ends, remove = [], set(), Connections.remove

    def record_idle_time(connections, connection, failure):
        if connection.is_relayed and connection.remote:
            assert failure is None
            own_id, remote_id = connections._handshake._local.peer_id, connection.remote.peer_id
            if (remote_id, own_id) in closed_ends:
                closed_ends.remove((remote_id, own_id))
            else:
                closed_ends.add((own_id, remote_id))
                if connections.get_by_contact(connection.remote) is connection:
                    idle_times_s.append(connections._clock.now - connection.used_at)
        remove(connections, connection, failure)

    monkeypatch.setattr(Connections, "remove", record_idle_time)
    count_tunnels_around_a_new_public_peer(seed)
    assert min(idle_times_s) >= (tuning.IDLE_TIMEOUT_ROUNDS - 0.1) * SwarmSettings().round_period_s


def test_a_relay_keeps_at_most_four_tunnels_for_each_idle_peer():
    """Each peer chooses 3 partners, and replaces one at times. Of the 145 pairs that need a tunnel, 90 open one."""
    swarm = create_nat_swarm("home", 10, stripe_count=6)
    for index in range(10):
        add_peer(swarm, f"symmetric{index}", nat_kind="symmetric")
    swarm.run_rounds(10)
    for _ in range(2):
        for name in swarm.devices:
            submit_update(swarm, name, 1.0)
        swarm.run_rounds(1)
    swarm.run_rounds(20)
    assert 0 < swarm.devices["public"].get_status().relay_count <= 4 * len(swarm.devices)


def test_phones_become_punchable_after_their_first_punches_have_failed():
    swarm = create_swarm(["public"])
    swarm.traversal.punch_failure_fraction = 1.0
    for name in "ab":
        add_peer(swarm, name, nat_kind="home")
    swarm.run_rounds(5)
    swarm.traversal.punch_failure_fraction = 0.0
    swarm.run_rounds(10)
    assert {swarm.devices[name].get_status().reachability for name in "ab"} == {"punchable"}


def test_overloaded_public_peers_are_not_taken_for_slow():
    workload = FixedWorkload({"w": np.ones(9000)})
    swarm = create_nat_swarm("symmetric", 24, "ab", stripe_count=8, workload=workload, upload_mode="plain")
    # One member's upload takes a third of a round of its owner's link.
    swarm.network.links = replace(swarm.network.links, model_scale=800.0)
    rng = np.random.default_rng(0)
    for name in swarm.devices:
        swarm.submit_update(name, {"w": rng.normal(size=9000)})
    for _ in range(20):
        swarm.run_rounds(1)
        assert not any(swarm.devices[name].get_status().is_leaf for name in "ab")
    assert wait_for_convergence(swarm) <= 10


def test_members_of_an_overloaded_owner_tolerate_a_silence_of_over_one_timeout():
    swarm = create_nat_swarm("symmetric", 12)
    timeout_count, node = sum_counter(swarm, "timeouts"), swarm.devices["public"].node
    node.is_paused = True
    swarm.run_rounds(1.5)
    node.resume()
    assert sum_counter(swarm, "timeouts") == timeout_count


def test_symmetric_nats_spread_over_the_public_peers_and_then_stay():
    swarm, public_names = create_nat_swarm("symmetric", 24), ("public", *"abc")
    for name in "abc":
        add_peer(swarm, name)
    swarm.run_rounds(30)
    connection_counts = [swarm.devices[name].get_status().connection_count for name in public_names]
    assert max(connection_counts) <= sum(connection_counts) / 3
    handshake_count = sum(host.counters["handshakes"] for host in swarm.network.hosts.values())
    swarm.run_rounds(10)
    assert sum(host.counters["handshakes"] for host in swarm.network.hosts.values()) - handshake_count < 28


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("phone_count", [2, 4, 12])
def test_punchable_phones_with_one_stripe_keep_averaging(mixing, phone_count):
    swarm = create_nat_swarm("home", phone_count, stripe_count=1, mixing=mixing)
    swarm.run_rounds(20)
    swarm.destroy_disk("public")
    swarm.run_rounds(10)
    submit_update(swarm, "phone0", phone_count + 1)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("stripe_count", [1, 2])
@pytest.mark.parametrize("suspended_index", range(4))
def test_phones_keep_averaging_if_the_public_peer_fails_just_after_one_has_suspended(stripe_count, suspended_index):
    swarm = create_nat_swarm("home", 4, stripe_count=stripe_count)
    swarm.run_rounds(20)
    complete_handover(swarm, f"phone{suspended_index}", is_permanent=False)
    swarm.devices["public"].stop(is_power_lost=True)
    swarm.run_rounds(10)
    submit_update(swarm, swarm.list_running()[0].name, 5.0)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize(
    ("remote_host", "address", "expected"),
    [
        ("192.0.2.1", "127.0.0.1:7401", "public:7401"),
        ("192.0.2.1", "[::1]:7401", "public:7401"),
        ("192.0.2.1", "localhost:7401", "public:7401"),
        ("192.0.2.1", "192.0.2.2:7401", "192.0.2.2:7401"),
        ("127.0.0.1", "127.0.0.1:7401", "127.0.0.1:7401"),
    ],
)
def test_a_loopback_contact_is_on_the_machine_of_the_peer_that_names_it(remote_host, address, expected):
    overlay = get_node(create_nat_swarm("home", 1), "phone0").overlay
    (connection,) = overlay.connections
    connection.remote_host = remote_host
    overlay.membership.handle_shuffle(connection, Shuffle(((Contact(7, 1, address), 0),), True, False))
    assert Contact(7, 1, expected) in overlay.membership.list_contacts()


@pytest.mark.parametrize("options", [{"nat_kind": "symmetric"}, {"is_dial_only": True}])
def test_with_hold_a_phone_whose_only_neighbor_is_its_rendezvous_can_leave(options):
    """The two shares of its rounding remainder need different receivers."""
    swarm = create_swarm([], size=2000, small_batch_policy="hold", min_aggregation_count=3)
    add_peer(swarm, "public", None)
    swarm.traversal.punch_failure_fraction = 1.0
    for name in "abcd":
        add_peer(swarm, name, None, **options)
    wait_for_convergence(swarm)
    for name in swarm.devices:
        swarm.submit_update(name, swarm.workload.get_model(0) | {"w": 100 * np.sin(np.arange(2000.0) + ord(name[0]))})
    wait_for_convergence(swarm)
    swarm.run_rounds(20)
    assert swarm.devices["a"].get_status().connection_count == 1
    counters = get_node(swarm, "a").engine._context.counters
    complete_handover(swarm, "a", is_permanent=True)
    assert not counters["exposed_uploads"]
    wait_for_convergence(swarm)
