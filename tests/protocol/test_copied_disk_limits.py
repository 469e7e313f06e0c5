"""The cases in which a copied or lost disk still changes the average or the audit."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer, create_swarm, restart_peer, submit_update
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


@pytest.mark.xfail(reason="L3", strict=True)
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


@pytest.mark.xfail(reason="L6", strict=True)
def test_a_join_whose_every_record_is_destroyed_counts_as_departed():
    swarm = create_swarm("ab")
    swarm.network.set_partition("b")
    add_peer(swarm, "c")
    swarm.run_rounds(3)
    for name in "ac":
        swarm.destroy_disk(name)
    assert audit_swarm(swarm).departed_weight == 2
