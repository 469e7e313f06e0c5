"""The rule for overwriting certificate requests and certificate files."""

import os
from pathlib import Path

from pushsum.base.private_files import read_small_file
from pushsum.base.toml_files import MAX_FILE_SIZE_BYTES
from pushsum.errors import InvalidInputError


def check_replaceable(path: Path, pem_label: str) -> None:
    """Raise `InvalidInputError` unless `path` is missing, or holds an earlier `pem_label` block and no key."""
    if os.path.lexists(path):
        data = read_small_file(path, MAX_FILE_SIZE_BYTES) if path.is_file() else b""
        if b"PRIVATE KEY-----" in data or f"-----BEGIN {pem_label}-----".encode() not in data:
            raise InvalidInputError(f"{path} already exists, and holds a key or is not a {pem_label.lower()} file")
