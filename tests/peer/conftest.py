import contextlib
import itertools

import pytest

from pushsum import Peer
from tests.peer.support import create_model


@pytest.fixture
def unreachable_seeds(unreachable_address):
    """Seeds that refuse connections. A peer with no seeds at all knows that it is the whole swarm."""
    return [unreachable_address]


@pytest.fixture
def open_peer(swarm, tmp_path):
    """Return a function that opens, or opens again, the peer with the data directory `tmp_path / name`."""
    credentials_paths = {}
    names = (f"peer-{index}" for index in itertools.count())

    def open_one(name=None, *, value=0.0, **arguments):
        name = name or next(names)
        if name not in credentials_paths:
            credentials_paths[name] = swarm.enroll_device(name)
        defaults = {"credentials": credentials_paths[name], "model": create_model(value), "listen": "127.0.0.1:0"}
        return peers.enter_context(Peer(tmp_path / name, **defaults | arguments))

    with contextlib.ExitStack() as peers:
        yield open_one
