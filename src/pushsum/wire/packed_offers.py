"""The rows of an `OfferList`. An owner decodes one for each trainer in every round, which is too many for JSON.

A row is `_HEAD`, followed by the six byte strings whose sizes it has. See docs/wire-format.md#offers.
"""

import struct
import zlib
from collections.abc import Iterable, Iterator
from functools import lru_cache

from pushsum.accounts.cohorts import StepBase
from pushsum.accounts.manifest import Manifest
from pushsum.base.constraints import compile_check
from pushsum.base.contacts import Contact
from pushsum.base.weights import MAX_JOINED_WEIGHT, MAX_UNITS
from pushsum.errors import ProtocolError
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.offers import MAX_OFFER_COUNT, Announcement, EntryOffer, OfferGroup, OfferList

# An offer, and the number of peers that have forwarded it.
RoutedOffer = tuple[EntryOffer, int]

# The fields that most rows share come first, so that zlib finds one long match for them.
_HEAD = struct.Struct("<HBHBIIIBIIIQQddddIQQ")
_HAS_UPDATE, _IS_SLOW, _MAY_LEND, _NEEDS_ALL_ROWS = 1, 2, 4, 8
_HAS_ANNOUNCEMENT, _IS_EXPLICIT, _IS_FIRST, _HAS_BASE, _IS_FIRST_BASE, _IS_NEW = 16, 32, 64, 128, 256, 512
_ANNOUNCEMENT_FLAGS = _IS_EXPLICIT | _IS_FIRST | _HAS_BASE | _IS_FIRST_BASE | _IS_NEW
_MAX_CACHED_ANNOUNCEMENT_COUNT = 2048
_MAX_ROWS_SIZE_BYTES = 4 << 20
_MAX_RENEWAL_ROUNDS = 2**32 - 1
# zlib's level, method, window bits and memory level. Its defaults clear 256 kB for each list.
_COMPRESSION_PARAMETERS = 2, zlib.DEFLATED, 12, 5
_CAPABILITIES = tuple(Capability)
_NO_ANNOUNCEMENT, _NO_BASE = Announcement(), StepBase(0, 0.0)
_check_offer, _check_announcement = compile_check(EntryOffer), compile_check(Announcement)


def encode_offers(offers: Iterable[RoutedOffer]) -> Iterator[OfferList]:
    """Yield lists that have `offers` in their order. An offer that no receiver would accept is omitted."""
    groups: list[OfferGroup] = []
    rows: list[bytes] = []
    indexes: dict[object, int] = {}
    size_bytes = 0
    for offer, hop_count in offers:
        try:
            row = _encode_row(offer, hop_count)
        except struct.error:
            # The step count of a branch is a sum of counts from other peers, and may exceed 64 bits.
            continue
        if len(row) > _MAX_ROWS_SIZE_BYTES // 2:
            continue
        if len(rows) == MAX_OFFER_COUNT or size_bytes + len(row) > _MAX_ROWS_SIZE_BYTES:
            yield _build_list(groups, rows)
            groups, rows, indexes, size_bytes = [], [], {}, 0
        heights = offer.base_heights
        key = offer.stripe_index, offer.kind, offer.metrics, None if heights is None else tuple(heights.items())
        if (index := indexes.setdefault(key, len(groups))) == len(groups):
            groups.append(OfferGroup(offer.stripe_index, offer.kind, offer.metrics, heights))
        rows.append(index.to_bytes(2, "little") + row[2:])
        size_bytes += len(row)
    if rows:
        yield _build_list(groups, rows)


def decode_offers(message: OfferList) -> list[RoutedOffer]:
    """Return the offers in `message`, whose `groups` the caller has checked. Raise ProtocolError if one is invalid."""
    decompressor, offset = zlib.decompressobj(), 0
    offers: list[RoutedOffer] = []
    try:
        data = decompressor.decompress(message.rows, _MAX_ROWS_SIZE_BYTES + 1)
        if len(data) > _MAX_ROWS_SIZE_BYTES or not decompressor.eof or decompressor.unused_data:
            raise ProtocolError(f"OfferList.rows must be one zlib stream of at most {_MAX_ROWS_SIZE_BYTES} bytes")
        while offset < len(data) and len(offers) < MAX_OFFER_COUNT:
            offset = _decode_row(data, offset, message.groups, offers)
    except (zlib.error, struct.error, IndexError) as error:
        raise ProtocolError(f"OfferList.rows is malformed: {error}") from error
    if offset != len(data):
        raise ProtocolError(f"OfferList.rows must have at most {MAX_OFFER_COUNT} rows, and end with the last of them")
    return offers


def _build_list(groups: list[OfferGroup], rows: list[bytes]) -> OfferList:
    compressor = zlib.compressobj(*_COMPRESSION_PARAMETERS)
    return OfferList(tuple(groups), compressor.compress(b"".join(rows)) + compressor.flush())


def _encode_row(offer: EntryOffer, hop_count: int) -> bytes:
    """Return the row of `offer`, with a group index of 0."""
    author, manifest, announcement = offer.author, offer.manifest, offer.announcement or _NO_ANNOUNCEMENT
    base, units = announcement.base or _NO_BASE, offer.divisor_units
    flags = (
        _HAS_UPDATE * offer.has_update
        | _IS_SLOW * offer.is_slow
        | _MAY_LEND * offer.may_lend
        | _NEEDS_ALL_ROWS * offer.needs_all_rows
        | _HAS_ANNOUNCEMENT * (offer.announcement is not None)
        | _IS_EXPLICIT * announcement.is_explicit
        | _IS_FIRST * announcement.is_first
        | _HAS_BASE * (announcement.base is not None)
        | _IS_FIRST_BASE * base.is_first
        | _IS_NEW * announcement.is_new
    )
    divisor = units.to_bytes((units.bit_length() + 7) // 8, "little")
    address = (author.address or "").encode(errors="replace")
    rendezvous = (author.rendezvous or "").encode(errors="replace")
    head = _HEAD.pack(
        0,
        hop_count,
        flags,
        offer.capability,
        len(manifest.data),
        len(manifest.parts),
        len(offer.step_levels),
        len(divisor),
        len(address),
        len(rendezvous),
        min(announcement.renewal_rounds, _MAX_RENEWAL_ROUNDS),
        base.step_count,
        announcement.last_base_step_count,
        announcement.next_weight,
        base.announced_weight,
        announcement.previous_weight,
        offer.step_weight,
        offer.position,
        author.incarnation,
        author.peer_id,
    )
    return b"".join((head, manifest.data, manifest.parts, offer.step_levels, divisor, address, rendezvous))


def _decode_row(data: bytes, offset: int, groups: tuple[OfferGroup, ...], offers: list[RoutedOffer]) -> int:
    """Append the offer at `offset` to `offers`, and return the end of its row, which may be beyond that of `data`."""
    fields = _HEAD.unpack_from(data, offset)
    group_index, hop_count, flags, capability = fields[:4]
    data_size, parts_size, levels_size, divisor_size, address_size, rendezvous_size = fields[4:10]
    announced, (step_weight, position, incarnation, peer_id) = fields[10:16], fields[16:]
    start = offset + _HEAD.size
    manifest = Manifest(data[start : (start := start + data_size)], data[start : (start := start + parts_size)])
    step_levels = data[start : (start := start + levels_size)]
    divisor_units = int.from_bytes(data[start : (start := start + divisor_size)], "little")
    address = data[start : (start := start + address_size)].decode(errors="replace")
    rendezvous = data[start : (start := start + rendezvous_size)].decode(errors="replace")
    group = groups[group_index]
    offer = EntryOffer(
        group.stripe_index,
        Contact(peer_id, incarnation, address or None, rendezvous or None),
        manifest,
        group.kind,
        _CAPABILITIES[capability],
        position,
        flags & _HAS_UPDATE > 0,
        flags & _IS_SLOW > 0,
        step_weight,
        divisor_units,
        group.metrics,
        group.base_heights,
        flags & _MAY_LEND > 0,
        step_levels,
        _decode_announcement(flags & _ANNOUNCEMENT_FLAGS, *announced) if flags & _HAS_ANNOUNCEMENT else None,
        flags & _NEEDS_ALL_ROWS > 0,
    )
    manifest.check_invariants()
    if not (0 <= step_weight <= MAX_JOINED_WEIGHT and divisor_units <= MAX_UNITS):
        # This is slower, and names the field.
        _check_offer(offer, group.stripe_index + 1)
    offers.append((offer, hop_count))
    return int(start)


@lru_cache(maxsize=_MAX_CACHED_ANNOUNCEMENT_COUNT)
def _decode_announcement(
    flags: int,
    renewal_rounds: int,
    step_count: int,
    last_step_count: int,
    next_weight: float,
    announced_weight: float,
    previous_weight: float,
) -> Announcement:
    """Trainers with equal weights and bases share the result, which saves checks and garbage collection."""
    base = StepBase(step_count, announced_weight, flags & _IS_FIRST_BASE > 0) if flags & _HAS_BASE else None
    is_explicit, is_first, is_new = flags & _IS_EXPLICIT > 0, flags & _IS_FIRST > 0, flags & _IS_NEW > 0
    announcement = Announcement(
        next_weight, is_explicit, is_first, renewal_rounds, base, last_step_count, is_new, previous_weight
    )
    _check_announcement(announcement, 0)
    return announcement
