"""The swarm's revocation list: a standard X.509 CRL, of which a peer needs the number and the serial numbers.

The ssl module exposes neither, so this module reads them from the DER encoding. Parsing proves nothing about the
signature; `Credentials.verify_revocation_list` checks that.
"""

from dataclasses import dataclass

from pushsum.errors import CredentialsError

REVOCATION_FILE_NAME = "revocations.crl"
# About 28,000 certificates.
MAX_REVOCATION_LIST_SIZE_BYTES = 2**20
_CRL_NUMBER_OID = bytes.fromhex("551d14")


@dataclass(frozen=True, slots=True)
class RevocationList:
    """A list with a higher `number` includes every lower one."""

    number: int
    serial_numbers: frozenset[int]
    # DER encoding, signature included.
    data: bytes


def parse_revocation_list(data: bytes) -> RevocationList:
    """Parse a list in the layout that the authority writes (RFC 5280, section 5.1)."""
    if len(data) > MAX_REVOCATION_LIST_SIZE_BYTES:
        raise CredentialsError(f"the revocation list exceeds the limit of {MAX_REVOCATION_LIST_SIZE_BYTES} bytes")
    try:
        (signed_list,) = _split_elements(data)
        content, _algorithm, _signature = _split_elements(signed_list)
        _version, _algorithm, _issuer, _this_update, _next_update, *entries, wrapper = _split_elements(content)
        extensions = {
            parts[0]: parts[-1] for parts in map(_split_elements, _split_elements(_split_elements(wrapper)[0]))
        }
        (number,) = _split_elements(extensions[_CRL_NUMBER_OID])
        serial_numbers = [_split_elements(entry)[0] for entry in _split_elements(b"".join(entries))]
    except (ValueError, LookupError) as error:
        raise CredentialsError(f"the data is not a revocation list from `pushsum revoke`: {error!r}") from error
    return RevocationList(int.from_bytes(number), frozenset(map(int.from_bytes, serial_numbers)), data)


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
