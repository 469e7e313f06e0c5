"""K26: peers open only the connections that they need, and a silent neighbor delays no route."""

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.overlay import membership
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import (
    create_swarm,
    find_name,
    get_connection,
    get_node,
    get_peer_id,
    sum_counter,
    wait_until,
)
from tests.protocol.test_seeds import SEEDS, add_phone


def create_seeded_swarm(nat_kind, phone_count):
    """Return a swarm whose seeds know each other."""
    swarm = create_swarm("", marker_count=64, stripe_count=1)
    for index, name in enumerate(SEEDS):
        swarm.add_seed(name, SEEDS[:index])
    for index in range(phone_count):
        add_phone(swarm, f"phone{index}", nat_kind=nat_kind)
    wait_for_convergence(swarm)
    swarm.run_rounds(10)
    return swarm


def get_connections(swarm, name):
    return get_node(swarm, name).overlay.connections


def find_distant_pair(swarm):
    """Return two phones that have no common neighbor, the first without a connection to the second's rendezvous."""
    neighbor_ids = {name: {each.contact.peer_id for each in get_connections(swarm, name)} for name in swarm.devices}
    return next(
        (first, second)
        for first in swarm.devices
        for second in swarm.devices
        if not neighbor_ids[first] & {get_peer_id(swarm, second), *neighbor_ids[second]}
        and not get_connections(swarm, first).find_seed(get_connections(swarm, second).addresses.rendezvous)
    )


def connect_phones(swarm, first, second):
    """Return the seconds that it takes."""
    contact = Contact(get_peer_id(swarm, second), 0, None, get_connections(swarm, second).addresses.rendezvous)
    started_at = swarm.scheduler.now
    swarm.devices[first].call(lambda core, now: core.node.overlay.connections.connect(contact))
    wait_until(swarm, lambda: get_connection(swarm, first, second), 1)
    return swarm.scheduler.now - started_at


def test_public_peers_seldom_dial():
    swarm = create_seeded_swarm("none", 48)
    dial_count = sum_counter(swarm, "dials")
    swarm.run_rounds(12)
    assert (sum_counter(swarm, "dials") - dial_count) / 48 / 12 < 1


def test_a_punch_needs_no_connection_to_the_other_seed():
    swarm = create_seeded_swarm("home", 40)
    first, second = find_distant_pair(swarm)
    assert connect_phones(swarm, first, second) < 1
    assert not get_connection(swarm, first, second).is_relayed
    assert not get_connections(swarm, first).find_seed(get_connections(swarm, second).addresses.rendezvous)


def test_a_silent_neighbor_does_not_delay_a_punch(monkeypatch):
    swarm = create_seeded_swarm("home", 40)
    first, second = find_distant_pair(swarm)
    monkeypatch.setattr(tuning, "SAMPLE_COUNT", 40)
    swarm.devices[find_name(swarm, next(iter(get_connections(swarm, first))).contact.peer_id)].stop(is_power_lost=True)
    assert connect_phones(swarm, first, second) < 1.5


def test_a_punch_to_a_symmetric_nat_soon_turns_to_a_relay():
    swarm = create_seeded_swarm("home", 40)
    add_phone(swarm, "symmetric", nat_kind="symmetric")
    swarm.run_rounds(8)
    assert get_connections(swarm, "symmetric").addresses.is_symmetric
    first = next(name for name in swarm.devices if not get_connection(swarm, name, "symmetric"))
    assert connect_phones(swarm, first, "symmetric") < 2
    assert get_connection(swarm, first, "symmetric").is_relayed


def test_the_only_public_member_of_a_large_swarm_has_few_connections(monkeypatch):
    monkeypatch.setattr(tuning, "CROWDED_CONNECTION_COUNT", 24)
    monkeypatch.setattr(membership, "_CONTACTS_PER_ROUND", 1)
    swarm = create_seeded_swarm("home", 56)
    add_phone(swarm, "host", nat_kind="none")
    counts = []
    for _ in range(40):
        swarm.run_rounds(1)
        counts.append(len(get_connections(swarm, "host")))
    assert all(get_node(swarm, name).overlay.membership.contact_count for name in swarm.devices if name != "host")
    # Peers avoid the host only above the limit, so the count oscillates around it. Without that, all 56 stay connected.
    assert sum(counts) / len(counts) <= 24 and max(counts) <= 36
    # The mean includes the initial growth, and alone would accept a count that stays at 28.
    assert min(counts[20:]) <= 24


def test_a_new_peer_dials_three_of_five_seeds_and_visits_the_others_later():
    swarm, seeds = create_swarm("", marker_count=64, stripe_count=1), [f"seed{index}" for index in range(5)]
    for index, name in enumerate(seeds):
        swarm.add_seed(name, seeds[:index])
    for index in range(12):
        add_phone(swarm, f"phone{index}", seeds=seeds)
    wait_for_convergence(swarm)
    names, addresses = [f"new{index}" for index in range(8)], [f"{name}:7400" for name in seeds]
    for name in names:
        add_phone(swarm, name, seeds=seeds)
    swarm.run_rounds(3)
    assert all(swarm.devices[name].get_estimate().is_current for name in names)
    outcomes = [get_connections(swarm, name).dials.get_outcome(each) for name in names for each in addresses]
    assert sum(each is not None for each in outcomes) / len(names) < 4
    swarm.run_rounds(200)
    assert all(map(get_node(swarm, "new0").overlay.membership.referrals.is_dedicated_seed, addresses))
