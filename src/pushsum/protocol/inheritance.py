"""Archived copies of the mass that an incarnation took over, and the debt that they become after a rollback."""

import numpy as np

from pushsum.arrays import Float64Array
from pushsum.protocol.context import Context
from pushsum.protocol.ledger import Inheritance
from pushsum.protocol.records import Started, Thawed
from pushsum.protocol.weights import to_float
from pushsum.tensors import mass

ADOPTED_BLOB_NAME = "adopted"
# Each costs one float64 model on disk. An older debt is exact in weight, and uses the current estimate for its mass.
_ARCHIVED_INCARNATION_COUNT = 4


def archive_inheritance(context: Context, values: Float64Array, weight: int, source_depth: int) -> Inheritance:
    if not values.any():
        return Inheritance(None, weight, source_depth)
    name = f"inherited-{context.rng.getrandbits(63):016x}"
    context.archive.save_blob(name, [values.view(np.uint8).data])
    return Inheritance(name, weight, source_depth)


def start_incarnation(context: Context, started_at: int) -> None:
    state = context.state
    # The archive defers the deletion until the log, whose saved state may still name those blobs, is synced.
    context.archive.retain_blobs(_get_retained_names(context))
    resumed = None
    if state.ledger.chain and not state.is_joining:
        depth = len(state.ledger.chain) - 1
        resumed = archive_inheritance(context, state.compute_mass(), state.compute_weight(), depth)
    context.write(Started(context.rng.getrandbits(63), started_at, resumed), sync=True)


def renew_incarnation(context: Context) -> None:
    """Start an incarnation in a running peer. The caller must close all connections, which name the previous one."""
    start_incarnation(context, context.state.ledger.head.started_at)
    if not context.is_frozen:
        context.write(Thawed(), sync=True)


def compute_debt(context: Context, fork_depth: int) -> tuple[Float64Array, int]:
    """Return the mass and weight that the incarnations from `fork_depth` on took over from those before it."""
    state = context.state
    branch = state.ledger.chain[fork_depth:]
    owed = [credit for link in branch for credit in link.late_credits if credit.source_depth < fork_depth]
    if branch[0].resumed is not None:
        owed.append(branch[0].resumed)
    total, retained_names = np.zeros(state.schema.size), _get_retained_names(context)
    for inheritance in owed:
        if inheritance.blob_name in retained_names:
            total += np.frombuffer(context.archive.load_blob(inheritance.blob_name), np.float64)
        elif inheritance.blob_name is not None:
            mass.add_scaled(total, state.holding.estimate, to_float(inheritance.weight))
    return total, sum(inheritance.weight for inheritance in owed)


def _get_retained_names(context: Context) -> set[str]:
    chain = context.state.ledger.chain
    # An unused head is replaced at the next start, so it must not push a used incarnation out of the archive.
    count = _ARCHIVED_INCARNATION_COUNT + (bool(chain) and not chain[-1].is_used)
    inheritances = [each for link in chain[-count:] for each in (link.resumed, *link.late_credits)]
    return {ADOPTED_BLOB_NAME} | {each.blob_name for each in inheritances if each and each.blob_name}
