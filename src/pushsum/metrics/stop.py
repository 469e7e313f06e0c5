"""What a peer does with its metrics before it stops or becomes dormant.

It hides each entry that no owner has in a `CoverBatch`, and has two running peers take the sums that only it holds.
"""

from collections.abc import Callable, Sequence

from pushsum.base.contacts import Contact
from pushsum.metrics.author import MetricAuthor
from pushsum.metrics.collector import MetricCollector
from pushsum.metrics.cover import CoverBatch
from pushsum.metrics.flush import UploadFlusher
from pushsum.metrics.forwarder import SumForwarder
from pushsum.metrics.state import MetricsState
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.roster.owners import OwnerRoute
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.metrics import MetricSum

STOP_TIMEOUT_S = 2.0
# The time for a peer that has just connected to find members.
_CONNECT_TIMEOUT_S = 0.5
# Batches start at least this long before the deadline, and get this fraction of the time that remains.
_MIN_BATCH_TIME_S = 1.0
_COVER_TIME_FRACTION = 0.7
_MAX_MEMBER_COUNT = 7


class MetricsStop:
    def __init__(
        self,
        context: Context,
        state: MetricsState,
        neighbors: Neighbors,
        author: MetricAuthor,
        collector: MetricCollector,
        forwarder: SumForwarder,
        flusher: UploadFlusher,
        list_contacts: Callable[[], Sequence[Contact]],
    ) -> None:
        self._context = context
        self._state = state
        self._neighbors = neighbors
        self._author = author
        self._collector = collector
        self._forwarder = forwarder
        self._flusher = flusher
        self._list_contacts = list_contacts
        self._batches: list[CoverBatch] = []
        self._turn_delay_s = context.rng.uniform(0, STOP_TIMEOUT_S - _MIN_BATCH_TIME_S)

    def is_due(self) -> bool:
        """Return whether the handover must start even if the stop waits for something else, which may yet end."""
        deadline = self._state.stop_deadline
        return self._state.is_closing or (
            deadline is not None and self._context.clock.is_due(deadline - STOP_TIMEOUT_S)
        )

    def is_waiting(self, route: OwnerRoute | None) -> bool:
        deadline, clock = self._state.stop_deadline, self._context.clock
        return deadline is not None and self._has_work(route) and not clock.is_due(deadline)

    def advance(self, route: OwnerRoute | None, *, is_ready: bool) -> None:
        """Hand over what there is, if the peer `is_ready` to stop. A batch also finishes after a canceled stop."""
        context, clock, state = self._context, self._context.clock, self._state
        self._advance_batches()
        if state.stop_deadline is None or not is_ready:
            return
        if not self._has_work(route):
            state.recorder.mark_taken_values_sent()
            return
        # A peer that has no connection and is making none is offline.
        timeout_s = STOP_TIMEOUT_S if context.connections or context.connections.is_dialing else 0
        state.stop_deadline = deadline = min(state.stop_deadline, clock.now + timeout_s)
        # Until a neighbor has reported, the swarm time and so the window may be wrong.
        if clock.is_due(deadline) or not (reporting := self._neighbors.list_reporting()):
            return
        reporting.sort(key=lambda each: (each.capability <= Capability.SLOW, -each.connection.heard_at))
        contacts = [each.contact for each in reporting]
        # Peers that stop together take turns, since each can only get cover from those that still have their values.
        has_values = state.recorder.get_values() or any(each.content.totals for each in state.entries.values())
        turn_at = deadline - STOP_TIMEOUT_S + (self._turn_delay_s if has_values and not state.is_closing else 0)
        start_at = max(context.started_at + _CONNECT_TIMEOUT_S, turn_at, self._author.promised_until)
        if clock.is_due(min(start_at, deadline - _MIN_BATCH_TIME_S)):
            self._start_batches(contacts[:_MAX_MEMBER_COUNT], _COVER_TIME_FRACTION * (deadline - clock.now))
        if sums := self._forwarder.list_unsent_sums(route):
            running = [each.contact for each in reporting if each.capability is not Capability.UNAVAILABLE]
            connected = [each.contact for each in context.connections if each.can_mix]
            min_count = self._collector.min_contributor_count if context.settings.upload_mode == "masked" else 0
            self._forwarder.hand_over_sums(sums, [*running, *connected, *self._list_contacts()], min_count)

    def _has_work(self, route: OwnerRoute | None) -> bool:
        has_entries = self._has_open_entry() or bool(self._list_unsent_end_rounds())
        is_summing = bool(self._batches) or self._collector.is_collecting or self._flusher.has_open_batch
        is_sending = bool(self._forwarder.list_unsent_sums(route)) or self._forwarder.expects_reply()
        return has_entries or is_summing or is_sending

    def _has_open_entry(self) -> bool:
        state = self._state
        return bool(state.recorder.get_values()) or (state.is_in_use and state.has_untaken_step_counts())

    def _advance_batches(self) -> None:
        for batch in list(self._batches):
            if (content := batch.poll_sum()) is not None:
                self._batches.remove(batch)
                self._state.hold_sum(content)

    def _list_unsent_end_rounds(self) -> list[int]:
        state = self._state
        unsent = (key for key, entry in state.entries.items() if not entry.collection_ids)
        # The newest window may be about to become active.
        expected_round = state.schedule.get_open_rounds().start if state.is_in_use else None
        return [key for key in unsent if key in state.active_end_rounds or key == expected_round]

    def _start_batches(self, members: Sequence[Contact], timeout_s: float) -> None:
        context, state = self._context, self._state
        entries: list[MetricSum] = [state.entries.pop(key).content for key in self._list_unsent_end_rounds()]
        if self._has_open_entry():
            entries.append(state.take_open_values(context.state.peer_id, state.schedule.get_open_rounds()))
        for entry in entries:
            if entry.totals and context.settings.upload_mode == "masked":
                self._batches.append(CoverBatch(context, self._author, entry, members, timeout_s))
            else:
                state.hold_sum(entry)
