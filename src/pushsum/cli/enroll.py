"""`pushsum enroll`."""

from pushsum.cli.issuing import create_issuing_command

command = create_issuing_command(
    """Write one credentials file for each new device NAME.

    The file holds the device's private key and the swarm's settings, and is all that the device needs.
    """,
    is_renewal=False,
)
