"""Once `suspend` has returned, the other peers reach the average of the receipts without the suspended disk."""

import random
from dataclasses import replace

import numpy as np
import pytest

from pushsum.ledger.shares import MassShare, RawBlock, ShareKind
from pushsum.ledger.weights import UNITS_PER_WEIGHT
from pushsum.node.handover import Throttle
from pushsum.node.life_cycle import State
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.wire import versions
from pushsum.wire.messages import (
    Delivery,
    DepartureNotice,
    IdleReply,
    IdleRequest,
    OwnerReport,
    Redirect,
    ReleaseReply,
    ReleaseRequest,
    UnknownMessage,
)
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    find_coordinator,
    find_name,
    get_contact,
    get_protocol,
    list_owners,
    restart_peer,
    send_message,
    set_owner,
    start_group,
    submit_update,
    wait_until,
)
from tests.protocol.test_dormancy import set_throttle
from tests.protocol.test_masked_uploads import record_messages
from tests.protocol.test_provisional_release import create_trained_swarm
from tests.protocol.test_retention import pause_running_peers
from tests.protocol.test_successors import assert_weight_settles, commit_weight_and_stop, find_inbox_holder

MIXING_MODES = ["groups", "pairs"]
FAULTS = ["pause", "kill", "offline"]


def start_fault(swarm, name, fault):
    """Start `fault` on the peer `name`, and return the function that ends it."""
    device = swarm.devices[name]
    if fault == "pause":
        device.node.is_paused = True
        return device.node.resume
    if fault == "kill":
        device.stop()
        return device.start
    swarm.network.set_offline(name, True)
    return lambda: swarm.network.set_offline(name, False)


def submit_updates(swarm, names, rng):
    """Submit a random update on each of `names`, and return their sum."""
    values = {name: rng.uniform(1, 9) for name in names}
    return sum(value for name, value in values.items() if submit_update(swarm, name, value))


def run_suspensions(seed, mixing, fault):
    """Suspend random peers under updates, while another has `fault` unless that is None, and check the average."""
    rng = random.Random(seed)
    names = list("abcdefgh"[: rng.choice([3, 4, 8])])
    swarm = create_swarm(
        names,
        seed=seed,
        mixing=mixing,
        stripe_count=rng.choice([1, 2, 4]),
        group_size=rng.choice([4, 32]),
        round_period_s=rng.choice([0.6, 10.0]),
    )
    rng.shuffle(names)
    suspending = names[2 : rng.randint(3, len(names))]
    total = len(names)
    for _ in range(2):
        total += submit_updates(swarm, names, rng)
        swarm.run_rounds(1.5 * rng.random())
    end_fault = start_fault(swarm, names[0], fault) if fault else lambda: None
    for _ in range(rng.choice([0, 1, 8])):
        total += submit_updates(swarm, names[1:], rng)
        swarm.run_rounds(1.5 * rng.random())
    for name in suspending:
        swarm.devices[name].hand_over(100 * swarm.period_s, is_permanent=False)
        swarm.run_rounds(0.1 * rng.random())
    wait_until(swarm, lambda: not any(swarm.devices[name].node for name in suspending), 60)
    for name in suspending:
        swarm.destroy_disk(name)
    end_fault()
    assert_converges_to(swarm, total / len(names))
    assert check_audit(swarm).departed_weight == 0
    return swarm


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fault", [None, *FAULTS])
@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_the_average_does_not_depend_on_suspended_disks(mixing, fault, seed):
    run_suspensions(seed, mixing, fault)


def create_swarm_with_sum(names):
    """Return a swarm whose owner has summed an update that makes the average 2, that owner, and the other names."""
    swarm = create_swarm(names, stripe_count=1, upload_mode="plain")
    (owner,) = list_owners(swarm)
    swarm.run_rounds(0.1)
    submit_update(swarm, owner, len(names))
    wait_until(swarm, lambda: any(each.max() > 1 for each in swarm.devices[owner].state.holding.sums.values()))
    return swarm, owner, [name for name in names if name != owner]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("is_first_permanent", [False, True])
def test_a_successor_that_suspends_passes_inherited_inboxes_on(is_first_permanent, fault):
    swarm, owner, others = create_swarm_with_sum("abcde")
    end_fault, name = start_fault(swarm, owner, fault), others[0]
    for is_permanent in (is_first_permanent, False, False):
        device = swarm.devices[name]
        complete_handover(swarm, name, is_permanent=is_permanent)
        if not is_permanent:
            swarm.destroy_disk(name)
        name = find_name(swarm, next(iter(device.state.ledger.inbox_successors.values()))[0].peer_id)
    end_fault()
    assert_converges_to(swarm, 2.0)


def test_a_dormant_peer_leaves_no_share_open_and_resumes():
    swarm, owner, (phone, host) = create_swarm_with_sum("abc")
    end_fault = start_fault(swarm, owner, "pause")
    set_throttle(swarm, [phone], Throttle.HAND_OVER)
    wait_until(swarm, lambda: swarm.devices[phone].node.core.phase == "dormant")
    end_fault()
    assert_converges_to(swarm, 2.0, [owner, host])
    set_throttle(swarm, [phone], Throttle.NONE)
    submit_update(swarm, host, 3.0)
    assert_converges_to(swarm, 3.0)
    assert swarm.devices[phone].get_status().weight == 1


@pytest.mark.parametrize("mixing", MIXING_MODES)
@pytest.mark.parametrize("is_delayed", [False, True])
def test_mass_that_is_returned_after_the_withdrawal_reaches_the_average(is_delayed, mixing):
    """As from an owner with an old configuration. With `is_delayed`, the share arrives only after the peer's exit."""
    swarm = create_swarm("abc", stripe_count=1, mixing=mixing, workload=FixedWorkload({"w": np.ones(8)}))
    leaver, sender = get_protocol(swarm, "c"), get_protocol(swarm, "a")
    swarm.network.intercept = lambda _, __, message: None if isinstance(message, IdleReply) else message
    swarm.devices["c"].hand_over(10 * swarm.period_s, is_permanent=False)
    send_message(swarm, "a", "c", Redirect(None))
    wait_until(swarm, lambda: leaver.life_cycle.state is State.SUSPEND_CLOSING)
    swarm.network.intercept = lambda _, name, message: (
        None if is_delayed and name == "c" and isinstance(message, Delivery) else message
    )
    share = MassShare(ShareKind.RETURN, RawBlock(0, 1.0, np.ones(8)))
    swarm.devices["a"].call(lambda core, now: sender.transfers.commit(get_contact(swarm, "a", "c"), share))
    wait_until(swarm, lambda: swarm.devices["c"].node is None)
    swarm.destroy_disk("c")
    assert_converges_to(swarm, 1.0)


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_a_suspend_without_a_fault_keeps_its_inbox(mixing):
    swarm = create_swarm("abcdefgh", mixing=mixing, group_size=4)
    for name in "defgh":
        submit_update(swarm, name, 1.0)
        swarm.run_rounds(5)
        complete_handover(swarm, name, is_permanent=False)
        assert not swarm.devices[name].state.ledger.inbox_successors


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_a_peer_suspends_among_peers_that_ignore_idle_requests(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    swarm.network.intercept = lambda _, __, message: UnknownMessage() if isinstance(message, IdleRequest) else message
    submit_update(swarm, "c", 3.0)
    complete_handover(swarm, "c", is_permanent=False)
    assert_converges_to(swarm, 2.0, "ab")
    swarm.devices["c"].start()
    assert_converges_to(swarm, 2.0)


def test_a_suspend_that_is_repeated_after_a_timeout_leaves_no_share_open():
    swarm, owner, (phone, _) = create_swarm_with_sum("abc")
    end_fault = start_fault(swarm, owner, "pause")
    swarm.devices[phone].hand_over(30 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: get_protocol(swarm, phone).life_cycle.state is State.SUSPEND_CLOSING)
    swarm.devices[phone].call(lambda core, now: core.cancel_handover(now))
    complete_handover(swarm, phone, is_permanent=False)
    swarm.destroy_disk(phone)
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_a_new_generation_during_a_suspend_strands_no_weight(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    device, protocol = swarm.devices["c"], get_protocol(swarm, "c")
    record_messages(swarm, Delivery)
    device.hand_over(30 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: protocol.state.holding.weight == 0)
    swarm.publish_generation("c")
    record_messages(swarm)
    wait_until(swarm, lambda: device.node is None)
    swarm.destroy_disk("c")
    assert check_audit(swarm).live_weight == 3


def test_a_successor_that_has_suspended_still_answers_for_a_leaver_whose_notice_it_missed():
    swarm = create_swarm("abcd")
    leaver = swarm.devices["d"]
    record_messages(swarm, DepartureNotice)
    complete_handover(swarm, "d", is_permanent=True)
    ((successor, _),) = leaver.state.ledger.inbox_successors.values()
    name = find_name(swarm, successor.peer_id)
    complete_handover(swarm, name, is_permanent=False)
    swarm.devices[name].start()
    swarm.run_rounds(2)
    sent = record_messages(swarm)
    request = ReleaseRequest(leaver.state.ledger.peer_id, 0, {0: 0.0}, (), has_weight=True)
    send_message(swarm, min(swarm.devices.keys() - {name}), name, request)
    wait_until(swarm, lambda: any(isinstance(message, ReleaseReply) for _, _, message in sent))


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("restart_count", [1, 3])
def test_a_suspend_after_a_restart_leaves_no_share_for_the_previous_incarnation(restart_count, fault):
    swarm, owner, (phone, _) = create_swarm_with_sum("abc")
    end_fault = start_fault(swarm, owner, fault)
    for _ in range(restart_count):
        restart_peer(swarm, phone)
        swarm.run_rounds(5)
    complete_handover(swarm, phone, is_permanent=False)
    swarm.destroy_disk(phone)
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("restart_count", [0, 2])
def test_a_suspend_leaves_no_share_whose_sender_has_been_silent_for_the_departure_timeout(restart_count):
    swarm, owner, (phone, _) = create_swarm_with_sum("abc")
    end_fault = start_fault(swarm, owner, "kill")
    swarm.run_rounds(swarm.config.settings.departure_timeout_s / swarm.period_s + 5)
    for _ in range(restart_count):
        restart_peer(swarm, phone)
        swarm.run_rounds(5)
        pause_running_peers(swarm, 1)
    complete_handover(swarm, phone, is_permanent=False)
    swarm.destroy_disk(phone)
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_successor_passes_on_the_inbox_of_a_previous_incarnation(is_restarted):
    swarm, owner, (name, *_) = create_swarm_with_sum("abcde")
    end_fault, incarnation = start_fault(swarm, owner, "kill"), swarm.devices[name].state.ledger.head.incarnation
    for index in range(3):
        if is_restarted or not index:
            restart_peer(swarm, name)
        swarm.run_rounds(5)
        complete_handover(swarm, name, is_permanent=False)
        swarm.destroy_disk(name)
        name = find_inbox_holder(swarm, incarnation)
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_only_the_first_suspend_after_a_kill_passes_inboxes(mixing):
    swarm = create_swarm("abc", mixing=mixing)
    device = swarm.devices["c"]
    device.stop(is_power_lost=True)
    for _ in range(3):
        device.start()
        swarm.run_rounds(5)
        complete_handover(swarm, "c", is_permanent=False)
        ledger = device.state.ledger
        assert ledger.inbox_successors.keys() == {each.incarnation for each in ledger.chain[:2]}


@pytest.mark.parametrize("mixing", MIXING_MODES)
@pytest.mark.parametrize("has_weight", [False, True])
def test_a_suspend_after_a_kill_leaves_no_share_of_any_sender(mixing, has_weight):
    swarm = create_swarm("abcd", stripe_count=1, mixing=mixing)
    if not has_weight:
        complete_handover(swarm, "a", is_permanent=False)
        swarm.run_rounds(5)
        swarm.devices["a"].start()
        wait_until(swarm, lambda: get_protocol(swarm, "a").connections)
    commit_weight_and_stop(swarm, "d", "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(10)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("a")
    swarm.devices["d"].start()
    assert_weight_settles(swarm, 4)


def test_the_successor_of_a_suspended_copy_gives_up_a_share_for_the_original():
    swarm = create_swarm("abcd", stripe_count=4)
    commit_weight_and_stop(swarm, "d", "a")
    swarm.add_host("z", "b")
    swarm.network.set_partition("ac")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 8.0)
    swarm.run_rounds(10)
    complete_handover(swarm, "z", is_permanent=False)
    swarm.devices["d"].start()
    swarm.run_rounds(20)
    (liability,) = swarm.devices["b"].state.ledger.liabilities.values()
    assert sum(mass.weight for mass in liability.chain[-1].resumed) == UNITS_PER_WEIGHT // 2
    swarm.network.heal()
    swarm.devices["z"].start()
    assert_weight_settles(swarm, 4)
    assert_converges_to(swarm, 3.0)


def test_a_suspend_sends_no_shares_for_departed_peers_beyond_its_limit(monkeypatch):
    monkeypatch.setattr("pushsum.node.channel_handover._MIN_OVERDUE_LIMIT_BYTES", 0)
    swarm = create_swarm("abc", stripe_count=3, departure_timeout_s=600.0)
    end_fault = start_fault(swarm, "c", "offline")
    submit_update(swarm, "a", 3.0)
    swarm.run_rounds(65)
    protocol = get_protocol(swarm, "a")
    channels = {channel for channel, outbox in protocol.state.outboxes.items() if outbox.count_open_shares()}
    complete_handover(swarm, "a", is_permanent=False)
    assert channels and not channels & swarm.devices["b"].state.outboxes.keys()
    swarm.devices["a"].start()
    end_fault()
    assert_converges_to(swarm, 2.0)


def test_a_suspend_outlasts_the_failure_of_its_successor():
    swarm, owner, (phone, *_) = create_swarm_with_sum("abcd")
    end_fault, device = start_fault(swarm, owner, "pause"), swarm.devices[phone]
    device.hand_over(30 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: device.state.ledger.inbox_successors)
    ((successor, _),) = device.state.ledger.inbox_successors.values()
    end_second_fault = start_fault(swarm, find_name(swarm, successor.peer_id), "kill")
    wait_until(swarm, lambda: device.node is None)
    swarm.destroy_disk(phone)
    end_fault()
    end_second_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("settings", [{}, {"upload_mode": "plain"}, {"mixing": "pairs"}], ids=str)
@pytest.mark.parametrize("has_update", [False, True])
def test_an_offline_suspend_after_a_restart_waits_only_for_an_unsent_update(has_update, settings):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.full(3000, -3.0)}), **settings)
    device = swarm.devices["c"]
    noise = np.random.default_rng(0).standard_normal(3000)
    swarm.submit_update("c", {"w": noise})
    swarm.submit_update("a", {"w": -noise})
    complete_handover(swarm, "c", is_permanent=False)
    end_fault = start_fault(swarm, "c", "offline")
    device.start()
    if has_update:
        assert swarm.submit_update("c", {"w": np.full(3000, 3.0)})
    restart_peer(swarm, "c")
    device.hand_over(100 * swarm.period_s, is_permanent=False)
    swarm.run_rounds(10)
    assert (device.node is not None) == has_update
    end_fault()
    wait_until(swarm, lambda: device.node is None)
    swarm.destroy_disk("c")
    assert_converges_to(swarm, -3.0 + has_update)


@pytest.mark.parametrize("mixing", MIXING_MODES)
@pytest.mark.parametrize("day_count", [0, 2, 31])
def test_a_suspend_passes_on_the_earlier_inbox_of_a_leaver(mixing, day_count):
    swarm = create_swarm("abcde", mixing=mixing)
    incarnation = commit_weight_and_stop(swarm, "e", "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=True)
    for _ in range(2):
        pause_running_peers(swarm, day_count)
        name = find_inbox_holder(swarm, incarnation)
        complete_handover(swarm, name, is_permanent=False)
        swarm.destroy_disk(name)
    swarm.devices["e"].start()
    assert_weight_settles(swarm, 5)


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_a_copied_liability_gives_up_a_share_for_the_original_of_a_leaver(mixing):
    swarm = create_swarm("abcde", mixing=mixing)
    incarnation = commit_weight_and_stop(swarm, "d", "a")
    swarm.add_host("z", "b")
    swarm.network.set_partition("ac")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 10.0)
    swarm.run_rounds(10)
    complete_handover(swarm, "z", is_permanent=True)
    successor = find_inbox_holder(swarm, swarm.oracle.histories[-1].current.chain[-1].incarnation)
    complete_handover(swarm, successor, is_permanent=False)
    swarm.devices["d"].start()
    swarm.run_rounds(20)
    ledger = swarm.devices["e" if successor == "b" else "b"].state.ledger
    assert incarnation in ledger.inboxes
    assert any(mass.weight for each in ledger.liabilities.values() for mass in each.chain[-1].resumed)
    swarm.network.heal()
    swarm.devices[successor].start()
    assert_weight_settles(swarm, 5)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_a_leave_passes_no_provisional_mass_to_a_peer_without_the_feature(mixing, monkeypatch):
    monkeypatch.setattr(versions, "SUPPORTED_FEATURES", ~versions.Feature.PROVISIONAL_HANDOVER)
    swarm = create_trained_swarm(mixing)
    device = swarm.devices["d"]
    device.hand_over(100 * swarm.period_s, is_permanent=True)
    swarm.run_rounds(5)
    assert device.node is not None and device.state.holding.provisional_mass
    monkeypatch.undo()
    restart_peer(swarm, "b")
    wait_until(swarm, lambda: device.node is None, 20)
    assert swarm.devices["b"].state.holding.provisional_account.inherited_weights


@pytest.mark.parametrize("fault", FAULTS)
def test_a_publish_for_a_long_absent_member_outlasts_a_chain_of_suspends(fault):
    swarm, name, (*_, member) = create_swarm_with_sum("abcde")
    end_fault = start_fault(swarm, member, fault)
    swarm.run_rounds(swarm.config.settings.departure_timeout_s / swarm.period_s + 5)
    for _ in range(3):
        incarnation = swarm.devices[name].state.ledger.head.incarnation
        complete_handover(swarm, name, is_permanent=False)
        swarm.destroy_disk(name)
        name = find_inbox_holder(swarm, incarnation)
        swarm.run_rounds(15)
        transfers = get_protocol(swarm, name).transfers
        assert len(swarm.devices) == 2 or all(each.is_passive for each in transfers._attempts.values())
    end_fault()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize(
    "size", [8, pytest.param(100_000, marks=pytest.mark.xfail(reason="L11", strict=True, raises=AssertionError))]
)
def test_a_suspend_keeps_no_share_whose_receiver_has_been_absent_for_the_departure_timeout(size):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.random.default_rng(0).standard_normal(size)}))
    commit_weight_and_stop(swarm, "a", "b")
    swarm.devices["b"].stop()
    swarm.devices["a"].start()
    pause_running_peers(swarm, 1)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("a")
    swarm.devices["b"].start()
    assert_weight_settles(swarm, 3)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_successor_without_the_feature_gets_no_partial_liability(is_permanent, monkeypatch):
    swarm, owner, (phone, *_) = create_swarm_with_sum("abcd")
    end_fault, incarnation = start_fault(swarm, owner, "kill"), swarm.devices[phone].state.ledger.head.incarnation
    restart_peer(swarm, phone)
    swarm.run_rounds(5)
    complete_handover(swarm, phone, is_permanent=False)
    holder = find_inbox_holder(swarm, incarnation)
    (successor,) = swarm.devices.keys() - {owner, phone, holder}
    monkeypatch.setattr(versions, "SUPPORTED_FEATURES", ~versions.Feature.PARTIAL_LIABILITY)
    restart_peer(swarm, holder)
    swarm.run_rounds(5)
    complete_handover(swarm, holder, is_permanent=is_permanent)
    assert not any(each.is_partial for each in swarm.devices[successor].state.ledger.liabilities.values())
    end_fault()
    if not is_permanent:
        swarm.devices[holder].start()
    assert_converges_to(swarm, 2.0, [name for name, device in swarm.devices.items() if device.node])


@pytest.mark.xfail(reason="L116", strict=True, raises=AssertionError)
def test_a_suspend_among_peers_without_the_feature_keeps_no_earlier_inbox(monkeypatch):
    monkeypatch.setattr(versions, "SUPPORTED_FEATURES", ~versions.Feature.PARTIAL_LIABILITY)
    swarm = create_swarm("abc")
    incarnation = commit_weight_and_stop(swarm, "c", "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=False)
    assert incarnation not in swarm.devices["a"].state.ledger.inboxes


@pytest.mark.parametrize("fault", FAULTS)
def test_a_suspend_leaves_no_share_that_its_sender_has_passed_to_a_successor(fault):
    swarm, owner, (*_, member) = create_swarm_with_sum("abcde")
    end_fault = start_fault(swarm, member, fault)
    swarm.run_rounds(3)
    complete_handover(swarm, owner, is_permanent=False)
    ((successor, _),) = swarm.devices[owner].state.ledger.inbox_successors.values()
    swarm.devices[owner].start()
    swarm.run_rounds(5)
    end_second_fault = start_fault(swarm, find_name(swarm, successor.peer_id), "pause")
    end_fault()
    swarm.run_rounds(10)
    complete_handover(swarm, member, is_permanent=False)
    swarm.destroy_disk(member)
    end_second_fault()
    assert_converges_to(swarm, 2.0)


def test_a_suspend_expects_shares_from_a_trainer_that_is_cut_off():
    swarm = create_swarm("abcdef", stripe_count=1)
    other, *_, phone, trainer = sorted(swarm.devices.keys() - {find_coordinator(swarm, "a"), *list_owners(swarm)})
    for _ in range(6):
        submit_update(swarm, trainer, 0.0, as_step=True)
        swarm.run_rounds(2)
    # As in a large group, whose members have exchanged no message while it formed.
    senders = get_protocol(swarm, phone).senders
    senders.clear()
    swarm.network.set_partition([trainer, other])
    receipt = submit_update(swarm, trainer, 1.0, as_step=True)
    assert receipt.scale == 6
    swarm.run_rounds(10)
    assert swarm.devices[trainer].state.ledger.peer_id in senders
    complete_handover(swarm, phone, is_permanent=False)
    swarm.destroy_disk(phone)
    swarm.run_rounds(15)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("delay_rounds", [0, 10])
def test_a_suspend_expects_shares_from_the_new_owner_of_a_partition(delay_rounds):
    """With `delay_rounds=0`, the peer withdraws before its group has dropped the member that is cut off."""
    swarm = create_swarm("abcdef", stripe_count=1, upload_mode="plain", round_period_s=0.4)
    *_, phone, member = sorted(swarm.devices.keys() - {find_coordinator(swarm, "a"), *list_owners(swarm)})
    # As in a large group, whose members have exchanged no message while it formed.
    get_protocol(swarm, phone).senders.clear()
    get_protocol(swarm, phone).membership.advance = lambda: None
    swarm.network.set_partition([member])
    # The member takes over before it has found the other members unreachable.
    mixer = get_protocol(swarm, member).mixer
    others = [each for each in mixer.configuration.members if find_name(swarm, each.contact.peer_id) != member]
    swarm.devices[member].call(lambda core, now: start_group(mixer, others, [mixer._contact.peer_id]))
    submit_update(swarm, member, 6.0)
    swarm.run_rounds(delay_rounds)
    complete_handover(swarm, phone, is_permanent=False)
    swarm.run_rounds(15)
    assert swarm.devices[phone].state.ledger.peer_id in get_protocol(swarm, member).senders.list_open_receivers()
    swarm.destroy_disk(phone)
    swarm.network.heal()
    assert_converges_to(swarm, 2.0)


def test_a_suspend_asks_the_members_to_which_it_is_not_connected():
    swarm = create_swarm("abcdefghijklmnop", stripe_count=1)
    swarm.run_rounds(20)
    phone = max(swarm.devices.keys() - {find_coordinator(swarm, "a"), *list_owners(swarm)})
    assert len(list(get_protocol(swarm, phone).connections)) < 15
    complete_handover(swarm, phone, is_permanent=False)
    assert not swarm.devices[phone].state.ledger.inbox_successors


@pytest.mark.parametrize("mixing", MIXING_MODES)
def test_an_inbox_that_no_successor_could_take_passes_at_the_next_suspend(mixing, monkeypatch):
    monkeypatch.setattr(versions, "SUPPORTED_FEATURES", versions.Feature.FLEET_METRICS)
    swarm = create_swarm("abc", mixing=mixing)
    commit_weight_and_stop(swarm, "c", "a")
    restart_peer(swarm, "a")
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=False)
    # The first builds of 0.4 have only the bits up to 32.
    monkeypatch.setattr(versions, "SUPPORTED_FEATURES", versions.Feature(63))
    swarm.run_rounds(5)
    swarm.devices["a"].start()
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("a")
    swarm.devices["c"].start()
    assert_weight_settles(swarm, 3)


def test_a_successor_answers_for_the_last_owner_of_a_peer_that_suspended_with_a_doubt():
    swarm = create_swarm("abcde", stripe_count=1, upload_mode="plain")
    (first_owner,) = list_owners(swarm)
    *_, owner, phone = sorted(swarm.devices.keys() - {first_owner, find_coordinator(swarm, "a")})
    device = swarm.devices[phone]

    def delay_publish(_, receiver, message):
        if receiver != phone or not isinstance(message, OwnerReport):
            return message
        return replace(message, stripes=tuple(replace(each, is_complete=False) for each in message.stripes))

    swarm.network.intercept = delay_publish
    receipt = submit_update(swarm, phone, 5.0)
    wait_until(swarm, lambda: device.state.publications and device.state.publications[0].sent_count)
    set_owner(swarm, owner)
    complete_handover(swarm, phone, is_permanent=False)
    assert device.state.list_updates_in_doubt()
    swarm.network.intercept = None
    swarm.run_rounds(5)
    complete_handover(swarm, owner, is_permanent=False)
    swarm.destroy_disk(owner)
    device.start()
    wait_until(swarm, lambda: device.node.core.is_serving_update(receipt.update_index), 30)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("seed", range(3))
def test_a_suspended_peer_detects_the_restore_of_members_that_own_no_stripe(seed):
    swarm = create_swarm("abcwxyz", stripe_count=1, seed=seed)
    backups = {name: swarm.take_backup(name) for name in "abc"}
    submit_update(swarm, "w", 7.0)
    assert_converges_to(swarm, 2.0)
    for name in "wxyz":
        complete_handover(swarm, name, is_permanent=False)
    for device in [swarm.restore_backup(backup, name) for name, backup in backups.items()]:
        device.start()
    swarm.run_rounds(10)
    for name in "wxyz":
        swarm.devices[name].start()
        swarm.run_rounds(3)
    assert_converges_to(swarm, 2.0)
