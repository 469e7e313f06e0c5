"""Limits of waiting, leaving and being current that no fix is known for. journal/bugs has the argument for each."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, measure_worst_errors, wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages import PieceCall
from pushsum.wire.messages.calls import CallReply
from pushsum.wire.messages.handover import RemainderShare
from tests.protocol.faults import drop_messages, expect_failure, get_value, record_messages, set_owner, wait_for_phase
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, restart_peer, submit_update, wait_until


@expect_failure("L347: the update is on no other disk")
def test_an_acknowledged_update_survives_the_loss_of_its_disk():
    swarm = create_swarm("abc")
    submit_update(swarm, "c", 3.0)
    swarm.destroy_disk("c")
    swarm.run_rounds(10)
    assert get_value(swarm, "a") == pytest.approx(2.0)


@expect_failure("L347: nobody can tell whether the destroyed owner has settled the first upload")
def test_an_update_that_was_retried_past_a_destroyed_owner_becomes_final():
    swarm = create_swarm("abc", stripe_count=1)
    set_owner(swarm, "a")
    receipt = submit_update(swarm, "c", 3.0)
    wait_for_phase(swarm, "upload", is_lost=True)
    swarm.destroy_disk("a")
    swarm.run_rounds(30)
    assert swarm.devices["c"].get_receipt(receipt.update_id).is_final


@pytest.mark.parametrize(
    "is_suspended",
    [False, pytest.param(True, marks=expect_failure("W1291: only its author can upload the update of a void sum"))],
)
def test_a_published_retry_stays_in_the_estimate_when_its_first_owner_returns(is_suspended):
    swarm = create_swarm("abcxy", stripe_count=1)
    set_owner(swarm, "a")
    record_messages(swarm, lambda sender, receiver, phase: phase == "upload" and sender in "xy")
    logs = [swarm.devices[name].state.replica.logs for name in "xy"]
    submit_update(swarm, "x", 5.0)
    submit_update(swarm, "y", 10.0)
    wait_until(swarm, lambda: all(any(each.slots for each in log[0].entries) for log in logs))
    # The owner alone gets a block with the update of "x", and both updates are then retried in one sum.
    swarm.devices["y"].stop()
    record_messages(swarm, lambda sender, receiver, phase: phase == "block")
    wait_until(swarm, lambda: get_value(swarm, "a") > 1.5, 30)
    swarm.devices["a"].stop()
    swarm.network.intercept = None
    swarm.devices["y"].start()
    wait_for_convergence(swarm)
    if is_suspended:
        complete_handover(swarm, "y", is_permanent=False)
    swarm.devices["a"].start()
    swarm.run_rounds(20)
    assert get_value(swarm, "b") == pytest.approx(4.0, rel=1e-3)


@expect_failure("W344: two members cannot tell a partition from the end of all others")
def test_two_peers_that_reach_only_each_other_are_not_current_with_an_old_estimate():
    swarm = create_swarm("abcd", staleness_limit_rounds=6)
    swarm.network.set_partition("ab")
    submit_update(swarm, "c", 4.0)
    swarm.run_rounds(20)
    assert not swarm.devices["a"].get_status().is_current


@expect_failure("W344: new disks cannot tell a sleeping swarm from a new one")
def test_new_seeds_do_not_serve_the_initial_model_while_the_swarm_sleeps():
    swarm = create_swarm("ab")
    phone = add_peer(swarm, "phone", is_dial_only=True)
    submit_update(swarm, "phone", 3.0)
    wait_for_convergence(swarm)
    phone.stop()
    for name in "ab":
        swarm.destroy_disk(name)
    for name in "ab":
        add_peer(swarm, name, adopt=True)
    swarm.run_rounds(10)
    assert not swarm.devices["b"].get_status().is_current


@expect_failure("L347: the peers cannot tell a destroyed publisher from a sleeping one")
def test_a_generation_whose_only_disk_is_lost_does_not_stay_pending():
    swarm = create_swarm("abc")
    drop_messages(swarm, PieceCall)
    swarm.publish_generation("a")
    swarm.run_rounds(2)
    swarm.destroy_disk("a")
    swarm.run_rounds(30)
    assert swarm.devices["b"].get_status().pending_generation is None


def measure_error_after_cancelling(factor, interrupt=lambda swarm: None, delay_rounds=0.0, **settings):
    """Return the worst error after updates that are `factor` times the model, and cancel each other."""
    rng = np.random.default_rng(0)
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": rng.normal(size=(16, 128))}), **settings)
    swarm.run_rounds(delay_rounds)
    updates = factor * rng.normal(size=(3, 16, 128))
    for name, update in zip("abc", updates, strict=True):
        swarm.submit_update(name, {"w": update})
    swarm.run_rounds(10)
    interrupt(swarm)
    swarm.submit_update("d", {"w": -updates.sum(axis=0)})
    swarm.run_rounds(30)
    return max(measure_worst_errors(swarm))


@expect_failure("L347: the halves of an epoch are rounded, and nobody keeps the error")
def test_in_pairs_updates_that_cancel_each_other_leave_no_error():
    """Whether any entry is halved depends on the timing."""
    for delay_rounds in (0.0, 0.3, 0.6, 1.5, 4.0):
        assert measure_error_after_cancelling(1e6, delay_rounds=delay_rounds, mixing="pairs") < 1e-3


@pytest.mark.parametrize(
    "fault",
    [
        "kill",
        "kill both",
        "cancel",
        "kill and leave again",
        "lose receiver",
        "lose receiver before its save",
        pytest.param("lose receiver and cancel", marks=expect_failure("W342: only a leave passes the doubt on")),
    ],
)
def test_a_share_of_a_remainder_counts_once_although_its_confirmation_is_lost(fault):
    def interrupt_leave(swarm):
        leaver, receivers = swarm.devices["a"], []

        def drop_confirmation(sender, receiver, message):
            receivers.extend([swarm.devices[receiver]] if isinstance(find_body(message), RemainderShare) else [])
            if fault == "lose receiver before its save" and isinstance(find_body(message), RemainderShare):
                return None if receiver == receivers[0].name else message
            return None if receivers and receiver == "a" and isinstance(message, CallReply) else message

        swarm.network.intercept = drop_confirmation
        leaver.hand_over(is_permanent=True)
        wait_until(swarm, lambda: receivers)
        swarm.run_rounds(0.02)
        if fault == "cancel":
            leaver.cancel_handover()
        elif fault.startswith("lose receiver"):
            receivers[0].stop()
            if fault.endswith("cancel"):
                leaver.cancel_handover()
        else:
            for device in [leaver, *receivers * (fault == "kill both")]:
                restart_peer(swarm, device.name)
        swarm.network.intercept = None
        if fault == "kill and leave again":
            leaver.hand_over(is_permanent=True)
        swarm.run_rounds(5)
        assert not leaver.state.replica.open_shares
        if fault.startswith("lose receiver"):
            receivers[0].start()
            swarm.run_rounds(5)
            assert not any(each.state.replica.open_shares for each in swarm.list_running())

    assert measure_error_after_cancelling(400, interrupt_leave) < 1e-3


@expect_failure("W1270: a third attempt names only the second")
def test_a_share_of_a_remainder_counts_once_if_two_receivers_stop_in_turn():
    def interrupt_leave(swarm):
        receiver_names = []

        def stop_receivers(sender, receiver, message):
            if isinstance(body := find_body(message), RemainderShare) and sender == "a":
                if not receiver_names or (len(receiver_names) == 1 and body.doubt):
                    receiver_names.append(receiver)
                if receiver in receiver_names[1:]:
                    return None
            return None if sender in receiver_names and isinstance(message, CallReply) else message

        swarm.network.intercept = stop_receivers
        swarm.devices["a"].hand_over(is_permanent=True)
        for count in (1, 2):
            wait_until(swarm, lambda count=count: len(receiver_names) == count)
            swarm.run_rounds(0.02)
            swarm.devices[receiver_names[-1]].stop()
        swarm.network.intercept = None
        swarm.run_rounds(5)
        for name in receiver_names:
            swarm.devices[name].start()
        wait_until(swarm, lambda: "a" not in swarm.devices)
        swarm.run_rounds(5)

    assert measure_error_after_cancelling(400, interrupt_leave) < 1e-3
