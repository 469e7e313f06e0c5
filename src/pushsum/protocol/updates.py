"""Saving a local update exactly once."""

import math

import numpy as np
import xxhash

from pushsum.arrays import Array
from pushsum.errors import InvalidInputError, PeerStateError, StaleUpdateError, UpdateConflictError
from pushsum.protocol.context import Context
from pushsum.protocol.records import UpdateSaved
from pushsum.protocol.standing import Standing
from pushsum.protocol.weights import to_float
from pushsum.results import Receipt
from pushsum.tensors.sparse import SparseVector

MAX_UPDATE_ID_LENGTH = 256
_DIGEST_CHUNK_SIZE = 32_768


def save_update(
    context: Context,
    standing: Standing,
    delta: Array,
    update_id: str,
    base_round_index: int | None,
    as_step: bool,
    checkpoint: bytes | None,
) -> Receipt:
    state = context.state
    digest = _compute_digest(delta, as_step)
    receipt = get_receipt(context, update_id)
    if receipt is not None:
        if receipt.digest != digest:
            raise UpdateConflictError(f"update_id {update_id!r} was already used for different data")
        return receipt
    if context.is_handing_over or state.has_left or state.is_joining:
        raise PeerStateError("the peer takes no updates while it is joining or handing over its mass")
    round_index = standing.clock.round_index
    _check_limits(context, delta, 0 if base_round_index is None else round_index - base_round_index)
    is_pending = standing.defers_mass
    # Reserved weight is about to leave without this update, so counting it would magnify the step at the commit.
    mixing_weight = standing.mean_partner_weight if is_pending else standing.weight
    scale = mixing_weight / to_float(state.joined_weight) if as_step else 1.0
    receipt = Receipt(update_id, state.receipts.count + 1, round_index, scale, digest)
    standing.save()
    context.write(UpdateSaved(receipt, SparseVector.from_dense(delta), is_pending, checkpoint), sync=True)
    return receipt


def get_receipt(context: Context, update_id: str) -> Receipt | None:
    if not isinstance(update_id, str) or not 0 < len(update_id) <= MAX_UPDATE_ID_LENGTH:
        raise InvalidInputError(
            f"update_id must be a string of 1 to {MAX_UPDATE_ID_LENGTH} characters, got {update_id!r:.80}"
        )
    receipts = context.state.receipts
    if receipts.has_expired(update_id):
        raise UpdateConflictError(f"update_id {update_id!r} was saved so long ago that its receipt has expired")
    return receipts.recent.get(update_id)


def _check_limits(context: Context, delta: Array, base_age_rounds: int) -> None:
    settings = context.settings
    if base_age_rounds > settings.staleness_limit_rounds:
        context.counters["stale_updates_refused"] += 1
        raise StaleUpdateError(
            f"base is {base_age_rounds} rounds old; staleness_limit_rounds is {settings.staleness_limit_rounds}"
        )
    if settings.max_update_norm is not None:
        norm = math.sqrt(np.einsum("i,i", delta, delta, dtype=np.float64))
        if norm > settings.max_update_norm:
            raise InvalidInputError(
                f"the update's L2 norm is {norm:g}; max_update_norm is {settings.max_update_norm:g}"
            )


def _compute_digest(delta: Array, as_step: bool) -> str:
    """Hash the values as float64, so that a retry in another dtype is still the same data."""
    digest = xxhash.xxh3_64(seed=as_step)
    for start in range(0, len(delta), _DIGEST_CHUNK_SIZE):
        digest.update(delta[start : start + _DIGEST_CHUNK_SIZE].astype(np.float64).data)
    return digest.hexdigest()
