"""What a leaver passes to a successor, so that everything that it had open can still settle exactly."""

from dataclasses import dataclass, field

from pushsum.base.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.ledger.channels import Channel
from pushsum.ledger.ledger import MODEL_MASS_NAME, Liability, PeerObservation
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.shares import Inbox, Outbox, RecordsShare
from pushsum.ledger.staged_shares import StagedMasses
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
    staged: StagedMasses = field(default_factory=dict)
    liabilities: dict[int, Liability] = field(default_factory=dict)
    # The archive blobs that the other fields name.
    blobs: dict[str, Buffer] = field(default_factory=dict)
    # Copied from `Ledger.lineage_histories`.
    archived_lineages: tuple[Lineage, ...] = ()


_SERIALIZER: Serializer[HandoverRecords] = Serializer(HandoverRecords, _MAX_HEADER_SIZE_BYTES)


def encode_handover_records(handover: HandoverRecords) -> RecordsShare:
    return RecordsShare(b"".join(_SERIALIZER.encode(handover)))


def decode_handover_records(share: RecordsShare) -> HandoverRecords:
    """Return the records in `share`, or raise ProtocolError."""
    try:
        handover = _SERIALIZER.decode(share.data) if share.data else HandoverRecords()
    except DecodeError as error:
        raise ProtocolError(f"invalid handover records: {error}") from error
    chains = [liability.chain for liability in handover.liabilities.values()]
    weights = [
        *handover.joins.values(),
        *(each.joined_weight for each in handover.observations),
        *(each.weight for each in handover.staged.values()),
        *(abs(mass.weight * mass.sign) for chain in chains for entry in chain for mass in entry.resumed),
    ]
    if not all(0 <= weight <= MAX_UNITS for weight in weights):
        raise ProtocolError("invalid handover records: a weight is out of range")
    blob_names = {mass.blob_name for chain in chains for entry in chain for mass in entry.resumed if mass.blob_name}
    blob_names.update(each.blob_name for each in handover.staged.values())
    has_valid_names = all(name.isascii() and name.replace("-", "").isalnum() and len(name) < 64 for name in blob_names)
    if blob_names - {MODEL_MASS_NAME} != handover.blobs.keys() or not has_valid_names:
        raise ProtocolError("invalid handover records: `blobs` does not match the blob names in the records")
    if not all(chains) or any(outbox.archived for outbox in handover.outboxes.values()):
        raise ProtocolError("invalid handover records: a chain is empty or an outbox is archived")
    return handover
