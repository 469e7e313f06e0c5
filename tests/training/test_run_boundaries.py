"""The steps of a trainer that resumes, is throttled or stops."""

from dataclasses import replace

import numpy as np
import pytest

import pushsum
from tests.peer.support import wait_until


def patch_status(patch, peer, **fields):
    get_status = peer.get_status
    patch.setattr(peer, "get_status", lambda: replace(get_status(), **fields))


def test_an_interval_that_misses_a_burst_counts_beside_an_unpublished_update(join_trainer, monkeypatch):
    trainer = join_trainer(model := {"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    trainer.interrupt()
    patch_status(monkeypatch, trainer.peer, contact_count=1)
    for is_throttled in (False, True):
        with monkeypatch.context() as patch:
            patch_status(patch, trainer.peer, mixed_update_index=0, is_throttled=is_throttled)
            model["w"] += 1
            assert trainer.synchronize() != is_throttled
    assert trainer.synchronize()
    assert trainer.peer.get_estimate().tensors["w"] == pytest.approx(3)


def test_steps_do_not_make_up_for_a_restored_checkpoint(join_trainer):
    trainer = join_trainer(model := {"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    with trainer.replace_weights():
        model["w"][...] = 0
    for _ in range(50):
        model["w"] -= 0.05 * (model["w"] - 1)
        trainer.step()
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(1, abs=0.01)


@pytest.mark.xfail(reason="W238", strict=True, raises=AssertionError)
def test_the_first_step_does_not_make_up_for_a_restored_checkpoint(join_trainer):
    trainer = join_trainer(model := {"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    with trainer.replace_weights():
        model["w"][...] = 0
    model["w"] -= 0.5 * (model["w"] - 1)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(1, abs=0.01)


def test_the_block_closes_if_its_last_synchronization_finds_another_schema(swarm, join_trainer):
    host = join_trainer({"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    trainer = join_trainer({"w": np.ones(4)}, trainer_class=pushsum.Trainer, seed=host)
    with pytest.raises(pushsum.GenerationMismatchError), trainer:
        generation = pushsum.sign_generation(swarm.directory, {"w": np.ones(5)})
        host.peer.install_generation(generation, allow_schema_change=True)
        wait_until(lambda: trainer.peer.get_status().generation == 1)
    with pytest.raises(pushsum.PeerUnavailableError):
        trainer.peer.get_status()


def test_suspend_waits_for_a_peer_that_is_about_to_reconnect(join_trainer, monkeypatch):
    def reconnect_peer(**_):
        monkeypatch.undo()

    host = join_trainer({"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    trainer = join_trainer(
        {"w": np.ones(4)},
        trainer_class=pushsum.Trainer,
        seed=host,
        settings=pushsum.TrainerSettings(mix_timeout_rounds=1e6),
    )
    patch_status(monkeypatch, trainer.peer, connection_count=0, is_current=False)
    monkeypatch.setattr(trainer.peer, "wait_for_estimate", reconnect_peer)
    trainer.interrupt()
    assert trainer.suspend(timeout_s=120)
