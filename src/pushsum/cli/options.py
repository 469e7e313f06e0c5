"""Arguments and options that several commands share."""

import json
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import click

from pushsum.errors import InvalidInputError

PATH_TYPE = click.Path(path_type=Path)

swarm_directory_argument = click.argument("swarm_directory", type=PATH_TYPE)
device_names_argument = click.argument("names", nargs=-1, required=True, metavar="NAME...")
socket_argument = click.argument("socket_path", metavar="SOCKET", type=PATH_TYPE)
seeds_option = click.option(
    "--seed", "seeds", multiple=True, metavar="HOST:PORT", help="A public peer of the swarm. May be repeated."
)
credentials_option = click.option(
    "--credentials", "credentials_path", type=PATH_TYPE, help="Any enrolled device's file, for --seed."
)


def check_seed_options(credentials_path: Path | None, seeds: Sequence[str]) -> None:
    if bool(seeds) != bool(credentials_path):
        raise click.UsageError("--seed and --credentials must be used together")


def require_seed_options(credentials_path: Path | None, seeds: Sequence[str]) -> Path:
    """Return `credentials_path`, for a command that reads only a remote peer."""
    if credentials_path is None or not seeds:
        raise click.UsageError("pass --seed with --credentials")
    return credentials_path


def check_peer_source(socket_paths: Sequence[Path], credentials_path: Path | None, seeds: Sequence[str]) -> None:
    """Check the arguments of a command that reads either a local peer or a remote one."""
    check_seed_options(credentials_path, seeds)
    if len(socket_paths) + bool(seeds) != 1:
        raise click.UsageError("pass either one SOCKET, or --seed with --credentials")


def parse_assignments(assignments: Iterable[str]) -> dict[str, Any]:
    """Return the values of repeated `--set NAME=VALUE` options, each a JSON literal or else a string."""
    values: dict[str, Any] = {}
    for assignment in assignments:
        name, separator, text = assignment.partition("=")
        if not separator:
            raise InvalidInputError(f"--set expects NAME=VALUE, got {assignment!r}")
        try:
            values[name] = json.loads(text)
        except ValueError:
            # Choices such as `pairs` need no quotes.
            values[name] = text
    return values
