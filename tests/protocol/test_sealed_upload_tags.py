from dataclasses import replace

import pytest

from pushsum.codec.masking import apply_keystream
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import Acknowledgment, MaskedUpload
from tests.protocol.support import wait_until
from tests.protocol.test_masked_uploads import create_masked_swarm, record_messages, update_until


def seal_without_tag(number, share, sealing_key):
    return replace(share, block=replace(share.block, data=apply_keystream(share.block.data, sealing_key, number)))


@pytest.mark.parametrize("is_old_inbox", [False, True])
@pytest.mark.usefixtures("without_sum_recovery")
def test_an_upload_without_a_tag_is_unsealed_only_for_the_inbox_of_an_earlier_release(monkeypatch, is_old_inbox):
    monkeypatch.setattr("pushsum.ledger.masked_uploads.seal_share", seal_without_tag)
    if is_old_inbox:
        monkeypatch.setattr("pushsum.node.protocol_node.generate_inbox_key", lambda _: 10**39 + 2**128 - 1)
    swarm, owner, members = create_masked_swarm()
    sent = update_until(swarm, MaskedUpload, is_lost=True)
    swarm.devices[owner].stop()
    leaver = next(sender for sender, _, message in sent if isinstance(message, MaskedUpload))
    sent = record_messages(swarm)
    wait_for_convergence(swarm, members)
    complete_handover(swarm, leaver, is_permanent=True)
    errors = []
    monkeypatch.setattr("pushsum.overlay.connections.Connections.refuse", lambda *args: errors.append(str(args[-1])))
    swarm.devices[owner].start()
    wait_until(swarm, lambda: any(isinstance(each, Acknowledgment) and each.sealing_key for _, _, each in sent), 30)
    wait_until(swarm, lambda: errors or swarm.oracle.record_counts["UploadUnsealed"], 30)
    assert swarm.oracle.record_counts["UploadUnsealed"] == is_old_inbox
    assert errors == ([] if is_old_inbox else ["a sealed upload failed authentication: it has no tag"])
