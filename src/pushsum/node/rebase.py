"""Moves the mass that a trainer's peer held during a long absence to a newer estimate, which it would pull back.

A stale peer that meets a peer with a newer estimate stops mixing, copies that estimate, and saves the difference as an
update. Its old mass therefore never reaches the estimate that it rebases on, and a crash leaves all or nothing.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from pushsum.base.arrays import Array, Buffer, Float64Array
from pushsum.codec.vectors import decode_vector, encode_exact
from pushsum.errors import ProtocolError
from pushsum.ledger.rebase_state import RebaseUpdate, TrainingDistance
from pushsum.ledger.records import StripeRebased, TrailingEstimateMoved
from pushsum.ledger.shares import Block, MassShare, PublishShare, Share
from pushsum.ledger.weights import to_float
from pushsum.mixing.interface import Mixer
from pushsum.mixing.provisional_weight import drop_provisional_weight
from pushsum.mixing.rebase_updates import has_max_rebase_count, save_rebase_update
from pushsum.node.distance_tracker import DistanceTracker, is_legacy_peer
from pushsum.node.estimate_history import EstimateHistory
from pushsum.node.stale_holding import StaleHolding, limit_norm, omit_unmixed_mass
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.results import Rebase
from pushsum.transfer.share_receiver import Origin
from pushsum.wire.messages import DistanceReport, EstimateReply, EstimateRequest, RebaseReply, RebaseRequest

# In each round with an exchange. The trailing estimate must follow more slowly than exchanges halve an update.
_TRAILING_FRACTION = 0.2
# How long a legacy peer is asked again. Unless it is current, its refusal does not say whether it is only busy.
_LEGACY_TIMEOUT_ROUNDS = 4
_REQUEST_KEY = "rebase"


@dataclass(slots=True)
class _Proposal:
    """A rebase for a peer that has never had a trainer, in case one attaches within K rounds."""

    weight: int
    distance: TrainingDistance
    expires_at: float
    # The holding until the peer is current, and then the delta to its first current estimate.
    content: StaleHolding | Float64Array


class Rebaser(Component):
    def __init__(self, context: PeerContext, distances: DistanceTracker) -> None:
        super().__init__(context)
        self._distances = distances
        self.history = EstimateHistory(context)
        self._retry_at = self._clock.now
        self._proposal: _Proposal | None = None
        self._late_blocks: list[Block] = []
        # An estimate without a lead is copied only once: from each of these peers, and from one current peer.
        self._compared_at: dict[Connection, float] = {}
        self._current_compared_at: float | None = None
        # `Clock.mixed_at` at the end of the last round with a mix.
        self._counted_mix_time = self._clock.mixed_at
        # The saved updates that the mixer knows of. A release of provisional mass can add one.
        self._reported_updates = self._state.rebases.updates
        # Whether a rebase has been due while the peer was not stale, so that its partners knew the dropped mixer.
        self._needs_reconnection = False

    @property
    def is_due(self) -> bool:
        """Whether the peer must rebase before it mixes."""
        if not self._is_active or not (sources := self._list_sources()):
            return False
        # Only an application's initial model makes the comparison of values safe.
        return bool(self._state.rebases.is_enabled) or self._compute_lead(sources[0][1]) > 0

    @property
    def _is_active(self) -> bool:
        return self._state.rebases.is_active(self._distances.distance) and self._distances.may_rebase

    @property
    def _is_stale(self) -> bool:
        # A peer may have stopped before its first mix.
        return not self._clock.is_recent(self._clock.mixed_at or 0.0)

    def configure(self, *, is_enabled: bool, acknowledged_index: int) -> None:
        saved = self._state.rebases
        index = max(saved.acknowledged_index, min(acknowledged_index, self._state.receipts.count))
        if (new := replace(saved, is_enabled=is_enabled, acknowledged_index=index)) != saved:
            self._writer.write(new, sync=True)
            self._clock.schedule(self._clock.now)

    def get_unacknowledged(self) -> Rebase | None:
        updates = self._state.rebases.list_unacknowledged()
        if not updates:
            return None
        update = updates[0]
        return Rebase(self._state.schema.split(self._load_delta(update)), update.receipt, update.is_correction)

    def discard_pending_work(self) -> None:
        self._late_blocks.clear()
        self.history.clear_distances()
        self._proposal = None

    def start_round(self, *, is_pairwise: bool, is_current: bool) -> None:
        """Move the trailing estimate. In pairs, the estimate itself has updates that few other peers have yet."""
        self._compared_at = {key: each for key, each in self._compared_at.items() if self._clock.is_recent(each)}
        if has_mixed := is_current and self._clock.mixed_at != self._counted_mix_time:
            self._counted_mix_time = self._clock.mixed_at
            self.history.record_mixed_round(is_pairwise=is_pairwise)
        if is_pairwise and self._is_active:
            if has_mixed:
                self._writer.write(TrailingEstimateMoved(_TRAILING_FRACTION))
        elif self._state.trailing_estimate is not None:
            self._writer.write(TrailingEstimateMoved(None))

    def advance(self, mixer: Mixer | None, *, is_pairwise: bool, is_fenced: bool) -> None:
        """Request an estimate if a rebase is due, or else save the updates that concern the running `mixer`."""
        state = self._state
        self.history.advance()
        if is_pairwise and self._is_active and state.trailing_estimate is None and not state.is_joining:
            self._writer.write(TrailingEstimateMoved(1.0))
        is_undecided = state.rebases.is_enabled is None and self._proposal is None
        if is_undecided and self._is_stale and (sources := self._list_sources()):
            holding, expires_at = self._capture_holding(), self._clock.now + self._clock.staleness_limit_s
            self._proposal = _Proposal(holding.weight, sources[0][1], expires_at, holding)
        if self.is_due:
            self._needs_reconnection |= not self._is_stale
            if not is_fenced:
                self._request_estimate()
        elif self._needs_reconnection:
            self._reconnect_partners()
        if mixer is not None:
            self._advance_proposal(mixer)
            self._cancel_late_shares()
            if state.rebases.updates is not self._reported_updates:
                mixer.record_update(is_nonzero_delta=True)
        self._reported_updates = state.rebases.updates

    def _reconnect_partners(self) -> None:
        self._needs_reconnection = False
        contacts = [each.contact for each in self._connections if each.can_mix]
        self._connections.close_all()
        for contact in contacts:
            self._connections.connect(contact)

    def handle_reply(self, connection: Connection, reply: RebaseReply) -> None:
        if self._connections.complete_request(connection, _REQUEST_KEY) is None:
            return
        self._distances.handle_report(connection, reply.report)
        self._rebase_on_estimate(connection, reply.stripes, reply.report)

    def handle_estimate_reply(self, connection: Connection, reply: EstimateReply) -> None:
        """Handle the `reply` of a legacy peer."""
        if not is_legacy_peer(connection) or self._connections.complete_request(connection, _REQUEST_KEY) is None:
            return
        clock, is_current = self._clock, reply.mixed_at is not None
        self._rebase_on_estimate(connection, reply.stripes, self._build_legacy_report(is_current=is_current))
        has_timed_out = clock.now > connection.opened_at + _LEGACY_TIMEOUT_ROUNDS * clock.period_s
        if not is_current and (has_timed_out or not self._is_last_partner(connection)):
            self._compared_at[connection] = clock.local_time

    def _rebase_on_estimate(self, connection: Connection, stripes: tuple[Buffer, ...], report: DistanceReport) -> None:
        if not (stripes and self.is_due and connection in dict(self._list_sources())):
            return
        estimate = self._decode_estimate(stripes)
        if not self._is_stale:
            drop_provisional_weight(self._writer)
        if self._state.holding.weight <= 0:
            self._replace_estimate(estimate)
            self._distances.record_rebase(report)
            return
        holding = self._capture_holding()
        distance = report.distance if self._state.rebases.is_enabled else replace(report.distance, uncounted_round=0.0)
        delta = full_delta = holding.compute_delta(estimate, distance)
        if holding.distance.published and not self.history.is_witness(connection):
            delta = replace(holding, has_unshared_training=True).compute_delta(estimate, distance)
        if not np.array_equal(delta, full_delta):
            # Averaging will dilute the training that this peer keeps.
            report = replace(report, distance=replace(report.distance, diluted=report.distance.published))
        self._compared_at[connection] = self._clock.local_time
        if report.is_current:
            self._current_compared_at = self._clock.local_time
        if not delta.any() and self._compute_lead(report.distance) <= 0:
            return
        has_provisional_lead = distance.provisional > holding.distance.provisional
        if has_provisional_lead and not (self._state.rebases.is_enabled and self._is_stale):
            # The direction of the provisional training is unknown, and other peers keep its mass for the surplus.
            max_norm = holding.own_weight_fraction * float(np.linalg.norm(estimate - holding.mean))
            delta = limit_norm(delta, max_norm)
        rebased = self._state.holding.estimate + delta
        if (trailing := self._state.trailing_estimate) is not None:
            # It moves by `delta` too, so that it still lacks unspread updates if another rebase follows.
            self._replace_estimate(trailing + delta)
            self._writer.write(TrailingEstimateMoved(1.0))
        # What still differs from `estimate` is stale mass, which the mixer lets in at a limited rate.
        self._replace_estimate(rebased)
        self._counters["stale_shares_limited"] += 1
        self._save_rebase(delta, holding.weight)
        self._distances.record_rebase(report)

    def _replace_estimate(self, values: Array) -> None:
        """Change the estimate, but not the mass."""
        values = self._state.holding.cast_values(values)
        for stripe in self._state.stripes:
            self._writer.write(StripeRebased(stripe.index, encode_exact(stripe.select(values), stripe.bounds)))

    def record_credit(self, origin: Origin, share: Share) -> None:
        """Note `share` if it was committed before the last rebase, which may already have added the same training."""
        updates, inboxes = self._state.rebases.updates, self._state.ledger.inboxes
        has_rebase = any(each.rebased_at == updates[-1].rebased_at and not each.is_correction for each in updates)
        if not (has_rebase and isinstance(share, MassShare | PublishShare)) or origin.channel.sender in inboxes:
            return
        rebased_at, ended_at = updates[-1].rebased_at, inboxes[origin.channel.receiver].ended_at
        if (ended_at is not None and ended_at < rebased_at) or (origin.is_stale and self._clock.is_recent(rebased_at)):
            self._late_blocks += self._state.list_share_blocks(share)
            self._clock.schedule(self._clock.now)

    def _list_sources(self) -> list[tuple[Connection, TrainingDistance]]:
        """Return the connections to peers whose estimate may be newer, by falling lead, if this one's is outdated."""
        if not self._is_stale:
            reports = self._distances.list_missed_reports()
        elif self._state.holding.weight <= 0 or has_max_rebase_count(self._state.rebases):
            return []
        else:
            reports = self._distances.list_reports()
            reports += [(each, self._build_legacy_report()) for each in self._connections if is_legacy_peer(each)]
        sources = [(connection, report.distance) for connection, report in reports]
        sources.sort(key=lambda each: -self._compute_lead(each[1]))
        return [each for each in sources if self._compute_lead(each[1]) > 0 or self._needs_comparison(*each)]

    def _compute_lead(self, distance: TrainingDistance) -> float:
        return distance.compute_total_lead(self._distances.distance, self._clock.mixed_round)

    def _needs_comparison(self, connection: Connection, distance: TrainingDistance) -> bool:
        """Return whether only the values of the estimate at `distance` can show if it is newer."""
        compared_times = self._compared_at.get(connection), self._current_compared_at
        is_compared = any(map(self._clock.is_recent, compared_times))
        return distance.uncounted_round > self._clock.mixed_round and not is_compared

    def _build_legacy_report(self, *, is_current: bool = False) -> DistanceReport:
        """Return the report that stands in for a legacy peer's: any training since this peer's is uncounted."""
        report = self._distances.build_report()
        distance = replace(report.distance, uncounted_round=float(self._clock.swarm_round))
        return replace(report, distance=distance, is_current=is_current, is_provisional=False)

    def _is_last_partner(self, connection: Connection) -> bool:
        """Return whether the remote peer was in this one's last mixes, so that its estimate is no older."""
        member_count = len(self._state.counted)
        partners = self._state.recent_partners[: member_count - 1 if member_count > 1 else None]
        return any(each.peer_id == connection.contact.peer_id for each in partners)

    def _request_estimate(self) -> None:
        clock, sources = self._clock, self._list_sources()
        if not any(_REQUEST_KEY in connection.requests for connection, _ in sources) and clock.is_due(self._retry_at):
            self._retry_at = clock.now + clock.poll_s
            # A random choice among nearly equal estimates avoids a peer that has reached its limit of copies.
            max_lead = self._compute_lead(sources[0][1])
            min_lead = 0.95 * max_lead if max_lead > 0 else -math.inf
            connection = self._rng.choice([each for each, other in sources if self._compute_lead(other) >= min_lead])
            legacy_request = EstimateRequest(needs_current=not self._is_last_partner(connection), accepts_stale=True)
            request = legacy_request if is_legacy_peer(connection) else RebaseRequest()
            self._connections.send_request(connection, request, _REQUEST_KEY)

    def _decode_estimate(self, stripes: tuple[Buffer, ...]) -> Array:
        state = self._state
        if len(stripes) != state.stripe_count:
            raise ProtocolError(f"expected an estimate of {state.stripe_count} stripes, got {len(stripes)}")
        parts = [decode_vector(data, stripe.bounds) for stripe, data in zip(state.stripes, stripes, strict=True)]
        return state.holding.cast_values(np.concatenate(parts))

    def _capture_holding(self) -> StaleHolding:
        state, weight = self._state, self._state.holding.weight
        base = state.holding.estimate if state.trailing_estimate is None else state.trailing_estimate
        origin = self.history.load_origin()
        mean = state.compute_mass() / to_float(weight)
        distance = self._distances.distance
        has_uncounted_updates = bool(state.receipts.count and not distance.saved)
        is_base_trailing = state.trailing_estimate is not None
        return StaleHolding(
            weight,
            distance,
            mean,
            base.copy(),
            # A trainer's initial model may be a random one of its own. A seed's is the operator's.
            origin if state.rebases.is_enabled else self.history.load_initial_model(),
            has_uncounted_updates,
            is_base_trailing,
            self._clock.mixed_round,
            # After a rebase, `distance` is that of its source, whose dilutions this holding still lacks.
            any(each.rebased_at > (self._clock.mixed_at or 0.0) for each in state.rebases.updates),
            # In pairs, a step moves its own peer's estimate by up to twice its size.
            (1 + is_base_trailing) * (distance.published - state.training.settled),
            origin - self.history.load_initial_model(),
            min(1.0, state.joined_weight / weight),
            self.history.load_snapshots(),
        )

    def _advance_proposal(self, mixer: Mixer) -> None:
        proposal, state = self._proposal, self._state
        if proposal is None:
            return
        if state.rebases.is_enabled is False or self._clock.now > proposal.expires_at:
            self._proposal = None
            return
        if isinstance(proposal.content, StaleHolding):
            if not mixer.is_current:
                return
            proposal.content = proposal.content.compute_delta(state.holding.estimate, proposal.distance)
        # An update enters at once, so it must not precede stale mass that the peer has deferred as shares to itself.
        inboxes, outboxes = state.ledger.inboxes, state.outboxes
        has_deferred_share = any(key.receiver in inboxes and each.count_open_shares() for key, each in outboxes.items())
        if state.rebases.is_enabled and state.holding.weight > 0 and not has_deferred_share:
            self._save_rebase(proposal.content, proposal.weight)

    def _cancel_late_shares(self) -> None:
        """Take back as much of the last rebase as it would have omitted, had `_late_blocks` been in the holding."""
        if not self._late_blocks:
            return
        state, last = self._state, self._state.rebases.updates[-1]
        late_delta = state.sum_blocks(self._late_blocks) / (to_float(state.joined_weight) * last.receipt.scale)
        self._late_blocks.clear()
        rebased = sum(self._load_delta(each) for each in state.rebases.updates if each.rebased_at == last.rebased_at)
        delta = omit_unmixed_mass(rebased - late_delta, late_delta) - rebased
        save_rebase_update(self._context, delta, last.receipt.scale, last.rebased_at, is_correction=True)

    def _save_rebase(self, delta: Float64Array, weight: int) -> None:
        self._proposal = None
        scale = weight / self._state.joined_weight
        save_rebase_update(self._context, delta, scale, self._clock.local_time, is_correction=False)

    def _load_delta(self, update: RebaseUpdate) -> Float64Array:
        blocks = self._writer.load_blocks(update.blob_name, 0)
        return self._state.sum_blocks(replace(block, scale=1.0) for block in blocks)
