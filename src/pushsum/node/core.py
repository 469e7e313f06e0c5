"""The interface between the pure protocol and its drivers, the asyncio runtime and the simulator.

Each call takes the monotonic time `now` and performs no I/O except through the archive. After any batch of calls, the
driver takes the effects, performs them in order, and only then reveals the calls' results. Not thread-safe.
"""

import random
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Array, Buffer, Tensors
from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.errors import PeerStateError, UpdateConflictError
from pushsum.fleet.metrics_handover import HANDOVER_TIMEOUT_S
from pushsum.fleet.metrics_recorder import MetricRecorder
from pushsum.fleet.metrics_results import FleetMetrics
from pushsum.fleet.signed_settings import decode_settings
from pushsum.ledger import audit
from pushsum.ledger.generations import Generation, decode_generation
from pushsum.ledger.local_mass import LocalMass
from pushsum.ledger.records import CheckpointSaved
from pushsum.ledger.state import ADOPTED_BLOB_NAME, PeerState
from pushsum.ledger.weights import to_float, to_units
from pushsum.mixing.member.step_scale import StepScaler
from pushsum.node import updates
from pushsum.node.dispatch import Dispatcher
from pushsum.node.handover import Throttle
from pushsum.node.life_cycle import FINISHED_STATES, State
from pushsum.node.protocol_node import ProtocolNode
from pushsum.node.status import build_ledger_report, build_status
from pushsum.overlay.clock import Clock
from pushsum.overlay.effects import Archive, Effects
from pushsum.results import Estimate, JoinReceipt, Rebase, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import DocumentDelivery, Message
from pushsum.wire.versions import IncompatibleProtocolError

FINAL_PHASES = ("suspended", "left")


class PeerCore:
    """One peer's protocol. Its methods set the clock and call the components, which `ProtocolNode` owns."""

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
        has_budget: bool = False,
    ) -> None:
        """Start a new incarnation on `state`, which must be durable. `address` is None for a dial-only peer."""
        if state.has_left:
            raise PeerStateError("this peer has left the swarm; join again with an empty data directory")
        self.state = state
        self._archive = archive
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
            StepScaler(state, self._clock, has_budget=has_budget),
        )
        self._dispatcher = Dispatcher(self._protocol)
        self._started_round = self._clock.swarm_round
        # A random start, so that no run of the peer repeats a number. It fits the integers of any JSON parser.
        self._session_number = state.ledger.head.incarnation % 2**52
        self.advance(now)

    @property
    def phase(self) -> str:
        return self._protocol.life_cycle.phase

    @property
    def is_making_first_contact(self) -> bool:
        """True while dials are open that may yet copy a new peer's join, or tell a restarted one the swarm's time."""
        connections = self._protocol.connections
        return self._protocol.joins.is_under_way or (connections.is_dialing and not connections)

    @property
    def is_awaiting_seed(self) -> bool:
        """True without a connection, while no dial to a seed has ended or an address's first dial is under way."""
        connections, seeds = self._protocol.connections, self._protocol.membership.seeds
        untried = [seed for seed in seeds if connections.dials.get_outcome(seed) is None]
        return not connections and (connections.dials.has_first_dial or 0 < len(untried) == len(seeds))

    @property
    def settings(self) -> SwarmSettings:
        return self._protocol.settings

    @property
    def partner_generation_number(self) -> int:
        """The latest generation that a connected peer is in, or 0. Its signed document may not have arrived yet."""
        return self._protocol.models.partner_generation_number

    def take_unverified_documents(self) -> list[tuple[int, DocumentDelivery]]:
        """Return the received documents with their connection ids, for the driver to verify and save."""
        return self._protocol.documents.take_unverified()

    def apply_documents(self, documents: Iterable[SignedDocument], now: float) -> bool:
        """Use and spread those of the verified `documents` that are new, and return whether any is."""
        new_documents = self._set_time(now).documents.record_installed(documents)
        for document in new_documents:
            if document.kind is DocumentKind.SETTINGS:
                self.apply_settings(decode_settings(document).swarm, document.number, now)
            elif document.kind is DocumentKind.GENERATION:
                self.announce_generation(decode_generation(document.number, document.content), now)
        return bool(new_documents)

    def apply_settings(self, settings: SwarmSettings, version: int, now: float) -> None:
        """Use signed settings. If their values differ, the peer reconnects and looks for a group again."""
        if self.phase not in FINAL_PHASES:
            self._set_time(now).apply_settings(settings, version)
            self._started_round = min(self._started_round, self._clock.swarm_round)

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
        """Return and clear the records to save and the messages to send, which must happen in that order."""
        return self._protocol.effects.take()

    def handle_connected(
        self, connection_id: int, remote_host: str, now: float, remote_port: int = 0, local_address: str | None = None
    ) -> None:
        """Report a finished handshake. The driver numbers inbound connections -1, -2, and so on."""
        connections = self._set_time(now).connections
        connection = connections.accept(connection_id) if connection_id < 0 else connections.get(connection_id)
        if connection is not None and self._protocol.life_cycle.state is State.DORMANT:
            connections.close(connection)
        elif connection is not None:
            connection.record_handshake(remote_host, remote_port, local_address)
            self._protocol.documents.handle_connected(connection)

    def handle_message(self, connection_id: int, message: Message, now: float) -> None:
        protocol = self._set_time(now)
        connection = protocol.connections.get(connection_id)
        if connection is not None and protocol.life_cycle.state not in FINISHED_STATES:
            self._dispatcher.handle_message(connection, message)

    def handle_progress(self, connection_id: int, now: float) -> None:
        """Report that part of a still incomplete message has arrived, or that a slow dial has reached its host."""
        connections = self._set_time(now).connections
        if (connection := connections.get(connection_id)) is not None and connection.remote is not None:
            connections.record_progress(connection, is_inbound=True)
        elif connection is not None and connection.remote_host:
            # A revocation list can arrive in place of a Hello.
            connections.record_message(connection, resets_idle_time=False)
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
        if (connection := self._set_time(now).connections.get(connection_id)) is not None:
            self._protocol.connections.refuse(connection, error)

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
        if protocol.life_cycle.state not in FINISHED_STATES:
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
        session_number: int | None = None,
        form_id: str | None = None,
    ) -> Receipt:
        """Add `delta` to the pending mass, and return its receipt. A later `advance` uploads it.

        `delta` is a validated flat vector that the caller must not modify afterwards. `PeerInterface.submit_update`
        describes the other parameters and the errors. `form_id` is the query's `update_id` decoded as an HTML form.
        """
        protocol = self._set_time(now)
        if session_number is not None and self.get_receipt(update_id) is None:
            self._check_session(session_number)
        units = None if step_weight is None else to_units(step_weight)
        return updates.save_update(
            protocol, delta, update_id, base_round_index, as_step, checkpoint, units, generation, form_id
        )

    def announce_step_weight(self, step_weight: float, now: float) -> None:
        self._set_time(now).steps.set_step_weight(to_units(step_weight))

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

    def save_checkpoint(self, checkpoint: bytes, session_number: int | None = None) -> None:
        self._check_session(session_number)
        self._protocol.writer.write(CheckpointSaved(checkpoint), sync=True)

    def start_session(self) -> int:
        self._session_number += 1
        return self._session_number

    def configure_rebase(self, now: float, *, is_enabled: bool, acknowledged_index: int = 0) -> None:
        self._set_time(now).rebaser.configure(is_enabled=is_enabled, acknowledged_index=acknowledged_index)

    def record_initial_model(self, model: Tensors) -> None:
        """Note the `model` with which the application has opened the peer. Its schema must be the peer's."""
        self._protocol.rebaser.history.record_initial_model(model)

    def get_rebase(self) -> Rebase | None:
        return self._protocol.rebaser.get_unacknowledged()

    def get_estimate(self, now: float) -> Estimate:
        """Return a copy of the estimate. It includes an update, even an own one, only once that is published."""
        self._set_time(now).refresh_estimate()
        round_index = self._clock.to_round_index(self._clock.mixed_at or 0.0)
        return self._build_estimate(self.state.holding.estimate, round_index, self._protocol.is_current)

    def has_mixed(self, update_index: int, now: float) -> bool:
        """Return whether the estimate is current and that update is published; 0 stands for no update."""
        self._set_time(now).refresh_estimate()
        return self.is_serving_update(update_index)

    def is_serving_update(self, update_index: int) -> bool:
        """Return `has_mixed` for the estimate as it is, without writing any record."""
        if not self._protocol.is_current or (mixer := self._protocol.mixer) is None:
            return False
        return update_index <= 0 or mixer.is_update_published(update_index)

    def request_partner_estimate(self, now: float) -> None:
        self._set_time(now).adoption.request()

    def take_partner_estimate(self) -> Estimate | None:
        values = self._protocol.adoption.take_values()
        return None if values is None else self._build_estimate(values, self._clock.round_index, is_current=True)

    def record_bytes_sent(self, byte_count: int) -> None:
        """Report, for the fleet metrics, that this run has sent `byte_count` bytes."""
        self._protocol.metrics.record_bytes_sent(byte_count)

    @property
    def metric_recorder(self) -> MetricRecorder:
        return self._protocol.metrics.recorder

    def record_metric(self, name: str, value: float, example_count: float, metric_id: str | None = None) -> None:
        self._protocol.metrics.recorder.record_value(name, value, example_count, metric_id)

    def prepare_close(self, now: float) -> None:
        self._set_time(now).save_compensations()

    def hand_over_metrics(self, now: float) -> bool:
        """Pass on the fleet metrics before a stop. Call it after each batch of events, until it returns True."""
        return self._set_time(now).metrics.hand_over(may_wait=self.phase != "dormant")

    def poll_fleet_metrics(self, window_count: int, now: float) -> FleetMetrics | None:
        """Return None while the peer fetches windows from its neighbors, which takes a bounded time."""
        return self._set_time(now).metrics.poll_metrics(window_count)

    def begin_handover(self, now: float, *, is_permanent: bool, timeout_s: float = 0.0) -> None:
        """Start `leave` or `suspend`. It has finished when `phase` is "left" or "suspended".

        The caller cancels it after `timeout_s`, which limits how long its updates wait for a full batch.
        """
        if self.phase == "dormant" and timeout_s < 2 * HANDOVER_TIMEOUT_S:
            # A dial for these values could make the handover time out.
            self.metric_recorder.take_values()
        self._set_time(now).begin_handover(is_permanent=is_permanent, timeout_s=timeout_s)
        self._clock.schedule(now)

    def cancel_handover(self, now: float) -> None:
        self._set_time(now).cancel_handover()
        self._clock.schedule(now)

    @property
    def lacks_restart_blob(self) -> bool:
        """Whether the disk budget could not pay for the opening's copy of the mass. The peer must then stay dormant."""
        return self._protocol.lacks_restart_blob

    def apply_throttle(self, throttle: Throttle, now: float) -> None:
        """Call it before each `advance` of a peer that has a budget."""
        self._set_time(now).apply_throttle(throttle)

    def describe_handover_blocker(self) -> str:
        return self._protocol.handover.blocker

    def get_ledger_report(self, now: float) -> audit.LedgerReport:
        return build_ledger_report(self._set_time(now))

    def get_status(self, now: float) -> Status:
        self._set_time(now).refresh_estimate()
        return build_status(self._protocol)

    def release_memory(self) -> None:
        """Free the model-sized state of a core that has stopped. Its components are in reference cycles."""
        state = self.state
        state.holding = LocalMass(state.holding.estimate[:0].copy(), state.holding.weight)
        state.outboxes, state.checkpoint, state.trailing_estimate = {}, None, None
        self._protocol.rebaser.discard_pending_work()

    def _check_session(self, session_number: int | None) -> None:
        if session_number not in (None, self._session_number):
            raise UpdateConflictError(f"session_number {session_number} is not the last that start_session returned")

    def _build_estimate(self, values: Array, round_index: int, is_current: bool) -> Estimate:
        tensors = self.state.schema.unflatten(self.state.restore_negative_zeros(values))
        return Estimate(tensors, round_index, is_current, self.state.generation_number)

    def _set_time(self, now: float) -> ProtocolNode:
        """Move the clock to `now`, and return the node. After a stall, extend deadlines or close the connections."""
        clock = self._clock
        stall_s = clock.set_time(now)
        if stall_s <= tuning.MAX_TIMER_LATENESS_S:
            return self._protocol
        self._protocol.connections.requests.extend_deadlines(stall_s)
        # What has waited in the sockets for that long must not count as recent contact.
        if stall_s > max(clock.staleness_limit_s / 2, self._protocol.connections.timeouts.failure_s):
            self._protocol.connections.close_all()
        return self._protocol
