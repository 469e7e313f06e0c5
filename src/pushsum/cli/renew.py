"""`pushsum renew`."""

from pushsum.cli.issuing import create_issuing_command
from pushsum.identity.authority import Authority

command = create_issuing_command(
    Authority.renew_devices,
    """Write a new key and certificate, with the current swarm.toml, for each enrolled device NAME.

    The device's old file is replaced if it is at the output path. Copies of it stay valid until they expire.
    """,
)
