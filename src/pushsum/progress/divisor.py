"""What a block divides the mass of its steps by."""

from pushsum.accounts.joins import JoinTotals
from pushsum.base.weights import to_float


def compute_divisor(
    active_weight: float, active_count: int, joins: JoinTotals, min_cohort_count: int, new_count: int = 0
) -> float:
    """Return the divisor while `active_count` peers with a total step weight of `active_weight` are training.

    Those that are in the middle of a step count too. Without them, trainers that finish at different times would each
    move the model by a whole step from the same base, and diverge. A cohort below `min_cohort_count` is padded with the
    swarm's absent trainers, as if each had made a step of zeros, so that a few phones cannot overfit the model.
    `new_count` of the active peers are in their first step, and not yet trainers in `joins`.
    """
    absent_count = max(0, min(min_cohort_count, joins.trainer_count + new_count) - active_count)
    return active_weight + absent_count * to_float(joins.step_weight_units) / max(1, joins.trainer_count)
