"""The components that each stripe has for itself."""

from collections.abc import Callable
from dataclasses import replace

from pushsum.accounts.sums import Lane
from pushsum.aggregation.author import Author
from pushsum.aggregation.tasks import Tasks
from pushsum.aggregation.uploader import Uploader
from pushsum.base.arrays import Array
from pushsum.codec.masking import MaskKeys
from pushsum.engine.ownership import Ownership
from pushsum.progress.activity import Activity
from pushsum.progress.step_author import StepAuthor
from pushsum.progress.trainer_table import TrainerTable
from pushsum.replication.link import Link
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.roster.owners import OwnerTracker
from pushsum.wire.messages.offers import EntryOffer, Offerer


class StripeInstance:
    def __init__(
        self,
        context: Context,
        neighbors: Neighbors,
        link: Link,
        tasks: Tasks,
        get_keys: Callable[[], MaskKeys],
        activity: Activity,
        stripe_index: int,
    ) -> None:
        self._state = context.state
        self.layout = context.state.stripes[stripe_index]
        self.tracker = OwnerTracker(context, stripe_index)
        self.replica = Replica(context, neighbors, link, stripe_index)
        self.author = Author(context, self.tracker, self.replica, stripe_index)
        self.step_author = StepAuthor(context, self.tracker, self.replica, activity, stripe_index)
        sources = dict.fromkeys((Lane.MODEL, Lane.SHARED_MODEL, Lane.UPDATE), self.author.prepare_upload)
        self.uploader = Uploader(context, get_keys, {**sources, Lane.STEP: self.step_author.prepare_upload})
        trainers = activity.tables.setdefault(stripe_index, TrainerTable(context.clock))
        self.ownership = Ownership(context, neighbors, self.tracker, self.replica, tasks, trainers, stripe_index)

    def take_step_offer(self, offerer: Offerer) -> EntryOffer | None:
        """Return the offer of steps to send now, if any. It names the model that an owner needs to add them."""
        if not offerer.is_stopping:
            self.step_author.replace_lent_step(self.uploader.try_replace_promise)
            self.step_author.withdraw_lent_step(self.uploader.has_promise)
        if (offer := self.step_author.take_offer(offerer)) is None:
            return None
        return replace(offer, base_heights=None if self.replica.progress.branches else self.replica.accounts.heights)

    def find_first_unpublished(self) -> int | None:
        """Return the lowest index of this disk's updates that the replica does not count. The join has index 0."""
        ranges = self.author.list_unpublished_indexes()
        ranges += [entry.update_indexes for entry in self.step_author.log.entries]
        return min(ranges)[0] if ranges else None

    def is_finality_due(self) -> bool:
        """Return whether an update of the log is in a tentative sum that only owners that are alive have to decide."""
        accounts = self.replica.accounts
        alive_ids = [key for key in accounts.by_id if self.tracker.is_alive(key)]
        keys = (key for each in alive_ids for key in self.replica.decide_tentative_sums(each, alive_ids)[1])
        entry_ids = [each.entry_id for each in self.author.log.entries if each.has_update]
        return any(each.is_in(accounts.viable_sums[key].manifest) for key in keys for each in entry_ids)

    def is_update_published(self, update_index: int, *, is_step: bool) -> bool:
        """Return whether the update and the earlier ones of its kind count, also on another disk.

        Those of the other kind may never get a full batch. `is_step` is False for a step whose label is unknown.
        """
        step_ranges = [entry.update_indexes for entry in self.step_author.log.entries]
        if is_step:
            ranges = step_ranges
        else:
            ranges = self.author.list_unpublished_indexes() + [each for each in step_ranges if each[1] >= update_index]
        indexes = [first for first, _ in ranges] + [self.ownership.own_blocks.find_first_unreplicated()]
        return all(each is None or each > update_index for each in indexes)

    def compute_average(self) -> Array:
        """Return the estimate, which is empty for zeros. Until any join counts, that is the joined model."""
        state, index = self._state, self.layout.index
        return state.compute_average(index, state.find_provisional_total(index), state.schema.estimate_dtype)
