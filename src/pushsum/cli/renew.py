"""`pushsum renew`."""

from pushsum.cli.issuing import create_issuing_command

command = create_issuing_command(
    """Write a new key and certificate, with the last signed settings, for each enrolled device NAME.

    The device's old file is replaced if it is at the output path. Copies of it stay valid until they expire.
    """,
    is_renewal=True,
)
