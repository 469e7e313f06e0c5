"""The rules for divisors and merges keep their promises, and the model's checks fail without any one of them."""

from dataclasses import replace

import pytest

from pushsum.accounts.cohorts import StepBase
from pushsum.accounts.manifest import Manifest
from tests.model.step_model import Mutant, Step, StepModel, find_violation

# A transfer dropped a silent trainer, or a merge gave one base two step counts.
FORMER_FAILURE_SEEDS = 3682, 5103, 5470, 6193, 8074, 9860


def test_steps_from_one_base_count_at_most_their_mean():
    violations = {seed: find_violation(seed) for seed in (*range(200), *FORMER_FAILURE_SEEDS)}
    assert {seed: each for seed, each in violations.items() if each} == {}


@pytest.mark.parametrize(
    ("mutant", "seed", "expected_prefix"),
    [
        (Mutant.FINISHED_AUTHOR_LEAVES, 10, "overshoot"),
        (Mutant.SILENT_TRAINER_LEAVES, 45, "overshoot"),
        (Mutant.BASE_IS_TAKEN_AT_SAVE, 24, "overshoot"),
        (Mutant.TRANSFER_FORGETS_TRAINERS, 104, "overshoot"),
        (Mutant.SETTINGS_RESET_ANNOUNCEMENTS, 47, "overshoot"),
        (Mutant.WEIGHT_IS_NOT_LIMITED, 362, "overshoot"),
        (Mutant.OWNER_IGNORES_EXCESS_WEIGHT, 178, "overshoot"),
        (Mutant.PEAK_NEVER_ENDS, 0, "too short"),
        (Mutant.COHORT_HAS_OLDEST_BASE, 24, "overshoot"),
        (Mutant.MERGE_WEIGHS_BLOCKS, 6, "pulled back"),
    ],
)
def test_mutant_fails_on_a_seed_that_the_rules_pass(mutant, seed, expected_prefix):
    assert find_violation(seed) is None
    assert (find_violation(seed, mutant) or "").startswith(expected_prefix)


@pytest.mark.parametrize(("has_unoffered_step", "expected_step_count"), [(False, 0), (True, 1)])
def test_a_block_has_the_newest_base_if_an_upload_has_passed_its_offer(has_unoffered_step, expected_step_count):
    model = StepModel(0, None)
    first, second = model.trainers[:2]
    for handle_event in (model.handle_begin, model.handle_save):
        handle_event(first)
        handle_event(second)
    model.deliver_offers()
    model.write_block([first.saved])
    later = Step(2, frozenset({0}), weight=1.0, base=StepBase(1, 1.0), manifest=Manifest.from_range(1, 1, 2))
    model.write_block([second.saved, *[later] * has_unoffered_step])
    assert model.progress.cohorts[-1].step_count == expected_step_count


@pytest.mark.parametrize(("other_weight", "expected_divisor"), [(1.0, 30.0), (1e6, 1e6 + 2)])
def test_a_heavier_step_that_its_upload_lacks_raises_the_divisor_by_at_most_its_excess(other_weight, expected_divisor):
    model = StepModel(0, None)
    first, second, other = model.trainers[:3]
    first.weight, second.weight, other.weight = 1.0, 1.0, other_weight
    for trainer in (first, second, other):
        model.handle_begin(trainer)
    model.handle_save(first)
    model.deliver_offers()
    model.write_block([first.saved])
    model.handle_suspend(first)
    second.weight = 10.0
    model.handle_save(second)
    model.deliver_offers()
    model.write_block([replace(second.saved, weight=1.0)])
    assert model.progress.merged.header.divisor == pytest.approx(expected_divisor, rel=1e-4)
