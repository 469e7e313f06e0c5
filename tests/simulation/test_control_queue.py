"""Control messages wait for the link, as on real connections."""

import random
from unittest.mock import Mock

import pytest

from pushsum.network.shaping import DEFAULT_PIECE_DURATION_S
from pushsum.overlay.effects import Dial
from pushsum.testing.simulator.network import Host, LinkModel, Network, format_address
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.wire.messages import MESSAGE_SERIALIZER, RouteRequest

MESSAGE = RouteRequest(1)
# One message a second.
BYTES_PER_S = sum(map(len, MESSAGE_SERIALIZER.encode(MESSAGE)))


def measure_arrival_times(pairs, transfer_count=0):
    """Send one message for each (sender, receiver), while host "a" has `transfer_count` uploads of model data."""
    scheduler, times = Scheduler(), []
    network = Network(scheduler, random.Random(0), LinkModel(BYTES_PER_S, 0.0, 1.0), lambda message: [])
    network.hosts = {name: Host(name, BYTES_PER_S, listener=Mock()) for name in "abc"}
    network.hosts["a"].upload_count = transfer_count
    for sender, receiver in pairs:
        network.hosts[receiver].listener.handle_message = lambda socket, message: times.append(scheduler.now)
        network.send(network.dial(Mock(), network.hosts[sender], Dial(1, format_address(receiver), False)), MESSAGE)
    scheduler.run_for(100)
    return times


@pytest.mark.parametrize(
    ("pairs", "expected_times"), [(["ab", "ac"], [1, 2]), (["ba", "ca"], [1, 2]), (["ab", "ba"], [1, 1])]
)
def test_control_messages_queue_in_each_direction_of_a_link(pairs, expected_times):
    assert measure_arrival_times(pairs) == pytest.approx(expected_times)


def test_a_control_message_shares_the_link_with_transfers_on_other_connections():
    assert measure_arrival_times(["ab"], transfer_count=3) == pytest.approx([4 + 3 * DEFAULT_PIECE_DURATION_S])
