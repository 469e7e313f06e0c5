"""An update counts exactly once, whatever happens to the messages that carry it and to their two ends."""

import pytest

from pushsum.testing.simulator.network import MessageFaults
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.wire.messages.calls import CallRelease, CallReleaseReply, CallStatus
from tests.protocol.faults import (
    PHASES,
    assert_stays_within,
    drop_messages,
    pause_running_peers,
    record_messages,
    wait_for_phase,
)
from tests.protocol.support import (
    assert_converges_to,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)

DAY_S = 86400.0


def create_lost_upload():
    """Return a swarm of four in which an update of 8 has been sent to its owner and lost, and the two ends."""
    swarm = create_swarm("abcd", stripe_count=1)
    author, (owner,) = find_non_owner(swarm), list_owners(swarm)
    assert wait_for_phase(swarm, "upload", is_lost=True, updates={author: 8.0}) == (author, owner)
    return swarm, author, owner


@pytest.mark.parametrize("phase", PHASES)
@pytest.mark.parametrize("restarted_ends", [(), (0,), (1,), (0, 1)])
def test_a_lost_delivery_and_power_loss_cost_only_time(phase, restarted_ends):
    names = "abcdefghij" if phase == "sum" else "abcd"
    swarm = create_swarm(names, min_aggregation_count=3)
    ends = wait_for_phase(swarm, phase, is_lost=True, updates=dict.fromkeys(names, 2.0))
    for index in restarted_ends:
        restart_peer(swarm, ends[index])
    assert_converges_to(swarm, 3.0)


def test_an_update_whose_author_hears_of_no_outcome_counts_once():
    swarm, author, owner = create_lost_upload()
    record_messages(swarm, lambda sender, receiver, phase: (receiver, phase) == (author, "block"))
    assert_stays_within(swarm, 1, 3, 10)
    restart_peer(swarm, owner)
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)


def test_an_update_counts_once_although_no_call_is_ever_acknowledged():
    swarm, _, _ = create_lost_upload()
    drop_messages(swarm, CallRelease | CallReleaseReply | CallStatus)
    assert_converges_to(swarm, 3.0)


def test_duplicated_and_reordered_messages_move_no_mass_twice():
    swarm = create_swarm("abcd")
    swarm.network.faults = MessageFaults(max_delay_s=20.0, duplication=0.3, reordering=0.1)
    for name in "abcd":
        submit_update(swarm, name, 2.0)
        swarm.run_rounds(2)
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)


def test_an_update_that_was_sent_to_a_stopped_owner_counts_once_before_and_after_its_return():
    swarm, _, owner = create_lost_upload()
    swarm.devices[owner].stop()
    swarm.run_rounds(50)
    assert_converges_to(swarm, 3.0)
    swarm.devices[owner].start()
    assert_stays_within(swarm, 1, 3, 5)
    assert_converges_to(swarm, 3.0)


def test_a_peer_that_is_destroyed_during_the_suspend_of_another_takes_only_its_own_weight():
    swarm = create_swarm("ab")
    sent = record_messages(swarm, lambda sender, receiver, phase: sender == "a")
    swarm.devices["a"].hand_over(0.9 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: sent)
    swarm.destroy_disk("b")
    swarm.run_rounds(1)
    if swarm.devices["a"].node is None:
        swarm.devices["a"].start()
    audit = check_audit(swarm)
    assert (audit.live_weight, audit.departed_weight, audit.averaged_weight) == (1, 1, 2)


@pytest.mark.parametrize("leaver_index", [0, 1], ids=["sender leaves", "receiver leaves"])
def test_a_lost_upload_counts_once_if_one_end_leaves_before_the_other_returns(leaver_index):
    swarm, *ends = create_lost_upload()
    absent = swarm.devices[ends[1 - leaver_index]]
    absent.stop(is_power_lost=True)
    complete_handover(swarm, ends[leaver_index], is_permanent=True)
    assert_converges_to(swarm, 1.0 if leaver_index else 3.0)
    absent.start()
    assert_converges_to(swarm, 3.0)
    assert check_audit(swarm).averaged_weight == 4


@pytest.mark.parametrize("absence_days", [29, 31, 400])
def test_a_retried_update_becomes_final_at_any_age(absence_days):
    swarm, author, owner = create_lost_upload()
    swarm.devices[owner].stop(is_power_lost=True)
    swarm.run_rounds(40)
    pause_running_peers(swarm, absence_days)
    assert not swarm.devices[author].get_receipt("update1").is_final
    swarm.devices[owner].start()
    assert_converges_to(swarm, 3.0)
    wait_until(swarm, lambda: swarm.devices[author].node.core.get_receipt("update1").is_final)


def test_an_update_counts_once_although_its_author_does_not_know_how_long_it_was_off():
    swarm, author, _ = create_lost_upload()
    for device in swarm.devices.values():
        device.stop()
    swarm.run_rounds(2 * swarm.config.settings.staleness_limit_rounds)
    for name in sorted(swarm.devices.keys() - {author}):
        swarm.devices[name].start()
    swarm.run_rounds(6)
    swarm.devices[author].start(wall_error_s=-DAY_S)
    assert swarm.devices[author].get_status().is_stale
    assert_converges_to(swarm, 3.0)
