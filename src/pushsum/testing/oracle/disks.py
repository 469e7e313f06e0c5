"""Reads data directories and ledger reports. No other module of the oracle knows how a peer stores either."""

from functools import partial
from pathlib import Path

from pushsum.arrays import Float64Array
from pushsum.errors import InvalidInputError
from pushsum.ledger.audit import LEDGER_REPORT_SERIALIZER, LedgerReport, build_ledger_report
from pushsum.ledger.shares import get_weight
from pushsum.ledger.state import load_shares
from pushsum.serialization import DecodeError
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_blob, read_state
from pushsum.testing.oracle.history import Amount, Disk
from pushsum.testing.oracle.projection import Projection


def read_disk(peer: int, data_directory: Path, projection: Projection) -> Disk:
    """Replay the disk of a stopped or paused peer. `read_holdings` cannot match shares with a lost or remote disk."""
    files = LocalDirectory(data_directory)
    state = read_state(files)

    def project_amount(mass: Float64Array, weight_units: int) -> Amount:
        return Amount(mass=projection.project_tensors(state.schema.split(mass)), weight_units=weight_units)

    return Disk(
        peer=peer,
        holdings=project_amount(state.compute_mass(), state.holding.weight),
        committed={
            f"{sender}:{receiver}:{number}": project_amount(state.sum_blocks(blocks), get_weight(share))
            for (sender, receiver), outbox in state.outboxes.items()
            for number, share in enumerate(load_shares(outbox, partial(read_blob, files)), outbox.first_number)
            if (blocks := state.list_share_blocks(share))
        },
        cursors={
            f"{sender}:{receiver}": number
            for receiver, inbox in state.ledger.inboxes.items()
            for sender, number in (inbox.cursors or {0: 0}).items()
        },
        last_receipt=next(reversed(state.receipts.recent.values()), None),
        rollback_count=state.ledger.rollback_count,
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
