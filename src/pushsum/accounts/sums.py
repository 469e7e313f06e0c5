"""Labelled sums. Every share, block and account is one: mass and weight, with the manifest of the entries in them."""

import enum
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Annotated

import numpy as np
import xxhash

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.base.constraints import Range
from pushsum.base.weights import MAX_UNITS, to_float
from pushsum.codec.exact import decode_exact, encode_exact
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import iterate_chunks

Identifier = Annotated[int, Range(0, 2**63 - 1)]
Height = Annotated[int, Range(0, 2**62)]
WeightUnits = Annotated[int, Range(0, MAX_UNITS)]
# An upgrade adds entries that take back weight. The total of a stripe stays positive.
SignedWeightUnits = Annotated[int, Range(-MAX_UNITS, MAX_UNITS)]
# By account id. As slots or doubts, each height is the last at which that account may add an upload.
Heights = dict[Identifier, Height]
# No account has this id, so a doubt about it is never decided. It marks an entry that another disk may send too.
UNKNOWN_ACCOUNT_ID = 0
# Nor this one. It marks an entry of a disk that may have been restored, and its height is a swarm round: the end of the
# wait for an account in which the original has made that entry final.
RESUMED_ACCOUNT_ID = 2**63 - 1
# A smaller mass takes under 1 MB as float64.
MIN_NARROWED_SIZE = 2**17


class Lane(enum.IntEnum):
    """What a mass stands for. Masses of different lanes are never added."""

    # Joined models, which count only until the swarm has trained.
    MODEL = 0
    UPDATE = 1
    STEP = 2
    # The vectors of fleet metrics, which never enter an account.
    METRIC = 3
    # A joined model that is not rounded, because an account has the same values or can start with them.
    SHARED_MODEL = 4


def create_zero_mass() -> Float64Array:
    """Return the empty array, which stands for zeros of any size."""
    return np.empty(0)


def add_masses(first: Array, second: Array) -> Array:
    """Return the sum, which may be one of the arguments. No mass is modified once it is shared."""
    if not len(first) or not len(second):
        return first if len(first) else second
    if first.itemsize == second.itemsize == 8:
        return first + second
    narrow, wide = (first, second) if first.itemsize < second.itemsize else (second, first)
    total = narrow.astype(np.float64)
    total += wide
    return total


def narrow_mass(mass: Array) -> Array:
    """Return a large `mass` as float32, to halve its memory, if that keeps its values."""
    if len(mass) < MIN_NARROWED_SIZE or mass.itemsize == 4:
        return mass
    narrowed = np.empty(len(mass), np.float32)
    try:
        with np.errstate(over="raise", under="raise"):
            for chunk, scratch in iterate_chunks(len(mass)):
                narrowed[chunk] = mass[chunk]
                scratch[:] = narrowed[chunk]
                if (scratch != mass[chunk]).any():
                    return mass
    except FloatingPointError:
        return mass
    return narrowed


def widen_mass(mass: Array) -> Float64Array:
    return mass.astype(np.float64, copy=False)


def compact_mass(mass: Array) -> Array:
    # `any` does not stop at the first nonzero value.
    return mass if mass[:1024].any() or mass.any() else create_zero_mass()


def encode_mass(mass: Float64Array, bounds: Bounds) -> bytes:
    return encode_exact(mass, bounds) if len(mass) else b""


def decode_mass(data: Buffer, bounds: Bounds) -> Float64Array:
    return decode_exact(data, bounds) if len(data) else create_zero_mass()


def encode_values(values: Array) -> bytes:
    """Return the raw `values`. The inverse of `decode_values` needs no copy."""
    return values.base if isinstance(values.base, bytes) and len(values.base) == values.nbytes else values.tobytes()


def decode_values(data: Buffer, size: int, dtype: np.dtype[np.generic]) -> Array:
    """Return the `size` finite values in `data`, which are read-only, or raise ProtocolError."""
    if len(data) != size * dtype.itemsize:
        raise ProtocolError(f"raw values must have {size * dtype.itemsize} bytes, got {len(data)}")
    values: Array = np.frombuffer(bytes(data), dtype)
    if not np.isfinite(values).all():
        raise ProtocolError("raw values must be finite")
    return values


def merge_heights(first: Heights, second: Heights) -> Heights:
    return first | {key: max(height, first.get(key, 0)) for key, height in second.items()}


@dataclass(frozen=True, slots=True)
class SumHeader:
    manifest: Manifest = field(default_factory=Manifest)
    weight_units: SignedWeightUnits = 0
    # Slots of other accounts that may have some of its entries. A sum with any is tentative.
    doubts: Heights = field(default_factory=dict)
    # The greatest weight of an author of its updates. Their divisor is no less, even if that join has dropped out.
    author_weight_units: WeightUnits = 0
    # By join id, the weights of those authors of its updates whose joins were not final when they uploaded them.
    open_joins: dict[Identifier, WeightUnits] = field(default_factory=dict)

    def __add__(self, other: "SumHeader") -> "SumHeader":
        assert not self.manifest.overlaps(other.manifest), "only sums with disjoint manifests may be added"
        return self.unite(other)

    def unite(self, other: "SumHeader") -> "SumHeader":
        """Add the headers of two final sums, which overlap only if two copies of a disk have gone unnoticed."""
        doubts = merge_heights(self.doubts, other.doubts)
        author_units = max(self.author_weight_units, other.author_weight_units)
        weight_units, open_joins = self.weight_units + other.weight_units, self.open_joins | other.open_joins
        return SumHeader(self.manifest | other.manifest, weight_units, doubts, author_units, open_joins)

    def find_missing_joins(self) -> dict[int, int]:
        """Return those of `open_joins` that the sum lacks, or has only a part of. A join has the label 0."""
        return {key: units for key, units in self.open_joins.items() if not self.manifest.count_labels(key, 0, 1)}

    def compute_missing_weight(self) -> int:
        """Return the units of `open_joins` that `weight_units` lacks."""
        return sum(
            part.scale_weight(units)
            for key, units in self.open_joins.items()
            for part in self.manifest.list_missing_parts(Part(key, 0, 1))
        )


@dataclass(frozen=True, slots=True, eq=False)
class SharedModel:
    """Equal joined models. They cost one copy of the values, and their average is exact."""

    values: Array
    # From `compute_model_digest`.
    digest: int
    weight_units: int

    @classmethod
    def from_bytes(cls, data: Buffer, size: int, weight_units: int) -> "SharedModel":
        """Return the `size` float32 or float64 values in `data`, or raise ProtocolError."""
        values = decode_values(data, size, np.dtype(np.float32 if len(data) == 4 * size else np.float64))
        return cls(values, compute_model_digest(data), weight_units)

    def compute_mass(self) -> Float64Array:
        return np.multiply(self.values, to_float(self.weight_units), dtype=np.float64)


def compute_model_digest(data: Buffer) -> int:
    return xxhash.xxh3_64_intdigest(data) >> 1


@dataclass(frozen=True, slots=True, eq=False)
class Sum:
    header: SumHeader = field(default_factory=SumHeader)
    mass: Float64Array = field(default_factory=create_zero_mass)
    # In an account, `mass` is that of the lane UPDATE, and this is that of MODEL. A share has only one lane.
    model_mass: Float64Array = field(default_factory=create_zero_mass)
    shared_model: SharedModel | None = None

    @classmethod
    def from_lane(cls, header: SumHeader, lane: Lane, mass: Float64Array) -> "Sum":
        return cls(header, model_mass=compact_mass(mass)) if lane is Lane.MODEL else cls(header, compact_mass(mass))

    @property
    def manifest(self) -> Manifest:
        return self.header.manifest

    def __add__(self, other: "Sum") -> "Sum":
        return replace(self.add_masses(other), header=self.header + other.header)

    def add_masses(self, other: "Sum") -> "Sum":
        """Return this header with the masses of both sums."""
        model_mass, shared = add_masses(self.model_mass, other.model_mass), self.shared_model or other.shared_model
        if self.shared_model and (other_shared := other.shared_model):
            if self.shared_model.digest == other_shared.digest:
                shared = replace(other_shared, weight_units=self.shared_model.weight_units + other_shared.weight_units)
            else:
                model_mass = add_masses(model_mass, other_shared.compute_mass())
        return Sum(self.header, add_masses(self.mass, other.mass), model_mass, shared)

    def convert_masses(self, convert: Callable[[Array], Array]) -> "Sum":
        return replace(self, mass=convert(self.mass), model_mass=convert(self.model_mass))

    def clear_doubts(self) -> "Sum":
        return replace(self, header=replace(self.header, doubts={}))


@dataclass(frozen=True, slots=True, eq=False)
class Term:
    """Some units of one entry. `weight_units` and `mass` are those of the whole entry."""

    part: Part
    weight_units: int
    mass: Float64Array

    @property
    def header(self) -> SumHeader:
        return SumHeader(Manifest.from_parts([self.part]), self.part.scale_weight(self.weight_units))

    def compute_mass(self) -> Float64Array:
        return self.mass if self.part.is_whole else self.mass * self.part.fraction
