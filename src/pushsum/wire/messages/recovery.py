"""The messages with which the neighbors of a lost owner recover its sums. See `mixing/recovery/sum_recovery.py`."""

import enum
from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.constraints import MaxLength, StripeIndex, check_range
from pushsum.codec.key_agreement import KEY_SIZE_BYTES
from pushsum.ledger.shares import Contact

MAX_CHECKPOINT_COUNT = 8
MAX_WITNESS_COUNT = 3


@dataclass(frozen=True, slots=True)
class ChannelCursors:
    """The last share numbers on the channels between an owner and one neighbor."""

    committed_number: int
    credited_number: int
    # By stripe index, for masked uploads.
    summed_numbers: dict[StripeIndex, int]


@dataclass(frozen=True, slots=True)
class SumCheckpoint:
    """A state of an owner in which it had committed all of its sums to other peers."""

    # The owner's sequence number in that state.
    sequence: int
    # No neighbor that `cursors` omits has had a flow since this sequence number, unless it is in `voters`.
    base_sequence: int
    # By the neighbor's incarnation.
    cursors: dict[int, ChannelCursors]
    # The incarnations of the owner's other members. Each one's copy omits the cursors of the others.
    voters: tuple[int, ...]


Checkpoints = Annotated[tuple[SumCheckpoint, ...], MaxLength(MAX_CHECKPOINT_COUNT)]


@dataclass(frozen=True, slots=True)
class CheckpointReport:
    """From an owner to a neighbor."""

    # Those that the owner has not sent on this connection before.
    checkpoints: Checkpoints
    # No recovery uses a checkpoint before this one.
    confirmed_sequence: int
    # The owner's sequence number after its last flow that no neighbor can compensate.
    untracked_sequence: int
    # Some of the owner's members, or None if the receiver is one.
    witnesses: Annotated[tuple[Contact, ...], MaxLength(MAX_WITNESS_COUNT)] | None
    # Of the receiver's compensation channel.
    sealing_key: bytes = field(repr=False)
    sequence: int

    def check_invariants(self) -> None:
        check_range("the size of sealing_key", len(self.sealing_key), KEY_SIZE_BYTES, KEY_SIZE_BYTES)


class RecoveryStatus(enum.Enum):
    """What a peer knows of the sums of an owner that another peer has lost."""

    UNKNOWN = 0
    CONNECTED = 1
    # The owner has returned or handed over, or a flow cannot be compensated.
    CANCELED = 2
    # The peer was no member, and waits for a decision itself.
    WAITING = 3
    VOTED = 4
    DECIDED = 5


@dataclass(frozen=True, slots=True)
class RecoveryRequest:
    """Asks for a `RecoveryReply`. The owner itself answers with a `CheckpointReport`."""

    owner_incarnation: int


@dataclass(frozen=True, slots=True)
class RecoveryReply:
    owner_incarnation: int
    status: RecoveryStatus
    checkpoints: Checkpoints = ()
    # With DECIDED, the checkpoint that was chosen.
    confirmed_sequence: int = 0
    # The last checkpoint of which the sender has all of its shares.
    complete_sequence: int = 0
    untracked_sequence: int = 0


RecoveryMessage = CheckpointReport | RecoveryRequest | RecoveryReply
