"""Provisional weight, with which connected peers average while the weight that they joined with is absent.

It counts in every mean like held weight, but it is not weight: it never moves, and neither the audit nor the target
contains it. The mass that it absorbs, `provisional_weight * change` for each change of the estimate, stays on the disk
as `LocalMass.provisional_mass`. As the absent weight returns, the same fraction of that mass becomes pending, so the
swarm converges to the average of all receipts. A peer that suspends or leaves passes the mass to a successor.
"""

import math
from dataclasses import replace

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Float64Array
from pushsum.ledger.provisional_account import ProvisionalAccount, merge_weights
from pushsum.ledger.records import ProvisionalMassReleased, ProvisionalWeightSet
from pushsum.ledger.shares import Contact, MassShare, RawBlock, ShareKind
from pushsum.ledger.state import PeerState
from pushsum.ledger.weights import to_float
from pushsum.mixing.rebase_updates import save_rebase_update
from pushsum.overlay.context import PeerContext
from pushsum.overlay.writer import StateWriter
from pushsum.settings import SwarmSettings
from pushsum.tensors.arithmetic import compute_rms
from pushsum.transfer.transfers import Transfers

# The relative error that Convergence allows.
_MAX_REMAINDER_RATIO = 1e-3


def compute_search_timeout_s(settings: SwarmSettings) -> float:
    """Return how long connected peers that hold no weight search for some, before they use provisional weight."""
    return min(settings.departure_timeout_s, tuning.WEIGHT_SEARCH_ROUNDS * settings.round_period_s)


def is_negligible_weight(weight: int, absent_weight: int) -> bool:
    """Return whether `weight` is positive, but too light to replace the estimate of peers that lack `absent_weight`."""
    return 0 < weight < tuning.STALE_WEIGHT_FRACTION * absent_weight


def has_provisional_updates(state: PeerState) -> bool:
    """Return whether the provisional mass of any tensor is more than published rounding remainders leave."""
    max_ratio, estimate = _MAX_REMAINDER_RATIO * to_float(state.joined_weight), state.holding.estimate
    masses = ((state.stripes[index], mass) for index, mass in state.holding.provisional_mass.items())
    return any(
        (compute_rms(mass, stripe.bounds) > max_ratio * compute_rms(stripe.select(estimate), stripe.bounds)).any()
        for stripe, mass in masses
    )


def assume_provisional_weight(writer: StateWriter, *, is_one_unit: bool = False) -> None:
    """Make the peer count with at least its joined weight. One unit only marks its estimate as provisional."""
    state = writer.state
    writer.write(ProvisionalWeightSet(1 if is_one_unit else max(1, state.joined_weight - state.holding.weight)))
    save_account(writer, replace(state.holding.provisional_account, is_expired=False))


def drop_provisional_weight(writer: StateWriter) -> None:
    """Make the peer count with its held weight only. Its provisional mass goes on waiting."""
    if writer.state.holding.provisional_weight:
        writer.write(ProvisionalWeightSet(0))


def release_provisional_mass(writer: StateWriter) -> None:
    """Drop the provisional weight, and make the provisional mass pending."""
    drop_provisional_weight(writer)
    if writer.state.holding.provisional_mass or writer.state.holding.provisional_account != ProvisionalAccount():
        writer.write(ProvisionalMassReleased())
    if writer.state.training.concurrent_range:
        writer.write(replace(writer.state.training, concurrent_range=None))


def save_account(writer: StateWriter, account: ProvisionalAccount) -> None:
    if account != writer.state.holding.provisional_account:
        writer.write(ProvisionalMassReleased(0.0, account))


def record_withdrawals(writer: StateWriter, joined_weights: dict[int, int]) -> None:
    """Note that the peers in `joined_weights` have suspended or left, if this peer has provisional weight or mass."""
    holding = writer.state.holding
    if joined_weights and (holding.provisional_weight or holding.provisional_mass):
        withdrawn_weights = merge_weights(holding.provisional_account.withdrawn_weights, joined_weights)
        save_account(writer, replace(holding.provisional_account, withdrawn_weights=withdrawn_weights))


def release_mass(context: PeerContext, fraction: float, *, is_rest_departed: bool = False) -> None:
    """Make `fraction` of the provisional mass pending. A `fraction` of 1 also drops the provisional weight.

    Of a trainer's mass, this cancels the part that the held weight has had as training of its own. It cancels all if
    `is_rest_departed`, which means that the weight for which the mass was kept is not expected any more.
    """
    writer, state, holding = context.writer, context.writer.state, context.writer.state.holding
    if not holding.provisional_mass:
        if fraction == 1:
            release_provisional_mass(writer)
        return
    weight = to_float(sum(_get_absorbing_weights(state).values()))
    distance = compute_cancelled_distance(state, is_rest_departed=is_rest_departed)
    change = compute_provisional_change(state) if distance else None
    if fraction < 1:
        writer.write(ProvisionalMassReleased(fraction, holding.provisional_account))
    else:
        release_provisional_mass(writer)
    if change is not None:
        change *= -1 / max(1.0, float(np.linalg.norm(change)) / distance)
        scale = fraction * weight / to_float(state.joined_weight)
        save_rebase_update(context, change, scale, context.clock.local_time, is_correction=True)


def compute_cancelled_distance(state: PeerState, *, is_rest_departed: bool) -> float:
    """Return the length of the provisional change that `release_mass` would cancel at most."""
    account = _complete_account(state)
    if not account.has_training:
        return 0.0
    return math.inf if is_rest_departed else account.concurrent_distance


def hand_over_mass(writer: StateWriter, transfers: Transfers, successor: Contact) -> None:
    """Commit the provisional mass to `successor`, with its account."""
    state = writer.state
    account = _complete_account(state)
    group_weight = account.balance.present_weight + account.balance.missing_weight if account.balance else 0
    weight = to_float(max(state.joined_weight, int(tuning.MIN_REMAINING_WEIGHT_FRACTION * group_weight)))
    blocks = [RawBlock(index, weight, mass / weight) for index, mass in state.holding.provisional_mass.items()]
    release_provisional_mass(writer)
    for block in blocks:
        transfers.commit(successor, MassShare(ShareKind.WITHHELD, block, provisional_account=account))


def compute_provisional_change(state: PeerState) -> Float64Array:
    """Return the change of the estimate that the provisional mass stands for."""
    scale = 1 / to_float(sum(_get_absorbing_weights(state).values()))
    return state.sum_blocks(RawBlock(index, scale, mass) for index, mass in state.holding.provisional_mass.items())


def has_training(state: PeerState) -> bool:
    """Return whether the provisional mass is from a trainer's peer."""
    return state.holding.provisional_account.has_training or bool(state.rebases.is_enabled)


def _get_absorbing_weights(state: PeerState) -> dict[int, int]:
    own_weight = {state.ledger.joined_peer_id: state.joined_weight}
    return merge_weights(state.holding.provisional_account.inherited_weights, own_weight)


def _complete_account(state: PeerState) -> ProvisionalAccount:
    """Return the account as a successor would inherit it, with this peer's own weight and training."""
    account, (start, end) = state.holding.provisional_account, state.training.concurrent_range or (0.0, 0.0)
    return replace(
        account,
        inherited_weights=_get_absorbing_weights(state),
        has_training=has_training(state),
        concurrent_distance=max(account.concurrent_distance, end - start),
    )
