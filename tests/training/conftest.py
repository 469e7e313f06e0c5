import contextlib
import itertools
import sys
from functools import partial

import pytest

import pushsum
from tests.training.fleet import Fleet


@pytest.fixture(autouse=True)
def seed_torch():
    """A module's initial weights would otherwise depend on the tests that ran before it in this process."""
    if torch := sys.modules.get("torch"):
        torch.manual_seed(0)


@pytest.fixture
def swarm(swarm_factory):
    # The default limit is 2 s at the tests' round period. A framework's lazy imports can take longer than that, and a
    # trainer saves an update early once half of it has passed.
    return swarm_factory(staleness_limit_rounds=10_000)


@pytest.fixture
def join_trainer(tmp_path, swarm):
    """Return a function that joins a model to one swarm, and returns its trainer, which is closed after the test."""
    indexes = itertools.count()

    def join_model(model, *, trainer_class=None, seed=None, **arguments):
        defaults = {
            "data_directory": tmp_path / f"peer-{next(indexes)}",
            "credentials": swarm.enroll_device(),
            "weight": 1.0,
            "listen": "127.0.0.1:0",
            "seeds": [seed.peer.address] if seed else [],
        }
        trainer = (trainer_class or pushsum.TorchTrainer).join(model=model, **defaults | arguments)
        return stack.enter_context(contextlib.closing(trainer))

    with contextlib.ExitStack() as stack:
        yield join_model


@pytest.fixture
def process_group(monkeypatch):
    """Make this process the only rank of the default process group."""
    distributed = pytest.importorskip("torch.distributed")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
    yield
    distributed.destroy_process_group()


@pytest.fixture(params=["auto", "pairs"])
def mixing(request):
    return request.param


@pytest.fixture
def create_fleet(monkeypatch, mixing):
    return partial(Fleet, monkeypatch, mixing)


@pytest.fixture
def exact_steps(monkeypatch):
    """Make peers round no step measurably, so that an estimate shows exactly what a trainer has submitted."""
    monkeypatch.setattr("pushsum.accounts.grid._TRAINING_STEP_RATIO", 2.0**-24)
