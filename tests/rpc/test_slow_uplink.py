"""A callee measures its upload direction from its replies."""

import pytest

from pushsum.wire.messages.calls import CallRelease
from tests.rpc.simulated_network import Network

FAST_BITS_PER_S, SLOW_BITS_PER_S = 20e6, 256e3


class AsymmetricNetwork(Network):
    """What peer 0 sends has the rate `uplink_bits_per_s`."""

    uplink_bits_per_s = FAST_BITS_PER_S

    def _transmit_messages(self, peer):
        self._bits_per_s = self.uplink_bits_per_s if peer is self.peers[0] else FAST_BITS_PER_S
        super()._transmit_messages(peer)


def download_payloads(network, size_bytes):
    callee = network.peers[0]
    for caller in network.peers[1:]:
        call = caller.calls.start_call(callee.contact, b"request")
        network.run_until(lambda: callee.requests)
        callee.requests.pop().send_reply(b"reply", [network.rng.randbytes(size_bytes)])
        network.run_until(lambda call=call: call.is_finished)
        network.run_for(1)


@pytest.mark.parametrize("size_bytes", [40_000, 28_000])
def test_replies_on_a_slow_uplink_give_it_a_limit(size_bytes):
    network = AsymmetricNetwork()
    download_payloads(network, 500_000)
    network.run_for(40)
    network.uplink_bits_per_s = SLOW_BITS_PER_S
    for _ in range(2):
        download_payloads(network, size_bytes)
    assert network.peers[0].calls.upload_meter.limit is not None
    network.uplink_bits_per_s = FAST_BITS_PER_S
    download_payloads(network, size_bytes)
    assert network.peers[0].calls.upload_meter.limit is None


def test_a_fast_inline_reply_needs_no_report():
    network = AsymmetricNetwork()
    download_payloads(network, 28_000)
    assert not any(isinstance(each, CallRelease) for each in network.sent_messages)


def test_callers_on_slow_links_give_their_callee_no_limit():
    network = Network(bits_per_s=SLOW_BITS_PER_S)
    for _ in range(3):
        download_payloads(network, 28_000)
    assert any(isinstance(each, CallRelease) for each in network.sent_messages)
    assert network.peers[0].calls.upload_meter.limit is None
