"""A leaver's inbox moves with each suspend only for the departure timeout."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import assert_converges_to, create_swarm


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
