"""For each open guess of `step()`, a correct loop with the same calls and values as the faulty one.

Each test names the expected failure with the faulty loop, which needs the opposite result. No trainer can pass both.
"""

import numpy as np
import pytest

import pushsum
from tests.training.test_replacement_accounting import SIZE, assert_submits, take_steps
from tests.training.test_weight_copies import add_remote_update
from tests.training.torch_support import nn, torch

SETTINGS = pushsum.TrainerSettings(steps_per_update=1, min_update_interval_rounds=0)


def solve_exactly(values, optimum):
    """Take one Newton step on the loss `|values - optimum|^2 / 2`."""
    values -= values - optimum


def test_a_large_step_after_a_warm_up_is_training(join_trainer):
    """W11: `test_a_harmful_step_of_the_models_size_is_dropped`."""
    trainer = join_trainer(model := {"w": np.ones(1000)}, trainer_class=pushsum.Trainer, settings=SETTINGS)
    optimum = 1.05 + np.random.default_rng(0).normal(size=1000)
    for _ in range(5):
        model["w"] += 0.01
        trainer.step()
    solve_exactly(model["w"], optimum)
    trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(optimum, abs=0.01)


@pytest.mark.parametrize(("optimum", "sets_flag"), [(1, False), (-1, True)], ids=["W11", "W25"])
def test_a_first_step_that_ends_at_initial_values_is_training(join_trainer, optimum, sets_flag):
    """`test_an_unmarked_copy_of_an_earlier_runs_weights_...` and `test_an_unmarked_initialization_of_a_numpy_...`."""
    model = {"w": np.zeros(1), "initialized": np.array(False)} if sets_flag else {"w": np.ones(4)}
    trainer = join_trainer(model, trainer_class=pushsum.Trainer)
    solve_exactly(model["w"], 3)
    if sets_flag:
        trainer.step()
    trainer.synchronize()
    with pushsum.Trainer(trainer.peer, model) as trainer:
        solve_exactly(model["w"], optimum)
        if sets_flag:
            # The flag of a recurrent state, which the first forward pass creates.
            model["initialized"][...] = True
        trainer.step()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(optimum, abs=0.01)


@pytest.mark.parametrize("later_offsets", [[], [0.01]])
def test_a_solver_that_returns_to_earlier_weights_is_training(join_trainer, later_offsets):
    """W11: `test_an_unmarked_copy_of_earlier_weights_is_not_training`. The optimum of its last batch is 1."""
    trainer = join_trainer(module := nn.ParameterDict({"w": torch.ones(SIZE)}))
    module.state_dict()
    trainer.peer.submit_update({"w": np.full(SIZE, 2.0)}, update_id="remote")
    trainer.synchronize()
    take_steps(trainer, module, [0.01] * 3)
    assert_submits(trainer, 0.03)
    module["w"].data.copy_(torch.stack([torch.zeros(SIZE), torch.full((SIZE,), 2.0)]).mean(0))
    take_steps(trainer, module, later_offsets)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"].mean() == pytest.approx(1 + sum(later_offsets), abs=1e-3)


def test_a_large_plain_update_counts(join_trainer):
    """W11: `test_submit_update_refuses_a_diverged_update_by_default`. These values are counts of bytes."""
    peer = join_trainer({"w": np.ones(4)}, trainer_class=pushsum.Trainer).peer
    peer.submit_update({"w": np.full(4, 1e12)}, update_id="diverged")
    assert peer.get_estimate().tensors["w"] == pytest.approx(1e12)


def test_an_integer_buffer_may_differ_between_peers():
    """W11: `test_constant_integer_buffers_are_compared`. Here it is the order in which a phone reads its data."""
    constants = []
    for permutation in ([0, 1], [1, 0]):
        module = nn.Linear(2, 2)
        module.register_buffer("permutation", torch.tensor(permutation))
        constants.append(pushsum.TorchTrainer.compute_constants(module))
    assert constants[0] == constants[1]


@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("earlier_step_count", [0, 4])
def test_a_pytorch_solver_whose_optimum_lacks_an_update_is_training(join_trainer, is_loaded, earlier_step_count):
    """W20: `test_a_copy_that_the_trainer_cannot_reach_is_refused`."""
    trainer = join_trainer(module := nn.ParameterDict({"w": torch.ones(2)}), settings=SETTINGS)
    for index in range(earlier_step_count + 8):
        if index == earlier_step_count:
            add_remote_update(trainer, "remote")
            trainer.synchronize()
        solve_exactly(values := module["w"].detach().clone(), optimum := torch.tensor([1.125 + index / 8, 1]))
        module.load_state_dict({"w": values}) if is_loaded else module["w"].data.copy_(values)
        trainer.step()
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(optimum.numpy(), abs=0.01)


def test_a_solver_whose_optimum_lacks_another_peers_update_is_training(join_trainer):
    """W20: `test_an_unreachable_copy_of_the_weights_does_not_undo_a_small_update`."""
    trainer = join_trainer(model := {"w": np.zeros(2)}, trainer_class=pushsum.Trainer, settings=SETTINGS)
    trainer.peer.submit_update({"w": np.array([0, 1.0])}, update_id="remote")
    for value in range(1, 4):
        solve_exactly(model["w"], [value, 0])
        trainer.step()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([3, 0], abs=0.01)


def test_a_step_from_perturbed_weights_is_training(join_trainer):
    """W238: `test_the_first_step_does_not_make_up_for_a_restored_checkpoint`.

    This loop takes its gradient at a perturbed point, as sharpness-aware minimization does. Its optimum is 2.
    """
    trainer = join_trainer(model := {"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    with trainer.replace_weights():
        model["w"] += model["w"] - 2
    model["w"] -= 0.25 * (model["w"] - 2)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(1.5, abs=0.01)


@pytest.mark.parametrize("optima", [[1], [1.125, 1.25, 1.375]])
def test_the_loads_of_a_solver_without_gradients_are_training(join_trainer, optima):
    """W18: `test_a_load_before_a_step_of_zero_is_not_training` and `test_a_loop_that_trains_a_copy_from_a_...`."""
    trainer = join_trainer(module := nn.ParameterDict({"w": torch.ones(4)}))
    trainer.peer.submit_update({"w": np.full(4, 2.0)}, update_id="remote")
    trainer.synchronize()
    for optimum in optima:
        solve_exactly(values := module["w"].detach().clone(), optimum)
        module.load_state_dict({"w": values})
        if len(optima) == 1:
            # A projection that changes nothing is the same write as a step of zero.
            with torch.no_grad():
                module["w"].clamp_(-10, 10)
        trainer.step()
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(optima[-1], abs=0.01)


def test_an_iterate_from_an_earlier_run_does_not_undo_the_swarms_progress(join_trainer):
    """W201: `test_state_from_an_earlier_trainer_keeps_its_lead`, whose iterate has a lead with the same values.

    Here the state is that of `earlier`, a run that has ended at its iterate. The swarm has since moved from there.
    """
    from tests.training.test_optimizer_restores import TRAINED, Loop, copy_state

    first, earlier = Loop("z", join_trainer), Loop("z")
    first.take_steps(3)
    first.load_remote_update()
    iterate, weights = copy_state(first.optimizer)["state"][0]["z"], first.trainer.mixed_estimate.tensors["w"]
    earlier.module.load_state_dict({"w": iterate})
    earlier.take_steps(1, 0 * TRAINED)
    state = copy_state(earlier.optimizer)
    assert torch.equal(state["state"][0]["z"], iterate) and iterate[0] - weights[0] > 0.1
    resumed = Loop("z", lambda module: pushsum.TorchTrainer(first.trainer.peer, module), state)
    assert resumed.finish_training() == pytest.approx(weights, abs=1e-3)


def test_an_origin_that_is_restored_with_its_own_weights_keeps_its_offset(join_trainer):
    """W236: `test_an_unknown_origin_that_is_restored_alone_follows_the_weights`.

    Here the weights are those of the checkpoint, in which the optimizer's own steps have made the offset of 0.5.
    """
    from tests.training.test_optimizer_restores import Loop

    loop = Loop("z", join_trainer)
    optimizer = torch.optim.SGD(loop.module.parameters(), lr=0)
    loop.load_remote_update()
    optimizer.state[loop.module["w"]]["init_particles"] = origin = torch.ones(3)
    loop.take_steps(1, optimizer=optimizer)
    assert origin[1] == 1


def test_trac_that_resumes_with_later_weights_rescales_no_remote_update(join_trainer):
    """W236: `test_trac_that_resumes_with_its_own_weights_keeps_its_offset`, in which TRAC has made the offset."""
    from tests.training.test_optimizer_restores import resume_trac

    assert resume_trac(join_trainer, has_trained=False).finish_training()[1] == pytest.approx(1.5)
