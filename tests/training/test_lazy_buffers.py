"""Buffers that get their shape or their contents in the first forward pass."""

import numpy as np
import pytest

import pushsum
from tests.training.torch_support import copy_state, nn, shift_parameters, torch

pytestmark = pytest.mark.filterwarnings("ignore")


class CachingLayer(nn.Module):
    def __init__(self, placeholder):
        super().__init__()
        self.register_buffer("table", placeholder)
        self.is_filled = False

    def forward(self, inputs):
        if not self.is_filled:
            self.table, self.is_filled = torch.arange(4.0), True
        return inputs + self.table


LAYERS = {
    "none": lambda: CachingLayer(None),
    "empty": lambda: CachingLayer(torch.empty(0)),
    "scalar": lambda: CachingLayer(torch.zeros(())),
    "zeros": lambda: CachingLayer(torch.zeros(4)),
    "nan": lambda: CachingLayer(torch.full((4,), torch.nan)),
    "batch_norm": lambda: nn.LazyBatchNorm1d(affine=False),
    "observer": lambda: torch.ao.quantization.MinMaxObserver(),
    "fake_quantize": lambda: torch.ao.quantization.default_per_channel_weight_fake_quant(),
}


def create_lazy_module(kind):
    torch.manual_seed(0)
    return nn.Sequential(LAYERS[kind](), nn.Linear(4, 1))


def train_module(module):
    module(torch.arange(12.0).reshape(3, 4))
    shift_parameters(module, 1)


@pytest.mark.parametrize("kind", LAYERS)
def test_a_lazy_buffer_trains_and_resumes_as_without_a_trainer(tmp_path, credentials_path, join_trainer, kind):
    module, expected = create_lazy_module(kind), create_lazy_module(kind)
    settings = pushsum.TrainerSettings(steps_per_update=1, min_update_interval_rounds=0)
    for _ in range(2):
        with join_trainer(module, data_directory=tmp_path, credentials=credentials_path, settings=settings) as trainer:
            for _ in range(3):
                train_module(module)
                train_module(expected)
                trainer.step()
        torch.testing.assert_close(copy_state(module), copy_state(expected))
    assert trainer.mixed_estimate.tensors["1.bias"] == pytest.approx(expected[1].bias.item())


def test_a_table_is_not_added_to_the_estimate(join_trainer):
    trainer = join_trainer(module := create_lazy_module("zeros"))
    train_module(module)
    trainer.step()
    delta = {name: np.ones_like(values) for name, values in trainer.mixed_estimate.tensors.items()}
    trainer.peer.submit_update(delta, update_id="remote")
    assert trainer.synchronize()
    assert (module[0].table.tolist(), trainer.mixed_estimate.tensors["0.table"].tolist()) == ([0, 1, 2, 3], [1] * 4)


def test_a_buffer_that_changes_again_is_averaged_in_full(join_trainer):
    trainer = join_trainer(module := create_lazy_module("zeros"))
    for _ in range(2):
        module[0].table += 2
        trainer.step()
        assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["0.table"].tolist() == [4] * 4


def test_a_resized_buffer_loads_into_a_new_module(join_trainer):
    module, destination = create_lazy_module("fake_quantize"), create_lazy_module("fake_quantize")
    trainer = join_trainer(module)
    train_module(module)
    assert trainer.synchronize()
    trainer.load_mixed_estimate(destination)
    torch.testing.assert_close(copy_state(destination), copy_state(module))
