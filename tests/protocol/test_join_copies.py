"""The running peers know the joins that their weight stems from."""

import pytest

from pushsum.ledger.audit import build_ledger_report, compute_audit
from tests.protocol.support import add_peer, create_swarm, wait_until


def suspend_peer(swarm, name):
    swarm.run_rounds(10)
    swarm.devices[name].hand_over(100, is_permanent=False)
    wait_until(swarm, lambda: swarm.devices[name].node is None)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_the_running_peers_balance_after_every_holder_of_a_join_has_suspended(mixing):
    swarm = create_swarm("a", mixing=mixing)
    add_peer(swarm, "phone", is_dial_only=True)
    suspend_peer(swarm, "phone")
    for previous, name in ("ab", "bc"):
        add_peer(swarm, name, seeds=[previous])
        suspend_peer(swarm, previous)
    audit = compute_audit([build_ledger_report(swarm.devices["c"].state)])
    assert (audit.mismatches, audit.joined_weight, audit.departed_weight) == ((), 4, 0)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("seed", range(4))
def test_the_first_contact_continues_to_the_only_seed_that_runs(mixing, seed):
    names = "abcdefghijklmnop"
    swarm = create_swarm(names[-1], mixing=mixing, seed=seed)
    for name in names[:-1]:
        add_peer(swarm, name)
        swarm.devices[name].stop(is_power_lost=False)
    add_peer(swarm, "new", seeds=list(names))
    device = swarm.devices["new"]
    while device.node.core.is_making_first_contact:
        swarm.scheduler.run_for(0.01)
    assert device.get_status().join_copy_count == 1


def test_opening_waits_for_the_first_dial_to_a_saved_contact():
    swarm = create_swarm("ab")
    swarm.devices["b"].node.is_paused = True
    swarm.devices["a"].stop(is_power_lost=False)
    swarm.devices["a"].start()
    core = swarm.devices["a"].node.core
    assert not core.list_seed_failures()
    assert core.is_awaiting_seed
    wait_until(swarm, lambda: not core.is_awaiting_seed)
