"""`pushsum publish`."""

import os
from pathlib import Path

import click

from pushsum.base.arrays import Tensors
from pushsum.base.private_files import write_private_file
from pushsum.cli.documents import deliver_document, number_option, socket_option
from pushsum.cli.options import PATH_TYPE, swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.codec.generations import encode_generation_file, encode_model
from pushsum.errors import InvalidInputError
from pushsum.identity.authority import open_authority
from pushsum.peer.client import Client
from pushsum.tensors.checkpoints import extract_model, match_names, read_checkpoint, read_ties
from pushsum.tensors.safetensors_io import read_safetensors
from pushsum.tensors.schema import format_names
from pushsum.training.selection import matches_pattern
from pushsum.wire.versions import PROTOCOL_VERSION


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
    "--schema-from", "schema_path", type=PATH_TYPE, help="Any export of the swarm, to convert MODEL without --socket."
)
@click.option(
    "--allow-schema-change", is_flag=True, help="Publish MODEL unconverted, even with other names, shapes or dtypes."
)
@click.option(
    "--omit",
    "omit_patterns",
    metavar="PATTERN",
    multiple=True,
    help="Tensors of MODEL that the swarm does not average, such as frozen layers: a name, a submodule or a wildcard.",
)
@number_option
@json_option
def command(
    swarm_directory: Path,
    model_path: Path,
    socket_path: Path | None,
    output_path: Path | None,
    schema_path: Path | None,
    allow_schema_change: bool,
    omit_patterns: tuple[str, ...],
    number: int | None,
) -> None:
    """Sign MODEL, a safetensors file or a directory of them, as the swarm's next generation.

    Once any one peer has it, every peer takes MODEL as its estimate, keeps its weight, and drops all earlier updates.
    With --socket or --schema-from, MODEL may be a framework's checkpoint, of which the swarm's tensors are taken.
    """
    if output_path and os.path.lexists(output_path):
        raise InvalidInputError(f"{output_path} already exists")
    model = checkpoint = read_checkpoint(model_path)
    names = {name: name for name in checkpoint}
    if (swarm_model := _read_swarm_model(schema_path, socket_path, allow_schema_change)) is not None:
        try:
            names = match_names(swarm_model, checkpoint, read_ties(model_path))
            model = extract_model(swarm_model, checkpoint, names)
        except InvalidInputError as error:
            raise InvalidInputError(f"{model_path}: {error}; pass --allow-schema-change if that is intended") from error
    elif omit_patterns:
        raise click.UsageError("--omit needs --socket or --schema-from, and no --allow-schema-change")
    omitted_names = sorted(checkpoint.keys() - names.values())
    _check_omitted_tensors(model_path, {name: checkpoint[name] for name in omitted_names}, omit_patterns)
    content, pieces = encode_model(model)
    split_number = _read_generation_if_split(socket_path)
    with open_authority(swarm_directory) as authority:
        # A second number would reset the side with the first one again, as soon as one peer changes sides.
        last_number = authority.find_generation_number(content)
        is_repeated = number is None and split_number is not None and (last_number or 0) > split_number
        document = authority.sign_generation(content, last_number if is_repeated else number)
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
    source_names = {name: source for name, source in names.items() if name != source}
    lines = [f"Signed {model_path} as generation {document.number}{f' in {output_path}' * bool(output_path)}."]
    if is_repeated:
        lines.append(
            "The fleet is split, and this side lacked that generation of the same model, so no new one is signed."
        )
    elif split_number is not None:
        lines.append("The fleet is split, so repeat this release's command with a --socket of the other side.")
    if source_names:
        lines.append(f"Renamed {format_names(f'{source} -> {name}' for name, source in source_names.items())}.")
    if omitted_names:
        lines.append(f"Omitted {format_names(omitted_names)}, which the swarm does not average.")
    result = {
        "path": output_path,
        "number": document.number,
        "size_bytes": len(data),
        "is_installed": bool(socket_path),
    }
    print_result(
        result | {"source_names": source_names, "omitted_names": omitted_names}, "\n".join([*lines, next_step])
    )


def _read_generation_if_split(socket_path: Path | None) -> int | None:
    """Return the generation of the peer at `socket_path`, if that runs or has recently met another protocol version."""
    if socket_path is None:
        return None
    status = Client(socket_path).get_status()
    is_split = status.protocol_version != PROTOCOL_VERSION or status.incompatible_version is not None
    return status.generation if is_split else None


def _check_omitted_tensors(model_path: Path, omitted: Tensors, omit_patterns: tuple[str, ...]) -> None:
    """Raise InvalidInputError unless `omit_patterns` match every floating-point tensor in `omitted`.

    A swarm's schema does not list its frozen tensors, so only the operator can tell them from an added layer.
    """
    for pattern in omit_patterns:
        if pattern != "*" and not any(matches_pattern(name, pattern) for name in omitted):
            raise InvalidInputError(
                f"--omit {pattern!r} matches no tensor of {model_path} that the swarm does not average"
            )
    if unexpected_names := [
        name
        for name, values in omitted.items()
        if values.dtype.kind not in "biu" and not any(matches_pattern(name, pattern) for pattern in omit_patterns)
    ]:
        raise InvalidInputError(
            f"{model_path} has tensors that the swarm does not average: {format_names(unexpected_names)}; "
            "pass --omit PATTERN if they are frozen, tied or personal, or --allow-schema-change to add them"
        )


def _read_swarm_model(schema_path: Path | None, socket_path: Path | None, allow_schema_change: bool) -> Tensors | None:
    """Return tensors with the schema that the generation must have, or None if MODEL defines the schema."""
    if schema_path and allow_schema_change:
        raise click.UsageError("pass only one of --schema-from and --allow-schema-change")
    if schema_path:
        return read_safetensors(schema_path)
    return Client(socket_path).get_estimate().tensors if socket_path and not allow_schema_change else None
