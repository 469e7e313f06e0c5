"""`pushsum status`."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import click
from rich.columns import Columns
from rich.live import Live
from rich.text import Text

from pushsum.cli.options import socket_argument
from pushsum.cli.output import convert_to_json, describe_error, format_fields, is_json_mode, json_option, print_result
from pushsum.errors import InvalidInputError, PeerUnavailableError
from pushsum.peer.client import Client

_MAX_INTERVAL_S = 86400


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
                    # Counters go in a second column, or the display would be taller than a terminal.
                    counters = fields.pop("counters", {})
                    columns = [Text(format_fields(fields)), Text(format_fields(counters))]
                    live.update(Columns(columns, padding=(0, 4)), refresh=True)


def _poll_status(client: Client, interval_s: float) -> Iterator[dict[str, object]]:
    while True:
        try:
            yield convert_to_json(client.get_status())
        except PeerUnavailableError as error:
            yield describe_error(error)
        time.sleep(interval_s)
