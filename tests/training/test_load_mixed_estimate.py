import numpy as np
import pytest

from pushsum import InvalidInputError
from tests.training.torch_support import copy_state, create_module, nn, shift_parameters, torch


def create_tied_module(seed):
    torch.manual_seed(seed)
    module = nn.Sequential(nn.Embedding(5, 4), nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 5))
    module[1].requires_grad_(False)
    module[3].weight = module[0].weight
    return module


@pytest.mark.parametrize("is_source_wrapped", [False, True])
@pytest.mark.parametrize("is_destination_wrapped", [False, True])
def test_every_entry_is_loaded_without_the_unmixed_progress(join_trainer, is_source_wrapped, is_destination_wrapped):
    module, destination = create_tied_module(0), create_tied_module(1)
    trainer = join_trainer(nn.DataParallel(module) if is_source_wrapped else module, exclude=["3.bias"])
    module(torch.arange(5))
    shift_parameters(module, 1)
    trainer.synchronize()
    expected_state = copy_state(module)
    shift_parameters(module, 10)
    expected_state["3.bias"] += 10
    training_state = copy_state(module)
    trainer.close()
    trainer.load_mixed_estimate(nn.DataParallel(destination) if is_destination_wrapped else destination)
    torch.testing.assert_close(copy_state(destination), expected_state)
    torch.testing.assert_close(copy_state(module), training_state, rtol=0, atol=0)
    assert destination[3].weight is destination[0].weight


def test_loading_into_the_module_in_training_neither_adds_nor_loses_progress(join_trainer):
    module = create_module()
    initial_state = copy_state(module)
    trainer = join_trainer(module)
    shift_parameters(module, 1)
    trainer.load_mixed_estimate(module)
    torch.testing.assert_close(copy_state(module), initial_state)
    trainer.synchronize()
    torch.testing.assert_close(copy_state(module), {name: tensor + 1 for name, tensor in initial_state.items()})


def test_the_loaded_values_are_valid_for_the_destination(join_trainer):
    trainer = join_trainer(nn.BatchNorm1d(2))
    trainer.mixed_estimate.tensors.update(running_var=np.array([-1.0, 3.0]), bias=np.array([1e6, 2.0]))
    destination = nn.BatchNorm1d(2).half()
    trainer.load_mixed_estimate(destination)
    assert (destination.running_var.tolist(), destination.bias.tolist()) == ([1, 3], [65504, 2])


@pytest.mark.parametrize("layer", [nn.Linear(3, 1), nn.Identity(), nn.Linear(4, 1, device="meta")])
def test_another_architecture_is_refused_before_it_changes(join_trainer, layer):
    destination = create_module(1)
    destination[1] = layer
    expected_state = copy_state(destination[0])
    with pytest.raises(InvalidInputError, match=r"'1\.weight'"):
        join_trainer(create_module(0)).load_mixed_estimate(destination)
    torch.testing.assert_close(copy_state(destination[0]), expected_state, rtol=0, atol=0)
