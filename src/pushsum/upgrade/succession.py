"""Passes a leaver's open shares and inboxes to its neighbors, one message at a time.

A share is marked as a duplicate before it is sent, so it counts once even if the leave is interrupted.
"""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Buffer
from pushsum.base.constraints import compile_check
from pushsum.codec.vectors import check_magnitude
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.effects import Archive
from pushsum.serialization import DecodeError, Serializer
from pushsum.tensors.stripes import split_stripes
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, sum_blocks
from pushsum.upgrade.state import (
    Inheritance,
    OpenShare,
    ShareDuplicated,
    ShareSettled,
    UpgradeRecord,
    UpgradeState,
    WeightCorrection,
)
from pushsum.wire.messages.upgrade import UpgradeHandover, UpgradeHandoverReply

_MAX_HEADER_SIZE_BYTES = 8 << 20
_SERIALIZER: Serializer[Inheritance] = Serializer(Inheritance, _MAX_HEADER_SIZE_BYTES)
_check_inheritance = compile_check(Inheritance)


@dataclass(frozen=True, slots=True)
class _Attempt:
    number: int
    # That of the share, or None for the rest.
    blob_name: str | None


class Succession:
    def __init__(
        self,
        state: UpgradeState,
        write: Callable[[UpgradeRecord, bool], None],
        archive: Archive,
        clock: Clock,
        connections: Connections,
        rng: random.Random,
    ) -> None:
        self._state = state
        self._write = write
        self._archive = archive
        self._clock = clock
        self._connections = connections
        self._rng = rng
        # Those without a reply, since a slow link may deliver one after its retry.
        self._attempts: list[_Attempt] = []
        self._retry_at = -math.inf
        # What has last been sent apart from shares, and what a successor has of that.
        self._sent_rest = self._saved_rest = Inheritance(None)

    def is_finished(self, generation_number: int) -> bool:
        return not self._state.shares and self._saved_rest == self._build_rest(generation_number)

    def advance(self, generation_number: int) -> None:
        """Send the next part. Call it only while the peer is leaving."""
        state = self._state
        neighbors = [each for each in self._connections if each.can_mix]
        if self.is_finished(generation_number) or not neighbors or not self._clock.is_due(self._retry_at):
            return
        if (name := next(iter(state.shares), None)) is None:
            if (inheritance := self._build_rest(generation_number)) != self._sent_rest:
                self._sent_rest, self._attempts = inheritance, []
        else:
            self._write(ShareDuplicated(name), True)
            inheritance = Inheritance(state.shares[name])
        blob = self._archive.load_blob(name) if name and state.shares[name].stripe_count else b""
        self._attempts.append(attempt := _Attempt(self._rng.getrandbits(63), name))
        self._retry_at = self._clock.now + self._clock.period_s * len(self._attempts)
        self._clock.schedule(self._retry_at)
        message = UpgradeHandover(attempt.number, b"".join(_SERIALIZER.encode(inheritance)), blob)
        self._connections.send(self._rng.choice(neighbors), message)

    def handle_reply(self, reply: UpgradeHandoverReply) -> None:
        if (attempt := next((each for each in self._attempts if each.number == reply.number), None)) is None:
            return
        self._attempts, self._retry_at = [], -math.inf
        if attempt.blob_name is None:
            self._saved_rest = self._sent_rest
        elif attempt.blob_name in self._state.shares:
            self._write(ShareSettled(attempt.blob_name, is_added=False), False)

    def handle_handover(self, connection: Connection, message: UpgradeHandover, replica: ReplicaState) -> None:
        """Save `message` and confirm it, unless the disk budget has no room. Raise ProtocolError if it is invalid."""
        try:
            inheritance = _SERIALIZER.decode(message.data)
            _check_inheritance(inheritance, len(replica.stripes))
            if (share := inheritance.share) is not None:
                _check_share(share, message.blob, replica)
        except DecodeError as error:
            raise ProtocolError(f"an UpgradeHandover has {error}") from error
        if share is not None and share.stripe_count:
            if not self._archive.can_save_blob(len(message.blob)):
                return
            self._archive.save_blob(share.blob_name, [message.blob])
        self._write(inheritance, True)
        self._connections.send(connection, UpgradeHandoverReply(message.number))

    def _build_rest(self, generation_number: int) -> Inheritance:
        state, corrections = self._state, dict(self._state.corrections)
        if (directory := state.directory) is not None and directory.uncarried_units:
            corrections[directory.author_id] = WeightCorrection(directory.uncarried_units, generation_number)
        return Inheritance(None, tuple(state.inboxes), tuple(state.claims), corrections)


def _check_share(share: OpenShare, blob: Buffer, replica: ReplicaState) -> None:
    if share.is_sealed and not share.conditions:
        raise ProtocolError("a sealed share must have a condition")
    if not share.stripe_count:
        return
    if share.generation_number != replica.generation_number:
        raise ProtocolError(f"a share with mass must be of generation {replica.generation_number}")
    blocks = BLOCKS_SERIALIZER.decode(blob)
    if not share.is_sealed:
        check_magnitude(sum_blocks(blocks, split_stripes(replica.schema.bounds, share.stripe_count)))
