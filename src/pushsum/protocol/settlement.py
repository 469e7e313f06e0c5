"""The second half of an exchange: from a staged share to both ends having forgotten it.

    receiver -- Staged --> sender: saves the commit; that one write decides ownership
    receiver <-- Commit -- sender
    receiver -- Ack -----> sender: the credit is saved
    receiver <-- Forgotten

Until the commit the sender may abort alone. No timeout refunds a committed share or drops a staged one: each end
repeats its last message, on any connection to the other, until it is answered. A sender with no record of a share
has not committed it, because it forgets a commit only after the Ack.

An Abort or Ack from a later incarnation of the other end may come from a clone, while the original goes on to commit
or to ask. The share then stays dormant for a while: nobody is dialed for it, but a Commit or Query is honored, and the
Commit is repeated to each other copy of the receiver that is connected.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import product

from pushsum.protocol import inheritance, policy
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.lineage import Lineage
from pushsum.protocol.messages import Abort, Ack, Commit, Forgotten, Message, Query
from pushsum.protocol.records import ShareAborted, ShareClosed, ShareCommitted, ShareCredited, ShareMadeDormant
from pushsum.protocol.shares import Counterparty, ShareId
from pushsum.protocol.standing import Standing
from pushsum.protocol.witness import Witness

_MAX_RETRY_PERIOD_ROUNDS = 8
# An aborted or credited share has no weight in doubt. It is repeated only to spare the other end the doubt, so it
# delays a handover for only a few timeouts, and is dropped once the other end counts as departed.
_GRACE_TIMEOUT_COUNT = 2
_MIN_EXPIRY_ROUNDS = 256
# Each dormant incoming share keeps its mass in memory.
_MAX_DORMANT_INCOMING_COUNT = 2


@dataclass(frozen=True, slots=True)
class _OpenShare:
    share_id: ShareId
    counterparty: Counterparty
    message: Message
    is_in_doubt: bool


@dataclass(slots=True)
class _Retry:
    first_seen_at: float
    due_at: float


class Settlement:
    def __init__(self, context: Context, connections: Connections, witness: Witness, standing: Standing) -> None:
        self._context = context
        self._connections = connections
        self._witness = witness
        self._standing = standing
        self._retries: dict[ShareId, _Retry] = {}
        # For each dormant commit, the incarnations that have acknowledged it since this peer started.
        self._acknowledgers: dict[ShareId, set[int]] = {}

    def commit(self, connection: Connection, share_id: ShareId, staged_sequence: int) -> None:
        self._witness.observe_sequence(connection, staged_sequence)
        keeps_estimate = self._standing.defers_mass or self._context.state.holding.pending is not None
        self._context.write(ShareCommitted(share_id, staged_sequence, keeps_estimate), sync=True)
        policy.merge_pending_if_safe(self._context, self._standing)
        self._context.counters["shares_sent"] += 1
        self._connections.ask(connection, self._describe_outcome(share_id), share_id)

    def abort(self, share_id: ShareId) -> None:
        share = self._context.state.outgoing.get(share_id)
        if share is not None and share.mass is not None:
            self._context.write(ShareAborted(share_id))
            self._context.counters["shares_aborted"] += 1

    def handle_commit(self, connection: Connection, commit: Commit) -> None:
        context = self._context
        # An old disk must not acknowledge a share that only the disk it was copied from has staged.
        if context.is_frozen or not context.state.ledger.has_reached(
            commit.receiver_incarnation, commit.staged_sequence
        ):
            return
        self._witness.observe_sequence(connection, commit.sequence)
        share = context.state.incoming.get(commit.share_id)
        if share is not None and share.mass is not None:
            self._credit(commit.share_id)
        self._connections.ask(connection, Ack(commit.share_id, context.sequence), commit.share_id)

    def handle_abort(self, connection: Connection, abort: Abort) -> None:
        if self._context.is_frozen:
            return
        if (share := self._context.state.incoming.get(abort.share_id)) is not None:
            is_final = share.mass is None or connection.peer.incarnation == share.sender.incarnation
            self._close_share(abort.share_id, is_final=is_final, sync=True)
        self._connections.ask(connection, Ack(abort.share_id, self._context.sequence), abort.share_id)

    def handle_query(self, connection: Connection, query: Query) -> None:
        context = self._context
        share = context.state.outgoing.get(query.share_id)
        # Only the disk that sent a share may say that it is aborted; a copy of it may have missed the commit.
        may_abort = not context.is_frozen and context.state.ledger.has_reached(query.share_id[0], query.sender_sequence)
        if may_abort or (share is not None and share.is_committed):
            self.abort(query.share_id)
            self._connections.ask(connection, self._describe_outcome(query.share_id), query.share_id)

    def handle_ack(self, connection: Connection, ack: Ack) -> None:
        share = self._context.state.outgoing.get(ack.share_id)
        if share is not None and share.mass is not None:
            return
        self._connections.fulfil(connection, ack.share_id)
        if share is not None:
            self._witness.observe_sequence(connection, ack.sequence)
            # If this record is lost, the sender asks again. It cannot ask a receiver that accepts no connections.
            is_final = not share.is_committed or connection.peer.incarnation == share.receiver.incarnation
            self._close_share(ack.share_id, is_final=is_final, sync=connection.peer.address is None)
            if not is_final:
                self._acknowledgers.setdefault(ack.share_id, set()).add(connection.peer.incarnation)
        self._connections.send(connection, Forgotten(ack.share_id))

    def handle_forgotten(self, connection: Connection, forgotten: Forgotten) -> None:
        self._connections.fulfil(connection, forgotten.share_id)
        share = self._context.state.incoming.get(forgotten.share_id)
        if share is not None and share.mass is None:
            self._context.write(ShareClosed(forgotten.share_id))

    def resume_with(self, connection: Connection, lineage: Lineage | None = None) -> None:
        """Repeat the last message of every open share with the peer at the other end of `connection`."""
        incarnations = {link.incarnation for link in lineage.links} if lineage else {connection.peer.incarnation}
        for share in self._iterate_open_shares():
            counterparty = share.counterparty
            if counterparty.peer_id == connection.peer.peer_id or counterparty.incarnation in incarnations:
                # No wait is registered: the other end stays silent while it is frozen.
                self._connections.send(connection, share.message)

    def retry(self, *, is_urgent: bool = False) -> None:
        """Reach the other end of each open share, at intervals that grow with its age unless `is_urgent`."""
        context, now = self._context, self._context.now
        expiry_s = max(context.settings.departure_timeout_s, _MIN_EXPIRY_ROUNDS * context.period_s)
        self._expire_dormant_shares(expiry_s)
        self._repeat_dormant_commits()
        retries, self._retries = self._retries, {}
        # Other traffic on a connection extends its waits, so an awaited reply is trusted for only one timeout.
        awaited = {key for connection in self._connections for key in connection.waits}
        for share in list(self._iterate_open_shares()):
            retry = self._retries[share.share_id] = retries.get(share.share_id) or _Retry(now, now)
            age_s = now - retry.first_seen_at
            if not share.is_in_doubt and age_s > expiry_s:
                context.write(ShareClosed(share.share_id))
            elif (share.share_id not in awaited or age_s > self._connections.timeout_s) and (
                is_urgent or now >= retry.due_at
            ):
                retry.due_at = now + min(age_s / 2, _MAX_RETRY_PERIOD_ROUNDS * context.period_s)
                self._reach(share)

    def find_unsettled(self, *, is_permanent: bool) -> Counterparty | None:
        """Return a peer with which a share must settle before a handover can finish."""
        context = self._context
        grace_start = context.now - _GRACE_TIMEOUT_COUNT * self._connections.timeout_s
        departure_time = self._standing.clock.time - context.settings.departure_timeout_s
        for share in self._iterate_open_shares():
            retry = self._retries.get(share.share_id)
            sighting = context.state.ledger.sightings.get(share.counterparty.peer_id)
            # A suspended peer keeps its disk, so it can still settle with a departed peer that returns.
            must_settle = is_permanent or (sighting is not None and sighting.seen_at > departure_time)
            if (share.is_in_doubt and must_settle) or retry is None or retry.first_seen_at > grace_start:
                return share.counterparty
        return None

    def _close_share(self, share_id: ShareId, *, is_final: bool, sync: bool) -> None:
        record = ShareClosed(share_id) if is_final else ShareMadeDormant(share_id, self._standing.clock.time)
        self._context.write(record, sync=sync)

    def _expire_dormant_shares(self, expiry_s: float) -> None:
        state, cutoff = self._context.state, self._standing.clock.time - expiry_s
        incoming_ids = [share_id for share_id, share in state.incoming.items() if share.dormant_since is not None]
        excess_ids = incoming_ids[:-_MAX_DORMANT_INCOMING_COUNT]
        for share_id, share in (state.incoming | state.outgoing).items():
            if share.dormant_since is not None and (share.dormant_since < cutoff or share_id in excess_ids):
                self._context.write(ShareClosed(share_id))

    def _repeat_dormant_commits(self) -> None:
        """Reach a copy of the receiver that never asks, because a copy of this peer has told it of an abort."""
        dormant = {key: share for key, share in self._context.state.outgoing.items() if share.dormant_since is not None}
        self._acknowledgers = {share_id: self._acknowledgers.get(share_id, set()) for share_id in dormant}
        for (share_id, share), connection in product(dormant.items(), self._connections):
            links = connection.lineage.links if connection.lineage else ()
            is_receiver = any(link.incarnation == share.receiver.incarnation for link in links)
            if is_receiver and connection.peer.incarnation not in self._acknowledgers[share_id]:
                self._connections.send(connection, self._describe_outcome(share_id))

    def _reach(self, share: _OpenShare) -> None:
        counterparty = share.counterparty
        connection = next(
            (each for each in self._connections if each.counterparty and each.peer.peer_id == counterparty.peer_id),
            None,
        )
        sighting = self._context.state.ledger.sightings.get(counterparty.peer_id)
        address = sighting.address if sighting else counterparty.address
        if connection is not None:
            self._connections.send(connection, share.message)
        elif address is not None:
            # The share's message follows the other end's Hello.
            self._connections.connect(address)

    def _iterate_open_shares(self) -> Iterator[_OpenShare]:
        context = self._context
        for share_id, outgoing in context.state.outgoing.items():
            is_decided = outgoing.is_committed or (outgoing.mass is None and not context.is_frozen)
            if is_decided and outgoing.dormant_since is None:
                yield _OpenShare(share_id, outgoing.receiver, self._describe_outcome(share_id), outgoing.is_committed)
        if context.is_frozen:
            return
        for share_id, incoming in context.state.incoming.items():
            if incoming.mass is None:
                yield _OpenShare(share_id, incoming.sender, Ack(share_id, context.sequence), False)
            elif incoming.dormant_since is None:
                yield _OpenShare(share_id, incoming.sender, Query(share_id, incoming.sender_sequence), True)

    def _describe_outcome(self, share_id: ShareId) -> Commit | Abort:
        share = self._context.state.outgoing.get(share_id)
        if share is None or not share.is_committed:
            return Abort(share_id)
        return Commit(share_id, share.receiver.incarnation, share.staged_sequence, self._context.sequence)

    def _credit(self, share_id: ShareId) -> None:
        context, state, standing = self._context, self._context.state, self._standing
        share = state.incoming[share_id]
        depth = state.ledger.find_depth(share.receiver_incarnation)
        inherited = None
        if share.mass is not None and depth is not None and depth < len(state.ledger.chain) - 1:
            values = share.mass.expand(state.schema.size)
            inherited = inheritance.archive_inheritance(context, values, share.weight, depth)
        mode = policy.choose_credit_mode(state.holding, standing, share, is_debtor=state.compute_owed_weight() > 0)
        context.write(ShareCredited(share_id, mode, inherited), sync=True)
        context.counters["shares_received"] += 1
        if standing.clock.is_too_old(share.mixed_at, standing.clock.mixed_at):
            context.counters["stale_shares_received"] += 1
        if mode == "hold":
            context.counters["stale_shares_limited"] += 1
        # A stripe, which has no weight, counts as a mix only together with the rest of its group's.
        elif share.weight:
            standing.record_mix(share.mixed_at, replaces_estimate=mode == "replace")
            # A slow peer's own rounds are too rare to release its held mass.
            policy.release_installment(context)
        policy.merge_pending_if_safe(context, standing)
