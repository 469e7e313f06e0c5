"""The interface between a pure protocol core and `BatchProcessor`.

Each call takes the monotonic time `now` and performs no I/O except through the archive. After any batch of calls, the
driver takes the effects, performs them in order, and only then reveals the calls' results. Not thread-safe.
"""

from collections.abc import Iterable
from typing import Any, Protocol

from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.documents import SignedDocument
from pushsum.base.phases import Throttle
from pushsum.overlay.effects import Effects
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages import DocumentDelivery, Message
from pushsum.wire.versions import IncompatibleProtocolError


class Core(Protocol):
    @property
    def state(self) -> object:
        """What the store saves. It includes the records that `take_effects` has yet to return."""

    @property
    def schema(self) -> TensorSchema: ...

    @property
    def settings(self) -> SwarmSettings: ...

    @property
    def phase(self) -> str:
        """As in `Status.phase`."""

    @property
    def round_slack_s(self) -> float:
        """How long after `get_round_deadline` the driver may sleep, if no event wakes it."""

    def get_deadline(self) -> float:
        """Return the latest time at which to call `advance`, which may be infinity."""

    def get_round_deadline(self) -> float:
        """Return when to call `start_round`. A slow device calls it less often."""

    def start_round(self, now: float) -> None: ...

    def advance(self, now: float) -> None:
        """Act on everything that has been reported. Call it after each batch of events and rounds."""

    def advance_if_changed(self, now: float) -> None:
        """Replace `advance` if only events have been reported since the last one. Many need only a part of it."""

    def take_effects(self) -> Effects[Any]:
        """Return and clear the records to save and the messages to send, which must happen in that order."""

    def handle_connected(
        self,
        connection_id: int,
        remote_host: str,
        now: float,
        remote_port: int = 0,
        local_address: str | None = None,
        remote_name: str = "",
        remote_limits: DeviceLimits = NO_LIMITS,
    ) -> None:
        """Report a finished handshake. The driver numbers inbound connections -1, -2, and so on."""

    def handle_message(self, connection_id: int, message: Message, now: float) -> None: ...

    def handle_progress(self, connection_id: int, now: float) -> None:
        """Report that part of a still incomplete message has arrived, or that a slow dial has reached its host."""

    def handle_disconnected(
        self, connection_id: int, now: float, refusal: str | None = None, failure: str | None = None
    ) -> None:
        """Report a closed connection, with the reason if TLS or framing refused it, or a failed dial and its cause."""

    def handle_version_refusal(self, connection_id: int, error: IncompatibleProtocolError, now: float) -> None:
        """Report a connection that was closed because the remote peer uses another protocol version."""

    def take_unverified_documents(self) -> list[tuple[int, DocumentDelivery]]:
        """Return the received documents with their connection ids, for the driver to verify and save."""

    def apply_documents(self, documents: Iterable[SignedDocument], now: float) -> bool:
        """Use and spread those of the verified `documents` that are new, and return whether any is."""

    def apply_throttle(self, throttle: Throttle, now: float) -> None:
        """Do what the peer's budget requires. Call it before each `advance`."""

    def record_bytes_sent(self, byte_count: int) -> None:
        """Report that this run has sent `byte_count` bytes."""
