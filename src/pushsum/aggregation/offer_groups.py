"""Which pending offers may share a collection."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import groupby
from operator import attrgetter

from pushsum.accounts.sums import Lane
from pushsum.aggregation.plan import choose_min_count
from pushsum.wire.messages.collections import UploadKind
from pushsum.wire.messages.offers import EntryOffer


def group_offers(offers: Sequence[EntryOffer], min_count: int) -> dict[UploadKind, list[EntryOffer]]:
    """Return `offers` by the kind of their collection. A full batch has `min_count` updates."""
    return _group_by_kind(_omit_duplicate_retries(offers), min_count)


def _omit_duplicate_retries(offers: Sequence[EntryOffer]) -> Sequence[EntryOffer]:
    """Two copies of a disk can offer one entry. A batch takes only one of them, so both must not count towards it."""
    is_retry = [bool(each.kind.needs_full_batch and each.kind.doubted_ids) for each in offers]
    if not any(is_retry):
        return offers
    by_author_id: dict[int, list[EntryOffer]] = {}
    kept = []
    for has_doubts, offer in sorted(zip(is_retry, offers, strict=True), key=lambda each: each[0]):
        author_ids = offer.manifest.list_author_ids()
        rivals = (each for key in author_ids for each in by_author_id.get(key, ()))
        if not (has_doubts and any(each.manifest.overlaps(offer.manifest) for each in rivals)):
            kept.append(offer)
            for key in author_ids:
                by_author_id.setdefault(key, []).append(offer)
    return kept


def _group_by_kind(offers: Sequence[EntryOffer], min_count: int) -> dict[UploadKind, list[EntryOffer]]:
    """Retries that need a full batch form one group whatever they doubt, since they might never fill one otherwise.

    The offers that fill it become tentative with them, so it takes only as many as it must.
    """
    groups: dict[UploadKind, list[EntryOffer]] = {}
    retries = [each for each in offers if each.kind.needs_full_batch and each.kind.doubted_ids]
    for kind, run in groupby(offers, attrgetter("kind")):
        if not (kind.needs_full_batch and kind.doubted_ids):
            groups.setdefault(kind, []).extend(run)
    # Trainers differ in whether they wait for a full batch. Those that do need the others to fill it.
    step_kind = next((kind for kind in groups if kind.lane is Lane.STEP), UploadKind(Lane.STEP))
    held, others = (groups.get(replace(step_kind, needs_full_batch=each), []) for each in (True, False))
    if held and len(held) + len(fast := [each for each in others if not each.is_slow]) >= min_count:
        held += fast
        others[:] = [each for each in others if each.is_slow]
    if retries:
        others = groups.setdefault(UploadKind(retries[0].kind.lane, needs_full_batch=True), [])
        full_count = choose_min_count(min_count, len(retries) + len(others))
        count = max(0, full_count - len(retries))
        count = len(others) if len(others) - count < full_count else count
        doubted_ids = tuple(sorted({key for each in retries for key in each.kind.doubted_ids}))
        kind = replace(
            retries[0].kind, doubted_ids=doubted_ids, is_replacement=any(each.kind.is_replacement for each in retries)
        )
        groups[kind] = retries + others[:count]
        del others[:count]
    return groups
