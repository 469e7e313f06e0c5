"""`pushsum request`."""

import os
from pathlib import Path

import click

from pushsum.base.private_files import write_private_file
from pushsum.cli.options import PATH_TYPE
from pushsum.cli.output import json_option, print_result
from pushsum.cli.public_files import check_replaceable
from pushsum.errors import InvalidInputError
from pushsum.identity.certificate_requests import create_certificate_request


@click.command()
@click.argument("name")
@click.option("--key", "key_path", type=PATH_TYPE, help="The private key, created if missing.  [default: NAME.key]")
@click.option("--output", "-o", "output_path", type=PATH_TYPE, help="The request to write.  [default: NAME.csr]")
@json_option
def command(name: str, key_path: Path | None, output_path: Path | None) -> None:
    """On the device NAME, create a private key and a certificate request.

    The key stays on the device. Pass the request to `pushsum enroll --request` or `pushsum renew --request`.
    """
    key_path, output_path = key_path or Path(f"{name}.key"), output_path or Path(f"{name}.csr")
    if os.path.realpath(key_path) == os.path.realpath(output_path):
        raise InvalidInputError("--key and --output must be different files")
    check_replaceable(output_path, "CERTIFICATE REQUEST")
    write_private_file(output_path, [create_certificate_request(name, key_path)], overwrite=True)
    print_result(
        {"name": name, "key_path": key_path, "path": output_path},
        f"Wrote {output_path}. Send it to the swarm's authority, and keep {key_path} on this device.",
    )
