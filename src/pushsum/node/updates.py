"""Saving a local update exactly once."""

import hashlib
import math

import numpy as np

from pushsum.base.arrays import Array
from pushsum.codec.updates import compute_update_digest, encode_update
from pushsum.errors import BudgetError, InvalidInputError, PeerStateError, StaleUpdateError, UpdateConflictError
from pushsum.ledger.receipts import Receipts
from pushsum.ledger.records import FormIdSaved, UpdateSaved
from pushsum.node.life_cycle import THROTTLE_STATES, State
from pushsum.node.protocol_node import ProtocolNode
from pushsum.results import Receipt

MAX_UPDATE_ID_LENGTH = 256
# An incarnation that never mixes must stay below `SHARE_INCREMENT`, which takes millions of updates.
_MIN_INCREMENT_BIT_COUNT, _MAX_INCREMENT_BIT_COUNT = 3, 11


def save_update(
    protocol: ProtocolNode,
    delta: Array,
    update_id: str,
    base_round_index: int | None,
    as_step: bool,
    checkpoint: bytes | None,
    step_weight: int | None,
    generation: int | None,
    form_id: str | None,
) -> Receipt:
    """Save `delta` and return its receipt, or return the earlier receipt of `update_id`. An error saves nothing."""
    state, clock, mixer, settings = protocol.state, protocol.clock, protocol.mixer, protocol.settings
    digest = compute_update_digest(delta, as_step)
    receipt = get_receipt(state.receipts, update_id)
    if receipt is not None:
        if receipt.digest != digest:
            raise UpdateConflictError(f"update_id {update_id!r} was already used for different data")
        return receipt
    if (saved_id := state.receipts.form_ids.get(update_id)) and state.receipts.recent[saved_id].digest == digest:
        raise UpdateConflictError(
            f"update_id {update_id!r} may be a retry: the same data is saved as {saved_id!r}, from a query with an "
            'unescaped "+"; use that id for a retry, or another one for a new update'
        )
    if protocol.life_cycle.state in THROTTLE_STATES:
        raise BudgetError("the peer has spent what its budget allows so far; retry once Status.is_throttled is false")
    if protocol.life_cycle.state not in (State.FROZEN, State.ACTIVE):
        raise PeerStateError("the peer takes no updates while it is joining or handing over its mass")
    if reason := _describe_staleness(protocol, base_round_index, generation):
        protocol.counters["stale_updates_refused"] += 1
        raise StaleUpdateError(reason)
    norm = math.sqrt(np.einsum("i,i", delta, delta, dtype=np.float64))
    if settings.max_update_norm is not None and norm > settings.max_update_norm:
        raise InvalidInputError(f"the update's L2 norm is {norm:g}; max_update_norm is {settings.max_update_norm:g}")
    scale = _scale_step(protocol, step_weight or state.joined_weight, base_round_index) if as_step else 1.0
    receipt = Receipt(update_id, state.receipts.count + 1, clock.round_index, scale, digest, state.generation_number)
    protocol.writer.write(clock.build_record())
    increment = _compute_sequence_increment(protocol.started_at, receipt.update_index)
    record = UpdateSaved(
        receipt,
        encode_update(delta, state.stripes),
        checkpoint,
        as_step,
        sequence_increment=increment,
        step_weights=protocol.steps.find_unsaved_weights() if as_step else None,
    )
    protocol.writer.write(record, sync=True)
    if form_id is not None and form_id != update_id:
        protocol.writer.write(FormIdSaved(form_id, update_id))
    protocol.distances.record_update(receipt.update_index, norm)
    if mixer is not None:
        mixer.record_update(is_nonzero_delta=not as_step and bool(delta.any()))
    clock.schedule(clock.now)
    return receipt


def get_receipt(receipts: Receipts, update_id: str) -> Receipt | None:
    if not isinstance(update_id, str) or not 0 < len(update_id) <= MAX_UPDATE_ID_LENGTH:
        raise InvalidInputError(
            f"update_id must be a string of 1 to {MAX_UPDATE_ID_LENGTH} characters, got {update_id!r:.80}"
        )
    if receipts.has_expired(update_id):
        raise UpdateConflictError(f"update_id {update_id!r} was saved so long ago that its receipt has expired")
    return receipts.recent.get(update_id)


def _compute_sequence_increment(started_at: float, update_index: int) -> int:
    """Return a pseudorandom increment, so that the sequence number, which other peers save, counts no updates.

    Its range differs from run to run. The seed is `started_at`, a monotonic time that is never sent.
    """
    range_fraction, fraction = (
        int.from_bytes(hashlib.shake_128(f"{started_at!r} {index}".encode()).digest(4)) / 2**32
        for index in (0, update_index)
    )
    bit_count = _MIN_INCREMENT_BIT_COUNT + range_fraction * (_MAX_INCREMENT_BIT_COUNT - _MIN_INCREMENT_BIT_COUNT)
    return 1 + int(fraction * 2**bit_count)


def _scale_step(protocol: ProtocolNode, step_weight: int, base_round_index: int | None) -> float:
    protocol.steps.record_step(step_weight, base_round_index)
    if protocol.mixer is None:
        return protocol.steps.estimate_scale(step_weight, protocol.settings.group_size)
    return protocol.mixer.scale_step(step_weight)


def _describe_staleness(protocol: ProtocolNode, base_round_index: int | None, generation: int | None) -> str | None:
    """Return why an update is stale, or None if it is not."""
    own_generation, limit_rounds = protocol.state.generation_number, protocol.settings.staleness_limit_rounds
    if generation not in (None, own_generation):
        return f"the update is for generation {generation}, but the peer is in generation {own_generation}"
    if protocol.models.is_outdated:
        return f"generation {own_generation} has been replaced, and the peer is downloading the new model"
    age_rounds = 0 if base_round_index is None else protocol.clock.round_index - base_round_index
    if age_rounds > limit_rounds:
        return f"base last mixed {age_rounds} rounds ago; staleness_limit_rounds is {limit_rounds}"
    # A restart can set the round counter back a little, so a small negative age is possible.
    if age_rounds < -limit_rounds:
        return f"base is {-age_rounds} rounds ahead of the peer, so its age is unknown; pass an estimate of this peer"
    return None
