"""Reads data directories and ledger reports. No other module of the oracle knows how a peer stores either."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

from pushsum.arrays import Float64Array
from pushsum.errors import InvalidInputError
from pushsum.ledger.audit import LEDGER_REPORT_SERIALIZER, LedgerReport, build_ledger_report
from pushsum.ledger.estate import decode_estate
from pushsum.ledger.shares import Channel, EstateShare, Inbox, Outbox, get_weight
from pushsum.ledger.state import load_shares
from pushsum.serialization import DecodeError
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_blob, read_state
from pushsum.testing.oracle.history import Amount, Channels, Disk
from pushsum.testing.oracle.projection import Projection


def read_disk(
    peer: int, data_directory: Path, projection: Projection, published_model: Float64Array | None = None
) -> Disk:
    """Replay the disk of a stopped or paused peer. `read_holdings` cannot match shares with a lost or remote disk."""
    files = LocalDirectory(data_directory)
    state = read_state(files)

    def project_amount(mass: Float64Array, weight_units: int) -> Amount:
        return Amount(
            mass=projection.project_tensors(state.schema.split(mass)),
            weight_units=weight_units,
            generation=state.generation_number,
            model=published_model if state.generation else None,
        )

    def read_channels(outboxes: Mapping[Channel, Outbox], inboxes: Mapping[int, Inbox]) -> Channels:
        channels = Channels()
        for (sender, receiver), outbox in outboxes.items():
            for number, share in enumerate(load_shares(outbox, partial(read_blob, files)), outbox.first_number):
                share_id, mass = f"{sender}:{receiver}:{number}", state.sum_blocks(state.list_share_blocks(share))
                channels.committed[share_id] = project_amount(mass, get_weight(share))
                if isinstance(share, EstateShare):
                    estate = decode_estate(share)
                    channels.estates[share_id] = read_channels(estate.outboxes, estate.inboxes)
        for receiver, inbox in inboxes.items():
            for sender, number in (inbox.cursors or {0: 0}).items():
                channels.cursors[f"{sender}:{receiver}"] = number
        return channels

    ledger = state.ledger
    return Disk(
        peer=peer,
        holdings=project_amount(state.compute_mass(), state.holding.weight),
        **dict(read_channels(state.outboxes, ledger.inboxes)),
        commit_counts={
            f"{ledger.head.incarnation}:{receiver}": count
            for receiver, count in ledger.committed_counts.items()
            if receiver not in ledger.inboxes
        },
        last_receipt=next(reversed(state.receipts.recent.values()), None),
        rollback_count=ledger.rollback_count,
        has_left=state.has_left,
        ledger_report=encode_report(build_ledger_report(state)),
    )


def encode_report(report: LedgerReport) -> bytes:
    return b"".join(LEDGER_REPORT_SERIALIZER.encode(report))


def decode_report(data: bytes) -> LedgerReport:
    try:
        return LEDGER_REPORT_SERIALIZER.decode(data)
    except DecodeError as error:
        raise InvalidInputError(f"a ledger report is damaged, or from another version of pushsum: {error}") from error
