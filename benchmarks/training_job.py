"""Print the median time between two rounds of `run_training_job` on a lone, unpaced peer, training excluded."""

import tempfile
import time
from pathlib import Path

import jax.numpy as jnp
import numpy as np
import torch

import pushsum
from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings


def measure_overhead_ms(model, evaluate):
    times = []

    def train_round(model, context):
        times.append(time.perf_counter())
        if isinstance(model, torch.nn.Module):
            model["w"].data *= 0.99
        else:
            model["w"] *= 0.99
        times.append(time.perf_counter())
        return model, 1

    with tempfile.TemporaryDirectory() as name:
        path, settings = Path(name), pushsum.TrainerSettings(min_update_interval_rounds=0)
        create_swarm(path / "swarm", SwarmSettings())
        enroll_device(path / "swarm", "phone", path / "credentials")
        options = {
            "weight": 1,
            "listen": "127.0.0.1:0",
            "max_round_count": 8,
            "settings": settings,
            "evaluate": evaluate,
        }
        pushsum.run_training_job(path / "data", model, train_round, credentials=path / "credentials", **options)
    return round(1000 * float(np.median(np.diff(times)[1::2])), 1)


if __name__ == "__main__":
    for size in (1000, 5_000_000):
        values = np.random.default_rng(0).standard_normal(size, np.float32)
        module = torch.nn.ParameterDict({"w": torch.tensor(values)})
        for kind, model in {"NumPy": {"w": values}, "PyTorch": module, "pytree": {"w": jnp.array(values)}}.items():
            plain_ms, evaluated_ms = (measure_overhead_ms(model, each) for each in (None, lambda _: 0))
            print(f"{kind}, {size} parameters: {plain_ms} ms, with evaluate {evaluated_ms} ms")
