"""`pushsum peers`."""

from dataclasses import dataclass, fields
from datetime import UTC, datetime
from pathlib import Path

import click

from pushsum.accounts.labels import LABELS_PER_SECOND
from pushsum.cli.options import credentials_option, require_seed_options, seeds_option
from pushsum.cli.output import json_option, print_result
from pushsum.core.audit import DeviceReport
from pushsum.peer.config import check_timeout
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.peer.remote import fetch_devices

# A label outside the years 2001 to 2286 is a join's, or comes from a wrong clock.
_MIN_TIME_S, _MAX_TIME_S = 1e9, 1e10


@dataclass(frozen=True, slots=True)
class DeviceRow:
    name: str | None
    state: str
    weight: float
    step_weight: float
    # The start, on the device's clock, of its last run with a published update or step of this generation.
    last_active: str | None
    join_id: str


_COLUMN_NAMES = [field.name for field in fields(DeviceRow)]


@click.command()
@credentials_option
@seeds_option
@click.option("--sort", "sort_column", type=click.Choice(_COLUMN_NAMES), default="name", help="The column to sort by.")
@click.option("--reverse", is_flag=True, help="Sort in descending order.")
@click.option("--timeout-s", default=DEFAULT_TIMEOUT_S, help="How long to wait for a current peer.")
@json_option
def command(
    credentials_path: Path | None, seeds: tuple[str, ...], sort_column: str, reverse: bool, timeout_s: float
) -> None:
    """List every device that has joined, online or not, as the first --seed that is current knows it.

    The state is member, trainer (it has saved a step), left or revoked. last_active is the start of the device's last
    run with a published update or step.
    """
    credentials_path = require_seed_options(credentials_path, seeds)
    check_timeout("--timeout-s", timeout_s)
    devices = fetch_devices(credentials=credentials_path, seeds=seeds, timeout_s=timeout_s)
    rows = sort_rows([build_row(each) for each in devices], sort_column, is_descending=reverse)
    print_result({"devices": rows}, format_rows(rows))


def build_row(device: DeviceReport) -> DeviceRow:
    role = "trainer" if device.step_weight else "member"
    state = "revoked" if device.is_revoked else "left" if device.has_left else role
    time_s = device.label_stop / LABELS_PER_SECOND
    has_time = _MIN_TIME_S <= time_s < _MAX_TIME_S
    last_active = f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%dT%H:%M:%SZ}" if has_time else None
    return DeviceRow(device.name, state, device.weight, device.step_weight, last_active, device.join_id)


def sort_rows(rows: list[DeviceRow], column_name: str, *, is_descending: bool) -> list[DeviceRow]:
    """Sort by `column_name`, and equal values by name. Rows without a value come last in both directions."""
    rows = sorted(rows, key=lambda row: (row.name or "", row.join_id))
    known = [row for row in rows if getattr(row, column_name) is not None]
    known.sort(key=lambda row: getattr(row, column_name), reverse=is_descending)
    return known + [row for row in rows if getattr(row, column_name) is None]


def format_rows(rows: list[DeviceRow]) -> str:
    """Return a header and one line for each row. No line is wrapped or truncated, so that grep finds a whole row."""
    cells = [[name.upper() for name in _COLUMN_NAMES]]
    cells += [
        [row.name or "-", row.state, f"{row.weight:g}", f"{row.step_weight:g}", row.last_active or "-", row.join_id]
        for row in rows
    ]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in cells)
