"""Random use of each front end submits the plain sum of the steps that `step_count` reports, and nothing else.

The peer is alone, so its estimate is the sum of the trainer's updates and of those that stand in for other peers.
"""

import contextlib
import itertools
import os
import sys
import threading

import numpy as np
import pytest

import pushsum
import pushsum.training
import tests.training.torch_support  # noqa: F401  It skips this module if torch is missing.
from tests.training.test_callbacks import create_callback, framework, train_model  # noqa: F401
from tests.training.torch_support import nn, torch

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore")

NAMES, SIZE = ("a", "b"), 300
SHAPE = (len(NAMES), SIZE)
SETTINGS = pushsum.TrainerSettings(steps_per_update=3, min_update_interval_rounds=0)


class NumpyApp:
    trainer_class = pushsum.Trainer

    def __init__(self):
        self.model = {name: np.zeros(SIZE, np.float32) for name in NAMES}
        self.trainer = None

    def read_weights(self):
        return np.stack([self.model[name] for name in NAMES])

    def write_weights(self, weights):
        for name, values in zip(NAMES, weights, strict=True):
            self.model[name][...] = values

    def load_weights(self, weights):
        with self.trainer.replace_weights():
            self.write_weights(weights)

    def apply_step(self, step):
        self.write_weights(self.read_weights() + step)


class TorchModel(nn.Module):
    """Its loss makes SGD at a learning rate of 1 add `next_step` to the parameters."""

    def __init__(self):
        super().__init__()
        self.a, self.b = (nn.Parameter(torch.zeros(SIZE)) for _ in NAMES)
        self.next_step = np.zeros(SHAPE, np.float32)

    def forward(self, labels=None):
        return {"loss": -(torch.stack([self.a, self.b]) * torch.from_numpy(self.next_step)).sum()}


class TorchApp:
    trainer_class = pushsum.TorchTrainer

    def __init__(self):
        self.model, self.trainer = TorchModel(), None
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=1)

    def read_weights(self):
        return np.stack([self.model.get_parameter(name).detach().numpy() for name in NAMES])

    def write_weights(self, weights):
        for name, values in zip(NAMES, weights, strict=True):
            self.model.get_parameter(name).data.copy_(torch.tensor(values))

    def load_weights(self, weights):
        self.model.load_state_dict(dict(zip(NAMES, torch.tensor(weights), strict=True)))

    def apply_step(self, step):
        self.model.next_step = step
        self.optimizer.zero_grad()
        self.model()["loss"].backward()
        self.optimizer.step()


class JaxApp(NumpyApp):
    def __init__(self):
        super().__init__()
        self.jnp = pytest.importorskip("jax.numpy")
        self.trainer_class = pushsum.JaxTrainer

    def read_weights(self):
        return np.stack([self.trainer.params[name] for name in NAMES])

    def write_weights(self, weights):
        self.trainer.params |= dict(zip(NAMES, map(self.jnp.array, weights), strict=True))


def draw_step(rng):
    """Return a step on a grid that float32 adds exactly."""
    return (rng.integers(-64, 65, SHAPE) / 4096).astype(np.float32)


def draw_checkpoint(rng):
    """Return weights so far from the model's that loading them undoes no step."""
    return rng.integers(-64, -32, SHAPE).astype(np.float32)


def add_remote_update(peer, rng):
    update = rng.integers(0, 3, SHAPE).astype(np.float32)
    peer.submit_update(dict(zip(NAMES, update, strict=True)), update_id=rng.bytes(8).hex())
    return update


def swap_weights(app, rng):
    weights = app.read_weights()
    if rng.integers(2):
        app.load_weights(draw_checkpoint(rng))
        app.load_weights(weights)
    else:
        with app.trainer.replace_weights():
            app.write_weights(draw_checkpoint(rng))
            app.write_weights(weights)


def assert_estimate(estimate, expected):
    np.testing.assert_allclose([estimate.tensors[name] for name in NAMES], expected, rtol=0, atol=1e-4)


def call_with_interrupt(function, line_index):
    """Raise KeyboardInterrupt at that executed line of the training package. Return whether the call reached it."""
    directory, line_indexes = os.path.dirname(pushsum.training.__file__), itertools.count()

    def trace_line(frame, event, argument):
        if event == "line" and next(line_indexes) == line_index:
            raise KeyboardInterrupt
        return trace_line if frame.f_code.co_filename.startswith(directory) else None

    previous_trace = sys.gettrace()
    try:
        sys.settrace(trace_line)
        function()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(previous_trace)
    return False


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("app_class", [NumpyApp, TorchApp, JaxApp])
def test_a_random_loop_submits_the_sum_of_its_steps(tmp_path, swarm_factory, app_class, mixing, seed):
    rng, app, interrupt_event = np.random.default_rng(seed), app_class(), threading.Event()
    credentials = swarm_factory(staleness_limit_rounds=10_000, mixing=mixing).enroll_device()
    model = app.trainer_class.get_shared_tensors(app.model)
    # The sum of the steps, by the `step_count` that includes them.
    step_sums, remote_sum = {0: np.zeros(SHAPE)}, np.zeros(SHAPE)
    actions = ["step"] * 8 + ["remote", "load", "swap", "synchronize", "interrupt", "ctrl_c", "crash", "block"]
    with pushsum.Peer(tmp_path / "peer", credentials=credentials, model=model, weight=1, listen=None) as peer:
        for action in ["crash", *rng.choice(actions, 150), "synchronize"]:
            trainer = app.trainer
            if action == "crash":
                if trainer:
                    trainer.close()
                app = app_class()
                app.trainer = app.trainer_class(peer, app.model, SETTINGS, interrupt_event=interrupt_event)
            elif action in ("step", "ctrl_c"):
                app.apply_step(step := draw_step(rng))
                step_sum = step_sums[trainer.step_count] + step
                if action == "step":
                    trainer.step()
                elif call_with_interrupt(trainer.step, int(2 ** rng.uniform(6, 10))):
                    assert trainer.synchronize()
                step_sums[trainer.step_count] = step_sum
            elif action == "remote":
                remote_sum += add_remote_update(peer, rng)
            elif action == "load":
                app.load_weights(draw_checkpoint(rng))
            elif action == "swap":
                swap_weights(app, rng)
            elif action == "interrupt":
                interrupt_event.clear() if interrupt_event.is_set() else trainer.interrupt()
            else:
                with trainer.replace_weights() if action == "block" else contextlib.nullcontext():
                    if action == "block":
                        app.write_weights(draw_checkpoint(rng))
                    assert trainer.synchronize()
            if action in ("crash", "synchronize", "block"):
                assert_estimate(peer.get_estimate(), step_sums[app.trainer.step_count] + remote_sum)
        app.trainer.close()


@pytest.mark.parametrize("has_load", [False, True])
def test_a_keyboard_interrupt_in_any_part_of_a_save_counts_each_step_once(join_trainer, has_load):
    rng, app, expected = np.random.default_rng(0), NumpyApp(), np.zeros(SHAPE)
    settings = pushsum.TrainerSettings(steps_per_update=1, min_update_interval_rounds=0)
    trainer = app.trainer = join_trainer(app.model, trainer_class=pushsum.Trainer, settings=settings)
    for line_index in itertools.count(step=5):
        app.apply_step(step := draw_step(rng))
        expected += step + add_remote_update(trainer.peer, rng)
        if has_load:
            app.load_weights(draw_checkpoint(rng))
        is_interrupted = call_with_interrupt(trainer.step, line_index)
        assert trainer.synchronize()
        assert_estimate(trainer.peer.get_estimate(), expected)
        if not is_interrupted:
            break
    assert line_index > 100


@pytest.mark.parametrize("seed", range(2))
def test_a_framework_with_a_random_callback_submits_the_sum_of_its_steps(framework, create_callback, train_model, seed):
    rng, package = np.random.default_rng(seed), pytest.importorskip(framework)
    step_sums, remote_sum = {0: np.zeros(SHAPE)}, np.zeros(SHAPE)

    def record_step(*_, **__):
        step_count = callback.trainer.step_count
        step_sums[step_count + 1] = step_sums[step_count] - np.stack([each.grad for each in app.model.parameters()])
        app.model.next_step = draw_step(rng)

    def run_actions(*_, **__):
        app.trainer = callback.trainer
        for action in rng.choice(["remote", "load", "copy", "swap", "synchronize"] * 4 + ["interrupt", "crash"], 3):
            if action == "remote":
                remote_sum[...] += add_remote_update(app.trainer.peer, rng)
            elif action in ("load", "copy"):
                (app.load_weights if action == "load" else app.write_weights)(draw_checkpoint(rng))
            elif action == "swap":
                swap_weights(app, rng)
            elif action == "crash":
                raise ConnectionAbortedError
            else:
                getattr(app.trainer, action)()

    if framework == "lightning":
        other_callback, arguments = package.Callback(), {}
        other_callback.on_before_optimizer_step, other_callback.on_train_epoch_end = record_step, run_actions
    else:
        other_callback, arguments = package.TrainerCallback(), {"remove_unused_columns": False}
        other_callback.on_pre_optimizer_step, other_callback.on_epoch_end = record_step, run_actions
    for _ in range(4):
        app = TorchApp()
        with contextlib.suppress(ConnectionAbortedError), create_callback() as callback:
            train_model(app.model, callback, 18, other_callbacks=[other_callback], **arguments)
        with pushsum.TorchTrainer.join(model=TorchModel(), **callback._join_arguments) as trainer:
            assert_estimate(trainer.mixed_estimate, step_sums[trainer.step_count] + remote_sum)
    assert trainer.step_count >= 12
