"""Arguments and options that several commands share."""

from pathlib import Path

import click

PATH_TYPE = click.Path(path_type=Path)

swarm_directory_argument = click.argument("swarm_directory", type=PATH_TYPE)
device_names_argument = click.argument("names", nargs=-1, required=True, metavar="NAME...")
socket_argument = click.argument("socket_path", metavar="SOCKET", type=PATH_TYPE)
seeds_option = click.option(
    "--seed", "seeds", multiple=True, metavar="HOST:PORT", help="Any peer of the swarm. May be repeated."
)
