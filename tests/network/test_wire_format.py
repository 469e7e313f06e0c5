import dataclasses
import re
import typing
from pathlib import Path

from pushsum.protocol.messages import Message

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "wire-format.md"


def collect_structures(annotation):
    """Return the field names of every dataclass that `annotation` can contain."""
    structures, nested = {}, typing.get_args(annotation)
    if dataclasses.is_dataclass(annotation):
        structures[annotation.__name__] = [field.name for field in dataclasses.fields(annotation)]
        nested = typing.get_type_hints(annotation).values()
    for each in nested:
        structures |= collect_structures(each)
    return structures


def test_document_lists_every_message_and_field_in_order():
    rows = re.findall(r"^\| `([A-Z][a-z]\w+)` \|([^|]*)\|", DOCUMENT_PATH.read_text(), re.MULTILINE)
    assert {name: re.findall(r"\w+", fields) for name, fields in rows} == collect_structures(Message)
