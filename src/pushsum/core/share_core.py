"""The interface between a peer on labelled shares and its drivers. `peer/core_protocol.py` has the contract."""

import math
import random
from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from pushsum.base.arrays import Array, Buffer
from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.base.phases import Throttle
from pushsum.base.weights import to_float
from pushsum.codec.generations import Generation, decode_generation
from pushsum.codec.updates import compute_update_digest
from pushsum.core import update_checks
from pushsum.core.audit import JoinReport
from pushsum.core.copy_detection import renew_identity
from pushsum.core.dispatch import Dispatcher
from pushsum.core.estimate_copies import EstimateCopies
from pushsum.core.life_cycle import THROTTLED_STATES, Phase, RunState
from pushsum.core.node import ShareNode
from pushsum.core.state import ADOPTED_BLOB_NAME, CheckpointSaved, ReceiptIssued, ShareRecord, ShareState, StepPending
from pushsum.core.status import build_running_report, build_status
from pushsum.core.writer import create_writer
from pushsum.errors import BudgetError, InvalidInputError, PeerStateError, StaleUpdateError
from pushsum.fleet.signed_settings import decode_settings
from pushsum.metrics.results import FleetMetrics
from pushsum.overlay.clock import Clock
from pushsum.overlay.effects import Archive, Effects
from pushsum.overlay.overlay import OverlayConfig
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages import DocumentDelivery, Message
from pushsum.wire.versions import IncompatibleProtocolError


class ShareCore:
    """One peer's protocol. Its methods set the clock and call the components, which `node` owns."""

    def __init__(
        self,
        state: ShareState,
        settings: SwarmSettings,
        archive: Archive,
        config: OverlayConfig,
        *,
        rng: random.Random,
        now: float,
        wall_time: float,
        settings_version: int = 0,
        has_budget: bool = False,
    ) -> None:
        """Start a new run on `state`, which must be durable."""
        if state.has_left:
            raise PeerStateError("this peer has left the swarm; join again with an empty data directory")
        self.state = state
        self._clock = Clock(state.clock, settings, now, wall_time)
        self.node = ShareNode(
            create_writer(state, archive), settings, settings_version, config, self._clock, rng, has_budget
        )
        self._copies = EstimateCopies(self.node)
        self._dispatcher = Dispatcher(self.node, self._copies)
        self._sessions = update_checks.Sessions(self.node.peers.incarnation)
        self._started_round = self._clock.swarm_round
        # Whether anything since the last `advance` needs another.
        self._has_changed = True
        self.advance(now)

    @property
    def schema(self) -> TensorSchema:
        return self.state.schema

    @property
    def settings(self) -> SwarmSettings:
        return self.node.settings

    @property
    def phase(self) -> str:
        return self.node.phase.value

    @property
    def round_slack_s(self) -> float:
        return self._clock.round_slack_s

    @property
    def progressed_at(self) -> float:
        """When the last chunk of a download arrived."""
        return max(self.node.engine.progressed_at, self.node.models.progressed_at)

    @property
    def is_making_first_contact(self) -> bool:
        """True while the first dials are open, or no connected peer is known to have this peer's join."""
        connections = self.node.overlay.connections
        return not self.node.engine.join_copy_count if connections else self.node.overlay.is_connecting

    @property
    def is_budget_exhausted(self) -> bool:
        """Whether the disk budget could not pay for this run's opening. The peer then stays dormant."""
        return self.node.writer.is_exhausted

    @property
    def is_awaiting_seed(self) -> bool:
        return self.node.overlay.is_awaiting_seed and not self.node.is_offline

    @property
    def partner_generation_number(self) -> int:
        return self.node.models.partner_generation_number

    def find_model_mismatch(self) -> str | None:
        """Return how the swarm's model differs, if this peer has only ever met peers with another one."""
        has_met_peer = self.state.knows_other_peers or self.node.peers.list_partners()
        return None if has_met_peer else self.node.overlay.handshake.model_mismatch

    def list_seed_failures(self) -> dict[str, str]:
        return self.node.overlay.list_seed_failures()

    def take_unverified_documents(self) -> list[tuple[int, DocumentDelivery]]:
        return self.node.documents.take_unverified()

    def apply_documents(self, documents: Iterable[SignedDocument], now: float) -> bool:
        new_documents = self._set_time(now).documents.record_installed(documents)
        for document in new_documents:
            if document.kind is DocumentKind.GENERATION:
                self.announce_generation(decode_generation(document.number, document.content), now)
            if document.kind is DocumentKind.REVOCATION_LIST and not self.node.is_finished:
                self.node.engine.mark_revoked_joins()
            if document.kind is DocumentKind.SETTINGS and not self.node.is_finished:
                self.node.apply_settings(decode_settings(document).swarm, document.number)
                self._started_round = min(self._started_round, self._clock.swarm_round)
        self._has_changed |= bool(new_documents)
        return bool(new_documents)

    def announce_generation(self, generation: Generation, now: float, pieces: tuple[Buffer, ...] = ()) -> None:
        """Switch to a signed generation, unless a later one is known. Without `pieces`, its model is downloaded."""
        node = self._set_time(now)
        if pieces and self.is_budget_exhausted:
            raise BudgetError(f"too little remains of disk_bytes to save generation {generation.number}")
        if not node.is_finished:
            node.models.announce_generation(generation, pieces)

    def apply_throttle(self, throttle: Throttle, now: float) -> None:
        self._set_time(now).apply_throttle(throttle)

    def record_bytes_sent(self, byte_count: int) -> None:
        self.node.counters["bytes_sent"] = byte_count

    def take_effects(self) -> Effects[ShareRecord]:
        return self.node.writer.effects.take()

    def handle_connected(
        self,
        connection_id: int,
        remote_host: str,
        now: float,
        remote_port: int = 0,
        local_address: str | None = None,
        remote_name: str = "",
        remote_limits: DeviceLimits = NO_LIMITS,
    ) -> None:
        node, self._has_changed = self._set_time(now), True
        connection = node.overlay.handle_connected(
            connection_id, remote_host, remote_port, local_address, remote_name, remote_limits
        )
        if connection is not None and node.is_offline:
            node.overlay.connections.close(connection)
        elif connection is not None:
            node.documents.handle_connected(connection)

    def handle_message(self, connection_id: int, message: Message, now: float) -> None:
        connection = self._set_time(now).overlay.connections.get(connection_id)
        if connection is not None and not self.node.is_offline:
            self._has_changed |= not self._dispatcher.handle_message(connection, message)

    def handle_progress(self, connection_id: int, now: float) -> None:
        overlay = self._set_time(now).overlay
        overlay.handle_progress(connection_id)
        self._has_changed |= (connection := overlay.connections.get(connection_id)) is None or not connection.can_mix

    def handle_disconnected(
        self, connection_id: int, now: float, refusal: str | None = None, failure: str | None = None
    ) -> None:
        self._set_time(now).overlay.handle_disconnected(connection_id, refusal, failure)
        self._has_changed = True

    def handle_version_refusal(self, connection_id: int, error: IncompatibleProtocolError, now: float) -> None:
        self._set_time(now).overlay.handle_version_refusal(connection_id, error)
        self._has_changed = True

    def get_deadline(self) -> float:
        return self._clock.deadline

    def advance_if_changed(self, now: float) -> None:
        """Only continue the transfers, unless a timer is due or an event concerns more than those."""
        node = self._set_time(now)
        if self._has_changed or now >= self._clock.deadline or node.run_state is not RunState.ACTIVE:
            self.advance(now)
        else:
            node.engine.advance_transfers()
            node.overlay.handle_events()

    def advance(self, now: float) -> None:
        self._has_changed = False
        if not self._set_time(now).is_finished:
            self._clock.clear_timer()
            if not self.node.is_offline:
                self._copies.advance()
            self.node.advance()
            if self.node.run_state is RunState.LEAVING:
                self._save_remainder_step()

    def get_round_deadline(self) -> float:
        return self._clock.get_time(self._started_round + 1)

    def start_round(self, now: float) -> None:
        node, self._has_changed = self._set_time(now), True
        self._started_round = max(self._started_round + 1, self._clock.swarm_round)
        if not node.is_offline:
            self._copies.start_round()
            node.start_round()

    def submit_update(
        self,
        delta: Array,
        update_id: str,
        now: float,
        *,
        base_round_index: int | None = None,
        as_step: bool = False,
        compress: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
        session_number: int | None = None,
        form_id: str | None = None,
    ) -> Receipt:
        """Save `delta` and return its receipt, or return the earlier receipt of `update_id`. An error saves nothing.

        `delta` is a validated flat vector that the caller must not modify afterwards. `PeerInterface.submit_update`
        describes the other parameters and the errors. `form_id` is the query's `update_id` decoded as an HTML form.
        """
        node, receipts = self._set_time(now), self.state.receipts
        digest = compute_update_digest(delta, as_step)
        if (receipt := update_checks.find_retried_receipt(receipts, update_id, digest)) is not None:
            return self._add_finality(receipt)
        self._sessions.check_session(session_number)
        if node.run_state in THROTTLED_STATES:
            raise BudgetError(
                "the peer has spent what its budget allows so far; retry once Status.is_throttled is false"
            )
        if node.phase is not Phase.ACTIVE:
            raise PeerStateError(f"the peer takes no updates while it is {self.phase}")
        step_weight = to_float(self.state.joined_weight) if step_weight is None else float(step_weight)
        self._check_staleness(base_round_index, generation, as_step=as_step)
        try:
            node.limits.check_contribution("the update", step_weight * as_step, has_plain_update=not as_step)
            update_checks.check_update_norm(delta, self.settings)
        except InvalidInputError:
            node.counters["excessive_updates_refused"] += 1
            raise
        receipt = self._save_update(
            delta, update_id, digest, step_weight if as_step else None, compress, base_round_index, form_id
        )
        if checkpoint is not None:
            self.save_checkpoint(checkpoint)
        return receipt

    def _save_remainder_step(self) -> None:
        """Save a step of zeros if earlier steps have unsent rows, which it takes along.

        Only a current peer knows whether those rows are stale.
        """
        if self.node.writer.is_exhausted or not self.node.is_current:
            return
        if (step_weight := self.node.engine.steps.find_remainder_weight()) is not None:
            delta, update_id = np.zeros(self.schema.size, np.float32), f"pushsum-remainder-{self.state.receipts.count}"
            digest = compute_update_digest(delta, True)
            self._save_update(delta, update_id, digest, step_weight, compress=True, needs_all_rows=True)

    def _save_update(
        self,
        delta: Array,
        update_id: str,
        digest: str,
        step_weight: float | None,
        compress: bool = False,
        base_round_index: int | None = None,
        form_id: str | None = None,
        needs_all_rows: bool = False,
    ) -> Receipt:
        """Save a step, or a plain update if `step_weight` is None."""
        node, update_index, scale = self.node, self.state.receipts.count + 1, 1.0
        if step_weight is not None:
            steps, compress = node.engine.steps, compress and not node.engine.is_alone
            saved_weight = steps.limit_weight(step_weight, base_round_index)
            scale = steps.save_step(
                delta,
                update_index,
                step_weight,
                compress=compress,
                base_round_index=base_round_index,
                needs_all_rows=needs_all_rows,
            )
            node.writer.write_record(StepPending(update_id, saved_weight, steps.last_label))
        else:
            node.engine.save_update(delta, update_index, node.writer.count_unsaved_updates() + 1)
        receipt = Receipt(update_id, update_index, self._clock.round_index, scale, digest, self.state.generation_number)
        receipt = replace(receipt, is_scale_exact=step_weight is None)
        node.save_clock()
        node.writer.write_record(ReceiptIssued(receipt, None if form_id == update_id else form_id), sync=True)
        return receipt

    def announce_step_weight(self, step_weight: float, now: float) -> None:
        self.node.limits.check_contribution("step_weight", step_weight)
        self._set_time(now).engine.steps.announce_training(step_weight, self.node.limits.max_weight)

    def get_receipt(self, update_id: str) -> Receipt | None:
        receipt = update_checks.get_receipt(self.state.receipts, update_id)
        return None if receipt is None else self._add_finality(receipt)

    def get_join_receipt(self) -> JoinReceipt:
        tensors = None
        if self.state.has_adopted:
            values = np.frombuffer(self.node.writer.archive.load_blob(ADOPTED_BLOB_NAME), self.schema.estimate_dtype)
            tensors = self.schema.split(values.copy())
        return JoinReceipt(to_float(self.state.joined_weight), tensors, self.state.generation_number)

    def get_checkpoint(self) -> bytes | None:
        return self.state.checkpoint

    def save_checkpoint(self, checkpoint: bytes, session_number: int | None = None) -> None:
        self._sessions.check_session(session_number)
        self.node.writer.write_record(CheckpointSaved(checkpoint), sync=True)

    def start_session(self) -> int:
        return self._sessions.start_session()

    def get_estimate(self, now: float) -> Estimate:
        """Return a copy of the estimate. It includes an update, even an own one, only once that is published."""
        node = self._set_time(now)
        round_index = self._clock.to_round_index(self._clock.mixed_at or 0.0)
        parts = [node.upgrade.load_old_estimate()] if node.upgrade.has_old_estimate else node.engine.iterate_estimate()
        tensors = self.schema.unflatten_parts(parts)
        return Estimate(tensors, round_index, node.is_current, self.state.generation_number)

    def has_mixed(self, update_index: int, now: float) -> bool:
        """Return whether the estimate is current and that update is published; 0 stands for no update."""
        node = self._set_time(now)
        is_step = self.state.receipts.find_step_label(update_index) is not None
        is_published = update_index <= 0 or node.engine.is_update_published(update_index, is_step=is_step)
        return is_published and node.is_current and not node.upgrade.is_update_open(update_index)

    def request_partner_estimate(self, now: float) -> None:
        self._set_time(now)
        self._copies.request_values()

    def take_partner_estimate(self) -> Estimate | None:
        if (values := self._copies.take_values()) is None:
            return None
        return Estimate(self.schema.unflatten(values), self._clock.round_index, True, self.state.generation_number)

    def begin_handover(self, now: float, *, is_permanent: bool, timeout_s: float = math.inf) -> None:
        """Start `leave` or `suspend`. It has finished when `phase` is "left" or "suspended"."""
        self._set_time(now).begin_handover(is_permanent=is_permanent, timeout_s=timeout_s)

    def cancel_handover(self, now: float) -> None:
        self._set_time(now).cancel_handover()

    def describe_handover_blocker(self) -> str:
        return self.node.find_handover_blocker() or "its last step has not run yet"

    def record_metric(self, name: str, value: float, example_count: float, metric_id: str | None = None) -> None:
        self.node.metrics.recorder.record_value(name, value, example_count, metric_id)

    def poll_fleet_metrics(self, window_count: int, now: float) -> FleetMetrics | None:
        """Return None while the peer fetches windows from its neighbors, which takes a bounded time."""
        return self._set_time(now).metrics.poll_metrics(window_count)

    def hand_over_metrics(self, now: float, timeout_s: float = math.inf) -> bool:
        """Pass on the fleet metrics before a close. Call it after each batch of events, until it returns True."""
        node = self._set_time(now)
        node.metrics.begin_close(timeout_s)
        return node.is_offline or not node.engine.metrics.is_waiting

    def prepare_close(self, now: float) -> None:
        """Call it before a clean stop, so that a restore of any backup of this run is detected."""
        node = self._set_time(now)
        node.save_clock()
        renew_identity(node.writer, node.rng, is_stopped=True)

    def get_ledger_report(self, now: float) -> JoinReport:
        return build_running_report(self._set_time(now))

    def get_status(self, now: float) -> Status:
        return build_status(self._set_time(now))

    def release_memory(self) -> None:
        """Free the model-sized state of a core that has stopped. Its components are in reference cycles."""
        self.state.replica.start_generation(self.state.replica.generation_number, self.schema, np.empty(0))
        self.state.pending_join = self.state.checkpoint = None

    def _add_finality(self, receipt: Receipt) -> Receipt:
        index = receipt.update_index
        if (label := self.state.receipts.find_step_label(index)) is not None:
            kept_fraction = self.node.engine.steps.compute_kept_fraction(index, *label)
            is_exact = receipt.is_scale_exact and kept_fraction in (0, 1)
            receipt = replace(receipt, scale=receipt.scale * kept_fraction, is_scale_exact=is_exact)
        is_retained = receipt.generation == self.state.generation_number and receipt.scale != 0
        upgrade = self.node.upgrade
        is_open = upgrade.is_update_open(index) or upgrade.is_update_unknown(index)
        is_final = self.node.engine.is_update_final(index, is_step=label is not None) and not is_open
        is_scale_exact = receipt.is_scale_exact and not upgrade.is_update_unknown(index)
        return replace(receipt, is_scale_exact=is_scale_exact, is_final=is_retained and is_final)

    def _check_staleness(self, base_round_index: int | None, generation: int | None, *, as_step: bool = False) -> None:
        limit_rounds = self.settings.staleness_limit_rounds
        reason = update_checks.describe_other_generation(generation, self.state.generation_number)
        if reason is None and self.node.models.is_outdated:
            number = self.state.generation_number
            reason = f"generation {number} has been replaced, and the peer is downloading the new model"
        reason = reason or update_checks.describe_stale_base(base_round_index, self._clock.round_index, limit_rounds)
        if reason is None and as_step and self.node.engine.steps.has_base_expired(base_round_index):
            reason = "the announcement of this step's base has expired; train from a current estimate"
        if reason:
            self.node.counters["stale_updates_refused"] += 1
            raise StaleUpdateError(reason)

    def _set_time(self, now: float) -> ShareNode:
        self.node.overlay.set_time(now)
        return self.node
