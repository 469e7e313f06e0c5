"""The command that `pushsum enroll` and `pushsum renew` share."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path

import click

from pushsum.cli.options import PATH_TYPE, device_names_argument, swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.errors import InvalidInputError
from pushsum.identity.authority import DEFAULT_VALIDITY_DAYS, Authority, Enrollment, open_authority


def create_issuing_command(
    issue_credentials: Callable[[Authority, dict[str, Path], int], list[Enrollment]], help_text: str
) -> click.Command:
    @click.command(help=help_text)
    @swarm_directory_argument
    @device_names_argument
    @click.option("--output", "-o", "output_path", type=PATH_TYPE, help="The file to write, for a single NAME.")
    @click.option("--output-directory", type=PATH_TYPE, help="Where to write NAME.credentials.  [default: .]")
    @click.option("--validity-days", default=DEFAULT_VALIDITY_DAYS, help="Days until the certificate expires.")
    @json_option
    def command(
        swarm_directory: Path,
        names: tuple[str, ...],
        output_path: Path | None,
        output_directory: Path | None,
        validity_days: int,
    ) -> None:
        if output_path and (output_directory or len(names) > 1):
            raise InvalidInputError("--output takes a single NAME and excludes --output-directory")
        paths = {name: output_path or (output_directory or Path()) / f"{name}.credentials" for name in names}
        if len(paths) < len(names):
            raise InvalidInputError(f"NAME {Counter(names).most_common(1)[0][0]!r} is repeated")
        with open_authority(swarm_directory) as authority:
            enrollments = issue_credentials(authority, paths, validity_days)
        print_result(
            {"devices": enrollments},
            "\n".join(f"Wrote {item.path} for {item.name}, valid until {item.expires_at:%F}." for item in enrollments),
        )

    return command
