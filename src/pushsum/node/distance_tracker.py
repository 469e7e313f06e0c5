"""Tells which of two estimates is newer, by the distance that training has moved each.

The time of the last mix cannot tell: peers with an old model are current once they have mixed with each other.
Current peers share one `TrainingDistance`, the maximum of theirs. Any other peer keeps that of its own estimate.
"""

import math
from collections import deque
from dataclasses import dataclass, replace
from itertools import islice
from typing import NamedTuple

from pushsum.ledger.provisional_account import merge_weights
from pushsum.ledger.rebase_state import REBASE_ID_PREFIX, TrainingDistance
from pushsum.mixing.freshness import lacks_published_training
from pushsum.mixing.interface import Mixer
from pushsum.mixing.provisional_weight import has_provisional_updates, record_withdrawals
from pushsum.mixing.rebase_updates import has_max_rebase_count
from pushsum.node.jump_detector import JumpDetector
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.wire.messages import DistanceReport
from pushsum.wire.messages.rebase import DistanceSample
from pushsum.wire.versions import Feature

# The receivers of one announcement, and the announcements a round that only pass on another peer's change.
_FANOUT = 8
_MAX_RELAY_COUNT = 2
# Two peers that become current together exchange their reports within this time.
_RETURN_ROUNDS = 4
# The length of a period of `TrainingDistance.publishers`, and the age from which all connected peers agree on one.
_PERIOD_ROUNDS = 2
_SETTLED_PERIOD_AGE_ROUNDS = 4
# The distance of an update arrives within this time after the update has changed the estimate.
_REPORT_DELAY_ROUNDS = 2


class _UnpublishedUpdate(NamedTuple):
    update_index: int
    # `TrainingDistance.published` once the update is, or `TrainingDistance.provisional` if the weight is absent then.
    distance: float
    provisional_distance: float
    saved_at: float
    saved_round: float = 0.0
    norm: float = 0.0


@dataclass(slots=True)
class _Return:
    # The weight with which the peer became stale or joined, or 0 once its mass is rebased.
    weight: int
    # The largest reported lead over this peer that stems from updates before its return.
    lead: float = 0.0
    ends_at: float = math.inf


class DistanceTracker(Component):
    def __init__(self, context: PeerContext, *, is_upgrade: bool) -> None:
        super().__init__(context)
        self._received: dict[Connection, DistanceReport] = {}
        self._sent: dict[Connection, DistanceReport] = {}
        self._unpublished: deque[_UnpublishedUpdate] = deque()
        # The summed norms of the updates that are late and not yet counted as such, and the swarm round of the last.
        self._late_norm, self._late_round = self._state.training.pending_norm, self._state.training.pending_round
        self._return = _Return(self._state.holding.weight) if self._clock.mixed_at is None else None
        self._is_current = False
        self._jumps = JumpDetector()
        # Whether `small_batch_policy` is "hold", under which a seed's rebase would wait for a batch.
        self.holds_small_batches = False
        self._relay_count = 0
        # Whether a peer that counts no distance has been connected in this round.
        self._has_legacy_partner = False
        # Whether the peer has been stale or new since it last took a partner's distance. Its estimate may be newer.
        self._needs_distance = self._clock.mixed_at is None
        # False if no report has a sample beyond this peer's distance, which saves a search on each `advance`.
        self._has_missed = False
        # Local times, and `TrainingDistance.total` at each. Only the first can be over K rounds old for a round.
        self._samples = deque([(self._state.training.published_at, self.distance.published)])
        if self.distance.total > self.distance.published:
            self._samples.append((self._clock.mixed_at or 0.0, self.distance.total))
        if not all(each.startswith(REBASE_ID_PREFIX) for each in self._state.receipts.recent):
            self._record_application_update()
        if is_upgrade:
            self._merge_distance(TrainingDistance(uncounted_round=self._clock.mixed_round))

    @property
    def distance(self) -> TrainingDistance:
        return self._state.training.distance

    @property
    def _is_provisional(self) -> bool:
        return bool(self._state.holding.provisional_mass)

    @property
    def may_rebase(self) -> bool:
        saved = self._state.rebases
        return bool(saved.is_enabled) or not (saved.is_disabled or self.holds_small_batches)

    def list_reports(self) -> list[tuple[Connection, DistanceReport]]:
        return [(each, self._received[each]) for each in self._connections if each in self._received]

    def build_report(self) -> DistanceReport:
        clock, weight = self._clock, max(0, self._state.holding.weight)
        age_s = max(0.0, clock.local_time - self._state.training.published_at)
        is_returning = self._return is not None or clock.is_stale
        is_current = self._is_current and not clock.is_stale
        self._prune_samples()
        samples = (DistanceSample(total, max(0.0, clock.local_time - time)) for time, total in islice(self._samples, 2))
        return DistanceReport(
            self.distance, age_s, weight, is_current, is_returning, self._is_provisional, tuple(samples)
        )

    def list_missed_reports(self) -> list[tuple[Connection, DistanceReport]]:
        return [each for each in self.list_reports() if self._has_missed_training(*each)] if self._has_missed else []

    def _has_missed_training(self, connection: Connection, report: DistanceReport) -> bool:
        """Return whether this peer, although it is not stale, must rebase before it mixes with the sender of `report`.

        That needs training from over K rounds ago or from before this peer's return, which its partners all lack.
        """
        own, clock, returned_at = self.distance, self._clock, self._state.training.returned_at
        min_age_s = clock.staleness_limit_s
        if returned_at is not None:
            min_age_s = min(min_age_s, clock.local_time - returned_at + _REPORT_DELAY_ROUNDS * clock.period_s)
        return (
            any(each.total > own.total and each.age_s > min_age_s for each in report.samples)
            and report.distance.compute_total_lead(own, clock.mixed_round) > 0
            and self._state.rebases.is_active(own)
            and self._can_rebase_on(connection)
        )

    def _can_rebase_on(self, connection: Connection) -> bool:
        """Return whether the estimate is recent, and has no training that the peer on `connection` may lack.

        It has had none for K rounds. And none since this peer's return, unless the last was with that peer.
        """
        state, clock, saved = self._state, self._clock, self._state.training
        trained_at = saved.published_at if saved.distance.published else -math.inf
        if self._needs_distance or clock.is_stale or clock.is_recent(trained_at) or self._unpublished:
            return False
        has_returned = saved.returned_at is not None and saved.returned_at > trained_at
        is_ancestor = has_returned or connection.contact.peer_id in state.rebases.witness_ids
        is_allowed = self.may_rebase and not has_max_rebase_count(state.rebases)
        return is_ancestor and is_allowed and not has_provisional_updates(state)

    def record_adoption(self, connection: Connection) -> None:
        """Take the distance of the peer on `connection`, whose estimate this one has adopted."""
        if (report := self._received.get(connection)) is not None:
            self._merge_distance(report.distance, report)
        self._record_return()

    def _record_return(self) -> None:
        self._needs_distance = False
        self._writer.write(replace(self._state.training, returned_at=self._clock.local_time))

    def _prune_samples(self) -> None:
        while len(self._samples) > 1 and not self._clock.is_recent(self._samples[1][0]):
            self._samples.popleft()

    def record_update(self, update_index: int, norm: float) -> None:
        """Count an update of the application, whose delta has the L2 norm `norm`."""
        state = self._state
        self._record_application_update()
        if state.trailing_estimate is not None and state.holding.mixing_weight > 0 and state.is_last_update_step:
            # In pairs, steps count for more than their size if the peers hold less weight than they joined with.
            scale = next(reversed(state.receipts.recent.values())).scale
            norm *= max(1.0, scale * state.joined_weight / state.holding.mixing_weight)
        if norm:
            last = self._unpublished[-1] if self._unpublished else _UnpublishedUpdate(0, 0.0, 0.0, 0.0)
            total = max(self.distance.published, last.distance) + norm
            provisional_total = max(self.distance.provisional, last.provisional_distance) + norm
            times = self._clock.local_time, max(0.0, float(self._clock.swarm_round))
            self._unpublished.append(_UnpublishedUpdate(update_index, total, provisional_total, *times, norm))
            self._save_pending_norm()
            self._merge_distance(TrainingDistance(saved=total, has_trainer=bool(self._state.rebases.is_enabled)))

    def _record_application_update(self) -> None:
        if (saved := self._state.rebases).is_enabled is None and not saved.has_plain_updates:
            self._writer.write(replace(saved, has_plain_updates=True))

    def record_rebase(self, report: DistanceReport) -> None:
        """Take the distance in `report`, on whose estimate the peer has rebased its mass."""
        own, other = self.distance, report.distance
        saved = max(other.saved, other.published + own.saved - own.published)
        self._merge_distance(replace(other, saved=saved), report)
        self._return = _Return(0)
        if not self._needs_distance:
            self._record_return()
        for connection in self._connections:
            if connection.can_mix and not is_legacy_peer(connection):
                # A partner that lacks the same training must rebase before it mixes with this peer.
                self._send_report(connection, self.build_report())

    def discard_updates(self) -> None:
        self._unpublished.clear()
        self._late_norm = 0.0
        self._jumps.clear_samples()
        self._samples.clear()

    def _merge_distance(self, other: TrainingDistance, report: DistanceReport | None = None) -> None:
        """Raise the saved distance to `other`, whose training has the ages in `report`, or else is new."""
        saved, now = self._state.training, self._clock.local_time
        if (merged := saved.distance.merge(other)) == saved.distance:
            return
        is_raised = merged.published > saved.distance.published
        published_at = now - (report.age_s if report else 0.0) if is_raised else saved.published_at
        self._writer.write(replace(saved, distance=merged, published_at=published_at))
        if merged.total > saved.distance.total:
            reported = [(now - each.age_s, each.total) for each in report.samples] if report else []
            for time, total in (*reported, (now, merged.total)):
                self._add_sample(time, total)

    def _add_sample(self, time: float, total: float) -> None:
        samples = self._samples
        if not samples or total > samples[-1][1]:
            while samples and samples[-1][0] >= time:
                samples.pop()
            samples.append((time, total))
            self._prune_samples()

    def _record_concurrent_training(self, other: TrainingDistance) -> None:
        """Note that a partner has reached the distance `other`. Provisional updates cannot repeat a copied part."""
        saved = self._state.training
        start, end = saved.concurrent_range or (saved.distance.published, saved.distance.published)
        copied = max(saved.distance.copied, other.copied)
        new_range = max(start, copied), max(end, copied, other.published)
        if new_range != (start, end) and (saved.concurrent_range or has_provisional_updates(self._state)):
            self._writer.write(replace(saved, concurrent_range=new_range))

    def handle_connected(self, connection: Connection) -> None:
        if is_legacy_peer(connection):
            self._has_legacy_partner = True
        elif self.distance != TrainingDistance():
            self._send_report(connection, self.build_report())

    def handle_report(self, connection: Connection, report: DistanceReport) -> None:
        self._track_return()
        previous = self.distance
        self._merge_distance(TrainingDistance(has_trainer=report.distance.has_trainer))
        if self._return is not None and (not self._is_current or report.age_s > self._clock.staleness_limit_s):
            self._return.lead = max(self._return.lead, report.distance.compute_lead(self.distance))
        self._record_concurrent_training(report.distance)
        record_withdrawals(self._writer, report.withdrawn_weights)
        self._received[connection] = connection.distance_report = report
        self._has_missed |= any(each.total > self.distance.total for each in report.samples)
        if not self._has_missed_training(connection, report):
            self._record_dilution(report)
            self._merge_reports([report])
        if connection not in self._sent:
            self._send_report(connection, self.build_report())
        if self.distance != previous and self._relay_count < _MAX_RELAY_COUNT:
            self._relay_count += 1
            self._announce_distance()

    def start_round(self) -> None:
        self._relay_count = 0
        if self._has_legacy_partner:
            self._merge_distance(TrainingDistance(uncounted_round=self._clock.mixed_round))
            self._has_legacy_partner = any(map(is_legacy_peer, self._connections))
        while self._unpublished and not self._clock.is_recent(self._unpublished[0].saved_at):
            self._record_late_update(self._unpublished.popleft())
        if self.distance.published and self._is_current and self._return is None:
            reverted = self._jumps.add_sample(self._state.holding.estimate, self.distance)
            self._merge_distance(TrainingDistance(reverted=reverted))
        else:
            self._jumps.clear_samples()
        if self._sent:
            self._received = dict(self.list_reports())
            self._sent = {each: self._sent[each] for each in self._connections if each in self._sent}
        totals = (sample.total for report in self._received.values() for sample in report.samples)
        self._has_missed = self._has_missed and max(totals, default=0.0) > self.distance.total
        self._announce_distance()

    def advance(self, mixer: Mixer | None, *, is_current: bool) -> None:
        previous, was_current, self._is_current = self.distance, self._is_current, is_current
        self._track_return()
        if is_current and (self._needs_distance or not was_current):
            self._merge_reports([each for key, each in self.list_reports() if not self._has_missed_training(key, each)])
            if self._needs_distance and not self._clock.is_stale:
                self._record_return()
        if self._unpublished and mixer is not None and is_current:
            settled_index = mixer.settled_update_index
            while self._unpublished and self._unpublished[0].update_index <= settled_index:
                update = self._unpublished.popleft()
                if self._is_provisional:
                    self._merge_distance(TrainingDistance(provisional=update.provisional_distance))
                elif self._clock.is_recent(update.saved_at):
                    publisher = self._clock.swarm_round // _PERIOD_ROUNDS * _PERIOD_ROUNDS, self._state.ledger.peer_id
                    self._merge_distance(TrainingDistance(update.distance, update.distance, publishers=(publisher,)))
                else:
                    self._record_late_update(update)
                self._save_pending_norm()
        if self._late_norm and mixer is not None and is_current:
            self._count_late_updates(mixer.settled_update_index)
        if is_current and (self.distance != previous or not was_current):
            self._announce_distance()

    def _record_late_update(self, update: _UnpublishedUpdate) -> None:
        self._late_norm, self._late_round = self._late_norm + update.norm, update.saved_round

    def _count_late_updates(self, settled_index: int) -> None:
        last_index = self._unpublished[0].update_index - 1 if self._unpublished else self._state.receipts.count
        if settled_index < last_index:
            return
        norm, self._late_norm = self._late_norm, 0.0
        if self._is_provisional:
            self._merge_distance(TrainingDistance(provisional=self.distance.provisional + norm))
        else:
            self._merge_distance(TrainingDistance(late=self.distance.late + norm, late_round=self._late_round))
        self._save_pending_norm()

    def _save_pending_norm(self) -> None:
        norm = self._late_norm + sum(each.norm for each in self._unpublished)
        saved_round = self._unpublished[-1].saved_round if self._unpublished else self._late_round
        self._writer.write(replace(self._state.training, pending_norm=norm, pending_round=saved_round))

    def _track_return(self) -> None:
        clock, weight = self._clock, max(0, self._state.holding.weight)
        self._needs_distance |= clock.is_stale
        if clock.is_stale and (self._return is None or self._return.ends_at < math.inf):
            self._return = _Return(weight)
        if self._return is None:
            return
        if self._is_current and not clock.is_stale:
            self._return.ends_at = min(self._return.ends_at, clock.now + _RETURN_ROUNDS * clock.period_s)
        if clock.now >= self._return.ends_at:
            self._return = None

    def _record_dilution(self, report: DistanceReport) -> None:
        """Note if this peer or the sender of `report` has missed training, in a partition or a short absence."""
        if self._return is not None or report.is_returning:
            return
        own, other = self.distance, report.distance
        min_age_rounds = _SETTLED_PERIOD_AGE_ROUNDS if self._is_current and report.is_current else 0
        if own.has_different_training(other, self._clock.swarm_round - min_age_rounds):
            self._merge_distance(TrainingDistance(diluted=max(own.published, other.published)))

    def _merge_reports(self, reports: list[DistanceReport]) -> None:
        """Merge the furthest current one of `reports`, and count what mixing with it reverts of the newer estimate."""
        self._track_return()
        if self._is_provisional and not self._state.counted:
            # In pairs, this peer has yet to copy such an estimate.
            reports = [each for each in reports if not lacks_published_training(self._state, each)]
        report = max((each for each in reports if each.is_current), key=_get_published, default=None)
        if report is None:
            return
        own, other = self.distance, report.distance
        gap = other.published - own.published
        will_rebase = report.can_rebase and own.has_trainer
        if gap < 0 and self._clock.is_stale and not (report.is_returning or will_rebase):
            # This peer is about to take the older estimate, and may stop before its own mass has entered that.
            self._merge_distance(TrainingDistance(reverted=other.reverted - gap))
        if not self._is_current or self._clock.is_stale:
            return
        reverted = other.reverted
        if gap > 0 and self._return is not None:
            weight, lead, self._return.lead = self._return.weight, self._return.lead, 0.0
            total_weight = weight + sum(each.weight for _, each in self.list_reports())
            reverted += max(0.0, min(lead, other.compute_lead(own))) * weight / max(1, total_weight)
            if weight:
                other = replace(other, diluted=other.published)
        elif gap > 0 and report.age_s > self._clock.staleness_limit_s:
            # The peers that this one mixes with have all lacked that training.
            reverted = max(reverted, own.reverted + gap)
        self._merge_distance(replace(other, reverted=reverted), report)

    def _announce_distance(self) -> None:
        """Send a report to at most `_FANOUT` of the peers that lack it, starting with those that know the least."""
        if self.distance == TrainingDistance():
            return
        report, known_distances = self.build_report(), dict[Connection, float]()
        for connection in self._connections:
            sent, received = self._sent.get(connection), self._received.get(connection)
            known = sent.distance.merge((received or sent).distance) if sent and sent.is_current else TrainingDistance()
            is_receiver = connection.can_mix and not is_legacy_peer(connection)
            if is_receiver and report.is_current and known.merge(report.distance) != known:
                known_distances[connection] = known.published
        for connection in sorted(known_distances, key=known_distances.__getitem__)[:_FANOUT]:
            self._send_report(connection, report)

    def _send_report(self, connection: Connection, report: DistanceReport) -> None:
        if self._state.ledger.rollback_count:
            report = replace(report, former_join=(self._state.ledger.joined_peer_id, self._state.joined_weight))
        if connection not in self._sent:
            account = self._state.holding.provisional_account
            weights = merge_weights(account.inherited_weights, account.withdrawn_weights)
            report = replace(report, withdrawn_weights=weights)
        self._sent[connection] = report = replace(report, can_rebase=self._can_rebase_on(connection))
        self._connections.send(connection, report, resets_idle_time=False)


def is_legacy_peer(connection: Connection) -> bool:
    """Return whether `connection` is to a mixing partner of a release that counts no distance."""
    return connection.can_mix and Feature.TRAINING_DISTANCE not in connection.features


def _get_published(report: DistanceReport) -> float:
    return report.distance.published
