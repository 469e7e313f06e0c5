"""The weight that is in flight, from the scalars of outboxes and inboxes, whichever disk or estate has them now."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence

from pushsum.ledger.handover_records import decode_estate
from pushsum.ledger.shares import (
    Channel,
    ChannelSummary,
    Inbox,
    Outbox,
    RecordsShare,
    Share,
    ShareId,
    get_weight,
    is_audited,
)


def summarize_channels(
    outboxes: Mapping[Channel, Outbox], inboxes: Mapping[int, Inbox], estate_id: ShareId | None = None
) -> Iterator[ChannelSummary]:
    yield ChannelSummary(estate_id, {}, {receiver: inbox.audit_cursors.copy() for receiver, inbox in inboxes.items()})
    for channel, outbox in outboxes.items():
        yield from outbox.archived.summaries if outbox.archived else ()
        yield from summarize_shares(channel, outbox.last_number - len(outbox.shares) + 1, outbox.shares, estate_id)


def summarize_shares(
    channel: Channel, first_number: int, shares: Iterable[Share], estate_id: ShareId | None = None
) -> Iterator[ChannelSummary]:
    weights = {}
    for number, share in enumerate(shares, first_number):
        if is_audited(share):
            weights[channel, number] = get_weight(share)
            if isinstance(share, RecordsShare):
                estate = decode_estate(share)
                yield from summarize_channels(estate.outboxes, estate.inboxes, (channel, number))
    if weights:
        yield ChannelSummary(estate_id, weights, {})


def list_inboxes(summaries: Iterable[ChannelSummary]) -> set[int]:
    """Return the receiver incarnations whose inboxes are on a disk, and not in an estate."""
    return {receiver for summary in summaries if summary.estate_id is None for receiver in summary.cursors}


def compute_deliverable_weights(summaries: Sequence[ChannelSummary]) -> Counter[Channel]:
    """Return the weight of the uncredited shares for which `summaries` have both the outbox and the inbox."""
    weights: dict[ShareId, int] = {}
    cursors: dict[int, Counter[int]] = {}
    opened_ids: set[ShareId | None] = set()
    next_ids: set[ShareId | None] = {None}
    # An estate in flight holds inboxes and outboxes, which decide what else is in flight.
    while next_ids:
        for summary in (each for each in summaries if each.estate_id in next_ids):
            weights |= summary.weights
            for receiver, numbers in summary.cursors.items():
                cursors[receiver] = cursors.get(receiver, Counter()) | Counter(numbers)
        in_flight = [
            ((sender, receiver), number)
            for (sender, receiver), number in weights
            if receiver in cursors and number > cursors[receiver][sender]
        ]
        opened_ids |= next_ids
        next_ids = {share_id for share_id in in_flight if share_id not in opened_ids}
    totals: Counter[Channel] = Counter()
    for share_id in in_flight:
        totals[share_id[0]] += weights[share_id]
    return totals
