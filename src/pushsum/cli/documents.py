"""What `pushsum revoke`, `configure` and `publish` share: giving a signed document to one peer."""

from collections.abc import Callable
from pathlib import Path

import click

from pushsum.base.documents import SignedDocument
from pushsum.cli.options import PATH_TYPE
from pushsum.errors import InvalidInputError
from pushsum.peer.client import Client

socket_option = click.option("--socket", "socket_path", type=PATH_TYPE, help="Also install it on this running peer.")
number_option = click.option(
    "--number", type=int, help="Sign with this number, in a swarm directory from a backup.  [default: the next one]"
)


def deliver_document(
    document: SignedDocument,
    socket_path: Path | None,
    install: Callable[[Client], int | None],
    path: Path | None,
    route: str,
) -> str:
    """Install `document` if there is a `socket_path`, and return the operator's next step.

    `install` returns the peer's newest number, if its route reports one. `path` is the file for `route`.
    """
    if socket_path is None:
        return (
            "No peer has it yet. Repeat the command with --socket, or copy the file to any peer's machine and run:\n"
            f"  curl --unix-socket SOCKET -T {path and path.name} 'http://localhost/v1/{route}'"
        )
    # New settings end all connections for a moment.
    is_connected = Client(socket_path).get_status().connection_count > 0
    number, label = install(Client(socket_path)), document.kind.label
    if number is not None and number > document.number:
        raise InvalidInputError(
            f"the peer ignored {label} {document.number}, because it has {label} {number}; "
            f"the swarm directory is an old copy, so repeat the command with --number {number + 1}"
        )
    if not is_connected:
        return "The peer has installed it, but is dormant or has no connection. It passes it on once it connects."
    return "The peer has installed it and passes it on."
