"""Passes a leaver's rounding remainders to neighbors, since they matter if a tensor shrinks later.

A copy of a block's remainder has a label, and goes to any neighbor. The remainder of the leaver's own updates would
show which values those have changed. It is split into two shares, each of which alone is uniform noise, and two
neighbors add one each to their own remainders. `share_sender.py` delivers them.
"""

import math
import random
from collections.abc import Container
from dataclasses import dataclass

import numpy as np

from pushsum.accounts.grid import find_fine_segments
from pushsum.accounts.remainder_shares import ShareDoubt
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import compact_mass, encode_mass
from pushsum.base.arrays import Bounds, Float64Array
from pushsum.base.contacts import Contact
from pushsum.codec.fixed_point import Segments
from pushsum.codec.random_bits import draw_secret_bytes
from pushsum.engine.share_sender import ShareSender
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Call
from pushsum.wire.messages.handover import RemainderCopy
from pushsum.wire.messages.shares import CallBody

# The bits of each value of a share. What stays on the leaver's disk is 2 ** -9 of its rounding step.
_SHARE_BIT_COUNT = 8
_MIN_EXPONENT = -1000


@dataclass(slots=True)
class _Copy:
    body: RemainderCopy
    data: bytes
    call: Call[CallBody] | None = None
    retry_at: float = -math.inf


@dataclass(slots=True)
class _Share:
    # Empty once it is confirmed.
    payloads: list[bytes]
    has_update: bool
    # Of its present attempt, if there is one.
    share_id: int | None = None
    receiver_id: int | None = None
    retry_at: float = -math.inf
    # Its last attempt that had no answer.
    doubt: ShareDoubt | None = None


class RemainderHandover:
    """The state of one call to `leave`."""

    def __init__(self, context: Context, neighbors: Neighbors, sender: ShareSender) -> None:
        self._context = context
        self._neighbors = neighbors
        self._sender = sender
        # By block id.
        self._copies: dict[int, _Copy] = {}
        self._shares: list[_Share] = []
        # Each stripe's `sealed_label` when `_shares` were drawn. A later entry leaves another remainder.
        self._sealed_labels: list[int] | None = None

    @property
    def is_waiting(self) -> bool:
        has_copy = any(each.call is None or each.call.reply is None for each in self._copies.values())
        return has_copy or self._has_open_share

    @property
    def _has_open_share(self) -> bool:
        """An earlier call to `leave` can have left one."""
        is_open = any(not each.is_inherited for each in self._context.state.open_shares.values())
        return is_open or any(each.payloads for each in self._shares)

    def cancel(self) -> None:
        for call in filter(None, (each.call for each in self._copies.values())):
            call.cancel()

    def advance(self, *, is_ready: bool) -> None:
        """Deliveries start only if `is_ready`, which is when the peer's updates are published."""
        self._finish_deliveries()
        if not is_ready:
            return
        self._add_deliveries()
        clock = self._context.clock
        for copy in self._copies.values():
            if copy.call is None and clock.is_due(copy.retry_at):
                self._send_copy(copy)
        for share in self._shares:
            if share.share_id is None and clock.is_due(share.retry_at):
                self._send_share(share)

    def _add_deliveries(self) -> None:
        state = self._context.state
        for index, log in enumerate(state.logs):
            for block_id in log.block_remainders.keys() & state.accounts[index].remainders.keys() - self._copies.keys():
                self._copies[block_id] = _Copy(RemainderCopy(index, block_id), log.block_remainders[block_id])
        sealed_labels = [log.sealed_label for log in state.logs]
        if sealed_labels != self._sealed_labels and not self._has_open_share:
            has_update = any(log.has_had_update for log in state.logs)
            by_stripe = [_encode_shares(state, stripe.index, self._context.rng) for stripe in state.stripes]
            self._shares = [_Share(list(each), has_update) for each in zip(*by_stripe, strict=True) if any(each)]
            self._sealed_labels = sealed_labels

    def _finish_deliveries(self) -> None:
        retry_at = self._context.clock.now + self._context.clock.failure_retry_s
        for copy in self._copies.values():
            if copy.call is not None and copy.call.is_finished and copy.call.reply is None:
                copy.call, copy.retry_at = None, retry_at
        for share in self._shares:
            if share.share_id in self._sender.confirmed_ids:
                share.payloads = []
            elif share.share_id is not None and share.share_id not in self._context.state.open_shares:
                share.doubt = self._sender.doubts.pop(share.share_id, share.doubt)
                share.share_id, share.receiver_id, share.retry_at = None, None, retry_at

    def _send_copy(self, copy: _Copy) -> None:
        """Prefer a neighbor that is not the owner, which has the block's remainder."""
        accounts = self._context.state.accounts[copy.body.stripe_index].by_id.values()
        if contact := self._choose_receiver([each.head.owner_id for each in accounts], may_repeat=True):
            copy.call = self._context.calls.start_call(contact, copy.body, [copy.data])

    def _send_share(self, share: _Share) -> None:
        """Prefer a neighbor that lacks the other share."""
        context, receiver_ids = self._context, [each.receiver_id for each in self._shares]
        may_repeat = context.settings.small_batch_policy != "hold" or not share.has_update
        if contact := self._choose_receiver(receiver_ids, may_repeat=may_repeat):
            share.share_id = self._sender.send_share(contact, share.payloads, share.doubt, has_update=share.has_update)
            share.receiver_id = contact.peer_id
            if share.has_update and contact.peer_id in receiver_ids:
                context.counters["exposed_uploads"] += sum(map(bool, share.payloads))
        elif not may_repeat and (candidate_ids := list(self._neighbors.punch_candidates)):
            # A peer that cannot punch may have only one neighbor, its rendezvous.
            self._neighbors.add_surplus_partners([context.rng.choice(candidate_ids)])
            share.retry_at = context.clock.now + context.clock.failure_retry_s
            context.clock.schedule(share.retry_at)

    def _choose_receiver(self, avoided_ids: Container[int | None], *, may_repeat: bool) -> Contact | None:
        available = [each.contact for each in self._neighbors.list_available()]
        preferred = [each for each in available if each.peer_id not in avoided_ids]
        candidates = preferred or (available if may_repeat else [])
        return self._context.rng.choice(candidates) if candidates else None


def split_remainder(remainder: Float64Array, bounds: Bounds, rng: random.Random) -> tuple[Float64Array, Float64Array]:
    """Return two shares whose sum is `remainder`, rounded.

    Stochastic rounding adds a uniform dither and rounds to the nearest step, and the error of that is uniform too. The
    shares are a dither and an error, drawn from those with this sum. Neither depends on the value that was rounded.
    """
    segments, limit = Segments(bounds), 2 ** (_SHARE_BIT_COUNT - 1)
    peaks = segments.compute_peaks(remainder)
    exponents = np.maximum(np.frexp(peaks)[1] - _SHARE_BIT_COUNT, _MIN_EXPONENT)
    units = np.repeat(np.ldexp(1.0, exponents), segments.lengths)
    total = np.rint(remainder / units)
    low, high = np.maximum(-limit, total - limit), np.minimum(limit, total + limit)
    fractions = draw_secret_bytes(rng, 2 * len(total)).view(np.uint16) / 2**16
    first = np.floor(low + fractions * (high - low + 1)) * np.repeat(peaks > 0, segments.lengths)
    return first * units, (total - first) * units


def _encode_shares(state: ReplicaState, stripe_index: int, rng: random.Random) -> tuple[bytes, bytes]:
    """Omit fine segments, whose remainders are 2 ** 24 times smaller. A share could make a variance negative."""
    remainder, bounds = state.logs[stripe_index].unsealed_mass, state.stripes[stripe_index].bounds
    if not len(remainder):
        return b"", b""
    average = state.compute_average(stripe_index)
    is_fine = find_fine_segments(state, stripe_index, average if len(average) else remainder)
    first, second = split_remainder(np.where(np.repeat(is_fine, np.diff(bounds)), 0.0, remainder), bounds, rng)
    return encode_mass(compact_mass(first), bounds), encode_mass(compact_mass(second), bounds)
