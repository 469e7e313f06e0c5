"""The batches in which a stopping peer hides one entry, since it cannot wait for the owner's collection.

It is the aggregator itself, and the other members are peers to which it is connected. So a batch takes two round trips,
and needs neither a handshake nor an owner. Each name has its own, since only a peer that has that name can hide it.
"""

from collections.abc import Sequence
from dataclasses import replace

from pushsum.aggregation.batch import BatchTask
from pushsum.base.contacts import Contact
from pushsum.metrics.author import MetricAuthor
from pushsum.metrics.collector import create_collection
from pushsum.metrics.totals import decode_vector, hash_name
from pushsum.roster.context import Context
from pushsum.wire.messages.metrics import MIN_CONTRIBUTOR_COUNT, MetricLayout, MetricSum, MetricTotal, UnusedCover


class CoverBatch:
    def __init__(
        self,
        context: Context,
        author: MetricAuthor,
        entry: MetricSum,
        members: Sequence[Contact],
        timeout_s: float,
    ) -> None:
        """Start the batches. Each goes on without the `members` that have not answered in half of `timeout_s`."""
        self._context = context
        self._author = author
        self._entry = entry
        self._members = members
        self._tasks: dict[str, BatchTask] = {}
        self._collection_ids: list[int] = []
        for name in entry.totals:
            layout = MetricLayout(entry.end_round_index, (hash_name(name),), is_cover=True)
            collection = create_collection(context, layout)
            self._collection_ids.append(collection.collection_id)
            author.stopping_entries[collection.collection_id] = entry
            self._tasks[name] = BatchTask(context, collection, [context.contact, *members])
        self._cancel_times = [context.clock.now + timeout_s / 2, context.clock.now + timeout_s]

    def poll_sum(self) -> MetricSum | None:
        """Return the entry with the cover that it has got, or None while a batch runs."""
        clock = self._context.clock
        if self._advance_tasks() and clock.is_due(self._cancel_times[0]):
            del self._cancel_times[0]
            self._cancel_tasks()
        if self._advance_tasks() and self._cancel_times:
            clock.schedule(self._cancel_times[0])
            return None
        self._cancel_tasks()
        for collection_id in self._collection_ids:
            del self._author.stopping_entries[collection_id]
        return self._build_sum()

    def _advance_tasks(self) -> bool:
        """Return whether any is still running."""
        for task in self._tasks.values():
            task.advance()
        return any(task.result is None for task in self._tasks.values())

    def _cancel_tasks(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    def _build_sum(self) -> MetricSum:
        entry, covered = self._entry, {}
        unused_ids: dict[Contact, list[int]] = {}
        for name, collection_id in zip(entry.totals, self._collection_ids, strict=True):
            total, member_ids = self._decode_result(name)
            if total is not None:
                covered[name] = total
            for member in (each for each in self._members if each.peer_id not in member_ids):
                unused_ids.setdefault(member, []).append(collection_id)
        for member, collection_ids in unused_ids.items():
            self._context.calls.start_call(member, UnusedCover(tuple(collection_ids)))
        if len(covered) < len(entry.totals):
            self._author.count_exposure()
        return replace(entry, totals=entry.totals | covered)

    def _decode_result(self, name: str) -> tuple[MetricTotal | None, set[int]]:
        """Return the covered total of `name` and the peer ids of its contributors, or None and no ids."""
        result, manifest = self._tasks[name].result, self._entry.manifest
        if result is None or not result.manifest.overlaps(manifest):
            return None, set()
        member_ids = {*result.manifest.list_author_ids(), self._context.state.peer_id} - {*manifest.list_author_ids()}
        content = decode_vector(result.mass, [name])
        if content is None or name not in content[1] or len(member_ids) < MIN_CONTRIBUTOR_COUNT:
            return None, set()
        return replace(content[1][name], contributor_ids=tuple(sorted(member_ids)[:MIN_CONTRIBUTOR_COUNT])), member_ids
