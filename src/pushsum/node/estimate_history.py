"""The earlier estimates of a trainer's peer, which tell a rebase what another estimate may lack.

Two estimates share the training from before their peers lost contact. So a peer saves a snapshot when it loses a
witness: a peer that was connected when the last training arrived or settled.
"""

import math
from collections import deque
from dataclasses import replace

import numpy as np

from pushsum.base.arrays import Array, Float64Array, Tensors
from pushsum.codec.batch_plan import MIN_STEP
from pushsum.codec.vectors import decode_vector, encode_rounded
from pushsum.ledger.ledger import MODEL_MASS_NAME
from pushsum.ledger.rebase_state import EstimateSnapshot
from pushsum.ledger.state import ADOPTED_BLOB_NAME
from pushsum.ledger.weights import to_units
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.tensors.arithmetic import compute_rms

# In this many rounds with a mix, the connections across a partition close, and in pairs training spreads.
_SETTLING_ROUNDS = 4
_PAIRWISE_SETTLING_ROUNDS = 12
# The rounding step of a saved model, over its RMS distance from the model that it is saved against.
_STEP_RATIO = 1 / 256
_MAX_WITNESS_COUNT = 32
_MAX_SNAPSHOT_COUNT = 4
_MIN_SNAPSHOT_INTERVAL_ROUNDS = 8


class EstimateHistory(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        # `TrainingDistance.published` in the last few rounds with a mix, and when the witnesses were last recorded.
        self._recent_distances: deque[float] = deque()
        self._witnessed_distance = self._state.training.distance.published
        self._lost_witness_ids: set[int] = set()
        self._needs_snapshot = False
        self._snapshot_at = -math.inf

    @property
    def _is_active(self) -> bool:
        return self._state.rebases.is_active(self._state.training.distance)

    def is_witness(self, connection: Connection) -> bool:
        return connection.contact.peer_id in self._state.rebases.witness_ids

    def clear_distances(self) -> None:
        self._recent_distances.clear()

    def record_initial_model(self, model: Tensors) -> None:
        """Save the application's `model` once, if a rebase may need it and no generation has replaced it."""
        state, saved = self._state, self._state.rebases
        is_needed = state.has_adopted or (self._is_active and not state.is_joining)
        if is_needed and state.generation is None and saved.model_blob_name is None:
            blob_name = self._save_offset("initial-model", state.schema.flatten(model), self._load_adopted_estimate())
            self._writer.write(replace(saved, model_blob_name=blob_name), sync=True)

    def advance(self) -> None:
        state, distance = self._state, self._state.training.distance
        is_unknown = state.rebases.model_blob_name is None and not state.has_adopted and state.generation is None
        if is_unknown and state.rebases.is_enabled is None and distance.has_trainer and not distance.uncounted_round:
            # The peer has just learned of the first step, so its estimate has at most that one.
            self.record_initial_model(state.schema.split(state.holding.estimate))
        if self._witnessed_distance != self._state.training.distance.published:
            self._record_witnesses()

    def record_mixed_round(self, *, is_pairwise: bool) -> None:
        """Count the training from a few such rounds ago as spread to the connected peers, and save any due snapshot."""
        saved, distances = self._state.training, self._recent_distances
        distances.append(saved.distance.published)
        round_count = _PAIRWISE_SETTLING_ROUNDS if is_pairwise else _SETTLING_ROUNDS
        if len(distances) > round_count and (settled := distances.popleft()) != saved.settled:
            self._writer.write(replace(saved, settled=settled))
            self._record_witnesses()
        self._check_witnesses()

    def load_initial_model(self) -> Float64Array:
        """Return the model before any training in this generation, or zeros if it is unknown."""
        state, blob_name = self._state, self._state.rebases.model_blob_name
        if state.generation is not None or blob_name is None:
            return state.sum_blocks(self._writer.load_blocks(MODEL_MASS_NAME, to_units(1.0)))
        return self._load_offset(blob_name, self._load_adopted_estimate())

    def load_origin(self) -> Array:
        """Return the peer's first estimate in this generation."""
        return self._load_adopted_estimate() if self._state.has_adopted else self.load_initial_model()

    def load_snapshots(self) -> tuple[Array, ...]:
        origin, holding = self.load_origin(), self._state.holding
        snapshots = self._state.rebases.snapshots
        return tuple(holding.cast_values(self._load_offset(each.blob_name, origin)) for each in snapshots)

    def _record_witnesses(self) -> None:
        self._check_witnesses()
        if self._is_active:
            saved = self._state.rebases
            self._witnessed_distance = self._state.training.distance.published
            peer_ids = sorted(each.contact.peer_id for each in self._connections if each.can_mix)
            if (witness_ids := tuple(peer_ids[:_MAX_WITNESS_COUNT])) != saved.witness_ids:
                self._writer.write(replace(saved, witness_ids=witness_ids))

    def _check_witnesses(self) -> None:
        """Save a snapshot if a witness has been lost, and there has been training since the last one."""
        state, saved, clock = self._state, self._state.rebases, self._clock
        distance = state.training.distance.published
        previous_ids = self._lost_witness_ids
        self._lost_witness_ids = {each for each in saved.witness_ids if not self._connections.get_by_peer_id(each)}
        if not self._is_active or distance <= (saved.snapshots[-1].distance if saved.snapshots else 0):
            return
        self._needs_snapshot |= bool(self._lost_witness_ids - previous_ids)
        if self._needs_snapshot and clock.now >= self._snapshot_at + _MIN_SNAPSHOT_INTERVAL_ROUNDS * clock.period_s:
            self._needs_snapshot, self._snapshot_at = False, clock.now
            blob_name = self._save_offset("snapshot", state.holding.estimate, self.load_origin())
            snapshots = _limit_snapshots([*saved.snapshots, EstimateSnapshot(blob_name, distance)])
            self._writer.write(replace(saved, snapshots=snapshots))

    def _load_adopted_estimate(self) -> Array:
        """Return zeros if the peer has not adopted."""
        state = self._state
        if not state.has_adopted:
            return np.zeros(state.schema.size)
        return np.frombuffer(self._writer.archive.load_blob(ADOPTED_BLOB_NAME), state.schema.estimate_dtype)

    def _save_offset(self, prefix: str, values: Array, reference: Array) -> str:
        offset, bounds = np.subtract(values, reference, dtype=np.float64), self._state.schema.bounds
        steps = np.maximum(_STEP_RATIO * compute_rms(offset, bounds), MIN_STEP)
        return self._writer.save_blob(prefix, [encode_rounded(offset, bounds, steps)])

    def _load_offset(self, blob_name: str, reference: Array) -> Float64Array:
        data, schema = self._writer.archive.load_blob(blob_name), self._state.schema
        values = decode_vector(data, schema.bounds) if len(data) else np.zeros(schema.size)
        values += reference
        return values


def _limit_snapshots(snapshots: list[EstimateSnapshot]) -> tuple[EstimateSnapshot, ...]:
    """If there are too many `snapshots`, omit the one that is nearest to the next, relative to its age."""
    if len(snapshots) > _MAX_SNAPSHOT_COUNT:
        ages = [snapshots[-1].distance - each.distance for each in snapshots]
        del snapshots[max(range(_MAX_SNAPSHOT_COUNT), key=lambda index: ages[index + 1] / ages[index])]
    return tuple(snapshots)
