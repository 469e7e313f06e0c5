"""An update that only its stopped author has never expires, whatever happens to the owner that it was sent to."""

import pytest

from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from tests.protocol.faults import begin_unconfirmed_leave, for_each_mixing, pause_running_peers, record_messages
from tests.protocol.scenarios import apply_event, assert_settles_at, for_each_restore_of_an_owner, stop_with_lost_upload
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    restart_peer,
    submit_update,
    sum_counter,
)


@for_each_mixing
@pytest.mark.parametrize("day_count", [0, 31])
def test_an_upload_outlasts_the_restarts_of_its_owner(mixing, day_count):
    swarm = create_swarm("abc", stripe_count=1, mixing=mixing)
    restart_peer(swarm, "a")
    swarm.run_rounds(8)
    stop_with_lost_upload(swarm, "b", "a")
    for _ in range(3):
        restart_peer(swarm, "a")
        if day_count:
            swarm.run_rounds(5)
            pause_running_peers(swarm, day_count)
    swarm.devices["b"].start()
    assert_settles_at(swarm, 2.0, 3)
    assert swarm.devices["b"].get_receipt("update1").is_final


@for_each_mixing
def test_an_upload_outlasts_a_partition_that_is_longer_than_the_departure_timeout(mixing):
    swarm = create_swarm("abcd", stripe_count=1, mixing=mixing, departure_timeout_s=100)
    stop_with_lost_upload(swarm, "a", "c")
    swarm.network.set_partition("ab")
    swarm.devices["a"].start()
    swarm.run_rounds(60)
    swarm.network.heal()
    assert_settles_at(swarm, 2.0, 4)
    assert swarm.devices["a"].get_receipt("update1").is_final


def test_an_update_in_doubt_causes_no_dials_to_its_uninstalled_owner():
    dial_counts = []
    for has_doubt in (False, True):
        swarm = create_swarm("abc", stripe_count=1, departure_timeout_s=600.0)
        stop_with_lost_upload(swarm, "a", "c")
        if not has_doubt:
            swarm.devices["a"].start()
            wait_for_convergence(swarm)
        swarm.destroy_disk("c")
        restart_peer(swarm, "a")
        swarm.run_rounds(200)
        assert swarm.devices["a"].get_receipt("update1").is_final != has_doubt
        initial_count = sum_counter(swarm, "dials")
        swarm.run_rounds(720)
        dial_counts.append(sum_counter(swarm, "dials") - initial_count)
    assert dial_counts[1] <= dial_counts[0] + 2


def test_calls_that_have_been_open_for_31_days_do_not_block_later_updates():
    swarm = create_swarm("ab", stripe_count=1, upload_mode="plain")
    record_messages(swarm, lambda sender, receiver, phase: phase in ("upload", "sum", "block"))
    for name in "ab":
        submit_update(swarm, name, 1.0)
    swarm.run_rounds(1.2)
    pause_running_peers(swarm)
    swarm.network.intercept = None
    swarm.run_rounds(10)
    submit_update(swarm, find_non_owner(swarm), 2.0)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("restarts_author", [False, True])
def test_an_update_counts_once_when_the_other_peers_return_after_31_days(restarts_author):
    swarm = create_swarm("ab")
    heavy = add_peer(swarm, "heavy", weight=98.0)
    wait_for_convergence(swarm)
    complete_handover(swarm, "heavy", is_permanent=False)
    add_peer(swarm, "c", weight=1e-3, seeds=["a", "b", "heavy"])
    wait_for_convergence(swarm)
    for name in "ab":
        swarm.devices[name].stop()
    heavy.start()
    swarm.run_rounds(15)
    submit_update(swarm, "heavy", 1.0)
    submit_update(swarm, "heavy", 0.0, as_step=True)
    assert_converges_to(swarm, 1.98)
    if restarts_author:
        restart_peer(swarm, "heavy")
        swarm.run_rounds(8)
    pause_running_peers(swarm)
    for name in "ab":
        swarm.devices[name].start()
    assert_converges_to(swarm, 1.98)


@for_each_mixing
def test_an_update_counts_once_if_its_author_leaves_while_its_owner_is_absent(mixing):
    swarm = create_swarm("abc", stripe_count=1, mixing=mixing)
    stop_with_lost_upload(swarm, "a", "b")
    swarm.devices["b"].stop()
    swarm.devices["a"].start()
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=True)
    swarm.run_rounds(60)
    swarm.devices["b"].start()
    assert_settles_at(swarm, 2.0, 3)
    assert check_audit(swarm).departed_weight == 1


def create_fork_with_lost_upload(names, mixing, keeps_identity, seed=0):
    """Return a swarm in which z, a copy of the owner a, has only met b. The target is 3, with the stopped d."""
    swarm = create_swarm(names, stripe_count=1, mixing=mixing, seed=seed)
    stop_with_lost_upload(swarm, "d", "a")
    swarm.add_host("z", "b")
    swarm.network.set_partition("ac")
    swarm.restore_backup(swarm.take_backup("a"), "z", keeps_identity=keeps_identity).start()
    submit_update(swarm, "a", len(names))
    swarm.run_rounds(6)
    return swarm


@for_each_mixing
@pytest.mark.parametrize("events", ["", "z:leave", "z:suspend", "z:leave b:suspend"])
@for_each_restore_of_an_owner
def test_an_upload_counts_once_if_its_author_meets_a_copy_of_its_owner(keeps_identity, events, mixing):
    # After a leave, about one seed in six heals the fork without a visible loss.
    for seed in range(5 if keeps_identity else 1):
        swarm = create_fork_with_lost_upload("abcde", mixing, keeps_identity, seed)
        for event in events.split():
            apply_event(swarm, *event.split(":"))
        swarm.devices["d"].start()
        assert_converges_to(swarm, 2.0, "de")
        swarm.network.heal()
        for device in swarm.devices.values():
            if device.node is None:
                device.start()
        assert_settles_at(swarm, 3.0, 5)


@for_each_mixing
@pytest.mark.parametrize("keeps_identity", [False, True])
def test_an_upload_counts_once_after_both_copies_of_its_owner_have_left(keeps_identity, mixing):
    swarm = create_fork_with_lost_upload("abcd", mixing, keeps_identity)
    swarm.devices["d"].start()
    swarm.run_rounds(10)
    swarm.devices["d"].stop()
    for name in "za":
        complete_handover(swarm, name, is_permanent=True)
    swarm.network.heal()
    complete_handover(swarm, "c", is_permanent=True)
    swarm.devices["d"].start()
    assert_settles_at(swarm, 3.0, 4)


@pytest.mark.parametrize("is_successor_destroyed", [False, True])
def test_an_upload_counts_once_after_an_unfinished_leave_of_its_owner(is_successor_destroyed):
    swarm = create_swarm("abcd", stripe_count=1)
    stop_with_lost_upload(swarm, "d", "a")
    successor = begin_unconfirmed_leave(swarm, "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(6)
    if is_successor_destroyed:
        swarm.destroy_disk(successor)
    swarm.devices["d"].start()
    assert_settles_at(swarm, 2.0, 4)
    assert check_audit(swarm).departed_weight == is_successor_destroyed
