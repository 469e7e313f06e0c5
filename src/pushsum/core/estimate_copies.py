"""Copies of an estimate, for a partner or a client to read. They change no account."""

import math

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Array
from pushsum.codec.vectors import decode_vector, encode_bit_exact
from pushsum.core.node import ShareNode
from pushsum.errors import ProtocolError
from pushsum.overlay.connections import Connection
from pushsum.tensors.arithmetic import round_to_float32
from pushsum.wire.messages import EstimateReply, EstimateRequest, ExportReply

_REQUEST_KEY = "estimate"


class EstimateCopies:
    def __init__(self, node: ShareNode) -> None:
        self._node = node
        self._connections = node.overlay.connections
        # When to ask a partner next. Infinite unless the application has requested a copy.
        self._request_at = math.inf
        # A generation number, and an estimate of that generation.
        self._values: tuple[int, Array] | None = None
        self._sent_count = 0

    def request_values(self) -> None:
        """Start to fetch a current partner's estimate, which `take_values` then returns once."""
        self._values, self._request_at = None, self._node.clock.now
        self._node.clock.schedule(self._request_at)

    def take_values(self) -> Array | None:
        """Return the copy once. One from before a switch of generations is requested again."""
        if self._values is None:
            return None
        (generation_number, values), self._values = self._values, None
        if generation_number != self._node.state.generation_number:
            self.request_values()
            return None
        return values

    def start_round(self) -> None:
        self._sent_count = 0

    def advance(self) -> None:
        node, clock = self._node, self._node.clock
        if not clock.is_due(self._request_at):
            return
        self._request_at = clock.now + clock.poll_s
        if node.engine.is_alone and node.is_current:
            self._store_values(node.engine.get_estimate())
        elif not (partners := [each for each in self._connections if each.can_mix]):
            node.overlay.membership.sample(2)
        elif not any(_REQUEST_KEY in each.requests for each in partners):
            self._connections.send_request(node.rng.choice(partners), EstimateRequest(), _REQUEST_KEY)
        clock.schedule(self._request_at)

    def handle_request(self, connection: Connection, _: EstimateRequest) -> None:
        stripes = self._copy_estimate() if self._node.is_current else ()
        self._connections.send(connection, EstimateReply(stripes))

    def handle_export_request(self, connection: Connection, refusal: str | None) -> None:
        """Send the estimate on `connection`, or else `refusal`, which says why the estimate is not current."""
        state, stripes = self._node.state, () if refusal else self._copy_estimate()
        if not (stripes or refusal):
            refusal = "it has reached its limit of copies for this round"
        round_index = int(self._get_mix_time() / self._node.clock.period_s)
        self._connections.send(
            connection, ExportReply(state.schema, stripes, round_index, state.generation_number, refusal)
        )

    def handle_reply(self, connection: Connection, reply: EstimateReply) -> None:
        if self._connections.complete_request(connection, _REQUEST_KEY) is None or not reply.stripes:
            return
        schema, stripes = self._node.state.schema, self._node.state.replica.stripes
        if len(reply.stripes) != len(stripes):
            raise ProtocolError(f"expected an estimate of {len(stripes)} stripes, got {len(reply.stripes)}")
        values = np.empty(schema.size, schema.estimate_dtype)
        for stripe, data in zip(stripes, reply.stripes, strict=True):
            decoded = decode_vector(data, stripe.bounds)
            stripe.select(values)[:] = round_to_float32(decoded) if values.itemsize == 4 else decoded
        self._store_values(values)

    def _store_values(self, values: Array) -> None:
        self._values, self._request_at = (self._node.state.generation_number, values), math.inf

    def _get_mix_time(self) -> float:
        return self._node.clock.to_swarm_time(self._node.clock.mixed_at or 0.0)

    def _copy_estimate(self) -> tuple[bytes, ...]:
        """Return the coded stripes, or none if this round's limit is reached."""
        replica = self._node.state.replica
        if self._sent_count >= compute_max_copy_count(replica.schema.size):
            return ()
        self._sent_count += 1
        values = self._node.engine.get_estimate()
        return tuple(encode_bit_exact(stripe.select(values), stripe.bounds) for stripe in replica.stripes)


def compute_max_copy_count(parameter_count: int) -> int:
    """Return how many copies of its estimate a peer sends in one round."""
    return max(tuning.MAX_COPIES_PER_ROUND, tuning.MIN_COPIED_VALUES_PER_ROUND // parameter_count)
