"""Reversal of the returns that the loser of a fork has committed to incarnations that may never credit them.

An owner that resumes an old disk returns parts of its sums to the members that the disk counted. Its rollback pays for
those sums in full, so each part that no surviving disk credits would be lost. That is the case if the member is absent,
or if only a copy of the member has acknowledged the part, and has then lost a fork itself.

No share is refunded, since the member may return. The holder of the outbox commits the negative of the share to the
same incarnation instead. The two cancel if that incarnation credits both, and the debit of the negative cancels the
loss if it credits neither.
"""

from dataclasses import replace
from typing import TypeGuard

from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.ledger import MAX_LINEAGE_LENGTH
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.shares import Contact, MassShare, Share, ShareKind
from pushsum.ledger.state import PeerState, load_shares
from pushsum.overlay.writer import StateWriter


def record_fork(writer: StateWriter, loser: Lineage, fork_depth: int) -> None:
    """Save that the incarnations of `loser` from `fork_depth` on have lost a fork, unless that is known."""
    incarnations, index = tuple(each.incarnation for each in loser.entries), max(0, fork_depth - loser.first_depth)
    common, losing = incarnations[:index][-MAX_LINEAGE_LENGTH:], incarnations[index:][:MAX_LINEAGE_LENGTH]
    if not writer.state.ledger.losing_incarnations.keys() >= set(losing):
        writer.write(records.ForkObserved(common, losing))


def is_return(share: Share) -> TypeGuard[MassShare]:
    return isinstance(share, MassShare) and share.kind is ShareKind.RETURN


def may_need_reversal(state: PeerState, channel: Channel) -> bool:
    """Return whether the sender of `channel` has paid for its returns in a rollback, or would pay for them in one.

    A rollback pays for the resumed sums only while a blob of them exists, however many peers confirmed the restart.
    """
    ledger, outbox = state.ledger, state.outboxes[channel]
    has_returns = (outbox.archived and outbox.archived.may_have_returns) or any(map(is_return, outbox.shares))
    if not (has_returns and _is_reversible(state, channel)):
        return False
    return channel.sender in ledger.losing_incarnations or any(
        mass.blob_name
        for chain in (ledger.chain, *(each.chain for each in ledger.liabilities.values()))
        for entry in chain
        if entry.incarnation == channel.sender
        for mass in entry.resumed
    )


def reverse_shares(writer: StateWriter, channel: Channel) -> list[tuple[Contact, MassShare]]:
    """Mark the shares of `channel` that are due for a reversal. Return their negatives, which the caller commits."""
    state, ledger, outbox = writer.state, writer.state.ledger, writer.state.outboxes[channel]
    # After a handover of its inbox, the running incarnation must not gain mass.
    if not (_is_reversible(state, channel) and ledger.head.incarnation in ledger.inboxes):
        return []
    is_forfeited = channel.receiver in ledger.forked_incarnations or (
        outbox.acknowledger_incarnation in ledger.losing_incarnations
        and channel.receiver not in ledger.losing_incarnations
    )
    start = 0 if is_forfeited else outbox.acknowledged_number
    end = outbox.last_number if outbox.reversible_count is None else outbox.reversible_count
    if start >= end:
        return []
    writer.write(records.SharesReversed(channel, start))
    receiver = replace(outbox.receiver, incarnation=channel.receiver)
    return [
        (receiver, replace(share, block=replace(share.block, scale=-share.block.scale)))
        for share in load_shares(outbox, writer.archive.load_blob)[start:end]
        if is_return(share)
    ]


def _is_reversible(state: PeerState, channel: Channel) -> bool:
    """Return whether the addressee of `channel` is on another disk, and has acknowledged none of its shares."""
    outbox = state.outboxes[channel]
    is_remote = not channel.is_upload and channel.receiver not in state.ledger.inboxes
    return is_remote and outbox.first_number == 1 and outbox.reversible_count != 0
