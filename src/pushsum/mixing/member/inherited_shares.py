"""Keeps an update in doubt while a share that may contain it is with a successor.

A handover moves unacknowledged shares to another disk, so neither of their ends can tell any more whether they have
arrived. The successor therefore becomes a holder of the doubts, and `sum_release.py` asks it like a former owner.
"""

from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import PublicationNoted
from pushsum.ledger.shares import Contact, MassShare, Outbox, ShareKind
from pushsum.ledger.state import PeerState, StripePublication, SumForward
from pushsum.mixing.member.publication import add_doubt
from pushsum.overlay.context import PeerContext

_UPDATE_KINDS = (ShareKind.UPDATE, ShareKind.COARSE_UPDATE, ShareKind.WITHHELD)


def record_inheritance(context: PeerContext, channel: Channel, outbox: Outbox, successor: Contact) -> None:
    """Note that `successor` takes over the outbox of `channel`. `outbox` must have all its shares in memory."""
    state, now = context.writer.state, context.clock.swarm_time
    is_own = any(each.incarnation == channel.sender for each in state.ledger.chain)
    for index in sorted(list_update_stripes(state, channel, outbox, includes_sums=True)):
        saved = previous = state.publications.get(index, StripePublication())
        for doubt in saved.doubts:
            saved = add_doubt(saved, replace(doubt, holder_id=successor.peer_id))
        # Other peers' doubts follow the share by a forward.
        if not (is_own and index in list_update_stripes(state, channel, outbox)):
            forwards = (*(each for each in saved.forwards if each.receiver != successor), SumForward(successor, 0, now))
            saved = replace(saved, forwards=forwards[-tuning.MAX_SUM_FORWARD_COUNT :])
        if saved != previous:
            context.writer.write(PublicationNoted(index, saved))


def list_update_stripes(state: PeerState, channel: Channel, outbox: Outbox, *, includes_sums: bool = False) -> set[int]:
    """Return the stripes of the unacknowledged updates in `outbox`, and with `includes_sums` of its parts of sums."""
    indexes = range(state.stripe_count)
    if channel.is_upload:
        # A sealed share does not name its stripe.
        matching = {
            index for index in indexes if channel == Channel.for_upload(channel.sender, channel.receiver, index)
        }
        return matching if outbox.count_open_shares() else set()
    if outbox.archived and outbox.archived.open_count:
        return set(indexes)
    kinds = (*_UPDATE_KINDS, ShareKind.SUM, ShareKind.RETURN) if includes_sums else _UPDATE_KINDS
    shares = outbox.list_shares_after(outbox.acknowledged_number)
    return {each.block.stripe_index for each in shares if isinstance(each, MassShare) and each.kind in kinds}


def list_incarnations(state: PeerState, peer_id: int) -> set[int]:
    """Return the known incarnations of the other peer `peer_id`."""
    known = state.ledger.observations.get(peer_id)
    lineages = [*state.ledger.lineage_histories.get(peer_id, ()), *([known.lineage] if known else ())]
    return {peer_id, *(entry.incarnation for lineage in lineages for entry in lineage.entries)}
