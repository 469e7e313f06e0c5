"""Optimizer state stays on its peer, and is reset when the model is."""

import numpy as np
import pytest

import pushsum
from tests.training.torch_support import copy_state, create_module, torch

OPTIMIZERS = {
    "momentum": lambda parameters: torch.optim.SGD(parameters, lr=0.01, momentum=0.9),
    "adam": torch.optim.Adam,
    "adagrad": lambda parameters: torch.optim.Adagrad(parameters, initial_accumulator_value=0.5),
    "rprop": torch.optim.Rprop,
}


def take_step(module, optimizer, gradient):
    for parameter in module.parameters():
        parameter.grad = torch.full_like(parameter, gradient)
    optimizer.step()


def assert_steps_like_a_new_optimizer(module, optimizer, kind):
    expected = create_module()
    take_step(expected, OPTIMIZERS[kind](expected.parameters()), -1.0)
    take_step(module, optimizer, -1.0)
    torch.testing.assert_close(copy_state(module), copy_state(expected))


@pytest.mark.parametrize("kind", OPTIMIZERS)
@pytest.mark.parametrize("has_new_trainer", [False, True])
def test_a_new_generation_resets_only_the_modules_optimizer(swarm, join_trainer, kind, has_new_trainer):
    module, other_module = create_module(), create_module()
    optimizer, other_optimizer = OPTIMIZERS[kind](module.parameters()), torch.optim.Adam(other_module.parameters())
    generation = pushsum.sign_generation(swarm.directory, pushsum.TorchTrainer.get_shared_tensors(module))
    trainer = join_trainer(module)
    take_step(module, optimizer, 100.0)
    take_step(other_module, other_optimizer, 1.0)
    assert trainer.synchronize() and trainer.optimizer_reset_count == 0
    trainer.peer.install_generation(generation)
    if has_new_trainer:
        trainer = pushsum.TorchTrainer(trainer.peer, module)
    trainer.synchronize()
    assert_steps_like_a_new_optimizer(module, optimizer, kind)
    assert (trainer.optimizer_reset_count, len(other_optimizer.state)) == (1, 4)
    assert trainer.synchronize()
    assert pushsum.TorchTrainer(trainer.peer, module).optimizer_reset_count == 0


@pytest.mark.parametrize("gradient", [1e9, np.nan])
def test_a_diverged_step_resets_the_optimizer(join_trainer, gradient):
    trainer = join_trainer(module := create_module())
    optimizer = OPTIMIZERS["momentum"](module.parameters())
    take_step(module, optimizer, gradient)
    if np.isnan(gradient):
        with pytest.raises(pushsum.InvalidInputError, match="NaN"):
            trainer.synchronize()
    else:
        assert not trainer.synchronize()
    assert_steps_like_a_new_optimizer(module, optimizer, "momentum")
