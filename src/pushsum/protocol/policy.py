"""Share policy: whom to accept, how much to send, and how a share enters the estimate.

Nothing here affects conservation, only how fast peers converge.
"""

from pushsum.protocol.context import Context
from pushsum.protocol.holding import Holding
from pushsum.protocol.messages import Profile
from pushsum.protocol.records import InstallmentReleased, PendingMerged
from pushsum.protocol.shares import IncomingShare
from pushsum.protocol.standing import Standing
from pushsum.protocol.weights import UNITS_PER_WEIGHT

# Stale mass enters an estimate at no more than 1/8 of the receiver's weight at a time.
_STALE_WEIGHT_DIVISOR = 8
# An heir refuses, unless it is the last candidate, above this multiple of its partners' weight.
HEIR_WEIGHT_CAP = 4


def choose_share_weight(context: Context, standing: Standing, receiver: Profile) -> int:
    weight = context.state.compute_free_weight() // 2
    # The stale limit has a margin, so that the receiver's own push during the transfer does not breach it.
    limit = int(receiver.weight * UNITS_PER_WEIGHT) // (2 * _STALE_WEIGHT_DIVISOR)
    if standing.clock.is_too_old(standing.clock.mixed_at, receiver.mixed_at) and 0 < limit < weight:
        context.counters["stale_shares_limited"] += 1
        return limit
    return weight


def choose_credit_mode(holding: Holding, standing: Standing, share: IncomingShare) -> str:
    if holding.weight == 0:
        return "replace" if share.weight else "defer"
    is_stale = standing.clock.is_too_old(share.mixed_at, standing.clock.mixed_at)
    if is_stale and share.weight > holding.weight // _STALE_WEIGHT_DIVISOR:
        return "hold"
    return "mix"


def merge_pending_if_safe(context: Context, standing: Standing) -> None:
    holding = context.state.holding
    if holding.pending is not None and holding.weight and not context.is_handing_over:
        context.write(PendingMerged())


def release_installment(context: Context) -> None:
    """Move part of the first held mass into the holding: a stale share slowly, a debt as weight allows."""
    state = context.state
    if not state.held:
        return
    weight, free_weight = state.held[0].weight, state.compute_free_weight()
    if weight < 0:
        installment = -min(-weight, free_weight // 2)
    elif context.is_handing_over or free_weight == 0:
        installment = weight
    else:
        installment = min(weight, free_weight // _STALE_WEIGHT_DIVISOR)
    if installment or weight == 0:
        context.write(InstallmentReleased(installment))
