"""Chooses the labels of a run. They follow the wall clock, which dates an author's last activity.

A resumed run starts the labels of its plain updates at a random one, and those before it stay unused for good. Two
disks with one id thus issue disjoint ranges, whatever their clocks. The first run of an id covers all labels up to its
clock, which saves a row of the manifest, so the ranges of later runs lie above every clock.

Steps leave no gaps, and only the clock keeps those of two disks apart.
"""

import random

from pushsum.accounts.state import ReplicaState

LABELS_PER_SECOND = 1_000_000
# More labels than a run issues.
_MIN_JUMP = 2**20
_MAX_CLOCK_LABEL = 2**59
_RESUMED_OFFSET = 2**60


def choose_step_label(state: ReplicaState, wall_time: float, rng: random.Random) -> int:
    """Return the least label of this run's steps."""
    return _jump_to(get_clock_label(wall_time), max(log.issued_label for log in state.step_logs), rng)


def draw_resumed_label(state: ReplicaState, clock_label: int, rng: random.Random) -> int:
    """Return the least label of this run's plain updates, if an earlier run had the same peer id."""
    issued_label = max(log.next_label for log in state.logs)
    return _jump_to(_RESUMED_OFFSET + clock_label, issued_label, rng) + 2 + rng.randrange(_MIN_JUMP)


def to_clock_label(label: int) -> int:
    """Return the wall time of the run that has issued `label`, times `LABELS_PER_SECOND`."""
    return label % _RESUMED_OFFSET


def get_clock_label(wall_time: float) -> int:
    return min(max(0, int(wall_time * LABELS_PER_SECOND)), _MAX_CLOCK_LABEL)


def _jump_to(clock_label: int, issued_label: int, rng: random.Random) -> int:
    """Return `clock_label`, or a random jump if the clock has gone back."""
    return clock_label if clock_label >= issued_label else issued_label + _MIN_JUMP + rng.randrange(_MIN_JUMP)
