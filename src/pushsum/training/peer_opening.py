"""Opens a trainer's peer with the tensors that its data directory or its swarm already has."""

import contextlib
from collections.abc import Iterator
from typing import Any

from pushsum.base.arrays import Tensors
from pushsum.errors import InvalidInputError
from pushsum.peer.peer import Peer
from pushsum.training.adapters import ModelAdapter, copy_optimizer_state, copy_shared_tensors
from pushsum.training.model_guard import ModelGuard, refuse_frozen_names
from pushsum.training.roles import TensorRole


def open_peer(adapter: ModelAdapter, *, is_resumed: bool, **arguments: Any) -> Peer:
    """Return `Peer(**arguments)` with the first schema of `adapter` that matches, or raise the first one's error."""
    constants, errors = adapter.compute_constants(), []
    for model in _iterate_models(adapter, is_resumed):
        try:
            with contextlib.ExitStack() as cleanup:
                peer = cleanup.enter_context(Peer(model=model, constants=constants, **arguments))
                # After generation 0 a peer resumes with any schema, and only this call reports a mismatch.
                estimate = peer.get_estimate()
                if model is None:
                    ModelGuard(adapter, estimate.tensors)
                    refuse_frozen_names(estimate.tensors.keys() & adapter.list_frozen_names())
                cleanup.pop_all()
                return peer
        except InvalidInputError as error:
            errors.append(error)
    raise errors[0]


def _iterate_models(adapter: ModelAdapter, is_resumed: bool) -> Iterator[Tensors | None]:
    yield copy_shared_tensors(adapter)
    yield from map(copy_shared_tensors, adapter.create_legacy_adapters())
    # Version 0.2 shared the optimizer state.
    if optimizer_state := copy_optimizer_state(adapter):
        yield copy_shared_tensors(adapter) | optimizer_state
    if is_resumed and {TensorRole.STATISTIC, TensorRole.VARIANCE, TensorRole.LOCAL} & set(adapter.get_roles().values()):
        # The saved schema, because a forward pass may have created buffers, resized them or made them NaN.
        yield None
