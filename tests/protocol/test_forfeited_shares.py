"""A share that a clone has credited reaches the original, although its sender no longer has it."""

import numpy as np
import pytest

from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import EMPTY_SHARE, MassShare, RawBlock, ShareKind
from pushsum.wire.messages import UploadOutcome
from tests.protocol.support import assert_converges_to, create_swarm, get_contact, submit_update, wait_until
from tests.protocol.test_masked_uploads import create_masked_swarm, update_until
from tests.protocol.test_retention import pause_running_peers
from tests.protocol.test_successors import assert_weight_settles, commit_weight_and_stop


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_the_shares_that_a_clone_acknowledged_reach_its_original_after_two_days(mixing):
    swarm = create_swarm("abcd", size=2000, mixing=mixing)
    state = swarm.devices["a"].state
    mass_share = MassShare(ShareKind.RETURN, RawBlock(1, 1.0, np.zeros(state.stripes[1].size)))
    mass_share.block.values[:500] = 1
    swarm.network.set_partition("ac")
    for share in (EMPTY_SHARE, mass_share):
        swarm.devices["d"].call(lambda core, now, each=share: core._protocol.transfers.commit(state.own_contact, each))
    # In pairs, a read merges the debit into the estimate whose digests the weight share carries.
    swarm.devices["d"].get_estimate()
    commit_weight_and_stop(swarm, "d", "a")
    swarm.add_host("z", "b")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 8.0)
    swarm.devices["d"].start()
    swarm.run_rounds(20)
    pause_running_peers(swarm, 2)
    assert all(channel.receiver != state.own_contact.incarnation for channel in swarm.devices["d"].state.outboxes)
    swarm.network.heal()
    assert_weight_settles(swarm, 4)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("day_count", [2, 29, 31])
def test_a_refund_by_a_clone_is_reversed_days_later(day_count):
    swarm, owner, members = create_masked_swarm()
    backup = swarm.take_backup(owner)
    update_until(swarm, UploadOutcome, is_lost=True)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    swarm.add_host("clone", members)
    swarm.restore_backup(backup, "clone").start()
    wait_until(swarm, lambda: swarm.oracle.record_counts["UploadRefunded"] == len(members))
    pause_running_peers(swarm, day_count)
    swarm.devices[owner].start()
    swarm.run_rounds(60)
    assert swarm.oracle.record_counts["UploadRefunded"] == 2 * len(members)
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_clone_that_is_destroyed_after_its_acknowledgment_blocks_no_channel(mixing):
    swarm = create_swarm("ab", mixing=mixing)
    receiver, sender = get_contact(swarm, "b", "a"), swarm.devices["b"]
    channel = Channel(sender.state.ledger.head.incarnation, receiver.incarnation)
    swarm.network.set_offline("a", True)
    sender.call(lambda core, now: core._protocol.transfers.commit(receiver, EMPTY_SHARE))
    swarm.add_host("z", "b")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    submit_update(swarm, "a", 2.0)
    swarm.run_rounds(10)
    swarm.destroy_disk("z")
    pause_running_peers(swarm, 2)
    assert channel not in sender.state.outboxes
    swarm.network.set_offline("a", False)
    submit_update(swarm, "b", 4.0)
    assert_converges_to(swarm, 4.0)
