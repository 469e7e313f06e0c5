"""An idle peer sends renewals in place of reports."""

import pytest

from pushsum.errors import ProtocolError
from pushsum.roster.renewals import ReportLog
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.reports import NeighborReport, Renewal
from tests.protocol.support import assert_converges_to, create_swarm, submit_update, sum_counter


def test_the_reports_of_an_idle_peer_with_8_stripes_take_under_2_kb_a_round():
    swarm, sizes = create_swarm("abcdefgh", stripe_count=8, marker_count=16), []
    # The swarm is idle once the founder has spread its stripes.
    for _ in range(10):
        transfer_count = sum_counter(swarm, "accounts_transferred")
        swarm.run_rounds(10)
        if sum_counter(swarm, "accounts_transferred") == transfer_count:
            break

    def record_size(socket, message, size):
        if isinstance(message, NeighborReport | Renewal):
            sizes.append(sum(map(len, MESSAGE_SERIALIZER.encode(message))))

    swarm.network.on_send = record_size
    swarm.run_rounds(50)
    assert sum(sizes) / 8 / 50 < 2000
    assert all(each.get_estimate().is_current for each in swarm.devices.values())
    submit_update(swarm, "a", 8.0)
    assert_converges_to(swarm, 2.0)


def test_a_peer_that_has_missed_a_report_asks_for_a_complete_one():
    swarm, sent = create_swarm("ab"), []
    swarm.run_rounds(10)

    def drop_first_report(sender, receiver, message):
        if isinstance(message, NeighborReport) and sender == "a":
            sent.append(swarm.scheduler.now)
            return message if len(sent) > 1 else None
        return message

    swarm.network.intercept = drop_first_report
    assert swarm.run_rounds(60, lambda: len(sent) > 1)
    assert sent[1] - sent[0] < 3 * swarm.period_s


@pytest.mark.parametrize("data", [b"x", bytes(21), bytes(33)], ids=["no header", "partial row", "unknown stripe"])
def test_a_malformed_renewal_is_refused(data):
    with pytest.raises(ProtocolError):
        ReportLog(last=NeighborReport(0.0, False, None, 0.0, 0, (), None)).decode_renewal(Renewal(data))
