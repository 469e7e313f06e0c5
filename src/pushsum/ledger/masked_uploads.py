"""The transitions of a masked upload, which its owner can credit only as part of a batch's sum.

    member:  pending --commit--> outbox --summed--> forgotten
                                        --refused--> pending
    owner:   all uploads of a batch, in memory --one record--> sum

Each stripe has an upload channel of its own, with at most one share in its outbox, so an open batch delays no other
share. The owner's cursor is the last number that it has summed. A refusal needs no record on the owner's disk: the
masked bytes are sent once, so an upload that is neither summed nor in an open batch can never be summed.

A leaver seals an upload that is in doubt. Its successor gets the key from the owner, and only with a refusal.
"""

from dataclasses import replace

from pushsum.codec.masking import apply_keystream
from pushsum.ledger import records
from pushsum.ledger.ledger import Ledger
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.share_transitions import append_share
from pushsum.ledger.shares import Channel, CodedBlock, MassShare, Outbox, Share, read_block
from pushsum.ledger.state import PeerState

# The sender of an upload channel is the member's incarnation plus this multiple of (stripe index + 1).
_STRIPE_OFFSET = 1 << 64


def build_upload_channel(member_incarnation: int, owner_incarnation: int, stripe_index: int) -> Channel:
    return member_incarnation + (stripe_index + 1) * _STRIPE_OFFSET, owner_incarnation


def is_upload_channel(channel: Channel) -> bool:
    return channel[0] >= _STRIPE_OFFSET


def reverse_channel(channel: Channel) -> Channel:
    """Return the channel to the member whose cursor is the last number of the upload channel that was refunded."""
    multiple, member_incarnation = divmod(channel[0], _STRIPE_OFFSET)
    return channel[1] - multiple * _STRIPE_OFFSET, member_incarnation


def get_cursor(ledger: Ledger, channel: Channel) -> int | None:
    """Return None if this disk does not answer for the channel's receiver."""
    inbox = ledger.inboxes.get(channel[1])
    return None if inbox is None else inbox.cursors.get(channel[0], 0)


def commit_upload(state: PeerState, record: records.UploadCommitted) -> None:
    stripe, values, scale = read_block(record.share.block, state.stripes)
    state.holding.add_pending(stripe, values, -scale)
    append_share(state, record.receiver, record.share, (stripe.index + 1) * _STRIPE_OFFSET)
    channel = build_upload_channel(state.ledger.head.incarnation, record.receiver.incarnation, stripe.index)
    state.outboxes[channel].sealing_key = record.sealing_key


def toggle_seal(number: int, share: Share, sealing_key: bytes) -> Share:
    """Encrypt or decrypt the data of a masked upload."""
    if isinstance(share, MassShare) and isinstance(block := share.block, CodedBlock):
        return replace(share, block=replace(block, data=apply_keystream(block.data, sealing_key, number)))
    return share


def seal_outbox(outbox: Outbox) -> Outbox:
    """Return `outbox`, which must not be archived, as a successor may see it."""
    if not outbox.sealing_key:
        return outbox
    return replace(outbox, shares=_toggle_seals(outbox, outbox.sealing_key), sealing_key=b"")


def unseal_upload(state: PeerState, record: records.UploadUnsealed) -> None:
    outbox = state.outboxes[record.channel]
    shares = _toggle_seals(outbox, record.sealing_key)
    for share in shares:
        if isinstance(share, MassShare):
            read_block(share.block, state.stripes)
    outbox.shares, outbox.sealing_key = shares, record.sealing_key


def sum_batch(state: PeerState, record: records.BatchSummed) -> None:
    ledger = state.ledger
    state.holding.add_to_sum(*read_block(record.block, state.stripes))
    ledger.inboxes[ledger.head.incarnation].cursors.update(record.numbers)
    ledger.head.sequence += SHARE_INCREMENT


def refund_upload(state: PeerState, record: records.UploadRefunded) -> None:
    outbox, (sender, receiver) = state.outboxes[record.channel], reverse_channel(record.channel)
    if isinstance(share := outbox.shares[record.number - outbox.first_number], MassShare):
        stripe, values, scale = read_block(share.block, state.stripes)
        state.holding.add_pending(stripe, values, -scale if record.is_reversal else scale)
        state.holding.private_stripe_bits |= 1 << stripe.index
    state.ledger.inboxes[receiver].cursors[sender] = record.number - record.is_reversal
    state.ledger.head.sequence += SHARE_INCREMENT


def _toggle_seals(outbox: Outbox, sealing_key: bytes) -> list[Share]:
    return [toggle_seal(number, share, sealing_key) for number, share in enumerate(outbox.shares, outbox.first_number)]
