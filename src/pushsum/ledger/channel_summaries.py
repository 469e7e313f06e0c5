"""The weight that is in flight, from the scalars of outboxes and inboxes, on a disk or in handover records."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence

from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import decode_handover_records
from pushsum.ledger.shares import ChannelSummary, Inbox, Outbox, RecordsShare, Share, ShareId, get_weight, is_audited


def summarize_channels(
    outboxes: Mapping[Channel, Outbox], inboxes: Mapping[int, Inbox], records_share_id: ShareId | None = None
) -> Iterator[ChannelSummary]:
    yield ChannelSummary(
        records_share_id, {}, {receiver: inbox.audit_cursors.copy() for receiver, inbox in inboxes.items()}
    )
    for channel, outbox in outboxes.items():
        yield from outbox.archived.summaries if outbox.archived else ()
        yield from summarize_shares(
            channel, outbox.last_number - len(outbox.shares) + 1, outbox.shares, records_share_id
        )


def summarize_shares(
    channel: Channel, first_number: int, shares: Iterable[Share], records_share_id: ShareId | None = None
) -> Iterator[ChannelSummary]:
    weights = {}
    for number, share in enumerate(shares, first_number):
        if is_audited(share):
            weights[channel, number] = get_weight(share)
            if isinstance(share, RecordsShare):
                handover = decode_handover_records(share)
                yield from summarize_channels(handover.outboxes, handover.inboxes, (channel, number))
    if weights:
        yield ChannelSummary(records_share_id, weights, {})


def list_inboxes(summaries: Iterable[ChannelSummary]) -> set[int]:
    """Return the receiver incarnations whose inboxes are on a disk, and not in handover records."""
    return {receiver for summary in summaries if summary.records_share_id is None for receiver in summary.cursors}


def compute_deliverable_weights(summaries: Sequence[ChannelSummary]) -> Counter[Channel]:
    """Return the weight of the uncredited shares for which `summaries` have both the outbox and the inbox."""
    weights: dict[ShareId, int] = {}
    cursors: dict[int, Counter[int]] = {}
    opened_ids: set[ShareId | None] = set()
    next_ids: set[ShareId | None] = {None}
    # Handover records in flight hold inboxes and outboxes, which decide what else is in flight.
    while next_ids:
        for summary in (each for each in summaries if each.records_share_id in next_ids):
            weights |= summary.weights
            for receiver, numbers in summary.cursors.items():
                cursors[receiver] = cursors.get(receiver, Counter()) | Counter(numbers)
        in_flight = [
            (channel, number)
            for channel, number in weights
            if channel.receiver in cursors and number > cursors[channel.receiver][channel.cursor_key]
        ]
        opened_ids |= next_ids
        next_ids = {share_id for share_id in in_flight if share_id not in opened_ids}
    totals: Counter[Channel] = Counter()
    for share_id in in_flight:
        totals[share_id[0]] += weights[share_id]
    return totals
