"""The safetensors format with NumPy only, because the reference library has no phone wheels.

Layout: a little-endian u64 header length, a JSON header, then the tensors' bytes with no gaps. Encoding aliases
large contiguous arrays and decoding aliases the input, so neither copies a model.
"""

import contextlib
import itertools
import json
import math
import mmap
import os
import re
import struct
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Buffer, Tensors
from pushsum.base.private_files import remove_abandoned_writes, write_private_file
from pushsum.errors import InvalidInputError
from pushsum.tensors.schema import (
    DTYPE_CODES,
    MAX_PARAMETER_COUNT,
    MAX_TENSOR_COUNT,
    METADATA_KEY,
    convert_to_arrays,
    get_dtype_name,
    resolve_dtype,
)

# Room for `MAX_TENSOR_COUNT` of the longest names, at 4 bytes a character.
MAX_HEADER_SIZE_BYTES = 24 * 2**20
# Each JSON value costs up to about 200 bytes once parsed, although it may take only 3 in the header.
_MAX_HEADER_VALUE_COUNT = 40 * MAX_TENSOR_COUNT
# Copying a smaller tensor costs less than writing it separately.
_MAX_JOINED_SIZE_BYTES = 8192
_HEADER_LENGTH = struct.Struct("<Q")
_DTYPE_NAMES = {code: name for name, code in DTYPE_CODES.items()}
# One tensor's data offsets, name, dtype name and shape.
_Entry = tuple[list[int], str, str, list[int]]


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
    # The error handler writes a lone surrogate as its JSON escape.
    encoded_header = json.dumps(header, separators=(",", ":"), ensure_ascii=False).encode(errors="backslashreplace")
    encoded_header += b" " * (-len(encoded_header) % 8)
    return [_HEADER_LENGTH.pack(len(encoded_header)) + encoded_header, *_join_small_buffers(buffers)]


def decode_safetensors(data: Buffer) -> tuple[Tensors, dict[str, str]]:
    """Return the tensors, which alias `data`, and the metadata."""
    view = memoryview(data)
    with _translate_errors():
        header_end = _find_header_end(view, len(view))
        entries, metadata = _parse_header(view[_HEADER_LENGTH.size : header_end], len(view) - header_end)
        return _decode_tensors(entries, view[header_end:]), metadata


def read_safetensors(path: str | os.PathLike[str]) -> Tensors:
    """Return the tensors in the file at `path`, as writable arrays. Only a valid header causes the rest to be read."""
    try:
        with open(path, "rb") as file:
            size = os.fstat(file.fileno()).st_size
            if size > get_max_encoded_size(MAX_PARAMETER_COUNT):
                raise ValueError(f"{size} bytes is too large for a model of {MAX_PARAMETER_COUNT} parameters")
            with _translate_errors():
                header_end = _find_header_end(memoryview(file.read(_HEADER_LENGTH.size)), size)
                entries, _ = _parse_header(file.read(header_end - _HEADER_LENGTH.size), size - header_end)
                return _decode_tensors(entries, np.fromfile(file, np.uint8).data)
    except (OSError, ValueError, MemoryError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def read_metadata(path: str | os.PathLike[str]) -> dict[str, str]:
    """Return the metadata of the file at `path`."""
    try:
        with open(path, "rb") as file:
            # Mapped, so that only the header is read.
            return decode_safetensors(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)))[1]
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def write_safetensors(
    path: str | os.PathLike[str], tensors: Mapping[str, Array], metadata: Mapping[str, str] | None = None
) -> None:
    """Create or replace the file at `path` atomically. It is owner-only, since a model reflects private data."""
    remove_abandoned_writes(Path(path))
    write_private_file(Path(path), encode_safetensors(tensors, metadata), overwrite=True)


def _join_small_buffers(buffers: list[Buffer]) -> Iterator[Buffer]:
    for is_small, group in itertools.groupby(buffers, lambda buffer: len(buffer) <= _MAX_JOINED_SIZE_BYTES):
        parts = list(group)
        yield from [b"".join(parts)] if is_small and len(parts) > 1 else parts


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except RecursionError as error:
        raise InvalidInputError("invalid safetensors data: the header's nesting exceeds the recursion limit") from error
    except (ValueError, OverflowError) as error:
        raise InvalidInputError(f"invalid safetensors data: {error!s:.300}") from error


def _find_header_end(view: memoryview, total_size: int) -> int:
    if len(view) < _HEADER_LENGTH.size:
        raise ValueError(f"expected at least {_HEADER_LENGTH.size} bytes, got {len(view)}")
    header_size: int = _HEADER_LENGTH.unpack_from(view)[0]
    if header_size > min(MAX_HEADER_SIZE_BYTES, total_size - _HEADER_LENGTH.size):
        raise ValueError(
            f"the first bytes {bytes(view[: _HEADER_LENGTH.size])!r} declare a header of {header_size} bytes, "
            f"but there are {total_size} in all and the limit is {MAX_HEADER_SIZE_BYTES}; "
            "the data is truncated or in another format, such as .pt or .npz"
        )
    return _HEADER_LENGTH.size + header_size


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    result = dict(pairs)
    if len(result) != len(pairs):
        raise ValueError("the header repeats a key")
    return result


def _parse_header(data: Buffer, body_size: int) -> tuple[list[_Entry], dict[str, str]]:
    """Return the entries, which cover exactly `body_size` bytes, and the metadata."""
    text = str(data, "utf-8")
    if _count_values(text) > _MAX_HEADER_VALUE_COUNT:
        raise ValueError(f"the header has more than {_MAX_HEADER_VALUE_COUNT} JSON values")
    header = json.loads(text, object_pairs_hook=_build_object)
    if not isinstance(header, dict):
        raise ValueError("the header is not a JSON object")
    metadata = header.pop(METADATA_KEY, None) or {}
    if not isinstance(metadata, dict) or not all(isinstance(value, str) for value in metadata.values()):
        raise ValueError(f"{METADATA_KEY} must map strings to strings")
    entries = sorted(_parse_entry(name, entry) for name, entry in header.items())
    _check_offsets(entries, body_size)
    return entries, metadata


def _count_values(text: str) -> int:
    """Count the JSON delimiters outside strings. A metadata string may itself hold JSON, such as a vocabulary."""
    unescaped_text = text.replace("\\\\", "").replace('\\"', "")
    # A string beyond this limit follows enough delimiters to exceed it, or else a syntax error.
    structure = re.sub('"[^"]*"', "", unescaped_text, count=2 * _MAX_HEADER_VALUE_COUNT + 2)
    return sum(map(structure.count, ",[{"))


def _check_offsets(entries: list[_Entry], body_size: int) -> None:
    offset = 0
    for (start, end), name, dtype_name, shape in entries:
        dtype = resolve_dtype(dtype_name)
        if start != offset or end - start != math.prod(shape) * dtype.itemsize or end > body_size:
            raise ValueError(
                f"tensor {name!r} with shape {shape} and dtype {dtype_name} has data_offsets [{start}, {end}], "
                f"but the previous tensor ends at {offset} and the data at {body_size}"
            )
        offset = end
    if offset != body_size:
        raise ValueError(f"{body_size - offset} bytes follow the last tensor")


def _decode_tensors(entries: list[_Entry], body: memoryview) -> Tensors:
    return {
        name: np.frombuffer(body[start:end], resolve_dtype(dtype_name)).reshape(shape)
        for (start, end), name, dtype_name, shape in entries
    }


def _parse_entry(name: str, entry: Any) -> _Entry:
    match entry:
        case {"dtype": str(code), "shape": list(shape), "data_offsets": [_, _] as offsets} if (
            all(type(number) is int and 0 <= number < 2**63 for number in (*shape, *offsets)) and len(shape) <= 32
        ):
            if code not in _DTYPE_NAMES:
                raise ValueError(f"tensor {name!r} has dtype {code}; supported dtypes are {', '.join(_DTYPE_NAMES)}")
            return list(offsets), name, _DTYPE_NAMES[code], shape
    raise ValueError(f"tensor {name!r} needs a dtype, a shape and two data_offsets, got {entry!r}")
