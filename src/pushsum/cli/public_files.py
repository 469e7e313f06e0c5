"""The rules for overwriting output files, which keep a wrong path from destroying a key."""

import os
from pathlib import Path

from pushsum.base.private_files import read_small_file
from pushsum.base.toml_files import MAX_FILE_SIZE_BYTES
from pushsum.errors import InvalidInputError

_KEY_MARKER = b"PRIVATE KEY-----"


def check_holds_no_key(path: Path) -> None:
    """Raise `InvalidInputError` if `path` is a key file, a credentials file or the authority's file."""
    is_small_file = path.is_file() and path.stat().st_size <= MAX_FILE_SIZE_BYTES
    if is_small_file and _KEY_MARKER in read_small_file(path, MAX_FILE_SIZE_BYTES):
        raise InvalidInputError(f"{path} holds a private key; keys are never overwritten")


def check_replaceable(path: Path, pem_label: str) -> None:
    """Raise `InvalidInputError` unless `path` is missing, or holds an earlier `pem_label` block and no key."""
    if os.path.lexists(path):
        data = read_small_file(path, MAX_FILE_SIZE_BYTES) if path.is_file() else b""
        if _KEY_MARKER in data or f"-----BEGIN {pem_label}-----".encode() not in data:
            raise InvalidInputError(f"{path} already exists, and holds a key or is not a {pem_label.lower()} file")
