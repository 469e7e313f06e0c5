"""A diverged step is dropped by default, and normal training is not."""

import numpy as np
import pytest

from pushsum import Trainer, TrainerSettings
from pushsum.training import next_word
from tests.training.simulated_peer import Phone, assert_converges_to, create_swarm

SETTINGS = TrainerSettings(steps_per_update=1, min_update_interval_rounds=0)


@pytest.fixture
def join_model(join_trainer):
    return lambda model, settings=SETTINGS: join_trainer(model, trainer_class=Trainer, settings=settings)


def take_steps(trainer, model, step_sizes):
    for step_size in step_sizes:
        model["w"] += step_size
        trainer.step()


@pytest.mark.parametrize(
    ("initial_value", "normal_steps", "diverged_step"),
    [(1, [], 50), (0, [], 1e9), (0, [1], 100), (1, [0.01] * 5, 3)],
)
def test_a_diverged_step_is_dropped_and_reported(join_model, caplog, initial_value, normal_steps, diverged_step):
    trainer = join_model(model := {"w": np.full(1000, float(initial_value))})
    take_steps(trainer, model, [*normal_steps, *[diverged_step] * 20, 0.01])
    expected = pytest.approx(initial_value + sum(normal_steps) + 0.01, abs=0.002)
    assert trainer.synchronize()
    assert model["w"] == expected and trainer.peer.get_estimate().tensors["w"] == expected
    assert trainer.counters["diverged_updates"] == trainer.optimizer_reset_count == 20
    assert "dropped a diverged step" in caplog.text and "max_step_ratio=5" in caplog.text


@pytest.mark.parametrize(
    ("initial_value", "step_sizes"),
    [
        pytest.param(0, [1e4, 1e3, 1], id="first_step_from_zero"),
        pytest.param(1e-3, [100, 10, 1], id="first_step_from_small_values"),
        pytest.param(1, [8, 4, 1], id="first_step_above_the_model"),
        pytest.param(0, list(range(1, 30)), id="linear_warm_up"),
        pytest.param(0, [1e-9, 0, 0, 0.1, 0.1], id="constant_warm_up"),
        pytest.param(1, [0.01] * 5 + [1.4] * 5, id="step_above_the_model_after_warm_up"),
        pytest.param(10, [1e-6] * 20 + [1] * 3, id="learning_rate_restart"),
        pytest.param(0, [30, -30] * 5, id="model_near_zero"),
    ],
)
def test_normal_steps_are_all_submitted(join_model, initial_value, step_sizes):
    trainer = join_model(model := {"w": np.full(1000, float(initial_value))})
    take_steps(trainer, model, step_sizes)
    assert trainer.synchronize()
    assert trainer.peer.get_estimate().tensors["w"] == pytest.approx(initial_value + sum(step_sizes), abs=1e-6)


def test_a_drop_lowers_the_limit(join_model):
    trainer = join_model(model := {"w": np.ones(1000)})
    take_steps(trainer, model, [50, 8, 1])
    assert trainer.peer.get_estimate().tensors["w"] == pytest.approx(2)


def test_exponential_growth_is_stopped(join_model):
    trainer = join_model(model := {"w": np.ones(1000)})
    take_steps(trainer, model, 0.01 * 2.0 ** np.arange(40))
    assert trainer.peer.get_estimate().tensors["w"].max() < 5


def test_recent_steps_are_restored_by_the_next_trainer(join_model):
    trainer = join_model(model := {"w": np.ones(1000)})
    take_steps(trainer, model, [0.01] * 3)
    trainer = Trainer(trainer.peer, model, SETTINGS)
    model["w"] += 3
    assert not trainer.synchronize()
    assert model["w"] == pytest.approx(1.03, abs=0.005)


def test_a_full_interval_may_follow_short_ones(join_model):
    trainer = join_model(model := {"w": np.zeros(1000)}, TrainerSettings())
    for step_count in (1, 1, 30):
        take_steps(trainer, model, [1] * step_count)
        assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(32)


def test_an_infinite_ratio_drops_nothing(join_model):
    trainer = join_model(model := {"w": np.ones(4)}, TrainerSettings(max_step_ratio=np.inf))
    model["w"] += 1e12
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(1e12)


@pytest.mark.parametrize("is_offline", [False, True])
def test_a_diverged_peer_leaves_the_swarm_unchanged(monkeypatch, is_offline):
    swarm = create_swarm("abc")
    swarm.run_rounds(10)
    phone = Phone(monkeypatch, swarm, "c")
    expected = phone.model["w"].mean()
    swarm.network.set_offline("c", is_offline)
    swarm.run_rounds(3)
    phone.take_steps(3, 1e9, duration_rounds=1)
    swarm.network.heal()
    swarm.run_rounds(5)
    phone.trainer.synchronize()
    assert phone.trainer.counters["diverged_updates"]
    assert_converges_to(swarm, expected)


@pytest.mark.parametrize(("learning_rate", "expected_drop_count"), [(3, 0), (3000, 2)])
def test_a_language_model_survives_a_faulty_learning_rate(join_model, learning_rate, expected_drop_count):
    rng, examples = np.random.default_rng(0), next_word.create_examples(np.arange(1000) % 50)
    model = next_word.create_model(50, seed=0)
    trainer = join_model(model, TrainerSettings(steps_per_update=20, min_update_interval_rounds=0))
    for rate in np.repeat([learning_rate, 3, 3, learning_rate, 3], 20):
        next_word.train_batch(model, rng.choice(examples, 32), float(rate))
        trainer.step()
    assert trainer.counters["diverged_updates"] == expected_drop_count
    assert next_word.compute_loss(trainer.mixed_estimate.tensors, examples) < 0.1
