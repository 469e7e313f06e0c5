"""Suspended, stopped and partitioned peers must not distort the results of the running peers."""

from dataclasses import replace

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.faults import expect_failure, for_each_mixing, get_value, is_published, wait_for_phase
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    submit_update,
    wait_until,
)


def test_the_bytes_of_a_suspend_do_not_grow_with_recent_uninstalls():
    def count_suspend_bytes(uninstall_count):
        swarm = create_swarm("ab")
        for index in range(uninstall_count):
            device = add_peer(swarm, f"p{index}", is_dial_only=True)
            swarm.run_rounds(4)
            swarm.network.set_offline(device.name, True)
            submit_update(swarm, "a", 3.0)
            swarm.run_rounds(4)
            swarm.destroy_disk(device.name)
        swarm.run_rounds(10)
        host = swarm.network.hosts["a"]
        previous_counters = host.counters.copy()
        complete_handover(swarm, "a", is_permanent=False)
        sent = host.counters - previous_counters
        return sum(count for name, count in sent.items() if name.endswith("_bytes") and name != "control_bytes")

    assert count_suspend_bytes(6) <= 2 * count_suspend_bytes(1)


@for_each_mixing
@expect_failure("rounds that were counted in a former period move the round counter")
def test_a_partition_that_missed_a_longer_period_does_not_move_the_swarm_round(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.network.set_partition(list("cd"))
    settings = replace(swarm.config.settings, round_period_s=10 * swarm.period_s)
    for name in "ab":
        swarm.devices[name].call(lambda core, now: core.node.apply_settings(settings, 2))
    swarm.run_rounds(100)
    initial_index = swarm.devices["a"].get_status().swarm_round_index
    swarm.network.heal()
    swarm.run_rounds(20)
    for name in "cd":
        swarm.devices[name].call(lambda core, now: core.node.apply_settings(settings, 2))
    swarm.run_rounds(280)
    assert swarm.devices["a"].get_status().swarm_round_index - initial_index <= 31


@pytest.mark.parametrize("has_returned", [False, True])
@pytest.mark.parametrize("fault", ["stop", "offline"])
def test_a_wait_returns_the_whole_update_although_a_stopped_owner_has_settled_it(fault, has_returned):
    swarm = create_swarm("abcdefgh", stripe_count=1, upload_mode="plain")
    swarm.run_rounds(6)
    device = swarm.devices[name := find_non_owner(swarm)]
    receipt = submit_update(swarm, name, 8.0)
    owner, _ = wait_for_phase(swarm, "block", is_lost=True)
    swarm.devices[owner].stop() if fault == "stop" else swarm.network.set_offline(owner, True)
    for _ in range(30):
        swarm.run_rounds(0.5)
        assert not is_published(device, receipt) or get_value(swarm, name) > 1.99
    later = swarm.submit_zero_update(name)
    wait_until(swarm, lambda: is_published(device, later), max_rounds=3)
    if has_returned:
        swarm.devices[owner].start() if fault == "stop" else swarm.network.heal()
    assert is_published(device, receipt)
    assert_converges_to(swarm, 2.0, [each for each in swarm.devices if has_returned or each != owner])


def test_a_published_update_stays_when_its_author_returns_to_only_a_new_peer():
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
    assert is_published(phone, receipt)
    assert_converges_to(swarm, 1 + 2 / 3)


def test_a_published_update_stays_when_its_author_returns_to_a_seed_that_has_never_had_it():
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
    assert is_published(phone, receipt)
    assert_converges_to(swarm, 1 + 2 / 3)
