"""Replicates the notices of an upgrade: new ones are flooded, and digests of buckets repair what that misses."""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import astuple
from itertools import islice

import numpy as np

from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.upgrade.state import UpgradeRecord, UpgradeState, compute_id
from pushsum.wire.messages.upgrade import (
    MAX_NOTICE_COUNT,
    NOTICE_BUCKET_COUNT,
    CursorNotice,
    NoticeDigest,
    NoticeList,
    NoticeRequest,
    WeightNotice,
)

_FLOOD_ROUNDS = 0.25
# A longer list is the reply to a peer that catches up, and its neighbors already have it.
_MAX_FORWARDED_COUNT = 256
_Key = int | tuple[int, int]


class NoticeGossip:
    def __init__(
        self,
        state: UpgradeState,
        write: Callable[[UpgradeRecord, bool], None],
        clock: Clock,
        connections: Connections,
        rng: random.Random,
    ) -> None:
        self._state = state
        self._write = write
        self._clock = clock
        self._connections = connections
        self._rng = rng
        self._bucket_digests = np.zeros(NOTICE_BUCKET_COUNT, "<u8")
        self._unsent = NoticeList()
        self._flood_at = -math.inf
        # By connection id, the last digest that was sent and the last that was received.
        self._sent_digests: dict[int, int] = {}
        self._remote_digests: dict[int, int] = {}
        # Whether a neighbor has sent, in this run, all notices that this peer lacked.
        self.has_caught_up = False
        self._request_at = -math.inf
        for key, notice in _iterate_notices(NoticeList(state.weights, state.cursors)):
            self._toggle_notice(key, notice)

    @property
    def _digest(self) -> int:
        return int(np.bitwise_xor.reduce(self._bucket_digests))

    def merge_notices(self, notices: NoticeList, *, should_flood: bool = True) -> bool:
        """Save and spread what is new in `notices`, and return whether anything was. A crash may lose it."""
        if not (new_notices := self._state.find_new_notices(notices)):
            return False
        for key, notice in _iterate_notices(new_notices):
            known = self._state.weights.get(key) if isinstance(key, int) else self._state.cursors.get(key)
            if known is not None:
                self._toggle_notice(key, known)
            self._toggle_notice(key, notice)
        self._write(new_notices, False)
        if should_flood:
            self._unsent.weights.update(new_notices.weights)
            self._unsent.cursors.update(new_notices.cursors)
        return True

    def handle_list(self, notices: NoticeList) -> bool:
        return self.merge_notices(notices, should_flood=len(notices) <= _MAX_FORWARDED_COUNT)

    def handle_digest(self, connection: Connection, message: NoticeDigest) -> None:
        self._remote_digests[connection.connection_id] = message.digest
        self.has_caught_up |= message.is_reply

    def handle_request(self, connection: Connection, request: NoticeRequest) -> None:
        if len(request.bucket_digests) != self._bucket_digests.nbytes:
            raise ProtocolError(
                f"bucket_digests must have {self._bucket_digests.nbytes} bytes, got {len(request.bucket_digests)}"
            )
        differs = (np.frombuffer(request.bucket_digests, "<u8") != self._bucket_digests).tolist()
        weights = [each for each in self._state.weights.items() if differs[_find_bucket(each[0])]]
        cursors = [each for each in self._state.cursors.items() if differs[_find_bucket(each[0])]]
        for start in range(0, max(len(weights), len(cursors)), MAX_NOTICE_COUNT):
            part = slice(start, start + MAX_NOTICE_COUNT)
            self._connections.send(connection, NoticeList(dict(weights[part]), dict(cursors[part])))
        self._connections.send(connection, NoticeDigest(self._digest, is_reply=True))

    def catch_up(self) -> None:
        """Ask a neighbor for its notices, once a round until one has replied."""
        if not self.has_caught_up and (neighbors := self._list_neighbors()) and self._clock.is_due(self._request_at):
            self._request_at = self._clock.now + self._clock.period_s
            self._clock.schedule(self._request_at)
            self._connections.send(self._rng.choice(neighbors), NoticeRequest(self._bucket_digests.tobytes()))

    def start_round(self) -> None:
        """Tell the neighbors a changed digest, and repair from one whose digest differs."""
        if not (self._state.weights or self._state.cursors or self._remote_digests):
            return
        digest, neighbors = self._digest, self._list_neighbors()
        for connection in neighbors:
            if self._sent_digests.get(connection.connection_id, 0) != digest:
                self._connections.send(connection, NoticeDigest(digest), resets_idle_time=False)
        self._sent_digests = {each.connection_id: digest for each in neighbors}
        self._remote_digests = {
            each.connection_id: self._remote_digests[each.connection_id]
            for each in neighbors
            if each.connection_id in self._remote_digests
        }
        if differing := [each for each in neighbors if self._remote_digests.get(each.connection_id, digest) != digest]:
            self._connections.send(self._rng.choice(differing), NoticeRequest(self._bucket_digests.tobytes()))

    def advance(self) -> None:
        if self._unsent and self._clock.is_due(self._flood_at):
            self._flood_at = self._clock.now + _FLOOD_ROUNDS * self._clock.period_s
            weights, cursors, self._unsent = self._unsent.weights, self._unsent.cursors, NoticeList()
            message = NoticeList(
                dict(islice(weights.items(), MAX_NOTICE_COUNT)), dict(islice(cursors.items(), MAX_NOTICE_COUNT))
            )
            for connection in self._list_neighbors():
                self._connections.send(connection, message, resets_idle_time=False)

    def _list_neighbors(self) -> list[Connection]:
        return [each for each in self._connections if each.can_mix]

    def _toggle_notice(self, key: _Key, notice: WeightNotice | CursorNotice) -> None:
        """Add `notice` to its bucket's digest, or remove it if the digest has it."""
        self._bucket_digests[_find_bucket(key)] ^= np.uint64(compute_id(*_flatten_key(key), *astuple(notice)))


def _iterate_notices(notices: NoticeList) -> Iterator[tuple[_Key, WeightNotice | CursorNotice]]:
    yield from notices.weights.items()
    yield from notices.cursors.items()


def _flatten_key(key: _Key) -> tuple[int, ...]:
    return (key,) if isinstance(key, int) else tuple(key)


def _find_bucket(key: _Key) -> int:
    return sum(_flatten_key(key)) % NOTICE_BUCKET_COUNT
