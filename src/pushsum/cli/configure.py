"""`pushsum configure`."""

from pathlib import Path

import click

from pushsum.base.documents import DocumentKind
from pushsum.base.private_files import write_private_file
from pushsum.cli.documents import deliver_document, number_option, socket_option
from pushsum.cli.options import swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.errors import InvalidInputError
from pushsum.identity.authority import SETTINGS_FILE_NAME, open_authority


@click.command()
@swarm_directory_argument
@socket_option
@number_option
@json_option
def command(swarm_directory: Path, socket_path: Path | None, number: int | None) -> None:
    """Sign the edited swarm.toml of SWARM_DIRECTORY, with its [app] table. Repeating the command is harmless.

    Running peers apply the settings once any one of them has the signed file, which peers pass to each other.
    """
    with open_authority(swarm_directory) as authority:
        path = swarm_directory / DocumentKind.SETTINGS.file_name
        previous_data = path.read_bytes() if path.exists() else None
        document = authority.sign_settings(number)
        try:
            next_step = deliver_document(
                document, socket_path, lambda client: client.install_settings(document.data), path, "settings"
            )
        except InvalidInputError:
            # The next credentials would spread the refused version.
            if previous_data is not None:
                write_private_file(path, [previous_data], overwrite=True)
            raise
    print_result(
        {"path": path, "number": document.number, "is_installed": bool(socket_path)},
        f"Signed {swarm_directory / SETTINGS_FILE_NAME} as version {document.number} in {path}.\n{next_step}",
    )
