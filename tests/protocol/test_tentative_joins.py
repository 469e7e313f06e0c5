"""A join that counts tentatively stays in the divisor of the updates, whatever happens to its sum."""

import numpy as np
import pytest

from pushsum.base.weights import to_units
from tests.protocol.faults import get_counters, get_value, record_messages, set_owner
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    get_node,
    submit_update,
    wait_until,
)


def test_a_longer_entry_of_the_original_does_not_void_the_join_of_a_copy():
    swarm = create_swarm("ab", stripe_count=1)
    swarm.add_host("x", ["a"])
    swarm.add_host("copy", ["a"])
    swarm.network.set_offline("x", True)
    add_peer(swarm, "x", weight=8.0)
    submit_update(swarm, "x", 1.0)
    swarm.restore_backup(swarm.take_backup("x"), "copy").start()
    submit_update(swarm, "x", 1.0)
    assert_converges_to(swarm, 1.8, ["a", "b", "copy"])
    weight_units = swarm.devices["a"].state.replica.get_weight_units(0)
    swarm.network.set_offline("x", False)
    assert not swarm.run_rounds(30, lambda: swarm.devices["a"].state.replica.get_weight_units(0) != weight_units)
    assert_converges_to(swarm, 2.6)


def wait_for_upload_of_join(swarm, name):
    log = swarm.devices[name].state.replica.logs
    wait_until(swarm, lambda: any(each.slots for each in log[0].entries))


@pytest.mark.parametrize("weight", [1.0, 20.0])
@pytest.mark.parametrize("is_uninstalled", [False, True])
def test_the_updates_keep_their_divisor_when_a_returning_owner_voids_the_join_of_an_author(is_uninstalled, weight):
    swarm = create_swarm("abc", stripe_count=1)
    set_owner(swarm, "a")
    for name in "xy":
        swarm.add_host(name, ["b"])
    record_messages(swarm, lambda sender, receiver, phase: phase == "upload" and sender in "xy")
    add_peer(swarm, "x")
    add_peer(swarm, "y", weight=weight)
    wait_for_upload_of_join(swarm, "x")
    wait_for_upload_of_join(swarm, "y")
    # The owner alone gets a block with the join of "x", and both joins are then retried in one sum.
    accounts = swarm.devices["a"].state.replica.accounts
    weight_units = accounts[0].total.weight_units
    swarm.devices["y"].stop()
    record_messages(swarm, lambda sender, receiver, phase: phase == "block")
    wait_until(swarm, lambda: accounts[0].total.weight_units > weight_units, 30)
    swarm.devices["a"].stop()
    swarm.network.intercept = None
    swarm.devices["y"].start()
    assert_converges_to(swarm, 1.0)
    submit_update(swarm, "y", (4 + weight) / weight)
    assert_converges_to(swarm, 2.0)
    swarm.destroy_disk("y") if is_uninstalled else swarm.devices["y"].stop()
    swarm.devices["a"].start()
    accounts = swarm.devices["b"].state.replica.accounts
    wait_until(swarm, lambda: accounts[0].total.weight_units == weight_units * 4 // 3, 20)
    assert get_value(swarm, "b") == pytest.approx(2.0, rel=1e-3)
    if not is_uninstalled:
        swarm.devices["y"].start()
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("slowdown", [1.0, 10.0])
def test_in_pairs_the_updates_keep_their_divisor_when_parts_of_the_joins_void_their_retries(slowdown):
    swarm = create_swarm("ab", stripe_count=1, mixing="pairs", workload=FixedWorkload({"w": np.zeros(8)}))
    set_owner(swarm, "a")
    for index, name in enumerate("uvwxyz"):
        add_peer(swarm, name, 1e-9 * (1 + index), weight=10.0, slowdown=slowdown if name == "z" else 1.0)
    wait_until(swarm, lambda: get_counters(swarm, "a")["shares_received"] > 1 and has_partial_share(swarm, "a"))
    swarm.network.set_partition("a")
    swarm.run_rounds(25)
    receipts = {name: swarm.submit_update(name, {"w": np.ones(8)}) for name in "uvwxyz"}
    swarm.run_rounds(25)
    assert all(swarm.devices[name].get_receipt(each.update_id).is_final for name, each in receipts.items())
    assert get_value(swarm, "b") == pytest.approx(60 / 62, rel=1e-3)
    for name in receipts:
        swarm.devices[name].stop()
    swarm.network.heal()
    swarm.run_rounds(15)
    assert swarm.devices["b"].state.replica.get_weight_units(0) < to_units(60.0)
    assert [get_value(swarm, name) for name in "ab"] == pytest.approx([60 / 62] * 2, rel=1e-3)


def has_partial_share(swarm, name):
    participations = get_node(swarm, name).engine._mixer._exchanges.participations
    return any(each.share.measure_shortfall() > 0.1 for each in participations.values())
