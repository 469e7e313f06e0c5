"""Provisional weight, with which connected peers average while the weight that they joined with is absent.

It counts in every mean like held weight, but it is not weight: it never moves, and neither the audit nor the target
contains it. The mass that it absorbs, `provisional_weight * change` for each change of the estimate, stays on the disk
as `LocalMass.provisional_mass`. As the absent weight returns, the same fraction of that mass becomes pending, so the
swarm converges to the average of all receipts.
"""

import math
from dataclasses import replace

import numpy as np

from pushsum.base import tuning
from pushsum.ledger.records import ProvisionalMassReleased, ProvisionalWeightSet
from pushsum.ledger.shares import MassShare, RawBlock, ShareKind
from pushsum.ledger.state import PeerState
from pushsum.ledger.weights import to_float
from pushsum.mixing.rebase_updates import save_rebase_update
from pushsum.overlay.context import PeerContext
from pushsum.overlay.writer import StateWriter
from pushsum.settings import SwarmSettings
from pushsum.transfer.transfers import Transfers

# The relative error that Convergence allows.
_MAX_REMAINDER_RATIO = 1e-3


def compute_search_timeout_s(settings: SwarmSettings) -> float:
    """Return how long connected peers that hold no weight search for some, before they use provisional weight."""
    return min(settings.departure_timeout_s, tuning.WEIGHT_SEARCH_ROUNDS * settings.round_period_s)


def has_provisional_updates(state: PeerState) -> bool:
    """Return whether the provisional mass is more than published rounding remainders leave."""
    max_ratio, estimate = _MAX_REMAINDER_RATIO * to_float(state.joined_weight), state.holding.estimate
    return any(
        np.linalg.norm(mass) > max_ratio * np.linalg.norm(state.stripes[index].select(estimate).astype(np.float64))
        for index, mass in state.holding.provisional_mass.items()
    )


def assume_provisional_weight(writer: StateWriter) -> None:
    """Make the peer count with at least its joined weight."""
    state = writer.state
    writer.write(ProvisionalWeightSet(max(1, state.joined_weight - state.holding.weight)))


def drop_provisional_weight(writer: StateWriter) -> None:
    """Make the peer count with its held weight only. Its provisional mass goes on waiting."""
    if writer.state.holding.provisional_weight:
        writer.write(ProvisionalWeightSet(0))


def release_provisional_mass(writer: StateWriter) -> None:
    """Drop the provisional weight, and make the provisional mass pending."""
    drop_provisional_weight(writer)
    if writer.state.holding.provisional_mass:
        writer.write(ProvisionalMassReleased())
    if writer.state.training.concurrent_range:
        writer.write(replace(writer.state.training, concurrent_range=None))


def reduce_provisional_weight(context: PeerContext, units: int, *, is_rest_departed: bool = False) -> None:
    """Lower the provisional weight to `units` as held weight replaces it, and release that fraction of its mass.

    A trainer's peer cancels the part that the held weight has had as training of its own. It cancels all if
    `is_rest_departed`, which means that the weight for which the mass was kept is not expected any more.
    """
    writer, state, holding = context.writer, context.writer.state, context.writer.state.holding
    if 0 < units >= holding.provisional_weight:
        return
    fraction = 1 - units / max(1, holding.provisional_weight)
    weight = to_float(holding.provisional_weight or state.joined_weight)
    start, end = (0.0, math.inf) if is_rest_departed else state.training.concurrent_range or (0.0, 0.0)
    blocks = [RawBlock(index, 1 / weight, mass) for index, mass in holding.provisional_mass.items()]
    if units:
        writer.write(ProvisionalWeightSet(units))
        writer.write(ProvisionalMassReleased(fraction))
    else:
        release_provisional_mass(writer)
    if blocks and fraction and end > start and state.rebases.is_enabled:
        change = state.sum_blocks(blocks)
        change *= -1 / max(1.0, float(np.linalg.norm(change)) / (end - start))
        scale = fraction * weight / to_float(state.joined_weight)
        save_rebase_update(context, change, scale, context.clock.local_time, is_correction=True)


def withhold_provisional_mass(writer: StateWriter, transfers: Transfers, units: int) -> None:
    """Make the provisional mass a share, which waits for a weight of `units` at the peer's successor."""
    state, weight = writer.state, to_float(units)
    blocks = [RawBlock(index, weight, mass / weight) for index, mass in state.holding.provisional_mass.items()]
    release_provisional_mass(writer)
    for block in blocks:
        transfers.commit(state.own_contact, MassShare(ShareKind.WITHHELD, block))
