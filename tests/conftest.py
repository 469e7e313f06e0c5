"""Fixtures shared by all test packages."""

import itertools
import logging
import signal
import socket

import pytest

from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings
from pushsum.wire.versions import SUPPORTED_FEATURES, Feature

# A shell starts background jobs with SIGINT ignored, and the processes that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)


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
def restore_training_log_level():
    """`pushsum run` raises this level for the rest of its process, which would hide warnings from later tests."""
    yield
    logging.getLogger("pushsum.training").setLevel(logging.NOTSET)


@pytest.fixture
def without_sum_recovery(monkeypatch):
    """Make every peer lack `Feature.SUM_RECOVERY`, as release 0.3 does, so that a stopped owner keeps its sums."""
    monkeypatch.setattr("pushsum.wire.versions.SUPPORTED_FEATURES", SUPPORTED_FEATURES & ~Feature.SUM_RECOVERY)


@pytest.fixture(params=["without the feature", "after a restart"])
def prevent_recovery(request):
    """Return a function after which a simulated member cannot recover its uploads from a stopped owner."""
    if request.param == "without the feature":
        request.getfixturevalue("without_sum_recovery")

    def discard_flows(device):
        if request.param == "after a restart":
            device.stop()
            device.start()

    return discard_flows
