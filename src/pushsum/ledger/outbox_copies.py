"""Creating and opening an `OutboxCopy`. `transfer/copied_shares.py` explains its use."""

from itertools import takewhile

from pushsum.codec.masking import derive_sealing_key
from pushsum.ledger.channels import Channel
from pushsum.ledger.masked_uploads import seal_share, unseal_share
from pushsum.ledger.shares import EMPTY_SHARE, CodedBlock, Contact, MassShare, MemberPart, Outbox, OutboxCopy, Share


def copy_outbox(
    sender_incarnation: int,
    receiver: Contact,
    outbox: Outbox,
    sealing_key: bytes,
    parts: tuple[MemberPart, ...],
    total_weight: float,
    due_at: float,
) -> OutboxCopy | None:
    """Return a copy of the first shares of `outbox`, or None if they have no mass or are archived.

    `sealing_key` is that of the compensation channel from `sender_incarnation` to `receiver`.
    """
    numbered_shares = enumerate(takewhile(_is_copyable, outbox.shares), outbox.first_number)
    sealed = (seal_share(number, share, sealing_key) for number, share in numbered_shares)
    shares = tuple(each if isinstance(each, MassShare) else None for each in sealed)
    if outbox.archived or not any(shares):
        return None
    return OutboxCopy(sender_incarnation, receiver, outbox.first_number, shares, parts, total_weight, due_at)


def unseal_copy(copy: OutboxCopy, inbox_key: int) -> Outbox:
    """Return the outbox in `copy`, or raise ProtocolError. `inbox_key` is the `Inbox.key` of its receiver."""
    sealing_key = derive_sealing_key(inbox_key, Channel.for_compensation(*copy.channel).cursor_key)
    numbered_shares = enumerate(copy.shares, copy.first_number)
    shares = [unseal_share(number, share or EMPTY_SHARE, sealing_key) for number, share in numbered_shares]
    return Outbox(copy.receiver, 0.0, copy.first_number, shares)


def _is_copyable(share: Share) -> bool:
    """Return whether `share` is empty or coded mass. The audit would not find weight or records in a copy."""
    return isinstance(share.block, CodedBlock) if isinstance(share, MassShare) else share == EMPTY_SHARE
