"""`pushsum publish`."""

import os
from pathlib import Path

import click

from pushsum.cli.documents import deliver_document, number_option, socket_option
from pushsum.cli.options import PATH_TYPE, swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.errors import InvalidInputError
from pushsum.fleet.generations import encode_generation_file, encode_model
from pushsum.identity.authority import open_authority
from pushsum.private_files import write_private_file
from pushsum.tensors.safetensors_io import read_safetensors


@click.command()
@swarm_directory_argument
@click.argument("model_path", metavar="MODEL", type=PATH_TYPE)
@socket_option
@click.option(
    "--output",
    "-o",
    "output_path",
    type=PATH_TYPE,
    help="The generation file to write.  [default: NUMBER.generation, or none with --socket]",
)
@click.option(
    "--allow-schema-change", is_flag=True, help="Accept other tensor names, shapes or dtypes than the swarm's."
)
@number_option
@json_option
def command(
    swarm_directory: Path,
    model_path: Path,
    socket_path: Path | None,
    output_path: Path | None,
    allow_schema_change: bool,
    number: int | None,
) -> None:
    """Sign the safetensors file MODEL as the swarm's next generation.

    Once any one peer has it, every peer takes MODEL as its estimate, keeps its weight, and drops all earlier updates.
    """
    if output_path and os.path.lexists(output_path):
        raise InvalidInputError(f"{output_path} already exists")
    content, pieces = encode_model(read_safetensors(model_path))
    with open_authority(swarm_directory) as authority:
        document = authority.sign_generation(content, number)
    data = encode_generation_file(document, pieces)
    if output_path := output_path or (None if socket_path else Path(f"{document.number}.generation")):
        write_private_file(output_path, [data])
    next_step = deliver_document(
        document,
        socket_path,
        lambda client: client.install_generation(data, allow_schema_change=allow_schema_change),
        output_path,
        "generation" + "?allow_schema_change=true" * allow_schema_change,
    )
    print_result(
        {"path": output_path, "number": document.number, "size_bytes": len(data), "is_installed": bool(socket_path)},
        f"Signed {model_path} as generation {document.number}{f' in {output_path}' * bool(output_path)}.\n{next_step}",
    )
