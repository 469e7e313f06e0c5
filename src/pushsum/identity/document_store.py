"""A peer's signed documents: those in its credentials, and newer ones, each in a file of its data directory."""

import contextlib
import fnmatch
import logging
import os
import time
from collections.abc import Iterable
from pathlib import Path

from pushsum.base.documents import (
    OTHER_LIST_PATTERN,
    DocumentKind,
    SignedDocument,
    compute_name_serial_number,
    parse_document,
)
from pushsum.base.private_files import read_small_file, write_private_file
from pushsum.codec.generations import decode_generation
from pushsum.errors import CredentialsError, InvalidInputError, StorageError
from pushsum.fleet.signed_settings import SignedSettings, decode_settings
from pushsum.identity.credentials import Credentials, Identity, check_validity_period

_EARLIER_GENERATION_PATTERN = "generation-*.signed"
# If the newest generation's model is lost, a peer that is behind needs the document of the one that the swarm is in.
_KEPT_GENERATION_COUNT = 4
# A signing time that is further ahead of this peer's clock is wrong, and says nothing about the order of documents.
_MAX_CLOCK_SKEW_S = 3600
# A refused handshake carries no acknowledgment, so a revoked peer repeats the delivery of the operator's list.
_OWN_REVOCATION_DELIVERY_COUNT = 8

_logger = logging.getLogger(__name__)


class DocumentStore:
    """The newest verified document of each kind, recent generations, and each list that revokes a further device.

    Without a `directory`, as in a client, nothing is saved.
    A saved document that cannot be verified is an error, since ignoring it could admit revoked devices.
    One thread at a time may install, while any thread reads.
    """

    def __init__(self, credentials: Credentials, directory: Path | None = None) -> None:
        self._credentials = credentials
        self._directory = directory and directory.absolute()
        # How many more handshakes with unrevoked peers deliver the operator's list that revokes this peer.
        self.remaining_delivery_count = 0
        documents = [each for each in (credentials.revocation_list, credentials.signed_settings) if each]
        # By file name, what `directory` holds.
        self._saved: dict[str, SignedDocument] = {}
        if directory is not None:
            for document in documents:
                if document.number:
                    self.verify_document(document)
            kinds = {directory / kind.file_name: kind for kind in DocumentKind}
            kinds |= dict.fromkeys(directory.glob(OTHER_LIST_PATTERN), DocumentKind.REVOCATION_LIST)
            kinds |= dict.fromkeys(directory.glob(_EARLIER_GENERATION_PATTERN), DocumentKind.GENERATION)
            self._saved = {
                path.name: self.load_document(kind, path) for path, kind in kinds.items() if os.path.lexists(path)
            }
        self._use_documents([*documents, *self._saved.values()])
        if reason := self.describe_revocation(credentials.identity):
            raise CredentialsError(reason)

    def list_documents(self) -> list[SignedDocument]:
        """Return the documents in use. The newest of each kind comes first."""
        return self._documents

    def get_number(self, kind: DocumentKind) -> int:
        """Return the number of the newest document of `kind`, or 0."""
        return self.newest[kind].number if kind in self.newest else 0

    def check_document(self, document: SignedDocument) -> None:
        """Raise unless the operator's `document` is signed, and either takes effect or has been replaced."""
        self.verify_document(document)
        if self._is_new(document) and (reason := self.describe_credentials_error()):
            raise CredentialsError(f"give {document.kind.label} {document.number} to another peer: {reason}")
        newest = self.newest.get(document.kind)
        if newest is None or document.kind is DocumentKind.REVOCATION_LIST or document.number > newest.number:
            return
        if (document.number == newest.number and document != newest) or _is_signed_later(document, newest):
            raise _create_conflict_error(document, newest)

    def install_document(self, document: SignedDocument) -> None:
        """Use `document` if it is signed and newer, and save it. It applies even if the save fails."""
        self.check_document(document)
        if self._is_new(document):
            self.remaining_delivery_count = _OWN_REVOCATION_DELIVERY_COUNT * _is_revoked_by(
                self._credentials.identity, document
            )
            self._add_document(document)
        self.save_documents()

    def install_received(self, kind: DocumentKind, data: bytes) -> None:
        """Install the document of `kind` in `data`. One that is not newer is ignored, and costs no verification.

        Raise InvalidInputError if it and this peer's document come from different copies of the swarm directory.
        """
        if not self._is_new(document := parse_document(kind, data)):
            return
        self.verify_document(document)
        newest = None if kind is DocumentKind.REVOCATION_LIST else self.newest.get(kind)
        if newest is not None and (
            document.number == newest.number or (document.number > newest.number and _is_signed_later(newest, document))
        ):
            raise _create_conflict_error(document, newest)
        self._add_document(document)
        self.save_documents()

    def save_documents(self) -> None:
        """Save the documents in use that are not yet saved, the credentials' included, or raise StorageError."""
        if self._directory is None:
            return
        # A list that is no longer the newest gets its own file before the newest one overwrites it.
        documents = {self._get_file_name(each): each for each in reversed(self._documents) if each.number}
        for file_name, document in documents.items():
            if (saved := self._saved.get(file_name)) is None or saved.digest != document.digest:
                _save_document(self._directory / file_name, document)
                self._saved[file_name] = document
        for file_name in fnmatch.filter(self._saved.keys() - documents.keys(), _EARLIER_GENERATION_PATTERN):
            with contextlib.suppress(OSError):
                (self._directory / file_name).unlink()
            del self._saved[file_name]

    def check_settings_version(self) -> None:
        """Raise CredentialsError if the settings are older than those that the certificate was issued with."""
        version, issued_version = self.get_number(DocumentKind.SETTINGS), self._credentials.identity.settings_version
        if version < issued_version:
            raise CredentialsError(
                f"{self._credentials.path} was edited: it was issued with settings version {issued_version}, but has "
                f"version {version}; the peer takes no update until another peer has sent it the settings"
            )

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
        if self.find_revocation_list(self._credentials.identity):
            return f"this peer's certificate ({self._credentials.name}) is revoked"
        if self.find_revocation_list(remote_identity):
            return f"the remote peer's certificate ({remote_identity.name}) is revoked"
        return None

    def find_revocation_list(self, *identities: Identity) -> SignedDocument | None:
        """Return a list that revokes the certificate or the name of one of `identities`."""
        for document in self._documents:
            if document.serial_numbers and any(_is_revoked_by(each, document) for each in identities):
                return document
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

    def load_document(self, kind: DocumentKind, path: Path) -> SignedDocument:
        try:
            document = parse_document(kind, read_small_file(path, kind.max_size_bytes))
            self.verify_document(document)
        except InvalidInputError as error:
            raise CredentialsError(
                f"{path} is damaged, or its directory belongs to another swarm; "
                f"replace a damaged file with the authority's {kind.file_name}: {error}"
            ) from error
        return document

    def _get_file_name(self, document: SignedDocument) -> str:
        is_newest = document is self.newest[document.kind]
        pattern = _EARLIER_GENERATION_PATTERN if document.kind is DocumentKind.GENERATION else OTHER_LIST_PATTERN
        return document.kind.file_name if is_newest else pattern.replace("*", f"{document.digest:016x}")

    def _is_new(self, document: SignedDocument) -> bool:
        """Return whether `document` changes those in use, or is a different one with the newest one's number."""
        if document.kind is DocumentKind.GENERATION and document.number == self.get_number(document.kind):
            return all(each.digest != document.digest for each in self._documents)
        if document.kind is DocumentKind.SETTINGS and document.number == self.get_number(document.kind):
            return document != self.newest.get(document.kind)
        return any(each is document for each in _select_documents([*self._documents, document]))

    def _add_document(self, document: SignedDocument) -> None:
        self._use_documents([*self._documents, document])
        kind, number = document.kind, document.number
        _logger.info("installed %s %d", kind.label, number, extra={f"{kind.name.lower()}_number": number})

    def _use_documents(self, documents: Iterable[SignedDocument]) -> None:
        self._documents = _select_documents(documents)
        self.newest = {each.kind: each for each in reversed(self._documents)}


def _select_documents(documents: Iterable[SignedDocument]) -> list[SignedDocument]:
    """Return, newest first, those of `documents` that no newer one replaces."""
    selected: list[SignedDocument] = []
    for document in sorted(documents, key=lambda each: (each.kind, -each.number, -each.signed_at, each.digest)):
        newer = [each for each in selected if each.kind is document.kind]
        if document.kind is DocumentKind.GENERATION:
            is_replaced = len(newer) == _KEPT_GENERATION_COUNT or any(each.number == document.number for each in newer)
        else:
            is_replaced = any(each.serial_numbers >= document.serial_numbers for each in newer)
        if not is_replaced:
            selected.append(document)
    return selected


def _is_revoked_by(identity: Identity, document: SignedDocument) -> bool:
    return not document.serial_numbers.isdisjoint((identity.serial_number, compute_name_serial_number(identity.name)))


def _is_signed_later(document: SignedDocument, other: SignedDocument) -> bool:
    return other.signed_at < document.signed_at <= time.time() + _MAX_CLOCK_SKEW_S


def _create_conflict_error(document: SignedDocument, installed: SignedDocument) -> InvalidInputError:
    kind = document.kind
    return InvalidInputError(
        f"{kind.label} {document.number} conflicts with the peer's {kind.label} {installed.number}, because one was "
        f"signed in an old copy of the swarm directory; repeat `{kind.command}` with "
        f"--number {max(document.number, installed.number) + 1}"
    )


def _save_document(path: Path, document: SignedDocument) -> None:
    try:
        write_private_file(path, [document.data], overwrite=True)
    except InvalidInputError as error:
        raise StorageError(f"{document.kind.label} {document.number} is in use but not yet saved: {error}") from error
