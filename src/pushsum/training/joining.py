"""Opens the peer of a trainer."""

import contextlib
from typing import Any

from pushsum.errors import InvalidInputError
from pushsum.peer.peer import Peer
from pushsum.training.adapters import ModelAdapter, copy_shared_tensors


def open_peer(adapter: ModelAdapter, **arguments: Any) -> Peer:
    """Open a peer with the model's plain names, unless its data directory or its swarm has the wrappers' prefixes."""
    constants = adapter.compute_constants()
    try:
        return Peer(model=copy_shared_tensors(adapter), constants=constants, **arguments)
    except InvalidInputError:
        # Version 0.1 kept the prefixes, and a swarm's tensor names never change.
        if prefixed_adapter := adapter.create_prefixed_adapter():
            with contextlib.suppress(InvalidInputError):
                return Peer(model=copy_shared_tensors(prefixed_adapter), constants=constants, **arguments)
        raise
