"""A layer's data-dependent initialization is submitted only while the swarm has not trained that layer."""

import pytest

import pushsum
from tests.training.torch_support import nn, shift_parameters, torch


class Centering(nn.Module):
    def __init__(self, dtype):
        super().__init__()
        self.shift = nn.Parameter(torch.zeros(1))
        if dtype is bool:
            self.initialized = False
        else:
            self.register_buffer("initialized", torch.zeros((), dtype=dtype))

    def forward(self, inputs):
        if not self.initialized:
            self.shift.data.copy_(-inputs.mean())
            self.initialized = torch.ones_like(self.initialized) if torch.is_tensor(self.initialized) else True
        return inputs + self.shift


@pytest.mark.parametrize("dtype", [bool, torch.bool, torch.uint8, torch.float32])
@pytest.mark.parametrize("calls_step", [False, True])
def test_a_trained_layer_is_not_initialized_again(join_trainer, dtype, calls_step):
    peer = None
    for _ in range(2):
        module = nn.ModuleDict({"layer": Centering(dtype), "other": nn.ParameterDict({"w": torch.zeros(1)})})
        trainer = pushsum.TorchTrainer(peer, module) if peer else join_trainer(module)
        for _ in range(4):
            module["layer"](torch.ones(1))
            shift_parameters(module, 1)
            # Without `step`, the second trainer has no saved steps, like that of a new peer.
            trainer.step() if calls_step else trainer.synchronize()
        assert trainer.synchronize()
        peer = trainer.peer
    # The layer's first step in the second run started from the initialization, and is undone with it.
    # A floating-point flag is averaged, unless `step` finds that it was filled once. The layer then initializes once.
    expected = [-1 + 4 + (4 if dtype is torch.float32 and not calls_step else 3), 8]
    assert [trainer.mixed_estimate.tensors[name].item() for name in ("layer.shift", "other.w")] == expected
