"""The rebase of a `pushsum peer` process of release 0.3, which leaves that to its trainer. See `node/rebase.py`.

Such a peer has already mixed when the trainer sees a current estimate, and counts no training distance.
"""

from typing import NamedTuple

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Tensors
from pushsum.ledger.rebase_state import TrainingDistance
from pushsum.node.stale_holding import StaleHolding, limit_norm
from pushsum.results import Estimate, Status
from pushsum.tensors.schema import TensorSchema


class _Absence(NamedTuple):
    estimate: Estimate
    # The weight that the peer held, over its joined weight.
    scale: float


class LegacyRebaser:
    """`initial_model` is the application's model before the trainer has loaded any estimate."""

    def __init__(self, initial_model: Tensors) -> None:
        self._initial_model = initial_model
        self._absence: _Absence | None = None
        self._delta: Tensors | None = None
        self._due_round_index = 0
        # The peer id and the generation that `_absence` and `_delta` are for.
        self._identity: tuple[object, int] | None = None

    def observe_peer(self, status: Status, estimate: Estimate) -> None:
        if self._identity != (identity := (status.peer_id, estimate.generation)) or status.is_throttled:
            self._identity, self._absence, self._delta = identity, None, None
        if status.rounds_since_mix > status.staleness_limit_rounds and not estimate.is_current:
            self._absence, self._delta = self._absence or _Absence(estimate, status.weight / status.joined_weight), None

    def take_delta(self, status: Status, estimate: Estimate, unpublished_norm: float) -> Tensors | None:
        """Return the update of a rebase once, when it is due.

        The update is shorter by `unpublished_norm`, by which the peer's own last steps may have moved `estimate`.
        """
        self.observe_peer(status, estimate)
        if not estimate.is_current:
            return None
        if self._absence:
            self._delta, self._absence = self._compute_delta(self._absence, estimate, unpublished_norm), None
            # In pairs an update enters at once, so it must not precede the stale mass, which enters by halves.
            self._due_round_index = status.round_index + (0 if status.group_size else tuning.MAX_STALE_ROUNDS)
        if status.round_index < self._due_round_index:
            return None
        delta, self._delta = self._delta, None
        return delta

    def _compute_delta(self, absence: _Absence, estimate: Estimate, unpublished_norm: float) -> Tensors | None:
        schema = TensorSchema.from_tensors(estimate.tensors)
        mean = schema.flatten(absence.estimate.tensors).astype(np.float64)
        origin = np.zeros(schema.size)
        for name, values in schema.split(origin).items():
            # A buffer may have been uninitialized, or have had no shape yet.
            if (initial := self._initial_model.get(name)) is not None and initial.shape == values.shape:
                values[...] = np.nan_to_num(initial, posinf=0, neginf=0)
        holding = StaleHolding(1, TrainingDistance(), mean, mean, mean, True, adopted_progress=mean - origin)
        delta = holding.compute_delta(schema.flatten(estimate.tensors), TrainingDistance(uncounted_round=1))
        delta = limit_norm(delta, float(np.linalg.norm(delta)) - unpublished_norm) * max(0.0, absence.scale)
        return schema.split(delta) if delta.any() else None
