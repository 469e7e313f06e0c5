"""Typed binary serialization of dataclasses, for the wire and the disk alike.

Layout: a little-endian u32 header length, a JSON header, then raw buffers. The header is
`[value, [buffer lengths]]`. A dataclass or named tuple is the list of its fields, a union of dataclasses is
`[tag, fields]`, a dict is a list of pairs, and bytes and flat arrays refer to buffers, which are never copied when
encoding. A long header of remote data is a zlib stream.
Both directions check every value against its annotation, so nothing is written that could not be read.

A tag is the member's index in its union. Renaming anything, appending a member to a union, or appending a field that
has a default therefore keeps the format. Disk format 1 used class names as tags, which still decode.
A last field with the metadata `{"is_serialized": False}` is omitted, and decodes as its default.
In remote data, a long bytes field with the metadata `{"row_size_bytes": n}` is `[buffer]`, from `pack_columns`.
A field with the metadata `{"packed_type": T}` is serialized as `T.pack(value)`, and restored by that one's `unpack`.

Remote data may come from a later release, so fields after a dataclass's last known one are ignored there. In stored
data they are an error, since the next snapshot would drop them.
"""

import contextlib
import dataclasses
import enum
import json
import math
import struct
import types
import typing
import zlib
from collections.abc import Callable
from functools import cache, partial
from operator import attrgetter
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from pushsum.base.arrays import Buffer
from pushsum.base.columns import MIN_PACKED_ROW_COUNT, pack_columns, unpack_columns

T = TypeVar("T")
# id(buffer), or a short one itself -> (index, buffer). A buffer that a value names several times is written once.
_Buffers = dict[int | bytes, tuple[int, Buffer]]
_Encoder = Callable[[Any, _Buffers], Any]
_Decoder = Callable[[Any, list[memoryview]], Any]
_HEADER_LENGTH = struct.Struct("<I")
_ARRAY_DTYPES = ("<f4", "<f8", "<u8")
# Buffers start at multiples of this offset, so that decoded arrays are aligned.
_ALIGNMENT = 8
# An empty buffer takes 2 bytes of the header, but 200 of memory.
_HEADER_BYTES_PER_BUFFER = 64
# Long headers list peers, and shrink to a third. A shorter one would gain too little for the time.
_MIN_COMPRESSED_SIZE_BYTES = 640
# zlib's level, method, window bits and memory level. Its defaults clear 256 kB for each header.
_COMPRESSION_PARAMETERS = 6, zlib.DEFLATED, 10, 5
# A report has a dict with the accounts of each stripe, and every destroyed owner leaves one.
_MIN_PACKED_PAIR_COUNT = 1024
# JSON holds these as they are, so most fields need no call to an encoder or decoder.
_PLAIN_TYPES = (int, str, bool)


class DecodeError(ValueError):
    """The data is not a serialized value of the expected type."""


@dataclasses.dataclass(frozen=True, slots=True)
class _Packed:
    """Stands for the annotation of a field that has a `packed_type`."""

    packed_type: Any


@dataclasses.dataclass(frozen=True, slots=True)
class _Table:
    """Stands for the annotation of a bytes field that has rows."""

    row_size_bytes: int


class Serializer(Generic[T]):
    """Encodes and decodes values of one annotated type."""

    def __init__(
        self,
        annotation: Any,
        max_header_size_bytes: int | None = None,
        *,
        unknown_member: T | None = None,
        escapes_unicode: bool = True,
    ) -> None:
        """Set `max_header_size_bytes` for remote data. Decoding takes up to about 40 times that much memory.

        If `unknown_member` is set, a tag after the last one of the union `annotation` decodes as that value.
        Without `escapes_unicode`, the header is shorter, but strings must have no surrogates. Both decode alike.
        """
        self._json_encoder = json.JSONEncoder(
            separators=(",", ":"), check_circular=False, allow_nan=False, ensure_ascii=escapes_unicode
        )
        self._is_remote = max_header_size_bytes is not None
        self._max_header_size_bytes = max_header_size_bytes or 2**32
        self._encode, self._decode = _compile(annotation, self._is_remote)
        if unknown_member is not None:
            self._encode, self._decode = _compile_union(typing.get_args(annotation), self._is_remote, unknown_member)

    def encode(self, value: T) -> list[Buffer]:
        """Return the encoding as flat byte buffers, which alias the arrays in `value`."""
        indexed_buffers: _Buffers = {}
        tree = self._encode(value, indexed_buffers)
        buffers = [buffer for _, buffer in indexed_buffers.values()]
        header = self._json_encoder.encode([tree, [len(buffer) for buffer in buffers]]).encode()
        if self._is_remote and len(header) >= _MIN_COMPRESSED_SIZE_BYTES:
            compressor = zlib.compressobj(*_COMPRESSION_PARAMETERS)
            header = compressor.compress(header) + compressor.flush()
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
            if offset > (limit := min(total_size, self._max_header_size_bytes)):
                raise ValueError(f"the header declares {offset} bytes; the limit is {limit}")
            header = read(_HEADER_LENGTH.size, offset - _HEADER_LENGTH.size)
            if self._is_remote and header[0] != ord("["):
                header = _decompress_header(header, self._max_header_size_bytes - _HEADER_LENGTH.size)
            tree, lengths = json.loads(str(header, "utf-8"))
            if len(lengths) > (limit := self._max_header_size_bytes // _HEADER_BYTES_PER_BUFFER):
                raise ValueError(f"the header declares {len(lengths)} buffers; the limit is {limit}")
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
        except (ValueError, TypeError, LookupError, OverflowError, RecursionError, struct.error, zlib.error) as error:
            raise DecodeError(f"malformed data: {error!r:.200}") from error


def _decompress_header(data: Buffer, max_size_bytes: int) -> bytes:
    decompressor = zlib.decompressobj()
    header = decompressor.decompress(data, max_size_bytes)
    if not decompressor.eof or decompressor.unused_data:
        raise ValueError(f"the header is not one zlib stream within the limit of {max_size_bytes} bytes")
    return header


@cache
def _compile(annotation: Any, is_remote: bool) -> tuple[_Encoder, _Decoder]:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if annotation in _PLAIN_TYPES:
        return (lambda value, _: _check_type(value, annotation)), (lambda tree, _: _check_type(tree, annotation))
    if isinstance(annotation, _Table):
        return partial(_encode_table, annotation.row_size_bytes), partial(_decode_table, annotation.row_size_bytes)
    if isinstance(annotation, _Packed):
        encode, decode = _compile(packed_type := annotation.packed_type, is_remote)
        return (
            lambda value, buffers: encode(packed_type.pack(value), buffers),
            lambda tree, buffers: decode(tree, buffers).unpack(),
        )
    if isinstance(annotation, typing.NewType):
        return _compile(annotation.__supertype__, is_remote)
    if annotation is Any:
        return (lambda value, _: value), (lambda tree, _: tree)
    if isinstance(annotation, enum.EnumType):
        return (lambda value, _: annotation(value).value), (lambda tree, _: annotation(_check_type(tree, int)))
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
        return _compile_union(arguments, is_remote)
    if origin is list or (origin is tuple and arguments[-1] is Ellipsis):
        return _compile_collection(origin, *_compile(arguments[0], is_remote), iter)
    if origin is dict:
        pairs = _compile_collection(dict, *_compile(types.GenericAlias(tuple, arguments), is_remote), dict.items)
        return _compile_packed_dict(*pairs) if is_remote and arguments == (int, int) else pairs
    if origin is tuple:
        return _compile_product(arguments, len(arguments), partial(_check_length, len(arguments)), tuple, is_remote)
    if issubclass(annotation, tuple):
        members = tuple(typing.get_type_hints(annotation).values())
        return _compile_product(members, len(members), partial(_check_length, len(members)), annotation, is_remote)
    fields = [field for field in dataclasses.fields(annotation) if field.metadata.get("is_serialized", True)]
    names = [field.name for field in fields]
    required_count = sum(field.default is field.default_factory is dataclasses.MISSING for field in fields)
    hints = typing.get_type_hints(annotation)
    hints |= {each.name: _Table(size) for each in fields if is_remote and (size := each.metadata.get("row_size_bytes"))}
    hints |= {each.name: _Packed(packed_type) for each in fields if (packed_type := each.metadata.get("packed_type"))}
    get_values = attrgetter(*names) if len(names) > 1 else lambda value: [getattr(value, name) for name in names]
    return _compile_product(tuple(hints[name] for name in names), required_count, get_values, annotation, is_remote)


def _compile_collection(
    container: Any, encode: _Encoder, decode: _Decoder, get_items: Callable[[Any], Any]
) -> tuple[_Encoder, _Decoder]:
    return (
        lambda value, buffers: [encode(element, buffers) for element in get_items(value)],
        lambda tree, buffers: container([decode(element, buffers) for element in _check_type(tree, list)]),
    )


def _compile_packed_dict(encode_pairs: _Encoder, decode_pairs: _Decoder) -> tuple[_Encoder, _Decoder]:
    """A long dict of integers is a buffer of i64 pairs, since the size of a remote header is limited."""

    def encode_dict(value: Any, buffers: _Buffers) -> Any:
        pairs = encode_pairs(value, buffers)
        if len(pairs) >= _MIN_PACKED_PAIR_COUNT:
            with contextlib.suppress(OverflowError):
                return _add_buffer(np.array(pairs, "<i8").tobytes(), buffers)
        return pairs

    def decode_dict(tree: Any, buffers: list[memoryview]) -> Any:
        if type(tree) is not int:
            return decode_pairs(tree, buffers)
        values = np.frombuffer(buffers[tree], "<i8")
        return dict(zip(values[::2].tolist(), values[1::2].tolist(), strict=True))

    return encode_dict, decode_dict


def _compile_product(
    annotations: tuple[Any, ...],
    required_count: int,
    get_values: Callable[[Any], Any],
    product_type: Any,
    is_remote: bool,
) -> tuple[_Encoder, _Decoder]:
    plain = [(index, each) for index, each in enumerate(annotations) if each in _PLAIN_TYPES]
    nested = [(index, *_compile(each, is_remote)) for index, each in enumerate(annotations) if each not in _PLAIN_TYPES]

    def encode_product(value: Any, buffers: _Buffers) -> Any:
        tree = list(get_values(value))
        for index, expected_type in plain:
            if type(tree[index]) is not expected_type:
                _check_type(tree[index], expected_type)
        for index, encode, _ in nested:
            tree[index] = encode(tree[index], buffers)
        return tree

    def decode_product(tree: Any, buffers: list[memoryview]) -> Any:
        count = len(_check_type(tree, list))
        if not required_count <= count <= len(annotations):
            if count < required_count or issubclass(product_type, tuple) or not is_remote:
                raise TypeError(f"expected a list of {required_count} to {len(annotations)} values, got {count}")
            del tree[len(annotations) :]
        for index, expected_type in plain:
            if index < count and type(tree[index]) is not expected_type:
                _check_type(tree[index], expected_type)
        for index, _, decode in nested:
            if index < count:
                tree[index] = decode(tree[index], buffers)
        return tuple(tree) if product_type is tuple else product_type(*tree)

    return encode_product, decode_product


def _compile_union(members: tuple[Any, ...], is_remote: bool, unknown_member: Any = None) -> tuple[_Encoder, _Decoder]:
    if members[1:] == (types.NoneType,):
        encode, decode = _compile(members[0], is_remote)
        return (
            lambda value, buffers: None if value is None else encode(value, buffers),
            lambda tree, buffers: None if tree is None else decode(tree, buffers),
        )
    encoders = {member: (tag, _compile(member, is_remote)[0]) for tag, member in enumerate(members)}
    decoders = {
        key: _compile(member, is_remote)[1] for tag, member in enumerate(members) for key in (tag, member.__name__)
    }

    def encode_member(value: Any, buffers: _Buffers) -> Any:
        tag, encode_fields = encoders[type(value)]
        return [tag, encode_fields(value, buffers)]

    def decode_member(tree: Any, buffers: list[memoryview]) -> Any:
        if (decode_fields := decoders.get(tree[0])) is not None:
            return decode_fields(tree[1], buffers)
        if unknown_member is None or _check_type(tree[0], int) < 0:
            raise ValueError(f"expected a tag from 0 to {len(members) - 1}, got {tree[0]!r:.40}")
        return unknown_member

    return encode_member, decode_member


def _check_type(value: Any, expected_type: type) -> Any:
    # JSON writes a subclass, such as numpy.str_, as its base class, except for bool.
    if not isinstance(value, expected_type) or (type(value) is bool and expected_type is not bool):
        raise TypeError(f"expected {expected_type.__name__}, got {type(value).__name__}")
    return value


def _check_length(expected_length: int, value: Any) -> Any:
    if len(value) != expected_length:
        raise TypeError(f"expected {expected_length} values, got {len(value)}")
    return value


def _decode_float(tree: Any, _: list[memoryview]) -> Any:
    if not math.isfinite(_check_type(tree, float)):
        raise ValueError(f"expected a finite number, got {tree}")
    return tree


def _add_buffer(value: Buffer, buffers: _Buffers) -> int:
    if memoryview(value).nbytes != len(value):
        raise TypeError(f"expected a flat buffer of bytes, got shape {memoryview(value).shape}")
    # Equal bytes of length 0 or 1 are one object only at times, and equal values should have equal encodings.
    key = value if type(value) is bytes and len(value) < 2 else id(value)
    return buffers.setdefault(key, (len(buffers), value))[0]


def _encode_table(row_size_bytes: int, value: bytes, buffers: _Buffers) -> Any:
    if len(value) < MIN_PACKED_ROW_COUNT * row_size_bytes or len(value) % row_size_bytes:
        return _add_buffer(value, buffers)
    return [_add_buffer(pack_columns(value, row_size_bytes), buffers)]


def _decode_table(row_size_bytes: int, tree: Any, buffers: list[memoryview]) -> bytes:
    return unpack_columns(buffers[tree[0]], row_size_bytes) if type(tree) is list else bytes(buffers[tree])


def _encode_array(value: Any, buffers: _Buffers) -> Any:
    return [_ARRAY_DTYPES.index(value.dtype.str), _add_buffer(value.view(np.uint8).data, buffers)]


def _decode_array(tree: Any, buffers: list[memoryview]) -> Any:
    return np.frombuffer(buffers[tree[1]], _ARRAY_DTYPES[tree[0]])
