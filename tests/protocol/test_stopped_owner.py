"""An owner stops or is uninstalled in the middle of a round. Every update counts once, with it and without it."""

import pytest

from pushsum.base.phases import Throttle
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.handover import OwnershipRequest
from tests.protocol.faults import (
    assert_stays_within,
    get_counters,
    get_value,
    is_published,
    record_messages,
    set_owner,
    wait_for_phase,
)
from tests.protocol.scenarios import (
    MANY_NAMES,
    apply_event,
    assert_counts_once,
    assert_settles_at,
    create_swarm_with_block,
    drop_blocks,
    for_each_upload_mode,
    install_settings,
    start_fault,
    start_updates,
)
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    get_node,
    get_peer_id,
    list_owners,
    restart_peer,
    submit_update,
    sum_counter,
    wait_until,
)

FAILOVER_ROUNDS = 8

# The owner has saved no block with the uploads, or has saved one that no other peer has.
for_each_outcome = pytest.mark.parametrize("phase", ["upload", "block"])
for_each_size = pytest.mark.parametrize("names", ["abcde", MANY_NAMES])


def interrupt_owner(phase, names="abcde", fault="kill", **settings):
    """Return what `start_updates` does, with `fault` on the owner from the first message of `phase`, and its end."""
    swarm, owner, authors = start_updates(names, **settings)
    wait_for_phase(swarm, phase, is_lost=True)
    if fault == "uninstall":
        swarm.destroy_disk(owner)
        return swarm, owner, authors, None
    return swarm, owner, authors, start_fault(swarm, owner, fault)


def assert_counts_once_before_and_after_return(swarm, authors, end_fault):
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert_counts_once(swarm, authors)
    end_fault()
    swarm.run_rounds(16)
    assert_counts_once(swarm, authors, 1)
    check_audit(swarm)


@for_each_upload_mode
@pytest.mark.parametrize("delay_rounds", [0, 0.003, 0.5])
@pytest.mark.parametrize(
    ("names", "phase"),
    [
        *(("abcde", each) for each in ("invitation", "mask", "upload", "block")),
        (MANY_NAMES, "sum"),
        (MANY_NAMES, "block"),
    ],
)
def test_an_uninstall_at_any_phase_loses_no_update(names, phase, delay_rounds, upload_mode):
    swarm, owner, authors = start_updates(names, upload_mode=upload_mode)
    wait_for_phase(swarm, phase)
    swarm.run_rounds(delay_rounds)
    swarm.destroy_disk(owner)
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert_counts_once(swarm, authors, 2)


@pytest.mark.parametrize(("missed_count", "backlog_rounds"), [(1, 0), (2, 0), (3, 0), (1, 5), (4, 3)])
def test_a_block_that_has_missed_peers_loses_no_update(missed_count, backlog_rounds):
    swarm, owner, authors = start_updates()
    drop_blocks(swarm, authors[:missed_count])
    witness = swarm.devices[[*authors, owner][missed_count]]
    wait_until(swarm, lambda: witness.get_estimate().tensors["w"].max() > 2)
    swarm.run_rounds(backlog_rounds)
    swarm.destroy_disk(owner)
    swarm.network.heal()
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert_counts_once(swarm, authors)


@pytest.mark.parametrize("phase", ["upload", "block", None])
def test_a_restore_of_the_owner_loses_no_update(phase):
    swarm, owner, authors = start_updates()
    backup = swarm.take_backup(owner)
    if phase:
        wait_for_phase(swarm, phase, is_lost=True)
    else:
        wait_until(swarm, lambda: all(swarm.devices[name].get_status().mixed_update_index for name in authors))
    swarm.restore_backup(backup, owner).start()
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert swarm.devices[owner].get_status().rollback_count == 1
    assert_counts_once(swarm, authors)


@pytest.mark.parametrize("fault", ["pause", "offline"])
@pytest.mark.parametrize("absence_rounds", [45, 150])
def test_an_author_that_misses_the_failover_publishes_when_it_returns(fault, absence_rounds):
    swarm, _, authors, _ = interrupt_owner("block", fault="uninstall")
    end_fault = start_fault(swarm, authors[-1], fault)
    swarm.run_rounds(absence_rounds)
    end_fault()
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert_counts_once(swarm, authors)


@pytest.mark.parametrize("names", ["abcde", "abcdefgh"])
@pytest.mark.parametrize("report", ["final", "published"])
def test_an_uninstall_loses_no_update_that_its_owner_has_reported(report, names):
    swarm = create_swarm(names, stripe_count=1)
    owner = swarm.devices[list_owners(swarm)[0]]
    receipt = submit_update(swarm, owner.name, len(names))
    wait_until(swarm, lambda: is_published(owner, receipt))
    if report == "final":
        wait_until(swarm, lambda: owner.node.core.get_receipt(receipt.update_id).is_final, 1)
    drop_blocks(swarm, names)
    swarm.network.set_partition([owner.name])
    swarm.destroy_disk(owner.name)
    swarm.network.intercept = None
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("laggard_count", [0, 1])
def test_a_lagging_peer_does_not_erase_the_published_update_of_an_uninstalled_owner(laggard_count):
    swarm, owner, others = create_swarm_with_block("abcdef")
    drop_blocks(swarm, others[:laggard_count])
    wait_until(swarm, lambda: all(get_value(swarm, name) > 1.99 for name in others[laggard_count:]))
    swarm.destroy_disk(owner)
    swarm.network.heal()
    assert assert_converges_to(swarm, 2.0) <= FAILOVER_ROUNDS


@pytest.mark.parametrize("is_uninstalled", [False, True])
def test_a_stopped_peer_gets_a_published_update_although_the_owner_is_uninstalled(is_uninstalled):
    swarm, owner, (*_, name) = create_swarm_with_block("abcdef", is_own_update=False)
    swarm.devices[name].stop()
    swarm.run_rounds(10)
    if is_uninstalled:
        swarm.destroy_disk(owner)
    swarm.run_rounds(3)
    swarm.devices[name].start()
    assert_converges_to(swarm, 2.0)


@for_each_size
@for_each_outcome
@pytest.mark.parametrize("fault", ["kill", "offline"])
@pytest.mark.parametrize("absence_rounds", [FAILOVER_ROUNDS, 38])
def test_an_owner_that_returns_reads_no_update_and_none_counts_twice(absence_rounds, fault, phase, names):
    swarm, _, authors, end_fault = interrupt_owner(phase, names, fault)
    swarm.run_rounds(absence_rounds)
    assert_counts_once(swarm, authors, observers=authors)
    sent = record_messages(swarm)
    end_fault()
    assert_counts_once(swarm, authors, 16, authors)
    assert_counts_once(swarm, authors)
    assert not [each for each in sent if each[2] == "upload" and each[0] in authors]
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_partition_in_the_middle_of_a_round_counts_no_update_twice():
    swarm, owner, authors = start_updates("abcdefgh")
    wait_for_phase(swarm, "block")
    swarm.network.set_partition([owner, *authors[:2]])
    swarm.run_rounds(25)
    swarm.network.heal()
    swarm.run_rounds(16)
    assert_counts_once(swarm, authors)


@for_each_outcome
@pytest.mark.parametrize("policy", ["upload", "hold"])
@pytest.mark.parametrize("event", ["restart", "close", "resume", "suspend", "leave", "uninstall"])
def test_a_retried_update_counts_once_whatever_its_author_does_before_the_owner_returns(event, policy, phase):
    swarm, _, authors, end_fault = interrupt_owner(phase, "abcdef", small_batch_policy=policy)
    swarm.run_rounds(10)
    if (event, policy) == ("leave", "hold"):
        # It ends only after the return.
        swarm.devices[authors[-1]].hand_over(is_permanent=True)
    else:
        apply_event(swarm, authors[-1], event)
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)
    assert sum_counter(swarm, "exposed_uploads") == 0
    assert (authors[-1] in swarm.devices) == (event not in ("leave", "uninstall"))


@for_each_size
@pytest.mark.parametrize("delay_rounds", [0, 1, FAILOVER_ROUNDS])
@pytest.mark.parametrize("event", ["restart", "close", "leave"])
def test_an_author_that_stops_during_the_failover_loses_no_update(event, delay_rounds, names):
    swarm, _, authors, _ = interrupt_owner("block", names, "uninstall")
    swarm.run_rounds(delay_rounds)
    for name in authors if event == "close" else authors[-1:]:
        apply_event(swarm, name, event)
        swarm.run_rounds(2)
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert_counts_once(swarm, authors)


@pytest.mark.parametrize("killed_count", [2, 5])
def test_authors_that_lose_power_with_the_new_owner_keep_their_updates(killed_count):
    swarm, _, authors, end_fault = interrupt_owner("block", "abcdef", small_batch_policy="hold")
    swarm.run_rounds(10)
    killed = sorted(authors, key=lambda name: name not in list_owners(swarm))[:killed_count]
    for name in killed:
        swarm.devices[name].stop(is_power_lost=True)
    for name in killed:
        swarm.devices[name].start()
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)


def test_an_author_that_suspends_right_after_a_kill_keeps_its_update_counted():
    swarm, _, authors, end_fault = interrupt_owner("block", "abcdef", small_batch_policy="hold")
    swarm.run_rounds(10)
    name = next(each for each in authors if each not in list_owners(swarm))
    swarm.devices[name].stop()
    swarm.run_rounds(2)
    swarm.devices[name].start()
    complete_handover(swarm, name, is_permanent=False)
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)


@pytest.mark.parametrize("backup_round", [0, 10])
def test_a_restored_author_does_not_repeat_its_update(backup_round):
    swarm, _, authors, end_fault = interrupt_owner("block", "abcdef", small_batch_policy="hold")
    swarm.run_rounds(backup_round)
    backup = swarm.take_backup(authors[-1])
    swarm.run_rounds(38)
    swarm.restore_backup(backup, authors[-1]).start()
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)


@pytest.mark.parametrize("event", ["restart", "suspend", "leave"])
def test_an_absent_author_publishes_after_the_new_owner_has_stopped(event):
    swarm, _, authors, end_fault = interrupt_owner("block", "abcdef")
    swarm.devices[authors[-1]].stop()
    swarm.run_rounds(10)
    apply_event(swarm, list_owners(swarm)[0], event)
    swarm.devices[authors[-1]].start()
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)


@for_each_outcome
def test_an_author_that_is_absent_when_the_owner_returns_counts_once_and_no_other_update_drops_out(phase):
    swarm, owner, authors, end_fault = interrupt_owner(phase, "abcdef")
    swarm.run_rounds(38)
    swarm.devices[authors[0]].stop()
    end_fault()
    swarm.run_rounds(16)
    assert_counts_once(swarm, authors, 1, [owner])
    swarm.devices[authors[0]].start()
    swarm.run_rounds(16)
    assert_counts_once(swarm, authors, 1)


@for_each_outcome
@pytest.mark.parametrize("event", ["restart", "resume"])
def test_the_update_of_an_uninstalled_author_counts_once_after_all_others_have_stopped(event, phase):
    swarm, _, authors, end_fault = interrupt_owner(phase, "abcdef", upload_mode="plain")
    swarm.run_rounds(38)
    swarm.destroy_disk(authors[0])
    for name in authors[1:]:
        swarm.run_rounds(4)
        apply_event(swarm, name, event)
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)


@for_each_size
@pytest.mark.parametrize("phase", ["upload", "block"])
def test_updates_count_once_throughout_a_return_after_two_authors_were_uninstalled(phase, names):
    swarm, _, authors, end_fault = interrupt_owner(phase, names, staleness_limit_rounds=8)
    swarm.run_rounds(38)
    for name in authors[:2]:
        swarm.destroy_disk(name)
    swarm.run_rounds(4)
    end_fault()
    assert_counts_once(swarm, authors, 16, authors[2:])


def retry_with_a_later_update():
    """Return a swarm whose stopped owner has one of two retried updates, that owner, and the author of the other."""
    swarm, owner, (*authors, late) = create_swarm_with_block("abcdef", is_own_update=False)
    drop_blocks(swarm, [*authors, late])
    submit_update(swarm, late, 6.0)
    wait_until(swarm, lambda: swarm.devices[late].state.replica.logs[0].entries)
    wait_until(swarm, lambda: swarm.devices[late].state.replica.logs[0].entries[0].slots)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    assert_converges_to(swarm, 3.0)
    return swarm, owner, late


@pytest.mark.parametrize(
    "event",
    [
        "suspend",
        "leave",
        pytest.param(
            "uninstall",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the return voids a tentative sum with an update whose author is gone",
            ),
        ),
    ],
)
def test_the_return_of_an_owner_with_a_part_of_a_retried_batch_keeps_the_other_part(event):
    swarm, owner, late = retry_with_a_later_update()
    apply_event(swarm, late, event)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    if event == "suspend":
        swarm.devices[late].start()
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("restart_count", [0, 1, 2])
def test_an_author_whose_update_has_dropped_out_is_not_current_until_that_is_back(restart_count):
    swarm, owner, late = retry_with_a_later_update()
    device = swarm.devices[late]
    device.stop()
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    record_messages(swarm, lambda sender, receiver, phase: sender == late and phase == "offer")
    device.start()
    for index in range(restart_count + 1):
        if index:
            restart_peer(swarm, late)
        wait_until(swarm, lambda: get_value(swarm, late) < 2.5)
        assert not swarm.run_rounds(3, lambda: device.node.core.node.is_current and get_value(swarm, late) < 2.5)
    swarm.network.intercept = None
    assert_converges_to(swarm, 3.0)


def test_an_update_counts_once_if_its_owner_returns_without_the_author_and_is_then_uninstalled():
    swarm, owner, authors, end_fault = interrupt_owner("upload", MANY_NAMES)
    swarm.run_rounds(12)
    swarm.devices[authors[-1]].stop()
    swarm.run_rounds(4)
    end_fault()
    swarm.run_rounds(12)
    swarm.destroy_disk(owner)
    swarm.run_rounds(4)
    swarm.devices[authors[-1]].start()
    swarm.run_rounds(16)
    assert_counts_once(swarm, authors)


def test_the_lost_sum_of_an_uninstalled_aggregator_counts_once_when_its_owner_returns():
    swarm, owner, authors = start_updates(MANY_NAMES)
    aggregator, _ = wait_for_phase(swarm, "sum", is_lost=True)
    swarm.devices[owner].stop()
    swarm.run_rounds(38)
    swarm.destroy_disk(aggregator)
    assert_counts_once_before_and_after_return(swarm, authors, swarm.devices[owner].start)


def test_lost_uploads_of_every_stripe_count_once():
    swarm = create_swarm("ab", size=2048, stripe_count=8, marker_count=64, upload_mode="plain")
    for name in "cde":
        add_peer(swarm, name, nat_kind="symmetric")
    swarm.run_rounds(8)
    record_messages(swarm, lambda sender, receiver, phase: receiver == "a" and phase in ("upload", "sum"))
    submit_update(swarm, "c", 5.0)
    swarm.run_rounds(1.2)
    swarm.devices["a"].stop()
    swarm.network.intercept = None
    swarm.run_rounds(38)
    for name in "bd":
        swarm.destroy_disk(name)
    swarm.run_rounds(4)
    swarm.devices["a"].start()
    assert assert_converges_to(swarm, 2.0) <= 16


@pytest.mark.parametrize("event", ["resume", "leave", "uninstall"])
def test_a_lone_lost_upload_counts_once_when_its_owner_returns(event):
    swarm = create_swarm("abcd", stripe_count=1)
    (owner,) = list_owners(swarm)
    submit_update(swarm, author := find_non_owner(swarm), 8.0)
    wait_for_phase(swarm, "upload", is_lost=True)
    swarm.devices[owner].stop(is_power_lost=True)
    swarm.run_rounds(50)
    apply_event(swarm, author, event)
    assert_converges_to(swarm, 3.0)
    swarm.devices[owner].start()
    assert_stays_within(swarm, 3.0, 3.0, 16)
    assert_settles_at(swarm, 3.0, 4)


@pytest.mark.parametrize("delay_rounds", [0, 1, 2, 3, FAILOVER_ROUNDS])
@pytest.mark.parametrize("changes", [{"min_aggregation_count": 4}, {"round_period_s": 5.0}], ids=str)
def test_new_settings_right_after_an_uninstall_lose_no_update(delay_rounds, changes):
    swarm, _, authors, _ = interrupt_owner("block", "abcdef", "uninstall")
    swarm.run_rounds(delay_rounds)
    install_settings(swarm, authors, **changes)
    swarm.run_rounds(FAILOVER_ROUNDS)
    assert_counts_once(swarm, authors)


def test_a_retried_update_counts_once_if_its_owner_returns_during_a_switch_to_pairs():
    swarm, _, authors, end_fault = interrupt_owner("block", upload_mode="plain")
    swarm.run_rounds(FAILOVER_ROUNDS)
    end_fault()
    install_settings(swarm, swarm.devices, mixing="pairs")
    assert_counts_once(swarm, authors, 16, authors)
    wait_for_convergence(swarm)


@for_each_outcome
def test_updates_count_once_if_their_owner_has_used_up_its_budget(phase):
    swarm, owner, authors = start_updates("abcdef")
    wait_for_phase(swarm, phase, is_lost=True)
    swarm.devices[owner].set_throttle(Throttle.DISCONNECT)
    swarm.run_rounds(38)
    assert_counts_once(swarm, authors, 1, authors)
    swarm.devices[owner].set_throttle(Throttle.NONE)
    assert_counts_once(swarm, authors, 16, authors)
    assert_counts_once(swarm, authors)


@pytest.mark.parametrize("min_aggregation_count", [3, 4])
def test_hold_exposes_no_update_in_a_failover_or_after_it(min_aggregation_count):
    settings = {"small_batch_policy": "hold", "min_aggregation_count": min_aggregation_count}
    swarm, _, authors, end_fault = interrupt_owner("block", **settings)
    assert_counts_once_before_and_after_return(swarm, authors, end_fault)
    assert sum_counter(swarm, "exposed_uploads") == 0


def is_on_other_disk(swarm, entry, author):
    devices = [device for name, device in swarm.devices.items() if name != author]
    return any(bytes(entry.data) in data for each in devices for data in each.disk.get_contents().values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W100: only a successor can repeat the leaver's retry")
def test_a_successor_cannot_read_a_retried_update_while_the_owner_is_absent():
    swarm, _, authors, _ = interrupt_owner("block")
    (entry,) = swarm.devices[authors[-1]].state.replica.logs[0].entries
    swarm.run_rounds(FAILOVER_ROUNDS)
    complete_handover(swarm, authors[-1], is_permanent=True)
    assert not is_on_other_disk(swarm, entry, authors[-1])


@for_each_outcome
def test_with_hold_a_leaver_waits_until_its_retried_update_is_final(phase):
    swarm, _, authors, end_fault = interrupt_owner(phase, small_batch_policy="hold")
    swarm.run_rounds(FAILOVER_ROUNDS)
    name, device = authors[-1], swarm.devices[authors[-1]]
    (entry,), counters = device.state.replica.logs[0].entries, get_counters(swarm, name)
    device.hand_over(is_permanent=True)
    assert not swarm.run_rounds(20, lambda: name not in swarm.devices)
    assert "is absent, and with small_batch_policy=hold" in device.node.core.describe_handover_blocker()
    end_fault()
    wait_until(swarm, lambda: name not in swarm.devices, 16)
    assert not is_on_other_disk(swarm, entry, name) and counters["exposed_uploads"] == 0
    swarm.run_rounds(4)
    assert_counts_once(swarm, authors)


@pytest.mark.parametrize(("is_copy", "cause"), [(False, "from before a restart"), (True, "of a copied directory")])
def test_with_hold_a_blocked_leave_names_the_restart_or_the_copy(is_copy, cause):
    swarm = create_swarm("abcdefghi", stripe_count=1, small_batch_policy="hold", min_aggregation_count=3)
    set_owner(swarm, "i")
    for name in "defghi":
        swarm.devices[name].stop()
    for name in "abc":
        submit_update(swarm, name, 1.0)
        swarm.devices[name].stop()
    if is_copy:
        swarm.restore_backup(swarm.take_backup("a"), "a")
    for name in "abc":
        swarm.devices[name].start()
    swarm.run_rounds(12)
    swarm.devices["a"].hand_over(is_permanent=True)
    swarm.run_rounds(4)
    assert cause in swarm.devices["a"].node.core.describe_handover_blocker()


def test_a_leaver_waits_for_finality_if_the_absent_owner_is_back():
    swarm, owner, authors, end_fault = interrupt_owner("upload", fault="offline")
    swarm.run_rounds(FAILOVER_ROUNDS)
    name = next(each for each in authors if each not in list_owners(swarm))
    (entry,), counters = swarm.devices[name].state.replica.logs[0].entries, get_counters(swarm, name)

    def drop_transfer(sender, receiver, message):
        return None if isinstance(find_body(message), OwnershipRequest) else message

    swarm.network.intercept = drop_transfer
    end_fault()
    tracker = get_node(swarm, name).engine._stripes[0].tracker
    wait_until(swarm, lambda: tracker.route.heartbeat.owner.peer_id == get_peer_id(swarm, owner))
    swarm.devices[name].hand_over(is_permanent=True)
    swarm.run_rounds(1)
    swarm.network.intercept = None
    wait_until(swarm, lambda: name not in swarm.devices)
    assert not is_on_other_disk(swarm, entry, name) and counters["exposed_uploads"] == 0
    assert_counts_once(swarm, authors)


def test_a_failed_owner_does_not_delay_a_suspend():
    swarm, owner, authors = start_updates("abcdefgh")
    wait_until(swarm, lambda: all(swarm.devices[name].get_status().mixed_update_index for name in authors))
    swarm.network.set_partition([owner])
    swarm.devices[authors[0]].hand_over(2 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices[authors[0]].node is None, max_rounds=2)


def test_a_retried_step_is_not_magnified_while_nearly_all_weight_is_absent():
    swarm = create_swarm("", stripe_count=1)
    for name in "abcwxyz":
        add_peer(swarm, name, weight=30.0 if name in "abc" else 1.0)
    swarm.run_rounds(10)
    set_owner(swarm, "a")
    for _ in range(3):
        submit_update(swarm, "z", 0.0, as_step=True)
        swarm.run_rounds(2)
    submit_update(swarm, "z", 1.0, as_step=True)
    assert wait_for_phase(swarm, "block", is_lost=True)[0] == "a"
    for name in "abc":
        swarm.devices[name].stop()
    assert_stays_within(swarm, 1.0, 2.0, 38)
    for names in ("a", "bc"):
        for name in names:
            swarm.devices[name].start()
        assert_stays_within(swarm, 2.0, 2.0, 12)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("stopped_count", [0, 5])
def test_no_update_counts_negatively_after_an_owner_with_its_own_update_has_stopped(stopped_count):
    swarm = create_swarm("abcdefghij", stripe_count=1, min_aggregation_count=3)
    (owner,) = list_owners(swarm)
    others = [name for name in swarm.devices if name != owner][:stopped_count]
    for name in swarm.devices:
        submit_update(swarm, name, 1.0)
    wait_for_phase(swarm, "sum")
    swarm.run_rounds(0.02)
    swarm.devices[owner].stop(is_power_lost=True)
    swarm.run_rounds(10)
    for name in others:
        swarm.devices[name].stop(is_power_lost=True)
    assert_stays_within(swarm, 1.9, 2.0, 40)
    for name in (owner, *others):
        swarm.devices[name].start()
    assert_converges_to(swarm, 2.0)


def test_exactly_one_of_the_other_peers_owns_the_stripe_after_a_failover():
    swarm = create_swarm("abcd", stripe_count=1)
    swarm.devices[list_owners(swarm)[0]].stop()
    swarm.run_rounds(10)
    assert len(list_owners(swarm)) == 1
    assert assert_converges_to(swarm, 1.0) == 1


def test_a_throttled_owner_loses_its_stripe_to_a_fast_peer():
    """The owner answers just within every timeout."""
    swarm = create_swarm("abcde", stripe_count=1, round_period_s=1.0)
    (owner,), author = list_owners(swarm), find_non_owner(swarm)
    pause_s = 0.85 * get_node(swarm, author).overlay.connections.timeouts.failure_s
    for _ in range(30):
        submit_update(swarm, author, 1.0)
        swarm.devices[owner].pause()
        swarm.run_rounds(pause_s)
        swarm.devices[owner].resume()
        swarm.run_rounds(0.05)
    assert owner not in list_owners(swarm)


@pytest.mark.parametrize(("mixing", "max_rounds"), [("auto", 10), ("pairs", 20)])
def test_an_uninstall_loses_no_update_that_was_reported_as_published(mixing, max_rounds):
    swarm = create_swarm("abc", mixing=mixing)
    phone = add_peer(swarm, "phone", is_dial_only=True)
    swarm.run_rounds(10)
    submit_update(swarm, "phone", 100.0)
    wait_until(swarm, lambda: phone.get_status().mixed_update_index, max_rounds)
    swarm.destroy_disk("phone")
    assert_converges_to(swarm, 26.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the join of a peer that has left is never removed")
def test_join_records_do_not_grow_with_the_number_of_peers_that_have_left():
    swarm, record_counts = create_swarm("abc"), []
    for index in range(8):
        add_peer(swarm, f"phone{index}", is_dial_only=True)
        swarm.run_rounds(3)
        complete_handover(swarm, f"phone{index}", is_permanent=True)
        if index % 4 == 3:
            swarm.run_rounds(30)
            record_counts.append(max(len(device.state.replica.joins) for device in swarm.devices.values()))
    assert record_counts[1] <= record_counts[0]
