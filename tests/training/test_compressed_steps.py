"""Compressed steps between real peers, through a `Peer` and through a `Client`, which uses the HTTP API."""

import contextlib

import numpy as np
import pytest

import pushsum
from pushsum.peer.config import PeerConfig
from tests.peer.support import serve_in_thread


def create_model():
    return {"bias": np.zeros(512, np.float32), "matrix": np.zeros((256, 512), np.float32)}


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("compress_steps", [True, False])
def test_only_the_matrix_of_a_compressed_step_gets_rounding_noise(tmp_path, swarm_factory, is_remote, compress_steps):
    swarm, model = swarm_factory(staleness_limit_rounds=10_000), create_model()
    arguments = {"model": create_model(), "weight": 1.0, "listen": "127.0.0.1:0"}
    with contextlib.ExitStack() as stack:
        seed = stack.enter_context(pushsum.Peer(tmp_path / "seed", credentials=swarm.enroll_device(), **arguments))
        credentials, seeds = swarm.enroll_device(), [seed.address]
        if is_remote:
            config = PeerConfig(tmp_path / "phone", credentials, *arguments.values(), seeds=seeds)
            peer = stack.enter_context(serve_in_thread(config, tmp_path / "api.sock"))
        else:
            peer = stack.enter_context(
                pushsum.Peer(tmp_path / "phone", credentials=credentials, seeds=seeds, **arguments)
            )
        peer.wait_for_estimate(timeout_s=120)
        updates, settings = [], pushsum.TrainerSettings(compress_steps=compress_steps)
        trainer = pushsum.Trainer(peer, model, settings, on_update=lambda *update: updates.append(update))
        for values in model.values():
            values += np.random.default_rng(0).normal(0, 0.01, values.shape).astype(np.float32)
        assert trainer.synchronize()
        ((delta, receipt),) = updates
        tensors = peer.wait_for_estimate(mixed_after=receipt, timeout_s=120).tensors
    errors = {name: np.linalg.norm(tensors[name] - each) / np.linalg.norm(each) for name, each in delta.items()}
    assert errors["bias"] < 1e-3
    assert 0.01 < errors["matrix"] < 0.8 if compress_steps else errors["matrix"] < 1e-3
