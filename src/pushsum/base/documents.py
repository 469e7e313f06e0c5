"""Signed documents: the revocation list, the settings, and the description of a model generation.

Each is an X.509 CRL, whose signature the ssl module can check on a phone that has no `cryptography`. The revocation
list is a standard one. The others have their kind, number and content in a private extension, and no CRL number, so
that version 0.1 cannot mistake them for a revocation list.

The ssl module exposes no field of a CRL, so this module reads the DER encoding. Parsing proves nothing about the
signature; `Credentials.verify_document` checks that.
"""

import enum
import struct
from dataclasses import dataclass, field

from pushsum.errors import CredentialsError

# About 28,000 revoked certificates.
MAX_DOCUMENT_SIZE_BYTES = 2**20
# Exact in JSON and as a Prometheus gauge.
MAX_DOCUMENT_NUMBER = 2**53
# A random identifier under the arc that Microsoft provides for unregistered ones, and its DER encoding.
CONTENT_OID = "1.2.840.113556.1.8000.2554.11071.9202.14613.3378"
_CONTENT_OID_DER = bytes.fromhex("2a864886f71401be40937ad63fc772f2159a32")
_CRL_NUMBER_OID_DER = bytes.fromhex("551d14")
# The kind and the number of a document.
DOCUMENT_ID = struct.Struct("<BQ")


class DocumentKind(enum.IntEnum):
    REVOCATION_LIST = 0
    SETTINGS = 1
    GENERATION = 2

    @property
    def file_name(self) -> str:
        """The name in a swarm directory and in a data directory."""
        return ("revocations.crl", "settings.signed", "generation.signed")[self]

    @property
    def label(self) -> str:
        return ("revocation list", "settings version", "generation")[self]

    @property
    def command(self) -> str:
        return ("pushsum revoke", "pushsum configure", "pushsum publish")[self]


@dataclass(frozen=True, slots=True)
class SignedDocument:
    """It replaces every document of its kind that has a lower `number`."""

    kind: DocumentKind
    number: int
    # Empty in a revocation list.
    content: bytes
    # The revoked certificates. Empty in the other kinds.
    serial_numbers: frozenset[int]
    # DER encoding. Signatures are random, so equal documents may differ in it.
    data: bytes = field(compare=False)


def parse_document(kind: DocumentKind, data: bytes) -> SignedDocument:
    """Parse a CRL in the layout that the authority writes (RFC 5280, section 5.1)."""
    if len(data) > MAX_DOCUMENT_SIZE_BYTES:
        raise CredentialsError(f"the signed {kind.label} exceeds the limit of {MAX_DOCUMENT_SIZE_BYTES} bytes")
    try:
        (signed_list,) = _split_elements(data)
        body, _algorithm, _signature = _split_elements(signed_list)
        _version, _algorithm, _issuer, _this_update, _next_update, *entries, wrapper = _split_elements(body)
        extensions = {
            parts[0]: parts[-1] for parts in map(_split_elements, _split_elements(_split_elements(wrapper)[0]))
        }
        if kind is DocumentKind.REVOCATION_LIST:
            (number,) = map(int.from_bytes, _split_elements(extensions[_CRL_NUMBER_OID_DER]))
            serial_numbers = [_split_elements(entry)[0] for entry in _split_elements(b"".join(entries))]
            return SignedDocument(kind, number, b"", frozenset(map(int.from_bytes, serial_numbers)), data)
        signed_kind, number = DOCUMENT_ID.unpack_from(value := extensions[_CONTENT_OID_DER])
        if signed_kind != kind:
            raise ValueError(f"it is a {DocumentKind(signed_kind).label}")
        return SignedDocument(kind, number, value[DOCUMENT_ID.size :], frozenset(), data)
    except (ValueError, LookupError, struct.error) as error:
        raise CredentialsError(f"the data is not a {kind.label} from `{kind.command}`: {error!r}") from error


def _split_elements(data: bytes) -> list[bytes]:
    """Return the contents of the consecutive tag-length-value elements in `data`."""
    elements = []
    offset = 0
    while offset < len(data):
        length = data[offset + 1]
        offset += 2
        if length >= 0x80:
            length_end = offset + length - 0x80
            length, offset = int.from_bytes(data[offset:length_end]), length_end
        if offset + length > len(data):
            raise ValueError("truncated element")
        elements.append(data[offset : offset + length])
        offset += length
    return elements
