"""The rules for accounts keep their promises, and the model's checks fail without any one of them."""

import pytest

from tests.model.account_model import Mutant, find_violation
from tests.model.fork_model import find_outcome

FORKING_SEEDS = (53, 81, 138)


@pytest.mark.parametrize("first_seed", [0, 100])
def test_no_entry_is_lost_or_counted_twice(first_seed):
    violations = {seed: find_violation(seed) for seed in range(first_seed, first_seed + 100)}
    assert {seed: each for seed, each in violations.items() if each} == {}


@pytest.mark.parametrize(
    ("mutant", "seed", "expected_prefix"),
    [
        (Mutant.RETRY_INTO_FINAL_SUM, 0, "overlap"),
        (Mutant.NO_RETRY_IN_DOUBT, 0, "lost"),
        (Mutant.SLOT_IS_NOT_SAVED, 0, "overlap"),
        (Mutant.OWNER_IGNORES_SLOT, 392, "overlap"),
        (Mutant.AGGREGATOR_IGNORES_MANIFESTS, 0, "counted twice"),
        (Mutant.TRANSFER_IS_NOT_SAVED, 16, "overlap"),
        (Mutant.SILENT_OWNER_IS_REPLACED, 0, "lost"),
        (Mutant.LEAVE_WITHOUT_SUCCESSOR, 38, "lost"),
        (Mutant.COPY_KEEPS_ITS_ID, 53, "lost"),
        (Mutant.COPY_DOUBTS_NOTHING, 53, "overlap"),
    ],
)
def test_mutant_fails_on_a_seed_that_the_rules_pass(mutant, seed, expected_prefix):
    assert find_violation(seed) is None
    assert (find_violation(seed, mutant) or "").startswith(expected_prefix)


def test_fork_points_rescue_entries_and_none_counts_twice():
    outcomes = [(find_outcome(seed, 0), find_outcome(seed, 1)) for seed in FORKING_SEEDS]
    assert outcomes == [("lost", "intact")] * len(FORKING_SEEDS)
