"""Fixtures for swarms with a norm limit."""

import contextlib

import pytest

from pushsum import Peer
from pushsum.cluster import Cluster
from tests.peer.support import create_model


@pytest.fixture
def swarm(swarm_factory):
    return swarm_factory(round_period_s=0.1, max_update_norm=1000.0)


@pytest.fixture
def open_peer(swarm, tmp_path):
    """Return a function that opens the peer in the directory `name`, with a model of `value` if there is one."""
    with contextlib.ExitStack() as peers:

        def open_named_peer(name, value=None, seed=None, **options):
            options = {"listen": "127.0.0.1:0", "seeds": [seed.address] if seed else []} | options
            options.setdefault("model", None if value is None else create_model(value))
            options.setdefault("credentials", swarm.enroll_device())
            return peers.enter_context(Peer(tmp_path / name, **options))

        yield open_named_peer


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", round_period_s=0.2) as cluster:
        yield cluster
