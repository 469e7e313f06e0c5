"""Any running peer knows every join, so an audit balances whichever peers are absent."""

import itertools
from dataclasses import replace

import pytest

from pushsum.core.audit import build_join_report
from pushsum.network.audit_reports import compute_audit
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from tests.protocol.faults import audit_disks, for_each_mixing
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update, wait_until


def suspend_peer(swarm, name):
    swarm.run_rounds(10)
    complete_handover(swarm, name, is_permanent=False)


@for_each_mixing
@pytest.mark.parametrize("is_suspended", [False, True])
def test_an_audit_balances_after_every_peer_that_saw_a_join_has_stopped(mixing, is_suspended):
    swarm = create_swarm("a", mixing=mixing)
    add_peer(swarm, "phone", is_dial_only=True, weight=100.0)
    suspend_peer(swarm, "phone")
    for previous, name in ("ab", "bc"):
        add_peer(swarm, name, seeds=[previous])
        swarm.run_rounds(10)
        suspend_peer(swarm, previous) if is_suspended else swarm.devices[previous].stop()
    audit = audit_disks([swarm.devices["c"]])
    assert (audit.mismatches, audit.joined_weight, audit.averaged_weight, audit.live_weight) == ((), 103, 103, 1)


@for_each_mixing
def test_an_audit_reports_no_mismatch_if_a_peer_stops_as_soon_as_it_has_passed_the_average_on(mixing):
    swarm = create_swarm("a", mixing=mixing)
    add_peer(swarm, "phone", is_dial_only=True, weight=100.0)
    suspend_peer(swarm, "phone")
    device = add_peer(swarm, "b", seeds=["a"])
    wait_until(swarm, lambda: audit_disks([device]).averaged_weight > 2)
    swarm.devices["a"].stop()
    swarm.run_rounds(3)
    assert audit_disks([device]).mismatches == ()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_silence_counts_from_the_last_message_in_an_idle_swarm(is_restarted):
    swarm = create_swarm("ab")
    swarm.run_rounds(50)
    swarm.devices["b"].stop()
    if is_restarted:
        restart_peer(swarm, "a")
    swarm.run_rounds(5)
    contacts = swarm.devices["a"].call(lambda core, now: core.get_ledger_report(now)).contacts
    assert len(contacts) == 1
    assert 4 <= contacts[0].silence_s / swarm.period_s <= 7


@for_each_mixing
@pytest.mark.parametrize("seed", range(4))
def test_the_first_contact_continues_to_the_only_seed_that_runs(mixing, seed):
    names = "abcdefghijklmnop"
    swarm = create_swarm(names[-1], mixing=mixing, seed=seed)
    for name in names[:-1]:
        add_peer(swarm, name).stop()
    device = add_peer(swarm, "new", seeds=list(names))
    while device.node.core.is_making_first_contact:
        swarm.scheduler.run_for(0.01)
    assert device.get_status().join_copy_count == 1


def test_opening_waits_for_the_first_dial_to_a_saved_contact():
    swarm = create_swarm("ab")
    swarm.devices["b"].pause()
    swarm.devices["a"].stop()
    swarm.devices["a"].start()
    core = swarm.devices["a"].node.core
    assert not core.list_seed_failures()
    assert core.is_awaiting_seed
    wait_until(swarm, lambda: not core.is_awaiting_seed)


@pytest.mark.parametrize("is_dial_only", [False, True])
@pytest.mark.parametrize("peer_count", [8, 12])
def test_concurrent_joins_reach_every_disk(peer_count, is_dial_only):
    swarm = create_swarm("a")
    for index in range(1, peer_count):
        add_peer(swarm, f"peer{index}", seeds=["a"], is_dial_only=is_dial_only and index > 3)
    swarm.run_rounds(10)
    assert {audit_disks([device]).joined_weight for device in swarm.devices.values()} == {peer_count}


@pytest.mark.parametrize("delay_s", [0.0, 0.1])
def test_a_join_record_survives_the_new_peer_and_any_two_others(delay_s):
    swarm = create_swarm("abcdefgh")
    core = add_peer(swarm, "n", adopt=True).node.core
    wait_until(swarm, lambda: core.phase != "joining" and not core.is_making_first_contact)
    swarm.scheduler.run_for(delay_s)
    swarm.destroy_disk("n")
    for device in swarm.devices.values():
        device.stop(is_power_lost=True)
    for survivors in itertools.combinations(swarm.devices.values(), 6):
        audit = audit_disks(survivors)
        assert (audit.live_weight, audit.departed_weight) == (6, 3)


def test_a_leaver_loses_none_of_the_joins_that_only_it_has_seen():
    swarm = create_swarm("a")
    for _ in range(12):
        add_peer(swarm, "z")
        swarm.run_rounds(2)
        swarm.destroy_disk("z")
    for name in "bcd":
        add_peer(swarm, name)
    swarm.run_rounds(5)
    complete_handover(swarm, "a", is_permanent=True)
    audit = check_audit(swarm)
    assert (audit.joined_weight, audit.live_weight) == (16, 3)
    assert_converges_to(swarm, 1.0)


def test_an_audit_reports_excess_weight_beside_the_entries_of_absent_copies():
    swarm = create_swarm("abc", stripe_count=1)
    for _ in range(2):
        swarm.restore_backup(swarm.take_backup("c"), "c").start()
        submit_update(swarm, "c", 3.0)
        wait_for_convergence(swarm)
    swarm.devices["c"].stop()
    report = build_join_report(swarm.devices["a"].state)
    assert not compute_audit([replace(report, stripe_weights=(2 * report.stripe_weights[0],))]).is_balanced


def test_an_audit_that_attributes_weight_to_an_unknown_join_is_provisional():
    report = build_join_report(create_swarm("ab", stripe_count=1).devices["a"].state)
    assert not compute_audit([report]).is_provisional
    audit = compute_audit([replace(report, joins={report.join_id: report.joined_weight}, unknown_author_ids=("0",))])
    assert (audit.joined_weight, audit.is_provisional) == (2, True)


@pytest.mark.xfail(reason="known limit: no surviving disk has ever had the join", strict=True, raises=AssertionError)
def test_a_join_whose_every_record_is_destroyed_counts_as_departed():
    swarm = create_swarm("ab")
    swarm.network.set_partition("b")
    add_peer(swarm, "c")
    swarm.run_rounds(3)
    for name in "ac":
        swarm.destroy_disk(name)
    swarm.run_rounds(30)
    assert audit_disks(swarm.devices.values()).departed_weight == 2
