"""What the store needs to know about the state that it saves."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from pushsum.base.arrays import Buffer
from pushsum.serialization import Serializer
from pushsum.storage.frames import Frame, FrameFile

T = TypeVar("T")
StateT = TypeVar("StateT")
RecordT = TypeVar("RecordT")
# Returns the blob with a name.
BlobLoader = Callable[[str], Buffer]
# By blob name. They are lazy, so that only one blob is in memory at a time.
BlobEncoders = dict[str, Callable[[], list[Buffer]]]


@dataclass(frozen=True, slots=True)
class Payload:
    """A verified frame of `file` that has not been read yet."""

    file: FrameFile
    frame: Frame

    def decode(self, serializer: Serializer[T]) -> T:
        # Each array gets its own allocation, so that a long-lived one does not keep the whole frame in memory.
        start = self.frame.offset
        return serializer.decode_ranges(
            lambda offset, size: self.file.read_range(start + offset, size), self.frame.size
        )


# Takes the snapshot, the batches and the blobs of an older format, and returns the state and its new blobs.
Migration = Callable[[Payload, Iterator[Payload], BlobLoader], tuple[StateT, BlobEncoders]]


@dataclass(frozen=True, slots=True)
class StateFormat(Generic[StateT, RecordT]):
    version: int
    snapshot_serializer: Serializer[StateT]
    batch_serializer: Serializer[list[RecordT]]
    apply_record: Callable[[StateT, RecordT], None]
    # Returns about how many passes over the model it takes to apply a record.
    estimate_replay_cost: Callable[[StateT, RecordT], float]
    # Raises CorruptDataError if the state breaks an invariant.
    verify_state: Callable[[StateT], None]
    # By older version.
    migrations: Mapping[int, Migration[StateT]] = field(default_factory=dict)
