"""The checks that come before an update or a checkpoint is saved. None of them changes saved state."""

import math

import numpy as np

from pushsum.base.arrays import Array
from pushsum.base.receipts import Receipts
from pushsum.errors import InvalidInputError, UpdateConflictError
from pushsum.results import Receipt
from pushsum.settings import SwarmSettings

MAX_UPDATE_ID_LENGTH = 256


class Sessions:
    """Refuses the writes of every caller but the one that has called `start_session` last."""

    def __init__(self, incarnation: int) -> None:
        # A random start, so that no run of the peer repeats a number. It fits the integers of any JSON parser.
        self._number = incarnation % 2**52

    def start_session(self) -> int:
        self._number += 1
        return self._number

    def check_session(self, session_number: int | None) -> None:
        if session_number not in (None, self._number):
            raise UpdateConflictError(f"session_number {session_number} is not the last that start_session returned")


def get_receipt(receipts: Receipts, update_id: str) -> Receipt | None:
    if not isinstance(update_id, str) or not 0 < len(update_id) <= MAX_UPDATE_ID_LENGTH:
        raise InvalidInputError(
            f"update_id must be a string of 1 to {MAX_UPDATE_ID_LENGTH} characters, got {update_id!r:.80}"
        )
    if receipts.has_expired(update_id):
        raise UpdateConflictError(f"update_id {update_id!r} was saved so long ago that its receipt has expired")
    return receipts.recent.get(update_id)


def find_retried_receipt(receipts: Receipts, update_id: str, digest: str) -> Receipt | None:
    """Return the earlier receipt of `update_id`, or None for a new update. Raise UpdateConflictError on a conflict."""
    receipt = get_receipt(receipts, update_id)
    if receipt is not None:
        if receipt.digest != digest:
            raise UpdateConflictError(f"update_id {update_id!r} was already used for different data")
        return receipt
    if (saved_id := receipts.form_ids.get(update_id)) and receipts.recent[saved_id].digest == digest:
        raise UpdateConflictError(
            f"update_id {update_id!r} may be a retry: the same data is saved as {saved_id!r}, from a query with an "
            'unescaped "+"; use that id for a retry, or another one for a new update'
        )
    return None


def check_update_norm(delta: Array, settings: SwarmSettings) -> float:
    """Return the L2 norm of `delta`, or raise InvalidInputError if it exceeds `settings.max_update_norm`."""
    norm = math.sqrt(np.einsum("i,i", delta, delta, dtype=np.float64))
    if settings.max_update_norm is not None and norm > settings.max_update_norm:
        raise InvalidInputError(f"the update's L2 norm is {norm}; max_update_norm is {settings.max_update_norm}")
    return norm


def describe_other_generation(generation: int | None, own_generation: int) -> str | None:
    """Return why an update for `generation` is stale, or None if it is not."""
    if generation not in (None, own_generation):
        return f"the update is for generation {generation}, but the peer is in generation {own_generation}"
    return None


def describe_stale_base(base_round_index: int | None, round_index: int, limit_rounds: int) -> str | None:
    """Return why an update on an estimate of `base_round_index` is stale, or None if it is not."""
    age_rounds = 0 if base_round_index is None else round_index - base_round_index
    if age_rounds > limit_rounds:
        return f"base last mixed {age_rounds} rounds ago; staleness_limit_rounds is {limit_rounds}"
    # A restart can set the round counter back a little, so a small negative age is possible.
    if age_rounds < -limit_rounds:
        return f"base is {-age_rounds} rounds ahead of the peer, so its age is unknown; pass an estimate of this peer"
    return None
