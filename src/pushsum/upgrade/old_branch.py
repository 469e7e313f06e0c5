"""Installs an old trainer's model as a branch of progress, so that no outdated model pulls the swarm back.

All old models are on one chain, and a newer one has a greater height. It therefore replaces an older one, in any order
of upgrades. If the upgraded peers have trained meanwhile, the two branches merge like the sides of a partition. No old
release recorded the weight of all steps, so that of the old side is estimated from how far they have moved the model.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import xxhash

from pushsum.accounts.branches import BranchHead, BranchHeader, ChainTotal, Progress
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.records import BranchInstalled
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import encode_values
from pushsum.base.arrays import Array
from pushsum.base.receipts import Receipts
from pushsum.base.weights import MAX_PEER_UNITS, UNITS_PER_WEIGHT, to_float
from pushsum.upgrade.state import Training, UpgradeState

OLD_CHAIN_ID = 1
# From its high bits to its low ones, a height has the distance, the round, and a digest that separates equal ranks.
_DISTANCE_BITS, _ROUND_BITS, _DIGEST_BITS = 22, 25, 14
# The length and the greatest number of the periods in `Training.trained_rounds`.
_PERIOD_ROUNDS, _MAX_PERIOD_COUNT = 2, 4


@dataclass(frozen=True, slots=True, order=True)
class Recency:
    # The leading bits of `Training.distance` as a float32, or 0 if it is unknown.
    distance_rank: int
    # The last swarm round in which the model may have mixed.
    mixed_round: int

    @classmethod
    def from_training(cls, training: Training, period_s: float) -> "Recency":
        """`period_s` is the round period of the settings."""
        clock, mixed_round = training.clock, training.clock.mixed_round
        if mixed_round is None and clock.mixed_at is not None:
            mixed_round = (clock.swarm_time - clock.local_time + clock.mixed_at) / (clock.period_s or period_s)
        if mixed_round is not None:
            # The model may have a block of the next round, which neither the distance nor the last mix shows yet.
            mixed_round += clock.swarm_time / (clock.period_s or period_s) >= math.floor(mixed_round) + 1
        distance_bits = int(np.float32(min(training.distance, 1e38)).view(np.uint32))
        return cls(distance_bits >> (31 - _DISTANCE_BITS), int(np.clip(mixed_round or 0, 1, 2**_ROUND_BITS - 1)))

    @classmethod
    def from_height(cls, height: int) -> "Recency":
        return cls(*divmod(height >> _DIGEST_BITS, 2**_ROUND_BITS))

    @property
    def distance(self) -> float:
        return float(np.uint32(self.distance_rank << (31 - _DISTANCE_BITS)).view(np.float32))

    def compute_height(self, data: bytes) -> int:
        rank = self.distance_rank << _ROUND_BITS | self.mixed_round
        return rank << _DIGEST_BITS | xxhash.xxh3_64_intdigest(data) % (1 << _DIGEST_BITS)


@dataclass(frozen=True, slots=True)
class OldSide:
    """What is known of the training on the old release. See journal/bugs/L382-old-training-dropped.md."""

    training: Training
    recency: Recency
    # For each step of this directory, the rounds from then to the model's last mix.
    step_ages: Sequence[float] = ()
    # That of this directory's steps, or else the mean of the upgraded trainers.
    step_weight: float = 1.0
    # `Training.step_rate` of the old trainers that have upgraded, from other generations if this one has none.
    step_rates: Sequence[float] = ()
    # How many trainers the old side may still have.
    peer_count: int = 1
    # The greatest distance of the old models that were averaged before the swarm's first step.
    averaged_distance: float = 0.0

    def estimate_weight(self, installed: Recency) -> float:
        """Return the step weight that the old side has published since the model `installed`, which may be empty."""
        own_weight = self.step_weight * sum(
            age < self.recency.mixed_round - installed.mixed_round for age in self.step_ages
        )
        if not self.recency.distance_rank or (installed.mixed_round and not installed.distance_rank):
            return own_weight * self.peer_count
        gain = self.recency.distance - max(installed.distance, self.averaged_distance)
        if gain <= 0:
            return 0.0
        if not self.step_rates:
            return self.step_weight * self._count_trained_rounds(installed) * self.training.is_trained
        weight = gain * statistics.fmean(self.step_rates) * self.peer_count
        return weight if self.averaged_distance else max(weight, own_weight)

    def _count_trained_rounds(self, installed: Recency) -> int:
        rounds = [each for each in self.training.trained_rounds if each + _PERIOD_ROUNDS > installed.mixed_round]
        is_complete = len(rounds) < _MAX_PERIOD_COUNT
        return max(1, len(rounds) if is_complete else rounds[-1] - installed.mixed_round)


def describe_old_side(
    training: Training, state: UpgradeState, replica: ReplicaState, receipts: Receipts, period_s: float
) -> OldSide:
    """`training` is that of `state.directory`, and `period_s` is the round period of the settings."""
    assert state.directory is not None
    clock, totals, own_weight = training.clock, replica.join_totals, replica.joins[replica.join_id].step_weight
    mixed_index = (clock.mixed_at or 0.0) / (clock.period_s or period_s) + clock.round_offset
    steps = (
        each for each in receipts.recent.values() if own_weight and each.update_index <= state.directory.update_count
    )
    own_id, number = state.directory.source_id, replica.generation_number
    notices = [each for key, each in state.weights.items() if key != own_id and each.generation_number == number]
    rates = [rate for rate in (training.step_rate, *(each.step_rate for each in notices)) if rate]
    return OldSide(
        training,
        Recency.from_training(training, period_s),
        [mixed_index - each.round_index for each in steps if each.round_index <= mixed_index],
        own_weight
        or to_float(totals.step_weight_units) / max(1, totals.trainer_count)
        or to_float(replica.weight_units),
        rates or [each.step_rate for each in state.weights.values() if each.step_rate],
        max(1, bool(own_weight) + sum(each not in replica.joins for each in training.peer_ids)),
        max((each.averaged_distance for each in notices), default=0.0),
    )


def build_branch_record(progress: Progress, stripe_index: int, values: Array, old: OldSide) -> BranchInstalled | None:
    """Return the record that installs the stripe's old `values`, or None if `progress` lacks none of their training."""
    totals, recency = progress.merged.header.totals if progress.merged else {}, old.recency
    total = totals.get(OLD_CHAIN_ID, ChainTotal())
    installed = Recency.from_height(total.height)
    if not (recency.distance_rank and installed.distance_rank):
        if recency.mixed_round < installed.mixed_round:
            return None
        recency = replace(recency, distance_rank=max(recency.distance_rank, installed.distance_rank))
    data = encode_values(values)
    if (height := recency.compute_height(data)) <= total.height:
        return None
    # It needs its weight even if no step is known here, since a concurrent branch may have one.
    units = round(min(old.estimate_weight(installed) * UNITS_PER_WEIGHT, MAX_PEER_UNITS))
    has_new_steps = bool(totals.keys() - {OLD_CHAIN_ID})
    if (has_new_steps and not units) or not (totals or old.training.is_trained):
        return None
    totals = {OLD_CHAIN_ID: ChainTotal(height, total.weight_units + units)}
    return BranchInstalled(stripe_index, BranchHeader(BranchHead(OLD_CHAIN_ID, height, 0), totals, Manifest()), data)


def has_old_branch(stripes: Sequence[Progress]) -> bool:
    return any(OLD_CHAIN_ID in branch.header.totals for each in stripes for branch in each.branches.values())


def count_later_steps(stripes: Sequence[Progress], training: Training | None, delta: Array) -> float:
    """Return about how many rounds of steps the swarm has published since the base of the old step `delta`."""
    heights = (each.merged.header.totals.get(OLD_CHAIN_ID, ChainTotal()).height for each in stripes if each.merged)
    gain = Recency.from_height(max(heights, default=0)).distance - (training.distance if training else math.inf)
    old_count = max(0.0, gain) / (float(np.linalg.norm(delta)) or math.inf)
    return max(each.step_block_count for each in stripes) + old_count
