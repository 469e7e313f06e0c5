"""Messages that settle what directories of disk format 1 or 2 had open. A swarm that had none never sends them."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength, Range
from pushsum.base.weights import SignedPeerUnits

NOTICE_BUCKET_COUNT = 1024
MAX_NOTICE_COUNT = 2048
UNKNOWN_NUMBER = -1
ShareNumber = Annotated[int, Range(UNKNOWN_NUMBER, 2**63 - 2)]
_Digest = Annotated[int, Range(0, 2**64 - 1)]
_ChannelKey = tuple[Annotated[int, Range(-(2**128), 2**128)], _Digest]


@dataclass(frozen=True, slots=True, order=True)
class WeightNotice:
    """An old directory, or a share that was open, has brought `surplus_units` more weight than it had joined with."""

    # In seconds of the wall clock. It only orders the repayments of provisional weight.
    announced_at: Annotated[int, Range(0, 2**62)]
    surplus_units: SignedPeerUnits
    # The generation of the old directory.
    generation_number: Annotated[int, Range(0, 2**32 - 1)]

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
