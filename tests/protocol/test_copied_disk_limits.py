"""The cases in which a copied or lost disk still changes the average or the audit."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    wait_until,
)
from tests.protocol.test_suspend_channels import create_swarm_with_sum
from tests.storage.support import audit_disks


def audit_swarm(swarm):
    swarm.run_rounds(30)
    return audit_disks([device.disk for device in swarm.devices.values()])


def get_mean_estimate(swarm):
    swarm.run_rounds(30)
    return swarm.devices["b"].get_estimate().tensors["w"].mean()


def create_undetected_restore():
    """Return a swarm of weight 3 at w = 2, in which the restored "a" has met only "d"."""
    swarm = create_swarm("ab")
    submit_update(swarm, "a", 3.0)
    backup = swarm.take_backup("a")
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.set_partition("b")
    swarm.restore_backup(backup, "a").start()
    add_peer(swarm, "d")
    swarm.run_rounds(8)
    return swarm


@pytest.mark.xfail(reason="L3", strict=True)
def test_a_copy_that_is_destroyed_before_it_pays_leaves_no_surplus():
    swarm = create_undetected_restore()
    complete_handover(swarm, "a", is_permanent=False)
    swarm.destroy_disk("a")
    swarm.network.heal()
    assert audit_swarm(swarm).live_weight == 3


def test_a_debt_is_exact_in_mass_after_six_restarts_among_peers_that_know_of_no_fork():
    swarm = create_undetected_restore()
    for _ in range(6):
        restart_peer(swarm, "a")
        swarm.run_rounds(5)
    swarm.network.heal()
    assert get_mean_estimate(swarm) == pytest.approx(2, rel=1e-3)


@pytest.mark.xfail(reason="L3", strict=True)
def test_an_update_that_is_submitted_again_after_a_restore_applies_once():
    swarm = create_swarm("abc")
    backup = swarm.take_backup("a")
    receipt = submit_update(swarm, "a", 3.0)
    swarm.run_rounds(5)
    device = swarm.restore_backup(backup, "a")
    device.start()
    device.submit_update(device.history.client.updates[receipt.update_id], receipt.update_id)
    assert get_mean_estimate(swarm) == pytest.approx(2, rel=1e-3)


@pytest.mark.parametrize("is_published", [True, pytest.param(False, marks=pytest.mark.xfail(reason="L3", strict=True))])
def test_the_debt_of_a_copy_that_leaves_after_a_confirmed_restart_is_exact(is_published):
    swarm = create_swarm("abcd")
    submit_update(swarm, "a", 4.0)
    swarm.run_rounds(5 * is_published)
    backup = swarm.take_backup("a")
    swarm.network.set_partition("ab")
    swarm.run_rounds(10)
    complete_handover(swarm, "a", is_permanent=False)
    swarm.network.heal()
    swarm.network.set_partition("b")
    copy = swarm.restore_backup(backup, "a")
    copy.start()
    submit_update(swarm, "c", 12.0)
    swarm.run_rounds(10)
    assert copy.state.ledger.head.is_confirmed and not copy.state.ledger.rollback_count
    complete_handover(swarm, "a", is_permanent=True)
    swarm.network.heal()
    assert get_mean_estimate(swarm) == pytest.approx(5, rel=1e-3)


def create_confirmed_restore():
    """Return a swarm at w = 2, and the copy of an owner with a sum, which all members but one have confirmed."""
    swarm, owner, (witness, *others) = create_swarm_with_sum("abcd")
    backup = swarm.take_backup(owner)
    for name in others:
        swarm.devices[name].stop()
    swarm.run_rounds(5)
    complete_handover(swarm, owner, is_permanent=False)
    swarm.network.set_partition([witness])
    copy = swarm.restore_backup(backup, owner)
    for name in (*others, owner):
        swarm.devices[name].start()
    swarm.run_rounds(10)
    assert copy.state.ledger.head.is_confirmed and not copy.state.ledger.rollback_count
    return swarm, copy


def test_the_debt_of_a_confirmed_copy_that_leaves_includes_its_sums():
    swarm, copy = create_confirmed_restore()
    complete_handover(swarm, copy.name, is_permanent=True)
    swarm.network.heal()
    swarm.run_rounds(30)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("restart_count", [3, pytest.param(6, marks=pytest.mark.xfail(reason="L3", strict=True))])
def test_the_debt_of_a_confirmed_copy_is_exact_after_restarts(restart_count):
    swarm, copy = create_confirmed_restore()
    for _ in range(restart_count):
        restart_peer(swarm, copy.name)
        swarm.run_rounds(5)
    swarm.network.heal()
    swarm.run_rounds(30)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize(
    "is_published", [True, pytest.param(False, marks=pytest.mark.xfail(reason="L117", strict=True))]
)
def test_an_update_between_the_backups_of_all_peers_counts_whole_after_their_restore(is_published):
    swarm = create_swarm("abcd", stripe_count=4, workload=FixedWorkload({"w": np.ones(32)}))
    backups = {name: swarm.take_backup(name) for name in "abc"}
    swarm.submit_update("a", {"w": np.full(32, 4.0)})
    wait_until(swarm, lambda: any(each.max() > 1 for each in swarm.devices["d"].state.holding.sums.values()))
    if is_published:
        assert_converges_to(swarm, 2.0)
    backups["d"] = swarm.take_backup("d")
    for copy in [swarm.restore_backup(backup, name) for name, backup in backups.items()]:
        copy.start()
    swarm.run_rounds(30)
    assert_converges_to(swarm, 2.0)


@pytest.mark.xfail(reason="L6", strict=True)
def test_a_join_whose_every_record_is_destroyed_counts_as_departed():
    swarm = create_swarm("ab")
    swarm.network.set_partition("b")
    add_peer(swarm, "c")
    swarm.run_rounds(3)
    for name in "ac":
        swarm.destroy_disk(name)
    assert audit_swarm(swarm).departed_weight == 2


def test_peers_that_a_restore_has_left_little_weight_do_not_magnify_an_update():
    swarm = create_swarm("abc")
    backup = swarm.take_backup("a")
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
    add_peer(swarm, "light", weight=0.02)
    swarm.run_rounds(5)
    swarm.restore_backup(backup, "a")
    for name in "abc":
        swarm.devices[name].start()
    swarm.run_rounds(10)
    assert 0 < sum(device.get_status().weight for device in swarm.devices.values()) < 0.1
    submit_update(swarm, "b", 3.02)
    swarm.run_rounds(60)
    for device in swarm.devices.values():
        estimate = device.get_estimate()
        assert estimate.is_current and estimate.tensors["w"] == pytest.approx(2, rel=0.02)
