"""The answer that a run must reach, computed outside the peers from receipts."""

from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np

from pushsum.arrays import Float64Array
from pushsum.peer.holdings import read_holdings
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.workloads import Workload
from pushsum.threads import count_usable_cores, map_in_threads

_MAX_THREAD_COUNT = 16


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

        # One batch for each thread, which holds a few model-sized arrays.
        indexes, thread_count = list(multiples), min(len(multiples), count_usable_cores(), _MAX_THREAD_COUNT)
        batches = [indexes[start::thread_count] for start in range(thread_count)]
        self._update_mass += sum(map_in_threads(sum_updates, batches))
        (self._model + self._update_mass / self.weight).tofile(self.path)

    def measure_drift(self, data_directories: Iterable[Path]) -> float:
        """Return the relative L2 distance of the mass on all disks from the receipts' total. No peer may be running."""
        mass = self._schema.flatten(read_holdings(*data_directories).mass)
        expected_mass = self.weight * self._model + self._update_mass
        return float(np.linalg.norm(mass - expected_mass) / np.linalg.norm(expected_mass))
