"""The interface between the pure protocol and its drivers, the asyncio runtime and the simulator.

Each call takes the monotonic time `now` and performs no I/O except through the archive. After any batch of calls, the
driver takes the effects, performs them in order, and only then reveals the calls' results. Not thread-safe.
"""

import random
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Array, Buffer
from pushsum.errors import PeerStateError
from pushsum.fleet.metrics_results import FleetMetrics
from pushsum.health import describe_health
from pushsum.ledger import audit
from pushsum.ledger.generations import Generation
from pushsum.ledger.state import ADOPTED_BLOB_NAME, PeerState
from pushsum.ledger.weights import to_float, to_units
from pushsum.mixing.interface import MixerStatus
from pushsum.mixing.member.step_scale import StepScaler
from pushsum.node import updates
from pushsum.node.handover import Throttle
from pushsum.node.protocol_node import ProtocolNode
from pushsum.overlay.audit_routing import route_audit_message
from pushsum.overlay.clock import Clock
from pushsum.overlay.effects import Archive, Effects
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import AuditReply, AuditRequest, ExportRequest, Message
from pushsum.wire.versions import PROTOCOL_VERSION, IncompatibleProtocolError

FINAL_PHASES = ("suspended", "left")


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
        alternate_address: str | None = None,
        constants: Mapping[str, str] | None = None,
        settings_version: int = 0,
        get_bytes_sent: Callable[[], int] = lambda: 0,
        has_budget: bool = False,
    ) -> None:
        """Start a new incarnation on `state`, which must be durable. `address` is None for a dial-only peer."""
        if state.has_left:
            raise PeerStateError("this peer has left the swarm; join again with an empty data directory")
        self.state = state
        self._archive = archive
        self._address = address
        self._clock = Clock(state.clock, settings, now, wall_time)
        self._protocol = ProtocolNode(
            state,
            settings,
            settings_version,
            archive,
            address,
            alternate_address,
            seeds,
            constants,
            rng,
            self._clock,
            wall_time,
            get_bytes_sent,
            StepScaler(state, self._clock, has_budget=has_budget),
        )
        self._started_round = self._clock.swarm_round
        self.advance(now)

    @property
    def phase(self) -> str:
        if self.state.is_joining:
            return "joining"
        return self._protocol.handover.phase or ("frozen" if self._protocol.mixer is None else "active")

    @property
    def is_making_first_contact(self) -> bool:
        """True while dials are open that may yet copy a new peer's join, or tell a restarted one the swarm's time."""
        connections = self._protocol.connections
        return self._protocol.joins.is_under_way or (connections.is_dialing and not connections)

    @property
    def settings(self) -> SwarmSettings:
        return self._protocol.settings

    @property
    def partner_generation_number(self) -> int:
        """The latest generation that a connected peer is in, or 0. Its signed document may not have arrived yet."""
        return self._protocol.models.partner_generation_number

    def apply_settings(self, settings: SwarmSettings, version: int, now: float) -> None:
        """Use signed settings. If their values differ, the peer reconnects and looks for a group again."""
        if self.phase not in FINAL_PHASES:
            self._set_time(now).apply_settings(settings, version)

    def announce_generation(self, generation: Generation, now: float, pieces: tuple[Buffer, ...] = ()) -> None:
        """Switch to a signed generation, unless a later one is known. Without `pieces`, its model is downloaded."""
        if self.phase not in FINAL_PHASES:
            self._set_time(now).models.announce_generation(generation, pieces)

    def find_model_mismatch(self) -> str | None:
        """Return how the swarm's model differs, if this peer has only ever met peers with another one."""
        return None if self.state.ledger.observations else self._protocol.handshake.model_mismatch

    def list_seed_failures(self) -> dict[str, str]:
        outcomes = {
            seed: self._protocol.connections.dials.get_outcome(seed) for seed in self._protocol.membership.seeds
        }
        return {
            seed: (outcome and outcome.failure) or "no answer yet"
            for seed, outcome in outcomes.items()
            if outcome is None or outcome.failure
        }

    def take_effects(self) -> Effects:
        return self._protocol.effects.take()

    def handle_connected(
        self, connection_id: int, remote_host: str, now: float, remote_port: int = 0, local_address: str | None = None
    ) -> None:
        """Report a finished handshake. The driver numbers inbound connections -1, -2, and so on."""
        connections = self._set_time(now).connections
        connection = connections.accept(connection_id) if connection_id < 0 else connections.get(connection_id)
        if connection is not None and self.phase == "dormant":
            connections.close(connection)
        elif connection is not None:
            connection.record_handshake(remote_host, remote_port, local_address)

    def handle_message(self, connection_id: int, message: Message, now: float) -> None:
        protocol = self._set_time(now)
        connection = protocol.connections.get(connection_id)
        if connection is None or protocol.handover.is_finished:
            return
        if isinstance(message, AuditRequest | AuditReply):
            route_audit_message(protocol.connections, connection, message, lambda: self.get_ledger_report(now))
        elif isinstance(message, ExportRequest):
            protocol.connections.record_message(connection)
            refusal = None if protocol.is_current else describe_health(self.get_status(now)).estimate
            protocol.adoption.handle_export_request(connection, refusal)
        else:
            protocol.handle_message(connection, message)

    def handle_progress(self, connection_id: int, now: float) -> None:
        """Report that part of a still incomplete message has arrived, or that a slow dial has reached its host."""
        connections = self._set_time(now).connections
        if (connection := connections.get(connection_id)) is not None and connection.remote is not None:
            connections.record_progress(connection, is_inbound=True)
        elif connection is not None:
            connection.record_dial_progress()

    def handle_disconnected(
        self, connection_id: int, now: float, refusal: str | None = None, failure: str | None = None
    ) -> None:
        """Report a closed connection, with the reason if TLS or framing refused it, or a failed dial and its cause."""
        protocol = self._set_time(now)
        connection = protocol.connections.get(connection_id)
        protocol.connections.end_relay(connection_id)
        if refusal is not None:
            protocol.handshake.record_refusal(connection, refusal)
        if connection is not None:
            # An established connection may be cut at any time; only a failed dial says that the peer is gone.
            reason = refusal or failure or "the connection failed"
            protocol.connections.remove(connection, reason if connection.remote is None else None)

    def handle_version_refusal(self, connection_id: int, error: IncompatibleProtocolError, now: float) -> None:
        """Report a connection that was closed because the remote peer uses another protocol version."""
        protocol = self._set_time(now)
        if (connection := protocol.connections.get(connection_id)) is not None:
            protocol.connections.refuse(connection, error)

    def get_deadline(self) -> float:
        """Return the latest time at which to call `advance`, which may be infinity."""
        return self._clock.deadline

    def advance(self, now: float) -> None:
        """Act on everything that has been reported. Call it after each batch of events and rounds."""
        if self.phase not in FINAL_PHASES:
            self._set_time(now).advance()

    def get_round_deadline(self) -> float:
        """Return when to call `start_round`. A slow device calls it less often, and then uploads less often."""
        return self._clock.get_time(self._started_round + 1)

    @property
    def round_slack_s(self) -> float:
        """How long after `get_round_deadline` the driver may sleep, if no event wakes it."""
        return self._clock.round_slack_s

    def start_round(self, now: float) -> None:
        protocol = self._set_time(now)
        self._started_round = max(self._started_round + 1, self._clock.swarm_round)
        if not protocol.handover.is_finished:
            protocol.start_round()

    def submit_update(
        self,
        delta: Array,
        update_id: str,
        now: float,
        *,
        base_round_index: int | None = None,
        as_step: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
    ) -> Receipt:
        """Save `delta`, a validated flat vector that the caller must not modify afterwards."""
        protocol = self._set_time(now)
        units = None if step_weight is None else to_units(step_weight)
        return updates.save_update(protocol, delta, update_id, base_round_index, as_step, checkpoint, units, generation)

    def get_receipt(self, update_id: str) -> Receipt | None:
        return updates.get_receipt(self.state.receipts, update_id)

    def get_join_receipt(self) -> JoinReceipt:
        state, tensors = self.state, None
        if state.has_adopted:
            values = np.frombuffer(self._archive.load_blob(ADOPTED_BLOB_NAME), state.schema.estimate_dtype)
            tensors = state.schema.split(values.copy())
        return JoinReceipt(to_float(state.joined_weight), tensors, state.generation_number)

    def get_checkpoint(self) -> bytes | None:
        return self.state.checkpoint

    def get_estimate(self, now: float) -> Estimate:
        is_current, clock = self._set_time(now).is_current, self._clock
        return self._build_estimate(
            self.state.holding.estimate, clock.to_round_index(clock.mixed_at or 0.0), is_current
        )

    def has_mixed(self, update_index: int, now: float) -> bool:
        """Return whether the estimate is current and has all of that update; 0 stands for no update."""
        protocol = self._set_time(now)
        if not protocol.is_current or (mixer := protocol.mixer) is None:
            return False
        return update_index <= 0 or mixer.is_update_published(update_index)

    def request_partner_estimate(self, now: float) -> None:
        self._set_time(now).adoption.request()

    def take_partner_estimate(self) -> Estimate | None:
        values = self._protocol.adoption.take_values()
        return None if values is None else self._build_estimate(values, self._clock.round_index, is_current=True)

    def record_metric(self, name: str, value: float, example_count: float) -> None:
        self._protocol.metrics.recorder.record_value(name, value, example_count)

    def hand_over_metrics(self, now: float) -> None:
        self._set_time(now).metrics.hand_over()

    def poll_fleet_metrics(self, window_count: int, now: float) -> FleetMetrics | None:
        """Return None while the peer fetches windows from its neighbors, which takes a bounded time."""
        return self._set_time(now).metrics.poll_metrics(window_count)

    def begin_handover(self, now: float, *, is_permanent: bool) -> None:
        """Start `leave` or `suspend`. It has finished when `phase` is "left" or "suspended"."""
        self._set_time(now).handover.begin(is_permanent=is_permanent)
        self._clock.schedule(now)

    def cancel_handover(self, now: float) -> None:
        protocol = self._set_time(now)
        protocol.handover.cancel(protocol.mixer)
        self._clock.schedule(now)

    def apply_throttle(self, throttle: Throttle, now: float) -> None:
        """Call it before each `advance` of a peer that has a budget."""
        protocol = self._set_time(now)
        protocol.handover.apply_throttle(throttle, protocol.mixer)

    def describe_handover_blocker(self) -> str:
        return self._protocol.handover.blocker

    def get_ledger_report(self, now: float) -> audit.LedgerReport:
        self._set_time(now)
        contacts = tuple(
            audit.ContactReport(
                audit.format_peer_id(key),
                each.address,
                self._clock.local_time - each.seen_at,
                each.has_left,
                self._protocol.connections.get_by_peer_id(key) is not None,
            )
            for key, each in self.state.ledger.observations.items()
        )
        return audit.build_ledger_report(self.state, self._address, contacts)

    def get_status(self, now: float) -> Status:
        protocol, state, clock = self._set_time(now), self.state, self._clock
        is_current = protocol.is_current
        mixing = protocol.mixer.get_status() if protocol.mixer else MixerStatus(to_float(state.joined_weight))
        counters = dict(+protocol.counters)
        if durations_s := sorted(protocol.transfers.durations_s):
            for percentile in (50, 99):
                counters[f"exchange_p{percentile}_us"] = round(durations_s[len(durations_s) * percentile // 100] * 1e6)
        return Status(
            peer_id=audit.format_peer_id(state.ledger.peer_id),
            address=self._address,
            phase=self.phase,
            round_index=clock.round_index,
            round_period_s=clock.period_s,
            staleness_limit_rounds=self.settings.staleness_limit_rounds,
            is_current=is_current,
            is_stale=clock.mixed_at is not None and not clock.is_recent(clock.mixed_at),
            is_leaf=mixing.is_leaf,
            parameter_count=state.schema.size,
            joined_weight=to_float(state.joined_weight),
            weight=to_float(max(0, state.holding.weight)),
            owed_weight=to_float(max(0, -state.holding.weight)),
            mean_partner_weight=mixing.mean_partner_weight,
            join_copy_count=len(state.ledger.join_holders),
            update_count=state.receipts.count,
            mixed_update_index=mixing.mixed_update_index,
            settled_update_index=mixing.settled_update_index,
            in_doubt_update_count=sum(end - start for start, end in state.list_updates_in_doubt()),
            rounds_since_mix=(clock.local_time - (clock.mixed_at or 0.0)) / clock.period_s,
            rollback_count=state.ledger.rollback_count,
            staged_share_count=mixing.staged_share_count,
            unacknowledged_share_count=sum(outbox.count_open_shares() for outbox in state.outboxes.values()),
            contact_count=protocol.membership.contact_count,
            connection_count=len(protocol.connections),
            last_refusal=protocol.handshake.last_refusal,
            counters=counters,
            reachability="public"
            if protocol.reachability.is_public
            else "punchable"
            if protocol.is_reachable
            else "outbound",
            relayed_connection_count=sum(each.is_relayed for each in protocol.connections),
            relay_count=protocol.connections.relay_count,
            swarm_round_index=clock.swarm_round,
            group_id=None if mixing.group_id is None else audit.format_peer_id(mixing.group_id),
            group_size=mixing.group_size,
            owned_stripe_count=mixing.owned_stripe_count,
            is_waiting_for_weight=mixing.is_waiting_for_weight,
            is_withholding_mass=mixing.is_withholding_mass,
            wait_reason=mixing.wait_reason,
            wait_remaining_s=mixing.wait_remaining_s,
            generation=state.generation_number,
            pending_generation=state.download.generation.number if state.download else None,
            settings_version=protocol.settings_version,
            protocol_version=PROTOCOL_VERSION,
            incompatible_version=protocol.connections.incompatible.get_recent_version(),
            incompatible_contact_count=len(protocol.connections.incompatible.list_addresses()),
        )

    def _build_estimate(self, values: Array, round_index: int, is_current: bool) -> Estimate:
        return Estimate(self.state.schema.unflatten(values), round_index, is_current, self.state.generation_number)

    def _set_time(self, now: float) -> ProtocolNode:
        clock = self._clock
        stall_s = clock.set_time(now)
        if stall_s <= tuning.MAX_TIMER_LATENESS_S:
            return self._protocol
        self._protocol.connections.requests.extend_deadlines(stall_s)
        # What has waited in the sockets for that long must not count as recent contact.
        if stall_s > max(clock.staleness_limit_s / 2, self._protocol.connections.timeouts.failure_s):
            self._protocol.connections.close_all()
        return self._protocol
