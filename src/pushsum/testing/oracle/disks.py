"""Reads data directories into history records."""

from pathlib import Path

from pushsum.peer.holdings import read_holdings
from pushsum.protocol.audit import build_ledger_report
from pushsum.protocol.state import PeerState
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_state
from pushsum.testing.oracle.history import Amount, Disk
from pushsum.testing.oracle.ledger_reports import encode_report
from pushsum.testing.oracle.projection import Projection


def read_disk(peer: int, data_directory: Path, projection: Projection) -> Disk:
    """Return the holdings, open shares and last receipt of a stopped or paused peer."""
    holdings = read_holdings(data_directory)
    amount = Amount(mass=projection.project_tensors(holdings.mass), weight_units=holdings.weight_units)
    state = _read_state(data_directory)
    staged = {}
    for share_id, share in state.incoming.items():
        if share.mass is not None:
            mass = projection.project_tensors(state.schema.split(share.mass.expand(state.schema.size)))
            staged[_format_share_id(share_id)] = Amount(mass=mass, weight_units=share.weight)
    return Disk(
        peer=peer,
        holdings=amount,
        staged=staged,
        committed=[_format_share_id(share_id) for share_id, share in state.outgoing.items() if share.is_committed],
        last_receipt=next(reversed(state.receipts.recent.values()), None),
        rollback_count=state.ledger.rollback_count,
        ledger_report=encode_report(build_ledger_report(state)),
    )


def has_left(data_directory: Path) -> bool:
    return _read_state(data_directory).has_left


def _read_state(data_directory: Path) -> PeerState:
    return read_state(LocalDirectory(data_directory))


def _format_share_id(share_id: tuple[int, int]) -> str:
    return "{:x}-{}".format(*share_id)
