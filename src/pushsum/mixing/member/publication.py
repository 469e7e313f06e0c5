"""Which of this peer's updates are in its estimate.

An update is published once each of its stripes is:

    this disk -- upload --> its owner -- the owner reports a publish --> published
                               | the stripe gets another owner, or this peer restarts
                               v
                           in doubt -- the former owner has passed its sum on, and a publish follows --> published

The publish that ends a doubt must be complete (`StripeStatus.is_complete`), since the sum may have gone to other
members and groups. Likewise, a rebase or a restart suspends what was published until the next complete publish.
The difference that a rebase leaves may be the only copy of earlier updates, so its upload is tracked like theirs.

An update is settled once nothing that this peer or its group can do now would publish more of it: each stripe is
published or in doubt. Trainers and handovers wait only for that.
"""

import itertools
import math
from collections import deque
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.receipts import MAX_RECEIPT_COUNT
from pushsum.ledger.records import PublicationNoted
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import Doubt, StripePublication, SumForward, UpdateRange
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange

# The share number of a masked upload until it is summed. From then on it is 0, since every later report includes it.
UNSUMMED = math.inf
# The `Doubt.holder_id` of updates whose holder has passed its sum on, so that the stripe's present owner is to publish
# them. It is saved, since that holder may not be there to answer again.
RELEASED_ID = 0
# The `Doubt.holder_id` of updates that may be in a rebase's difference, which the present owner has yet to publish.
REBASED_ID = 2
_NOTHING_SENT = StripePublication()


class _Upload(NamedTuple):
    number: float
    # The peer's update count at the time.
    update_count: int
    sent_at: float


@dataclass(slots=True)
class _Release:
    """A former owner's statement that it has passed the stripe's sum on."""

    # A publish of this swarm round may have preceded the sum.
    swarm_round: int
    # Of the upload with this peer's own part of the sum, or None until there is one.
    number: float | None


@dataclass(slots=True)
class _StripeProgress:
    # Update counts.
    uploaded_count: int = 0
    settled_count: int = 0
    uploads: deque[_Upload] = field(default_factory=deque)
    # The latest one, until a publish has ended the released doubts.
    release: _Release | None = None


class PublicationTracker(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        self._stripes = [_StripeProgress() for _ in self._state.stripes]
        # For each stripe, by peer id, the incarnation that received the last upload. Not saved.
        self._receivers: list[dict[int, int]] = [{} for _ in self._stripes]
        # For each stripe, the updates up to this index may be missing from the estimate until a complete publish.
        self._unconfirmed_counts = [self._get_saved(index).sent_count for index in range(len(self._stripes))]
        # `StripeStatus.dilution_round` of each diluted stripe, by index. No publish confirms their updates.
        self._diluted_stripes: dict[int, int] = {}
        self.record_owner_changes(range(len(self._stripes)))

    @property
    def settled_update_index(self) -> int:
        return min(each.settled_count for each in self._stripes)

    def is_published(self, update_index: int) -> bool:
        """Return whether every stripe of that update is in the estimate. 0 stands for no update."""
        return update_index <= 0 or self.find_last_published(update_index) == update_index

    def find_last_published(self, max_index: int) -> int:
        """Return the index of the last published update up to `max_index`, or 0."""
        published_counts = (self._get_saved(index).published_count for index in range(len(self._stripes)))
        update_index = min(max_index, self.settled_update_index, *published_counts)
        ranges = (*self._state.list_updates_in_doubt(), *self._state.written_off_updates)
        for start, end in sorted(ranges, reverse=True):
            update_index = start if start < update_index <= end else update_index
        return update_index if update_index > max(self._unconfirmed_counts) else 0

    def list_open_doubts(self) -> dict[int, dict[int, list[Doubt]]]:
        """Return the doubts that their holders have not released, by the holder's id and the stripe index."""
        doubts: dict[int, dict[int, list[Doubt]]] = {}
        for index, saved in self._state.publications.items():
            for doubt in (each for each in saved.doubts if each.holder_id not in (RELEASED_ID, REBASED_ID)):
                doubts.setdefault(doubt.holder_id, {}).setdefault(index, []).append(doubt)
        return doubts

    def has_new_update(self, index: int) -> bool:
        return self._stripes[index].uploaded_count < self._state.receipts.count

    def record_upload(self, index: int, owner_id: int, number: float, *, has_update: bool) -> None:
        """Note that the stripe's pending mass has gone to `owner_id`, in shares up to `number`."""
        progress, update_count = self._stripes[index], self._state.receipts.count
        if progress.release and progress.release.number is None:
            progress.release.number = number
        if has_update or self._get_saved(index).sent_count < update_count:
            progress.uploaded_count = update_count
            progress.uploads.append(_Upload(number, update_count, self._earliest_swarm_time))
            self.record_partial_upload(index, owner_id)
        elif (saved := self._get_saved(index)).doubts:
            self._save(index, self._assign_owner(saved, owner_id))

    def record_partial_upload(self, index: int, owner_id: int) -> None:
        """Note that `owner_id` holds at least a part of each update so far."""
        saved = self._get_saved(index)
        holder_ids = {each.holder_id for each in saved.doubts}
        receivers = {key: each for key, each in self._receivers[index].items() if key in holder_ids}
        self._receivers[index] = receivers | {owner_id: self._group.get_owner(index).incarnation}
        if saved.published_count >= saved.sent_count:
            saved = replace(saved, sent_at=self._earliest_swarm_time)
        self._save(index, replace(self._assign_owner(saved, owner_id), sent_count=self._state.receipts.count))

    def record_rebase(self, index: int) -> None:
        """Note that the stripe's estimate has been replaced by one that may lack the updates uploaded so far."""
        self._unconfirmed_counts[index] = self._get_saved(index).sent_count

    def record_rebase_upload(self, index: int, owner_id: int) -> None:
        """Note that `owner_id` holds at least a part of the difference that a rebase has left."""
        saved = self._get_saved(index)
        if saved.published_count and self._state.holding.mixing_weight > 0:
            saved = self._assign_owner(saved, owner_id)
            self._save(index, add_doubt(saved, Doubt(REBASED_ID, 0, saved.published_count, saved.sent_at, True)))

    def record_rebase_publish(self, index: int) -> None:
        """Note that the stripe has no unpublished difference of a rebase."""
        if (saved := self._get_saved(index)).doubts:
            self._save(index, _remove_doubts(saved, {REBASED_ID}))

    def record_reversal(self, index: int) -> None:
        """Note that a refund has reverted a recovery. The recovered mass, which cancels it, may be in another group."""
        saved = self._get_saved(index)
        self.record_rebase(index)
        # A peer that has stayed in its group is still with that mass, whichever owners have gone since.
        if saved.owner_id and len(self._group.configuration.members) == 1:
            self._save(index, add_doubt(saved, Doubt(saved.owner_id, 0, saved.sent_count, saved.sent_at, True)))

    def record_dilution(self, index: int, dilution_round: int | None) -> None:
        """Note `StripeStatus.dilution_round`, or None without a dilution. It concerns the updates uploaded so far."""
        if dilution_round is None:
            self._diluted_stripes.pop(index, None)
        elif self._diluted_stripes.get(index) != dilution_round:
            self._diluted_stripes[index] = dilution_round
            self.record_rebase(index)

    def record_withholding(self, index: int) -> None:
        """Note that pending mass of the stripe has become shares to this peer itself, or to former members."""
        self._add_own_doubts(index, [(self._get_saved(index).published_count, self._state.receipts.count)])
        self.record_return(index)

    def record_return(self, index: int) -> None:
        """Note that mass of the stripe has come back to this disk. It may have any of the updates in doubt."""
        self._add_own_doubts(index, [(each.start, each.end) for each in self._get_saved(index).doubts])

    def record_forward(self, index: int, forward: SumForward) -> None:
        """Save `forward`, with which this peer has passed on its sum of the stripe."""
        self.save_forwards(index, (*self._get_saved(index).forwards, forward))

    def save_forwards(self, index: int, forwards: Sequence[SumForward]) -> None:
        self._save(index, replace(self._get_saved(index), forwards=tuple(forwards[-tuning.MAX_SUM_FORWARD_COUNT :])))

    def move_doubts(
        self, index: int, holder_id: int, forwards: Sequence[SumForward], min_start: int = 0
    ) -> list[Contact]:
        """Move the stripe's doubts from `holder_id` to the receivers of its `forwards`, and return those receivers."""
        saved, receivers = self._get_saved(index), []
        for doubt, forward in itertools.product((each for each in saved.doubts if each.start >= min_start), forwards):
            # An owner returns an upload that arrives later than the staleness limit.
            is_unpublished = forward.published_at <= doubt.sent_at + self._clock.staleness_limit_s
            if doubt.holder_id == holder_id and doubt.sent_at < forward.sent_at and is_unpublished:
                saved = replace(saved, doubts=tuple(each for each in saved.doubts if each != doubt))
                moved = replace(doubt, holder_id=forward.receiver.peer_id, sent_at=forward.sent_at)
                saved = add_doubt(saved, moved)
                receivers.append(forward.receiver)
        self._save(index, saved)
        return receivers

    def move_forked_doubts(self, lineage: Lineage) -> bool:
        """Move the doubts whose uploads another copy of the disk with `lineage` received. Return whether any was.

        That copy continues with the incarnation that received them as its peer id, if it has not restarted before.
        """
        incarnations, is_moved = {each.incarnation for each in lineage.entries}, False
        for index, receivers in enumerate(self._receivers) if lineage.first_depth == 0 else ():
            if receivers.get(lineage.peer_id, lineage.peer_id) not in incarnations:
                holder_id, is_moved = receivers.pop(lineage.peer_id), True
                self._save(index, self._replace_holder(self._get_saved(index), lineage.peer_id, holder_id))
        return is_moved

    def record_batch_outcome(self, index: int, *, is_summed: bool) -> None:
        """Note the outcome of the last masked upload to the stripe's present owner."""
        progress = self._stripes[index]
        if progress.release and progress.release.number == UNSUMMED:
            progress.release.number = 0 if is_summed else None
        if is_summed:
            progress.uploads = deque(
                each._replace(number=0) if each.number == UNSUMMED else each for each in progress.uploads
            )
        else:
            self.discard_uploads(index)

    def discard_uploads(self, index: int) -> None:
        """Note that the stripe's unpublished updates may be pending mass again."""
        progress = self._stripes[index]
        progress.uploads.clear()
        # After a restart, only another upload can settle the updates that were published before.
        progress.uploaded_count = min(progress.settled_count, self._get_saved(index).published_count)

    def record_report(self, index: int, included_number: float, *, is_published: bool) -> None:
        """Note that the owner's sum had the shares up to `included_number`, and was published or else withheld."""
        progress, saved = self._stripes[index], self._get_saved(index)
        for upload in list(progress.uploads):
            if upload.number > included_number:
                break
            progress.settled_count = upload.update_count
            if is_published:
                progress.uploads.popleft()
                saved = replace(saved, published_count=upload.update_count, sent_at=upload.sent_at)
        self._save(index, saved)

    def record_complete_publish(self, index: int, included_number: float) -> None:
        """Note a complete publish with the shares up to `included_number`, and with the difference of every rebase."""
        if index in self._diluted_stripes:
            return
        progress, saved, self._unconfirmed_counts[index] = self._stripes[index], self._get_saved(index), 0
        if (release := progress.release) is not None:
            is_included = release.number is not None and release.number <= included_number
            if is_included and release.swarm_round < self._clock.swarm_round:
                progress.release, saved = None, _remove_doubts(saved, {RELEASED_ID})
        self._save(index, saved)

    def record_release(
        self, index: int, former_owner_id: int, owner_id: int, number: float | None, min_start: int = 0
    ) -> None:
        """Note that `former_owner_id` has passed on the stripe's sum, which `owner_id` is now to publish.

        `number` is that of the stripe's last upload, or None if it has pending mass that needs another.
        Doubts that start below `min_start` stay with `former_owner_id`.
        """
        saved = self._replace_holder(self._get_saved(index), former_owner_id, RELEASED_ID, min_start)
        self._stripes[index].release = _Release(self._clock.swarm_round, number)
        self._save(index, self._assign_owner(saved, owner_id))

    def record_merge(self) -> None:
        """Note that all pending mass has entered the estimate of the swarm's only peer."""
        update_count = self._state.receipts.count
        for index in range(len(self._stripes)):
            saved = _remove_doubts(self._get_saved(index), {RELEASED_ID, REBASED_ID})
            self._stripes[index], self._unconfirmed_counts[index] = _StripeProgress(update_count, update_count), 0
            self._save(index, replace(saved, published_count=update_count, sent_count=update_count))

    def reconfigure(self, change: GroupChange) -> None:
        """Note the new owners. If most of the weight has left or is new, the mean changes as much as by a rebase."""
        old, new = change.old, change.new
        self.record_owner_changes(change.moved_stripes)
        kept_weight = sum(each.weight for each in old.members if each.contact.peer_id in new.by_peer_id)
        for index in range(len(self._stripes)) if 2 * kept_weight < max(old.weight, new.weight) else ():
            self.record_rebase(index)

    def record_owner_changes(self, indexes: Iterable[int]) -> None:
        """Put in doubt what the previous owners of those stripes have not published, released sums included."""
        for index in indexes:
            progress, saved = self._stripes[index], self._get_saved(index)
            uploaded_count = min(progress.settled_count, saved.published_count)
            self._stripes[index] = _StripeProgress(uploaded_count, progress.settled_count)
            # Returned mass may have gone up again before this peer has released its own doubts.
            released_ids = {self._state.ledger.peer_id, RELEASED_ID, REBASED_ID}
            released = [(each.start, each.end) for each in saved.doubts if each.holder_id in released_ids]
            owner_id = saved.owner_id or self._state.ledger.peer_id
            for start, end in ((saved.published_count, saved.sent_count), *released):
                doubt = Doubt(owner_id, start, end, saved.sent_at, self._has_counted_weight)
                saved = add_doubt(saved, doubt)
            self._save(index, _remove_doubts(saved, {RELEASED_ID, REBASED_ID}))

    @property
    def _earliest_swarm_time(self) -> float:
        """A lower bound for the present swarm time on this peer's owners."""
        return self._clock.swarm_time - self._clock.period_s

    @property
    def _has_counted_weight(self) -> bool:
        """Whether this peer has weight among the saved members, which a new configuration replaces only afterwards."""
        state = self._state
        return any(each.weight > 0 for each in state.counted if each.contact.peer_id == state.ledger.peer_id)

    def _assign_owner(self, saved: StripePublication, owner_id: int) -> StripePublication:
        is_same_owner = owner_id == saved.owner_id
        return saved if is_same_owner else replace(saved, owner_id=owner_id, sent_at=self._earliest_swarm_time)

    def _add_own_doubts(self, index: int, ranges: Iterable[UpdateRange]) -> None:
        saved, own_id = self._get_saved(index), self._state.ledger.peer_id
        for start, end in ranges:
            saved = add_doubt(saved, Doubt(own_id, start, end, self._clock.swarm_time, has_weight=True))
        self._save(index, saved)

    def _replace_holder(
        self, saved: StripePublication, old_id: int, new_id: int, min_start: int = 0
    ) -> StripePublication:
        moved = [each for each in saved.doubts if each.holder_id == old_id and each.start >= min_start]
        for doubt in moved:
            saved = add_doubt(saved, replace(doubt, holder_id=new_id))
        return replace(saved, doubts=tuple(each for each in saved.doubts if each not in moved))

    def _get_saved(self, index: int) -> StripePublication:
        return self._state.publications.get(index, _NOTHING_SENT)

    def _save(self, index: int, publication: StripePublication) -> None:
        if publication != self._get_saved(index):
            self._writer.write(PublicationNoted(index, publication))


def add_doubt(saved: StripePublication, doubt: Doubt) -> StripePublication:
    """Return `saved` with `doubt`, which absorbs its holder's adjoining ranges."""
    if doubt.start >= doubt.end:
        return saved
    kept = []
    for each in saved.doubts:
        if each.holder_id == doubt.holder_id and each.start <= doubt.end and doubt.start <= each.end:
            start, end = min(each.start, doubt.start), max(each.end, doubt.end)
            sent_at, has_weight = min(each.sent_at, doubt.sent_at), each.has_weight and doubt.has_weight
            doubt = Doubt(doubt.holder_id, start, end, sent_at, has_weight)
        # An uninstalled owner never answers. Its entry outlasts the receipts that it is about.
        elif each.end > doubt.end - 2 * MAX_RECEIPT_COUNT:
            kept.append(each)
    return replace(saved, doubts=(*kept, doubt))


def has_uploaded_rebase(saved: StripePublication | None) -> bool:
    """Return whether the stripe's owner holds the unpublished difference of a rebase, which may have updates."""
    return saved is not None and any(each.holder_id == REBASED_ID for each in saved.doubts)


def _remove_doubts(saved: StripePublication, holder_ids: Container[int]) -> StripePublication:
    return replace(saved, doubts=tuple(each for each in saved.doubts if each.holder_id not in holder_ids))
