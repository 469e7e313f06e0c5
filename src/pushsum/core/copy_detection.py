"""Detects that a data directory is a copy or has been restored, before the peer uses its id.

The state names an empty blob and the identity of its file. A copy has another file under that name. Every start and
every clean stop replaces the blob, so a state file from before either names a blob that is gone. The new blob is
durable before the record that names it, and the old one is deleted after that, so no crash causes a false alarm.

Two cases look like a crash: a snapshot of the whole file system, and a restore that leaves the blob of its own run
untouched. The engine detects those once it sees its id further ahead.
"""

import random

from pushsum.core.state import DirectoryIdentity
from pushsum.core.writer import RecordWriter


def is_copied_directory(writer: RecordWriter) -> bool:
    if (saved := writer.state.identity) is None:
        return False
    identity = writer.archive.get_blob_identity(saved.blob_name)
    if identity is None or saved.file_identity is None:
        return identity != saved.file_identity
    return set(identity.split()).isdisjoint(saved.file_identity.split())


def renew_identity(writer: RecordWriter, rng: random.Random, *, is_stopped: bool = False) -> None:
    """Replace the blob, unless `writer.is_exhausted`. Such a run changes nothing that a copy could repeat."""
    if writer.is_exhausted:
        return
    name = f"identity-{rng.getrandbits(63):016x}"
    writer.archive.save_blob(name, [])
    writer.write_record(DirectoryIdentity(name, writer.archive.get_blob_identity(name), is_stopped), sync=True)
    writer.delete_unused_blobs()
