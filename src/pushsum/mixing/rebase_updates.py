"""The updates that a peer saves by itself, which its application reads with `get_rebase`."""

from dataclasses import replace

from pushsum.base.arrays import Float64Array
from pushsum.codec.updates import compute_update_digest, encode_update
from pushsum.ledger.ledger import ResumedMass
from pushsum.ledger.rebase_state import REBASE_ID_PREFIX, RebaseUpdate, SavedRebases
from pushsum.ledger.records import MassResumed, UpdateSaved
from pushsum.ledger.shares import RawBlock
from pushsum.ledger.weights import to_float
from pushsum.overlay.context import PeerContext
from pushsum.results import Receipt

# Each keeps a blob of the model's size. A peer whose application reads none of them stops rebasing.
MAX_UNACKNOWLEDGED_REBASE_COUNT = 8


def has_max_rebase_count(saved: SavedRebases) -> bool:
    return len({each.rebased_at for each in saved.list_unacknowledged()}) >= MAX_UNACKNOWLEDGED_REBASE_COUNT


def save_rebase_update(
    context: PeerContext, delta: Float64Array, scale: float, rebased_at: float, *, is_correction: bool
) -> None:
    """Save `delta`, unless it is zero, with a receipt of `scale`. `RebaseUpdate` has the other parameters."""
    writer, state, clock = context.writer, context.writer.state, context.clock
    values = state.holding.cast_values(delta)
    weight = to_float(state.joined_weight) * scale
    blocks = (RawBlock(stripe.index, weight, stripe.select(values)) for stripe in state.stripes)
    if (blob_name := writer.save_blocks(tuple(each for each in blocks if each.values.any()))) is None:
        return
    update_id = f"{REBASE_ID_PREFIX}{context.rng.getrandbits(64):016x}"
    index, saved, digest = state.receipts.count + 1, state.rebases, compute_update_digest(values, as_step=False)
    receipt = Receipt(update_id, index, clock.round_index, scale, digest, state.generation_number)
    writer.write(clock.build_record())
    writer.write(UpdateSaved(receipt, encode_update(values, state.stripes), None, state.is_last_update_step))
    # If this disk turns out to be an old copy, the rebase is written off with the mass that it was for.
    writer.write(MassResumed(ResumedMass(blob_name, 0, 0)))
    unacknowledged = saved.list_unacknowledged()
    if saved.is_enabled is None:
        # No application reads them, and they must not stop the peer from rebasing.
        unacknowledged = unacknowledged[2 - MAX_UNACKNOWLEDGED_REBASE_COUNT :]
    kept = [each for each in saved.updates if each.rebased_at == rebased_at or each in unacknowledged]
    kept.append(RebaseUpdate(receipt, blob_name, rebased_at, is_correction))
    writer.write(replace(saved, updates=tuple(kept)), sync=True)
