"""The answer that a run must reach, computed outside the peers from receipts."""

from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TypeVar

import numpy as np

from pushsum.arrays import Float64Array
from pushsum.benchmark.workloads import Workload
from pushsum.protocol.holding import ShareMass
from pushsum.protocol.shares import ShareId
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_state
from pushsum.tensors.schema import TensorSchema
from pushsum.threads import count_usable_cores, map_in_threads

T = TypeVar("T")
_MAX_THREAD_COUNT = 16
_MIN_THREADED_REPLAY_SIZE = 1_000_000


class Target:
    """The total mass and weight, with their ratio saved at `path` for the peers' processes to read."""

    def __init__(self, workload: Workload, path: Path) -> None:
        self.path = path
        self._workload = workload
        self._schema = TensorSchema.from_tensors(workload.get_model(0))
        self._model = self._schema.flatten(workload.get_model(0)).astype(np.float64)
        self._update_mass = np.zeros(self._schema.size)
        # Every peer joins with the same model, so the mass of the joins is this weight times that model.
        self.weight = 0.0

    def add_updates(self, update_index: int, multiples: Mapping[int, float]) -> None:
        """Add each peer's update `update_index`, times its entry in `multiples`, and save the new target."""

        def sum_updates(indexes: list[int]) -> Float64Array:
            total = np.zeros(self._schema.size)
            for index in indexes:
                update = self._schema.flatten(self._workload.create_update(index, update_index))
                total += np.multiply(update, multiples[index], dtype=np.float64)
            return total

        self._update_mass += sum(map_in_threads(sum_updates, _split_work(list(multiples))))
        (self._model + self._update_mass / self.weight).tofile(self.path)

    def measure_drift(self, data_directories: Iterable[Path]) -> float:
        """Return the relative L2 distance of the mass on all disks from the receipts' total. No peer may be running."""
        staged: dict[ShareId, ShareMass] = {}
        committed: set[ShareId] = set()

        def sum_disks(directories: list[Path]) -> Float64Array:
            total = np.zeros(self._schema.size)
            for directory in directories:
                state = read_state(LocalDirectory(directory))
                total += state.compute_mass()
                staged.update({key: share.mass for key, share in state.incoming.items() if share.mass is not None})
                committed.update([key for key, share in state.outgoing.items() if share.is_committed])
            return total

        # Replay of a small model is many short NumPy calls; threads contend for the GIL and run ten times slower.
        paths = list(data_directories)
        batches = _split_work(paths) if self._schema.size >= _MIN_THREADED_REPLAY_SIZE else [paths]
        mass = sum(map_in_threads(sum_disks, batches))
        # A share that its sender has debited and its receiver has not credited is in neither's mass.
        for key in staged.keys() & committed:
            mass += staged[key].expand(self._schema.size)
        expected_mass = self.weight * self._model + self._update_mass
        return float(np.linalg.norm(mass - expected_mass) / np.linalg.norm(expected_mass))


def _split_work(items: list[T]) -> list[list[T]]:
    """Return one batch per thread. Each thread holds a few model-sized arrays."""
    count = min(len(items), count_usable_cores(), _MAX_THREAD_COUNT)
    return [items[start::count] for start in range(count)]
