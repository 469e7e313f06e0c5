"""Replicates the map of joins: new ones are flooded in batches, and digests of buckets repair what that misses."""

import math
from collections.abc import Callable, Mapping

import numpy as np

from pushsum.accounts.joins import Join, JoinId, JoinMap, decode_joins, encode_joins, mark_trainers, pack_joins
from pushsum.accounts.manifest import view_rows
from pushsum.accounts.records import JoinsMerged
from pushsum.base.arrays import Array
from pushsum.base.contacts import Contact
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_joins
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Call, CallState, Request, RequestState
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.reports import JoinDigestsRequest, JoinList, JoinsRequest
from pushsum.wire.messages.shares import CallBody

# A request has a bucket for about this many joins, and a power of two of them up to the second number.
_JOINS_PER_BUCKET, _MAX_BUCKET_COUNT = 8, 2048
_FLOOD_ROUNDS = 0.25
_MAX_MESSAGE_JOIN_COUNT = 2048
# A flood reaches this many neighbors, or as many as take the second number of rows in all. Repairs reach the others.
_MIN_FLOODED_NEIGHBOR_COUNT, _MAX_FLOODED_ROW_COUNT = 12, 2048
# Digests differ while a flood is under way, so a repair waits until they have differed for this long.
_REPAIR_ROUNDS = 3
# It follows the last one after this long if a neighbor has more joins: any more once this peer's map has been unchanged
# for as long, and otherwise the second number times as many.
_PROMPT_REPAIR_ROUNDS, _PROMPT_REPAIR_RATIO = 0.5, 1.5
# The digest of a whole map is its number of joins above a hash of this size.
_HASH_BIT_COUNT = 40
# A peer serves this many replies at a time that have more than the second number of joins.
_MAX_LARGE_REPLY_COUNT, _LARGE_REPLY_JOIN_COUNT = 2, 512
# The neighbors that get a peer's own join as soon as they are linked.
_COPY_COUNT = 3


class JoinGossip:
    def __init__(self, context: Context, neighbors: Neighbors, is_name_revoked: Callable[[str], bool]) -> None:
        self._context = context
        self._neighbors = neighbors
        self._is_name_revoked = is_name_revoked
        self._bucket_digests = np.zeros(_MAX_BUCKET_COUNT, "<u8")
        self._flood = _Flood(context, neighbors)
        self._repair_at = self._repaired_at = self._changed_at = -math.inf
        self._repair: Call[CallBody] | None = None
        self._large_replies: list[Request[CallBody]] = []
        # By peer id.
        self._copies: dict[int, Call[CallBody]] = {}
        # The `name_version` of the own join when its name was last found to be revoked.
        self._revoked_name_version: int | None = None
        # The map, and the size of the first stripe's manifest of steps, from which the trainers were last marked.
        self._marked: tuple[JoinMap | None, int] = None, 0
        self.digest = 0
        self.recompute_digest()

    @property
    def copy_count(self) -> int:
        """The neighbors that have confirmed in this run that they have the peer's own join."""
        return sum(call.reply is not None for call in self._copies.values())

    @property
    def is_behind(self) -> bool:
        """Whether a linked neighbor has reported more joins."""
        digests = (each.report.joins_digest for each in self._neighbors.linked if each.report is not None)
        return any(digest >> _HASH_BIT_COUNT > len(self._context.state.joins) for digest in digests)

    def recompute_digest(self) -> None:
        """Call it after the map has changed other than through `merge_joins`."""
        self._bucket_digests[:] = 0
        self._toggle_digests(self._context.state.joins)
        self._update_digest()

    def merge_joins(
        self, joins: Mapping[JoinId, Join], sender_id: int | None = None, *, should_flood: bool = True
    ) -> None:
        """Save what is new in `joins`. The neighbor `sender_id` has them, and is left out of their flood."""
        known, received = self._context.state.joins, JoinMap.from_mapping(joins)
        if newer := known.find_newer(received):
            newer = newer.replace_rows(self._find_revoked_joins(newer))
            previous_digests = self._toggle_digests(known.select_ids(newer.ids))
            is_changed = _find_absent(self._toggle_digests(newer), previous_digests)
            # Any neighbor can restore the others, so only a join that its own peer has sent is worth a sync.
            if sender_id is None:
                is_first_copy = any(map(self._context.connections.get_by_peer_id, newer.list_peer_ids()))
            else:
                is_first_copy = newer.find_join_id(sender_id) is not None
            self._context.write(JoinsMerged(encode_joins(newer)), is_first_copy)
            self._update_digest()
            self._check_own_name()
            if should_flood:
                self._flood.add_joins(newer.select_rows(is_changed))
        if sender_id is not None:
            self._flood.record_sender(sender_id, received)

    def mark_trainers(self, author_ids: Array) -> None:
        """Save that the peers with the ascending `author_ids` have saved a step. The digests stay the same."""
        if marked := mark_trainers(self._context.state.joins, author_ids):
            self._context.write(JoinsMerged(encode_joins(marked)), False)

    def mark_revoked_joins(self) -> None:
        """Call it after a revocation list has been installed."""
        self.merge_joins(self._find_revoked_joins(self._context.state.joins))
        self._check_own_name()

    def handle_request(self, request: Request[CallBody], body: JoinsRequest) -> None:
        if joins := self._decode_checked_joins(request.sender, body.data):
            self.merge_joins(joins)
            # A peer sends only its own join in a request, so the connection has that join's name and peer id.
            connection = self._context.connections.get_by_contact(request.sender)
            if len(joins) == 1 and connection is not None:
                (join_id,), peer_id = joins, request.sender.peer_id
                join = self._context.state.joins[join_id]
                renamed = join.rename(connection.remote_name or join.name, 0 if peer_id == join_id else peer_id)
                self.merge_joins({join_id: renamed})
            # A flood may have brought them without a sync.
            self._context.save_record(JoinsMerged(encode_joins(self._context.state.joins.select_ids(joins.ids))))
        if not body.bucket_digests:
            request.send_reply(Confirmation())
            return
        differing = self.select_differing_joins(body.bucket_digests)
        self._large_replies = [each for each in self._large_replies if each.state is RequestState.ANSWERED]
        if len(differing) > _LARGE_REPLY_JOIN_COUNT:
            if len(self._large_replies) >= _MAX_LARGE_REPLY_COUNT:
                request.refuse()
                return
            self._large_replies.append(request)
        request.send_reply(Confirmation(), [pack_joins(differing)])

    def build_digests_request(self) -> JoinDigestsRequest:
        return JoinDigestsRequest(self._choose_bucket_count())

    def handle_digests_request(self, request: Request[CallBody], body: JoinDigestsRequest) -> None:
        if body.bucket_count < 1 or _MAX_BUCKET_COUNT % body.bucket_count:
            raise ProtocolError(f"bucket_count must be 2**k <= {_MAX_BUCKET_COUNT}, got {body.bucket_count}")
        request.send_reply(Confirmation(), [self._fold_digests(body.bucket_count).tobytes()])

    def select_differing_joins(self, bucket_digests: bytes) -> JoinMap:
        """Return the joins in each bucket whose digest is not that in `bucket_digests`, or raise ProtocolError."""
        count, excess_bytes = divmod(len(bucket_digests), 8)
        if excess_bytes or not count or _MAX_BUCKET_COUNT % count:
            raise ProtocolError(
                f"bucket_digests must be 2**k <= {_MAX_BUCKET_COUNT} words, got {len(bucket_digests)} bytes"
            )
        known, differs = self._context.state.joins, self._fold_digests(count) != np.frombuffer(bucket_digests, "<u8")
        return known.select_rows(differs[known.ids % count])

    def save_leaver_joins(self, leaver: Contact, data: bytes) -> None:
        """Merge the joins in `data` and sync the map, since `leaver` may have had the only other copy of any row."""
        self.merge_joins(self._decode_checked_joins(leaver, data))
        self._context.save_record(JoinsMerged(b""))

    def advance(self) -> None:
        self._advance_repair()
        if self._context.state.has_joined and self.copy_count < _COPY_COUNT:
            self._send_copies()
        self._flood.advance(self.digest)

    def mark_branch_authors(self) -> None:
        state = self._context.state
        data = state.progress[0].manifest.data
        if self._marked[0] is not state.joins or self._marked[1] != len(data):
            self.mark_trainers(view_rows(data)[:, 0])
            self._marked = state.joins, len(data)

    def _send_copies(self) -> None:
        """A neighbor that has refused the join is asked again only if it was leaving."""
        state, linked = self._context.state, self._neighbors.linked
        leaving_ids = {each.contact.peer_id for each in linked if each.is_leaving}
        self._copies = {
            key: call
            for key, call in self._copies.items()
            if call.state is not CallState.FAILED and key not in leaving_ids
        }
        missing_count = _COPY_COUNT - sum(call.state is not CallState.REFUSED for call in self._copies.values())
        contacts = [each.contact for each in linked if not (each.is_leaving or each.contact.peer_id in self._copies)]
        for contact in contacts[: max(0, missing_count)]:
            request = JoinsRequest(b"", encode_joins({state.join_id: state.joins[state.join_id]}))
            self._copies[contact.peer_id] = self._context.calls.start_call(contact, request)

    def _check_own_name(self) -> None:
        """Send the own join again if it has the revoked name of a copy, under which all others mark it as left."""
        join = self._context.state.joins.get(self._context.state.join_id)
        if join is not None and join.name_version != self._revoked_name_version and self._is_name_revoked(join.name):
            self._revoked_name_version, self._copies = join.name_version, {}

    def _find_revoked_joins(self, joins: JoinMap) -> JoinMap:
        """Return the other devices' `joins` whose name is revoked, marked as left, since those can never leave."""
        names, own_id = set(filter(self._is_name_revoked, joins.list_names())), self._context.state.join_id
        revoked = (
            (key, each) for key, each in (joins.items() if names else ()) if each.name in names and key != own_id
        )
        return JoinMap.from_mapping({key: each.mark_left(has_left=True) for key, each in revoked if not each.has_left})

    def _advance_repair(self) -> None:
        context, clock = self._context, self._context.clock
        if (call := self._repair) is not None:
            if call.is_finished:
                self._repair = None
                self._merge_reply(call)
            return
        reports = {each: each.report for each in self._neighbors.linked if each.report is not None}
        differing = {each: report for each, report in reports.items() if report.joins_digest != self.digest}
        if not differing:
            self._repair_at = clock.now + _REPAIR_ROUNDS * clock.period_s if reports else self._repair_at
            return
        min_count, pause_s = len(context.state.joins), _PROMPT_REPAIR_ROUNDS * clock.period_s
        if clock.now < self._changed_at + pause_s:
            min_count = round(_PROMPT_REPAIR_RATIO * min_count) + _JOINS_PER_BUCKET
        ahead = {
            each: report for each, report in differing.items() if report.joins_digest >> _HASH_BIT_COUNT > min_count
        }
        if (ahead and clock.is_due(self._repaired_at + pause_s)) or clock.is_due(self._repair_at, clock.period_s):
            count = self._choose_bucket_count()
            candidates = ahead or differing
            sources = [each for each, report in candidates.items() if not report.profile.is_full] or list(candidates)
            if ahead:
                sources = [each for each in sources if not each.connection.has_budget] or sources
            request, self._repaired_at = JoinsRequest(self._fold_digests(count).tobytes()), clock.now
            self._repair = context.calls.start_call(context.rng.choice(sources).contact, request)
            self._repair_at = clock.now + _REPAIR_ROUNDS * clock.period_s

    def _merge_reply(self, call: Call[CallBody]) -> None:
        # The neighbors of a peer that has just started have what it lacks.
        has_just_started = self._context.uptime_s < _REPAIR_ROUNDS * self._context.clock.period_s
        try:
            for data in call.payloads:
                self.merge_joins(
                    self._decode_checked_joins(call.contact, data),
                    call.contact.peer_id,
                    should_flood=not has_just_started,
                )
        except ProtocolError as error:
            self._context.refuse_peer(call.contact, error)

    def _decode_checked_joins(self, sender: Contact, data: bytes) -> JoinMap:
        joins = decode_joins(data)
        if (connection := self._context.connections.get_by_contact(sender)) is not None:
            check_joins(connection, joins)
        return joins

    def _choose_bucket_count(self) -> int:
        return min(_MAX_BUCKET_COUNT, 1 << (len(self._context.state.joins) // _JOINS_PER_BUCKET).bit_length())

    def _fold_digests(self, bucket_count: int) -> Array:
        digests: Array = np.bitwise_xor.reduce(self._bucket_digests.reshape(-1, bucket_count))
        return digests

    def _update_digest(self) -> None:
        self._changed_at = self._context.clock.now
        count = min(len(self._context.state.joins), 2 ** (64 - _HASH_BIT_COUNT) - 1)
        self.digest = count << _HASH_BIT_COUNT | int(self._fold_digests(1)[0]) % 2**_HASH_BIT_COUNT

    def _toggle_digests(self, joins: JoinMap) -> Array:
        """Add `joins` to the digests of the buckets, or remove them. Return their own digests."""
        np.bitwise_xor.at(self._bucket_digests, joins.ids % _MAX_BUCKET_COUNT, digests := joins.compute_digests())
        return digests


class _Flood:
    """Passes new joins on to the neighbors that have not sent them meanwhile."""

    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context = context
        self._neighbors = neighbors
        self._unsent = JoinMap()
        # By peer id, the digests of the rows that it has sent since the last flood.
        self._received: dict[int, list[Array]] = {}
        self._flood_at = -math.inf

    def add_joins(self, joins: JoinMap) -> None:
        self._unsent = self._unsent.replace_rows(joins)

    def record_sender(self, peer_id: int, joins: JoinMap) -> None:
        if self._unsent:
            self._received.setdefault(peer_id, []).append(joins.compute_digests())

    def advance(self, own_digest: int) -> None:
        clock, unsent, neighbors = self._context.clock, self._unsent, self._neighbors
        if not unsent or not clock.is_due(self._flood_at):
            return
        self._flood_at, digests = clock.now + _FLOOD_ROUNDS * clock.period_s, unsent.compute_digests()
        receivers = [each for each in neighbors.linked if each.report is None or each.report.joins_digest != own_digest]
        receivers.sort(key=neighbors.is_partner, reverse=True)
        for neighbor in receivers[: max(_MIN_FLOODED_NEIGHBOR_COUNT, _MAX_FLOODED_ROW_COUNT // len(unsent))]:
            received = self._received.get(neighbor.contact.peer_id)
            joins = unsent.select_rows(_find_absent(digests, np.concatenate(received))) if received else unsent
            for start in range(0, len(joins), _MAX_MESSAGE_JOIN_COUNT):
                data = pack_joins(joins.select_rows(slice(start, start + _MAX_MESSAGE_JOIN_COUNT)))
                self._context.connections.send(neighbor.connection, JoinList(data))
        self._unsent, self._received = JoinMap(), {}


def _find_absent(digests: Array, others: Array) -> Array:
    """Return whether each of `digests` is absent from `others`."""
    others = np.sort(np.append(others, np.uint64(0)))
    is_absent: Array = others[others.searchsorted(digests, "right") - 1] != digests
    return is_absent
