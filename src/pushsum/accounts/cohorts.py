"""How much step weight was in progress at each recent block of a branch.

Steps from one base may land in any number of blocks. The first of those has counted all of them, so a divisor of at
least that block's cohort keeps their coefficients within their weighted mean, whoever has stopped since.
A block whose steps all have older bases has spent nothing of that mean, and so does not limit them.
See journal/divisor.md.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from itertools import accumulate
from typing import Annotated

from pushsum.accounts.sums import Height
from pushsum.base.constraints import MaxLength, Range

MAX_COHORT_WEIGHT = 1e40
_MAX_COHORT_COUNT = 32
CohortWeight = Annotated[float, Range(0, MAX_COHORT_WEIGHT)]


@dataclass(frozen=True, slots=True)
class StepBase:
    """What the author of a step had, and had announced, when it began that step."""

    # `BranchHeader.step_count`, which only a block with steps raises.
    step_count: Height
    # The least, if there were several. An owner knows whether a greater one has reached it in time.
    announced_weight: CohortWeight
    # Whether the author had never saved a step, so that `announced_weight` may be a guess.
    is_first: bool = False


@dataclass(frozen=True, slots=True)
class StepStart:
    """An announcement since a peer's last step. Its next step has begun with one of them."""

    # That of the estimate.
    round_index: int
    # `BranchHeader.step_count` of each stripe.
    step_counts: tuple[int, ...]
    # The last that was announced before the peer had a block with a step from that base, or a lower one since.
    weight: float
    # The least that has been announced. A rise can have come too late for a block that the peer got afterwards.
    min_weight: float = field(compare=False)

    def change_weight(self, histories: Iterable["Cohorts"], weight: float) -> "StepStart":
        """`histories` has the peer's cohorts of each stripe."""
        is_reserved = any(map(find_first_cohort, histories, self.step_counts))
        min_weight = min(self.min_weight, weight)
        return replace(self, weight=min(self.weight, weight) if is_reserved else weight, min_weight=min_weight)


@dataclass(frozen=True, slots=True)
class AnnouncedStep:
    """A step that the application has announced, and has neither saved nor withdrawn. It may outlast the peer's run."""

    generation_number: int
    starts: tuple[StepStart, ...]
    # In local time.
    expires_at: float
    # The last `StepStart.round_index` of an earlier announcement that has expired. Bases up to it stay stale.
    expired_round_index: int | None = None


@dataclass(frozen=True, slots=True)
class Cohort:
    """The trainers that were announced when a block was written, its own authors included."""

    # The newest base that a step of the block can have.
    step_count: Height
    weight: CohortWeight
    # If the block's first steps were heavier than announced: by which factor, and their greatest weight.
    first_step_growth: CohortWeight = 1.0
    max_first_step_weight: CohortWeight = 0.0

    @property
    def weights(self) -> tuple[float, float, float]:
        return self.weight, self.first_step_growth, self.max_first_step_weight

    def compute_reserved_weight(self, announced_weight: float, *, is_first: bool) -> float:
        """Return how much of `weight` is for a step that had been announced, but not saved."""
        expected_weight = min(announced_weight * self.first_step_growth, self.max_first_step_weight)
        return max(announced_weight, expected_weight * is_first)


NO_COHORT = Cohort(0, 0.0)
# By ascending `step_count`. Each also stands for the bases since the one before it.
Cohorts = Annotated[tuple[Cohort, ...], MaxLength(_MAX_COHORT_COUNT)]


def find_first_cohort(cohorts: Cohorts, base_step_count: int) -> Cohort | None:
    """Return the cohort of the first block that may have a step from that base, if there is one."""
    return next((each for each in cohorts if each.step_count >= base_step_count), None)


def find_peak_weight(cohorts: Cohorts, base_step_count: int) -> float:
    """Return the greatest weight that has been in progress at a block with a step from that base or a later one."""
    return max((each.weight for each in cohorts if each.step_count >= base_step_count), default=0.0)


def add_cohort(cohorts: Cohorts, cohort: Cohort) -> Cohorts:
    """Return the history after another block. What an earlier block has reserved for its bases stays as it is."""
    if first := find_first_cohort(cohorts, cohort.step_count):
        cohort = replace(first, step_count=cohort.step_count, weight=cohort.weight)
    return unite_cohorts((*cohorts, cohort))


def unite_cohorts(cohorts: Iterable[Cohort]) -> Cohorts:
    """Return a bounded history with which `find_peak_weight` is at least what it is with `cohorts`."""
    united: list[Cohort] = []
    for cohort in sorted(cohorts, key=lambda each: each.step_count):
        if united and (united[-1].step_count == cohort.step_count or united[-1].weights == cohort.weights):
            united[-1] = _join_cohorts(united[-1], cohort)
        else:
            united.append(cohort)
    while len(united) > _MAX_COHORT_COUNT:
        later_peaks = list(accumulate((each.weight for each in reversed(united[1:])), max))[::-1]
        # The oldest cohort that raises no peak, or else the one that raises a peak least.
        pairs = zip(united[:-1], later_peaks, strict=True)
        losses = [1 - peak / each.weight if each.weight > peak else 0.0 for each, peak in pairs]
        index = losses.index(min(losses))
        united[index : index + 2] = [_join_cohorts(*united[index : index + 2])]
    return tuple(united)


def _join_cohorts(earlier: Cohort, later: Cohort) -> Cohort:
    return Cohort(
        later.step_count,
        max(earlier.weight, later.weight),
        min(earlier.first_step_growth, later.first_step_growth),
        min(earlier.max_first_step_weight, later.max_first_step_weight),
    )
