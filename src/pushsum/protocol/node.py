"""Wires the protocol's components together and routes network events, timers and rounds to them."""

import logging
import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

from pushsum.errors import ProtocolError
from pushsum.protocol import inheritance, messages, policy
from pushsum.protocol.adoption import Adoption
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.groups import Groups
from pushsum.protocol.handover import Handover
from pushsum.protocol.membership import Membership
from pushsum.protocol.pairs import Pairs, Purpose
from pushsum.protocol.records import AccountsRetired, PeerSighted
from pushsum.protocol.rumors import Rumors
from pushsum.protocol.settlement import Settlement
from pushsum.protocol.shares import Counterparty
from pushsum.protocol.standing import Standing
from pushsum.protocol.transfers import Transfers
from pushsum.protocol.validation import check_message
from pushsum.protocol.witness import Witness

# Above this many accounts, those of the oldest incarnations are compacted into one total.
MAX_ACCOUNT_COUNT = 20_000
# A refusal that is among this many recent ones is not logged again.
_LOGGED_REFUSAL_COUNT = 64
_WILDCARD_HOSTS = ("0.0.0.0", "[::]")
logger = logging.getLogger(__name__)


class Node:
    def __init__(self, context: Context, seeds: Sequence[str], wall_time: float) -> None:
        self._context = context
        self._active_at = context.now
        self.last_refusal: str | None = None
        self._logged_refusals: deque[str] = deque(maxlen=_LOGGED_REFUSAL_COUNT)
        inheritance.start_incarnation(context, int(wall_time))
        self.standing = standing = Standing(context)
        self.connections = connections = Connections(
            context, self._build_hello, self._handle_late_dial, self._handle_closed
        )
        self._rumors = Rumors()
        self.membership = membership = Membership(context, connections, self._rumors, seeds)
        self._witness = witness = Witness(context, connections, membership, self._rumors, standing, self._resume)
        self._settlement = settlement = Settlement(context, connections, witness, standing)
        self.transfers = transfers = Transfers(context, connections, settlement, witness, standing)
        self._pairs = pairs = Pairs(context, connections, membership, transfers, standing)
        self._groups = groups = Groups(context, connections, membership, transfers, pairs, standing)
        self.handover = Handover(context, connections, membership, pairs, transfers, settlement)
        self.adoption = Adoption(context, connections, membership, standing)
        self._handlers: dict[type, Callable[[Connection, Any], None]] = {
            messages.Hello: lambda *_: None,
            messages.Verdict: witness.handle_verdict,
            messages.Progress: lambda connection, _: connections.extend_waits(connection),
            messages.Shuffle: self._handle_shuffle,
            messages.Deposit: self._handle_deposit,
            messages.Deposited: self._handle_deposited,
            messages.Request: pairs.handle_request,
            messages.Offer: pairs.handle_offer,
            messages.Accept: pairs.handle_accept,
            messages.Decline: pairs.handle_decline,
            messages.Withdraw: pairs.handle_withdraw,
            messages.Payload: transfers.handle_payload,
            messages.RefinementRequest: transfers.handle_refinement_request,
            messages.Refinement: transfers.handle_refinement,
            messages.Staged: transfers.handle_staged,
            messages.Commit: settlement.handle_commit,
            messages.Abort: self._handle_abort,
            messages.Query: settlement.handle_query,
            messages.Ack: settlement.handle_ack,
            messages.Forgotten: settlement.handle_forgotten,
            messages.GroupJoin: groups.matchmaking.handle_join,
            messages.GroupRedirect: groups.matchmaking.handle_reply,
            messages.GroupAdmitted: groups.matchmaking.handle_reply,
            messages.GroupRoster: groups.matchmaking.handle_reply,
            messages.StripeRequest: groups.handle_request,
            messages.StripeInvite: groups.handle_stripe_message,
            messages.StripeUpload: groups.handle_stripe_message,
            messages.StripeRefinementRequest: groups.handle_stripe_message,
            messages.EstimateRequest: self.adoption.handle_request,
            messages.EstimateReply: self.adoption.handle_reply,
        }
        if len(context.state.ledger.chain) > 1:
            witness.announce_restart()
        else:
            membership.start_round()
        self.handle_timer()
        self.refresh_if_alone()

    def handle_message(self, connection: Connection, message: messages.Message) -> None:
        if self._close_connections_if_resumed():
            return
        connection.used_at = self._context.now
        try:
            check_message(message)
            if connection.counterparty is None and isinstance(message, messages.Hello):
                self._handle_hello(connection, message)
            elif connection.counterparty is not None and type(message) in self._handlers:
                self._handlers[type(message)](connection, message)
            else:
                raise ProtocolError(f"unexpected {type(message).__name__} message")
        except ProtocolError as error:
            self.record_refusal(connection, str(error))
            self.connections.close(connection, has_failed=True)
        self._groups.handle_activity(connection)
        self._pairs.serve_waitlists()
        self.handover.advance()

    def handle_timer(self) -> None:
        self._context.deadline = math.inf
        self._close_connections_if_resumed()
        self.connections.handle_timer()
        self._witness.handle_timer()
        self._pairs.handle_timer()
        self._groups.handle_timer()
        self.adoption.handle_timer()
        self.handover.advance()

    def start_round(self) -> None:
        context = self._context
        if self.handover.phase in ("left", "suspended"):
            return
        self._close_connections_if_resumed()
        self.refresh_if_alone()
        self.standing.start_round()
        self._rumors.start_round()
        self._witness.start_round()
        self.adoption.start_round()
        if not self._groups.is_busy:
            self.connections.close_idle()
        self._compact_ledger()
        self.transfers.abort_unawaited()
        self._settlement.retry()
        partner = self.membership.start_round()
        if context.can_move_mass:
            policy.release_installment(context)
            policy.merge_pending_if_safe(context, self.standing)
        self._groups.start_round()
        if not self._groups.is_mixing:
            self._pairs.start_round(partner)

    def refresh_if_alone(self) -> None:
        """The only member of a swarm holds the target, with nobody to mix with."""
        if self._context.can_move_mass and self.membership.is_alone:
            self.standing.record_mix(self.standing.clock.time, replaces_estimate=True)

    def record_refusal(self, connection: Connection | None, reason: str) -> None:
        remote = connection and (connection.address or connection.remote_host)
        refusal = f"{remote or 'a peer that dialed'}: {reason}"
        self._context.counters["connections_refused"] += 1
        if refusal not in self._logged_refusals:
            self._logged_refusals.append(refusal)
            logger.warning("Refused the connection with %s", refusal)
        self.last_refusal = refusal

    def _close_connections_if_resumed(self) -> bool:
        """After a long pause, buffered messages are stale, and must not pass for a mix before a Hello shows that."""
        active_at, self._active_at = self._active_at, self._context.now
        now, connections = self._context.now, self.connections
        if now - active_at <= connections.timeout_s or not self.standing.clock.is_too_old(active_at, now):
            return False
        # The pause may be this peer's own slow computation, to which the timeout must adapt.
        connections.handle_timer()
        connections.close_all()
        return True

    def _compact_ledger(self) -> None:
        """Bound the accounts. Only past incarnations can be retired, so a peer that never restarts starts new ones."""
        context, ledger = self._context, self._context.state.ledger
        if len(ledger.accounts) <= MAX_ACCOUNT_COUNT or not context.can_move_mass or context.is_handing_over:
            return
        # The previous incarnation stays, because an audit that is under way may have read its partners already.
        if ledger.retired_count < len(ledger.chain) - 2:
            context.write(AccountsRetired(ledger.retired_count + 1))
            return
        inheritance.renew_incarnation(context)
        self.connections.close_all()

    def _resume(self) -> None:
        """Settle what was open at the restart, and catch up without waiting for the next round."""
        self.refresh_if_alone()
        self._settlement.retry(is_urgent=True)
        if not self._context.is_handing_over:
            self._pairs.start(Purpose.PULL)

    def _build_hello(self) -> messages.Hello:
        context, state = self._context, self._context.state
        return messages.Hello(
            swarm_id=state.swarm_id,
            schema_fingerprint=state.schema.fingerprint,
            lineage=state.ledger.build_lineage(),
            joined_weight=state.ledger.joined_weight,
            address=context.address,
            wants_verdict=context.is_frozen,
            profile=self.standing.build_profile(),
        )

    def _handle_hello(self, connection: Connection, hello: messages.Hello) -> None:
        state, lineage = self._context.state, hello.lineage
        address = _resolve_address(hello.address, connection.remote_host)
        # The answering Hello goes out first, so that a refused dialer learns the reason too.
        self.connections.identify(connection, Counterparty(lineage.peer_id, lineage.head.incarnation, address))
        if hello.swarm_id != state.swarm_id:
            raise ProtocolError(f"the peer belongs to swarm {hello.swarm_id!r:.80}, not {state.swarm_id!r}")
        if hello.schema_fingerprint != state.schema.fingerprint:
            raise ProtocolError(
                f"the peer's model has schema {hello.schema_fingerprint:.80}, not {state.schema.fingerprint}: "
                "tensor names, shapes and dtypes must match"
            )
        if lineage.peer_id == state.ledger.peer_id:
            if lineage.head.incarnation == state.ledger.head.incarnation and connection.address is not None:
                self.membership.remove_permanently(connection.address, is_own=True)
            self._witness.check_evidence(lineage)
            self.connections.close(connection)
            return
        self.refresh_if_alone()
        self.standing.observe(hello.profile)
        self._witness.handle_hello(connection, hello)
        self.membership.add_partner(connection)
        self.membership.mark_leaf(connection.address, is_leaf=hello.profile.is_leaf)
        self._settlement.resume_with(connection, lineage)

    def _handle_shuffle(self, connection: Connection, shuffle: messages.Shuffle) -> None:
        self.membership.handle_shuffle(connection, shuffle)
        for rumor in shuffle.rumors:
            self._witness.handle_rumor(rumor)

    def _handle_deposit(self, connection: Connection, deposit: messages.Deposit) -> None:
        ledger = self._context.state.ledger
        if deposit.is_leaving and self.handover.phase in ("leaving", "left"):
            self.connections.close(connection)
            return
        for sighting in deposit.sightings:
            if sighting.lineage.peer_id != ledger.peer_id:
                self._witness.add_sighting(sighting)
        if deposit.is_leaving:
            if (leaver := ledger.sightings.get(connection.peer.peer_id)) is not None:
                self._context.write(PeerSighted(replace(leaver, has_left=True)))
            if connection.address is not None:
                self.membership.remove_permanently(connection.address)
        self.membership.keep_joins(connection, deposit)

    def _handle_deposited(self, connection: Connection, deposited: messages.Deposited) -> None:
        if deposited.is_leaving:
            self.handover.handle_deposited(connection)
        else:
            self.membership.handle_join_copied(connection)

    def _handle_abort(self, connection: Connection, abort: messages.Abort) -> None:
        # A payload that is still on its way must not be staged after the abort is acknowledged.
        self.transfers.cancel(abort.share_id)
        self._settlement.handle_abort(connection, abort)

    def _handle_late_dial(self, connection: Connection) -> None:
        self._pairs.abandon(connection)
        self._groups.abandon(connection)

    def _handle_closed(self, connection: Connection, has_failed: bool) -> None:
        if connection.connection_id > 0 and connection.counterparty is None and has_failed:
            self._context.counters["dials_failed"] += 1
        if has_failed and connection.address is not None:
            self.membership.remove_failed(connection.address)
        self.transfers.handle_closed(connection)
        self._pairs.abandon(connection)
        self._groups.abandon(connection)
        # The thaw or a handover may have been waiting for this connection.
        if self._context.is_frozen or self._context.is_handing_over:
            self._context.schedule(self._context.now)


def _resolve_address(advertised: str | None, remote_host: str | None) -> str | None:
    """Replace a wildcard host with the one that the connection came from."""
    if advertised is None or remote_host is None:
        return advertised
    host, _, port = advertised.rpartition(":")
    if host not in _WILDCARD_HOSTS:
        return advertised
    return f"[{remote_host}]:{port}" if ":" in remote_host else f"{remote_host}:{port}"
