"""`pushsum submit`."""

from pathlib import Path

import click

from pushsum.cli.options import PATH_TYPE, socket_argument
from pushsum.cli.output import json_option, print_result
from pushsum.peer.client import Client
from pushsum.results import Estimate
from pushsum.tensors.safetensors_io import read_safetensors


@click.command()
@socket_argument
@click.argument("delta_path", metavar="DELTA", type=PATH_TYPE)
@click.option("--update-id", required=True, help="A unique name. Repeating it applies the update only once.")
@click.option("--base-round-index", type=int, help="The round_index of the export that DELTA was computed from.")
@click.option("--generation", type=int, help="The generation of that export. Required after any `pushsum publish`.")
@click.option("--as-step", is_flag=True, help="Move the estimate by the weighted mean of all training peers' steps.")
@json_option
def command(
    socket_path: Path,
    delta_path: Path,
    update_id: str,
    base_round_index: int | None,
    generation: int | None,
    as_step: bool,
) -> None:
    """Add the safetensors file DELTA to the contribution of the peer on SOCKET, and print the receipt."""
    base = None if base_round_index is None else Estimate({}, base_round_index, is_current=True)
    delta = read_safetensors(delta_path)
    print_result(
        Client(socket_path).submit_update(delta, update_id=update_id, base=base, as_step=as_step, generation=generation)
    )
