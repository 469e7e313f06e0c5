"""Runs the components of group mixing, writes their view of the group, and routes the events that they return.

An update takes this path, and `gate.py` decides at each step whether it must wait:

    pending mass -- member/upload.py --> the owner's sum -- owner/publish.py --> each member's estimate
                                           ^         |
                                           |         v
                             owner/gossip.py, with the owners of other groups

An owner receives a masked upload in `owner/masked_batches.py`. Every other share arrives in `share_router.py`.
"""

import enum
import math
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import lru_cache, partial
from typing import Any, get_args

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import Location, PendingMerged
from pushsum.ledger.shares import Correction, MassShare, PublishShare, ShareKind, WeightShare
from pushsum.ledger.weights import to_float
from pushsum.mixing.budget import ByteBudget
from pushsum.mixing.context import MixingContext
from pushsum.mixing.coordinator.coordinator import OwnStatus
from pushsum.mixing.coordinator.formation import Formation
from pushsum.mixing.coordinator.role import Role
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.mixing.discovery import GroupDiscovery
from pushsum.mixing.events import MixingEvent, Rebased, Recovered, Released, Reported, SumForwarded, UploadedToSelf
from pushsum.mixing.freshness import Freshness
from pushsum.mixing.gate import MixingGate, Wait
from pushsum.mixing.group_view import GroupState
from pushsum.mixing.heavy_joins import HeavyJoins
from pushsum.mixing.heavy_shares import HeavyShares
from pushsum.mixing.interface import MixerStatus, Withdrawal
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.drain import Drain
from pushsum.mixing.member.masked_upload import MaskedSender
from pushsum.mixing.member.pending_weight import PendingWeight
from pushsum.mixing.member.publication import PublicationTracker
from pushsum.mixing.member.replica import Replica
from pushsum.mixing.member.slowness import SlownessDetector
from pushsum.mixing.member.step_scale import StepScaler
from pushsum.mixing.member.sum_release import SumRelease
from pushsum.mixing.member.upload import Uploader
from pushsum.mixing.owner.gossip import Gossip
from pushsum.mixing.owner.masked_batches import BatchCollector
from pushsum.mixing.owner.publish import Publisher
from pushsum.mixing.precision import Precision
from pushsum.mixing.provisional_weight import (
    drop_provisional_weight,
    has_provisional_updates,
    is_negligible_weight,
    release_provisional_mass,
)
from pushsum.mixing.recovery.sum_recovery import SumRecovery
from pushsum.mixing.share_router import ShareRouter
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.settings import SwarmSettings
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.transfers import Transfers
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire import messages
from pushsum.wire.configuration import Capability, Connectivity, GroupConfiguration, Member
from pushsum.wire.messages import (
    GossipOffer,
    MaskedUpload,
    OwnerReport,
    ReleaseReply,
    Shuffle,
    UploadInvitation,
    UploadOffer,
)


class _MergeStage(enum.Enum):
    """How far this peer has merged into its group. Entering another group restarts the sequence."""

    # Fetching the group's estimate.
    SYNCING = enum.auto()
    # Uploading the difference from its previous estimate.
    UPLOADING = enum.auto()
    MERGED = enum.auto()


class GroupMixer(Component):
    """Mixes in groups. `interface.Mixer` states the contracts of the methods that the node calls."""

    def __init__(
        self,
        context: PeerContext,
        membership: Membership,
        transfers: Transfers,
        settings: SwarmSettings,
        steps: StepScaler,
        is_reachable: bool,
        previous_recovery: SumRecovery | None = None,
    ) -> None:
        super().__init__(context)
        self._membership = membership
        self._transfers = transfers
        self._settings = settings
        self._steps = steps
        self._contact = self._state.own_contact
        # Every `advance` describes this peer, which rarely changes.
        self._build_member = lru_cache(maxsize=1)(partial(Member, self._contact))
        self._is_reachable = is_reachable
        self._connectivity = Connectivity.DEPENDENT
        self._is_busy_relay = False
        self.slowness = SlownessDetector(self._clock)
        self._freshness = Freshness(context, membership)
        self._heavy_joins = HeavyJoins(context)
        self._drain = Drain(context, transfers)
        self._merge_stage = _MergeStage.MERGED
        self._has_stale_mass = False
        self._is_outdated = False
        self._unreported_stripes = set(range(self._state.stripe_count))
        self._weight_sender = weight_sender = WeightSender(context, transfers)
        own = OwnStatus(self._describe_member(self._state.joined_weight), self._state.has_late_mass)
        self.formation = Formation(context, membership, weight_sender, settings.group_size, own)
        self._group = group = GroupState(self._state.ledger.peer_id, self.formation.configuration)
        precision, budget = Precision(self._state, settings), ByteBudget(self._clock, settings, self._state.schema.size)
        self._create_components(
            MixingContext(context, transfers, settings, group, precision, budget), previous_recovery
        )
        self._handlers = self._build_handlers()
        self._reconfigure(group.configuration)

    def _create_components(self, context: MixingContext, previous_recovery: SumRecovery | None) -> None:
        """Create the components. Each may call those before it, and reaches later ones only by returning an event."""
        self.heavy_shares = HeavyShares(context)
        self._late_mass = late_mass = LateMass(context)
        self.recovery = SumRecovery(context, late_mass, previous_recovery)
        self.publication = PublicationTracker(context)
        self.pending_weight = pending_weight = PendingWeight(context, self.publication, self.heavy_shares)
        self.gate = gate = MixingGate(context, self.formation, pending_weight, late_mass, self.heavy_shares)
        self.sum_release = SumRelease(context, self.publication)
        self.replica = replica = Replica(context, self._freshness)
        self.masking = MaskedSender(context, self.slowness)
        self.uploader = Uploader(context, gate, late_mass, self.masking, replica, self.publication, pending_weight)
        self.gossip = gossip = Gossip(context, late_mass)
        self.publisher = publisher = Publisher(context, gate, late_mass, replica, gossip, self.recovery)
        self.batches = BatchCollector(context, publisher, gossip, late_mass)
        self._discovery = GroupDiscovery(context, self.formation, gate, self.heavy_shares, gossip)
        self._share_router = ShareRouter(
            context, gate, late_mass, pending_weight, replica, self.uploader, gossip, publisher
        )

    @property
    def configuration(self) -> GroupConfiguration:
        return self._group.configuration

    @property
    def is_current(self) -> bool:
        return self.replica.has_mixed_recently and (bool(self._connections) or self._membership.is_alone)

    @property
    def settled_update_index(self) -> int:
        return self.publication.settled_update_index

    @property
    def has_group(self) -> bool:
        return len(self.configuration.members) > 1

    @property
    def avoids_relaying(self) -> bool:
        return self._drain.is_leaving or self.slowness.is_slow

    def get_status(self) -> MixerStatus:
        group = self.configuration
        wait = None if self._membership.is_alone else self.gate.find_wait(is_leaving=self._drain.is_leaving)
        return MixerStatus(
            mean_partner_weight=to_float(group.weight) / len(group.members),
            mixed_update_index=self.publication.find_last_published(
                self.recovery.own_publishes.find_max_published_index()
            ),
            settled_update_index=self.settled_update_index,
            staged_share_count=self.publisher.unpublished_upload_count,
            is_leaf=self.slowness.is_slow,
            is_waiting_for_weight=self.gate.is_waiting_for_weight,
            is_withholding_mass=self.gate.is_withholding_mass or self._state.holding.provisional_weight > 0,
            group_id=group.group_id,
            group_size=len(group.members),
            owned_stripe_count=group.owner_ids.count(self._state.ledger.peer_id),
            wait_reason=wait.reason.value if wait else None,
            wait_remaining_s=max(0.0, wait.deadline - self._clock.now) if wait and wait.deadline < math.inf else None,
        )

    def start_round(self) -> None:
        self.slowness.start_round()
        # With fewer stripes than members, the uploads wait for the owners' links instead of this peer's.
        load = max(1, self._count_served_members() - 1, len(self.configuration.members) / self._state.stripe_count)
        if (duration_s := self._transfers.take_fastest_upload_s(self.configuration.stripes_by_owner)) is not None:
            self.slowness.observe_upload(duration_s / load)
        if self._group.owned_stripes:
            self.slowness.observe_requests(self._connections, self.configuration, load)
        self.uploader.start_turn()
        self._late_mass.start_round()
        backlog_round_count = max(map(self._count_backlog_rounds, self._connections), default=0)
        self.formation.observe_backlog(backlog_round_count, self._describe_self())
        self._is_busy_relay = self._connections.relay_count >= tuning.BUSY_RELAY_COUNT / (1 + self._is_busy_relay)
        if self.gate.check_credit() is not None:
            self._membership.sample(tuning.SAMPLE_COUNT)
        elif self.gossip.lacks_partners(1):
            self._membership.sample(1, self.configuration.by_peer_id, may_retry=False)

    def advance(self, *, is_reachable: bool, connectivity: Connectivity) -> None:
        self._is_reachable, self._connectivity = is_reachable, connectivity
        self.gate.detect_pause()
        if self.is_current:
            self._late_mass.record_current_estimate()
        self._freshness.advance(lacks_weight=False)
        self._freshness.track_estimate_distance(self.configuration.summary.weight)
        self._advance_merge_stage()
        if self.has_group and self._merge_stage is not _MergeStage.SYNCING:
            self.masking.record_sync()
        if self._drain.is_releasing:
            drop_provisional_weight(self._writer)
        self.formation.advance(
            self._describe_self(),
            self.replica.unreachable_owner_ids,
            may_send_weight=self._may_send_weight(),
        )
        self.uploader.track_held_weight()
        self._apply_configuration()
        if self.gate.check_group() is None:
            is_synced = self._merge_stage is not _MergeStage.SYNCING and not self._freshness.is_copying
            may_assume_weight = is_synced and not self._drain.is_releasing
            self.pending_weight.advance(may_assume_weight=may_assume_weight, is_outdated=self._is_outdated)
            for index in sorted(self.pending_weight.released_stripes):
                self._late_mass.add_pending(index, Correction(to_float(self._state.joined_weight)))
            self.pending_weight.released_stripes.clear()
        elif self._clock.is_stale:
            # With it, the old estimate would pull the next group back.
            drop_provisional_weight(self._writer)
        self.publish_if_alone()
        self.replica.advance()
        events = self.publisher.advance()
        published = [each.stripe_index for each in events if isinstance(each, Reported) and each.is_published]
        self.recovery.own_publishes.record_publish(published)
        self._route_events(events)
        self._route_events(self.recovery.advance(has_published=0 < len(published) == len(self._group.owned_stripes)))
        if self.gate.check_upload(is_leaving=self._drain.is_leaving) is None:
            self._route_events(self.uploader.advance())
        self._route_events(self.batches.advance())
        self._route_events(self.sum_release.advance())
        self.gate.track_staleness()
        if self.gate.check_gossip() is None:
            self.gossip.advance()
        self.recovery.record_commits()

    def send_reports(self) -> None:
        self.publisher.send_reports()

    def handle_message(self, connection: Connection, message: messages.Message) -> None:
        if (handler := self._handlers.get(type(message))) is not None:
            if isinstance(message, messages.Timed):
                self.replica.observe_partner(message.swarm_time)
            handler(connection, message)
            self._apply_configuration()

    def handle_departure(self, peer_id: int, *, keeps_sums: bool) -> None:
        if not keeps_sums:
            self.recovery.record_departure(peer_id)
        self.formation.remove_member(peer_id)

    def record_adoption(self, mixed_at: float | None) -> None:
        self.replica.record_mix(range(self._state.stripe_count), mixed_at)

    def scale_step(self, step_weight: int) -> float:
        steps, max_group_size = self._steps, self._settings.group_size
        if self.has_group:
            return self.pending_weight.admit_step(
                steps.compute_fraction(step_weight, self.configuration, max_group_size)
            )
        self.pending_weight.record_mass(self._state.joined_weight)
        return steps.estimate_scale(step_weight, max_group_size)

    def record_update(self, *, is_nonzero_delta: bool) -> None:
        self.uploader.record_update()
        self.masking.record_update(self._steps.step_duration_s)
        if is_nonzero_delta and self.pending_weight.units < self._state.joined_weight:
            self.pending_weight.record_mass(self._state.joined_weight)

    def is_update_published(self, update_index: int) -> bool:
        is_delivered = update_index <= self.recovery.own_publishes.find_max_published_index()
        return is_delivered and self.publication.is_published(update_index)

    def drain(self, *, has_unsettled_updates: bool, deadline: float) -> str | None:
        if not self._drain.is_leaving:
            self._drain.start()
            self.uploader.start_flush()
        self.masking.set_handover_deadline(deadline)
        self.recovery.end_delays()
        blocker = self._drain.finish_flush(
            self.configuration,
            is_flushed=self.uploader.is_idle and self.settled_update_index == self._state.receipts.count,
            is_waiting_for_weight=self.gate.is_waiting_for_weight,
            has_unsettled_updates=has_unsettled_updates,
        ) or self._drain.finish_release(
            self.configuration, self.uploader, self.replica, is_waiting_for_weight=self.gate.is_waiting_for_weight
        )
        return blocker or ("it is recovering a failed owner's sums" if self.recovery.has_due_compensation else None)

    def withdraw(self, *, is_permanent: bool) -> Withdrawal:
        staying, connections = self._drain.list_staying_members(self.configuration), self._connections
        self._rng.shuffle(staying)
        staying.sort(key=lambda each: (connections.get_by_peer_id(each.contact.peer_id) is not None, each.capability))
        if is_permanent:
            self.pending_weight.withhold_waiting_mass()
            if len(staying) > 1:
                self.uploader.blind_remainders(staying[-2].contact)
        withdrawal = Withdrawal(tuple(each.contact for each in staying), self.uploader.scale)
        self.recovery.discard_flows()
        self.formation.withdraw(self._describe_self())
        self._apply_configuration()
        return withdrawal

    def finish_recoveries(self) -> None:
        self.recovery.end_delays(may_wait=False)
        if self.recovery.has_due_compensation:
            self._route_events(self.recovery.advance(has_published=False))

    def cancel_handover(self) -> None:
        self._drain.cancel()
        self.recovery.cancel_handover()
        self.uploader.stop_flush()

    def _may_send_weight(self) -> bool:
        """Return whether no sum has a rebase of this peer's weight, and no upload could now add one.

        In a handover, a rebase that waits for missing weight stays with the other pending mass.
        """
        is_waiting = self._drain.is_releasing and self.gate.is_waiting_for_weight
        return self.uploader.is_rebase_published or (is_waiting and not self.uploader.is_rebase_in_transit)

    def _apply_configuration(self) -> None:
        """Pass the configuration of `formation` to all components, if it has changed."""
        if self.formation.configuration is not self.configuration:
            self._reconfigure(self.formation.configuration)

    def publish_if_alone(self) -> None:
        """Merge all pending mass into the estimate if this is the swarm's only peer, whose mean is the target."""
        if self._state.holding.weight > 0 and self._membership.is_alone:
            release_provisional_mass(self._writer)
            if not self.uploader.is_idle or self._state.holding.sums:
                self._writer.write(PendingMerged())
            self.uploader.record_merge()
            self.masking.record_merge()
            self.publication.record_merge()
            self.replica.record_mix(range(self._state.stripe_count), self._clock.swarm_time)

    def complete_shuffle(self, shuffle: Shuffle, request: Shuffle | None) -> Shuffle:
        has_weight = self.configuration.summary.weight > 0
        shuffle = self._freshness.complete_shuffle(shuffle, is_current=self.is_current, has_weight=has_weight)
        return self._discovery.complete_shuffle(shuffle, request)

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        self._discovery.handle_shuffle(connection, shuffle)
        self._freshness.handle_shuffle(connection, shuffle)
        if self.configuration.weight <= 0 and self._needs_estimate(connection, shuffle.mixed_round):
            self._freshness.request_estimate(connection)

    def _needs_estimate(self, connection: Connection, mixed_round: float) -> bool:
        """Return whether this peer coordinates, and a non-member on `connection` has a newer estimate."""
        is_unchanged = self._freshness.is_unchanged(self.configuration.summary.weight)
        if self.formation.role is not Role.COORDINATOR or connection.contact.peer_id in self.configuration.by_peer_id:
            return False
        if self.configuration.is_mostly_provisional and self._freshness.has_more_training(connection):
            return True
        joiner = self._freshness.find_weightless_joiner(connection, self.configuration.weight)
        if joiner and self._freshness.compute_published_lead(connection) > 0:
            return True
        is_current = self.replica.has_mixed_recently and not is_unchanged
        return self._freshness.is_newer(connection, mixed_round, is_current=is_current)

    def _handle_member_report(self, connection: Connection, report: messages.MemberReport) -> None:
        if connection.contact.peer_id not in self.configuration.by_peer_id:
            self._freshness.record_joiner(replace(report.member, contact=connection.contact))
        if self._needs_estimate(connection, report.mixed_round):
            self._freshness.request_estimate(connection)
            self._connections.send(connection, messages.Redirect(None))
        elif self.formation.role is Role.COORDINATOR and self._heavy_joins.needs_comparison(
            connection, report.member, self.configuration
        ):
            self._heavy_joins.request_estimate(connection)
            self._connections.send(connection, messages.Redirect(None))
        else:
            self.formation.handle_member_report(connection, report)

    def _handle_newer_estimate(self, connection: Connection, reply: messages.NewerEstimateReply) -> None:
        is_needed, was_stale = self._needs_estimate(connection, reply.mixed_round), self._clock.is_stale
        if self._freshness.handle_reply(connection, reply, is_needed=is_needed):
            # With that peer in the group from the start, each member withholds its difference.
            joiner = self._freshness.find_weightless_joiner(connection, self.configuration.summary.weight)
            was_stale &= not self._clock.is_stale
            self._restart_group(range(self._state.stripe_count), was_stale=was_stale, joiner=joiner)
            self.pending_weight.withhold_rebase()
        elif indexes := self._heavy_joins.handle_reply(
            connection, reply, is_needed=self.formation.role is Role.COORDINATOR
        ):
            self._restart_group(indexes, was_stale=False)

    def _restart_group(self, indexes: list[int] | range, *, was_stale: bool, joiner: Member | None = None) -> None:
        """Make the members fetch the stripes `indexes`, which this coordinator has just rebased."""
        self.replica.record_mix(indexes, None)
        self.formation.restart_group(self._describe_self(), [joiner] if joiner else [])
        self._apply_configuration()
        self._route_events(Rebased(index, was_stale) for index in indexes)

    def _handle_gossip_offer(self, connection: Connection, offer: GossipOffer) -> None:
        self.gate.detect_pause()
        self.recovery.checkpointer.send_report(connection)
        self.gossip.handle_offer(connection, offer, may_gossip=self.gate.check_gossip() is None)

    def _handle_sync_request(self, connection: Connection, request: messages.SyncRequest) -> None:
        self.recovery.checkpointer.send_report(connection)
        self.publisher.handle_sync_request(connection, request)

    def _handle_owner_report(self, connection: Connection, report: OwnerReport) -> None:
        self._late_mass.observe_heaviest(report.heaviest)
        if connection.contact.peer_id in self.configuration.stripes_by_owner and report.stripes:
            self._steps.record_totals(report.step_totals, self.configuration.group_id)
        for status in report.stripes:
            if self.configuration.owner_ids[status.stripe_index] == connection.contact.peer_id:
                dilution_round = status.dilution_round if status.is_diluted else None
                self.publication.record_dilution(status.stripe_index, dilution_round)
        self._route_events(self.replica.handle_report(connection, report))

    def _handle_masked_upload(self, connection: Connection, upload: MaskedUpload) -> None:
        self.recovery.checkpointer.record_masked_upload(connection.contact, upload.stripe_index)
        self._route_events(self.batches.handle_upload(connection, upload))

    def _handle_release_reply(self, _: Connection, reply: ReleaseReply) -> None:
        self._route_events(self.sum_release.handle_reply(reply))

    def _handle_invitation(self, connection: Connection | None, invitation: UploadInvitation) -> None:
        """Accept or decline `invitation`. `connection` is None if this peer is the owner."""
        may_upload = self.masking.take_offer(connection, invitation) and self.gate.check_invited_upload() is None
        # Weight that has moved inside the group since the offer is no reason to abort the batch.
        if may_upload and self.replica.is_stripe_synced(invitation.stripe_index):
            self._route_events(self.uploader.accept_invitation(invitation))
        else:
            self.masking.decline_invitation(connection, invitation)

    def handle_share(self, origin: Origin, share: MassShare | PublishShare | WeightShare) -> None:
        if isinstance(share, WeightShare):
            self._transfers.receiver.credit_share(origin.channel, share, Location.PENDING)
            self._counters["stale_shares_limited"] += origin.is_stale
            for index in share.copies:
                self._late_mass.add_pending(index, Correction(to_float(share.weight)))
                if origin.is_stale:
                    self.uploader.start_installments(index)
            return
        self._share_router.route_share(
            origin, share, is_leaving=self._drain.is_leaving, is_releasing=self._drain.is_releasing
        )
        self.recovery.record_credit(origin, share)

    def _handle_coordinator_report(self, connection: Connection, report: messages.CoordinatorReport) -> None:
        if report.mixed_round and report.estimate_digest == self._weight_sender.compute_digest():
            self._clock.observe_equal_estimate(report.mixed_round)
        self.formation.handle_coordinator_report(connection, report, self._describe_self())

    def _handle_redirect(self, connection: Connection, redirect: messages.Redirect) -> None:
        self.formation.handle_redirect(connection, redirect, self._describe_self())

    def _build_handlers(self) -> dict[type, Callable[[Connection, Any], object]]:
        return {
            messages.MemberReport: self._handle_member_report,
            messages.NewerEstimateReply: self._handle_newer_estimate,
            messages.CoordinatorReport: self._handle_coordinator_report,
            messages.Redirect: self._handle_redirect,
            messages.LeaveGroup: lambda connection, _: self.formation.remove_member(connection.contact.peer_id),
            messages.OwnerReport: self._handle_owner_report,
            messages.SyncRequest: self._handle_sync_request,
            messages.GossipOffer: self._handle_gossip_offer,
            messages.GossipDecline: self.gossip.handle_decline,
            messages.GossipMean: self.gossip.handle_mean,
            messages.GossipRefinement: self.gossip.handle_refinement,
            messages.UploadOffer: self.batches.handle_offer,
            messages.UploadInvitation: self._handle_invitation,
            messages.MaskedUpload: self._handle_masked_upload,
            messages.UploadOutcome: self._handle_upload_outcome,
            messages.ReleaseRequest: self.sum_release.handle_request,
            messages.ReleaseReply: self._handle_release_reply,
            **dict.fromkeys(get_args(messages.RecoveryMessage), self.recovery.handle_message),
        }

    def _handle_upload_outcome(self, connection: Connection, outcome: messages.UploadOutcome) -> None:
        if (settlement := self.masking.handle_outcome(connection, outcome)) is not None:
            self.handle_settlement(settlement)

    def must_wait_for_weight(self, kind: ShareKind, weight: float, *, is_overdue: bool) -> bool:
        return isinstance(self.gate.request_credit(kind, weight, is_overdue=is_overdue), Wait)

    def is_in_open_batch(self, channel: Channel) -> bool:
        return self.batches.is_in_open_batch(channel)

    def handle_settlement(self, settlement: Settlement) -> None:
        self._route_events(self.recovery.record_settlement(settlement))
        if settlement.is_deferred:
            return
        self.uploader.record_settlement(settlement)
        if (refund := settlement.refund) is not None and not settlement.is_inherited:
            self._late_mass.add_pending(settlement.stripe_index, refund.correction)
        elif refund is not None:
            # It was meant for the leaver's weight, so it takes the path of any other returned share.
            self._transfers.commit(self._contact, refund)

    def _count_served_members(self) -> float:
        """Return how many members' worth of traffic shares this peer's link with its uploads."""
        group = self.configuration
        is_owner = self._contact.peer_id in group.stripes_by_owner
        return is_owner * group.members_per_owner + self._connections.relay_count / len(group.members)

    def _count_backlog_rounds(self, connection: Connection) -> float:
        stripes = self.configuration.stripes_by_owner.get(connection.contact.peer_id)
        return connection.backlog_count / len(stripes or self._state.stripes)

    def _advance_merge_stage(self) -> None:
        # Weight that returns to a group with provisional weight lacks that group's updates, whatever its age.
        is_outdated = self._has_stale_mass or self.configuration.provisional_weight > 0
        is_entering = is_outdated and not self.uploader.is_rebase_published
        self._has_stale_mass = (self._clock.is_stale or is_entering) and self._state.holding.weight > 0
        if self._merge_stage is _MergeStage.SYNCING and self.replica.is_synced:
            self._merge_stage = _MergeStage.UPLOADING
        group = self.configuration
        if group.weight <= 0 and self.replica.is_synced:
            # No publish makes this group current, which the exchange of distances requires.
            for connection in filter(None, map(self._connections.get_by_peer_id, group.stripes_by_owner)):
                self._freshness.record_equal_estimate(connection)
        if self._merge_stage is _MergeStage.UPLOADING and (
            self.uploader.is_rebase_uploaded or self.gate.is_waiting_for_weight
        ):
            owners = map(self._group.get_owner, range(self._state.stripe_count))
            if not any(map(self._transfers.count_unacknowledged, owners)):
                self._merge_stage = _MergeStage.MERGED

    def _describe_self(self) -> OwnStatus:
        member = self._describe_member(
            self.pending_weight.units,
            expects_step=self._steps.is_training and self.masking.expects_step(is_leaving=self._drain.is_leaving),
            has_installments=self.uploader.has_installments,
            has_heavy_correction=self.uploader.has_heavy_correction and not self.gate.is_waiting_for_weight,
        )
        return OwnStatus(member, self._late_mass.is_estimate_unverified)

    def _describe_member(
        self,
        pending_weight: int,
        *,
        expects_step: bool = False,
        has_installments: bool = False,
        has_heavy_correction: bool = False,
    ) -> Member:
        """Return this peer's entry for its coordinator. Its pending mass is meant for `pending_weight` units."""
        capability = (
            Capability.SLOW if self.slowness.is_slow else Capability.BUSY if self._is_busy_relay else Capability.FAST
        )
        if not self._is_reachable or self._drain.is_leaving:
            capability = Capability.LEAVING if self._is_reachable else Capability.UNREACHABLE
        return self._build_member(
            self._state.holding.mixing_weight,
            0 if self._drain.is_releasing else self._state.joined_weight,
            capability,
            self._merge_stage is not _MergeStage.SYNCING,
            self._merge_stage is _MergeStage.MERGED,
            is_training=self._steps.is_training,
            step_weight=self._steps.get_announced_weight(is_leaving=self._drain.is_leaving),
            pending_weight=pending_weight,
            connectivity=self._connectivity,
            is_stale=self._has_stale_mass,
            provisional_weight=self._state.holding.provisional_weight,
            has_installments=has_installments,
            has_heavy_correction=has_heavy_correction,
            has_saved_step=self._steps.has_saved_step,
            expects_step=expects_step,
            is_written_off=not self._state.ledger.joined_weight,
            former_peer_id=self._state.ledger.former_peer_id,
        )

    def _reconfigure(self, new: GroupConfiguration) -> None:
        change = self._group.replace_configuration(new)
        old, moved_stripes, own_id = change.old, change.moved_stripes, self._contact.peer_id
        has_restarted = new.group_id != old.group_id and not self._group.own_member.is_synced
        if has_restarted or new.coordinator.peer_id not in old.by_peer_id:
            self._merge_stage = _MergeStage.SYNCING
            self._counters["groups_joined"] += 1
            connection = self._connections.get_by_peer_id(new.coordinator.peer_id)
            self._is_outdated = connection is not None and self._freshness.compute_published_lead(connection) > 0
            self._is_outdated |= new.coordinator == old.coordinator
            is_replaced = new.coordinator == old.coordinator and (new.summary.weight <= 0 or old.is_mostly_provisional)
            is_needed = not self._is_outdated and is_negligible_weight(new.summary.weight, self._state.joined_weight)
            if is_replaced or not (is_needed or has_provisional_updates(self._state)):
                drop_provisional_weight(self._writer)
        self._steps.reconfigure(change)
        self.pending_weight.reconfigure(change)
        self.publication.reconfigure(change)
        if moved_stripes:
            self.sum_release.record_owner_change()
        self._connections.handle_configuration(new, own_id)
        self.publisher.reconfigure(change)
        self._late_mass.reconfigure(change)
        self.batches.reconfigure()
        self.replica.reconfigure(change)
        for index in range(self._state.stripe_count) if has_restarted else ():
            self.replica.invalidate_stripe(index)
        self.uploader.reconfigure(change)
        self.gossip.reconfigure(change)
        self.gate.reconfigure(change)
        has_new_stripe = len(old.members) == 1 or any(new.owner_ids[index] == own_id for index in moved_stripes)
        if has_new_stripe and len(new.members) > 1 and self.gossip.lacks_partners(tuning.SAMPLE_COUNT):
            self._membership.sample(tuning.SAMPLE_COUNT, new.by_peer_id)
        self._clock.schedule(self._clock.now)

    def _route_events(self, events: Iterable[MixingEvent]) -> None:
        for event in events:
            match event:
                case Reported():
                    self._record_report(event)
                case Rebased(index, was_stale):
                    self.publisher.record_rebase(index)
                    self.masking.record_rebase(index)
                    self.publication.record_rebase(index)
                    self.uploader.record_rebase(index, was_stale)
                case Released(index, former_owner_id, min_start):
                    owner_id, number = self.configuration.owner_ids[index], self.uploader.find_last_number(index)
                    self.publication.record_release(index, former_owner_id, owner_id, number, min_start)
                case Recovered(index, published_count):
                    if published_count is not None:
                        self.pending_weight.withhold_heavy_steps(published_count)
                    self.uploader.record_refund(index)
                case SumForwarded(index, forward):
                    self.publication.record_forward(index, forward)
                case UploadedToSelf(kind):
                    self.gossip.record_upload(kind)
                case UploadOffer():
                    self.batches.handle_offer(None, event)
                case UploadInvitation():
                    self._handle_invitation(None, event)

    def _record_report(self, report: Reported) -> None:
        if report.stripe_index in self._group.owned_stripes:
            self._steps.record_totals(self.gossip.step_totals, self.configuration.group_id)
            dilution_round = self.publisher.dilution.dilution_rounds.get(report.stripe_index)
            self.publication.record_dilution(report.stripe_index, dilution_round)
        # A handover does not wait for a withheld publish, since its updates have left this disk.
        included_number = report.included_number if report.is_published or self._drain.is_leaving else None
        self.uploader.record_report(report.stripe_index, report.swarm_size, included_number)
        if included_number is not None:
            self.publication.record_report(report.stripe_index, included_number, is_published=report.is_published)
            if (
                report.is_published
                and report.is_complete
                and not self.uploader.has_unpublished_rebase(report.stripe_index)
            ):
                self.publication.record_complete_publish(report.stripe_index, included_number)
            self._unreported_stripes.discard(report.stripe_index)
        if not self._unreported_stripes:
            self._unreported_stripes = set(range(self._state.stripe_count))
            self._counters["rounds_completed"] += 1
