"""Replicates the map of joins: new ones are flooded in batches, and digests of buckets repair what that misses."""

import math
from collections.abc import Callable
from functools import reduce
from itertools import islice
from operator import xor

import xxhash

from pushsum.accounts.joins import Join, decode_joins, encode_joins, split_rows
from pushsum.accounts.records import JoinsMerged
from pushsum.base.contacts import Contact
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_joins
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Call, CallState, Request
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.reports import JoinList, JoinsRequest
from pushsum.wire.messages.shares import CallBody

_BUCKET_COUNT = 64
_MAX_FLOODED_COUNT = 1024
_FLOOD_ROUNDS = 0.25
# Digests differ while a flood is under way, so a repair waits until they have differed for this long.
_REPAIR_ROUNDS = 3
# The neighbors that get a peer's own join as soon as they are linked.
_COPY_COUNT = 3


class JoinGossip:
    def __init__(self, context: Context, neighbors: Neighbors, is_name_revoked: Callable[[str], bool]) -> None:
        self._context = context
        self._neighbors = neighbors
        self._is_name_revoked = is_name_revoked
        self._bucket_digests = [0] * _BUCKET_COUNT
        self.digest = 0
        self._unsent: dict[int, Join] = {}
        self._flood_at = self._repair_at = -math.inf
        self._repair: Call[CallBody] | None = None
        # By peer id.
        self._copies: dict[int, Call[CallBody]] = {}
        self.recompute_digest()

    @property
    def copy_count(self) -> int:
        """The neighbors that have confirmed in this run that they have the peer's own join."""
        return sum(call.reply is not None for call in self._copies.values())

    def recompute_digest(self) -> None:
        """Call it after the map has changed other than through `merge_joins`."""
        self._bucket_digests = [0] * _BUCKET_COUNT
        self._toggle_digests(encode_joins(self._context.state.joins))

    def merge_joins(self, joins: dict[int, Join], *, should_flood: bool = True) -> None:
        known = self._context.state.joins
        newer = {
            key: merged
            for key, each in joins.items()
            if (old := known.get(key)) is not each and (merged := old.merge(each) if old else each) is not old
        }
        if not newer:
            return
        newer |= self._find_revoked_joins(newer)
        data = encode_joins(newer)
        self._toggle_digests(data + encode_joins({key: known[key] for key in newer if key in known}))
        # Any neighbor can restore the others, so only a join that its own peer has sent is worth a sync.
        is_first_copy = any(map(self._context.connections.get_by_peer_id, newer))
        self._context.write(JoinsMerged(data), is_first_copy)
        if should_flood:
            self._unsent |= newer

    def mark_revoked_joins(self) -> None:
        """Call it after a revocation list has been installed."""
        self.merge_joins(self._find_revoked_joins(self._context.state.joins))

    def handle_request(self, request: Request[CallBody], body: JoinsRequest) -> None:
        if joins := self._decode_checked_joins(request.sender, body.data):
            self.merge_joins(joins)
            # A peer sends only its own join in a request, so the connection's certificate names that join.
            connection = self._context.connections.get_by_contact(request.sender)
            if len(joins) == 1 and connection is not None and (name := connection.remote_name):
                self.merge_joins({key: self._context.state.joins[key].rename(name) for key in joins})
            # A flood may have brought them without a sync.
            self._context.save_record(JoinsMerged(encode_joins({key: self._context.state.joins[key] for key in joins})))
        if not body.bucket_digests:
            request.send_reply(Confirmation())
            return
        if len(body.bucket_digests) != _BUCKET_COUNT:
            raise ProtocolError(f"expected {_BUCKET_COUNT} bucket_digests, got {len(body.bucket_digests)}")
        differs = [own != other for own, other in zip(self._bucket_digests, body.bucket_digests, strict=True)]
        joins = {key: each for key, each in self._context.state.joins.items() if differs[key % _BUCKET_COUNT]}
        request.send_reply(Confirmation(), [encode_joins(joins)])

    def advance(self) -> None:
        context, clock, state = self._context, self._context.clock, self._context.state
        self._advance_repair()
        if state.has_joined and self.copy_count < _COPY_COUNT:
            self._copies = {key: call for key, call in self._copies.items() if call.state is not CallState.FAILED}
            for neighbor in self._neighbors.linked:
                if len(self._copies) < _COPY_COUNT and neighbor.contact.peer_id not in self._copies:
                    request = JoinsRequest((), encode_joins({state.join_id: state.joins[state.join_id]}))
                    self._copies[neighbor.contact.peer_id] = context.calls.start_call(neighbor.contact, request)
        if self._unsent and clock.is_due(self._flood_at):
            self._flood_at = clock.now + _FLOOD_ROUNDS * clock.period_s
            message = JoinList(encode_joins(dict(islice(self._unsent.items(), _MAX_FLOODED_COUNT))))
            self._unsent = {}
            for neighbor in self._neighbors.linked:
                if neighbor.report is None or neighbor.report.joins_digest != self.digest:
                    context.connections.send(neighbor.connection, message)

    def _find_revoked_joins(self, joins: dict[int, Join]) -> dict[int, Join]:
        """Return the other devices' `joins` whose name is revoked, marked as left, since those can never leave."""
        return {
            key: each.mark_left(has_left=True)
            for key, each in joins.items()
            if each.name
            and not each.has_left
            and key != self._context.state.join_id
            and self._is_name_revoked(each.name)
        }

    def _advance_repair(self) -> None:
        context, clock = self._context, self._context.clock
        if (call := self._repair) is not None:
            if call.is_finished:
                self._repair = None
                self._merge_reply(call)
            return
        reporting = [each for each in self._neighbors.linked if each.report is not None]
        differing = [each for each in reporting if each.report and each.report.joins_digest != self.digest]
        is_due = bool(differing) and clock.is_due(self._repair_at, clock.period_s)
        if is_due:
            request = JoinsRequest(tuple(self._bucket_digests))
            self._repair = context.calls.start_call(context.rng.choice(differing).contact, request)
        if is_due or (reporting and not differing):
            self._repair_at = clock.now + _REPAIR_ROUNDS * clock.period_s

    def _merge_reply(self, call: Call[CallBody]) -> None:
        try:
            for data in call.payloads:
                # The neighbors of a peer that has just started have what it lacks.
                has_just_started = self._context.uptime_s < _REPAIR_ROUNDS * self._context.clock.period_s
                self.merge_joins(self._decode_checked_joins(call.contact, data), should_flood=not has_just_started)
        except ProtocolError as error:
            self._context.refuse_peer(call.contact, error)

    def _decode_checked_joins(self, sender: Contact, data: bytes) -> dict[int, Join]:
        joins = decode_joins(data)
        if (connection := self._context.connections.get_by_contact(sender)) is not None:
            check_joins(connection, joins)
        return joins

    def _toggle_digests(self, data: bytes) -> None:
        """Add or remove the encoded joins in `data`. Each row starts with the lowest byte of its id."""
        for row in split_rows(data):
            self._bucket_digests[row[0] % _BUCKET_COUNT] ^= xxhash.xxh3_64_intdigest(row)
        self.digest = reduce(xor, self._bucket_digests)
