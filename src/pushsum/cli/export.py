"""`pushsum export`."""

import mmap
from pathlib import Path

import click

from pushsum.cli.options import PATH_TYPE, socket_argument
from pushsum.cli.output import json_option, print_result
from pushsum.errors import InvalidInputError
from pushsum.peer.api_formats import build_estimate_metadata
from pushsum.peer.client import Client
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.tensors.safetensors_io import decode_safetensors, write_safetensors

# transformers 4 and accelerate refuse a file that has metadata but no format.
_DEFAULT_METADATA = {"format": "pt"}


@click.command()
@socket_argument
@click.argument("output_path", metavar="OUTPUT", type=PATH_TYPE)
@click.option("--wait", is_flag=True, help="Wait until the estimate is current.")
@click.option("--timeout-s", default=DEFAULT_TIMEOUT_S, help="The limit for --wait.")
@click.option("--overwrite", is_flag=True, help="Replace OUTPUT atomically if it exists.")
@click.option("--metadata-from", type=PATH_TYPE, help="A safetensors file whose metadata OUTPUT keeps.")
@json_option
def command(
    socket_path: Path, output_path: Path, wait: bool, timeout_s: float, overwrite: bool, metadata_from: Path | None
) -> None:
    """Write the estimate of the peer on SOCKET to the safetensors file OUTPUT."""
    if output_path.exists() and not overwrite:
        raise InvalidInputError(f"{output_path} already exists; pass --overwrite to replace it")
    metadata = _DEFAULT_METADATA | (_read_metadata(metadata_from) if metadata_from else {})
    client = Client(socket_path)
    estimate = client.wait_for_estimate(timeout_s=timeout_s) if wait else client.get_estimate()
    write_safetensors(output_path, estimate.tensors, metadata | build_estimate_metadata(estimate))
    print_result({"path": output_path, "round_index": estimate.round_index, "is_current": estimate.is_current})


def _read_metadata(path: Path) -> dict[str, str]:
    try:
        with path.open("rb") as file:
            # Mapped, so that only the header is read.
            return decode_safetensors(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)))[1]
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read --metadata-from {path}: {error}") from error
