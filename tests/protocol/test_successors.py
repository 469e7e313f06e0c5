"""Shares in doubt whose sender or receiver has left, has started to leave, or has been copied."""

from pushsum.ledger.records import Location
from pushsum.ledger.shares import Contact, WeightShare
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from pushsum.wire.messages import Delivery, LocateReply
from tests.protocol.support import assert_converges_to, create_swarm, restart_peer, submit_update, wait_until


def commit_weight_and_stop(swarm, sender, receiver):
    """Commit half of the weight of `sender` to `receiver`, and stop `sender` with the share undelivered."""
    state, ledger = swarm.devices[sender].state, swarm.devices[receiver].state.ledger
    contact = Contact(ledger.peer_id, ledger.head.incarnation, f"{receiver}:7400")
    share = WeightShare(state.holding.weight // 2, tuple(map(state.holding.get_digest, state.stripes)), {})
    swarm.network.intercept = lambda source, destination, message: None if isinstance(message, Delivery) else message
    swarm.devices[sender].call(lambda core, now: core._protocol.transfers.commit(contact, share, Location.PENDING))
    swarm.devices[sender].stop()
    swarm.network.intercept = None
    return contact.incarnation


def find_inbox_holder(swarm, incarnation):
    return next(name for name, device in swarm.devices.items() if incarnation in device.state.ledger.inboxes)


def assert_weight_settles(swarm, expected_weight):
    wait_for_convergence(swarm)
    audit = check_audit(swarm)
    assert (audit.live_weight, audit.in_flight_weight, audit.departed_weight) == (expected_weight, 0, 0)


def test_the_audit_counts_weight_in_an_inherited_outbox_as_in_flight():
    swarm = create_swarm("abc")
    commit_weight_and_stop(swarm, "a", "b")
    swarm.devices["b"].stop()
    swarm.devices["a"].start()
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=True)
    assert check_audit(swarm).in_flight_weight == 0.5
    wait_until(swarm, lambda: all(outbox.archived for outbox in swarm.devices["c"].state.outboxes.values()), 60)
    assert check_audit(swarm).in_flight_weight == 0.5
    swarm.devices["b"].start()
    assert_weight_settles(swarm, 3)


def create_fork_with_share_in_doubt():
    """Return a swarm in which "z", a copy of "a", has only met "b". The stopped "d" has a share for their source."""
    swarm = create_swarm("abcd")
    commit_weight_and_stop(swarm, "d", "a")
    swarm.add_host("z", "b")
    swarm.network.set_partition("ac")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 8.0)
    swarm.run_rounds(6)
    return swarm


def test_a_successor_gives_up_a_share_that_it_credited_for_the_loser_of_a_fork():
    swarm = create_fork_with_share_in_doubt()
    complete_handover(swarm, "z", is_permanent=True)
    swarm.devices["d"].start()
    swarm.run_rounds(10)
    assert sum(swarm.devices[name].get_status().weight for name in "bd") == 3
    swarm.network.heal()
    assert_weight_settles(swarm, 4)
    assert_converges_to(swarm, 3.0)


def test_a_successor_of_both_sides_of_a_fork_keeps_the_inbox_of_the_winner():
    swarm = create_fork_with_share_in_doubt()
    swarm.devices["d"].start()
    swarm.run_rounds(10)
    swarm.devices["d"].stop()
    complete_handover(swarm, "z", is_permanent=True)
    complete_handover(swarm, "a", is_permanent=True)
    swarm.network.heal()
    complete_handover(swarm, "c", is_permanent=True)
    swarm.devices["d"].start()
    assert_weight_settles(swarm, 4)


def test_a_share_that_the_loser_of_a_fork_acknowledged_reaches_the_winner():
    swarm = create_fork_with_share_in_doubt()
    swarm.devices["d"].start()
    swarm.run_rounds(10)
    assert sum(swarm.devices[name].get_status().weight for name in "bdz") == 3
    swarm.network.heal()
    assert_weight_settles(swarm, 4)


def create_unfinished_leave():
    """Return a swarm in which "a" runs on without the inbox for a share of the stopped "d", and who has that inbox."""
    swarm = create_swarm("abcd")
    incarnation = commit_weight_and_stop(swarm, "d", "a")
    swarm.devices["a"].hand_over(10 * swarm.period_s, is_permanent=True)
    wait_until(swarm, lambda: not swarm.devices["a"].state.ledger.inboxes)
    assert check_audit(swarm).in_flight_weight == 0.5
    restart_peer(swarm, "a")
    swarm.run_rounds(6)
    return swarm, find_inbox_holder(swarm, incarnation)


def test_a_peer_whose_leave_did_not_finish_names_the_holder_of_its_inbox():
    swarm, _ = create_unfinished_leave()
    swarm.network.intercept = lambda source, destination, message: (
        None if isinstance(message, LocateReply) and source != "a" else message
    )
    swarm.devices["d"].start()
    assert_weight_settles(swarm, 4)


def test_weight_for_an_inbox_that_was_destroyed_with_a_successor_is_departed():
    swarm, successor = create_unfinished_leave()
    swarm.destroy_disk(successor)
    assert check_audit(swarm).in_flight_weight == 0
