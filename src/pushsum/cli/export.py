"""`pushsum export`."""

from pathlib import Path

import click

import pushsum
from pushsum.cli.options import PATH_TYPE, check_peer_source, credentials_option, seeds_option
from pushsum.cli.output import json_option, print_result
from pushsum.cli.public_files import check_holds_no_key
from pushsum.errors import InvalidInputError
from pushsum.peer.api_formats import build_estimate_metadata
from pushsum.peer.client import Client
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.tensors.checkpoints import fill_template, read_checkpoint, read_ties
from pushsum.tensors.safetensors_io import read_metadata, write_safetensors

# transformers 4 and accelerate refuse a file that has metadata but no format.
_DEFAULT_METADATA = {"format": "pt"}


@click.command()
@click.argument("socket_paths", metavar="[SOCKET]", nargs=-1, type=PATH_TYPE)
@click.argument("output_path", metavar="OUTPUT", type=PATH_TYPE)
@credentials_option
@seeds_option
@click.option("--wait", is_flag=True, help="Wait until the estimate is current. --seed always does.")
@click.option("--timeout-s", default=DEFAULT_TIMEOUT_S, help="The limit for that wait.")
@click.option("--overwrite", is_flag=True, help="Replace OUTPUT atomically if it exists.")
@click.option("--metadata-from", type=PATH_TYPE, help="A safetensors file whose metadata OUTPUT keeps.")
@click.option(
    "--template",
    "template_path",
    type=PATH_TYPE,
    help="A checkpoint of the same module, whose names, dtypes and tensors that are not averaged OUTPUT keeps.",
)
@json_option
def command(
    socket_paths: tuple[Path, ...],
    output_path: Path,
    credentials_path: Path | None,
    seeds: tuple[str, ...],
    wait: bool,
    timeout_s: float,
    overwrite: bool,
    metadata_from: Path | None,
    template_path: Path | None,
) -> None:
    """Write a peer's estimate to the safetensors file OUTPUT.

    It reads the peer on SOCKET or, without joining the swarm, the first --seed that is current.
    """
    check_peer_source(socket_paths, credentials_path, seeds)
    if output_path.exists() and not overwrite:
        raise InvalidInputError(f"{output_path} already exists; pass --overwrite to replace it")
    check_holds_no_key(output_path)
    metadata = _DEFAULT_METADATA | (_read_metadata(metadata_from) if metadata_from else {})
    template = (read_checkpoint(template_path), read_ties(template_path)) if template_path else None
    if template is not None:
        # Without the template's record of ties, `publish` could not read OUTPUT.
        metadata |= {name: kept for name, kept in template[1].kept_names.items() if kept in template[0]}
    if credentials_path:
        # The network stack is imported only if it is needed.
        estimate = pushsum.fetch_estimate(credentials=credentials_path, seeds=seeds, timeout_s=timeout_s)
    else:
        client = Client(socket_paths[0])
        estimate = client.wait_for_estimate(timeout_s=timeout_s) if wait else client.get_estimate()
    if not estimate.is_current:
        click.echo("Warning: the estimate is not current; pass --wait to wait until it is.", err=True)
    tensors = estimate.tensors if template is None else fill_template(estimate.tensors, *template)
    write_safetensors(output_path, tensors, metadata | build_estimate_metadata(estimate))
    print_result({"path": output_path, "round_index": estimate.round_index, "is_current": estimate.is_current})


def _read_metadata(path: Path) -> dict[str, str]:
    try:
        return read_metadata(path)
    except InvalidInputError as error:
        raise InvalidInputError(f"cannot read --metadata-from {path}: {error.__cause__}") from error
