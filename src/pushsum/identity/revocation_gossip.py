"""Enforces the swarm's revocation list, and spreads it from peer to peer below the averaging protocol.

A peer that has a non-empty list announces its number on every new connection, and on all open ones when it changes.
The other end requests the list if the number is higher than its own, and installs it only if the authority signed it.
A swarm that has revoked nothing sends nothing.
"""

import contextlib
import logging
import os
import struct
from collections.abc import Callable
from pathlib import Path

from pushsum.arrays import Buffer
from pushsum.errors import CredentialsError, InvalidInputError, ProtocolError, StorageError
from pushsum.identity.credentials import Credentials, Identity
from pushsum.identity.revocations import MAX_REVOCATION_LIST_SIZE_BYTES, REVOCATION_FILE_NAME
from pushsum.private_files import read_small_file, write_private_file

# No protocol message starts with these bytes: they would declare a header of 4 GiB.
_PREFIX = b"\xff\xff\xff\xffCRL"
_ANNOUNCEMENT, _REQUEST, _LIST = (_PREFIX + kind for kind in (b"A", b"R", b"L"))
_NUMBER = struct.Struct("<Q")
MAX_REVOCATION_FRAME_SIZE_BYTES = len(_LIST) + MAX_REVOCATION_LIST_SIZE_BYTES

logger = logging.getLogger(__name__)


def is_revocation_frame(frame: memoryview) -> bool:
    return frame[: len(_PREFIX)] == _PREFIX


class RevocationGossip:
    """The newest list that one peer knows. It is saved at `path`, if there is one.

    A saved list that cannot be verified is an error, since ignoring it would admit the devices that it revokes.
    """

    def __init__(self, credentials: Credentials, path: Path | None = None) -> None:
        self.revocation_list = credentials.revocation_list
        self.on_change: Callable[[], None] = lambda: None
        self._credentials = credentials
        self._path = path and path.absolute()
        self._needs_save = False
        if path and os.path.lexists(path):
            self._load_list(path)
        if reason := self.describe_revocation(credentials.identity):
            raise CredentialsError(reason)

    def describe_revocation(self, remote_identity: Identity) -> str | None:
        """Return why a connection with `remote_identity` is forbidden, or None if it is allowed."""
        if self._credentials.identity.serial_number in self.revocation_list.serial_numbers:
            return f"this peer's certificate ({self._credentials.name}) is revoked"
        if remote_identity.serial_number in self.revocation_list.serial_numbers:
            return f"the remote peer's certificate ({remote_identity.name}) is revoked"
        return None

    def install_list(self, data: bytes) -> None:
        """Use the signed list in `data` if it is newer, and save it. It applies even if the save fails."""
        try:
            candidate = self._credentials.verify_revocation_list(data, self._path and self._path.parent)
        except OSError as error:
            raise StorageError(f"cannot verify the revocation list: {error}") from error
        self._needs_save = True
        if candidate.number > self.revocation_list.number:
            self.revocation_list = candidate
            logger.info(
                "installed revocation list %d", candidate.number, extra={"revocation_list_number": candidate.number}
            )
            self.on_change()
        self._save_list()

    def create_announcement(self) -> list[Buffer] | None:
        return [_ANNOUNCEMENT, _NUMBER.pack(self.revocation_list.number)] if self.revocation_list.number else None

    def create_list_frame(self) -> list[Buffer]:
        return [_LIST, self.revocation_list.data]

    def handle_frame(self, frame: memoryview) -> list[Buffer] | None:
        """Return the reply to a frame for which `is_revocation_frame` holds, if it needs one.

        A storage failure closes the connection, so that the announcement on the next one causes another attempt.
        """
        kind, content = frame[: len(_LIST)], frame[len(_LIST) :]
        if kind == _ANNOUNCEMENT and len(content) == _NUMBER.size:
            with contextlib.suppress(StorageError):
                self._save_list()
            return [_REQUEST] if _NUMBER.unpack(content)[0] > self.revocation_list.number else None
        if kind == _REQUEST:
            return self.create_list_frame()
        if kind != _LIST:
            raise ProtocolError(f"malformed revocation frame of {len(frame)} bytes")
        try:
            if content != self.revocation_list.data:
                self.install_list(bytes(content))
        except (CredentialsError, StorageError) as error:
            raise ProtocolError(str(error)) from error
        return None

    def _load_list(self, path: Path) -> None:
        try:
            data = read_small_file(path, MAX_REVOCATION_LIST_SIZE_BYTES)
            saved_list = self._credentials.verify_revocation_list(data, path.parent)
        except OSError as error:
            raise StorageError(f"cannot verify {path}: {error}") from error
        except InvalidInputError as error:
            raise CredentialsError(
                f"{path} is damaged, or its directory belongs to another swarm; "
                f"replace a damaged file with the authority's {REVOCATION_FILE_NAME}: {error}"
            ) from error
        self.revocation_list = max(self.revocation_list, saved_list, key=lambda candidate: candidate.number)

    def _save_list(self) -> None:
        if self._path and self._needs_save:
            try:
                write_private_file(self._path, [self.revocation_list.data], overwrite=True)
            except InvalidInputError as error:
                raise StorageError(f"the revocation list is enforced but not yet saved: {error}") from error
            self._needs_save = False
