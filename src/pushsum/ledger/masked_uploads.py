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

from pushsum.codec.key_agreement import KEY_SIZE_BYTES
from pushsum.codec.masking import apply_keystream, decrypt_authenticated, encrypt_authenticated
from pushsum.errors import ProtocolError
from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.ledger import Ledger
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.share_transitions import append_share
from pushsum.ledger.shares import CodedBlock, MassShare, Outbox, Share, ShareKind, read_block
from pushsum.ledger.state import PeerState

# Starts a sealed upload, unless pushsum 0.2 sealed it. The two formats use different keystreams, so an upload whose
# prefix is removed decrypts to random bytes.
_AUTHENTICATED_PREFIX = b"pushsum sealed 2"
# For a compensation channel whose key the owner has never sent. It has only parts of sums, which need no encryption.
PLACEHOLDER_SEALING_KEY = bytes(KEY_SIZE_BYTES)


def get_cursor(ledger: Ledger, channel: Channel) -> int | None:
    """Return the last number credited on `channel`, or None if `ledger` has no inbox for its receiver."""
    inbox = ledger.inboxes.get(channel.receiver)
    return None if inbox is None else inbox.cursors.get(channel.cursor_key, 0)


def is_private(share: Share) -> bool:
    """Return False if `share`, from an upload channel, is a compensation that reveals no masked upload."""
    return not (isinstance(share, MassShare) and share.kind is ShareKind.RETURN)


def commit_upload(state: PeerState, record: records.UploadCommitted) -> None:
    stripe, values, scale = read_block(record.share.block, state.stripes)
    state.holding.add_pending(stripe, values, -scale)
    if record.is_compensation and record.share.kind.has_update:
        state.holding.set_private_bit(stripe.index)
    channel = record.get_channel(state.ledger.head.incarnation)
    append_share(state, record.receiver, record.share, channel)
    state.outboxes[channel].sealing_key = record.sealing_key


def seal_share(number: int, share: Share, sealing_key: bytes) -> Share:
    """Return the masked upload `share` with its data encrypted, and its block and `number` authenticated."""
    if not (isinstance(share, MassShare) and isinstance(block := share.block, CodedBlock)):
        return share
    data = encrypt_authenticated(block.data, sealing_key, _encode_associated_data(number, block))
    return replace(share, block=replace(block, data=_AUTHENTICATED_PREFIX + data))


def unseal_share(number: int, share: Share, sealing_key: bytes) -> Share:
    """Invert `seal_share`, or raise ProtocolError. An upload that pushsum 0.2 sealed is only decrypted."""
    if not (isinstance(share, MassShare) and isinstance(block := share.block, CodedBlock)):
        return share
    if (data := bytes(block.data)).startswith(_AUTHENTICATED_PREFIX):
        ciphertext = data.removeprefix(_AUTHENTICATED_PREFIX)
        associated_data = _encode_associated_data(number, block)
        try:
            data = decrypt_authenticated(ciphertext, sealing_key, associated_data)
        except ProtocolError:
            if is_private(share):
                raise
            # Release 0.3 seals every outbox that it passes on, with the key that came with it.
            data = decrypt_authenticated(ciphertext, PLACEHOLDER_SEALING_KEY, associated_data)
    else:
        data = apply_keystream(data, sealing_key, number)
    return replace(share, block=replace(block, data=data))


def check_tags(outbox: Outbox) -> None:
    """Raise ProtocolError if `unseal_share` would decrypt an upload of the sealed `outbox` without authentication."""
    for share in outbox.shares:
        if isinstance(share, MassShare) and not (
            isinstance(share.block, CodedBlock) and bytes(share.block.data).startswith(_AUTHENTICATED_PREFIX)
        ):
            raise ProtocolError("a sealed upload failed authentication: it has no tag")


def seal_outbox(outbox: Outbox) -> Outbox:
    """Return `outbox`, which must not be archived, as a successor may see it."""
    if not outbox.sealing_key or not any(map(is_private, outbox.shares)):
        return outbox
    numbered_shares = enumerate(outbox.shares, outbox.first_number)
    shares = [seal_share(number, share, outbox.sealing_key) for number, share in numbered_shares]
    return replace(outbox, shares=shares, sealing_key=b"")


def unseal_upload(state: PeerState, record: records.UploadUnsealed) -> None:
    outbox = state.outboxes[record.channel]
    numbered_shares = enumerate(outbox.shares, outbox.first_number)
    shares = [unseal_share(number, share, record.sealing_key) for number, share in numbered_shares]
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
    outbox, refunds = state.outboxes[record.channel], record.channel.refund_channel
    if isinstance(share := outbox.shares[record.number - outbox.first_number], MassShare):
        stripe, values, scale = read_block(share.block, state.stripes)
        state.holding.add_pending(stripe, values, -scale if record.is_reversal else scale)
        if is_private(share):
            state.holding.set_private_bit(stripe.index)
    state.ledger.inboxes[refunds.receiver].cursors[refunds.cursor_key] = record.number - record.is_reversal
    state.ledger.head.sequence += SHARE_INCREMENT


def _encode_associated_data(number: int, block: CodedBlock) -> bytes:
    return f"{number} {block.stripe_index} {float(block.scale).hex()}".encode()
