"""Copies of a partner's estimate, to adopt on joining or for the trainer to rebase on. No mass moves."""

import numpy as np

from pushsum.arrays import Array
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.inheritance import ADOPTED_BLOB_NAME
from pushsum.protocol.membership import Membership
from pushsum.protocol.messages import EstimateReply, EstimateRequest
from pushsum.protocol.records import Adopted
from pushsum.protocol.shares import check_values
from pushsum.protocol.standing import Standing
from pushsum.tensors import mass

_MAX_RETRY_PERIOD_S = 0.5
# Admission control for a seed that many peers join through. Those it refuses learn other contacts from it.
_MAX_COPIES_PER_ROUND = 2
_MIN_COPIED_VALUES_PER_ROUND = 2_000_000
# A peer whose only partners are adopting never mixes and so never becomes current. They must not wait for that.
_CURRENT_ESTIMATE_TIMEOUT_ROUNDS = 4
_ESTIMATE = "estimate"


class Adoption:
    def __init__(self, context: Context, connections: Connections, membership: Membership, standing: Standing) -> None:
        self._context = context
        self._connections = connections
        self._membership = membership
        self._standing = standing
        self._is_requested = context.state.is_joining
        self._retry_at = context.now
        self._needs_current_until = context.now + _CURRENT_ESTIMATE_TIMEOUT_ROUNDS * context.period_s
        self._copy_count = 0
        self._values: Array | None = None

    def request(self) -> None:
        self._is_requested, self._values = True, None
        self._retry_at = self._context.now
        self.handle_timer()

    def take_values(self) -> Array | None:
        values, self._values = self._values, None
        return values

    def start_round(self) -> None:
        self._copy_count = 0

    def handle_timer(self) -> None:
        context = self._context
        if not self._is_requested or not context.is_due(self._retry_at):
            return
        if self._membership.is_alone:
            self._finish(None)
            return
        self._retry_at = context.now + min(context.period_s / 2, _MAX_RETRY_PERIOD_S)
        context.schedule(self._retry_at)
        if self._connections.is_awaiting(_ESTIMATE):
            return
        # Dial-only peers are in no view, but they may be the only ones that have joined.
        dialers = [each for each in self._connections.list_dial_only() if not each.waits]
        use_dialer = dialers and context.rng.random() < len(dialers) / (len(dialers) + self._membership.contact_count)
        connection = context.rng.choice(dialers) if use_dialer else self._membership.choose_partner(())
        if connection is not None:
            needs_current = not context.state.is_joining or context.now < self._needs_current_until
            self._connections.ask(connection, EstimateRequest(needs_current), _ESTIMATE)

    def handle_request(self, connection: Connection, request: EstimateRequest) -> None:
        state = self._context.state
        limit = max(_MAX_COPIES_PER_ROUND, _MIN_COPIED_VALUES_PER_ROUND // state.schema.size)
        values = None
        is_suitable = self._standing.is_current if request.needs_current else self._context.can_move_mass
        if is_suitable and self._copy_count < limit:
            self._copy_count += 1
            values = mass.round_to_float32(state.holding.estimate)
        self._connections.send(connection, EstimateReply(values))

    def handle_reply(self, connection: Connection, reply: EstimateReply) -> None:
        if self._connections.fulfil(connection, _ESTIMATE) and self._is_requested and reply.values is not None:
            check_values(reply.values, self._context.state.schema.size)
            self._finish(reply.values)

    def _finish(self, values: Array | None) -> None:
        context = self._context
        self._is_requested = False
        if not context.state.is_joining:
            self._values = context.state.holding.estimate.copy() if values is None else values
            return
        if values is not None:
            context.archive.save_blob(ADOPTED_BLOB_NAME, [values.view(np.uint8).data])
        context.write(Adopted(values), sync=True)
        self._standing.record_mix(self._standing.clock.time, replaces_estimate=True)
        # The Hello on each open connection said that this peer had no weight.
        self._connections.close_all()
        self._membership.visit_anchors()
