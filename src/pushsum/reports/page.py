"""Writes tables, plots and an event log as one HTML file with no scripts and no external resources."""

import base64
import os
from collections.abc import Mapping, Sequence
from pathlib import Path

import jinja2

from pushsum.base.private_files import remove_abandoned_writes, write_private_file, write_public_file
from pushsum.errors import InvalidInputError

MAX_LISTED_EVENTS = 2000


def write_page(
    path: str | os.PathLike[str],
    title: str,
    summary: Mapping[str, object],
    plots: Mapping[str, str],
    events: Sequence[tuple[float, str]] = (),
    *,
    is_live: bool = False,
) -> None:
    """Write the SVG `plots` by title. Scalars of `summary` form the first table, and each mapping or list a section.

    A page that `is_live` reloads itself, and is owner-only.
    """
    environment = jinja2.Environment(loader=jinja2.PackageLoader(__package__), autoescape=True, trim_blocks=True)
    environment.filters["format_value"] = format_value
    sections = {key: value for key, value in summary.items() if isinstance(value, Mapping | list | tuple)}
    page = environment.get_template("report.html").render(
        title=title,
        is_live=is_live,
        scalars={key: value for key, value in summary.items() if key not in sections},
        sections=sections,
        plots={name: base64.b64encode(svg.encode()).decode() for name, svg in plots.items()},
        events=sorted(events)[:MAX_LISTED_EVENTS],
        event_count=len(events),
    )
    if is_live:
        remove_abandoned_writes(Path(path))
        write_private_file(Path(path), [page.encode(errors="backslashreplace")], overwrite=True)
        return
    try:
        write_public_file(Path(path), page.encode())
    except OSError as error:
        raise InvalidInputError(f"cannot write the report to {path}: {error.strerror}") from error


def format_value(value: object) -> str:
    """Format a summary value for display."""
    if value is None:
        return "none"
    if isinstance(value, Mapping):
        return "; ".join(f"{str(key).replace('_', ' ')} {format_value(item)}" for key, item in value.items())
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, int):
        return f"{value:,}"
    return f"{value:.6g}" if isinstance(value, float) else str(value)
