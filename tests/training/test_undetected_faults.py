"""Faults of an application that look like correct use, and so reach the swarm."""

import numpy as np
import pytest

import pushsum

pytestmark = pytest.mark.xfail(reason="W11", strict=True, raises=AssertionError)

SETTINGS = pushsum.TrainerSettings(steps_per_update=1, min_update_interval_rounds=0)


def test_a_harmful_step_of_the_models_size_is_dropped(join_trainer):
    trainer = join_trainer(model := {"w": np.ones(1000)}, trainer_class=pushsum.Trainer, settings=SETTINGS)
    for step in [*[0.01] * 5, np.random.default_rng(0).normal(size=1000)]:
        model["w"] += step
        trainer.step()
    assert trainer.counters["diverged_updates"] == 1


def test_an_unmarked_copy_of_an_earlier_runs_weights_is_not_submitted(join_trainer):
    trainer = join_trainer(model := {"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    model["w"] += 2
    trainer.synchronize()
    with pushsum.Trainer(trainer.peer, model) as trainer:
        model["w"][...] = 1
        trainer.step()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(3)


def test_submit_update_refuses_a_diverged_update_by_default(join_trainer):
    peer = join_trainer({"w": np.ones(4)}, trainer_class=pushsum.Trainer).peer
    peer.submit_update({"w": np.full(4, 1e12)}, update_id="diverged")
    assert peer.get_estimate().tensors["w"] == pytest.approx(1)


def test_constant_integer_buffers_are_compared():
    torch = pytest.importorskip("torch")
    constants = []
    for permutation in ([0, 1], [1, 0]):
        module = torch.nn.Linear(2, 2)
        module.register_buffer("permutation", torch.tensor(permutation))
        constants.append(pushsum.TorchTrainer.compute_constants(module))
    assert constants[0] != constants[1]


@pytest.mark.xfail(reason="W20", strict=True, raises=AssertionError)
def test_an_unreachable_copy_of_the_weights_does_not_undo_a_small_update(join_trainer):
    trainer = join_trainer(model := {"w": np.zeros(2)}, trainer_class=pushsum.Trainer, settings=SETTINGS)
    trainer.peer.submit_update({"w": np.array([0, 1.0])}, update_id="remote")
    for value in range(1, 4):
        model["w"][...] = [value, 0]
        trainer.step()
    assert trainer.mixed_estimate.tensors["w"][1] == pytest.approx(1)


@pytest.mark.xfail(reason="W25", strict=True, raises=AssertionError)
def test_an_unmarked_initialization_of_a_numpy_model_is_not_submitted(join_trainer):
    trainer = join_trainer(model := {"w": np.zeros(1), "initialized": np.array(False)}, trainer_class=pushsum.Trainer)
    model["w"] += 3
    trainer.step()
    trainer.synchronize()
    with pushsum.Trainer(trainer.peer, model) as trainer:
        model["w"][...], model["initialized"][...] = -1, True
        trainer.step()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(3)
