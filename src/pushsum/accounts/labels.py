"""Chooses the labels of a run. They follow the wall clock, which dates an author's last activity.

A resumed run starts the labels of its plain updates at a random one, and those before it stay unused for good. Two
disks with one id thus issue disjoint ranges, whatever their clocks. The first run of an id covers all labels up to its
clock, which saves a row of the manifest, so the ranges of later runs lie above every clock.

The steps of a run continue the author's range, since a gap for each job would grow every manifest. A run that has
caught up has seen the other disk's steps. One that saves a step before that leaves a single label unused. A branch that
has this label has it from another disk, which lacks the step, so the step then moves to an author id of its own.
"""

import random
from dataclasses import replace

import xxhash

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.state import ReplicaState

LABELS_PER_SECOND = 1_000_000
# More labels than a run issues.
_MIN_JUMP = 2**20
_MAX_CLOCK_LABEL = 2**59
_RESUMED_OFFSET = 2**60


def choose_step_label(state: ReplicaState, wall_time: float, rng: random.Random) -> int:
    """Return the least label of this run's steps."""
    return _jump_to(get_clock_label(wall_time), max(log.issued_label for log in state.step_logs), rng)


def leave_step_gap(state: ReplicaState, min_label: int) -> None:
    """Skip the label before that of the next step, whose stop is at least `min_label`."""
    gap_stop = max(min_label - 1, *(log.issued_label + 1 for log in state.step_logs))
    state.step_logs[:] = [replace(log, issued_label=gap_stop, gap_stop=gap_stop) for log in state.step_logs]


def relabel_covered_steps(state: ReplicaState, stripe_index: int, manifest: Manifest) -> None:
    """Give another author id, in all stripes, to each unsent step whose gap is in the stripe's new `manifest`.

    Every copy of the disk that has the step derives the same id.
    """
    for entry in state.step_logs[stripe_index].entries:
        if not (entry.gap_stop and manifest.touched.count_labels(entry.author_id, entry.gap_stop - 1, entry.gap_stop)):
            continue
        if entry.upload_stop or any(log.has_published(entry.update_indexes[0]) for log in state.step_logs):
            continue
        author_id = xxhash.xxh3_64_intdigest(entry.gap_stop.to_bytes(8, "little"), entry.author_id) >> 1
        for index, log in enumerate(state.step_logs):
            entries = (
                replace(each, author_id=author_id, gap_stop=0) if each.update_indexes == entry.update_indexes else each
                for each in log.entries
            )
            state.step_logs[index] = replace(log, entries=tuple(entries))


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
