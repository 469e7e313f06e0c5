"""A change of the weights that no hook or block reports is training, whatever its size and direction."""

import copy

import numpy as np
import pytest

import pushsum
import tests.training.torch_support  # noqa: F401  It skips this module if torch is missing.
from tests.training.test_initialization import Centering
from tests.training.torch_support import nn, shift_parameters, torch

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("exact_steps")]

SIZE = 10_000
SETTINGS = pushsum.TrainerSettings(steps_per_update=1, min_update_interval_rounds=0)


@pytest.mark.parametrize("method", ["step", "synchronize"])
@pytest.mark.parametrize("noise", [0, 1e-3])
def test_a_solver_that_returns_to_its_local_optimum_is_submitted(join_trainer, method, noise):
    rng = np.random.default_rng(0)
    optimum = rng.normal(size=64) / 4
    trainer = join_trainer(model := {"w": optimum.copy()}, trainer_class=pushsum.Trainer, settings=SETTINGS)
    for index in range(6):
        if index >= 3:
            trainer.peer.submit_update({"w": rng.normal(size=64) / 4}, update_id=f"remote-{index}")
            trainer.synchronize()
        model["w"][...] = expected = optimum + noise * rng.normal(size=64)
        getattr(trainer, method)()
        assert trainer.peer.get_estimate().tensors["w"] == pytest.approx(expected, abs=1e-5)


def save_swapped_weights(module):
    backup = module["w"].detach().clone()
    module["w"].data.mul_(0.5)
    module.state_dict()
    module["w"].data.copy_(backup)


def swap_and_load_backup(module):
    backup = copy.deepcopy(module.state_dict())
    module["w"].data.mul_(0.5)
    module.state_dict()
    module.load_state_dict(backup)


def train_after_export(module):
    module.state_dict()
    shift_parameters(module, 0.125)


def train_exported_tensors(module):
    state = module.state_dict()
    state["w"] += 0.125
    module.load_state_dict(state)


@pytest.mark.parametrize("calls_step", [False, True])
@pytest.mark.parametrize(
    ("action", "offset"),
    [
        (save_swapped_weights, 0),
        (swap_and_load_backup, 0),
        (train_after_export, 0.125),
        (train_exported_tensors, 0.125),
    ],
)
def test_a_state_dict_call_changes_no_progress(join_trainer, action, offset, calls_step):
    trainer = join_trainer(module := nn.ParameterDict({"w": torch.ones(SIZE)}), settings=SETTINGS)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.01)
    module["w"].grad = -torch.ones(SIZE)
    for _ in range(4):
        optimizer.step()
        if calls_step:
            trainer.step()
        action(module)
    assert trainer.synchronize()
    np.testing.assert_allclose(trainer.mixed_estimate.tensors["w"], 1.04 + 4 * offset, atol=1e-4)


def test_a_state_dict_call_does_not_make_a_loaded_checkpoint_training(join_trainer):
    trainer = join_trainer(module := nn.ParameterDict({"w": torch.ones(SIZE)}))
    module.load_state_dict({"w": torch.full((SIZE,), 2.0)})
    module.load_state_dict(copy.deepcopy(module.state_dict()))
    shift_parameters(module, 0.125)
    swap_and_load_backup(module)
    assert trainer.synchronize()
    np.testing.assert_allclose(trainer.mixed_estimate.tensors["w"], 1.125, atol=1e-4)


class RecurrentNetwork(nn.Module):
    """Its own flag guards no tensor."""

    def __init__(self):
        super().__init__()
        self.w, self.layer = nn.Parameter(torch.zeros(1)), Centering(bool)
        self.state_initialized = False

    def forward(self, inputs):
        self.state_initialized = True
        return self.layer(inputs) + self.w


@pytest.mark.parametrize("loop", ["optimizer", "closure", "compiled", "method", "manual"])
def test_a_flag_undoes_only_the_tensors_that_were_initialized(join_trainer, loop):
    def compute_gradients():
        module.zero_grad()
        (-forward(torch.ones(1))).sum().backward()

    peer = None
    for _ in range(2):
        module = RecurrentNetwork()
        forward = torch.compile(module, backend="eager") if loop == "compiled" else module
        forward = module.forward if loop == "method" else forward
        optimizer = torch.optim.SGD(module.parameters(), lr=1)
        trainer = pushsum.TorchTrainer(peer, module) if peer else join_trainer(module)
        for _ in range(4):
            if loop == "closure":
                optimizer.step(compute_gradients)
            else:
                compute_gradients()
                shift_parameters(module, 1) if loop == "manual" else optimizer.step()
        assert trainer.synchronize()
        peer = trainer.peer
    # Steps from the initialized values are undone: the first of an optimizer, or all before the trainer is called.
    expected = [8, 3 if loop == "manual" else 6]
    assert [trainer.mixed_estimate.tensors[name].item() for name in ("w", "layer.shift")] == expected


def test_a_module_with_a_flag_can_be_scripted_and_traced(join_trainer):
    module = nn.Linear(1, 1)
    module.register_buffer("is_enabled", torch.tensor(True))
    first = join_trainer(module)
    first.step()
    first.synchronize()
    with pushsum.TorchTrainer(first.peer, module):
        inputs = torch.ones(1)
        assert torch.jit.script(module)(inputs) == torch.jit.trace(module, inputs)(inputs) == module(inputs)


@pytest.mark.parametrize(
    "step_count", [pytest.param(0, marks=pytest.mark.xfail(reason="H80", strict=True, raises=AssertionError)), 1]
)
def test_global_forward_hooks_end_with_the_first_step(join_trainer, step_count):
    module = nn.Linear(1, 1)
    module.zero_init = False
    first = join_trainer(module)
    first.step()
    first.synchronize()
    hook_ids = set(nn.modules.module._global_forward_hooks)
    with pushsum.TorchTrainer(first.peer, module) as trainer:
        for _ in range(step_count):
            trainer.step()
        assert set(nn.modules.module._global_forward_hooks) <= hook_ids
