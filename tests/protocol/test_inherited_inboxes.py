"""A leaver's inbox moves with each suspend only for the departure timeout."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.transfer import fork_detector
from tests.protocol.support import assert_converges_to, create_swarm, get_protocol, restart_peer


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_suspends_stop_passing_on_an_inherited_inbox(mixing):
    swarm = create_swarm("abcd", mixing=mixing, round_period_s=1.0, departure_timeout_s=40.0)
    complete_handover(swarm, "d", is_permanent=True)
    for name in "abc" * 8:
        swarm.run_rounds(5)
        complete_handover(swarm, name, is_permanent=False)
        swarm.devices[name].start()
    ledgers = [swarm.devices[name].state.ledger for name in "abc"]
    assert sum(bool(inbox.former_holders) for ledger in ledgers for inbox in ledger.inboxes.values()) < 8
    assert_converges_to(swarm, 1.0)


def test_the_search_for_forks_is_linear_in_the_liabilities_of_one_peer(monkeypatch):
    swarm, comparisons = create_swarm("ab"), []
    for _ in range(6):
        restart_peer(swarm, "b")
        complete_handover(swarm, "b", is_permanent=False)
        swarm.devices["b"].start()
        swarm.run_rounds(3)
    assert len(swarm.devices["a"].state.ledger.liabilities) == 6
    monkeypatch.setattr(fork_detector, "_loses_fork", lambda *arguments: comparisons.append(arguments))
    get_protocol(swarm, "a").forks.list_local_evidence()
    assert len(comparisons) <= 3 * 6
