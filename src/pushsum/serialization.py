"""Typed binary serialization of dataclasses, for the wire and the disk alike.

Layout: a little-endian u32 header length, a JSON header, then raw buffers. The header is
`[value, [buffer lengths]]`. A dataclass is the list of its fields, a union of dataclasses is `[class name, fields]`,
a dict is a list of pairs, and bytes and flat arrays refer to buffers, which are never copied when encoding.
Decoding checks every value against its annotation and constructs only the annotated classes.
"""

import dataclasses
import json
import math
import struct
import types
import typing
from collections.abc import Callable
from functools import cache
from operator import attrgetter
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from pushsum.arrays import Buffer

T = TypeVar("T")
_Encoder = Callable[[Any, list[Buffer]], Any]
_Decoder = Callable[[Any, list[memoryview]], Any]
_HEADER_LENGTH = struct.Struct("<I")
_ARRAY_DTYPES = ("<f4", "<f8", "<u8")
# Buffers start at multiples of this offset, so that decoded arrays are aligned.
_ALIGNMENT = 8
_JSON_ENCODER = json.JSONEncoder(separators=(",", ":"), check_circular=False)
# JSON holds these as they are, so most fields need no call to an encoder or decoder.
_PLAIN_TYPES = (int, str, bool)


class DecodeError(ValueError):
    """The data is not a serialized value of the expected type."""


class Serializer(Generic[T]):
    """Encodes and decodes values of one annotated type."""

    def __init__(self, annotation: Any) -> None:
        self._encode, self._decode = _compile(annotation)

    def encode(self, value: T) -> list[Buffer]:
        """Return the encoding as flat byte buffers, which alias the arrays in `value`."""
        buffers: list[Buffer] = []
        tree = self._encode(value, buffers)
        header = _JSON_ENCODER.encode([tree, [len(buffer) for buffer in buffers]]).encode()
        parts: list[Buffer] = [_HEADER_LENGTH.pack(len(header)) + header]
        for buffer in buffers:
            if padding := -len(parts[-1]) % _ALIGNMENT:
                parts.append(bytes(padding))
            parts.append(buffer)
        return parts

    def decode(self, data: Buffer) -> T:
        """Return the value in `data`. Its arrays and `Buffer` fields alias `data`."""
        view = memoryview(data)
        return self.decode_ranges(lambda offset, size: view[offset : offset + size], len(view))

    def decode_ranges(self, read: Callable[[int, int], Buffer], total_size: int) -> T:
        """Return the value in `total_size` bytes of which `read(offset, size)` returns one range."""
        try:
            offset = _HEADER_LENGTH.size + _HEADER_LENGTH.unpack(read(0, _HEADER_LENGTH.size))[0]
            if offset > total_size:
                raise ValueError(f"the header declares {offset} bytes, got {total_size}")
            tree, lengths = json.loads(str(read(_HEADER_LENGTH.size, offset - _HEADER_LENGTH.size), "utf-8"))
            buffers = []
            for length in lengths:
                offset += -offset % _ALIGNMENT
                if not 0 <= length <= total_size - offset:
                    raise ValueError(f"buffer length {length} at offset {offset} is outside {total_size} bytes")
                buffers.append(memoryview(read(offset, length)))
                offset += length
            if offset != total_size:
                raise ValueError(f"the header declares {offset} bytes, got {total_size}")
            return typing.cast(T, self._decode(tree, buffers))
        except (ValueError, TypeError, LookupError, OverflowError, RecursionError, struct.error) as error:
            raise DecodeError(f"malformed data: {error!r:.200}") from error


@cache
def _compile(annotation: Any) -> tuple[_Encoder, _Decoder]:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if annotation in _PLAIN_TYPES:
        return (lambda value, _: value), (lambda tree, _: _check_type(tree, annotation))
    if annotation is float:
        return (lambda value, _: float(value)), _decode_float
    if annotation is bytes:
        return _add_buffer, lambda tree, buffers: bytes(buffers[tree])
    if annotation == Buffer:
        return _add_buffer, lambda tree, buffers: buffers[tree]
    # Recent NumPy releases define NDArray with a `type` statement, which makes it its own origin.
    if origin in (np.ndarray, NDArray):
        return _encode_array, _decode_array
    if origin in (types.UnionType, typing.Union):
        return _compile_union(arguments)
    if origin is list or (origin is tuple and arguments[-1] is Ellipsis):
        return _compile_collection(origin, arguments[0], iter)
    if origin is dict:
        return _compile_collection(dict, types.GenericAlias(tuple, arguments), dict.items)
    if origin is tuple:
        return _compile_product(arguments, lambda value: value, lambda *values: values)
    names = [field.name for field in dataclasses.fields(annotation)]
    hints = typing.get_type_hints(annotation)
    get_values = attrgetter(*names) if len(names) > 1 else lambda value: [getattr(value, name) for name in names]
    return _compile_product(tuple(hints[name] for name in names), get_values, annotation)


def _compile_collection(container: Any, item: Any, get_items: Callable[[Any], Any]) -> tuple[_Encoder, _Decoder]:
    encode, decode = _compile(item)
    return (
        lambda value, buffers: [encode(element, buffers) for element in get_items(value)],
        lambda tree, buffers: container([decode(element, buffers) for element in _check_type(tree, list)]),
    )


def _compile_product(
    annotations: tuple[Any, ...], get_values: Callable[[Any], Any], construct: Callable[..., Any]
) -> tuple[_Encoder, _Decoder]:
    plain = [(index, each) for index, each in enumerate(annotations) if each in _PLAIN_TYPES]
    nested = [(index, *_compile(each)) for index, each in enumerate(annotations) if each not in _PLAIN_TYPES]

    def encode_product(value: Any, buffers: list[Buffer]) -> Any:
        tree = list(get_values(value))
        for index, encode, _ in nested:
            tree[index] = encode(tree[index], buffers)
        return tree

    def decode_product(tree: Any, buffers: list[memoryview]) -> Any:
        if type(tree) is not list or len(tree) != len(annotations):
            raise TypeError(f"expected a list of {len(annotations)} values")
        for index, expected_type in plain:
            if type(tree[index]) is not expected_type:
                _check_type(tree[index], expected_type)
        for index, _, decode in nested:
            tree[index] = decode(tree[index], buffers)
        return construct(*tree)

    return (encode_product if nested else lambda value, _: get_values(value)), decode_product


def _compile_union(members: tuple[Any, ...]) -> tuple[_Encoder, _Decoder]:
    if members[1:] == (types.NoneType,):
        encode, decode = _compile(members[0])
        return (
            lambda value, buffers: None if value is None else encode(value, buffers),
            lambda tree, buffers: None if tree is None else decode(tree, buffers),
        )
    by_name = {member.__name__: _compile(member) for member in members}
    return (
        lambda value, buffers: [type(value).__name__, by_name[type(value).__name__][0](value, buffers)],
        lambda tree, buffers: by_name[tree[0]][1](tree[1], buffers),
    )


def _check_type(tree: Any, expected_type: type) -> Any:
    if type(tree) is not expected_type:
        raise TypeError(f"expected {expected_type.__name__}, got {type(tree).__name__}")
    return tree


def _decode_float(tree: Any, _: list[memoryview]) -> Any:
    if not math.isfinite(_check_type(tree, float)):
        raise ValueError(f"expected a finite number, got {tree}")
    return tree


def _add_buffer(value: Buffer, buffers: list[Buffer]) -> int:
    buffers.append(value)
    return len(buffers) - 1


def _encode_array(value: Any, buffers: list[Buffer]) -> Any:
    return [_ARRAY_DTYPES.index(value.dtype.str), _add_buffer(value.view(np.uint8).data, buffers)]


def _decode_array(tree: Any, buffers: list[memoryview]) -> Any:
    return np.frombuffer(buffers[tree[1]], _ARRAY_DTYPES[tree[0]])
