"""Compares the types on the wire with the snapshot of their protocol version. Run this file to rewrite the snapshot.

Rewrite it for each release, so that it covers what the release has appended, and for each new protocol version.
"""

import dataclasses
import enum
import json
import types
import typing
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

from pushsum.base.arrays import Buffer
from pushsum.core.audit import JoinReport
from pushsum.metrics.results import FleetMetrics
from pushsum.wire.messages import Message
from pushsum.wire.messages.shares import CallBody
from pushsum.wire.versions import PROTOCOL_VERSION

SNAPSHOT_PATH = Path(__file__).with_name(f"protocol_{PROTOCOL_VERSION}.json")
# Messages carry these in serialized form.
PAYLOAD_TYPES = (CallBody, JoinReport, FleetMetrics)


def describe_type(annotation):
    """Return `annotation` as `[kind, *parts]`, without the names, which are not on the wire."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if annotation == Buffer:
        return ["bytes"]
    if origin in (np.ndarray, NDArray):
        return ["array"]
    if isinstance(annotation, enum.EnumType):
        return ["union", *([member.value] for member in annotation)]
    if origin in (types.UnionType, typing.Union):
        return ["optional" if types.NoneType in arguments else "union", *map(describe_type, arguments)]
    if origin is list or Ellipsis in arguments:
        return ["list", describe_type(arguments[0])]
    if isinstance(annotation, type) and issubclass(annotation, tuple):
        return ["tuple", *map(describe_type, typing.get_type_hints(annotation).values())]
    if dataclasses.is_dataclass(annotation):
        fields, hints = dataclasses.fields(annotation), typing.get_type_hints(annotation)
        required_count = sum(field.default is field.default_factory is dataclasses.MISSING for field in fields)
        field_types = [field.metadata.get("packed_type", hints[field.name]) for field in fields]
        return [f"structure, {required_count} required", *map(describe_type, field_types)]
    return [(origin or annotation).__name__, *map(describe_type, arguments)]


def describe_protocol():
    messages = {f"message {tag}": describe_type(member) for tag, member in enumerate(typing.get_args(Message))}
    return messages | {f"payload {index}": describe_type(each) for index, each in enumerate(PAYLOAD_TYPES)}


def is_extension(description, base):
    """Return whether `description` differs from `base` only by appended fields and appended members of unions."""
    if description[0] != base[0] or len(description) < len(base):
        return False
    may_grow = str(base[0]).startswith(("structure", "union"))
    return (may_grow or len(description) == len(base)) and all(map(is_extension, description[1:], base[1:]))


def test_types_only_extend_the_snapshot_of_their_protocol_version():
    descriptions, snapshot = describe_protocol(), json.loads(SNAPSHOT_PATH.read_text())
    changed_keys = [key for key, base in snapshot.items() if not is_extension(descriptions.get(key, [None]), base)]
    assert changed_keys == [], f"raise PROTOCOL_VERSION if version {PROTOCOL_VERSION} is released, and run {__file__}"


@pytest.mark.parametrize(
    ("fields", "is_compatible"),
    [
        ([("renamed", int), ("pair", tuple[int, str])], True),
        ([("number", int), ("pair", tuple[int, str]), ("added", float, 0.0)], True),
        ([("number", int), ("pair", tuple[int, str]), ("added", float)], False),
        ([("number", int), ("pair", tuple[int, str, str])], False),
        ([("number", float), ("pair", tuple[int, str])], False),
        ([("pair", tuple[int, str]), ("number", int)], False),
        ([("number", int)], False),
    ],
)
def test_comparison_accepts_only_compatible_changes(fields, is_compatible):
    base = describe_type(dataclasses.make_dataclass("Base", [("number", int), ("pair", tuple[int, str])]))
    assert is_extension(describe_type(dataclasses.make_dataclass("Changed", fields)), base) == is_compatible


if __name__ == "__main__":
    lines = [f"  {json.dumps(key)}: {json.dumps(value)}" for key, value in describe_protocol().items()]
    SNAPSHOT_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")
