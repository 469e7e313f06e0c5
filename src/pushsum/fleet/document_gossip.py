"""Spreads signed documents from peer to peer, below the averaging protocol, so also between peers that cannot mix.

A peer announces the numbers of its documents on every new connection, and on all open ones when one changes. The other
end requests each document whose number is higher than its own, and installs it only if the authority signed it.
"""

import abc
import contextlib
import logging
from collections.abc import Callable, Iterable

from pushsum.base.arrays import Buffer
from pushsum.base.documents import DOCUMENT_ID, MAX_DOCUMENT_SIZE_BYTES, DocumentKind, SignedDocument, parse_document
from pushsum.errors import InvalidInputError, ProtocolError, StorageError

# No protocol message starts with these bytes: they would declare a header of 4 GiB.
_PREFIX = b"\xff\xff\xff\xffDOC"
_ANNOUNCEMENT, _REQUEST, _DOCUMENT = (_PREFIX + frame_type for frame_type in (b"A", b"R", b"D"))
MAX_DOCUMENT_FRAME_SIZE_BYTES = len(_DOCUMENT) + 1 + MAX_DOCUMENT_SIZE_BYTES
_MAX_ANNOUNCEMENT_SIZE_BYTES = 16 * DOCUMENT_ID.size
Frame = list[Buffer]

logger = logging.getLogger(__name__)


def is_document_frame(frame: memoryview) -> bool:
    return frame[: len(_PREFIX)] == _PREFIX


class DocumentGossip(abc.ABC):
    """The newest document of each kind that one peer knows. A subclass performs the I/O."""

    def __init__(self, documents: Iterable[SignedDocument]) -> None:
        self.newest = {each.kind: each for each in sorted(documents, key=lambda each: each.number)}
        # Each is called after `newest` has changed.
        self.listeners: list[Callable[[], object]] = []
        self._unsaved_kinds: set[DocumentKind] = set()

    @abc.abstractmethod
    def verify_document(self, document: SignedDocument) -> None:
        """Raise CredentialsError unless the authority signed `document`, or StorageError if that cannot be checked."""

    @abc.abstractmethod
    def save_document(self, document: SignedDocument) -> None:
        """Save `document` durably, or raise StorageError."""

    def get_number(self, kind: DocumentKind) -> int:
        return self.newest[kind].number if kind in self.newest else 0

    def install_document(self, document: SignedDocument) -> None:
        """Use `document` if it is signed and newer, and save it. It applies even if the save fails."""
        self.verify_document(document)
        kind, number = document.kind, document.number
        if number == self.get_number(kind) and document != self.newest.get(kind):
            raise InvalidInputError(
                f"the peer already has another {kind.label} {number}, so the swarm directory is an old copy"
            )
        self._unsaved_kinds.add(kind)
        if number > self.get_number(kind):
            self.newest[kind] = document
            logger.info("installed %s %d", kind.label, number, extra={f"{kind.name.lower()}_number": number})
            for listener in self.listeners:
                listener()
        self._save_documents()

    def create_announcement(self) -> list[Frame]:
        """Return one frame, or none if there is nothing to announce."""
        ids = b"".join(DOCUMENT_ID.pack(each.kind, each.number) for each in self.newest.values() if each.number)
        return [[_ANNOUNCEMENT, ids]] if ids else []

    def create_document_frame(self, kind: DocumentKind) -> Frame:
        return [_DOCUMENT, bytes([kind]), self.newest[kind].data]

    def handle_frame(self, frame: memoryview) -> list[Frame]:
        """Return the replies to a frame for which `is_document_frame` holds.

        A storage failure closes the connection, so that the announcement on the next one causes another attempt.
        """
        frame_type, body = frame[: len(_DOCUMENT)], frame[len(_DOCUMENT) :]
        if frame_type == _ANNOUNCEMENT and len(body) in range(0, _MAX_ANNOUNCEMENT_SIZE_BYTES + 1, DOCUMENT_ID.size):
            with contextlib.suppress(StorageError):
                self._save_documents()
            numbers = dict(DOCUMENT_ID.iter_unpack(body))
            return [[_REQUEST, bytes([kind])] for kind in DocumentKind if numbers.get(kind, 0) > self.get_number(kind)]
        if frame_type == _REQUEST and len(body) == 1 and body[0] in self.newest:
            return [self.create_document_frame(DocumentKind(body[0]))]
        if frame_type != _DOCUMENT or not body or body[0] >= len(DocumentKind):
            raise ProtocolError(f"malformed document frame of {len(frame)} bytes")
        try:
            document = parse_document(DocumentKind(body[0]), bytes(body[1:]))
            if document.number > self.get_number(document.kind):
                self.install_document(document)
        except (InvalidInputError, StorageError) as error:
            raise ProtocolError(str(error)) from error
        return []

    def _save_documents(self) -> None:
        for kind in sorted(self._unsaved_kinds):
            self.save_document(self.newest[kind])
            self._unsaved_kinds.remove(kind)
