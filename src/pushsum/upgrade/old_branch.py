"""Installs an old trainer's model as a branch of progress, so that no outdated model pulls the swarm back.

All old models are on one chain, and a newer one has a greater height. It therefore replaces an older one, in any order
of upgrades. If the upgraded peers have trained meanwhile, the two branches merge like the sides of a partition.
"""

from dataclasses import dataclass, replace

import numpy as np
import xxhash

from pushsum.accounts.branches import BranchHead, BranchHeader, ChainTotal, Progress
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.records import BranchInstalled
from pushsum.accounts.sums import encode_values
from pushsum.base.arrays import Array
from pushsum.base.weights import MAX_PEER_UNITS, UNITS_PER_WEIGHT
from pushsum.upgrade.state import Training

OLD_CHAIN_ID = 1
# From its high bits to its low ones, a height has the distance, the round, and a digest that separates equal ranks.
_DISTANCE_BITS, _ROUND_BITS, _DIGEST_BITS = 22, 25, 14


@dataclass(frozen=True, slots=True, order=True)
class Recency:
    # The leading bits of `Training.distance` as a float32, or 0 if it is unknown.
    distance_rank: int
    # The swarm round of the model's last mix.
    mixed_round: int

    @classmethod
    def from_training(cls, training: Training, period_s: float) -> "Recency":
        """`period_s` is the round period of the settings."""
        clock, mixed_round = training.clock, training.clock.mixed_round
        if mixed_round is None and clock.mixed_at is not None:
            mixed_round = (clock.swarm_time - clock.local_time + clock.mixed_at) / (clock.period_s or period_s)
        distance_bits = int(np.float32(min(training.distance, 1e38)).view(np.uint32))
        return cls(distance_bits >> (31 - _DISTANCE_BITS), int(np.clip(mixed_round or 0, 1, 2**_ROUND_BITS - 1)))

    @classmethod
    def from_height(cls, height: int) -> "Recency":
        return cls(*divmod(height >> _DIGEST_BITS, 2**_ROUND_BITS))

    def compute_height(self, data: bytes) -> int:
        rank = self.distance_rank << _ROUND_BITS | self.mixed_round
        return rank << _DIGEST_BITS | xxhash.xxh3_64_intdigest(data) % (1 << _DIGEST_BITS)


def build_branch_record(
    progress: Progress, stripe_index: int, values: Array, recency: Recency, step_ages: list[float]
) -> BranchInstalled | None:
    """Return the record that installs the stripe's old `values`, or None if `progress` has a model as recent.

    `step_ages` has, for each step of the old trainer, the rounds from then to the model's last mix.
    """
    header = progress.merged.header if progress.merged else None
    total = header.totals.get(OLD_CHAIN_ID, ChainTotal()) if header else ChainTotal()
    installed = Recency.from_height(total.height)
    if not (recency.distance_rank and installed.distance_rank):
        if recency.mixed_round < installed.mixed_round:
            return None
        recency = replace(recency, distance_rank=max(recency.distance_rank, installed.distance_rank))
    data = encode_values(values)
    if (height := recency.compute_height(data)) <= total.height:
        return None
    weight_units = total.weight_units
    if header is not None and header.totals.keys() != {OLD_CHAIN_ID}:
        # Each step since the installed model stands for one step of a whole cohort, whose weight is the divisor.
        step_count = sum(age < recency.mixed_round - installed.mixed_round for age in step_ages)
        weight_units += min(round(step_count * header.divisor * UNITS_PER_WEIGHT), MAX_PEER_UNITS)
    totals = {OLD_CHAIN_ID: ChainTotal(height, weight_units)}
    return BranchInstalled(stripe_index, BranchHeader(BranchHead(OLD_CHAIN_ID, height, 0), totals, Manifest()), data)
