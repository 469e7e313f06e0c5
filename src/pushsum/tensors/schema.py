"""The names, shapes and dtypes of a model, and conversion between named tensors and one flat vector.

Every tensor is averaged as real numbers, whatever its dtype. The dtype applies only on the way out: integers and
bools are rounded to nearest (ties to even), and every value is clipped to the dtype's finite range.
"""

import itertools
import json
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Any

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Bounds, Buffer, Tensors, allocate_array
from pushsum.errors import InvalidInputError

# Leaves headroom for float64 sums of weighted squares, and keeps every value representable in float32.
MAX_MAGNITUDE = 1e30
MAX_PARAMETER_COUNT = 1_000_000_000
MAX_TENSOR_COUNT = 10_000
MAX_NAME_LENGTH = 512
# As JSON, in which an escaped character takes up to 12 bytes.
MAX_SCHEMA_SIZE_BYTES = MAX_TENSOR_COUNT * (12 * MAX_NAME_LENGTH + 256)
# safetensors keeps its metadata under this key, so no tensor could be served under it.
METADATA_KEY = "__metadata__"

# Supported dtypes by NumPy name, with their safetensors codes.
DTYPE_CODES = {
    "float16": "F16",
    "bfloat16": "BF16",
    "float32": "F32",
    "float64": "F64",
    "int8": "I8",
    "int16": "I16",
    "int32": "I32",
    "int64": "I64",
    "uint8": "U8",
    "uint16": "U16",
    "uint32": "U32",
    "uint64": "U64",
    "bool": "BOOL",
}
_FLOAT32_SUBSETS = ("float16", "bfloat16", "float32", "int8", "int16", "uint8", "uint16", "bool")
_BFLOAT16_MAX = float.fromhex("0x1.fep127")
_MAX_LISTED_NAME_COUNT = 5


@dataclass(frozen=True, slots=True)
class TensorSpec:
    """One tensor's name, shape and NumPy dtype name."""

    name: str
    shape: tuple[int, ...]
    dtype: str

    @property
    def size(self) -> int:
        return math.prod(self.shape)


@dataclass(frozen=True)
class TensorSchema:
    """The tensors of one model, sorted by name. That is also their order in the flat vector."""

    specs: tuple[TensorSpec, ...]

    def __post_init__(self) -> None:
        if len(self.specs) > MAX_TENSOR_COUNT:
            raise InvalidInputError(f"the model has {len(self.specs)} tensors; the limit is {MAX_TENSOR_COUNT}")
        for spec in self.specs:
            if spec.dtype not in DTYPE_CODES or min(spec.shape, default=0) < 0:
                raise InvalidInputError(f"tensor {spec.name!r} has invalid dtype {spec.dtype!r} or shape {spec.shape}")
        if any(first.name >= second.name for first, second in itertools.pairwise(self.specs)):
            raise InvalidInputError("tensor names must be unique and sorted")
        if not 0 < self.size <= MAX_PARAMETER_COUNT:
            raise InvalidInputError(f"the model must have 1 to {MAX_PARAMETER_COUNT} parameters, got {self.size}")

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, Array]) -> "TensorSchema":
        """Return the schema of `tensors`. Their values are not checked; `flatten` does that."""
        arrays = convert_to_arrays(tensors)
        return cls(tuple(TensorSpec(name, arrays[name].shape, arrays[name].dtype.name) for name in sorted(arrays)))

    @cached_property
    def _offsets(self) -> tuple[int, ...]:
        return tuple(itertools.accumulate((spec.size for spec in self.specs), initial=0))

    @cached_property
    def size(self) -> int:
        """The parameter count."""
        return self._offsets[-1]

    @cached_property
    def bounds(self) -> Bounds:
        """Strictly increasing offsets of the non-empty tensors in the flat vector."""
        return tuple(dict.fromkeys(self._offsets))

    @cached_property
    def estimate_dtype(self) -> np.dtype[Any]:
        """float32 if that holds every tensor exactly, and otherwise float64."""
        is_narrow = all(spec.dtype in _FLOAT32_SUBSETS for spec in self.specs if spec.size)
        return np.dtype(np.float32 if is_narrow else np.float64)

    @cached_property
    def fingerprint(self) -> str:
        """A hash that is equal on two peers only if their names, shapes and dtypes are."""
        description = json.dumps([(spec.name, spec.shape, spec.dtype) for spec in self.specs])
        return xxhash.xxh3_128_hexdigest(description.encode())

    def describe_difference(self, other: "TensorSchema") -> str:
        """Return how `other` differs from this schema, or "" if they are equal."""
        if difference := self.describe_layout_difference({spec.name: spec.shape for spec in other.specs}):
            return difference
        for expected, actual in zip(self.specs, other.specs, strict=True):
            if expected.dtype != actual.dtype:
                return f"tensor {expected.name!r} has dtype {actual.dtype}, expected {expected.dtype}"
        return ""

    def flatten(self, tensors: Mapping[str, Array], buffer: Buffer = b"") -> Array:
        """Validate `tensors` and return a fresh flat copy: float32 if every dtype fits that exactly, else float64.

        The dtypes may differ from the schema's, because the delta of an integer or float16 tensor need not be one.
        If the tensors are views that already form that vector at the end of `buffer`, the result aliases `buffer`.
        """
        arrays = convert_to_arrays(tensors)
        if difference := self.describe_layout_difference({name: array.shape for name, array in arrays.items()}):
            raise InvalidInputError(f"the tensors do not match the model: {difference}")
        dtypes = {array.dtype for array in arrays.values() if array.size}
        flat_dtype = np.dtype(np.float32 if all(np.can_cast(dtype, np.float32) for dtype in dtypes) else np.float64)
        if (flat := self._find_flat_view(arrays, buffer, flat_dtype)) is None:
            flat = allocate_array(self.size, flat_dtype)
            # Casting a signaling NaN warns; the range check below reports it.
            with np.errstate(invalid="ignore"):
                for name, view in self.split(flat).items():
                    view[...] = arrays[name]
        if not _is_in_range(flat):
            name, view = next((name, view) for name, view in self.split(flat).items() if not _is_in_range(view))
            raise InvalidInputError(
                f"tensor {name!r} contains {view.flat[np.argmax(np.abs(view))]:g}; "
                f"values must be finite and at most {MAX_MAGNITUDE:g} in magnitude"
            )
        return flat

    def unflatten(self, flat: Array) -> Tensors:
        """Return fresh tensors in the schema's dtypes, rounded and clipped as the module describes."""
        return self.unflatten_parts([flat])

    def unflatten_parts(self, parts: Iterable[Array]) -> Tensors:
        """Return `unflatten` of the concatenation of `parts`, without building that."""
        outputs, offsets, stop = (
            [allocate_array(each.size, resolve_dtype(each.dtype)) for each in self.specs],
            self._offsets,
            0,
        )
        for part in parts:
            start, stop, is_finite = stop, stop + len(part), _is_in_range(part)
            for index in range(bisect_right(offsets, start) - 1, bisect_left(offsets, stop)):
                low, high, offset = max(start, offsets[index]), min(stop, offsets[index + 1]), offsets[index]
                output = outputs[index][low - offset : high - offset]
                _cast_array(part[low - start : high - start], output, self.specs[index].dtype, is_finite)
        assert stop == self.size, "parts must have all values of the model"
        return {spec.name: output.reshape(spec.shape) for spec, output in zip(self.specs, outputs, strict=True)}

    def split(self, flat: Array) -> Tensors:
        """Return reshaped views of `flat`, with no cast."""
        if flat.shape != (self.size,):
            raise InvalidInputError(f"expected a flat vector of {self.size} values, got shape {flat.shape}")
        return {
            spec.name: flat[start:end].reshape(spec.shape)
            for spec, (start, end) in zip(self.specs, itertools.pairwise(self._offsets), strict=True)
        }

    def _find_flat_view(self, arrays: Tensors, buffer: Buffer, dtype: np.dtype[Any]) -> Array | None:
        if (offset := len(buffer) - self.size * dtype.itemsize) < 0:
            return None
        flat = np.frombuffer(buffer, dtype, offset=offset)
        views = (item for item in self.split(flat).items() if item[1].size)
        is_same = all(view.__array_interface__ == arrays[name].__array_interface__ for name, view in views)
        return flat if is_same and flat.flags.aligned else None

    def describe_layout_difference(self, shapes: dict[str, tuple[int, ...]]) -> str:
        expected_shapes = {spec.name: spec.shape for spec in self.specs}
        problems = []
        if missing_names := expected_shapes.keys() - shapes.keys():
            problems.append(f"missing tensors {format_names(missing_names)}")
        if unexpected_names := shapes.keys() - expected_shapes.keys():
            problems.append(f"unexpected tensors {format_names(unexpected_names)}")
        if problems:
            return "; ".join(problems)
        for name, expected_shape in expected_shapes.items():
            if shapes[name] != expected_shape:
                return f"tensor {name!r} has shape {shapes[name]}, expected {expected_shape}"
        return ""


def convert_to_arrays(tensors: Mapping[str, Array]) -> Tensors:
    """Return `tensors` as NumPy arrays with valid names and supported dtypes. Arrays are not copied."""
    if not isinstance(tensors, Mapping):
        raise InvalidInputError(f"tensors must be a dict of name to NumPy array, got {type(tensors).__name__}")
    arrays = {}
    for name, value in tensors.items():
        if not isinstance(name, str) or not name.isprintable() or len(name) > MAX_NAME_LENGTH or name == METADATA_KEY:
            raise InvalidInputError(
                f"a tensor name must be a printable string of at most {MAX_NAME_LENGTH} characters "
                f"other than {METADATA_KEY!r}, got {name!r:.100}"
            )
        try:
            arrays[name] = np.asarray(value)
        except (TypeError, ValueError, RuntimeError) as error:
            raise InvalidInputError(f"tensor {name!r} cannot be converted to a NumPy array: {error}") from error
        if get_dtype_name(arrays[name].dtype) not in DTYPE_CODES:
            raise InvalidInputError(
                f"tensor {name!r} has dtype {arrays[name].dtype}; supported dtypes are {', '.join(DTYPE_CODES)}"
            )
    return arrays


@cache
def get_dtype_name(dtype: np.dtype[Any]) -> str:
    """Return `dtype.name`, which NumPy rebuilds in Python on every access."""
    return dtype.name


@cache
def resolve_dtype(name: str) -> np.dtype[Any]:
    """Return the dtype for a key of `DTYPE_CODES`."""
    if name == "bfloat16":
        # Imported on demand: it has no phone wheels, and only bfloat16 models need it.
        try:
            import ml_dtypes
        except ModuleNotFoundError as error:
            raise InvalidInputError("bfloat16 needs the package ml_dtypes; install it, or use float32") from error

        dtype: np.dtype[Any] = np.dtype(ml_dtypes.bfloat16)
        return dtype
    return np.dtype(name)


def _is_in_range(values: Array) -> bool:
    limit = values.dtype.type(MAX_MAGNITUDE)
    # NaN propagates through both reductions and fails both comparisons.
    return bool(-limit <= values.min(initial=0) and values.max(initial=0) <= limit)


def _cast_array(values: Array, output: Array, dtype_name: str, is_finite: bool) -> None:
    if values.dtype == output.dtype and is_finite:
        output[...] = values
        return
    if output.dtype.kind in "biu":
        values = np.rint(values, dtype=np.float64)
    np.clip(values, *_get_finite_range(dtype_name), out=output, casting="unsafe", dtype=np.float64)


@cache
def _get_finite_range(dtype_name: str) -> tuple[float, float]:
    if dtype_name == "bool":
        return 0.0, 1.0
    if "float" in dtype_name:
        limit = _BFLOAT16_MAX if dtype_name == "bfloat16" else float(np.finfo(dtype_name).max)
        return -limit, limit
    limits = np.iinfo(dtype_name)
    # The 64-bit maxima round up as floats, and would then overflow in the cast.
    maximum = float(limits.max)
    return float(limits.min), maximum if maximum <= limits.max else math.nextafter(maximum, 0)


def format_names(names: Iterable[str]) -> str:
    sorted_names = sorted(names)
    listed = ", ".join(repr(name) for name in sorted_names[:_MAX_LISTED_NAME_COUNT])
    omitted_count = len(sorted_names) - _MAX_LISTED_NAME_COUNT
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed
