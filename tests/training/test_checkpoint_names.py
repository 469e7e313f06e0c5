"""A Transformers or PEFT model is shared under the names of its checkpoint."""

import numpy as np
import pytest

import pushsum
from pushsum.tensors.checkpoints import read_checkpoint
from tests.training.checkpoint_support import create_module, save_checkpoint
from tests.training.torch_support import nn, torch


@pytest.mark.parametrize("kind", ["tied", "tied-four-times", "lora", "named-dora", "lora-classifier", "ia3", "prompt"])
def test_the_shared_tensors_are_those_that_save_pretrained_writes(kind, tmp_path):
    module = create_module(kind, seed=1)
    expected = read_checkpoint(save_checkpoint(module, tmp_path / "checkpoint"))
    np.testing.assert_equal(pushsum.TorchTrainer.get_shared_tensors(module), expected)
    np.testing.assert_equal(pushsum.TorchTrainer.get_shared_tensors(nn.DataParallel(module)), expected)


@pytest.mark.parametrize("kind", ["tied", "lora"])
@pytest.mark.parametrize("founder", ["current", "0.2", "0.2 with a generation"])
def test_a_trainer_joins_and_resumes_with_the_names_of_its_swarm(kind, founder, swarm, tmp_path, monkeypatch):
    monkeypatch.setattr("pushsum.peer.driver._FIRST_CONTACT_TIMEOUT_S", 60)
    expected = create_module(kind, seed=1)
    tensors = pushsum.TorchTrainer.get_shared_tensors(expected)
    if founder != "current":
        tensors = {
            name.replace("transformer.wte", "lm_head"): parameter.detach().numpy()
            for name, parameter in expected.named_parameters()
            if parameter.requires_grad
        }
    with pushsum.Peer(
        tmp_path / "seed", credentials=swarm.enroll_device(), model=tensors, listen="127.0.0.1:0"
    ) as seed:
        if "generation" in founder:
            seed.install_generation(pushsum.sign_generation(swarm.directory, tensors))
        arguments = {"credentials": swarm.enroll_device(), "weight": 1, "listen": None, "seeds": [seed.address]}
        for _ in range(2):
            module, actual = nn.DataParallel(create_module(kind, seed=2)), create_module(kind, seed=3)
            with pushsum.TorchTrainer.join(tmp_path / "phone", module, **arguments) as trainer:
                trainer.load_mixed_estimate(actual)
            torch.testing.assert_close(actual.state_dict(), expected.state_dict(), rtol=0, atol=0.01)
