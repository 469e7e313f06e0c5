"""A malformed message of an upgrade closes its connection, and changes nothing."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts.sums import Lane
from pushsum.serialization import Serializer
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, RawBlock
from pushsum.upgrade.state import Inheritance, OpenShare, create_entry_id
from pushsum.wire.messages.upgrade import CursorNotice, NoticeList, NoticeRequest, UpgradeHandover, WeightNotice
from tests.upgrade.support import UpgradedSwarm, load_fixture

SHARE = OpenShare(create_entry_id(5, 1), 0, Lane.MODEL, 0, 1)
SIZE = 198


def create_handover(share, block=None):
    blob = b"".join(BLOCKS_SERIALIZER.encode((block or RawBlock(0, 1.0, np.ones(SIZE)),)))
    return UpgradeHandover(1, b"".join(Serializer(Inheritance).encode(Inheritance(share))), blob)


MESSAGES = {
    "short digests": NoticeRequest(b"12345678"),
    "negative time": NoticeList(weights={1: WeightNotice(-1, 0, 0)}),
    "long key": NoticeList(cursors={(1, 2): CursorNotice(1, 0, bytes(33))}),
    "no inheritance": UpgradeHandover(1, b"garbage", b""),
    "lane of steps": create_handover(replace(SHARE, lane=Lane.STEP)),
    "other generation": create_handover(replace(SHARE, generation_number=3)),
    "sealed without a channel": create_handover(replace(SHARE, is_sealed=True)),
    "no blocks": replace(create_handover(SHARE), blob=b"garbage"),
    "short block": create_handover(SHARE, RawBlock(0, 1.0, np.ones(3))),
    "huge scale": create_handover(SHARE, RawBlock(0, 1e308, np.full(SIZE, 1e10))),
}


@pytest.mark.parametrize("name", MESSAGES)
def test_a_malformed_message_closes_its_connection(name):
    disks, expected = load_fixture("1d0bd08-groups-suspended")
    swarm = UpgradedSwarm()
    swarm.start_peers(disks)
    swarm.run_rounds(10)
    connections, receiver = swarm.devices["a"].node.core.node.overlay.connections, swarm.devices["b"]
    connection = connections.get_by_peer_id(receiver.state.replica.peer_id)
    notices = dict(receiver.state.upgrade.weights), dict(receiver.state.upgrade.cursors)
    swarm.devices["a"].call(lambda core, now: connections.send(connection, MESSAGES[name]))
    swarm.run_rounds(0.1)
    assert connections.get(connection.connection_id) is None
    assert (receiver.state.upgrade.weights, receiver.state.upgrade.cursors) == notices
    assert not receiver.state.upgrade.shares
    swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"], stable_rounds=1)
