"""Share policy: whom to accept, how much to send, and how a share enters the estimate.

Nothing here affects conservation, only how fast peers converge.
"""

import math

import numpy as np

from pushsum.arrays import Float32Array, Float64Array
from pushsum.protocol.context import Context
from pushsum.protocol.holding import Holding
from pushsum.protocol.messages import Offer, Profile, Request
from pushsum.protocol.records import InstallmentReleased, PendingMerged
from pushsum.protocol.shares import IncomingShare
from pushsum.protocol.standing import Standing
from pushsum.protocol.weights import UNITS_PER_WEIGHT, to_float
from pushsum.tensors import mass, sketch

# Stale mass enters an estimate at no more than 1/8 of the receiver's weight at a time.
_STALE_WEIGHT_DIVISOR = 8
# Each installment of a debt can double the estimate's error, so a debtor keeps this fraction of a partner's weight.
# With much less, it could take only tiny stale shares and give none, which keeps its partners stale.
_DEBTOR_WEIGHT_DIVISOR = 4
# A peer declines a handover, unless it is the last candidate, above this multiple of its partners' weight.
_MAX_HANDOVER_RECEIVER_WEIGHT_RATIO = 4
# A peer takes a push only if it is this light relative to the sender, so weight flows to where it is missing.
_MAX_RECEIVER_WEIGHT_RATIO = 0.7
_MIN_LEAF_RECEIVER_WEIGHT_RATIO = 0.7
# What a leaf keeps and pulls, as a fraction of a fast peer's weight.
_LEAF_WEIGHT_RATIO = 0.001
_MAX_CANCELLATION_RATIO = 64
# Lattice steps as fractions of the distance between two estimates. The fine step is for a share whose rounding error
# no later exchange would soon average away, or whose receiver is far from the rest of the swarm.
_STEP_RATIO = 0.5
_FINE_STEP_RATIO = 1 / 32
# The ordinary step serves receivers down to about 1/8 of the share's weight.
_BALANCED_WEIGHT_FACTOR = 8
# What a leaf's push leaves behind disturbs the swarm again a whole slow period later, so it must be negligible.
_LEAF_PUSH_STEP_RATIO = 1 / 256


def should_accept_share(standing: Standing, offer: Offer, is_receiving: bool) -> bool:
    sender = offer.profile
    if offer.answers_request:
        return True
    if offer.is_handover:
        is_light = standing.weight <= _MAX_HANDOVER_RECEIVER_WEIGHT_RATIO * standing.mean_partner_weight
        return offer.is_forced or (is_light and not standing.is_leaf)
    if standing.is_leaf:
        return False
    if offer.is_forced:
        return True
    # A leaf's pending mass moves a light receiver's estimate too far.
    if sender.is_leaf:
        return standing.weight >= _MIN_LEAF_RECEIVER_WEIGHT_RATIO * standing.mean_partner_weight
    return not is_receiving and standing.weight <= _MAX_RECEIVER_WEIGHT_RATIO * sender.weight


def should_donate(standing: Standing, request: Request) -> bool:
    if standing.weight == 0:
        return False
    # A leaf has little weight and an old estimate, but a peer that is stale or has no weight may have no other donor.
    if standing.is_leaf or standing.clock.is_stale:
        is_cut_off = request.profile.weight == 0 or standing.clock.is_too_old(
            request.profile.mixed_at, standing.clock.mixed_at
        )
        return request.is_forced and (is_cut_off or not standing.is_leaf)
    return request.is_forced or request.profile.is_leaf or standing.weight >= request.profile.weight


def choose_share_weight(context: Context, standing: Standing, receiver: Profile) -> int:
    free_weight = context.state.compute_free_weight()
    leaf_weight = min(free_weight // 2, int(_LEAF_WEIGHT_RATIO * standing.mean_partner_weight * UNITS_PER_WEIGHT))
    weight = free_weight // 2
    if receiver.is_leaf:
        weight = leaf_weight
    elif standing.is_leaf:
        weight = free_weight - leaf_weight
    # Stale mass is released in proportion to the free weight, which shares would otherwise halve faster than it grows.
    elif receiver.weight > 0 and sum(max(held.weight, 0) for held in context.state.held) > free_weight:
        is_behind = standing.clock.is_too_old(receiver.mixed_at, standing.clock.mixed_at)
        weight = free_weight // (2 * _STALE_WEIGHT_DIVISOR) if is_behind else 0
    if context.state.holding.pending is not None and not _can_carry_pending(context, standing, receiver, weight):
        return 0
    # The stale limit has a margin, so that the receiver's own push during the transfer does not breach it.
    limit = int(receiver.weight * UNITS_PER_WEIGHT) // (2 * _STALE_WEIGHT_DIVISOR)
    if standing.clock.is_too_old(standing.clock.mixed_at, receiver.mixed_at) and 0 < limit < weight:
        context.counters["stale_shares_limited"] += 1
        return limit
    return weight


def _can_carry_pending(context: Context, standing: Standing, receiver: Profile, weight: int) -> bool:
    """All pending mass leaves with a share, so two open shares would each take it and leave its opposite behind."""
    if context.state.has_reserved_share():
        return False
    # It goes only to a peer heavy enough to absorb it, or to one that may have no other donor.
    can_absorb = not receiver.is_leaf and receiver.weight + to_float(weight) >= standing.min_mixing_weight
    return can_absorb or receiver.weight == 0


def measure_distances(context: Context, weight: int, receiver_sketch: Float32Array, seed: int) -> Float64Array:
    """Return each tensor's RMS distance between a share of `weight` and the receiver's estimate."""
    holding, bounds = context.state.holding, context.state.schema.bounds
    sketch.check_sketch(receiver_sketch, bounds)
    difference = sketch.compute_sketch(holding.estimate, bounds, seed).astype(np.float64) - receiver_sketch
    if holding.pending is not None:
        difference += sketch.compute_sketch(holding.pending, bounds, seed).astype(np.float64) / to_float(weight)
    return sketch.estimate_rms(difference, bounds)


def is_agreement(context: Context, distances: Float64Array, reference_sketch: Float32Array | Float64Array) -> bool:
    magnitudes = sketch.estimate_rms(reference_sketch, context.state.schema.bounds)
    return bool((distances <= context.settings.agreement_tolerance * magnitudes).all())


def compute_influence(standing: Standing, weight: int, receiver: Profile) -> float:
    """Return the fraction of a share's distance that matters. A leaf's own estimate is refreshed by its pulls."""
    share_weight = to_float(weight)
    return min(1.0, 2 * share_weight / (share_weight + receiver.weight)) if standing.is_leaf else 1.0


def choose_step_ratio(standing: Standing, weight: int, receiver: Profile) -> float:
    if standing.is_leaf:
        return _LEAF_PUSH_STEP_RATIO
    is_far = receiver.weight == 0 or standing.clock.is_too_old(receiver.mixed_at, standing.clock.mixed_at)
    # The share removes error in proportion to the lighter side's weight, and adds rounding error in proportion to its
    # own. At the ordinary step, a light outlier would pass its error on to a heavy sender, amplified.
    balance = math.sqrt(_BALANCED_WEIGHT_FACTOR * receiver.weight / (receiver.weight + to_float(weight)))
    ratio = _FINE_STEP_RATIO if is_far or receiver.is_leaf else _STEP_RATIO
    return min(ratio, max(balance * _STEP_RATIO, _LEAF_PUSH_STEP_RATIO)) if receiver.weight else ratio


def estimate_spreads(distances: Float64Array, weights: Float64Array) -> Float64Array:
    """Return each tensor's spread in a group, from each member's distances to the mean."""
    mean_squares = np.average(np.square(distances), axis=0, weights=weights if weights.sum() > 0 else None)
    spreads: Float64Array = np.sqrt(mean_squares)
    return spreads


def choose_credit_mode(holding: Holding, standing: Standing, share: IncomingShare, *, is_debtor: bool) -> str:
    if share.weight == 0 and standing.defers_mass:
        return "defer"
    is_stale = standing.clock.is_too_old(share.mixed_at, standing.clock.mixed_at)
    if is_stale and holding.weight and share.weight > holding.weight // _STALE_WEIGHT_DIVISOR:
        return "hold"
    if holding.weight == 0:
        return "replace"
    if standing.is_leaf and not is_stale:
        is_light = share.weight < holding.weight // _MAX_CANCELLATION_RATIO
        return "mix" if is_light and _is_cancelling(_measure_share(share), _measure_estimate(holding)) else "replace"
    # The share may carry a leaf's pending mass, and the receiver may have given its weight away since it accepted.
    stays_light = standing.weight + to_float(share.weight) < standing.min_mixing_weight
    may_defer = stays_light and not standing.is_leaf and not is_debtor
    return "defer" if may_defer and not _is_cancelling(_measure_estimate(holding), _measure_share(share)) else "mix"


def _is_cancelling(kept_magnitude: float, other_magnitude: float) -> bool:
    """Return whether an estimate is too large to keep for more weight, since pending mass would have to cancel it.

    Only a debt or a tiny weight gives such an estimate. It is useless, and the cancellation would lose precision.
    """
    return kept_magnitude > _MAX_CANCELLATION_RATIO * other_magnitude


def _measure_estimate(holding: Holding) -> float:
    return mass.compute_max_magnitude(holding.estimate)


def _measure_share(share: IncomingShare) -> float:
    """Return the largest magnitude of the share's mass per unit of weight."""
    if share.mass is None or share.weight == 0:
        return 0.0
    return mass.compute_max_magnitude(share.mass.values) * abs(share.mass.scale) / to_float(share.weight)


def merge_pending_if_safe(context: Context, standing: Standing) -> None:
    holding = context.state.holding
    if holding.pending is None or standing.defers_mass or context.is_handing_over:
        return
    # An open share may be carrying the pending mass away.
    if not context.state.has_reserved_share():
        context.write(PendingMerged())


def release_installment(context: Context) -> None:
    """Move part of the held mass into the holding: stale shares slowly, and then a debt as weight allows."""
    state = context.state
    if not state.held:
        return
    # A debt that came first would drain the whole swarm if the weight to pay it with is held behind it.
    weight = next((held.weight for held in state.held if held.weight >= 0), state.held[0].weight)
    free_weight = state.compute_free_weight()
    if weight < 0:
        floor = min(-weight, int(state.profile.mean_partner_weight * UNITS_PER_WEIGHT)) // _DEBTOR_WEIGHT_DIVISOR
        installment = -min(-weight, free_weight // 2) if free_weight >= floor else 0
    elif context.is_handing_over or free_weight == 0:
        installment = weight
    else:
        installment = min(weight, free_weight // _STALE_WEIGHT_DIVISOR)
    if installment or weight == 0:
        context.write(InstallmentReleased(installment))
