"""Fixtures shared by all test packages."""

import itertools
import logging
import os
import random
import signal
import socket
from pathlib import Path
from types import SimpleNamespace

import hypothesis
import pytest

from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings
from pushsum.testing.nat_lab.lab import LabUnavailableError, NatLab

# A shell starts background jobs with SIGINT ignored, and the processes that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)

# This health check limits the time that generating an example takes, which depends on the machine's load.
hypothesis.settings.register_profile("untimed", suppress_health_check=[hypothesis.HealthCheck.too_slow])
hypothesis.settings.load_profile("untimed")

# These run only the simulator, for a minute or more each. The runs at other library versions leave them out, and keep
# the shorter simulations, the fault search and the modules that test rounding, parsing or storage.
LONG_SIMULATION_MODULES = """
    engine/test_faults engine/test_steps metrics/test_faults metrics/test_stop pairs/test_faults
    protocol/test_copied_disks protocol/test_handover protocol/test_liveness protocol/test_nat
    protocol/test_newest_estimate protocol/test_owner_return protocol/test_partial_reachability
    protocol/test_pending_updates protocol/test_returning_peers protocol/test_rolling_upgrade
    protocol/test_stopped_owner protocol/test_suspend training/test_cohorts training/test_nights
    training/test_partitions training/test_returning_phones training/test_seed_outages training/test_step_privacy
    training/test_planted_words training/test_training_speeds"""


def pytest_configure(config):
    config.addinivalue_line("markers", "long_simulation: a test in one of LONG_SIMULATION_MODULES of tests/conftest.py")


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    """Mark the long simulations before `-m` selects tests, and order the selected ones afterwards."""
    paths = {Path(__file__).parent / f"{name}.py" for name in LONG_SIMULATION_MODULES.split()}
    for item in items:
        if item.path in paths:
            item.add_marker("long_simulation")
    yield
    if hasattr(config, "workerinput"):
        items[:] = order_tests(items, config.workerinput["workercount"])
    # The timeout only ends a hang. On a machine with three times the load, simulations took 240 of the default 300 s.
    for item in items:
        if item.get_closest_marker("long_simulation"):
            item.add_marker(pytest.mark.timeout(900))


def order_tests(items, worker_count):
    """Return `items` so that each worker starts with its share of the long simulations, and only short tests are last.

    `--dist=worksteal` gives each worker one consecutive range. A test with its own timeout takes minutes.
    """
    long_items = [each for each in items if each.get_closest_marker("long_simulation")]
    long_items.sort(key=lambda each: each.get_closest_marker("timeout") is None)
    other_items, ordered = (each for each in items if not each.get_closest_marker("long_simulation")), []
    for index in range(worker_count):
        end_index = len(ordered) + (len(items) - len(ordered)) // (worker_count - index)
        ordered += long_items[index::worker_count]
        ordered += itertools.islice(other_items, max(0, end_index - len(ordered)))
    return [*ordered, *other_items]


def pytest_runtest_logreport(report):
    """Name a failed test at once. An xdist worker's output is discarded, and its controller gets the same report."""
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        print(f"\nfailed test: {report.nodeid}", flush=True)


class SwarmFixture:
    """A swarm directory that enrolls devices on demand."""

    def __init__(self, directory, settings):
        self.directory = directory
        self.settings = settings
        self.swarm_id = create_swarm(directory, settings)
        self._indexes = itertools.count()

    def enroll_device(self, name=None):
        """Return the path of a new device's credentials."""
        name = name or f"device-{next(self._indexes)}"
        path = self.directory / f"{name}.credentials"
        enroll_device(self.directory, name, path)
        return path


@pytest.fixture
def swarm_factory(tmp_path_factory):
    """Return a function that creates a `SwarmFixture` from `SwarmSettings` fields. Rounds default to 50 ms."""

    def create_swarm_fixture(**settings):
        return SwarmFixture(tmp_path_factory.mktemp("swarm"), SwarmSettings(**{"round_period_s": 0.05} | settings))

    return create_swarm_fixture


@pytest.fixture
def unreachable_address():
    """Return an address that refuses connections: its port is reserved, but nothing listens."""
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reserved_socket.getsockname()[1]}"


@pytest.fixture
def swarm(swarm_factory):
    return swarm_factory()


@pytest.fixture
def credentials_path(swarm):
    return swarm.enroll_device()


@pytest.fixture(autouse=True)
def seed_mask_keys(monkeypatch):
    """The noise of `fill_low_bits` and the sum of a damaged upload depend on these keys, in simulations too."""
    monkeypatch.setattr("pushsum.codec.masking.secrets", SimpleNamespace(token_bytes=random.Random(0).randbytes))


@pytest.fixture(autouse=True)
def restore_training_log_level():
    """`pushsum run` raises this level for the rest of its process, which would hide warnings from later tests."""
    yield
    logging.getLogger("pushsum.training").setLevel(logging.NOTSET)


@pytest.fixture(scope="module")
def require_lab():
    try:
        with NatLab(["home"]) as lab:
            lab.prepare_peer(0)
    except LabUnavailableError as error:
        pytest.skip(str(error))
