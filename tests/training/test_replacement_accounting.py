"""No part of a replacement is submitted, and it removes no step that it has not undone."""

import copy
import logging

import numpy as np
import pytest

from tests.training.torch_support import nn, shift_parameters, torch

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("exact_steps")]

SIZE = 10_000
LOOKS_LIKE_TRAINING = pytest.mark.xfail(reason="W18", strict=True, raises=AssertionError)


@pytest.fixture
def module():
    return nn.ParameterDict({"w": torch.ones(SIZE)})


@pytest.fixture
def checkpoint(module):
    return copy.deepcopy(module.state_dict())


@pytest.fixture
def trainer(join_trainer, module, checkpoint):
    """A trainer whose estimate another peer has moved from the checkpoint's 1 to 3."""
    trainer = join_trainer(module)
    trainer.peer.submit_update({"w": np.full(SIZE, 2.0)}, update_id="remote")
    trainer.synchronize()
    return trainer


def take_steps(trainer, module, offsets):
    for offset in offsets:
        shift_parameters(module, offset)
        trainer.step()


def assert_submits(trainer, expected):
    assert trainer.synchronize()
    np.testing.assert_allclose(trainer.peer.get_estimate().tensors["w"] - 3, expected, atol=1e-4)


@pytest.mark.parametrize("offsets", [pytest.param([0], marks=LOOKS_LIKE_TRAINING), [0, 0, 0.25], [0, 0.125, 0.25]])
def test_a_load_before_a_step_of_zero_is_not_training(trainer, module, checkpoint, offsets):
    module.load_state_dict(checkpoint)
    take_steps(trainer, module, offsets)
    assert_submits(trainer, sum(offsets))
    assert trainer.counters["weight_replacements"] == 1


@pytest.mark.parametrize("scale", [1, 5, 100])
def test_a_restore_after_a_loss_spike_submits_neither(trainer, module, checkpoint, scale):
    take_steps(trainer, module, [scale * torch.randn(SIZE, generator=torch.Generator().manual_seed(0))])
    module.load_state_dict(checkpoint)
    assert_submits(trainer, 0)
    assert trainer.counters["reverted_updates"] == 1


def test_a_much_older_checkpoint_keeps_the_steps_before_it(trainer, module, checkpoint):
    take_steps(trainer, module, [0.01] * 3)
    module.load_state_dict(checkpoint)
    assert_submits(trainer, 0.03)


def test_a_spike_that_passes_the_checkpoint_does_not_submit_the_return_to_it(trainer, module, checkpoint):
    take_steps(trainer, module, [-100])
    module.load_state_dict(checkpoint)
    assert_submits(trainer, 0)


@pytest.mark.parametrize("spike", [-0.125, 7, np.nan])
def test_undoing_one_step_keeps_the_steps_before_it(trainer, module, spike):
    # An interrupted trainer loads no estimate in `step`.
    trainer.interrupt()
    take_steps(trainer, module, [0.25, 0.25])
    snapshot = copy.deepcopy(module.state_dict())
    take_steps(trainer, module, [spike])
    module.load_state_dict(snapshot)
    assert_submits(trainer, 0.5)


@pytest.mark.parametrize("method", ["block", "two_loads", "lasting"])
def test_training_between_replacements_is_submitted(trainer, module, checkpoint, method):
    for _ in range(5):
        shift_parameters(module, 0.25)
        if method == "two_loads":
            for state in (checkpoint, copy.deepcopy(module.state_dict())):
                module.load_state_dict(state)
        else:
            with trainer.replace_weights():
                shift_parameters(module, 8 * (method == "lasting"))
    assert_submits(trainer, 1.25)


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_a_loop_that_trains_a_copy_submits_every_load(trainer, module, is_refreshed):
    duplicate = copy.deepcopy(module)
    for index in range(4):
        if is_refreshed:
            duplicate.load_state_dict(module.state_dict())
        if index != 2:
            shift_parameters(duplicate, 0.25)
            module.load_state_dict(duplicate.state_dict())
        trainer.step()
    assert_submits(trainer, 0.75)


@LOOKS_LIKE_TRAINING
def test_a_loop_that_trains_a_copy_from_a_checkpoint_does_not_submit_the_checkpoint(trainer, module, checkpoint):
    for _ in range(3):
        checkpoint["w"] += 0.125
        module.load_state_dict(checkpoint)
        trainer.step()
    assert_submits(trainer, 0.25)


@pytest.mark.xfail(reason="W11", strict=True, raises=AssertionError)
@pytest.mark.parametrize("later_offsets", [[], [0.01]])
def test_an_unmarked_copy_of_earlier_weights_is_not_training(trainer, module, checkpoint, later_offsets):
    take_steps(trainer, module, [0.01] * 3)
    assert_submits(trainer, 0.03)
    module["w"].data.copy_(checkpoint["w"])
    take_steps(trainer, module, later_offsets)
    assert_submits(trainer, 0.03)
    assert trainer.counters["weight_replacements"] == 1


@pytest.mark.parametrize("step_index", [0, 2, 4])
@pytest.mark.parametrize("is_stateful", [False, True])
def test_a_distributed_checkpoint_is_a_replacement(trainer, module, tmp_path, step_index, is_stateful):
    from torch.distributed import checkpoint as distributed_checkpoint

    distributed_checkpoint.save({"model": {"w": torch.full((SIZE,), 4.0)}}, checkpoint_id=tmp_path / "checkpoint")
    optimizer = torch.optim.SGD(module.parameters(), lr=0.01)
    module["w"].grad = -torch.ones(SIZE)
    for index in range(5):
        if index == step_index:
            state = {"model": module if is_stateful else module.state_dict()}
            distributed_checkpoint.load(state, checkpoint_id=tmp_path / "checkpoint")
        if index < 4:
            optimizer.step()
            trainer.step()
    assert_submits(trainer, 0.04)


def test_a_load_inside_a_block_is_not_an_update_of_the_statistics(join_trainer):
    trainer = join_trainer(module := nn.BatchNorm1d(1))
    with trainer.replace_weights(updates_statistics=True):
        module.running_mean += 2
        module.load_state_dict({"running_mean": torch.tensor([9.0]), "running_var": torch.tensor([9.0])}, strict=False)
    assert trainer.synchronize()
    assert [trainer.mixed_estimate.tensors[name].item() for name in ("running_mean", "running_var")] == [2, 1]


@pytest.mark.parametrize("is_before_step", [False, True])
def test_an_evaluation_block_does_not_end_training_by_loading(trainer, module, checkpoint, is_before_step):
    def evaluate_checkpoint():
        with trainer.replace_weights():
            for state in (checkpoint, copy.deepcopy(module.state_dict())):
                module.load_state_dict(state)

    for _ in range(4):
        module.load_state_dict({"w": module["w"] + 0.25})
        for function in (evaluate_checkpoint, trainer.step)[:: 1 if is_before_step else -1]:
            function()
    assert_submits(trainer, 1)


def test_a_swap_that_ends_outside_its_block_cancels(trainer, module):
    take_steps(trainer, module, [0.01] * 20)
    with trainer.replace_weights():
        shift_parameters(module, -0.15)
    shift_parameters(module, 0.15)
    take_steps(trainer, module, [0.01])
    assert_submits(trainer, 0.21)


@pytest.mark.parametrize("calls_step", [False, True])
def test_a_state_dict_call_in_a_closure_does_not_make_the_step_a_replacement(trainer, module, calls_step):
    optimizer = torch.optim.SGD(module.parameters(), lr=0.25)
    module["w"].grad = -torch.ones(SIZE)
    for _ in range(4):
        optimizer.step(module.state_dict)
        if calls_step:
            trainer.step()
    assert_submits(trainer, 1)


@pytest.mark.parametrize("is_skipped", [False, True])
def test_a_load_before_a_single_optimizer_step_of_zero_is_not_training(trainer, module, checkpoint, is_skipped):
    optimizer = torch.optim.SGD(module.parameters(), lr=0)
    module.load_state_dict(checkpoint)
    module["w"].sum().backward()
    if not is_skipped:
        optimizer.step()
        optimizer.zero_grad()
    trainer.step()
    assert_submits(trainer, 0)


@pytest.mark.parametrize("offsets", [[0.25], [0.25, 0.001]])
def test_the_first_load_of_a_trained_copy_is_submitted(trainer, module, offsets):
    for offset in offsets:
        module.load_state_dict({"w": module["w"] + offset})
        trainer.step()
    assert_submits(trainer, sum(offsets))


@pytest.mark.parametrize("load_count", [0, 1, 5])
def test_restoring_the_best_state_keeps_the_steps_before_it(trainer, module, load_count):
    shift_parameters(module, 0.01)
    best_state = copy.deepcopy(module.state_dict())
    for attempt_index in range(2):
        shift_parameters(module, torch.linspace(-0.05, 0.1, SIZE))
        for index in range(load_count):
            trainer.peer.submit_update({"w": np.full(SIZE, 0.5)}, update_id=f"remote-{attempt_index}-{index}")
            trainer._poll_peer()
        module.load_state_dict(best_state)
    assert_submits(trainer, 0.01 + load_count)


def test_restoring_a_state_from_before_the_last_update_submits_nothing(trainer, module):
    shift_parameters(module, 0.01)
    best_state = copy.deepcopy(module.state_dict())
    shift_parameters(module, 0.01)
    assert_submits(trainer, 0.02)
    module.load_state_dict(best_state)
    assert_submits(trainer, 0.02)


def test_restoring_an_unrecorded_copy_keeps_the_fraction_of_the_steps_before_it(trainer, module):
    shift_parameters(module, 0.01)
    best_weights = module["w"].detach().clone()
    shift_parameters(module, 0.03)
    with trainer.replace_weights():
        module["w"].data.copy_(best_weights)
    assert_submits(trainer, 0.01)


def test_a_small_swap_that_ends_before_the_next_optimizer_step_cancels(trainer, module):
    optimizer = torch.optim.SGD(module.parameters(), lr=0.01)
    module["w"].grad = -torch.ones(SIZE)
    for _ in range(3):
        with trainer.replace_weights():
            shift_parameters(module, 0.02)
        shift_parameters(module, -0.02)
        optimizer.step()
        trainer.step()
    assert_submits(trainer, 0.03)


def test_a_distributed_checkpoint_is_a_replacement_while_logging_is_disabled(trainer, module, checkpoint, tmp_path):
    from torch.distributed import checkpoint as distributed_checkpoint

    distributed_checkpoint.save(checkpoint, checkpoint_id=tmp_path / "checkpoint")
    logging.disable()
    try:
        distributed_checkpoint.load(module.state_dict(), checkpoint_id=tmp_path / "checkpoint")
    finally:
        logging.disable(logging.NOTSET)
    assert_submits(trainer, 0)


@pytest.mark.parametrize(("order", "expected"), [(1, 0), (-1, -2)])
def test_a_single_load_is_training_unless_the_first_gradient_follows_it(trainer, module, checkpoint, order, expected):
    for function in (lambda: module.load_state_dict(checkpoint), lambda: module["w"].sum().backward())[::order]:
        function()
    trainer.step()
    assert_submits(trainer, expected)


def test_a_first_load_of_clipped_training_is_submitted(trainer, module):
    module["w"].grad = torch.full((SIZE,), -0.5)
    module["w"].grad[1:] = -0.001
    torch.optim.SGD(module.parameters(), lr=1).step()
    clipped = module["w"].detach().clamp(max=3.01)
    module.load_state_dict({"w": clipped})
    trainer.step()
    assert_submits(trainer, clipped.numpy() - 3)
