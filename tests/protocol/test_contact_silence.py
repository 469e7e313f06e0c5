"""The silence in a ledger report, from which an audit decides whether a departure is final."""

import pytest

from tests.protocol.support import create_swarm, restart_peer


@pytest.mark.parametrize("is_restarted", [False, True])
def test_silence_counts_from_the_last_message_in_an_idle_swarm(is_restarted):
    swarm = create_swarm("ab")
    swarm.run_rounds(50)
    swarm.devices["b"].stop()
    if is_restarted:
        restart_peer(swarm, "a")
    swarm.run_rounds(5)
    (contact,) = swarm.devices["a"].call(lambda core, now: core.get_ledger_report(now)).contacts
    assert 4 <= contact.silence_s / swarm.period_s <= 7
