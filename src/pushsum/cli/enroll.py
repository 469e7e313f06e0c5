"""`pushsum enroll`."""

from pushsum.cli.issuing import create_issuing_command
from pushsum.identity.authority import Authority

command = create_issuing_command(
    Authority.enroll_devices,
    """Write one credentials file for each new device NAME.

    The file holds the device's private key and the swarm's settings, and is all that the device needs.
    """,
)
