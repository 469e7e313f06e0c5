"""While heavy peers join and groups split, no current estimate counts an earlier update negatively."""

import random

import pytest

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.marked_workload import MarkedWorkload, find_marker_indexes
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.messages import Delivery, GossipOffer, MemberReport
from tests.protocol.support import (
    add_peer,
    create_swarm,
    find_coordinator,
    get_protocol,
    send_message,
    submit_update,
    wait_until,
)
from tests.protocol.test_masked_uploads import record_messages
from tests.protocol.test_model_traces import WEIGHTS, start_gossip, wait_for_gossip_share


def record_coefficients(swarm):
    """Return a growing list of the smallest marker in each current estimate."""
    coefficients, indexes = [], find_marker_indexes(swarm.schema)
    swarm.oracle.check_markers = lambda name, estimate: coefficients.append(estimate[indexes].min())
    return coefficients


@pytest.mark.parametrize("seed", [6, 10, 22, 25, 40, 44, 72, 86, 200, 306])
def test_no_update_counts_negatively_while_heavy_peers_join(seed):
    rng = random.Random(seed)
    settings = SwarmSettings(group_size=rng.choice((3, 4, 5)))
    links = LinkModel(2.5e6, rng.choice((0.05, 0.3)), 1.0, rng.choice((1.0, 1000.0)))
    swarm = Swarm(
        SwarmConfig(settings, links, 1, None, 0.01), MarkedWorkload({"w": 8}, "float64", 1, seed), Scheduler()
    )
    for index in range(rng.choice((3, 4, 6))):
        add_peer(swarm, f"p{index}", weight=30.0 if index == 0 else 1.0)
    swarm.run_rounds(4)
    submit_update(swarm, "p0", 1.0)
    swarm.run_rounds(4)
    coefficients = record_coefficients(swarm)
    for index in range(4):
        add_peer(swarm, f"h{index}", weight=rng.choice((30.0, 100.0, 1000.0)), slowdown=rng.choice((1.0, 1.0, 10.0)))
        swarm.run_rounds(rng.choice((0, 0.3, 1)) * rng.random())
    wait_for_convergence(swarm)
    assert min(coefficients) >= -0.01


def test_a_group_neither_gossips_nor_splits_before_a_rebase_is_summed():
    swarm = create_swarm("abcd", stripe_count=1, group_size=4)
    swarm.network.intercept = lambda sender, _, message: (
        None if sender == "e" and isinstance(message, Delivery) else message
    )
    add_peer(swarm, "e", 6.0)
    swarm.run_rounds(5)
    mixer = get_protocol(swarm, "a").mixer
    assert len(mixer.configuration.members) == 5
    assert mixer.gate.check_gossip().reason.value == "correction"
    swarm.network.heal()
    wait_until(swarm, lambda: len(mixer.configuration.members) < 5 and mixer.gate.check_gossip() is None)


def test_a_report_that_crosses_a_split_does_not_add_its_member_again():
    swarm = create_swarm("abcd", stripe_count=1, group_size=4)
    coordinator, sent = find_coordinator(swarm, "a"), record_messages(swarm)
    mixer = get_protocol(swarm, coordinator).mixer
    add_peer(swarm, "e")
    wait_until(swarm, lambda: len(mixer.configuration.members) == 5)
    wait_until(swarm, lambda: len(mixer.configuration.members) == 3)
    reports = {sender: message for sender, _, message in sent if isinstance(message, MemberReport)}
    for sender, report in reports.items():
        send_message(swarm, sender, coordinator, report)
    assert not swarm.run_rounds(2, lambda: len(mixer.configuration.members) > 3)


@pytest.mark.parametrize("isolated_rounds", [3, pytest.param(40, marks=pytest.mark.xfail(reason="W5", strict=True))])
def test_a_late_gossip_share_makes_no_update_negative(isolated_rounds, monkeypatch):
    """The share of d lowers the mean of b by two thirds. It arrives after an exchange with f has done the same."""
    for name in "cdef":
        monkeypatch.setitem(WEIGHTS, name, WEIGHTS["a"])
    replay = start_gossip("ab", "cd", "ef")
    coefficients = record_coefficients(replay.swarm)
    replay.dropped = [("d", "b", Delivery), ("bf", "bd", GossipOffer), ("bd", "f", GossipOffer)]
    wait_for_gossip_share(replay, "d", "b")
    replay.dropped = [("d", "b", Delivery), ("d", "bf", GossipOffer), ("bf", "d", GossipOffer)]
    replay.swarm.run_rounds(5)
    replay.dropped = [("bdf", "bdf", GossipOffer)]
    replay.swarm.run_rounds(isolated_rounds)
    assert min(coefficients) >= -0.01
