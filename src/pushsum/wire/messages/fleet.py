"""The messages that spread what the operator has signed."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base.arrays import Buffer
from pushsum.base.constraints import Range
from pushsum.base.documents import DocumentKind
from pushsum.wire.messages.calls import CallMessage


@dataclass(frozen=True, slots=True)
class PieceInventory:
    """The pieces that the sender has of a generation that it is downloading."""

    generation_number: int
    piece_mask: int
    # The time since any peer was last connected to one with the whole model, or None if the sender knows of none.
    holder_age_s: Annotated[float, Range(0, 2**32)] | None = None


@dataclass(frozen=True, slots=True)
class DocumentInventory:
    """The number of the sender's newest signed document of each kind, or 0. It is valid before the Hello too."""

    # Indexed by `DocumentKind`. A kind that only one end lists is ignored.
    numbers: tuple[int, ...]
    needs_reply: bool = False
    # Those of all the sender's documents, which tell two of one number apart.
    digests: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class DocumentDelivery:
    """A signed document that the receiver's inventory lacks. It is valid before the Hello too."""

    kind: DocumentKind
    data: Buffer


@dataclass(frozen=True, slots=True)
class PieceRequest:
    generation_number: int
    piece_index: int


@dataclass(frozen=True, slots=True)
class PieceReply:
    """Its one payload is the piece."""

    # Whether the sender's map has the caller's join in an earlier generation than the piece's.
    has_earlier_join: bool = False


PieceBody = PieceRequest | PieceReply


@dataclass(frozen=True, slots=True)
class PieceCall:
    """A message of a call whose body is a `PieceBody`. Unlike the engine's calls, it is valid across generations."""

    message: CallMessage
