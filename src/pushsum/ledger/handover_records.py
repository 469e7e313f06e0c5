"""What a leaver passes to a successor, so that everything that it had open can still settle exactly."""

from dataclasses import dataclass, field

from pushsum.base.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.ledger.ledger import MODEL_MASS_NAME, Liability, PeerObservation
from pushsum.ledger.shares import Channel, Inbox, Outbox, RecordsShare
from pushsum.ledger.state import StagedMass
from pushsum.ledger.weights import MAX_UNITS
from pushsum.serialization import DecodeError, Serializer

_MAX_HEADER_SIZE_BYTES = 4 * 2**20


@dataclass(frozen=True, slots=True)
class HandoverRecords:
    """Each field is the entries that move out of the leaver's field of that name. The first two are only copied."""

    joins: dict[int, int] = field(default_factory=dict)
    observations: tuple[PeerObservation, ...] = ()
    outboxes: dict[Channel, Outbox] = field(default_factory=dict)
    inboxes: dict[int, Inbox] = field(default_factory=dict)
    staged: dict[tuple[int, int], StagedMass] = field(default_factory=dict)
    liabilities: dict[int, Liability] = field(default_factory=dict)
    # The archive blobs that the other fields name.
    blobs: dict[str, Buffer] = field(default_factory=dict)


_SERIALIZER: Serializer[HandoverRecords] = Serializer(HandoverRecords, _MAX_HEADER_SIZE_BYTES)


def encode_estate(estate: HandoverRecords) -> RecordsShare:
    return RecordsShare(b"".join(_SERIALIZER.encode(estate)))


def decode_estate(share: RecordsShare) -> HandoverRecords:
    """Return the estate in `share`, or raise ProtocolError."""
    try:
        estate = _SERIALIZER.decode(share.data) if share.data else HandoverRecords()
    except DecodeError as error:
        raise ProtocolError(f"invalid estate: {error}") from error
    chains = [liability.chain for liability in estate.liabilities.values()]
    weights = [
        *estate.joins.values(),
        *(each.joined_weight for each in estate.observations),
        *(each.weight for each in estate.staged.values()),
        *(abs(mass.weight * mass.sign) for chain in chains for entry in chain for mass in entry.resumed),
    ]
    if not all(0 <= weight <= MAX_UNITS for weight in weights):
        raise ProtocolError("invalid estate: a weight is out of range")
    blob_names = {mass.blob_name for chain in chains for entry in chain for mass in entry.resumed if mass.blob_name}
    blob_names.update(each.blob_name for each in estate.staged.values())
    has_valid_names = all(name.isascii() and name.replace("-", "").isalnum() and len(name) < 64 for name in blob_names)
    if blob_names - {MODEL_MASS_NAME} != estate.blobs.keys() or not has_valid_names:
        raise ProtocolError("invalid estate: its blobs are not the ones that it names")
    if not all(chains) or any(outbox.archived for outbox in estate.outboxes.values()):
        raise ProtocolError("invalid estate: it has an empty chain or an archived outbox")
    return estate
