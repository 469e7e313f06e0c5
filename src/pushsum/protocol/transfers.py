"""The first half of an exchange: a payload moves, is refined until its hash matches, and is saved as staged.

The sender owns the share throughout, so a broken transfer traps no mass: the sender aborts it alone.
"""

from collections import deque
from dataclasses import dataclass

from pushsum.arrays import Buffer, Float64Array
from pushsum.protocol.budget import ByteBudget
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.messages import Payload, Refinement, RefinementRequest, Staged
from pushsum.protocol.records import ShareClosed, ShareReceived, ShareRefined, ShareReserved
from pushsum.protocol.settlement import Settlement
from pushsum.protocol.shares import Content, LatticeContent, LatticePlan, Plan, RawContent, ShareId, StripeContent
from pushsum.protocol.standing import Standing
from pushsum.protocol.witness import Witness
from pushsum.tensors import lattice

_DURATION_SAMPLE_COUNT = 256
# Each open transfer of the whole model holds a share in memory. Stalled ones count only toward the larger limit.
_MAX_PROGRESSING_COUNT = 2
_MAX_OPEN_COUNT = 4


@dataclass(slots=True)
class _Transfer:
    connection: Connection
    is_stripe: bool
    started_at: float
    # The number of updates saved when the transfer started.
    update_count: int
    byte_count: int = 0
    rounded: lattice.Lattice | None = None


class Transfers:
    def __init__(
        self, context: Context, connections: Connections, settlement: Settlement, witness: Witness, standing: Standing
    ) -> None:
        self._context = context
        self._connections = connections
        self._settlement = settlement
        self._witness = witness
        self._standing = standing
        self._last_number = 0
        self._outbound: dict[ShareId, _Transfer] = {}
        self._inbound: dict[ShareId, _Transfer] = {}
        self.budget = ByteBudget(context)
        # Seconds from the acceptance to the commit of recent shares.
        self.durations_s: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)

    @property
    def is_sending(self) -> bool:
        return bool(self._outbound)

    @property
    def is_sending_stripe(self) -> bool:
        return any(transfer.is_stripe for transfer in self._outbound.values())

    @property
    def is_receiving(self) -> bool:
        return bool(self._inbound)

    @property
    def can_send(self) -> bool:
        return self._has_room(self._outbound)

    @property
    def can_receive(self) -> bool:
        return self._has_room(self._inbound)

    @property
    def has_spare_slot(self) -> bool:
        return self._has_room(self._inbound, _MAX_PROGRESSING_COUNT + 1)

    def allocate_number(self) -> int:
        self._last_number += 1
        return self._last_number

    def send(
        self, connection: Connection, number: int, weight: int, plan: Plan, distances: Float64Array | None = None
    ) -> None:
        """Reserve a share and send its payload. A lattice share needs the `distances` to the receiver's estimate."""
        context = self._context
        share_id = (context.state.ledger.head.incarnation, number)
        # A receiver in doubt can ask a reachable sender. Any other sender must remember to tell it.
        context.write(ShareReserved(number, connection.peer, weight, plan), sync=not self._connections.is_reachable)
        share = context.state.outgoing[share_id]
        if share.mass is None:
            raise RuntimeError(f"share {share_id} was not reserved")
        transfer = self._outbound[share_id] = self._create_transfer(connection, isinstance(plan, StripeContent))
        content: Content
        if isinstance(plan, LatticePlan) and share.steps is not None and distances is not None:
            transfer.rounded = lattice.Lattice(share.mass.values, share.steps, plan.seed)
            content = LatticeContent(lattice.encode_points(transfer.rounded, context.state.schema.bounds, distances))
        else:
            content = plan if isinstance(plan, StripeContent) else RawContent(share.mass.values, share.mass.scale)
        self._spend(transfer, content.values.data if isinstance(content, RawContent) else content.data)
        context.counters["values_sent"] += len(share.mass.values)
        payload = Payload(number, weight, context.sequence, self._standing.clock.mixed_at, content)
        self._connections.ask(connection, payload, share_id)

    def expect(self, connection: Connection, number: int, *, is_stripe: bool = False) -> None:
        """Open a slot for a share that `is_new`. Only a payload with a slot is staged, so none is staged twice."""
        share_id = (connection.peer.incarnation, number)
        self._inbound[share_id] = self._create_transfer(connection, is_stripe)
        self._connections.expect(connection, share_id)

    def is_expecting(self, share_id: ShareId) -> bool:
        return share_id in self._inbound

    def cancel(self, share_id: ShareId) -> bool:
        """Free the slot of a share that will not be staged. Return whether there was one."""
        transfer = self._inbound.pop(share_id, None)
        if transfer is not None and transfer.is_stripe:
            # An owner waits for stragglers for a part of the timeout, so its delay must not raise the timeout.
            transfer.connection.waits.pop(share_id, None)
        elif transfer is not None:
            self._connections.fulfil(transfer.connection, share_id)
        if share_id in self._context.state.partial:
            self._context.write(ShareClosed(share_id))
        return transfer is not None

    def is_new(self, connection: Connection, number: int) -> bool:
        """Return whether no share with this or a later number is staged from the sender, or ever was."""
        ledger = self._context.state.ledger
        account = ledger.accounts.get((ledger.head.incarnation, connection.peer.incarnation))
        return number > (account.last_staged_number if account else 0)

    def handle_payload(self, connection: Connection, payload: Payload) -> None:
        share_id = (connection.peer.incarnation, payload.number)
        if share_id not in self._inbound or share_id in self._context.state.partial:
            return
        self._witness.observe_sequence(connection, payload.sequence)
        record = ShareReceived(
            payload.number, connection.peer, payload.weight, payload.sequence, payload.mixed_at, payload.content
        )
        self._context.write(record)
        self._answer_payload(connection, share_id)

    def handle_refinement_request(self, connection: Connection, request: RefinementRequest) -> None:
        share_id = (self._context.state.ledger.head.incarnation, request.number)
        transfer = self._outbound.get(share_id)
        if transfer is not None and transfer.connection is connection and transfer.rounded is not None:
            data = lattice.encode_refinement(transfer.rounded, self._context.state.schema.bounds, request.content)
            self._spend(transfer, data)
            self._context.counters["refinements_sent"] += 1
            self._connections.ask(connection, Refinement(request.number, data), share_id)

    def handle_refinement(self, connection: Connection, refinement: Refinement) -> None:
        share_id = (connection.peer.incarnation, refinement.number)
        if share_id in self._context.state.partial:
            self._context.write(ShareRefined(share_id, refinement.content))
            self._answer_payload(connection, share_id)

    def handle_staged(self, connection: Connection, staged: Staged) -> None:
        share_id = (self._context.state.ledger.head.incarnation, staged.number)
        transfer = self._outbound.get(share_id)
        if transfer is None or transfer.connection is not connection:
            return
        del self._outbound[share_id]
        self._connections.fulfil(connection, share_id)
        self._abort_overtaken(transfer)
        share = self._context.state.outgoing.get(share_id)
        # A Query may have aborted the share meanwhile.
        if share is not None and share.mass is not None:
            self._settlement.commit(connection, share_id, staged.sequence)
            self._standing.record_sent_updates(transfer.update_count)
            self._standing.pace.observe_transfer(transfer.byte_count, transfer.started_at)
            self.durations_s.append(self._context.now - transfer.started_at)

    def handle_closed(self, connection: Connection) -> None:
        self._context.counters["exchanges_broken"] += sum(isinstance(key, tuple) for key in connection.waits)
        for share_id in [key for key, transfer in self._outbound.items() if transfer.connection is connection]:
            self._abort(share_id)
        connection.waits.clear()
        for share_id in [key for key, transfer in self._inbound.items() if transfer.connection is connection]:
            self.cancel(share_id)

    def abort_unawaited(self) -> None:
        """Free the slots of shares that were settled by a Query, and whose Staged never arrived."""
        for share_id, transfer in list(self._outbound.items()):
            if share_id not in transfer.connection.waits:
                self._abort(share_id)

    def _create_transfer(self, connection: Connection, is_stripe: bool) -> _Transfer:
        return _Transfer(connection, is_stripe, self._context.now, self._context.state.receipts.count)

    def _abort(self, share_id: ShareId) -> None:
        self._outbound.pop(share_id).connection.waits.pop(share_id, None)
        self._settlement.abort(share_id)

    def _abort_overtaken(self, staged: _Transfer) -> None:
        """Abort much older transfers on the same connection. Its other traffic keeps them from timing out."""
        cutoff = staged.started_at - self._connections.timeout_s
        for share_id, transfer in list(self._outbound.items()):
            if transfer.connection is staged.connection and transfer.started_at < cutoff:
                self._abort(share_id)

    def _answer_payload(self, connection: Connection, share_id: ShareId) -> None:
        context = self._context
        if (partial := context.state.partial.get(share_id)) is not None:
            self._connections.ask(connection, RefinementRequest(share_id[1], partial.decoding.request), share_id)
            return
        self.cancel(share_id)
        context.effects.must_sync = True
        self._connections.ask(connection, Staged(share_id[1], context.sequence), share_id)

    def _spend(self, transfer: _Transfer, data: Buffer) -> None:
        byte_count = memoryview(data).nbytes
        transfer.byte_count += byte_count
        self.budget.spend(byte_count)

    def _has_room(
        self, transfers: dict[ShareId, _Transfer], max_progressing_count: int = _MAX_PROGRESSING_COUNT
    ) -> bool:
        connections = [transfer.connection for transfer in transfers.values() if not transfer.is_stripe]
        progressing_count = sum(not self._connections.is_unresponsive(connection) for connection in connections)
        return len(connections) < _MAX_OPEN_COUNT and progressing_count < max_progressing_count
