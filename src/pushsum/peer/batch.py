"""One batch of a peer's work: inputs go through the core, and its records are saved before any output is returned.

A real peer and the simulator both run this processor, and neither can reach the core's output in another way. It uses
no event loop, clock or socket.
"""

import contextlib
import logging
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.base.phases import Throttle
from pushsum.errors import InvalidInputError, PushsumError, StorageError
from pushsum.network.events import (
    Connected,
    Disconnected,
    FrameReceived,
    MessageReceived,
    NetworkEvent,
    RevocationListReceived,
    VersionRefused,
)
from pushsum.overlay.effects import Effects, Opening
from pushsum.peer.core_protocol import Core
from pushsum.serialization import DecodeError
from pushsum.wire.messages import MESSAGE_SERIALIZER, DocumentDelivery, Message

CoreT = TypeVar("CoreT", bound=Core)
# Up to this size a batch runs on the event loop, where it is cheaper than in a thread (journal/transport.md).
MAX_INLINE_PARAMETER_COUNT = 100_000
# A burst of updates ends after a pause of about three times what saving one takes, or after this many rounds.
_BURST_PAUSE_S_PER_PARAMETER, _BURST_PAUSE_S_PER_TENSOR = 3e-8, 1.5e-4
_MAX_BURST_ROUNDS = 0.25
_logger = logging.getLogger(__name__)


class Pending:
    """The type of `PENDING`, which `Call.poll` returns to be polled again in the next batch."""


PENDING = Pending()


@dataclass(slots=True, eq=False)
class Call:
    """An application call. It is polled in every batch until it returns a value or raises a PushsumError."""

    # Takes the processor's core and the time.
    poll: Callable[[Any, float], Any]
    # A batch runs at this time at the latest, so that `poll` can time out.
    deadline: float = math.inf
    # Whether it saves an update that no other peer waits for. A burst of such calls is sealed and published once.
    may_start_burst: bool = False
    # Whether it changes nothing in the core, which therefore need not advance for it.
    is_read_only: bool = False
    result: Any = PENDING
    error: PushsumError | None = None

    @property
    def is_finished(self) -> bool:
        return self.result is not PENDING or self.error is not None


@dataclass(slots=True)
class BatchOutput:
    """What the driver may do now that the batch is saved, in field order."""

    # If set, connections with revoked devices must be cut, and the limits that depend on documents updated.
    has_new_documents: bool
    openings: list[Opening]
    sends: list[tuple[int, Message]]
    closes: list[int]


class RecordStore(Protocol):
    def save(self, effects: Effects[Any], state: Any) -> None:
        """Save `effects.records` atomically, and durably if `effects.must_sync`. `state` includes them."""


class VerifiedDocuments(Protocol):
    """The signed documents of a device."""

    def list_documents(self) -> list[SignedDocument]:
        """Return the documents in use. The newest of each kind comes first."""

    def install_received(self, kind: DocumentKind, data: bytes) -> None:
        """Verify, use and save the document of `kind` in `data` if it is newer. Raise InvalidInputError if forged."""

    def save_documents(self) -> None:
        """Repeat each save that has raised StorageError."""


class BatchProcessor(Generic[CoreT]):
    """Runs `core`, saves its records in `store`, and installs what it receives in `documents`. Not thread-safe.

    With a `slowdown` above 1, rounds start that many periods apart, offset by the fraction `round_phase` of that.
    """

    def __init__(
        self,
        core: CoreT,
        store: RecordStore,
        documents: VerifiedDocuments,
        slowdown: float,
        round_phase: float,
        now: float,
    ) -> None:
        self.core = core
        self._store = store
        self._documents = documents
        self._slowdown = slowdown
        self._earliest_round_time = now + round_phase * self._slow_round_period_s
        # The start of the last burst, and its end unless a further update comes first.
        self._burst = -math.inf, -math.inf
        # Whether a call may have changed the core after its last full `advance`.
        self.has_written = True
        self._applied_documents: list[SignedDocument] = []

    @property
    def _slow_round_period_s(self) -> float:
        return self._slowdown * self.core.settings.round_period_s if self._slowdown > 1 else 0.0

    def get_deadline(self) -> float:
        """Return the latest time at which to run the next batch."""
        return max(self._burst[1], min(self.core.get_deadline(), self._get_round_deadline() + self.core.round_slack_s))

    def process_batch(
        self, events: list[NetworkEvent], calls: list[Call], throttle: Throttle, bytes_sent: int, now: float
    ) -> BatchOutput:
        """Handle and empty `events`, apply `throttle`, poll `calls`, and save. After an exception the peer must stop.

        `bytes_sent` is the network's count for this run, which the fleet metrics report.
        `now` is when the events were collected. A later time could expire a timeout whose answer has just arrived.
        """
        refused_ids: list[int] = []
        is_in_burst, is_timer_batch = self._update_burst(events, calls, now), not (events or calls)
        self.core.record_bytes_sent(bytes_sent)
        has_new_documents = self._apply_documents(now)
        events.reverse()
        while events:
            # Popping frees each frame as soon as the core is done with it.
            for connection_id, delivery in self._take_deliveries(events.pop(), refused_ids, now):
                has_new_documents |= self._install_delivery(connection_id, delivery, refused_ids, now)
        self.core.apply_throttle(throttle, now)
        if now >= self._get_round_deadline():
            self.core.start_round(now)
            self._earliest_round_time = now + self._slow_round_period_s
            with contextlib.suppress(StorageError):
                self._documents.save_documents()
        has_writing_call = not all(each.is_read_only for each in calls)
        if not (is_timer_batch or has_writing_call or self.has_written):
            self.core.advance_if_changed(now)
        elif not is_in_burst:
            self.core.advance(now)
        self.has_written = has_writing_call
        for call in calls:
            self._poll_call(call, now)
        # A small update and its upload then share one sync. A large one gets its receipt first.
        is_small = self.core.schema.size <= MAX_INLINE_PARAMETER_COUNT
        if calls and is_small and self.core.phase == "active" and self.core.get_deadline() <= now:
            self.core.advance(now)
            pending = [each for each in calls if not each.is_finished]
            self.has_written = not all(each.is_read_only for each in pending)
            for call in pending:
                self._poll_call(call, now)
        effects = self.core.take_effects()
        self._save_effects(effects)
        return BatchOutput(has_new_documents, effects.openings, effects.sends, refused_ids + effects.closes)

    def _apply_documents(self, now: float) -> bool:
        """Return whether any document is new to the core."""
        if (documents := self._documents.list_documents()) == self._applied_documents:
            return False
        self._applied_documents = list(documents)
        return self.core.apply_documents(documents, now)

    def _update_burst(self, events: list[NetworkEvent], calls: list[Call], now: float) -> bool:
        """Start, extend or end a burst. Return whether this batch continues one, and so only saves its updates."""
        size, (started_at, ends_at) = self.core.schema.size, self._burst
        if size <= MAX_INLINE_PARAMETER_COUNT or events or not calls or not all(each.may_start_burst for each in calls):
            self._burst = -math.inf, -math.inf
            return False
        started_at = started_at if now < ends_at else now
        max_ends_at = started_at + _MAX_BURST_ROUNDS * self.core.settings.round_period_s
        pause_s = _BURST_PAUSE_S_PER_PARAMETER * size + _BURST_PAUSE_S_PER_TENSOR * len(self.core.schema.specs)
        self._burst = started_at, min(now + pause_s, max_ends_at)
        return now < ends_at

    def _save_effects(self, effects: Effects[Any]) -> None:
        """Save the records of `effects`. Tests replace this method to check that sending first is detected."""
        self._store.save(effects, self.core.state)

    def _get_round_deadline(self) -> float:
        return max(self.core.get_round_deadline(), self._earliest_round_time)

    def _take_deliveries(
        self, event: NetworkEvent, refused_ids: list[int], now: float
    ) -> list[tuple[int, DocumentDelivery]]:
        """Handle `event`, and return the documents that it has delivered, each with its connection id."""
        if isinstance(event, RevocationListReceived):
            return [(event.connection_id, DocumentDelivery(DocumentKind.REVOCATION_LIST, event.data))]
        self._handle_event(event, refused_ids, now)
        return self.core.take_unverified_documents()

    def _install_delivery(
        self, connection_id: int, delivery: DocumentDelivery, refused_ids: list[int], now: float
    ) -> bool:
        """Return whether `delivery` is a new document. One that applies but is not yet saved keeps its connection."""
        documents = list(self._documents.list_documents())
        try:
            self._documents.install_received(delivery.kind, bytes(delivery.data))
        except (InvalidInputError, StorageError) as error:
            if self._documents.list_documents() == documents:
                self._refuse_connection(connection_id, str(error), refused_ids, now)
            else:
                _logger.warning("%s", error)
        return self._apply_documents(now)

    def _handle_event(self, event: NetworkEvent, refused_ids: list[int], now: float) -> None:
        connection_id = event.connection_id
        if connection_id in refused_ids:
            return
        if isinstance(event, MessageReceived):
            self.core.handle_message(connection_id, event.message, now)
        elif isinstance(event, FrameReceived):
            try:
                message = MESSAGE_SERIALIZER.decode(event.frame)
            except DecodeError as error:
                self._refuse_connection(connection_id, f"malformed frame: {error}", refused_ids, now)
            else:
                self.core.handle_message(connection_id, message, now)
        elif isinstance(event, Connected):
            certificate = event.remote_name, event.remote_limits
            self.core.handle_connected(
                connection_id, event.remote_host, now, event.remote_port, event.local_address, *certificate
            )
        elif isinstance(event, VersionRefused):
            self.core.handle_version_refusal(connection_id, event.error, now)
        elif isinstance(event, Disconnected):
            if event.refused_host is not None:
                # The core records refusals only for connections that it knows.
                self.core.handle_connected(connection_id, event.refused_host, now)
            self.core.handle_disconnected(connection_id, now, event.refusal, event.failure)
        else:
            self.core.handle_progress(connection_id, now)

    def _refuse_connection(self, connection_id: int, reason: str, refused_ids: list[int], now: float) -> None:
        refused_ids.append(connection_id)
        self.core.handle_disconnected(connection_id, now, reason)

    def _poll_call(self, call: Call, now: float) -> None:
        try:
            call.result = call.poll(self.core, now)
        except StorageError:
            raise
        except PushsumError as error:
            call.error = error
