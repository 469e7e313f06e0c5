"""`pushsum suspend`."""

from pathlib import Path

import click

from pushsum.cli.options import socket_argument
from pushsum.cli.output import json_option, print_result
from pushsum.peer.client import Client
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S


@click.command()
@socket_argument
@click.option("--timeout-s", default=DEFAULT_SUSPEND_TIMEOUT_S, help="After this, the peer keeps running.")
@json_option
def command(socket_path: Path, timeout_s: float) -> None:
    """Make the peer on SOCKET exit once its updates count on another disk. Its next start resumes."""
    Client(socket_path).suspend(timeout_s)
    print_result({"phase": "suspended"}, "The peer is suspended. `pushsum peer` on its data directory resumes it.")
