"""Checks that everything a model trains is in its peer, at the join and for as long as training runs.

A swarm's tensors are fixed, so training any other tensor would make the peers' models differ without a sign.
"""

import logging
from collections.abc import Collection

from pushsum.base.arrays import Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import ModelAdapter, list_shared_names
from pushsum.training.roles import TensorRole
from pushsum.training.rounding import compute_total_norm
from pushsum.training.selection import format_names

_logger = logging.getLogger(__name__)

# A frozen tensor may differ from the estimate by this fraction of its norm, which covers rounding to bfloat16.
_FROZEN_TOLERANCE = 0.01


class ModelGuard:
    def __init__(self, adapter: ModelAdapter, estimate: Tensors) -> None:
        """Raise InvalidInputError unless the model matches the peer's `estimate`."""
        self._adapter = adapter
        self._shapes = {name: values.shape for name, values in estimate.items()}
        adapter.set_peer_names(estimate)
        self.check_structure()
        # A peer that joined with the whole state dict has frozen tensors too. They are never loaded.
        names = estimate.keys() & adapter.list_frozen_names()
        refuse_frozen_names([name for name in names if not _is_close(adapter.read_tensor(name), estimate[name])])
        if buffer_names := self._list_missing_names(list_shared_names(adapter)):
            _logger.warning("buffers that the peer lacks are not averaged: %s", format_names(buffer_names))
        self._constants = adapter.compute_constants()

    def check_structure(self) -> None:
        """Raise InvalidInputError if a parameter was unfrozen, added, untied, removed or resized."""
        roles = self._adapter.get_roles()
        if unknown_names := self._shapes.keys() - roles.keys():
            raise InvalidInputError(f"the peer has tensors that the model lacks: {format_names(unknown_names)}")
        self._check_joined([name for name, role in roles.items() if role is TensorRole.PARAMETER])
        for name, peer_shape in self._shapes.items():
            if roles[name] is TensorRole.PARAMETER and (shape := self._adapter.get_shape(name)) != peer_shape:
                raise InvalidInputError(f"tensor {name!r} has shape {shape} in the model but {peer_shape} in the peer")

    def check_constants(self) -> None:
        """Raise InvalidInputError if a frozen tensor has changed, as when it is unfrozen only during each step."""
        if not self._constants:
            return
        digests = self._adapter.compute_constants()
        if changed_names := [name for name, digest in self._constants.items() if digests.get(name) != digest]:
            raise InvalidInputError(
                f"tensors that were frozen at the join have been changed or unfrozen: {format_names(changed_names)}; "
                "list them in include to average them, or in exclude to keep them on this peer"
            )

    def _list_missing_names(self, names: list[str]) -> list[str]:
        joined_keys = {self._adapter.get_storage_key(name) for name in self._shapes}
        return [name for name in names if self._adapter.get_storage_key(name) not in joined_keys]

    def _check_joined(self, names: list[str]) -> None:
        if missing_names := self._list_missing_names(names):
            raise InvalidInputError(
                f"the model has trainable tensors that the peer lacks: {format_names(missing_names)}; "
                "a swarm's tensors are fixed at the join, so list them in exclude to keep them on this peer, "
                "or start a swarm that has them, with include if they are frozen at first"
            )


def refuse_frozen_names(names: Collection[str]) -> None:
    if names:
        raise InvalidInputError(
            f"the swarm averages tensors that are frozen in the model: {format_names(names)}; "
            "list them in include to load the swarm's values, or in exclude to keep this peer's"
        )


def _is_close(values: Array, estimate: Array) -> bool:
    max_distance = _FROZEN_TOLERANCE * compute_total_norm({"estimate": estimate})
    return values.shape == estimate.shape and compute_total_norm({"error": values - estimate}) <= max_distance
