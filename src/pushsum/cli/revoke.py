"""`pushsum revoke`."""

from pathlib import Path

import click

from pushsum.cli.documents import deliver_document, socket_option
from pushsum.cli.options import device_names_argument, swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.identity.authority import open_authority


@click.command()
@swarm_directory_argument
@device_names_argument
@socket_option
@json_option
def command(swarm_directory: Path, names: tuple[str, ...], socket_path: Path | None) -> None:
    """Revoke every certificate of each device NAME. Repeating the command is harmless.

    The revocation takes effect once any one peer has the signed list, which peers pass to each other.
    """
    with open_authority(swarm_directory) as authority:
        document = authority.revoke_devices(names)
    path = swarm_directory / document.kind.file_name
    next_step = deliver_document(
        document, socket_path, lambda client: client.install_revocation_list(document.data), path, "revocation-list"
    )
    print_result(
        {"names": names, "path": path, "number": document.number, "is_installed": bool(socket_path)},
        f"Revoked {', '.join(names)} in {path} (list number {document.number}).\n{next_step}",
    )
