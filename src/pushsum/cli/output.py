"""Results and errors of every command, as text or as JSON.

With `--json`, standard output holds JSON objects and nothing else. Progress and logs belong on standard error.
"""

import dataclasses
import itertools
import json
import math
from collections.abc import Mapping
from typing import Any, NoReturn

import click

from pushsum.base.escaping import escape_controls

_JSON_MODE_KEY = "pushsum.is_json"
_MAX_LISTED_NUMBER_COUNT = 5


def _store_json_mode(context: click.Context, _parameter: click.Parameter, value: bool) -> None:
    context.meta[_JSON_MODE_KEY] = value


# Passes no argument to the command; `print_result` and `is_json_mode` read the flag.
json_option = click.option(
    "--json", is_flag=True, expose_value=False, callback=_store_json_mode, help="Print the result as one JSON object."
)


def is_json_mode() -> bool:
    return bool(click.get_current_context().meta.get(_JSON_MODE_KEY))


def print_result(result: object, text: str | None = None) -> None:
    """Print a dataclass or mapping as one line of JSON, or else as `text`, which defaults to one line per field."""
    if is_json_mode():
        click.echo(json.dumps(convert_to_json(result)))
    else:
        click.echo(format_fields(result) if text is None else escape_controls(text, keep_newlines=True))


def describe_error(error: Exception) -> dict[str, object]:
    return {"error_type": type(error).__name__, "message": str(error)}


def exit_with_error(error: Exception) -> NoReturn:
    """Print `error` on standard error, and with `--json` also on standard output, then exit with code 1."""
    if is_json_mode():
        print_result(describe_error(error))
    raise click.ClickException(str(error))


def convert_to_json(value: Any) -> Any:
    """Return `value` as plain JSON types. Non-finite numbers become None, and paths and times become strings."""
    if dataclasses.is_dataclass(value):
        value = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    elif hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, Mapping):
        return {str(key): convert_to_json(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [convert_to_json(item) for item in value]
    if isinstance(value, float):
        return value if math.isfinite(value) else None
    return value if value is None or isinstance(value, int | str) else str(value)


def format_fields(result: object) -> str:
    """Return a dataclass or mapping as aligned `name  value` lines, with nested mappings indented."""
    rows = [(escape_controls(name), escape_controls(text)) for name, text in _list_rows(convert_to_json(result), "")]
    width = max((len(name) for name, _ in rows), default=0)
    return "\n".join(f"{name:<{width}}  {text}".rstrip() for name, text in rows)


def _list_rows(fields: dict[str, Any], indent: str) -> list[tuple[str, str]]:
    rows = []
    for name, value in fields.items():
        if isinstance(value, dict):
            rows += [(indent + name, ""), *_list_rows(value, indent + "  ")]
        else:
            items = (value or [None]) if isinstance(value, list) else [value]
            if len(items) > 1 and all(isinstance(item, int | float) for item in items):
                omission = f" ... ({len(items)} values)" if len(items) > _MAX_LISTED_NUMBER_COUNT else ""
                # An integer may be a seed or an index, so it keeps every digit.
                texts = (format(item, "d" if isinstance(item, int) else "g") for item in items)
                items = [" ".join(itertools.islice(texts, _MAX_LISTED_NUMBER_COUNT)) + omission]
            rows += [("" if index else indent + name, _format_value(item)) for index, item in enumerate(items)]
    return rows


def _format_value(value: Any) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, float):
        return f"{value:.10g}"
    return "-" if value is None else str(value)
