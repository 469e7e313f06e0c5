"""`pushsum renew`."""

from pushsum.cli.issuing import create_issuing_command

command = create_issuing_command(
    """Write a new key and certificate, with the last signed settings, for each enrolled device NAME.

    The device's old file is replaced if it is at the output path. Copies of it stay valid until they expire.
    --max-weight and --steps-only replace all limits of the device, which otherwise keeps them.
    """,
    is_renewal=True,
)
