"""Read-only views of a stopped or paused peer's data directory. They take no lock and write nothing."""

import itertools
import os

import numpy as np

from pushsum.errors import InvalidInputError
from pushsum.protocol.audit import LedgerReport, build_ledger_report
from pushsum.protocol.shares import IncomingShare, ShareId
from pushsum.protocol.weights import to_float
from pushsum.results import Holdings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_state


def read_holdings(data_directory: str | os.PathLike[str], *other_directories: str | os.PathLike[str]) -> Holdings:
    """Return all the mass (in float64) and weight that the directories hold.

    A share that its sender has committed and its receiver has not yet credited is on neither disk alone. It is
    included if both directories are given.
    """
    directories = (data_directory, *other_directories)
    if len({os.path.realpath(directory) for directory in directories}) < len(directories):
        raise InvalidInputError("a data directory is repeated, so its mass would be counted twice")
    states = (read_state(LocalDirectory(directory)) for directory in other_directories)
    first = read_state(LocalDirectory(data_directory))
    schema, total_mass, weight_units = first.schema, np.zeros(first.schema.size), 0
    committed_ids: set[ShareId] = set()
    incoming: dict[ShareId, IncomingShare] = {}
    for state in itertools.chain([first], states):
        if (state.swarm_id, state.schema.fingerprint) != (first.swarm_id, schema.fingerprint):
            raise InvalidInputError("the data directories belong to different swarms or models")
        total_mass += state.compute_mass()
        weight_units += state.compute_weight()
        committed_ids.update(share_id for share_id, share in state.outgoing.items() if share.is_committed)
        incoming |= state.incoming
    for share_id, share in incoming.items():
        if share_id in committed_ids and share.mass is not None:
            total_mass += share.mass.expand(schema.size)
            weight_units += share.weight
    return Holdings(schema.split(total_mass), to_float(weight_units), weight_units)


def read_ledger_report(data_directory: str | os.PathLike[str]) -> LedgerReport:
    """Return the directory's part of an audit."""
    return build_ledger_report(read_state(LocalDirectory(data_directory)))
