"""A leaver's records fit the limits of a frame and of a header, however many it has inherited."""

import numpy as np
import pytest

from pushsum.ledger.shares import Inbox, MassShare, RawBlock, ShareKind
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.wire import messages
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update
from tests.protocol.test_retention import pause_running_peers

pytestmark = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def create_limited_swarm(monkeypatch, names, mixing):
    """Return a swarm whose frame limit, which every message must meet, is scaled down like its model."""
    monkeypatch.setattr(messages, "MAX_SCALAR_MESSAGE_SIZE_BYTES", 2**15)
    swarm = create_swarm(names, size=2000, mixing=mixing)

    def check_size(sender, receiver, message):
        assert sum(map(len, messages.MESSAGE_SERIALIZER.encode(message))) <= messages.get_max_message_size(swarm.schema)
        return message

    swarm.network.intercept = check_size
    return swarm


def test_the_successor_of_several_unconfirmed_leavers_can_leave(monkeypatch, mixing):
    swarm = create_limited_swarm(monkeypatch, "abcdef", mixing)
    for name in "bcdef":
        swarm.network.set_offline(name, True)
    for _ in range(5):
        for name in "bcdef":
            restart_peer(swarm, name)
            submit_update(swarm, name, 0.24)
    for name in "bcdef":
        swarm.network.set_offline(name, False)
    assert_converges_to(swarm, 2.0)
    for name in "bcdef":
        complete_handover(swarm, name, is_permanent=True)
    add_peer(swarm, "z", 2.0)
    assert_converges_to(swarm, 2.0)
    complete_handover(swarm, "a", is_permanent=True)
    assert check_audit(swarm).live_weight == 7


def test_an_outbox_that_exceeds_a_frame_reaches_its_receiver_through_a_successor(monkeypatch, mixing):
    swarm = create_limited_swarm(monkeypatch, "abc", mixing)
    state = swarm.devices["c"].state
    share = MassShare(ShareKind.RETURN, RawBlock(1, 1e-3, np.zeros(state.stripes[1].size)))
    share.block.values[0] = 1
    swarm.devices["c"].stop()
    for _ in range(60):
        swarm.devices["a"].call(lambda core, now: core._protocol.transfers.commit(state.own_contact, share))
    complete_handover(swarm, "a", is_permanent=True)
    swarm.devices["c"].start()
    assert_converges_to(swarm, 1.0)


def test_inboxes_that_exceed_one_header_pass_to_a_successor(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    leaver, successor = (swarm.devices[name].state.ledger for name in "ab")
    inboxes = {key: Inbox(leaver.peer_id, 0.0, dict.fromkeys(range(2**62, 2**62 + 20_000), 1)) for key in range(1, 11)}
    leaver.inboxes |= inboxes
    swarm.devices["a"].history.current.obligations.inboxes |= {key: {None: leaver.peer_id} for key in inboxes}
    swarm.devices["a"]._store._write_snapshot(swarm.devices["a"].state)
    complete_handover(swarm, "a", is_permanent=True)
    assert all(successor.inboxes[key].cursors == inbox.cursors for key, inbox in inboxes.items())


def test_records_neither_grow_nor_become_younger_with_each_leave(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    restart_peer(swarm, "a")
    for leaver, joiner in zip("abcd", "cdef", strict=True):
        swarm.run_rounds(5)
        complete_handover(swarm, leaver, is_permanent=True)
        add_peer(swarm, joiner, seeds=list(swarm.devices))
        pause_running_peers(swarm, 10)
    ledger = swarm.devices["e"].state.ledger
    assert (ledger.liabilities, max(len(inbox.former_holders) for inbox in ledger.inboxes.values())) == ({}, 1)
