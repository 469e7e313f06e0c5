"""A share whose receiver has been absent for the departure timeout causes no dials, and still settles."""

import pytest

from pushsum.wire.messages import LocateReply
from tests.ledger.support import create_contact, create_mass_share
from tests.ledger.test_transfers import RECEIVER, ROUND_PERIOD_S, Sender
from tests.protocol.support import create_swarm
from tests.protocol.test_successors import assert_weight_settles, commit_weight_and_stop


def count_dials(sender, round_count):
    sender.connections.connect.reset_mock()
    for _ in range(round_count):
        sender.advance_time(ROUND_PERIOD_S)
    return sender.connections.connect.call_count


def test_overdue_outboxes_share_one_probe_an_hour_until_a_neighbor_reports_a_receiver():
    sender = Sender().connect_to(create_contact(99))
    for incarnation in range(2, 12):
        sender.transfers.commit(create_contact(incarnation), create_mass_share(1))
    assert count_dials(sender, 200) > 100
    assert count_dials(sender, 720) == 2
    sender.transfers.handle_locate_reply(sender.connections[0], LocateReply({RECEIVER.incarnation: RECEIVER}))
    assert count_dials(sender, 1) == 1
    sender.connections.connect.assert_called_once_with(RECEIVER)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_share_settles_after_a_partition_that_outlasts_the_departure_timeout(mixing):
    swarm = create_swarm("abcd", mixing=mixing, departure_timeout_s=100)
    commit_weight_and_stop(swarm, "a", "c")
    swarm.network.set_partition("ab")
    swarm.devices["a"].start()
    swarm.run_rounds(60)
    swarm.network.heal()
    assert_weight_settles(swarm, 4)
