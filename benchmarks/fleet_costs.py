"""Prints the costs that grow with the number of trainers, for one stripe and one round, without simulating them all.

python benchmarks/fleet_costs.py TRAINER_COUNT...

owner_load.py has those of offers and plans.
"""

import json
import random
import sys
import time
from collections.abc import Callable

import numpy as np

from pushsum.accounts.branches import Branch, BranchHead, BranchHeader, ChainTotal, Progress, StepBlock
from pushsum.accounts.joins import Join, encode_joins
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part


def measure_cpu_ms(action: Callable[[], object]) -> float:
    start_s = time.process_time()
    action()
    return round(1e3 * (time.process_time() - start_s), 1)


def measure_costs(trainer_count: int) -> dict[str, float]:
    """Of the trainers, 90% have a step in the block."""
    rng = random.Random(0)
    stops = {rng.getrandbits(63): rng.getrandbits(51) for _ in range(trainer_count)}
    parent = Manifest.from_parts(Part(key, 0, stop) for key, stop in stops.items())
    added = Manifest.from_parts(Part(key, stop, stop + 1) for key, stop in stops.items() if rng.random() < 0.9)
    progress = Progress({1: Branch(BranchHeader(BranchHead(1, 1, 1), {1: ChainTotal(1)}, parent), np.zeros(1))})
    block = StepBlock(BranchHead(1, 2, 1), {1: 1}, added, 1, 1.0).compress_manifest(parent)

    return {
        "trainer_count": trainer_count,
        "joins_bytes": len(encode_joins({key: Join(1, name=f"phone{index}") for index, key in enumerate(stops)})),
        "branch_manifest_bytes": len(parent.data),
        "block_manifest_bytes": len(block.increments) + len(block.manifest.data),
        "block_cpu_ms": measure_cpu_ms(lambda: progress.apply_block(block, np.ones(1))),
    }


if __name__ == "__main__":
    for count in sys.argv[1:]:
        print(json.dumps(measure_costs(int(count))))
