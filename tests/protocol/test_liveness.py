"""States from which the share policy must recover: each once kept a swarm from converging."""

import numpy as np

from pushsum.ledger.shares import HeldMass
from pushsum.ledger.weights import UNITS_PER_WEIGHT
from pushsum.protocol.messages import Accept, Deposited, Progress, Query, Staged
from tests.protocol.harness import Swarm, create_swarm


def create_star(spoke_names, hub_weight=1.0, **options):
    """Return a swarm in which only "h" listens."""
    swarm = Swarm(**options)
    swarm.dial_only = set(spoke_names)
    swarm.add_peer("h", weight=hub_weight)
    for name in spoke_names:
        swarm.add_peer(name)
    return swarm


def compute_held_target(swarm):
    states = [core.state for core in swarm.cores.values()]
    weight = sum(state.compute_weight() for state in states) / UNITS_PER_WEIGHT
    return sum(state.compute_mass() for state in states) / weight


def test_a_listener_serves_dial_only_peers_in_turn():
    swarm = create_star("abcdef", size=20_000, share_encoding="float32", budget_bytes_per_parameter=0.5)
    swarm.run_rounds(30)
    received_counts = [swarm.get_status(name).counters.get("shares_received", 0) for name in "abcdef"]
    assert max(received_counts) <= min(received_counts) + 2


def test_a_light_fresh_peer_does_not_keep_heavy_peers_stale():
    swarm = create_swarm("abcd", staleness_limit_rounds=6)
    swarm.run_rounds(30)
    swarm.submit_update("d", "before the absence", 5.0)
    for name in "cd":
        swarm.cut_power(name)
    swarm.run_rounds(30)
    for name in "ab":
        swarm.cores[name].state.holding.weight //= 10**6
    swarm.submit_update("a", "pending")
    swarm.submit_update("b", "pending")
    for name in "cd":
        swarm.start(name)
    swarm.run_rounds(60)
    assert swarm.compute_error(compute_held_target(swarm)) < 1e-3


def test_a_debt_is_paid_with_the_stale_mass_behind_it():
    swarm = create_swarm("ab")
    swarm.run_rounds(20)
    state = swarm.cores["a"].state
    # The debt exceeds all the weight that is not held.
    state.held += [
        HeldMass(np.full(swarm.schema.size, -4.0), -4 * UNITS_PER_WEIGHT),
        HeldMass(np.full(swarm.schema.size, 10.0), 5 * UNITS_PER_WEIGHT),
    ]
    swarm.run_rounds(80)
    assert not state.held
    assert swarm.compute_error(compute_held_target(swarm)) < 1e-3


def test_pending_mass_merges_late_when_only_a_leaf_is_left():
    swarm = create_swarm("abc")
    swarm.slow_down("b")
    swarm.run_rounds(80)
    assert swarm.get_status("b").is_leaf
    swarm.cut_power("c")
    swarm.cores["a"].state.holding.weight //= 1000
    swarm.submit_update("a", "pending")
    swarm.run_rounds(100)
    assert np.abs(swarm.cores["a"].state.holding.estimate).max() < 10
    swarm.run_rounds(150)
    assert swarm.compute_error(compute_held_target(swarm)) < 1e-3


def test_a_share_that_a_query_aborts_frees_its_slot():
    swarm = create_star("a")
    lost_numbers = []

    def replace_staged_with_query(sender, receiver, message):
        if sender != "a" or not isinstance(message, Staged) or len(lost_numbers) == 2:
            return False
        lost_numbers.append(message.number)
        swarm.send("a", "h", Query((swarm.cores["h"].state.ledger.head.incarnation, message.number), 0))
        return True

    swarm.drop = replace_staged_with_query
    swarm.run_rounds(30)
    assert swarm.get_status("h").counters["shares_aborted"] == 2
    assert swarm.compute_error() < 1e-3


def test_a_seed_whose_leave_timed_out_is_a_partner_again():
    swarm = create_star("a")
    swarm.run_rounds(20)
    swarm.drop = lambda sender, receiver, message: isinstance(message, Deposited)
    swarm.hand_over("h", is_permanent=True)
    swarm.run_rounds(1, until=lambda: swarm.get_status("a").contact_count == 0)
    swarm.cores["h"].cancel_handover(swarm.now)
    swarm.send("a", "h", Deposited(is_leaving=True))
    swarm.drop = lambda *_: False
    swarm.submit_update("a", "after the leave")
    swarm.run_rounds(30)
    assert swarm.compute_error() < 1e-3


def test_a_lost_reply_on_a_busy_connection_does_not_block_later_pushes():
    swarm = create_star("a")
    swarm.run_rounds(1)
    lost = []

    def lose_first_accept(sender, receiver, message):
        if sender != "h" or not isinstance(message, Accept) or lost:
            return False
        lost.append(message)
        return True

    swarm.drop = lose_first_accept
    swarm.run_rounds(3, until=lambda: lost)
    swarm.transcript.clear()
    for _ in range(40):
        swarm.send("h", "a", Progress())
        swarm.send("a", "h", Progress())
        swarm.run_rounds(0.5)
    assert lost
    assert ("a", "h", "Offer") in swarm.transcript
