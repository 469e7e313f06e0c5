"""Read-only views of a stopped or paused peer's data directory. They take no lock and write nothing."""

import os

from pushsum.protocol.audit import LedgerReport, build_ledger_report
from pushsum.protocol.weights import to_float
from pushsum.results import Holdings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_state


def read_holdings(data_directory: str | os.PathLike[str]) -> Holdings:
    """Return all the mass (in float64) and weight that the directory holds."""
    state = read_state(LocalDirectory(data_directory))
    weight_units = state.compute_weight()
    return Holdings(state.schema.split(state.compute_mass()), to_float(weight_units), weight_units)


def read_ledger_report(data_directory: str | os.PathLike[str]) -> LedgerReport:
    """Return the directory's part of an audit."""
    return build_ledger_report(read_state(LocalDirectory(data_directory)))
