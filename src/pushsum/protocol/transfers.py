"""The first half of an exchange: a payload moves, and the receiver saves it as staged.

The sender owns the share throughout, so a broken transfer traps no mass: the sender aborts it alone.
"""

from collections import deque
from dataclasses import dataclass

from pushsum.errors import ProtocolError
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.messages import Payload, Staged
from pushsum.protocol.records import ShareReceived, ShareReserved
from pushsum.protocol.settlement import Settlement
from pushsum.protocol.shares import Plan, RawContent, ShareId
from pushsum.protocol.standing import Standing
from pushsum.protocol.weights import MAX_UNITS
from pushsum.protocol.witness import Witness

_DURATION_SAMPLE_COUNT = 256


@dataclass(frozen=True, slots=True)
class _Transfer:
    connection: Connection
    started_at: float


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
        # Seconds from offer to commit of recent shares.
        self.durations_s: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)

    def allocate_number(self) -> int:
        self._last_number += 1
        return self._last_number

    def count_outbound(self) -> tuple[int, int]:
        """Return how many transfers are open, and how many of those are progressing."""
        return self._count(self._outbound)

    def count_inbound(self) -> tuple[int, int]:
        return self._count(self._inbound)

    def send(self, connection: Connection, number: int, weight: int, plan: Plan, started_at: float) -> None:
        context = self._context
        share_id = (context.state.ledger.head.incarnation, number)
        # A receiver in doubt can ask a reachable sender. Any other sender must remember to tell it.
        context.write(ShareReserved(number, connection.peer, weight, plan), sync=not self._connections.is_reachable)
        share_mass = context.state.outgoing[share_id].mass
        if share_mass is None:
            raise RuntimeError(f"share {share_id} was not reserved")
        content = RawContent(share_mass.values, share_mass.scale)
        context.counters["values_sent"] += len(share_mass.values)
        self._outbound[share_id] = _Transfer(connection, started_at)
        payload = Payload(number, weight, context.sequence, self._standing.clock.mixed_at, content)
        self._connections.ask(connection, payload, share_id)

    def expect(self, connection: Connection, number: int) -> None:
        """Open a slot for the payload of an accepted offer."""
        share_id = (connection.peer.incarnation, number)
        self._inbound[share_id] = _Transfer(connection, self._context.now)
        self._connections.expect(connection, share_id)

    def cancel(self, share_id: ShareId) -> bool:
        """Free the slot of a payload that will not come. Return whether there was one."""
        transfer = self._inbound.pop(share_id, None)
        if transfer is not None:
            self._connections.fulfil(transfer.connection, share_id)
        return transfer is not None

    def is_new(self, connection: Connection, number: int) -> bool:
        """Return whether no share with this or a later number is staged from the sender, or ever was."""
        ledger = self._context.state.ledger
        account = ledger.accounts.get((ledger.head.incarnation, connection.peer.incarnation))
        return number > (account.last_staged_number if account else 0)

    def handle_payload(self, connection: Connection, payload: Payload) -> None:
        share_id = (connection.peer.incarnation, payload.number)
        if not self.cancel(share_id):
            return
        if not 0 <= payload.weight < MAX_UNITS or not self.is_new(connection, payload.number):
            raise ProtocolError(f"share {payload.number} is out of order or has the weight {payload.weight}")
        self._witness.observe_sequence(connection, payload.sequence)
        record = ShareReceived(
            payload.number, connection.peer, payload.weight, payload.sequence, payload.mixed_at, payload.content
        )
        self._context.write(record, sync=True)
        self._connections.ask(connection, Staged(payload.number, self._context.sequence), share_id)

    def handle_staged(self, connection: Connection, staged: Staged) -> None:
        share_id = (self._context.state.ledger.head.incarnation, staged.number)
        transfer = self._outbound.get(share_id)
        if transfer is None or transfer.connection is not connection:
            return
        del self._outbound[share_id]
        share = self._context.state.outgoing.get(share_id)
        # A Query may have aborted the share meanwhile.
        if share is not None and share.mass is not None:
            self._connections.fulfil(connection, share_id)
            self._settlement.commit(connection, share_id, staged.sequence)
            self.durations_s.append(self._context.now - transfer.started_at)

    def handle_closed(self, connection: Connection) -> None:
        for share_id in [key for key, transfer in self._outbound.items() if transfer.connection is connection]:
            del self._outbound[share_id]
            self._settlement.abort(share_id)
        for share_id in [key for key, transfer in self._inbound.items() if transfer.connection is connection]:
            del self._inbound[share_id]
        self._context.counters["exchanges_broken"] += sum(isinstance(key, tuple) for key in connection.waits)

    def _count(self, transfers: dict[ShareId, _Transfer]) -> tuple[int, int]:
        is_unresponsive = self._connections.is_unresponsive
        return len(transfers), sum(not is_unresponsive(transfer.connection) for transfer in transfers.values())
