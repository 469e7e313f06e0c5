"""The exact coefficient of each training step in each branch of one stripe, through divisors and merges.

A block's steps and their coefficients are read from the markers that it changes, so no manifest or divisor is trusted.
A set of steps or of blocks is an integer with the `bit` of each.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from operator import or_

import numpy as np

from pushsum.base.arrays import Float64Array
from pushsum.testing.simulator.announcements import Announcement
from pushsum.testing.simulator.violations import require

RELATIVE_TOLERANCE = 1e-4
# A marker is rounded by up to this fraction of the greatest coefficient of its block.
ABSOLUTE_TOLERANCE = 1e-6


@dataclass(eq=False, slots=True)
class Step:
    name: str
    marker_index: int
    # The run's peer id. Steps with the same one follow each other, and may share an upload.
    author_id: int
    # As submitted.
    weight: float
    announcement: Announcement | None
    # For each stripe, the set of the blocks that its author had when it saved the step.
    known_blocks: tuple[int, ...]
    # The weight in its first block, which every other block must repeat.
    applied_weight: float | None = None

    @property
    def bit(self) -> int:
        return 1 << self.marker_index


@dataclass(frozen=True, slots=True, eq=False)
class Block:
    """A block with steps."""

    bit: int
    coefficients: dict[Step, float]
    # The sum over its authors of the greatest weight of their steps.
    weight: float
    # The weight of each step over its coefficient.
    divisor: float
    written_at: float

    @property
    def steps(self) -> int:
        return sum(each.bit for each in self.coefficients)


@dataclass(frozen=True, slots=True)
class _Base:
    """The steps from one base, in a branch that has at least one."""

    first_blocks: int
    # Those that the first block had to count.
    announcements: frozenset[Announcement]


@dataclass(frozen=True, slots=True, eq=False)
class BranchModel:
    # By marker index. Those of steps are expected values, and the others are those of the branch's origin.
    coefficients: Float64Array
    steps: int = 0
    blocks: int = 0
    # The steps that a merge has dropped, since they were trained from an incompatible origin.
    discarded: int = 0
    # By the set of the steps in the base.
    bases: dict[int, _Base] = field(default_factory=dict)


class StripeModel:
    """All blocks of one stripe in one generation. `steps` has the generation's steps by marker index."""

    def __init__(self, stripe_index: int, steps: dict[int, Step], counts: Counter[str]) -> None:
        self.blocks: list[Block] = []
        self._index, self._steps, self._counts = stripe_index, steps, counts

    def list_blocks(self, block_set: int) -> list[Block]:
        return [each for each in self.blocks if each.bit & block_set]

    def format_names(self, step_set: int) -> str:
        return ", ".join(each.name for each in self._steps.values() if each.bit & step_set)

    def add_block(
        self,
        parent: BranchModel,
        changes: Float64Array,
        stated_divisor: float,
        now: float,
        list_delivered: Callable[[int], Iterable[Announcement]],
    ) -> BranchModel:
        """Return the branch after a block that has added `changes` to the markers of `parent`, and check that block.

        `list_delivered` returns the announcements from a base that the block must count.
        """
        name = f"step block {len(self.blocks)} of stripe {self._index}"
        indexes = np.flatnonzero(changes).tolist()
        require(set(indexes) <= self._steps.keys(), "step weight", f"{name} changes markers of no step: {indexes}")
        coefficients = {self._steps[index]: float(changes[index]) for index in indexes}
        if not coefficients:
            return parent
        weights: dict[int, float] = defaultdict(float)
        for step, coefficient in coefficients.items():
            require(not step.bit & parent.steps, "exactly once", f"{name} adds {step.name} a second time")
            weight = _check_weight(step, coefficient * stated_divisor, stated_divisor * changes.max(), name)
            weights[step.author_id] = max(weights[step.author_id], weight)
        block = Block(1 << len(self.blocks), coefficients, math.fsum(weights.values()), stated_divisor, now)
        details = f"{name} moves the model by {block.weight / block.divisor:.4g} times the mean of its own steps"
        require(block.weight <= block.divisor * (1 + RELATIVE_TOLERANCE), "step mean", details)
        self.blocks.append(block)
        announced = {each.announcement.bases[self._index] for each in coefficients if each.announcement}
        new_bases = {key: _Base(block.bit, frozenset(list_delivered(key))) for key in announced - parent.bases.keys()}
        branch = replace(
            parent,
            coefficients=parent.coefficients + changes,
            steps=parent.steps | block.steps,
            blocks=parent.blocks | block.bit,
            bases=parent.bases | new_bases,
        )
        for key in sorted(announced):
            self._check_mean(branch, key, name)
        return branch

    def merge_branches(
        self, parents: Sequence[BranchModel], observed: Float64Array, is_compatible: bool
    ) -> BranchModel:
        """Return the merge of `parents`, for which a peer has computed the markers `observed`, and check those."""
        all_steps, all_blocks = _unite(each.steps for each in parents), _unite(each.blocks for each in parents)
        # Of parents with equal steps, any one may stay.
        leaders = [each for each in parents if not any(_is_strict_subset(each.steps, other.steps) for other in parents)]
        if not is_compatible or any(each.discarded for each in parents):
            kind, fractions = "other_origin", _fit_fractions(leaders := list(parents), observed)
        elif len({each.steps for each in leaders}) == 1:
            kind, fractions = "no_new_step", np.array([1.0])
            leaders = [min(leaders, key=lambda each: np.abs(each.coefficients - observed).max())]
        elif (weights := self._weigh_parents(leaders)) is not None:
            kind, fractions = "exact", weights / weights.sum()
        else:
            kind, fractions = "repeated_steps", _fit_fractions(leaders, observed)
        self._counts[f"step_merges_{kind}"] += 1
        expected = fractions @ np.array([each.coefficients for each in leaders])
        sides = "; ".join(f"[{self.format_names(all_steps & ~each.steps)}]" for each in parents)
        name = f"a merge of branches of stripe {self._index} that lack {sides}"
        self.check_markers(expected, observed, "step merge", f"{name} ({kind})")
        lost = all_steps & ~_to_set(observed > 0)
        require(kind == "other_origin" or not lost, "step merge", f"{name} drops {self.format_names(lost)}")
        discarded = _unite([lost, *(each.discarded for each in parents)]) & ~(all_steps & ~lost)
        return BranchModel(observed, all_steps & ~lost, all_blocks, discarded, _merge_bases(parents))

    def check_markers(self, expected: Float64Array, observed: Float64Array, promise: str, source: str) -> None:
        is_wrong = np.abs(observed - expected) > RELATIVE_TOLERANCE * np.abs(expected) + ABSOLUTE_TOLERANCE
        for index in np.flatnonzero(is_wrong).tolist():
            if (step := self._steps.get(index)) is not None:
                details = f"{source} counts {step.name} {observed[index]:.6g} times, expected {expected[index]:.6g}"
                require(False, promise, details)

    def _weigh_parents(self, parents: Sequence[BranchModel]) -> Float64Array | None:
        """Return the weight of the blocks that not all `parents` have, unless those repeat a step or a block."""
        common = reduce(lambda blocks, each: blocks & each.blocks, parents, -1)
        leads = [self.list_blocks(each.blocks & ~common) for each in parents]
        step_sets = [block.steps for blocks in leads for block in blocks]
        step_sets.append(_unite(each.steps for each in self.list_blocks(common)))
        if sum(step_sets) != _unite(step_sets):
            return None
        return np.array([math.fsum(each.weight for each in blocks) for blocks in leads])

    def _find_base(self, step: Step) -> int:
        """Return the set of the steps that its author had at its announcement, or without one at its save."""
        if step.announcement is not None:
            return step.announcement.bases[self._index]
        return _unite(each.steps for each in self.list_blocks(step.known_blocks[self._index]))

    def _check_mean(self, branch: BranchModel, base_steps: int, name: str) -> None:
        """Each announced step from `base_steps` must be divided by at least the weight of all that `branch` has."""
        base, weights, divisors = branch.bases[base_steps], dict[object, float](), dict[Step, float]()
        first_weights = dict[int, float]()
        for block in self.list_blocks(branch.blocks):
            for step in block.coefficients:
                if self._find_base(step) != base_steps or not step.bit & branch.steps:
                    continue
                # An author's later step from that base follows its first, so the mean has at most the first's weight.
                weight = step.applied_weight or step.weight
                weight = min(weight, first_weights.setdefault(step.author_id, weight))
                if step.announcement is None or step.announcement not in base.announcements:
                    continue
                if step.announcement.client in weights:
                    continue
                # Its author had not seen the first block, which had not seen its weight. See docs/guarantees.md.
                if not base.first_blocks & (block.bit | step.known_blocks[self._index]):
                    weight = min(weight, step.announcement.weight)
                weights[step.announcement.client], divisors[step] = weight, block.divisor
        self._counts["step_means_checked"] += len(set(divisors.values())) > 1 or len(divisors) > 1
        total_weight = math.fsum(weights.values())
        if divisors and min(divisors.values()) * (1 + RELATIVE_TOLERANCE) < total_weight:
            steps = ", ".join(f"{key.name} ({key.applied_weight:.4g} / {each:.4g})" for key, each in divisors.items())
            details = f"after {name}, steps from one base count more than in their mean of {total_weight:.4g}: {steps}"
            require(False, "step mean", details)


def _check_weight(step: Step, weight: float, max_block_weight: float, source: str) -> float:
    """Return the weight of `step`. It is the submitted one, or as low as announced, and equal in all blocks."""
    min_weight = max_weight = step.applied_weight or step.weight
    if step.applied_weight is None and step.announcement is not None:
        min_weight = min(step.weight, step.announcement.weight)
    tolerance = RELATIVE_TOLERANCE * weight + ABSOLUTE_TOLERANCE * max_block_weight
    details = f"{source} has {step.name} with a weight of {weight:.6g}, expected {min_weight:.6g} to {max_weight:.6g}"
    require(min_weight - tolerance <= weight <= max_weight + tolerance, "step weight", details)
    step.applied_weight = min(max(weight, min_weight), max_weight)
    return step.applied_weight


def _fit_fractions(parents: Sequence[BranchModel], observed: Float64Array) -> Float64Array:
    """Return the fractions, each at least 0 and 1 in all, with which `parents` come closest to `observed`."""
    vectors = np.array([each.coefficients for each in parents])
    vectors, target = (each / (np.abs(vectors).max(axis=0) + ABSOLUTE_TOLERANCE) for each in (vectors, observed))
    candidates = []
    for subset in range(1, 1 << len(parents)):
        first, *others = (index for index in range(len(parents)) if subset >> index & 1)
        fractions = np.zeros(len(parents))
        fractions[others] = np.linalg.lstsq((vectors[others] - vectors[first]).T, target - vectors[first], rcond=None)[
            0
        ]
        fractions[first] = 1 - fractions.sum()
        if fractions.min() >= 0:
            candidates.append(fractions)
    return min(candidates, key=lambda each: np.abs(each @ vectors - target).max())


def _merge_bases(parents: Sequence[BranchModel]) -> dict[int, _Base]:
    """A base can have a first block in each parent. Only an announcement that all of those had to count stays."""
    bases: dict[int, _Base] = {}
    for parent in parents:
        for key, base in parent.bases.items():
            other = bases.get(key, base)
            bases[key] = _Base(base.first_blocks | other.first_blocks, base.announcements & other.announcements)
    return bases


def _is_strict_subset(first: int, second: int) -> bool:
    return first != second and not first & ~second


def _unite(sets: Iterable[int]) -> int:
    return reduce(or_, sets, 0)


def _to_set(mask: np.ndarray) -> int:
    return sum(1 << index for index in np.flatnonzero(mask).tolist())
