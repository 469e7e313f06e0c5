"""A resumed model gets every tensor that the swarm averages, or is refused."""

import pytest

import pushsum
from tests.training.torch_support import nn, torch


def create_module(seed):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))


@pytest.fixture(params=["join", "constructor"])
def resume_trainer(request, tmp_path, credentials_path, join_trainer):
    def join_module(module, **arguments):
        return join_trainer(module, data_directory=tmp_path, credentials=credentials_path, **arguments)

    trainer = join_module(create_module(0))
    if request.param == "constructor":
        return lambda module, **arguments: pushsum.TorchTrainer(trainer.peer, module, **arguments)
    trainer.close()
    return join_module


def test_a_layer_that_is_frozen_before_resuming_is_refused_unless_included(resume_trainer):
    module = create_module(1)
    module[0].requires_grad_(False)
    with pytest.raises(pushsum.InvalidInputError, match=r"'0\.bias'"):
        resume_trainer(module)
    with resume_trainer(module, include=["0"]):
        torch.testing.assert_close(module.state_dict(), create_module(0).state_dict())


def test_statistics_that_are_nan_are_loaded_and_averaged(resume_trainer):
    module = create_module(0)
    module(torch.full((2, 4), torch.nan))
    with resume_trainer(module) as trainer:
        module[1].running_mean += 2
    assert (trainer.mixed_estimate.tensors["1.running_mean"][0], module[1].running_var[0]) == (2, 1)
