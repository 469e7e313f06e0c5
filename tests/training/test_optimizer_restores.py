"""Restoring a model, an optimizer with a copy of the weights, or both submits only training."""

import copy

import numpy as np
import pytest

import pushsum
from tests.training.torch_support import nn, torch

pytestmark = pytest.mark.filterwarnings("ignore")

# The elements of the parameter that the loop, another peer and a loss spike change.
TRAINED, REMOTE, SPIKE = np.eye(3, dtype=np.float32)
each_key = pytest.mark.parametrize("key", ["z", "x0"])


class AveragingOptimizer(torch.optim.Optimizer):
    """Moves the weights toward an iterate: `z`, or else the one that MADGRAD computes from `x0`."""

    def __init__(self, parameters, key):
        super().__init__(parameters, {"eps": 0.0, "key": key, "train_mode": True})

    @torch.no_grad()
    def step(self):
        [parameter], key = self.param_groups[0]["params"], self.param_groups[0]["key"]
        state = self.state[parameter]
        iterate = state.setdefault(key, parameter.clone())
        if key == "z":
            iterate.sub_(parameter.grad)
        else:
            squares = state.setdefault("grad_sum_sq", torch.full((3,), 4.0)).add_(parameter.grad**2)
            iterate = iterate - state.setdefault("s", torch.zeros(3)).add_(parameter.grad) / squares ** (1 / 3)
        parameter.lerp_(iterate, 0.5)


class OriginOptimizer(torch.optim.Optimizer):
    """Computes the weights from an origin, with the state names of the parameter-free optimizer `name`."""

    def __init__(self, parameters, name):
        super().__init__(parameters, {})
        self.name = name
        vars(self).update({"COCOB": {"_alpha": 4.0}, "KT": {"_wealth": 1.0, "_iter": 2}}.get(name, {}))

    @torch.no_grad()
    def step(self):
        [parameter] = (group := self.param_groups[0])["params"]
        if self.name == "COCOB":
            state = self.state[parameter]
            origin, bound = state.setdefault("x0", parameter.clone()), state.setdefault("L", torch.full((3,), 2.0))
            total = state.setdefault("sum_negative_gradients", torch.zeros(3)).sub_(parameter.grad)
            norms = state.setdefault("grad_norm_sum", torch.zeros(3)).add_(parameter.grad.abs())
            reward = state.setdefault("reward", torch.zeros(3)).addcmul_(parameter.grad, origin - parameter)
            offset = (reward + bound) * total / ((norms + bound).maximum(self._alpha * bound) * bound)
        elif self.name == "KT":
            [origin], [total] = group.setdefault("x0", [parameter.clone()]), group.setdefault("theta", [torch.zeros(3)])
            offset = total.sub_(parameter.grad) * self._wealth / self._iter
        else:
            if self.name == "TRAC":
                origin = self.state["trac"].setdefault(id(parameter), parameter.clone())
            else:
                origin = self.state["_trac"].setdefault(id(parameter), {"ref": parameter.clone()})["ref"]
            # The scale of the offset changes with each nonzero gradient.
            offset = (parameter - origin - parameter.grad) * (1.25 if parameter.grad.any() else 1)
        parameter.copy_(origin + offset)


class Loop:
    def __init__(self, key, create_trainer=None, optimizer_state=None):
        self.module = nn.ParameterDict({"w": torch.ones(3)})
        optimizer_class = AveragingOptimizer if key in ("z", "x0") else OriginOptimizer
        self.optimizer = optimizer_class(self.module.parameters(), key)
        if optimizer_state:
            self.optimizer.load_state_dict(optimizer_state)
        self.trainer = create_trainer and create_trainer(self.module)
        if self.trainer:
            # An interrupted trainer loads no estimate in `step`.
            self.trainer.interrupt()

    def take_steps(self, step_count, direction=TRAINED / 8, optimizer=None):
        self.module["w"].grad = -torch.from_numpy(direction)
        for _ in range(step_count):
            (optimizer or self.optimizer).step()
            if self.trainer:
                self.trainer.step()

    def load_remote_update(self):
        if self.trainer:
            self.trainer.peer.submit_update({"w": REMOTE / 2}, update_id="remote")
            assert self.trainer.synchronize()

    def finish_training(self):
        self.take_steps(30, 0 * TRAINED)
        if not self.trainer:
            return self.module["w"].detach().numpy() + REMOTE / 2
        assert self.trainer.synchronize()
        return self.trainer.peer.get_estimate().tensors["w"]


def copy_state(target):
    return copy.deepcopy(target.state_dict())


def reload_during_swap(loop):
    loop.load_remote_update()
    backup = copy_state(loop.module)
    loop.module.load_state_dict({"w": torch.zeros(3)})
    loop.optimizer.load_state_dict(copy_state(loop.optimizer))
    loop.module.load_state_dict(backup)


def swap_in_evaluation_mode(loop):
    loop.load_remote_update()
    loop.optimizer.param_groups[0]["train_mode"] = False
    loop.module["w"].data.add_(0.25)
    for state in ({"w": torch.zeros(3)}, copy_state(loop.module)):
        loop.module.load_state_dict(state)
    loop.optimizer.param_groups[0]["train_mode"] = True
    loop.module["w"].data.sub_(0.25)


def restore_both(loop, order=1):
    states = {target: copy_state(target) for target in (loop.module, loop.optimizer)[::order]}
    loop.load_remote_update()
    loop.take_steps(1, 2 * SPIKE)
    for target, state in states.items():
        target.load_state_dict(state)


def restore_optimizer_first(loop):
    restore_both(loop, -1)


@each_key
@pytest.mark.parametrize("action", [reload_during_swap, swap_in_evaluation_mode, restore_both, restore_optimizer_first])
def test_the_result_is_that_of_a_loop_without_a_trainer(join_trainer, key, action):
    results = []
    for loop in (Loop(key, join_trainer), Loop(key)):
        loop.take_steps(3)
        action(loop)
        results.append(loop.finish_training())
    np.testing.assert_allclose(*results, atol=1e-5)


@each_key
@pytest.mark.parametrize("is_exported", [False, True])
def test_a_spike_that_a_load_takes_back_does_not_return_from_the_copy(join_trainer, key, is_exported):
    loop = Loop(key, join_trainer)
    loop.take_steps(3)
    state = copy_state(loop.module) if is_exported else {"w": loop.module["w"].detach().clone()}
    loop.load_remote_update()
    loop.take_steps(1, 2 * SPIKE)
    loop.module.load_state_dict(state)
    assert loop.finish_training()[1:] == pytest.approx([1.5, 1])


@each_key
def test_an_idle_optimizer_does_not_reverse_saved_steps_after_a_restore(join_trainer, key):
    loop = Loop(key, join_trainer)
    loop.take_steps(3)
    state = copy_state(loop.module)
    loop.take_steps(1, SPIKE, torch.optim.SGD(loop.module.parameters(), lr=1))
    loop.load_remote_update()
    loop.module.load_state_dict(state)
    assert loop.finish_training()[1:] == pytest.approx([1.5, 2])


@each_key
@pytest.mark.parametrize("case", ["running", "exported", "resumed"])
def test_an_optimizer_that_is_restored_alone_changes_no_remote_update(join_trainer, key, case):
    loop = Loop(key, join_trainer)
    loop.take_steps(3)
    state, peer = copy_state(loop.optimizer), loop.trainer.peer
    loop.load_remote_update()
    if case == "resumed":
        loop = Loop(key, lambda module: pushsum.TorchTrainer(peer, module), copy_state(loop.optimizer))
    else:
        loop.optimizer.load_state_dict(state)
    for target in (loop.module, loop.optimizer) if case == "exported" else ():
        target.state_dict()
    assert loop.finish_training()[1:] == pytest.approx([1.5, 1])


@pytest.mark.parametrize("name", ["COCOB", "KT", "TRAC", "trac-optimizer"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_parameter_free_optimizer_changes_no_remote_update_and_repeats_no_step(join_trainer, name, is_restored):
    """W236 and W980."""
    loop = Loop(name, join_trainer)
    loop.take_steps(3)
    state = copy_state(loop.optimizer)
    loop.load_remote_update()
    if is_restored:
        loop.optimizer.load_state_dict(state)
    expected = loop.module["w"].detach().numpy().copy()
    assert loop.finish_training() == pytest.approx(expected, abs=1e-5)
    loop.take_steps(3)
    assert loop.finish_training()[1:] == pytest.approx([1.5, 1])


@pytest.mark.xfail(reason="W201", strict=True, raises=AssertionError)
def test_state_from_an_earlier_trainer_keeps_its_lead(join_trainer):
    first, reference = Loop("z", join_trainer), Loop("z")
    for loop in (first, reference):
        loop.take_steps(3)
        loop.load_remote_update()
    resumed = Loop("z", lambda module: pushsum.TorchTrainer(first.trainer.peer, module), copy_state(first.optimizer))
    np.testing.assert_allclose(resumed.finish_training(), reference.finish_training(), atol=1e-5)


@pytest.mark.xfail(reason="W236", strict=True, raises=AssertionError)
def test_an_unknown_origin_that_is_restored_alone_follows_the_weights(join_trainer):
    loop = Loop("z", join_trainer)
    optimizer = torch.optim.SGD(loop.module.parameters(), lr=0)
    loop.load_remote_update()
    optimizer.state[loop.module["w"]]["init_particles"] = origin = torch.ones(3)
    loop.take_steps(1, optimizer=optimizer)
    assert origin[1] == 1.5


@each_key
def test_loading_the_estimate_into_the_module_in_training_keeps_the_lead(join_trainer, key):
    loop, reference = Loop(key, join_trainer), Loop(key)
    for each in (loop, reference):
        each.take_steps(1)
        each.load_remote_update()
        each.take_steps(3)
    loop.trainer.load_mixed_estimate(loop.module)
    np.testing.assert_allclose(loop.finish_training(), reference.finish_training(), atol=1e-5)


def resume_trac(join_trainer, *, has_trained):
    """Return a loop that has joined with the weights of an earlier run and with TRAC's state, whose origin is 1.

    If it `has_trained`, the weights are those of that state. Otherwise another peer's update has made the same offset.
    """
    first = Loop("TRAC", join_trainer)
    first.take_steps(1, REMOTE * 0.4 * has_trained)
    state = copy_state(first.optimizer)["state"]["trac"]
    if not has_trained:
        first.load_remote_update()
    assert first.trainer.synchronize()
    resumed = Loop("TRAC")
    resumed.module.load_state_dict(copy_state(first.module))
    [origin] = state.values()
    assert origin.tolist() == [1, 1, 1] and resumed.module["w"].tolist() == pytest.approx([1, 1.5, 1])
    resumed.optimizer.state["trac"] = {id(resumed.module["w"]): origin}
    resumed.trainer = pushsum.TorchTrainer(first.trainer.peer, resumed.module)
    resumed.take_steps(1)
    return resumed


@pytest.mark.xfail(reason="W236", strict=True, raises=AssertionError)
def test_trac_that_resumes_with_its_own_weights_keeps_its_offset(join_trainer):
    assert resume_trac(join_trainer, has_trained=True).finish_training()[1] == pytest.approx(1 + 0.5 * 1.25)
