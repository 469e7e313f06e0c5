"""Makes an owner return the shares that it had never read in the same parts as its sums.

    sender -- the shares, then their OutboxCopy ------------------> the owner, whenever it returns
    sender -- OutboxCopy --> one of the members -- OutboxCopy ----> the owner, in case the sender's disk is lost

A recovered sum includes the shares that the owner has not acknowledged, so each member compensates a part of them. The
owner divides an unread one among those members, where it cancels the refund of that part. The channel's cursor admits
each share once, from the original or from a copy. Only the owner can decrypt a copy.
"""

from dataclasses import replace

import numpy as np

from pushsum.codec.vectors import encode_exact
from pushsum.ledger.outbox_copies import unseal_copy
from pushsum.ledger.records import Location
from pushsum.ledger.shares import (
    CodedBlock,
    Correction,
    MassShare,
    OutboxCopy,
    RecordsShare,
    ShareKind,
    read_block,
)
from pushsum.ledger.state import PeerState
from pushsum.transfer.share_receiver import Arrival, Origin
from pushsum.transfer.transfers import Transfers
from pushsum.transfer.upload_settlement import Settlement


def list_own_copies(arrival: Arrival) -> list[OutboxCopy]:
    """Return the copies in `arrival` of earlier shares of its own channel. They must be delivered before those."""
    copies = (each.outbox_copy for each in arrival.shares if isinstance(each, RecordsShare))
    return [each for each in copies if each is not None and each.channel == arrival.origin.channel]


def deliver_copy(state: PeerState, transfers: Transfers, origin: Origin, copy: OutboxCopy) -> list[Settlement]:
    """Credit and divide the due shares of `copy`, or commit it to their receiver if that is another disk.

    Return this peer's own parts, which have become pending like refunds.
    """
    channel, settlements = copy.channel, []
    if (inbox := state.ledger.inboxes.get(channel.receiver)) is None:
        transfers.commit(copy.receiver, RecordsShare(b"", copy))
        return []
    arrival = Arrival(replace(origin, channel=channel), copy.first_number, tuple(unseal_copy(copy, inbox.key).shares))
    for share in transfers.receiver.iterate_due_shares(arrival):
        transfers.receiver.credit_share(channel, share, Location.PENDING)
        if isinstance(share, MassShare):
            transfers.receiver.count_stale_share(origin)
            *parts, own_part = _divide_share(state, share, copy)
            for entry, part in zip(copy.parts, parts, strict=True):
                transfers.commit(entry.member, part)
            settlements.append(
                Settlement(channel, share.block.stripe_index, own_part, is_inherited=bool(inbox.former_holders))
            )
    return settlements


def _divide_share(state: PeerState, share: MassShare, copy: OutboxCopy) -> list[MassShare]:
    """Return the parts of `share` for `copy.parts` and the owner. Their scales make them enter at a refund's rate."""
    weights = [each.weight for each in copy.parts]
    weights.append(max(0.0, copy.total_weight - sum(weights)))
    stripe, values, scale = read_block(share.block, state.stripes)
    data = encode_exact(np.multiply(values, scale / (sum(weights) or 1), dtype=np.float64), stripe.bounds)
    return [
        MassShare(
            ShareKind.RETURN,
            CodedBlock(stripe.index, weight, data),
            Correction(late_weight=weight),
            owner_incarnation=copy.receiver.incarnation,
        )
        for weight in weights
    ]
