"""The messages that spread what the operator has signed."""

from dataclasses import dataclass

from pushsum.base.arrays import Buffer
from pushsum.base.documents import DocumentKind


@dataclass(frozen=True, slots=True)
class PieceInventory:
    """The pieces that the sender has of a generation that it is downloading. It also acknowledges a PieceReply."""

    generation_number: int
    piece_mask: int


@dataclass(frozen=True, slots=True)
class DocumentInventory:
    """The number of the sender's newest signed document of each kind, or 0. It is valid before the Hello too."""

    # Indexed by `DocumentKind`. A kind that only one end lists is ignored.
    numbers: tuple[int, ...]
    needs_reply: bool = False
    # Those of all the sender's documents, which tell two of one number apart. Empty if it compares only numbers.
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
    generation_number: int
    piece_index: int
    # Empty if the sender is busy, or lacks the piece.
    data: Buffer
