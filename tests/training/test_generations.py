"""The trainer follows a new generation and signed settings."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from pushsum import (
    Client,
    GenerationMismatchError,
    Peer,
    PeerUnavailableError,
    Trainer,
    TrainerSettings,
    sign_generation,
    sign_settings,
)
from pushsum.peer.config import PeerConfig
from tests.peer.support import TIMEOUT_S, serve_in_thread, wait_until
from tests.training.simulated_peer import Phone, assert_converges_to, create_swarm

MODEL_VALUE = 7.0
POISON = 1e6


def publish_model(swarm, name):
    swarm.publish_generation(name, {"w": np.full(8, MODEL_VALUE)})


@pytest.mark.parametrize("steps_per_update", [1, 3])
def test_step_that_was_trained_on_the_old_generation_is_not_saved(monkeypatch, steps_per_update):
    swarm = create_swarm("abc")
    phone = Phone(monkeypatch, swarm, "c", steps_per_update=steps_per_update, max_step_ratio=np.inf)
    phone.take_steps(3, POISON)
    publish_model(swarm, "a")
    phone.take_steps(1, POISON, duration_rounds=3)
    assert phone.trainer.generation == 1
    assert (phone.model["w"] == MODEL_VALUE).all()
    assert phone.trainer.synchronize()
    assert_converges_to(swarm, MODEL_VALUE)


def test_deferred_progress_of_the_old_generation_is_not_resumed(monkeypatch):
    swarm = create_swarm("abc")
    phone = Phone(monkeypatch, swarm, "c")
    swarm.network.set_offline("c", True)
    swarm.run_rounds(3)
    phone.take_steps(2, POISON, duration_rounds=1)
    assert phone.trainer.counters["deferred_updates"]
    publish_model(swarm, "a")
    swarm.network.heal()
    assert swarm.run_rounds(30, lambda: swarm.devices["c"].state.replica.generation_number)
    assert (Phone(monkeypatch, swarm, "c").model["w"] == MODEL_VALUE).all()
    assert_converges_to(swarm, MODEL_VALUE)


def test_suspend_returns_false_if_a_generation_has_replaced_the_progress(monkeypatch):
    swarm = create_swarm("abc")
    phone = Phone(monkeypatch, swarm, "c")
    phone.model["w"] += 1
    publish_model(swarm, "a")
    swarm.run_rounds(5)
    assert not phone.trainer.suspend(100) and not phone.updates
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(MODEL_VALUE)


def test_switch_between_the_last_status_and_the_submit_discards_the_step(swarm, join_trainer, monkeypatch):
    settings = TrainerSettings(max_step_ratio=np.inf)
    trainer = join_trainer(model := {"w": np.zeros(4)}, trainer_class=Trainer, settings=settings)
    submit_update = trainer.peer.submit_update

    def switch_and_submit(*arguments, **options):
        trainer.peer.install_generation(sign_generation(swarm.directory, {"w": np.full(4, MODEL_VALUE)}))
        return submit_update(*arguments, **options)

    monkeypatch.setattr(trainer.peer, "submit_update", switch_and_submit)
    model["w"] += POISON
    assert not trainer.synchronize()
    assert model["w"].tolist() == trainer.peer.wait_for_estimate().tensors["w"].tolist() == [MODEL_VALUE] * 4


@pytest.mark.parametrize("is_remote", [False, True])
def test_suspend_returns_false_if_a_generation_drops_the_step_meanwhile(swarm_factory, tmp_path, is_remote):
    swarm = swarm_factory(small_batch_policy="hold", staleness_limit_rounds=10_000)
    options = {"model": (model := {"w": np.zeros(4)}), "listen": "127.0.0.1:0"}
    with contextlib.ExitStack() as stack:
        seed = stack.enter_context(Peer(tmp_path / "seed", credentials=swarm.enroll_device(), **options))
        options |= {"credentials": swarm.enroll_device(), "seeds": [seed.address]}
        if is_remote:
            stack.enter_context(serve_in_thread(PeerConfig(tmp_path / "phone", **options), tmp_path / "api.sock"))
        peer = Client(tmp_path / "api.sock") if is_remote else stack.enter_context(Peer(tmp_path / "phone", **options))
        peer.wait_for_estimate()
        trainer = Trainer(peer, model)
        model["w"] += 1
        result = stack.enter_context(ThreadPoolExecutor(1)).submit(trainer.suspend, TIMEOUT_S)
        wait_until(lambda: peer.get_status().phase == "suspending")
        seed.install_generation(sign_generation(swarm.directory, {"w": np.full(4, MODEL_VALUE)}))
        assert trainer.counters["updates"] == 1 and not result.result()


@pytest.mark.parametrize("uses_context_manager", [False, True])
def test_trainer_with_the_old_schema_raises_and_still_stops(swarm, join_trainer, uses_context_manager):
    first = join_trainer({"w": np.ones(4)}, trainer_class=Trainer)
    trainer = join_trainer({"w": np.zeros(4)}, trainer_class=Trainer, seed=first)
    first.peer.install_generation(sign_generation(swarm.directory, {"w": np.ones(5)}), allow_schema_change=True)
    wait_until(lambda: (status := trainer.peer.get_status()).generation and status.is_current)
    with pytest.raises(
        GenerationMismatchError, match=r"generation 1 .*'w' has shape \(4,\), expected \(5,\)"
    ) as raised:
        trainer.step()
    assert trainer.mixed_estimate.tensors["w"].shape == (4,)
    if uses_context_manager:
        trainer.__exit__(raised.type)
    else:
        assert trainer.suspend(20)
    with pytest.raises(PeerUnavailableError):
        trainer.peer.get_status()


def test_app_settings_follow_the_signed_table(swarm, join_trainer):
    trainer = join_trainer({"w": np.zeros(4)}, trainer_class=Trainer)
    assert trainer.app_settings == {}
    path = swarm.directory / "swarm.toml"
    path.write_text(path.read_text().replace("# [app]\n# ", "[app]\n"))
    trainer.peer.install_settings(sign_settings(swarm.directory))
    trainer.step()
    assert trainer.app_settings == {"learning_rate": 0.01}


def test_switch_during_the_wait_for_a_publish_loads_the_new_model(swarm, join_trainer, monkeypatch):
    settings = TrainerSettings(max_step_ratio=np.inf)
    trainer = join_trainer(model := {"w": np.zeros(4)}, trainer_class=Trainer, settings=settings)
    peer, get_status, wait_for_estimate = trainer.peer, trainer.peer.get_status, trainer.peer.wait_for_estimate

    def switch_and_wait(**options):
        monkeypatch.setattr(peer, "get_status", get_status)
        peer.install_generation(sign_generation(swarm.directory, {"w": np.full(4, MODEL_VALUE)}))
        return wait_for_estimate(**options)

    monkeypatch.setattr(peer, "get_status", lambda: replace(get_status(), mixed_update_index=0, contact_count=1))
    monkeypatch.setattr(peer, "wait_for_estimate", switch_and_wait)
    model["w"] += POISON
    trainer.synchronize()
    assert (trainer.generation, model["w"].tolist()) == (1, [MODEL_VALUE] * 4)


@pytest.mark.parametrize("is_pending", [False, True])
def test_a_new_trainer_counts_an_earlier_ones_step_that_a_switch_found_unpublished(monkeypatch, is_pending):
    swarm = create_swarm("abc")
    phone = Phone(monkeypatch, swarm, "c")
    if is_pending:
        phone.trainer.interrupt()
    phone.take_steps(1)
    assert phone.trainer.synchronize() and phone.trainer.counters["updates"]
    swarm.devices["c"].stop()
    publish_model(swarm, "a")
    swarm.devices["c"].start()
    assert swarm.run_rounds(30, lambda: swarm.devices["c"].state.replica.generation_number)
    assert Phone(monkeypatch, swarm, "c").trainer.counters["stale_updates"] == is_pending
