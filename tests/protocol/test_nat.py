"""Peers behind NAT: reachability, punching, relays, and the addresses that a peer can be made to contact."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base import tuning
from pushsum.ledger.shares import Contact, WeightShare
from pushsum.overlay.effects import Dial, Punch
from pushsum.overlay.target_filter import MAX_UNVERIFIED_COUNT
from pushsum.testing.simulator.node import Node
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.messages import Addresses, DialBackRequest, Hello, Introduction, IntroductionRequest, Shuffle
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_coordinator,
    get_contact,
    get_protocol,
    send_message,
    submit_update,
    sum_counter,
    wait_until,
)


def create_nat_swarm(nat_kind, phone_count, public_names=("public",), **options):
    swarm = create_swarm(public_names, **options)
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
    swarm, addresses = create_swarm("ab", group_size=4), set()

    def record_addresses(sender, receiver, message):
        if isinstance(message, Shuffle):
            addresses.update(contact.address for contact, _ in message.contacts)
            addresses.update(contact.address for _, contact in message.owners)
            addresses.update(each.address for each in message.announcements)
        elif isinstance(message, Hello | Addresses):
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
    swarm, relay_names = create_nat_swarm("home", 4, "ab", stripe_count=6, size=6000), []
    add_peer(swarm, "symmetric", nat_kind="symmetric")
    swarm.run_rounds(10)
    swarm.network.on_relayed_transfer = relay_names.append
    submit_update(swarm, "symmetric", 7.0)
    wait_until(swarm, lambda: relay_names)
    relay = swarm.devices[relay_names[0]]
    if failure == "pause":
        relay.node.is_paused = True
    else:
        relay.stop(is_power_lost=failure == "power_loss")
    assert wait_for_convergence(swarm, [name for name in swarm.devices if name != relay.name]) <= 8
    (relay.node.resume if failure == "pause" else relay.start)()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("nat_kind", ["home", "symmetric"])
@pytest.mark.parametrize("inject_fault", [Node.expire_mappings, Node.change_address])
def test_phones_reconnect_after_losing_every_connection_silently(nat_kind, inject_fault):
    swarm = create_nat_swarm(nat_kind, 5)
    for index in range(5):
        inject_fault(swarm.devices[f"phone{index}"].node)
    submit_update(swarm, "phone0", 6.0)
    assert assert_converges_to(swarm, 2.0) <= 8


def test_keepalives_renew_mappings_that_are_shorter_than_a_round():
    swarm = create_nat_swarm("home", 5, round_period_s=60.0, stripe_count=6)
    swarm.network.links = replace(swarm.network.links, mapping_lifetime_s=30.0)
    swarm.run_rounds(10)
    punch_count = sum_counter(swarm, "connections_punched")
    for index in range(10):
        submit_update(swarm, "phone0", 6.0)
        assert assert_converges_to(swarm, 2.0 + index) <= 2
    assert sum_counter(swarm, "connections_punched") == punch_count


@pytest.mark.parametrize("seed", range(4))
def test_punchable_phones_keep_averaging_after_the_last_public_peer_dies(seed):
    swarm = create_nat_swarm("home", 16, group_size=6, stripe_count=4, seed=seed)
    swarm.run_rounds(20)
    swarm.destroy_disk("public")
    swarm.run_rounds(20)
    assert len({device.get_status().group_id for device in swarm.devices.values()}) > 1
    submit_update(swarm, "phone0", 16.0)
    assert_converges_to(swarm, 2.0)
    swarm.run_rounds(10)
    swarm.destroy_disk(find_coordinator(swarm, "phone0"))
    swarm.run_rounds(5)
    submit_update(swarm, next(iter(swarm.devices)), 15.0)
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
    target_id = swarm.devices["phone1"].state.ledger.peer_id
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


def test_a_phone_finds_its_weight_in_a_group_with_no_public_member():
    swarm = create_swarm("", group_size=1)
    add_peer(swarm, "public")
    for name in "ab":
        add_peer(swarm, name, nat_kind="home")
    swarm.run_rounds(20)
    # Move a quarter of a's weight to b, which leaves the public peer's group with none to spare.
    protocol, state, receiver = get_protocol(swarm, "a"), swarm.devices["a"].state, get_contact(swarm, "a", "b")
    share = WeightShare(state.holding.weight // 4, tuple(map(state.holding.get_digest, state.stripes)), {})
    swarm.devices["a"].call(lambda core, now: protocol.transfers.commit(receiver, share))
    swarm.run_rounds(0.1)
    submit_update(swarm, "a", 3.0)
    assert assert_converges_to(swarm, 2.0) <= 20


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


@pytest.mark.parametrize("seed", [0, 4])
def test_tunnels_move_to_a_public_peer_that_joins_later(seed):
    swarm = create_nat_swarm("home", 5, stripe_count=6, seed=seed)
    for index in range(6):
        add_peer(swarm, f"symmetric{index}", nat_kind="symmetric")
    swarm.run_rounds(5)
    relay_count = swarm.devices["public"].get_status().relay_count
    add_peer(swarm, "second")
    swarm.run_rounds(30)
    relay_counts = [swarm.devices[name].get_status().relay_count for name in ("public", "second")]
    assert min(relay_counts) >= relay_count / 4 > 0
    # A quarter of the first tunnels were idle, and have been closed.
    assert sum(relay_counts) >= 0.75 * relay_count
    assert min(relay_counts) >= 0.31 * sum(relay_counts)


def test_symmetric_nats_spread_over_the_groups_of_public_peers_and_then_stay():
    swarm = create_nat_swarm("symmetric", 24, group_size=12)
    for name in "abc":
        add_peer(swarm, name)
    swarm.run_rounds(30)
    groups = [get_protocol(swarm, name).mixer.configuration.summary for name in ("public", *"abc")]
    assert max(each.dependent_count / each.public_count for each in groups) <= 8
    join_count = sum_counter(swarm, "groups_joined")
    swarm.run_rounds(10)
    assert sum_counter(swarm, "groups_joined") == join_count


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
    swarm = create_nat_swarm("symmetric", 24, "ab", stripe_count=30, size=9000, upload_mode="plain")
    # One member's upload takes a third of a round of its owner's link.
    swarm.network.links = replace(swarm.network.links, model_scale=800.0)
    rng = np.random.default_rng(0)
    for name in swarm.devices:
        submit_update(swarm, name, rng.normal(size=9000))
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
