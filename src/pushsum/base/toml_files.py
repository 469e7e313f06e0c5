"""Reading the TOML files that users edit, and swarm settings as TOML."""

import difflib
import json
import os
import re
import tomllib
import unicodedata
from collections.abc import Collection, Iterable, Mapping
from dataclasses import fields
from typing import Any

from pushsum.base.private_files import read_small_file
from pushsum.errors import InvalidInputError
from pushsum.settings import REMOVED_SETTING_NAMES, SwarmSettings, upgrade_setting_values

MAX_FILE_SIZE_BYTES = 4 * 2**20
# tomllib takes about 1 kB for each table, and memory that is quadratic in the number of parts of a dotted key.
_MAX_DELIMITER_COUNT = 50_000
_MAX_KEY_PART_COUNT = 32
_LONG_KEY_PATTERN = re.compile(rf"(?:\.[ \t]*+[\w-]++[ \t]*+){{{_MAX_KEY_PART_COUNT}}}")
# For text without escapes. An unterminated string matches too, which keeps the search linear.
_STRING_OR_COMMENT_PATTERN = re.compile(
    r"""(["'])\1\1.*?(?:\1\1\1\1?\1?|\Z) | "[^"\n]*"? | '[^'\n]*'? | \#[^\n]*""", re.DOTALL | re.VERBOSE
)


def read_toml(path: str | os.PathLike[str]) -> dict[str, Any]:
    """Return the content of a TOML file; see `parse_toml`."""
    return parse_toml(read_small_file(path, MAX_FILE_SIZE_BYTES), path)


def parse_toml(data: bytes, source: object) -> dict[str, Any]:
    """Parse UTF-8 TOML, with or without a BOM and with any line endings. Errors start with `source`."""
    try:
        text = data.decode("utf-8-sig").replace("\r\n", "\n").replace("\r", "\n")
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"{source} is not UTF-8 text; save it with the UTF-8 encoding ({error})") from error
    # A failed save or copy leaves an empty file, which would silently select every default.
    if not text.strip():
        raise InvalidInputError(f"{source} is empty")
    _check_structure(text, source)
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(
            f"{source} is not valid TOML: {error!s:.300}{_describe_character(text, error)}"
        ) from error


def _check_structure(text: str, source: object) -> None:
    """Refuse `text` if its keys, tables and arrays would be expensive to parse. Strings and comments do not count."""
    structure = _STRING_OR_COMMENT_PATTERN.sub("_", text.replace("\\\\", "_").replace('\\"', "_"))
    if sum(map(structure.count, ".[{=")) > _MAX_DELIMITER_COUNT:
        raise InvalidInputError(f"{source} exceeds the limit of {_MAX_DELIMITER_COUNT} keys, dots, tables and arrays")
    if _LONG_KEY_PATTERN.search(structure):
        raise InvalidInputError(f"{source} has a dotted key of more than {_MAX_KEY_PART_COUNT} parts")


def _describe_character(text: str, error: Exception) -> str:
    """Name the character at the error's position, which may be invisible. Its whole line might be part of a key."""
    if match := re.search(r"at line (\d+), column (\d+)\)$", str(error)):
        line = text.split("\n")[int(match[1]) - 1] + "\n"
        character = line[int(match[2]) - 1]
        return f", found {character!r} ({unicodedata.name(character, 'control character').lower()})"
    return ""


def check_keys(keys: Iterable[str], valid_keys: Collection[str]) -> None:
    """Raise `InvalidInputError` for the first unknown key, with the closest valid key as a suggestion."""
    for key in keys:
        if key not in valid_keys:
            matches = difflib.get_close_matches(key.lower(), valid_keys, n=1)
            hint = f"did you mean {matches[0]!r}?" if matches else f"valid keys are {', '.join(valid_keys)}"
            raise InvalidInputError(f"unknown key {key!r:.100}; {hint}")


def parse_settings(values: Mapping[str, Any], source: object) -> SwarmSettings:
    """Return the settings with `values` in place of the defaults. Errors start with `source`."""
    try:
        values = upgrade_setting_values(values)
        check_keys(values, [field.name for field in fields(SwarmSettings)])
        return SwarmSettings(**values)
    except InvalidInputError as error:
        raise InvalidInputError(f"{source}: {error}") from error


def format_settings(values: Mapping[str, Any], *, omits_defaults: bool = False) -> str:
    """Return the settings `values` as commented TOML. One that is omitted, or None, is commented out."""
    paragraphs = []
    declared = {each.name: each for each in fields(SwarmSettings)}
    for name in [*(each for each in declared if each in values), *sorted(values.keys() & REMOVED_SETTING_NAMES)]:
        value, comment, is_omitted = values[name], "", False
        if field := declared.get(name):
            comment, is_omitted = f"# {field.metadata['description']}\n", omits_defaults and value == field.default
            if choices := field.metadata["choices"]:
                comment += f"# One of {', '.join(map(json.dumps, choices))}.\n"
        assignment = f"# {name} =" if value is None else f"{'# ' * is_omitted}{name} = {json.dumps(value)}"
        paragraphs.append(f"{comment}{assignment}\n")
    return "\n".join(paragraphs)
