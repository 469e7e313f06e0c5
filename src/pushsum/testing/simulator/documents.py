"""Signed documents without cryptography: a digest stands for the authority's signature."""

import hashlib
from dataclasses import dataclass, field

from pushsum.base.documents import DOCUMENT_ID, DocumentKind, SignedDocument
from pushsum.errors import CredentialsError

_DIGEST_SIZE_BYTES = 32


def sign_document(kind: DocumentKind, number: int, content: bytes) -> SignedDocument:
    """Return the document of `kind` with `number` and `content`, which every `SimulatedDocuments` accepts."""
    body = DOCUMENT_ID.pack(kind, number) + content
    return SignedDocument(kind, number, content, frozenset(), body + hashlib.sha256(body).digest())


@dataclass(slots=True)
class SimulatedDocuments:
    """The `VerifiedDocuments` of one data directory. Each installation is atomic and durable."""

    newest: dict[DocumentKind, SignedDocument] = field(default_factory=dict)

    def list_documents(self) -> list[SignedDocument]:
        return list(self.newest.values())

    def install_received(self, kind: DocumentKind, data: bytes) -> None:
        """Install the document of `kind` in `data` if it is newer. Raise CredentialsError if `data` was altered."""
        _, number = DOCUMENT_ID.unpack_from(data)
        document = sign_document(kind, number, data[DOCUMENT_ID.size : -_DIGEST_SIZE_BYTES])
        if document.data != data:
            raise CredentialsError(f"{kind.label} {number} is not signed by the authority")
        if kind not in self.newest or number > self.newest[kind].number:
            self.newest[kind] = document

    def save_documents(self) -> None:
        """Do nothing, since no save fails."""
