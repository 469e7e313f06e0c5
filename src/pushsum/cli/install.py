"""`pushsum install`."""

from pathlib import Path

import click

from pushsum.base.private_files import read_small_file
from pushsum.base.toml_files import MAX_FILE_SIZE_BYTES
from pushsum.cli.options import PATH_TYPE
from pushsum.cli.output import json_option, print_result
from pushsum.identity.installation import install_certificate


@click.command()
@click.argument("certificate_path", metavar="NAME.certificate", type=PATH_TYPE)
@click.option("--key", "key_path", type=PATH_TYPE, help="The key that made the request.  [default: NAME.key]")
@click.option("--output", "-o", "output_path", type=PATH_TYPE, help="The file to write.  [default: NAME.credentials]")
@json_option
def command(certificate_path: Path, key_path: Path | None, output_path: Path | None) -> None:
    """On a device, combine its key with the authority's certificate file into credentials.

    The device's old credentials are replaced if they are at the output path.
    """
    certificate = read_small_file(certificate_path, MAX_FILE_SIZE_BYTES)
    output_path = output_path or certificate_path.with_suffix(".credentials")
    identity = install_certificate(certificate, key_path or certificate_path.with_suffix(".key"), output_path)
    print_result(
        {"name": identity.name, "path": output_path, "expires_at": identity.expires_at, "limits": identity.limits},
        f"Wrote {output_path} for {identity.name}, valid until {identity.expires_at:%F}.",
    )
