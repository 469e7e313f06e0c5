"""What the core asks of its driver, and what the driver provides to the core."""

from dataclasses import dataclass, field
from typing import Generic, Protocol, TypeVar

from pushsum.base.arrays import Buffer
from pushsum.wire.messages import Message

RecordT = TypeVar("RecordT")


@dataclass(frozen=True, slots=True)
class Dial:
    connection_id: int
    address: str
    from_punch_port: bool
    # The IP addresses of a host name at which this peer has reached itself. They are used only if it has no other.
    own_hosts: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class Punch:
    """Connect from the punch port to a peer that does the same with the same token."""

    connection_id: int
    token: int
    addresses: tuple[str, ...]
    is_client: bool


@dataclass(frozen=True, slots=True)
class Tunnel:
    """Connect, with end-to-end TLS, through the connection to a relay."""

    connection_id: int
    token: int
    via_connection_id: int
    is_client: bool


@dataclass(frozen=True, slots=True)
class Relay:
    """Forward a tunnel between two connections. Its end is reported like that of a connection."""

    connection_id: int
    token: int
    first_connection_id: int
    second_connection_id: int


Opening = Dial | Punch | Tunnel | Relay


@dataclass(slots=True)
class Effects(Generic[RecordT]):
    """One batch of output. The driver performs it in field order, and so saves before it sends.

    It appends `records` to the log and, if `must_sync`, syncs the log. Only then does it open, send, close,
    and return the results of the application calls in the batch.
    """

    records: list[RecordT] = field(default_factory=list)
    must_sync: bool = False
    # A message for a connection that is still opening is queued.
    openings: list[Opening] = field(default_factory=list)
    sends: list[tuple[int, Message]] = field(default_factory=list)
    # Closed after their queued messages, as far as these can be sent without waiting long.
    closes: list[int] = field(default_factory=list)

    def take(self) -> "Effects[RecordT]":
        """Return this batch, and start an empty one."""
        taken = Effects(self.records, self.must_sync, self.openings, self.sends, self.closes)
        self.records, self.must_sync, self.openings, self.sends, self.closes = [], False, [], [], []
        return taken


class Archive(Protocol):
    """Named, immutable blobs that are too large and too rarely read to keep in memory."""

    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        """Store the concatenation of `parts` durably before returning."""

    def can_save_blob(self, size_bytes: int) -> bool:
        """Return whether the limit on writes allows a blob of `size_bytes`, and the records of an opening."""

    def load_blob(self, name: str) -> Buffer: ...

    def get_blob_identity(self, name: str) -> str | None:
        """Return a value that only copying or restoring the blob's file changes, or None if there is no such blob."""

    def retain_blobs(self, names: set[str]) -> None:
        """Delete every blob whose name is not in `names`, once the log is next synced."""
