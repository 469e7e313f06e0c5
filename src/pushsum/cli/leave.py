"""`pushsum leave`."""

from pathlib import Path

import click

from pushsum.cli.options import socket_argument
from pushsum.cli.output import json_option, print_result
from pushsum.peer.client import Client
from pushsum.peer.interface import DEFAULT_TIMEOUT_S


@click.command()
@socket_argument
@click.option("--timeout-s", default=DEFAULT_TIMEOUT_S, help="After this, the peer keeps running.")
@json_option
def command(socket_path: Path, timeout_s: float) -> None:
    """Make the peer on SOCKET publish its updates and exit permanently. Its contribution stays in the average."""
    Client(socket_path).leave(timeout_s)
    print_result({"phase": "left"}, "The peer has left. Its data directory may be deleted.")
