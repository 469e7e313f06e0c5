"""Owns the engine, the overlay and the life cycle, and runs them in order."""

import logging
import math
import random
from collections import Counter
from dataclasses import dataclass, replace

import numpy as np

from pushsum.accounts.records import GenerationStarted
from pushsum.accounts.step_log import MAX_PENDING_STEP_COUNT
from pushsum.base import tuning
from pushsum.base.phases import FINAL_PHASES, Throttle
from pushsum.codec.generations import Generation
from pushsum.core.copy_detection import is_copied_directory, renew_identity
from pushsum.core.known_peers import KnownPeers
from pushsum.core.life_cycle import (
    HANDOVER_STATES,
    OFFLINE_STATES,
    THROTTLED_STATES,
    Event,
    Phase,
    RunState,
    get_next_state,
)
from pushsum.core.model_exchange import ModelExchange, load_model
from pushsum.core.state import (
    ADOPTED_BLOB_NAME,
    CopyDetected,
    DownloadFinished,
    JoinSaved,
    MetricIdsSent,
    ShareState,
    StepPending,
    StepSettled,
    SwarmLeft,
    SwarmTrainingStated,
)
from pushsum.core.writer import RecordWriter
from pushsum.engine.engine import Engine
from pushsum.errors import PeerStateError
from pushsum.fleet.document_gossip import DocumentGossip
from pushsum.metrics.state import MetricsState
from pushsum.metrics.stop import STOP_TIMEOUT_S
from pushsum.overlay.clock import Clock
from pushsum.overlay.overlay import Overlay, OverlayConfig
from pushsum.progress.activity import Activity
from pushsum.settings import SwarmSettings
from pushsum.upgrade.upgrade import Upgrade
from pushsum.wire.messages import PeerDeparture
from pushsum.wire.messages.connection import Stage
from pushsum.wire.messages.reports import SeedStatement

# An idle peer saves its clock this often in K rounds.
_IDLE_SAVE_COUNT = 4
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _BudgetState:
    throttle: Throttle = Throttle.NONE
    # From the start of a dormant period until a new engine replaces the one that ran before it.
    is_engine_stopped: bool = False


class ShareNode:
    def __init__(
        self,
        writer: RecordWriter,
        settings: SwarmSettings,
        settings_version: int,
        config: OverlayConfig,
        clock: Clock,
        rng: random.Random,
        has_budget: bool,
    ) -> None:
        self.writer = writer
        self.settings = settings
        self.limits = config.limits
        self.clock = clock
        self.rng = rng
        self.counters: Counter[str] = Counter()
        self.run_state = RunState.ACTIVE if self.state.pending_join is None else RunState.JOINING
        self._budget = _BudgetState()
        self._activity = Activity(has_budget)
        self._saved_versions: list[dict[int, int]] = []
        self.peers = KnownPeers(writer)
        self.overlay = Overlay(self.peers, config, settings_version, clock, writer.effects, self.counters, rng)
        self.documents = DocumentGossip(self.overlay.connections)
        self.models = ModelExchange(self.overlay.context, self.overlay.membership, writer)
        self.upgrade = Upgrade(writer.create_upgrade_disk(), clock, self.overlay.connections, rng)
        self.metrics = MetricsState(clock, self.overlay.connections, rng, settings.metrics_window_s, self.counters)
        self.metrics.recorder.restore_ids(self.state.metric_ids, self.state.covered_metric_ids)
        # A new id, new settings or a new generation replace it, so other components must not keep a reference.
        self.engine = self._create_engine(is_copy=is_copied_directory(writer) or self.state.replica.is_forked)
        self.engine.steps.apply_limits(self.limits)
        renew_identity(writer, rng)
        self.save_clock()
        if writer.is_exhausted:
            self.run_state, self._budget.is_engine_stopped = RunState.DORMANT, True
            return
        self._join_if_possible()
        self.overlay.membership.sample(tuning.SAMPLE_COUNT)

    @property
    def state(self) -> ShareState:
        return self.writer.state

    @property
    def phase(self) -> Phase:
        return self.run_state.phase

    @property
    def is_offline(self) -> bool:
        return self.run_state in OFFLINE_STATES

    @property
    def is_current(self) -> bool:
        is_outdated = self.models.is_outdated or self.upgrade.has_old_estimate
        return self.engine.is_current and not (self._budget.is_engine_stopped or is_outdated)

    @property
    def pending_generation_number(self) -> int | None:
        return self.state.download.generation.number if self.state.download else None

    @property
    def is_finished(self) -> bool:
        return self.phase.value in FINAL_PHASES

    def advance(self) -> None:
        """Let each component take every step that has become possible, and schedule its next deadline."""
        self.overlay.handle_events()
        if self.writer.is_exhausted:
            return
        if not self.is_offline:
            self.models.advance()
        if (download := self.state.download) is not None and download.is_complete:
            self._switch_generation(download.generation)
        if self.is_offline:
            return
        if (unsettled := self.engine.try_unsettle_join(self.state.receipts.count)) is not None:
            self._restart_engine()
            self.engine.repeat_join(*unsettled)
        if self._budget.is_engine_stopped:
            self.metrics.schedule.reopen_window()
            self._restart_engine()
        self.metrics.advance(self.state.replica.peer_id, self.counters["bytes_sent"], lambda: self.is_current)
        self.overlay.advance(avoids_relaying=self.run_state in HANDOVER_STATES or self.engine.is_leaf)
        self._save_swarm_stage()
        self.engine.advance(self.overlay.is_reachable, self.state.has_swarm_trained, self._get_seed_statement())
        self.upgrade.advance(self.engine, is_leaving=self.run_state is RunState.LEAVING)
        self._resume_old_step()
        self._settle_steps()
        self._save_first_mix()
        if self.engine.saved_link is not self.state.link:
            self.writer.write_record(self.engine.saved_link)
        if any(metric_ids := (self.metrics.recorder.take_sent_ids(), self.metrics.recorder.take_covered_ids())):
            self.writer.write_record(MetricIdsSent(*metric_ids), sync=True)
        if self.engine.needs_new_id:
            self._restart_engine()
        self._join_if_possible()
        self.overlay.handle_events()
        if self.run_state in HANDOVER_STATES and self._has_handed_over():
            self._finish_handover()

    def start_round(self) -> None:
        self._save_clock_unless_idle()
        self.overlay.connections.start_round()
        self.documents.start_round()
        self.models.start_round()
        self.engine.start_round()
        self.upgrade.start_round()
        if not (self.overlay.is_reachable or self.overlay.reachability.is_symmetric):
            self.overlay.traversal.test_punching([*self.peers.list_partners(), *self.engine.list_punch_candidates()])

    def save_clock(self) -> None:
        self.writer.write_record(self.clock.build_record())

    def apply_settings(self, settings: SwarmSettings, version: int) -> None:
        previous, self.settings = self.settings, settings
        self.overlay.handshake.set_settings_version(version)
        # Each update reads the norm limit, so tightening it in an incident interrupts nothing.
        if settings != replace(previous, max_update_norm=settings.max_update_norm):
            self.clock.apply_settings(settings)
            self.metrics.apply_settings(settings.metrics_window_s)
            self.save_clock()
            self._restart_engine()

    def apply_throttle(self, throttle: Throttle) -> None:
        """Do what `throttle` requires, unless the peer is joining, suspending or leaving."""
        self._budget.throttle = throttle = Throttle.DISCONNECT if self.writer.is_exhausted else throttle
        if throttle is Throttle.NONE and self.run_state in THROTTLED_STATES:
            self._apply_event(Event.RESUME)
            self.metrics.cancel_stop()
            self.engine.cancel_handover()
        if throttle is not Throttle.NONE and self.run_state is RunState.ACTIVE:
            self._apply_event(Event.THROTTLE)
            self.metrics.begin_stop()
            self.engine.begin_handover(is_permanent=False)
        # A peer whose handover was cancelled before it woke has nothing to hand over that it did not have as dormant.
        must_disconnect = throttle is Throttle.DISCONNECT or self._budget.is_engine_stopped
        if must_disconnect and self.run_state is RunState.THROTTLING:
            self._finish_handover()

    def begin_handover(self, *, is_permanent: bool, timeout_s: float = math.inf) -> None:
        """Start a leave if `is_permanent`, or else a suspend. Raise PeerStateError if it cannot start.

        The caller cancels it after `timeout_s`, which limits how long it waits for fleet metrics.
        """
        run_state = get_next_state(self.run_state, Event.LEAVE if is_permanent else Event.SUSPEND)
        if is_permanent and self.engine.is_alone:
            raise PeerStateError("the last peer cannot leave: there is no other peer to take its mass")
        was_dormant, self.run_state = self.run_state is RunState.DORMANT, run_state
        self.engine.begin_handover(is_permanent)
        # A dormant peer connects only for values that it has recorded, and if that cannot make the handover fail.
        may_wake = self.metrics.recorder.get_values() and timeout_s >= 2 * STOP_TIMEOUT_S
        self.metrics.begin_stop(timeout_s if not was_dormant or (may_wake and not self.writer.is_exhausted) else 0)
        if was_dormant and self._has_handed_over():
            self._finish_handover()

    def cancel_handover(self) -> None:
        self._apply_event(Event.CANCEL)
        self.metrics.cancel_stop()
        self.engine.cancel_handover()
        self.apply_throttle(self._budget.throttle)

    def find_handover_blocker(self) -> str | None:
        is_leaving = self.run_state is RunState.LEAVING
        return self.engine.find_handover_blocker() or self.upgrade.find_handover_blocker(is_leaving=is_leaving)

    def _apply_event(self, event: Event) -> None:
        self.run_state = get_next_state(self.run_state, event)

    def _has_handed_over(self) -> bool:
        return self.find_handover_blocker() is None and not self.engine.metrics.is_waiting

    def _has_no_addresses(self) -> bool:
        return not self.overlay.membership.has_addresses(counts_lost=True)

    def _create_engine(self, *, is_copy: bool, is_confirmed: bool = False) -> Engine:
        if is_copy:
            self.writer.write_record(CopyDetected(), sync=True)
        self.peers.set_incarnation(self.rng.getrandbits(63))
        return Engine(
            self.state.replica,
            self.settings,
            write=self.writer.write_replica_record,
            clock=self.clock,
            connections=self.overlay.connections,
            counters=self.counters,
            rng=self.rng,
            list_contacts=self.overlay.membership.list_candidates,
            is_alone=self._has_no_addresses,
            incarnation=self.peers.incarnation,
            wall_time=self.clock.wall_time,
            # Before its first start, a directory cannot tell whether it is a copy.
            is_copy=is_copy or self.state.identity is None,
            may_be_moved=self.state.identity is not None and self.state.identity.is_stopped,
            is_confirmed=is_confirmed and not is_copy,
            activity=self._activity,
            saved_link=self.state.link,
            metrics=self.metrics,
            is_name_revoked=self.documents.is_name_revoked,
        )

    def _restart_engine(self) -> None:
        """Replace the engine as a restart would, and reconnect so that every partner reads a new Hello."""
        self.overlay.connections.close_all()
        self.engine = self._create_engine(is_copy=self.engine.needs_new_id, is_confirmed=self.engine.is_confirmed)
        if self.run_state in HANDOVER_STATES:
            self.engine.begin_handover(self.run_state is RunState.LEAVING)
        self._budget.is_engine_stopped = self.is_offline
        if not self.is_offline:
            self.overlay.membership.sample(tuning.SAMPLE_COUNT)
        self.clock.schedule(self.clock.now)

    def _switch_generation(self, generation: Generation) -> None:
        """All these records are in one batch, which the store saves atomically."""
        model = load_model(generation, self.writer.archive)
        self.writer.write_replica_record(GenerationStarted(generation.number, generation.schema, model), sync=True)
        self.writer.write_record(DownloadFinished())
        self.writer.delete_unused_blobs()
        self.models.handle_switch()
        self._restart_engine()
        self.engine.renew_unshared_join()
        _logger.info("switched to generation %d", generation.number, extra={"generation_number": generation.number})

    def _join_if_possible(self) -> None:
        if (join := self.state.pending_join) is None:
            return
        is_first_peer = self._has_no_addresses() and not (self.state.knows_other_peers or self.overlay.connections)
        is_first_peer |= self.overlay.membership.referrals.is_swarm_empty and not self.state.replica.joins
        adopts_estimate = join.adopts_estimate and not is_first_peer
        if adopts_estimate and not self.is_current:
            return
        if adopts_estimate:
            self.writer.archive.save_blob(
                ADOPTED_BLOB_NAME, [each.view(np.uint8).data for each in self.engine.iterate_estimate()]
            )
        self.engine.save_join(None if adopts_estimate else join.model)
        self.writer.write_record(JoinSaved(adopts_estimate), sync=True)
        self._apply_event(Event.JOIN)

    def _save_clock_unless_idle(self) -> None:
        """After a crash, an idle peer's estimate seems a little older than it is, as after any power loss."""
        replica, clock = self.state.replica, self.clock
        versions = [each.heights for each in replica.accounts] + [each.heads for each in replica.progress]
        is_due = clock.local_time >= self.state.clock.local_time + clock.staleness_limit_s / _IDLE_SAVE_COUNT
        if is_due or versions != self._saved_versions:
            self._saved_versions = versions
            self.save_clock()

    def _get_seed_statement(self) -> SeedStatement:
        referrals = self.overlay.membership.referrals
        if referrals.has_answer:
            return SeedStatement.TRAINED if referrals.swarm_stage is Stage.TRAINED else SeedStatement.UNTRAINED
        return SeedStatement.SAVED_TRAINED if self.state.has_swarm_trained else SeedStatement.NONE

    def _save_swarm_stage(self) -> None:
        """New peers can reach each other before any seed, also after a restart, and must still await the trained model.

        Until a seed answers, the neighbors' statements count.
        """
        has_branches = [bool(each.branches) for each in self.state.replica.progress]
        # The wait begins only in a peer without any branch, and lasts until every stripe has one.
        if all(has_branches) if self.state.has_swarm_trained else any(has_branches):
            return
        statement = self._get_seed_statement()
        if not self.overlay.membership.referrals.has_answer:
            statement = max(statement, self.engine.find_reported_seed_statement())
        has_trained = statement in (SeedStatement.SAVED_TRAINED, SeedStatement.TRAINED)
        if has_trained != self.state.has_swarm_trained:
            self.writer.write_record(SwarmTrainingStated(has_trained), sync=True)

    def _save_first_mix(self) -> None:
        """After a power loss, an estimate that seems never to have mixed would not become stale."""
        if self.state.clock.mixed_at is None and self.clock.mixed_at is not None:
            self.writer.write_record(self.clock.build_record(), sync=True)

    def _resume_old_step(self) -> None:
        """Save again the step that an old directory had not sent, or give it the scale 0 if it is stale."""
        if (taken := self.upgrade.take_old_step(self.settings.staleness_limit_rounds)) is None:
            return
        (step, delta), steps = taken, self.engine.steps
        if delta is None or len(steps.list_pending_indexes()) >= MAX_PENDING_STEP_COUNT:
            self.writer.write_record(StepSettled(step.update_id, 0.0, is_scale_exact=True))
            self.counters["stale_steps_dropped"] += 1
            return
        steps.save_step(delta, step.update_index, step.step_weight)
        self.writer.write_record(StepPending(step.update_id, step.step_weight, steps.last_label))
        steps.apply_limits(self.limits)

    def _settle_steps(self) -> None:
        """Give each step that has left the engine's logs its real scale."""
        steps = self.engine.steps
        pending_indexes = steps.list_pending_indexes()
        for update_id, step_weight in list(self.state.pending_steps.items()):
            if (receipt := self.state.receipts.recent.get(update_id)) is None:
                self.writer.write_record(StepSettled(update_id, None))
            elif (index := receipt.update_index) not in pending_indexes:
                scale = steps.get_step_scale(index, step_weight)
                self.writer.write_record(StepSettled(update_id, scale, steps.is_scale_exact(index)))
                steps.record_outcome(index, is_published=scale != 0)

    def _finish_handover(self) -> None:
        self._apply_event(Event.FINISH)
        if self.phase is Phase.LEFT:
            self.writer.write_record(SwarmLeft(), sync=True)
        self.save_clock()
        renew_identity(self.writer, self.rng, is_stopped=self.is_finished)
        self.overlay.connections.broadcast(PeerDeparture(has_left=self.phase is Phase.LEFT))
        if self.run_state is RunState.DORMANT:
            self.overlay.connections.close_all()
            self._budget.is_engine_stopped = True
