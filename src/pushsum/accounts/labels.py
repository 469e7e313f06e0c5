"""Labels jump ahead in each run, so that an unnoticed copy of the disk issues other ranges than its original."""

import random

from pushsum.accounts.state import ReplicaState

LABELS_PER_SECOND = 1_000_000
_MAX_CLOCK_LABEL = 2**61
# More than a run issues, and so little that a clock which has gone back by a second soon leads again.
_MIN_JUMP = 2**20


def choose_min_label(state: ReplicaState, wall_time: float, rng: random.Random) -> int:
    """Return the least stop of this run's first entry: the wall clock, or a random jump if that has gone back."""
    clock_label = min(max(0, int(wall_time * LABELS_PER_SECOND)), _MAX_CLOCK_LABEL)
    issued_label = max(*(log.next_label for log in state.logs), *(log.issued_label for log in state.step_logs))
    return clock_label if clock_label >= issued_label else issued_label + _MIN_JUMP + rng.randrange(_MIN_JUMP)
