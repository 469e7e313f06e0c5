"""Suspended, stopped and partitioned peers must not distort the results of the running peers."""

from dataclasses import replace

import pytest

from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import (
    add_peer,
    create_swarm,
    find_coordinator,
    find_non_owner,
    list_owners,
    submit_update,
    wait_until,
)
from tests.protocol.test_join_copies import suspend_peer
from tests.protocol.test_provisional_release import get_value
from tests.protocol.test_publication import is_published


@pytest.mark.xfail(reason="H61", strict=True, raises=AssertionError)
def test_the_shares_that_a_suspend_transfers_do_not_grow_with_recent_uninstalls():
    def count_transferred_shares(uninstall_count):
        swarm = create_swarm("ab")
        for index in range(uninstall_count):
            device = add_peer(swarm, f"p{index}", is_dial_only=True)
            swarm.run_rounds(4)
            swarm.network.set_offline(device.name, True)
            submit_update(swarm, "a", 3.0)
            swarm.run_rounds(4)
            swarm.destroy_disk(device.name)
        swarm.run_rounds(10)
        channels = set(swarm.devices["a"].state.outboxes)
        complete_handover(swarm, "a", is_permanent=False)
        outboxes = swarm.devices["b"].state.outboxes
        return sum(outboxes[channel].count_open_shares() for channel in channels & outboxes.keys())

    assert count_transferred_shares(6) <= 2 * count_transferred_shares(1)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_an_audit_reports_no_mismatch_while_every_holder_of_a_join_is_stopped(mixing):
    swarm = create_swarm("a", mixing=mixing)
    add_peer(swarm, "phone", is_dial_only=True, weight=100.0)
    suspend_peer(swarm, "phone")
    for previous, name in ("ab", "bc"):
        add_peer(swarm, name, seeds=[previous])
        swarm.run_rounds(20)
        swarm.devices[previous].stop()
    assert compute_audit([build_ledger_report(swarm.devices["c"].state)]).mismatches == ()


@pytest.mark.xfail(reason="W44", strict=True, raises=AssertionError)
def test_an_audit_reports_no_mismatch_if_a_peer_stops_as_soon_as_it_has_passed_weight_on():
    swarm = create_swarm("a", mixing="pairs")
    add_peer(swarm, "phone", is_dial_only=True, weight=100.0)
    suspend_peer(swarm, "phone")
    add_peer(swarm, "b", seeds=["a"])
    state = swarm.devices["b"].state
    for _ in range(10_000):
        if state.holding.weight <= 2 * state.joined_weight:
            swarm.run_rounds(0.001)
    swarm.devices["a"].stop()
    swarm.run_rounds(3)
    assert compute_audit([build_ledger_report(state)]).mismatches == ()


@pytest.mark.xfail(reason="W43", strict=True, raises=AssertionError)
@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_partition_that_missed_a_longer_period_does_not_move_the_swarm_round(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.network.set_partition(list("cd"))
    settings = replace(swarm.config.settings, round_period_s=10 * swarm.period_s)
    for name in "ab":
        swarm.devices[name].call(lambda core, now: core.apply_settings(settings, 2, now))
    swarm.run_rounds(100)
    initial_index = swarm.devices["a"].get_status().swarm_round_index
    swarm.network.heal()
    swarm.run_rounds(20)
    for name in "cd":
        swarm.devices[name].call(lambda core, now: core.apply_settings(settings, 2, now))
    swarm.run_rounds(280)
    assert swarm.devices["a"].get_status().swarm_round_index - initial_index <= 31


@pytest.mark.parametrize("has_returned", [False, True])
@pytest.mark.parametrize("fault", ["stop", "offline"])
def test_an_update_is_not_published_while_a_stopped_owner_of_another_group_holds_part_of_it(fault, has_returned):
    swarm = create_swarm("abcdefgh", stripe_count=1, group_size=4, upload_mode="plain")
    swarm.run_rounds(6)
    name = find_non_owner(swarm)
    device = swarm.devices[name]
    (owner,) = (each for each in list_owners(swarm) if find_coordinator(swarm, each) != find_coordinator(swarm, name))
    receipt = submit_update(swarm, name, 8.0)
    swarm.run_rounds(1)
    swarm.devices[owner].stop() if fault == "stop" else swarm.network.set_offline(owner, True)
    for _ in range(30):
        swarm.run_rounds(0.5)
        assert not is_published(device, receipt) or get_value(swarm, name) > 1.9
    later = submit_update(swarm, name, 0.0)
    wait_until(swarm, lambda: is_published(device, later), max_rounds=3)
    if has_returned:
        swarm.devices[owner].start() if fault == "stop" else swarm.network.heal()
    wait_until(swarm, lambda: is_published(device, receipt), max_rounds=25)
    assert get_value(swarm, name) > 1.9


@pytest.mark.xfail(reason="W2", strict=True, raises=AssertionError)
def test_an_update_is_not_published_in_a_swarm_that_lacks_all_weight_that_has_it():
    swarm = create_swarm("a")
    swarm.add_host("new", ["a"])
    phone = add_peer(swarm, "phone", seeds=["a", "new"], is_dial_only=True)
    receipt = submit_update(swarm, "phone", 2.0)
    wait_until(swarm, lambda: is_published(phone, receipt))
    complete_handover(swarm, "phone", is_permanent=False)
    swarm.devices["a"].stop()
    add_peer(swarm, "new")
    phone.start()
    swarm.run_rounds(20)
    assert not is_published(phone, receipt) or get_value(swarm, "phone") > 1.1


@pytest.mark.xfail(reason="W2", strict=True, raises=AssertionError)
def test_an_update_is_not_published_with_a_returned_seed_that_has_never_had_it():
    swarm = create_swarm("ab")
    phone = add_peer(swarm, "phone", is_dial_only=True)
    swarm.run_rounds(5)
    swarm.devices["b"].stop()
    swarm.run_rounds(5)
    receipt = submit_update(swarm, "phone", 2.0)
    complete_handover(swarm, "phone", is_permanent=False)
    swarm.devices["a"].stop()
    swarm.devices["b"].start()
    phone.start()
    swarm.run_rounds(20)
    assert not is_published(phone, receipt) or get_value(swarm, "phone") > 1.1
