"""Seeds that train keep every promise, and the step oracle catches each planted bug."""

import dataclasses
from collections import Counter

import numpy as np
import pytest

from pushsum.accounts import branches
from pushsum.engine.steps import Steps
from pushsum.progress import step_author, trainer_table
from pushsum.progress.activity import Activity
from pushsum.progress.step_writer import StepWriter
from pushsum.testing.simulator.announcements import Announcement
from pushsum.testing.simulator.fault_search import run_seed
from pushsum.testing.simulator.step_branches import BranchModel, Step, StripeModel
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.support import create_swarm
from tests.simulation.test_planted_bugs import return_constant, wrap_function

WEIGHTS = {"a": 2.0, "b": 3.0, "c": 5.0, "d": 7.0}


@pytest.mark.parametrize("seed", range(100, 110))
def test_seed_with_variants_keeps_every_promise(seed):
    assert run_seed(seed).failures == {}, f"pushsum simulate --seed {seed} --trace"


def scale_weight(original, steps, delta, update_index, step_weight, **options):
    return original(steps, delta, update_index, 1.01 * step_weight, **options)


def halve_divisor(original, writer, writer_id, total, divisor, *arguments, **options):
    return original(writer, writer_id, total, divisor / 2, *arguments, **options)


def drop_in_first_stripe(original, author, offerer):
    """Stripe 0 gives up each peer's second step."""
    for entry in author.log.entries if author._stripe.index == 0 else ():
        if entry.update_indexes[0] == 2 and not entry.upload_stop:
            step_author.drop_step(author._context, entry, [0])
    return original(author, offerer)


def ignore_announced_trainers(original, table, offer, *arguments):
    return original(table, offer if offer.manifest else dataclasses.replace(offer, announcement=None), *arguments)


def run_training():
    """Publish steps from one base in separate blocks, then on both sides of a partition, then after a long sleep."""
    swarm = create_swarm(WEIGHTS, marker_count=64, checks_steps=True, min_cohort_count=1, staleness_limit_rounds=6)
    for name, weight in WEIGHTS.items():
        swarm.devices[name].announce_step(weight)
    swarm.run_rounds(1)
    for name, weight in WEIGHTS.items():
        swarm.submit_update(name, step_weight=weight)
        swarm.run_rounds(1.2)
    swarm.network.set_partition("ab")
    swarm.run_rounds(4)
    for name, weight in WEIGHTS.items():
        swarm.submit_update(name, step_weight=weight)
    swarm.run_rounds(3)
    swarm.network.heal()
    wait_for_convergence(swarm)
    swarm.submit_update("d", as_step=True)
    swarm.devices["d"].stop()
    for _ in range(16):
        swarm.submit_update("a", as_step=True)
        swarm.run_rounds(2)
    swarm.devices["d"].start()
    wait_for_convergence(swarm)
    return swarm.step_oracle.counts


# Each has the check that must fail.
BUGS = {
    "step is 1% too heavy": (wrap_function(Steps, "save_step", scale_weight), "step weight"),
    "block has half its divisor": (wrap_function(StepWriter, "_write_block", halve_divisor), "step mean"),
    "author never announces": (return_constant(Activity, "record_announcement", None), "step mean"),
    "owner ignores announcements": (
        wrap_function(trainer_table.TrainerTable, "record_offer", ignore_announced_trainers),
        "step mean",
    ),
    "merge weighs both sides equally": (return_constant(branches, "_compute_fraction", 0.5), "step merge"),
    "scale is 1% too high": (
        wrap_function(Steps, "get_step_scale", lambda original, *arguments: 1.01 * original(*arguments)),
        "step receipt",
    ),
    "one stripe drops a step": (
        wrap_function(step_author.StepAuthor, "take_offer", drop_in_first_stripe),
        "step stripes",
    ),
    "no step becomes stale": (return_constant(step_author, "is_stale", False), "step staleness"),
}


def test_each_check_runs_and_passes_without_a_bug():
    counts = run_training()
    assert all(counts[f"{each}_checked"] for each in ("step_means", "step_scales", "stale_steps"))
    assert counts["step_merges_exact"]


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_caught(name, monkeypatch):
    replacement, expected_check = BUGS[name]
    monkeypatch.setattr(*replacement)
    with pytest.raises(PromiseViolationError) as error:
        run_training()
    assert error.value.promise == expected_check


def add_queued_steps(first_divisor):
    """Publish a step of "a", and then two of "b" from the same base, of which only the second was announced."""
    announcements = [Announcement(name, weight, 0, (0,), 0.0, 10.0) for name, weight in (("a", 1.0), ("b", 3.0))]
    steps = [
        Step("a step1", 0, 1, 1.0, announcements[0], (0,)),
        Step("b step1", 1, 2, 2.0, None, (0,)),
        Step("b step2", 2, 2, 3.0, announcements[1], (0,)),
    ]
    model, branch = StripeModel(0, dict(enumerate(steps)), Counter()), BranchModel(np.zeros(3))
    for weights, divisor in (([1.0, 0.0, 0.0], first_divisor), ([0.0, 2.0, 3.0], 4.0)):
        branch = model.add_block(branch, np.array(weights) / divisor, divisor, 1.0, lambda base: announcements)


def test_an_author_that_announces_only_its_second_step_counts_with_the_weight_of_its_first():
    add_queued_steps(first_divisor=3.0)
    with pytest.raises(PromiseViolationError, match="more than in their mean of 3"):
        add_queued_steps(first_divisor=2.9)
