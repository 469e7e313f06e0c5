"""`pushsum status`."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
from rich.console import Group
from rich.live import Live
from rich.table import Table
from rich.text import Text

from pushsum.cli.options import socket_argument
from pushsum.cli.output import convert_to_json, describe_error, format_fields, is_json_mode, json_option, print_result
from pushsum.errors import InvalidInputError, PeerUnavailableError
from pushsum.peer.client import Client

_MAX_INTERVAL_S = 86400
_FIELDS_HIDDEN_IN_LIVE_VIEW = ("round_period_s", "staleness_limit_rounds", "parameter_count", "partner_joined_weights")


@click.command()
@socket_argument
@click.option("--watch", is_flag=True, help="Refresh until Ctrl-C, also across restarts of the peer.")
@click.option("--interval-s", default=1.0, help="The refresh period of --watch.")
@json_option
def command(socket_path: Path, watch: bool, interval_s: float) -> None:
    """Show the phase, weights and counters of the peer that listens on SOCKET.

    With --watch and --json, each refresh prints one line.
    """
    if not 0 < interval_s <= _MAX_INTERVAL_S:
        raise InvalidInputError(f"--interval-s must be positive and at most {_MAX_INTERVAL_S}, got {interval_s}")
    client = Client(socket_path)
    if not watch:
        print_result(client.get_status())
        return
    live = Live(auto_refresh=False)
    with contextlib.suppress(KeyboardInterrupt):
        if is_json_mode() or not live.console.is_terminal:
            for fields in _poll_status(client, interval_s):
                print_result(fields, format_fields(fields) + "\n")
        else:
            with live:
                for fields in _poll_status(client, interval_s):
                    live.update(build_live_view(fields), refresh=True)


def build_live_view(fields: dict[str, Any]) -> Group:
    """Lay out a status for a terminal of 80 by 24 characters, with the counters in a second column."""
    fields = {name: value for name, value in fields.items() if name not in _FIELDS_HIDDEN_IN_LIVE_VIEW}
    if "counters" not in fields:
        return Group(Text(format_fields(fields)))
    counters = fields.pop("counters")
    # A refusal is wider than a column, and comes first so that a long list of counters cannot push it off the screen.
    refusal = fields.pop("last_refusal")
    header = [Text(format_fields({"last_refusal": refusal}))] if refusal else []
    grid = Table.grid(padding=(0, 2))
    grid.add_row(Text(format_fields(fields)), Text(format_fields(counters)))
    return Group(*header, grid)


def _poll_status(client: Client, interval_s: float) -> Iterator[dict[str, object]]:
    while True:
        try:
            yield convert_to_json(client.get_status())
        except PeerUnavailableError as error:
            yield describe_error(error)
        time.sleep(interval_s)
