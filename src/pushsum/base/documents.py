"""Signed documents: the revocation list, the settings, and the description of a model generation.

Each is an X.509 CRL, whose signature the ssl module can check on a phone that has no `cryptography`. The revocation
list is a standard one. The others have their kind, number and content in a private extension, and no CRL number, so
that version 0.1 cannot mistake them for a revocation list.

The ssl module exposes no field of a CRL, so this module reads the DER encoding. Parsing proves nothing about the
signature; `Credentials.verify_document` checks that.
"""

import enum
import hashlib
import struct
from dataclasses import dataclass, field
from datetime import datetime

from pushsum.errors import CredentialsError

# About 14,000 revoked devices with one certificate each.
MAX_DOCUMENT_SIZE_BYTES = 2**20
# A generation has the compressed schema, and must fit in one frame.
_MAX_GENERATION_SIZE_BYTES = 16 * 2**20 - 4096
# The revocation lists with entries that the newest one lacks: full ones, and those of another swarm directory.
OTHER_LIST_PATTERN = "revocations-*.crl"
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
    def max_size_bytes(self) -> int:
        return _MAX_GENERATION_SIZE_BYTES if self is DocumentKind.GENERATION else MAX_DOCUMENT_SIZE_BYTES

    @property
    def label(self) -> str:
        return ("revocation list", "settings version", "generation")[self]

    @property
    def command(self) -> str:
        return ("pushsum revoke", "pushsum configure", "pushsum publish")[self]


@dataclass(frozen=True, slots=True)
class SignedDocument:
    """It replaces the documents of its kind that have a lower `number`, except that revocation lists add up."""

    kind: DocumentKind
    number: int
    # Empty in a revocation list.
    content: bytes
    # The revoked certificates. Empty in the other kinds.
    serial_numbers: frozenset[int]
    # DER encoding. Signatures are random, so equal documents may differ in it.
    data: bytes = field(compare=False)
    # In seconds since the epoch. A swarm directory from a backup repeats numbers, but not times.
    signed_at: int = field(default=0, compare=False)
    # A 64-bit hash of the signed part of `data` or, for settings, of their number and content.
    digest: int = field(default=0, compare=False)


def compute_name_serial_number(device_name: str) -> int:
    """Return the entry of a revocation list that revokes every certificate of `device_name`."""
    return int.from_bytes(hashlib.sha256(device_name.encode()).digest()[:15])


def parse_document(kind: DocumentKind, data: bytes) -> SignedDocument:
    """Parse a CRL in the layout that the authority writes (RFC 5280, section 5.1)."""
    if len(data) > kind.max_size_bytes:
        raise CredentialsError(f"the signed {kind.label} exceeds the limit of {kind.max_size_bytes} bytes")
    try:
        (signed_list,) = _split_elements(data)
        body, _algorithm, _signature = _split_elements(signed_list)
        _version, _algorithm, _issuer, this_update, _next_update, *entries, wrapper = _split_elements(body)
        extensions = {
            parts[0]: parts[-1] for parts in map(_split_elements, _split_elements(_split_elements(wrapper)[0]))
        }
        signed_at, digest = _parse_time(this_update), _compute_digest(body)
        if kind is DocumentKind.REVOCATION_LIST:
            (number,) = map(int.from_bytes, _split_elements(extensions[_CRL_NUMBER_OID_DER]))
            serial_numbers = [_split_elements(entry)[0] for entry in _split_elements(b"".join(entries))]
            return SignedDocument(
                kind, number, b"", frozenset(map(int.from_bytes, serial_numbers)), data, signed_at, digest
            )
        signed_kind, number = DOCUMENT_ID.unpack_from(value := extensions[_CONTENT_OID_DER])
        if signed_kind != kind:
            raise ValueError(f"it is a {DocumentKind(signed_kind).label}")
        # Signing equal settings again changes nothing, while each signature of a generation is a new rollback.
        digest = _compute_digest(value) if kind is DocumentKind.SETTINGS else digest
        return SignedDocument(kind, number, value[DOCUMENT_ID.size :], frozenset(), data, signed_at, digest)
    except (ValueError, LookupError, struct.error) as error:
        raise CredentialsError(f"the data is not a {kind.label} from `{kind.command}`: {error!r}") from error


def _compute_digest(data: bytes) -> int:
    return int.from_bytes(hashlib.sha256(data).digest()[:8])


def _parse_time(data: bytes) -> int:
    """Return the seconds since the epoch of a GeneralizedTime, or of a UTCTime, which has no century."""
    date, time_of_day = data[:-7].decode("ascii"), data[-7:].decode("ascii")
    return int(datetime.fromisoformat(f"{'20' * (len(date) == 6)}{date:.9}T{time_of_day}").timestamp())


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
