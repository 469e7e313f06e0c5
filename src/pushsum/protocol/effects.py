"""What the core asks of its driver, and what the driver provides to the core."""

from dataclasses import dataclass, field
from typing import Protocol

from pushsum.arrays import Buffer
from pushsum.ledger.records import Record
from pushsum.protocol.messages import Message


@dataclass(slots=True)
class Effects:
    """One batch of output. The driver performs it in field order, and so saves before it sends.

    It appends `records` to the log and, if `must_sync`, syncs the log. Only then does it dial, send, close,
    and return the results of the application calls in the batch.
    """

    records: list[Record] = field(default_factory=list)
    must_sync: bool = False
    # (connection_id, "host:port"). A message for a connection that is still being dialed is queued.
    dials: list[tuple[int, str]] = field(default_factory=list)
    sends: list[tuple[int, Message]] = field(default_factory=list)
    # Closed after their queued messages, as far as these can be sent without waiting long.
    closes: list[int] = field(default_factory=list)

    def take(self) -> "Effects":
        """Return this batch, and start an empty one."""
        taken = Effects(self.records, self.must_sync, self.dials, self.sends, self.closes)
        self.records, self.must_sync, self.dials, self.sends, self.closes = [], False, [], [], []
        return taken


class Archive(Protocol):
    """Named, immutable blobs that are too large and too rarely read to keep in memory."""

    def save_blob(self, name: str, parts: list[Buffer]) -> None:
        """Store the concatenation of `parts` durably before returning."""

    def load_blob(self, name: str) -> Buffer: ...

    def retain_blobs(self, names: set[str]) -> None:
        """Delete every blob whose name is not in `names`, once the log is next synced."""
