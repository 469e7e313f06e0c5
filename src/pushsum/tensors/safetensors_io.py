"""The safetensors format with NumPy only, because the reference library has no phone wheels.

Layout: a little-endian u64 header length, a JSON header, then the tensors' bytes with no gaps. Encoding aliases
contiguous arrays and decoding aliases the input, so neither copies a model.
"""

import json
import math
import os
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from pushsum.arrays import Array, Buffer, Tensors
from pushsum.errors import InvalidInputError
from pushsum.private_files import write_private_file
from pushsum.tensors.schema import (
    DTYPE_CODES,
    MAX_PARAMETER_COUNT,
    METADATA_KEY,
    convert_to_arrays,
    get_dtype_name,
    resolve_dtype,
)

MAX_HEADER_SIZE_BYTES = 8 * 2**20
_HEADER_LENGTH = struct.Struct("<Q")
_DTYPE_NAMES = {code: name for name, code in DTYPE_CODES.items()}


def get_max_encoded_size(parameter_count: int) -> int:
    """Return the largest valid encoding of `parameter_count` values, in bytes."""
    return _HEADER_LENGTH.size + MAX_HEADER_SIZE_BYTES + 8 * parameter_count


def encode_safetensors(tensors: Mapping[str, Array], metadata: Mapping[str, str] | None = None) -> list[Buffer]:
    """Return the encoding as flat byte buffers."""
    header: dict[str, Any] = {METADATA_KEY: dict(metadata)} if metadata else {}
    buffers: list[Buffer] = []
    offset = 0
    # Widest dtypes first, so that every tensor is aligned without padding, which the format forbids.
    for name, array in sorted(convert_to_arrays(tensors).items(), key=lambda item: -item[1].itemsize):
        dtype_name = get_dtype_name(array.dtype)
        end = offset + array.nbytes
        header[name] = {"dtype": DTYPE_CODES[dtype_name], "shape": array.shape, "data_offsets": (offset, end)}
        buffers.append(np.ascontiguousarray(array, resolve_dtype(dtype_name)).reshape(-1).view(np.uint8).data)
        offset = end
    encoded_header = json.dumps(header, separators=(",", ":")).encode()
    encoded_header += b" " * (-len(encoded_header) % 8)
    return [_HEADER_LENGTH.pack(len(encoded_header)) + encoded_header, *buffers]


def decode_safetensors(data: Buffer) -> tuple[Tensors, dict[str, str]]:
    """Return the tensors, which alias `data`, and the metadata."""
    view = memoryview(data)
    try:
        header_end = _find_header_end(view)
        header = json.loads(str(view[_HEADER_LENGTH.size : header_end], "utf-8"), object_pairs_hook=_build_object)
        if not isinstance(header, dict):
            raise ValueError("the header is not a JSON object")
        metadata = header.pop(METADATA_KEY, None) or {}
        if not isinstance(metadata, dict) or not all(isinstance(value, str) for value in metadata.values()):
            raise ValueError(f"{METADATA_KEY} must map strings to strings")
        return _decode_tensors(header, view[header_end:]), metadata
    except (ValueError, OverflowError, RecursionError) as error:
        raise InvalidInputError(f"invalid safetensors data: {error!s:.300}") from error


def read_safetensors(path: str | os.PathLike[str]) -> Tensors:
    """Return the tensors in the file at `path`, as writable arrays."""
    try:
        with open(path, "rb") as file:
            size = os.fstat(file.fileno()).st_size
            if size > get_max_encoded_size(MAX_PARAMETER_COUNT):
                raise ValueError(f"{size} bytes is too large for a model of {MAX_PARAMETER_COUNT} parameters")
            return decode_safetensors(np.fromfile(file, np.uint8).data)[0]
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def write_safetensors(
    path: str | os.PathLike[str], tensors: Mapping[str, Array], metadata: Mapping[str, str] | None = None
) -> None:
    """Create or replace the file at `path` atomically. It is owner-only, since a model reflects private data."""
    write_private_file(Path(path), encode_safetensors(tensors, metadata), overwrite=True)


def _find_header_end(view: memoryview) -> int:
    if len(view) < _HEADER_LENGTH.size:
        raise ValueError(f"expected at least {_HEADER_LENGTH.size} bytes, got {len(view)}")
    header_size: int = _HEADER_LENGTH.unpack_from(view)[0]
    if header_size > min(MAX_HEADER_SIZE_BYTES, len(view) - _HEADER_LENGTH.size):
        raise ValueError(
            f"the first bytes {bytes(view[: _HEADER_LENGTH.size])!r} declare a header of {header_size} bytes, "
            f"but there are {len(view)} in all and the limit is {MAX_HEADER_SIZE_BYTES}; "
            "the data is truncated or in another format, such as .pt or .npz"
        )
    return _HEADER_LENGTH.size + header_size


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    result = dict(pairs)
    if len(result) != len(pairs):
        raise ValueError("the header repeats a key")
    return result


def _decode_tensors(header: dict[str, Any], body: memoryview) -> Tensors:
    entries = sorted(_parse_entry(name, entry) for name, entry in header.items())
    tensors = {}
    offset = 0
    for (start, end), name, dtype_name, shape in entries:
        dtype = resolve_dtype(dtype_name)
        if start != offset or end - start != math.prod(shape) * dtype.itemsize or end > len(body):
            raise ValueError(
                f"tensor {name!r} with shape {shape} and dtype {dtype_name} has data_offsets [{start}, {end}], "
                f"but the previous tensor ends at {offset} and the data at {len(body)}"
            )
        tensors[name] = np.frombuffer(body[start:end], dtype).reshape(shape)
        offset = end
    if offset != len(body):
        raise ValueError(f"{len(body) - offset} bytes follow the last tensor")
    return tensors


def _parse_entry(name: str, entry: Any) -> tuple[list[int], str, str, list[int]]:
    match entry:
        case {"dtype": str(code), "shape": list(shape), "data_offsets": [_, _] as offsets} if (
            all(type(number) is int and 0 <= number < 2**63 for number in (*shape, *offsets)) and len(shape) <= 32
        ):
            if code not in _DTYPE_NAMES:
                raise ValueError(f"tensor {name!r} has dtype {code}; supported dtypes are {', '.join(_DTYPE_NAMES)}")
            return list(offsets), name, _DTYPE_NAMES[code], shape
    raise ValueError(f"tensor {name!r} needs a dtype, a shape and two data_offsets, got {entry!r}")
