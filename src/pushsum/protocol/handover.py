"""`leave` and `suspend`: hand over all mass, settle every open share, and for `leave` deposit the records."""

from itertools import islice

from pushsum.errors import PeerStateError
from pushsum.protocol import policy
from pushsum.protocol.audit import format_peer_id
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.membership import Membership
from pushsum.protocol.messages import Deposit
from pushsum.protocol.pairs import Pairs, Purpose
from pushsum.protocol.records import Left
from pushsum.protocol.settlement import Settlement
from pushsum.protocol.transfers import Transfers

_MAX_RETRY_PERIOD_S = 0.25
_DEPOSIT = "leave"
# Each batch of join records goes to a random peer. With one heir for all of them, they would collect on ever fewer
# peers, until a deposit exceeds the frame size limit (journal/resource-bounds.md).
JOIN_BATCH_SIZE = 4096


class Handover:
    def __init__(
        self,
        context: Context,
        connections: Connections,
        membership: Membership,
        pairs: Pairs,
        transfers: Transfers,
        settlement: Settlement,
    ) -> None:
        self._context = context
        self._connections = connections
        self._membership = membership
        self._pairs = pairs
        self._transfers = transfers
        self._settlement = settlement
        self._is_permanent = False
        self._is_suspended = False
        self._retry_at = 0.0
        # The length of the prefix of `Ledger.joins` that other peers have saved. That dict only grows, at its end.
        self._deposited_count = 0
        # Connection id -> the end index of the batch that it carries. The last batch has no entry.
        self._batch_ends: dict[int, int] = {}

    @property
    def phase(self) -> str | None:
        if self._context.state.has_left:
            return "left"
        if self._is_suspended:
            return "suspended"
        if self._context.is_handing_over:
            return "leaving" if self._is_permanent else "suspending"
        return None

    def begin(self, *, is_permanent: bool) -> None:
        if self.phase in ("left", "suspended") or self._context.state.is_joining:
            raise PeerStateError(f"the peer cannot hand over while it is {self.phase or 'joining'}")
        if is_permanent and self._membership.is_alone:
            raise PeerStateError("the last peer cannot leave: there is no other peer to take its mass")
        self._context.is_handing_over = True
        self._is_permanent = is_permanent
        self._retry_at = self._context.now
        self.advance()

    def cancel(self) -> None:
        if self.phase in ("leaving", "suspending"):
            self._context.is_handing_over = False

    def advance(self) -> None:
        """Take the next step, if the handover is under way. Called after every event."""
        context = self._context
        if self.phase not in ("leaving", "suspending"):
            return
        is_finished = self.find_blocker() is None
        if is_finished and not self._is_permanent:
            self._is_suspended = context.effects.must_sync = True
        elif context.is_due(self._retry_at):
            self._retry_at = context.now + min(context.period_s / 2, _MAX_RETRY_PERIOD_S)
            context.schedule(self._retry_at)
            if is_finished:
                self._deposit_records()
            elif context.can_move_mass:
                self._hand_over()

    def handle_deposited(self, connection: Connection) -> None:
        if not self._connections.fulfil(connection, _DEPOSIT):
            return
        if (batch_end := self._batch_ends.pop(connection.connection_id, None)) is not None:
            self._deposited_count = max(self._deposited_count, batch_end)
            self._retry_at = self._context.now
        elif self.phase == "leaving" and self.find_blocker() is None:
            self._context.write(Left(), sync=True)

    def find_blocker(self) -> str | None:
        """Return why the mass is not yet handed over, or None if it is."""
        state = self._context.state
        if self._context.is_frozen:
            return "the peer is frozen after a restart"
        if state.held:
            return "the peer has a debt to pay"
        if self._has_mass() and not self._membership.is_alone:
            return "no reachable peer has taken the mass"
        if self._transfers.is_receiving or self._transfers.is_sending:
            return "a transfer is still open"
        if (counterparty := self._settlement.find_unsettled(is_permanent=self._is_permanent)) is not None:
            return f"a share is unsettled with peer {format_peer_id(counterparty.peer_id)} at {counterparty.address}"
        if self._is_permanent and self._has_mass():
            return "the last peer cannot leave"
        return None

    def _has_mass(self) -> bool:
        holding = self._context.state.holding
        return holding.weight > 0 or holding.pending is not None

    def _hand_over(self) -> None:
        self._settlement.retry(is_urgent=True)
        policy.release_installment(self._context)
        if self._context.state.compute_owed_weight():
            self._pairs.start(Purpose.PULL)
        elif self._has_mass() and not self._context.state.held and not self._transfers.is_sending:
            self._pairs.start(Purpose.HANDOVER)

    def _deposit_records(self) -> None:
        if self._connections.is_awaiting(_DEPOSIT):
            return
        connection = self._membership.choose_partner(()) or self._membership.choose_dial_only_partner()
        if connection is None:
            return
        ledger, batch_end = self._context.state.ledger, self._deposited_count + JOIN_BATCH_SIZE
        joins = dict(islice(ledger.joins.items(), self._deposited_count, batch_end))
        if batch_end < len(ledger.joins):
            self._batch_ends[connection.connection_id] = batch_end
            deposit = Deposit(joins, (), True)
        else:
            self._batch_ends.pop(connection.connection_id, None)
            joins |= {ledger.peer_id: ledger.joined_weight} if ledger.joined_weight else {}
            deposit = Deposit(joins, tuple(ledger.sightings.values()), True)
        self._connections.ask(connection, deposit, _DEPOSIT)
