"""Messages that settle what directories of disk format 1 or 2 had open. A swarm that had none never sends them."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength, Range
from pushsum.base.documents import MAX_DOCUMENT_NUMBER
from pushsum.base.weights import SignedPeerUnits

NOTICE_BUCKET_COUNT = 1024
MAX_NOTICE_COUNT = 2048
UNKNOWN_NUMBER = -1
MAX_MAGNITUDE = 1e100
ShareNumber = Annotated[int, Range(UNKNOWN_NUMBER, 2**63 - 2)]
GenerationNumber = Annotated[int, Range(0, MAX_DOCUMENT_NUMBER)]
_Count = Annotated[int, Range(0, 2**62)]
_Digest = Annotated[int, Range(0, 2**64 - 1)]
_Magnitude = Annotated[float, Range(0, MAX_MAGNITUDE)]
_ChannelKey = tuple[Annotated[int, Range(-(2**128), 2**128)], _Digest]


@dataclass(frozen=True, slots=True, order=True)
class WeightNotice:
    """An old directory, or a share that was open, has brought `surplus_units` more weight than it had joined with."""

    # In seconds of the wall clock. It only orders the repayments of provisional weight.
    announced_at: Annotated[int, Range(0, 2**62)]
    surplus_units: SignedPeerUnits
    # The generation of the old directory.
    generation_number: GenerationNumber
    # `Training.step_rate` of the old directory, and its `Training.distance` if its model has been averaged. Or 0.
    step_rate: _Magnitude = 0.0
    averaged_distance: _Magnitude = 0.0
    # Those of the `OldDirectory`, which tell its copies apart. All are 0 for a share, and if 0.5 has announced it.
    digest: _Digest = 0
    update_count: _Count = 0
    version: tuple[_Magnitude, _Count] = (0.0, 0)

    def merge(self, other: "WeightNotice") -> "WeightNotice":
        return min(self, other)


@dataclass(frozen=True, slots=True)
class CursorNotice:
    """A sender's question about a channel, and the answer of the disk that has its inbox."""

    last_sent_number: ShareNumber
    credited_number: ShareNumber = UNKNOWN_NUMBER
    # Set only for an upload that its receiver has not credited.
    sealing_key: Annotated[bytes, MaxLength(32)] = b""

    def merge(self, other: "CursorNotice") -> "CursorNotice":
        return CursorNotice(
            max(self.last_sent_number, other.last_sent_number),
            max(self.credited_number, other.credited_number),
            max(self.sealing_key, other.sealing_key),
        )


@dataclass(frozen=True, slots=True)
class NoticeList:
    # By the id of the directory or share.
    weights: Annotated[dict[_Digest, WeightNotice], MaxLength(MAX_NOTICE_COUNT)] = field(default_factory=dict)
    cursors: Annotated[dict[_ChannelKey, CursorNotice], MaxLength(MAX_NOTICE_COUNT)] = field(default_factory=dict)

    def __len__(self) -> int:
        return len(self.weights) + len(self.cursors)


@dataclass(frozen=True, slots=True)
class NoticeDigest:
    digest: _Digest
    # Whether it follows the last `NoticeList` of a reply to a `NoticeRequest`.
    is_reply: bool = False


@dataclass(frozen=True, slots=True)
class NoticeRequest:
    """Asks for the notices of the buckets whose digests differ. Each digest has 8 bytes."""

    bucket_digests: bytes


@dataclass(frozen=True, slots=True)
class UpgradeHandover:
    """One part of what a leaver has open: a serialized `Inheritance`, and the blob of its share."""

    number: _Digest
    data: Buffer
    blob: Buffer


@dataclass(frozen=True, slots=True)
class UpgradeHandoverReply:
    """The receiver has saved the `UpgradeHandover` with `number`."""

    number: _Digest


UpgradeMessage = NoticeList | NoticeDigest | NoticeRequest | UpgradeHandover | UpgradeHandoverReply
