"""The interface between the pure protocol and its drivers, the asyncio runtime and the simulator.

Each call takes the monotonic time `now` and performs no I/O except through the archive. After any batch of calls, the
driver takes the effects, performs them in order, and only then reveals the calls' results. Not thread-safe.
"""

import random
from collections.abc import Sequence
from itertools import islice

import numpy as np

from pushsum.arrays import Array
from pushsum.errors import PeerStateError
from pushsum.protocol import audit, updates
from pushsum.protocol.context import Context
from pushsum.protocol.effects import Archive, Effects
from pushsum.protocol.inheritance import ADOPTED_BLOB_NAME
from pushsum.protocol.messages import AuditReply, AuditRequest, Message
from pushsum.protocol.node import Node
from pushsum.protocol.state import PeerState
from pushsum.protocol.weights import to_float
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings

_RECENT_PARTNER_COUNT = 64


class PeerCore:
    def __init__(
        self,
        state: PeerState,
        settings: SwarmSettings,
        archive: Archive,
        *,
        address: str | None,
        seeds: Sequence[str],
        rng: random.Random,
        now: float,
        wall_time: float,
    ) -> None:
        """Start a new incarnation on `state`, which must be durable. `address` is None for a dial-only peer."""
        if state.has_left:
            raise PeerStateError("this peer has left the swarm; join again with an empty data directory")
        self.state = state
        self._context = Context(state, settings, archive, rng, address, now)
        self._node = Node(self._context, seeds, wall_time)
        self._round_deadline = now + rng.random() * settings.round_period_s

    @property
    def phase(self) -> str:
        if self.state.is_joining:
            return "joining"
        return self._node.handover.phase or ("frozen" if self._context.is_frozen else "active")

    @property
    def is_making_first_contact(self) -> bool:
        """True while dials are open that may yet copy a new peer's join, or tell a restarted one the swarm's time."""
        ledger, node = self.state.ledger, self._node
        is_new = len(ledger.chain) == 1 and ledger.joined_weight > 0
        has_contact = bool(ledger.join_holders) if is_new else node.standing.clock.has_heard_partner
        return not has_contact and any(connection.waits for connection in node.connections)

    def take_effects(self) -> Effects:
        effects, self._context.effects = self._context.effects, Effects()
        return effects

    def handle_connected(self, connection_id: int, remote_host: str, now: float) -> None:
        """Report a finished handshake. The driver numbers inbound connections -1, -2, and so on."""
        connections = self._advance_to(now).connections
        connection = connections.accept(connection_id) if connection_id < 0 else connections.get(connection_id)
        if connection is not None:
            connection.remote_host = remote_host

    def handle_message(self, connection_id: int, message: Message, now: float) -> None:
        node = self._advance_to(now)
        connection = node.connections.get(connection_id)
        if connection is None:
            return
        if isinstance(message, AuditRequest):
            node.connections.extend_waits(connection)
            node.connections.send(connection, AuditReply(self.get_ledger_report(now)))
        else:
            node.handle_message(connection, message)

    def handle_progress(self, connection_id: int, now: float) -> None:
        """Report that part of a still incomplete message has arrived."""
        connections = self._advance_to(now).connections
        if (connection := connections.get(connection_id)) is not None:
            connections.report_progress(connection)

    def handle_disconnected(self, connection_id: int, now: float, refusal: str | None = None) -> None:
        """Report a closed connection or a failed dial, with the reason if TLS or framing refused it."""
        node = self._advance_to(now)
        connection = node.connections.get(connection_id)
        if refusal is not None:
            node.record_refusal(connection, refusal)
        if connection is not None:
            # An established connection may be cut at any time; only a failed dial says that the peer is gone.
            node.connections.remove(connection, has_failed=connection.counterparty is None)

    def get_deadline(self) -> float:
        """Return when to call `handle_timer`, which may be infinity."""
        return self._context.deadline

    def handle_timer(self, now: float) -> None:
        self._advance_to(now).handle_timer()

    def get_round_deadline(self) -> float:
        """Return when to call `start_round`."""
        return self._round_deadline

    def start_round(self, now: float) -> None:
        period_s = self._context.period_s
        # Rounds keep their phase, and missed ones are skipped.
        self._round_deadline += period_s * max(1, (now - self._round_deadline) // period_s + 1)
        self._advance_to(now).start_round()

    def submit_update(
        self,
        delta: Array,
        update_id: str,
        now: float,
        *,
        base_round_index: int | None = None,
        as_step: bool = False,
        checkpoint: bytes | None = None,
    ) -> Receipt:
        """Save `delta`, a validated flat vector that the caller must not modify afterwards."""
        standing = self._advance_to(now).standing
        return updates.save_update(self._context, standing, delta, update_id, base_round_index, as_step, checkpoint)

    def get_receipt(self, update_id: str) -> Receipt | None:
        return updates.get_receipt(self._context, update_id)

    def get_join_receipt(self) -> JoinReceipt:
        tensors = None
        if self.state.has_adopted:
            values = np.frombuffer(self._context.archive.load_blob(ADOPTED_BLOB_NAME), np.float32)
            tensors = self.state.schema.split(values.copy())
        return JoinReceipt(to_float(self.state.joined_weight), tensors)

    def get_checkpoint(self) -> bytes | None:
        return self.state.checkpoint

    def get_estimate(self, now: float) -> Estimate:
        node = self._advance_to(now)
        node.refresh_if_alone()
        tensors = self.state.schema.unflatten(self.state.holding.estimate)
        return Estimate(tensors, node.standing.clock.round_index, node.standing.is_current)

    def has_mixed(self, update_index: int, now: float) -> bool:
        """Return whether the estimate is current and has mixed since that update; 0 stands for no update."""
        node = self._advance_to(now)
        node.refresh_if_alone()
        return node.standing.is_current and node.standing.mixed_update_index >= update_index

    def request_partner_estimate(self, now: float) -> None:
        self._advance_to(now).adoption.request()

    def take_partner_estimate(self) -> Estimate | None:
        values = self._node.adoption.take_values()
        if values is None:
            return None
        return Estimate(self.state.schema.unflatten(values), self._node.standing.clock.round_index, True)

    def begin_handover(self, now: float, *, is_permanent: bool) -> None:
        """Start `leave` or `suspend`. It has finished when `phase` is "left" or "suspended"."""
        self._advance_to(now).handover.begin(is_permanent=is_permanent)

    def cancel_handover(self, now: float) -> None:
        self._advance_to(now).handover.cancel()

    def describe_handover_blocker(self) -> str:
        return self._node.handover.find_blocker() or "no reachable peer has taken the ledger records"

    def get_ledger_report(self, now: float) -> audit.LedgerReport:
        node = self._advance_to(now)
        contacts = [
            audit.ContactReport(
                audit.format_peer_id(peer_id), each.address, node.standing.clock.time - each.seen_at, each.has_left
            )
            for peer_id, each in self.state.ledger.sightings.items()
        ]
        return audit.build_ledger_report(self.state, self._context.address, tuple(contacts))

    def get_status(self, now: float) -> Status:
        node, state = self._advance_to(now), self.state
        node.refresh_if_alone()
        standing = node.standing
        counters = dict(self._context.counters)
        if durations_s := sorted(node.transfers.durations_s):
            for percentile in (50, 99):
                counters[f"exchange_p{percentile}_us"] = round(durations_s[len(durations_s) * percentile // 100] * 1e6)
        recent = islice(reversed(state.ledger.sightings.values()), _RECENT_PARTNER_COUNT)
        return Status(
            peer_id=audit.format_peer_id(state.ledger.peer_id),
            address=self._context.address,
            phase=self.phase,
            round_index=standing.clock.round_index,
            round_period_s=self._context.period_s,
            staleness_limit_rounds=self._context.settings.staleness_limit_rounds,
            is_current=standing.is_current,
            is_stale=standing.clock.is_stale,
            is_leaf=standing.is_leaf,
            parameter_count=state.schema.size,
            joined_weight=to_float(state.joined_weight),
            weight=to_float(state.holding.weight),
            owed_weight=to_float(state.compute_owed_weight()),
            mean_partner_weight=standing.mean_partner_weight,
            partner_joined_weights=tuple(to_float(each.joined_weight) for each in recent if each.joined_weight),
            join_copy_count=len(state.ledger.join_holders),
            update_count=state.receipts.count,
            mixed_update_index=standing.mixed_update_index,
            rounds_since_mix=standing.clock.age_rounds,
            rollback_count=state.ledger.rollback_count,
            staged_share_count=sum(
                each.mass is not None and each.dormant_since is None for each in state.incoming.values()
            ),
            unacknowledged_share_count=sum(
                each.is_committed and each.dormant_since is None for each in state.outgoing.values()
            ),
            contact_count=node.membership.contact_count,
            connection_count=len(node.connections),
            last_refusal=node.last_refusal,
            counters=counters,
        )

    def _advance_to(self, now: float) -> Node:
        self._context.now = now
        return self._node
