"""Compares the tables of docs/wire-format.md with the code. Run this file to rewrite their tags and fields."""

import dataclasses
import re
import typing
from pathlib import Path

from pushsum.wire.messages import Message

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "wire-format.md"
# The generated cells of a row: name, tag and fields.
ROW_PATTERN = re.compile(r"^\| `([A-Z][a-z]\w+)` \|[^|]*\|[^|]*\|", re.MULTILINE)
TAGS = {member: f"{tag} " for tag, member in enumerate(typing.get_args(Message))}


def build_rows(annotation):
    """Return, by name, the generated cells of every dataclass that `annotation` can contain."""
    rows, nested = {}, typing.get_args(annotation)
    if dataclasses.is_dataclass(annotation):
        field_names = ", ".join(field.name for field in dataclasses.fields(annotation)) or "none"
        rows[annotation.__name__] = f"| `{annotation.__name__}` | {TAGS.get(annotation, '')}| {field_names} |"
        nested = typing.get_type_hints(annotation).values()
    for each in nested:
        rows |= build_rows(each)
    return rows


def test_document_lists_every_message_with_its_tag_and_fields():
    documented_rows = {row[1]: row[0] for row in ROW_PATTERN.finditer(DOCUMENT_PATH.read_text())}
    assert documented_rows == build_rows(Message), f"give a new type a row | `Name` | | | Meaning |, and run {__file__}"


if __name__ == "__main__":
    rows = build_rows(Message)
    DOCUMENT_PATH.write_text(ROW_PATTERN.sub(lambda row: rows.get(row[1], row[0]), DOCUMENT_PATH.read_text()))
