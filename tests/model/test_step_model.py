"""The rules for divisors and merges keep their promises, and the model's checks fail without any one of them."""

import pytest

from tests.model.step_model import Mutant, find_violation


def test_steps_from_one_base_count_at_most_their_mean():
    violations = {seed: find_violation(seed) for seed in range(200)}
    assert {seed: each for seed, each in violations.items() if each} == {}


@pytest.mark.parametrize(
    ("mutant", "seed", "expected_prefix"),
    [
        (Mutant.FINISHED_AUTHOR_LEAVES, 10, "overshoot"),
        (Mutant.SILENT_TRAINER_LEAVES, 45, "overshoot"),
        (Mutant.BASE_IS_TAKEN_AT_SAVE, 24, "overshoot"),
        (Mutant.TRANSFER_FORGETS_TRAINERS, 104, "overshoot"),
        (Mutant.SETTINGS_RESET_ANNOUNCEMENTS, 47, "overshoot"),
        (Mutant.WEIGHT_IS_NOT_LIMITED, 991, "overshoot"),
        (Mutant.OWNER_IGNORES_EXCESS_WEIGHT, 178, "overshoot"),
        (Mutant.PEAK_NEVER_ENDS, 0, "too short"),
        (Mutant.MERGE_WEIGHS_BLOCKS, 6, "pulled back"),
    ],
)
def test_mutant_fails_on_a_seed_that_the_rules_pass(mutant, seed, expected_prefix):
    assert find_violation(seed) is None
    assert (find_violation(seed, mutant) or "").startswith(expected_prefix)
