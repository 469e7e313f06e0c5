"""A peer's signed documents: those in its credentials, and newer ones, each in a file of its data directory."""

import logging
import os
from pathlib import Path

from pushsum.base.documents import MAX_DOCUMENT_SIZE_BYTES, DocumentKind, SignedDocument, parse_document
from pushsum.base.private_files import read_small_file, write_private_file
from pushsum.errors import CredentialsError, InvalidInputError, StorageError
from pushsum.fleet.signed_settings import SignedSettings, decode_settings
from pushsum.identity.credentials import Credentials, Identity, check_validity_period
from pushsum.ledger.generations import decode_generation

_logger = logging.getLogger(__name__)


class DocumentStore:
    """The newest verified document of each kind. Without a `directory`, as in a client, nothing is saved.

    A saved document that cannot be verified is an error, since ignoring it could admit revoked devices.
    One thread at a time may install, while any thread reads.
    """

    def __init__(self, credentials: Credentials, directory: Path | None = None) -> None:
        self._credentials = credentials
        self._directory = directory and directory.absolute()
        documents = [each for each in (credentials.revocation_list, credentials.signed_settings) if each]
        if directory is not None:
            for document in documents:
                if document.number:
                    self.verify_document(document)
            paths = {kind: directory / kind.file_name for kind in DocumentKind}
            documents += [self._load_document(kind, path) for kind, path in paths.items() if os.path.lexists(path)]
        self.newest = {each.kind: each for each in sorted(documents, key=lambda each: each.number)}
        self._unsaved_kinds: set[DocumentKind] = set()
        if reason := self.describe_revocation(credentials.identity):
            raise CredentialsError(reason)

    def get_number(self, kind: DocumentKind) -> int:
        """Return the number of the newest document of `kind`, or 0."""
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
            _logger.info("installed %s %d", kind.label, number, extra={f"{kind.name.lower()}_number": number})
        self.save_documents()

    def install_received(self, kind: DocumentKind, data: bytes) -> None:
        """Install the document of `kind` in `data`. One that is not newer is ignored, and costs no verification."""
        if (document := parse_document(kind, data)).number > self.get_number(kind):
            self.install_document(document)

    def save_documents(self) -> None:
        """Save the documents that are in use but not yet saved, or raise StorageError."""
        for kind in sorted(self._unsaved_kinds):
            self._save_document(self.newest[kind])
            self._unsaved_kinds.remove(kind)

    def get_settings(self) -> SignedSettings:
        document = self.newest.get(DocumentKind.SETTINGS)
        return decode_settings(document) if document else SignedSettings(0, self._credentials.settings)

    def describe_credentials_error(self) -> str | None:
        """Return why this peer's own certificate is revoked or outside its validity period, or None."""
        try:
            check_validity_period(self._credentials.identity, self._credentials.path)
        except CredentialsError as error:
            return str(error)
        return self.describe_revocation(self._credentials.identity)

    def describe_revocation(self, remote_identity: Identity) -> str | None:
        """Return why a connection with `remote_identity` is forbidden, or None if it is allowed."""
        serial_numbers = self.newest[DocumentKind.REVOCATION_LIST].serial_numbers
        if self._credentials.identity.serial_number in serial_numbers:
            return f"this peer's certificate ({self._credentials.name}) is revoked"
        if remote_identity.serial_number in serial_numbers:
            return f"the remote peer's certificate ({remote_identity.name}) is revoked"
        return None

    def verify_document(self, document: SignedDocument) -> None:
        """Raise CredentialsError unless the authority signed `document`, or StorageError if that cannot be checked."""
        try:
            self._credentials.verify_document(document, self._directory)
        except OSError as error:
            raise StorageError(f"cannot verify {document.kind.label} {document.number}: {error}") from error
        if document.kind is DocumentKind.SETTINGS:
            decode_settings(document)
        elif document.kind is DocumentKind.GENERATION:
            decode_generation(document.number, document.content)

    def _save_document(self, document: SignedDocument) -> None:
        try:
            if self._directory is not None:
                write_private_file(self._directory / document.kind.file_name, [document.data], overwrite=True)
        except InvalidInputError as error:
            raise StorageError(
                f"{document.kind.label} {document.number} is in use but not yet saved: {error}"
            ) from error

    def _load_document(self, kind: DocumentKind, path: Path) -> SignedDocument:
        try:
            document = parse_document(kind, read_small_file(path, MAX_DOCUMENT_SIZE_BYTES))
            self.verify_document(document)
        except InvalidInputError as error:
            raise CredentialsError(
                f"{path} is damaged, or its directory belongs to another swarm; "
                f"replace a damaged file with the authority's {kind.file_name}: {error}"
            ) from error
        return document
