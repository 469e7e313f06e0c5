"""Labels jump to the wall clock in each run. That keeps two copies of a disk apart where `gaps.py` does not."""

import random

from pushsum.accounts.gaps import MIN_JUMP
from pushsum.accounts.state import ReplicaState

LABELS_PER_SECOND = 1_000_000
_MAX_CLOCK_LABEL = 2**61


def choose_min_label(state: ReplicaState, wall_time: float, rng: random.Random) -> int:
    """Return the least label of this run's entries: the wall clock, or a random jump if that has gone back."""
    clock_label = min(max(0, int(wall_time * LABELS_PER_SECOND)), _MAX_CLOCK_LABEL)
    issued_label = max(*(log.next_label for log in state.logs), *(log.issued_label for log in state.step_logs))
    return clock_label if clock_label >= issued_label else issued_label + MIN_JUMP + rng.randrange(MIN_JUMP)
