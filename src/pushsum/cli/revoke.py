"""`pushsum revoke`."""

from pathlib import Path

import click

from pushsum.cli.options import PATH_TYPE, device_names_argument, swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.identity.authority import open_authority
from pushsum.identity.revocations import REVOCATION_FILE_NAME
from pushsum.peer.client import Client


@click.command()
@swarm_directory_argument
@device_names_argument
@click.option("--socket", "socket_path", type=PATH_TYPE, help="Also install the list on this running peer.")
@json_option
def command(swarm_directory: Path, names: tuple[str, ...], socket_path: Path | None) -> None:
    """Revoke every certificate of each device NAME. Repeating the command is harmless.

    The revocation takes effect once any one peer has the signed list, which peers pass to each other.
    """
    with open_authority(swarm_directory) as authority:
        revocation_list = authority.revoke_devices(names)
    path = swarm_directory / REVOCATION_FILE_NAME
    if socket_path:
        Client(socket_path).install_revocation_list(revocation_list.data)
        next_step = "The peer has installed it and passes it on."
    else:
        next_step = (
            "No peer has it yet. Repeat the command with --socket, or copy the file to any peer's machine and run:\n"
            f"  curl --unix-socket SOCKET -T {path.name} http://localhost/v1/revocation-list"
        )
    print_result(
        {"names": names, "path": path, "number": revocation_list.number, "is_installed": bool(socket_path)},
        f"Revoked {', '.join(names)} in {path} (list number {revocation_list.number}).\n{next_step}",
    )
