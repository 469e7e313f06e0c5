"""Divides a leaver's records so that each `HandoverRecords` fits its header limit, and one frame."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from typing import TypeVar

from pushsum.base.arrays import Buffer
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords
from pushsum.ledger.ledger import MODEL_MASS_NAME, Liability, ResumedMass
from pushsum.ledger.shares import Inbox, Outbox, measure_share_bytes
from pushsum.ledger.state import PeerState
from pushsum.wire import messages

T = TypeVar("T")
# An integer takes at most 26 bytes of a header, whose limit is 4 MiB.
MAX_INTEGER_COUNT = 2**16
# A share or a blob also takes header space and buffers.
MAX_SHARE_COUNT = 256
MAX_BLOB_COUNT = 4096


def split_into_batches(items: Iterable[T], measure: Callable[[T], float], max_total: float) -> Iterator[list[T]]:
    """Yield `items` in order, in lists whose `measure` sums to at most `max_total`. A larger item is yielded alone."""
    batch: list[T] = []
    total = 0.0
    for item in items:
        size = measure(item)
        if batch and total + size > max_total:
            yield batch
            batch, total = [], 0.0
        batch.append(item)
        total += size
    if batch:
        yield batch


def split_outbox(state: PeerState, channel: Channel, outbox: Outbox) -> Iterator[HandoverRecords]:
    """Yield the detached `outbox` in consecutive parts, which the successor joins."""
    max_bytes, number = _get_max_payload_bytes(state), outbox.first_number
    min_bytes = max_bytes / MAX_SHARE_COUNT
    for shares in split_into_batches(outbox.shares, lambda each: max(measure_share_bytes(each), min_bytes), max_bytes):
        acknowledged_number = min(outbox.acknowledged_number, number + len(shares) - 1)
        part = replace(outbox, first_number=number, shares=shares, acknowledged_number=acknowledged_number)
        yield HandoverRecords(outboxes={channel: part})
        number += len(shares)


def split_observations(state: PeerState) -> Iterator[HandoverRecords]:
    observations, histories = state.ledger.observations.values(), state.ledger.lineage_histories.values()
    lineages = (lineage for history in histories for lineage in history)
    for archived in split_into_batches(lineages, lambda each: 2 + 3 * len(each.entries), MAX_INTEGER_COUNT):
        yield HandoverRecords(archived_lineages=tuple(archived))
    for batch in split_into_batches(observations, lambda each: 24 + 3 * len(each.lineage.entries), MAX_INTEGER_COUNT):
        yield HandoverRecords(observations=tuple(batch))


def split_inboxes(
    state: PeerState, held: dict[int, Inbox], load_blob: Callable[[str], Buffer]
) -> Iterator[HandoverRecords]:
    """Yield whole inboxes with their staged mass. With a part of its cursors, an inbox would credit shares again."""
    inboxes = {
        key: replace(
            each,
            ended_at=None
            if each.ended_at is None or not each.former_holders
            else each.ended_at - state.clock.local_time,
            former_holders=_prune_holders(state, each.former_holders),
        )
        for key, each in held.items()
    }

    def count_integers(key: int) -> int:
        inbox = inboxes[key]
        return 8 + 2 * (len(inbox.cursors) + len(inbox.audit_cursors) + len(inbox.former_holders))

    for keys in split_into_batches(inboxes, count_integers, MAX_INTEGER_COUNT):
        batch = {key: inboxes[key] for key in keys}
        staged = {key: each for key, each in state.staged.items() if each.receiver_incarnation in batch}
        names = sorted({each.blob_name for each in staged.values()} - {MODEL_MASS_NAME})
        yield HandoverRecords(inboxes=batch, staged=staged, blobs={name: load_blob(name) for name in names})


def pack_liability(
    state: PeerState, key: int, liability: Liability, load_blob: Callable[[str], Buffer]
) -> HandoverRecords:
    """Return `liability` with its newest blobs that fit one frame. The mass of any other is estimated if it is owed."""
    blobs: dict[str, Buffer] = {}
    free_bytes = _get_max_payload_bytes(state)
    names = (mass.blob_name for entry in reversed(liability.chain) for mass in entry.resumed if mass.blob_name)
    for name in dict.fromkeys(each for each in names if each != MODEL_MASS_NAME):
        if len(blobs) < MAX_BLOB_COUNT and len(data := load_blob(name)) <= free_bytes:
            blobs[name] = data
            free_bytes -= len(data)

    def drop_missing_blob(mass: ResumedMass) -> ResumedMass:
        is_kept = mass.blob_name in (None, MODEL_MASS_NAME) or mass.blob_name in blobs
        return mass if is_kept else replace(mass, blob_name=None, share_id=None)

    chain = [replace(entry, resumed=list(map(drop_missing_blob, entry.resumed))) for entry in liability.chain]
    holders, age_s = _prune_holders(state, liability.former_holders), state.clock.local_time - liability.received_at
    packed = replace(
        liability, chain=chain, former_holders=holders, age_s=age_s if key in state.ledger.liabilities else 0.0
    )
    return HandoverRecords(liabilities={key: packed}, blobs=blobs)


def _prune_holders(state: PeerState, former_holders: dict[int, int]) -> dict[int, int]:
    """Return the `former_holders` whose chains can still lose a fork after them. Each leave adds one."""
    return {key: holder for key, holder in former_holders.items() if key != holder and key in state.ledger.liabilities}


def _get_max_payload_bytes(state: PeerState) -> int:
    """Leave room for the header, and for those of the records in which a failed leave nests it."""
    return messages.get_max_message_size(state.schema) - messages.MAX_SCALAR_MESSAGE_SIZE_BYTES // 2
