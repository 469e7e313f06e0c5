"""Synthetic workloads: each peer's model, weight and update as a function of a seed.

Peers start from one model and each saves one update. Nothing model-sized is stored per peer, because 1,000 updates
of 5M parameters would take 20 GB; calling a method again regenerates the same values.
"""

import enum
import math
from functools import cached_property

import numpy as np

from pushsum.base.arrays import Float32Array, Tensors
from pushsum.errors import InvalidInputError
from pushsum.tensors.schema import MAX_PARAMETER_COUNT

# The fraction of the parameters in each tensor of a next-word model; "output" takes the remainder.
_TENSOR_FRACTIONS = {"embedding": 0.5, "hidden": 0.2, "bias": 0.02}


class _Stream(enum.IntEnum):
    """Independent random streams of one seed."""

    MODEL = enum.auto()
    WEIGHT = enum.auto()
    UPDATE = enum.auto()


class Workload:
    """The reference workload: an N(0,1) model, N(0,1) updates and log-normal weights with sigma 1.

    A `peer_index` of `peer_count` or more is valid, for peers that join during churn.
    """

    def __init__(self, peer_count: int, parameter_count: int, seed: int) -> None:
        self.peer_count = peer_count
        self.parameter_count = parameter_count
        self.seed = seed

    def __reduce__(self) -> tuple[type["Workload"], tuple[int, int, int]]:
        """Leave the cached model out of the copies that go to the peers' processes."""
        return type(self), (self.peer_count, self.parameter_count, self.seed)

    def get_model(self, peer_index: int) -> Tensors:
        """Return the model that the peer joins with. All peers share these arrays; do not modify them."""
        return self._model

    def get_weight(self, peer_index: int) -> float:
        return float(self._create_rng(_Stream.WEIGHT, peer_index).lognormal(0.0, 1.0))

    def create_update(self, peer_index: int, update_index: int = 0) -> Tensors:
        """Return the peer's update number `update_index`, in fresh float32 arrays."""
        rng = self._create_rng(_Stream.UPDATE, peer_index, update_index)
        return self._split_tensors(self._draw_update(rng))

    @cached_property
    def _model(self) -> Tensors:
        return self._split_tensors(self._draw_model(self._create_rng(_Stream.MODEL)))

    def _create_rng(self, stream: _Stream, *indexes: int) -> np.random.Generator:
        return np.random.default_rng([self.seed, stream, *indexes])

    def _draw_model(self, rng: np.random.Generator) -> Float32Array:
        return rng.standard_normal(self.parameter_count, np.float32)

    def _draw_update(self, rng: np.random.Generator) -> Float32Array:
        return rng.standard_normal(self.parameter_count, np.float32)

    def _split_tensors(self, values: Float32Array) -> Tensors:
        ends = np.cumsum([int(fraction * values.size) for fraction in _TENSOR_FRACTIONS.values()])
        tensors = zip([*_TENSOR_FRACTIONS, "output"], np.split(values, ends), strict=True)
        return {name: tensor for name, tensor in tensors if tensor.size}


class _ZipfSparseWorkload(Workload):
    """Each update touches a sample of rows whose frequencies follow Zipf's law, as embedding gradients do."""

    _ROW_LENGTH = 64

    def _draw_update(self, rng: np.random.Generator) -> Float32Array:
        row_count = math.ceil(self.parameter_count / self._ROW_LENGTH)
        frequencies = 1 / np.arange(1, row_count + 1)
        # With as many tokens as rows, about a third of the rows are touched.
        token_counts = rng.multinomial(row_count, frequencies / frequencies.sum())
        touched_rows = np.flatnonzero(token_counts)
        rows = np.zeros((row_count, self._ROW_LENGTH), np.float32)
        noise = rng.standard_normal((touched_rows.size, self._ROW_LENGTH), np.float32)
        rows[touched_rows] = noise * np.sqrt(token_counts[touched_rows, None])
        return rows.ravel()[: self.parameter_count]


class _HeavyTailedWorkload(Workload):
    """Student's t updates with 3 degrees of freedom, at a log-normal scale for each peer."""

    def _draw_update(self, rng: np.random.Generator) -> Float32Array:
        scale = rng.lognormal(0.0, 0.7) / math.sqrt(3)
        return (scale * rng.standard_t(3, self.parameter_count)).astype(np.float32)


class _MixedScalesWorkload(Workload):
    """The tensors' magnitudes span a factor of a million."""

    def _split_tensors(self, values: Float32Array) -> Tensors:
        scales = {"embedding": 1.0, "hidden": 1e-2, "bias": 1e-6, "output": 1e-4}
        return {name: tensor * np.float32(scales[name]) for name, tensor in super()._split_tensors(values).items()}


class _WideWeightsWorkload(Workload):
    """Weights are log-uniform from 1 to 1,000."""

    def get_weight(self, peer_index: int) -> float:
        return float(10 ** self._create_rng(_Stream.WEIGHT, peer_index).uniform(0.0, 3.0))


class _SmallAverageWorkload(Workload):
    """The average is 100 times smaller than the spread.

    Peers 2k and 2k + 1 have equal weights and opposite updates, which leaves the N(0, 0.01) model as the average.
    """

    def get_weight(self, peer_index: int) -> float:
        return super().get_weight(peer_index // 2)

    def create_update(self, peer_index: int, update_index: int = 0) -> Tensors:
        is_unpaired = peer_index % 2 == 0 and peer_index == self.peer_count - 1
        factor = np.float32(0.01 if is_unpaired else (-1) ** peer_index)
        return {name: factor * tensor for name, tensor in super().create_update(peer_index // 2, update_index).items()}

    def _draw_model(self, rng: np.random.Generator) -> Float32Array:
        return np.float32(0.01) * super()._draw_model(rng)


class _EqualSmallWorkload(Workload):
    """Every peer saves the same update of 0.003 times the model, so errors of rounding to nearest do not cancel."""

    def create_update(self, peer_index: int, update_index: int = 0) -> Tensors:
        return {name: np.float32(0.003) * tensor for name, tensor in super().create_update(0, update_index).items()}


_WORKLOADS: dict[str, type[Workload]] = {
    "reference": Workload,
    "zipf-sparse": _ZipfSparseWorkload,
    "heavy-tails": _HeavyTailedWorkload,
    "mixed-scales": _MixedScalesWorkload,
    "wide-weights": _WideWeightsWorkload,
    "small-average": _SmallAverageWorkload,
    "equal-small": _EqualSmallWorkload,
}
WORKLOAD_NAMES = tuple(_WORKLOADS)
# Their updates are independent and normal.
NORMAL_WORKLOAD_NAMES = ("reference", "mixed-scales", "wide-weights")


def create_workload(name: str, peer_count: int, parameter_count: int, seed: int) -> Workload:
    """Return the workload called `name`, one of `WORKLOAD_NAMES`."""
    if name not in _WORKLOADS:
        raise InvalidInputError(f"workload must be one of {', '.join(WORKLOAD_NAMES)}, got {name!r}")
    if peer_count < 1 or parameter_count < 1:
        raise InvalidInputError(
            f"peer_count and parameter_count must be positive, got {peer_count} and {parameter_count}"
        )
    if parameter_count > MAX_PARAMETER_COUNT:
        raise InvalidInputError(f"parameter_count must be at most {MAX_PARAMETER_COUNT}, got {parameter_count}")
    if seed < 0:
        raise InvalidInputError(f"seed must not be negative, got {seed}")
    return _WORKLOADS[name](peer_count, parameter_count, seed)
