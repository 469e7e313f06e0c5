"""The batch in which a stopping peer hides one entry, since it cannot wait for the owner's collection.

It is the aggregator itself, and the other members are peers to which it is connected. So the batch takes two round
trips, and needs neither a handshake nor an owner.
"""

from collections.abc import Sequence
from dataclasses import replace

from pushsum.aggregation.batch import BatchTask
from pushsum.base.contacts import Contact
from pushsum.metrics.author import MetricAuthor
from pushsum.metrics.collector import create_collection
from pushsum.metrics.totals import decode_vector, hash_name
from pushsum.roster.context import Context
from pushsum.wire.messages.metrics import MIN_CONTRIBUTOR_COUNT, MetricLayout, MetricSum


class CoverBatch:
    def __init__(
        self, context: Context, author: MetricAuthor, entry: MetricSum, members: Sequence[Contact], timeout_s: float
    ) -> None:
        """Start the batch. It goes on without the `members` that have not answered in half of `timeout_s`."""
        self._context = context
        self._author = author
        self._entry = entry
        layout = MetricLayout(entry.end_round_index, tuple(map(hash_name, entry.totals)), is_cover=True)
        collection = create_collection(context, layout)
        self._collection_id = collection.collection_id
        author.stopping_entries[self._collection_id] = entry
        self._task = BatchTask(context, collection, [context.contact, *members])
        self._cancel_times = [context.clock.now + timeout_s / 2, context.clock.now + timeout_s]

    def poll_sum(self) -> MetricSum | None:
        """Return the entry with the cover that it has got, or None while the batch runs."""
        task, entry = self._task, self._entry
        task.advance()
        if task.result is None and self._context.clock.is_due(self._cancel_times[0]):
            del self._cancel_times[0]
            task.cancel()
            task.advance()
        if task.result is None and self._cancel_times:
            self._context.clock.schedule(self._cancel_times[0])
            return None
        task.cancel()
        del self._author.stopping_entries[self._collection_id]
        if task.result is not None and task.result.manifest.overlaps(entry.manifest):
            content, manifest = decode_vector(task.result.mass, list(entry.totals)), task.result.manifest
            if content is not None and len(manifest.list_author_ids()) >= MIN_CONTRIBUTOR_COUNT:
                # Each other member counts as a contributor through the rest of its entry.
                totals = {
                    name: replace(total, contributor_ids=entry.totals[name].contributor_ids)
                    for name, total in content[1].items()
                }
                return replace(entry, manifest=manifest, totals=totals)
        self._author.count_exposure()
        return entry
