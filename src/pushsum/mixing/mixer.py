"""Wires formation, upload, gossip and publish together."""

import random
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import lru_cache, partial
from typing import Any

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import Location, PendingMerged
from pushsum.ledger.shares import Correction, MassShare, PublishShare, ShareKind, WeightShare
from pushsum.ledger.weights import to_float
from pushsum.mixing.budget import ByteBudget
from pushsum.mixing.context import MixingContext
from pushsum.mixing.coordinator.formation import Formation
from pushsum.mixing.coordinator.weight_sender import WeightSender
from pushsum.mixing.events import MixingEvent, Rebased, Released, Reported, UploadedToSelf
from pushsum.mixing.group_view import GroupState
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
from pushsum.mixing.share_router import ShareRouter
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.membership import Membership
from pushsum.overlay.writer import StateWriter
from pushsum.settings import SwarmSettings
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.transfers import Transfers
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire import messages
from pushsum.wire.configuration import Capability, Connectivity, GroupConfiguration, Member, get_min_size
from pushsum.wire.messages import (
    GossipOffer,
    MaskedUpload,
    OwnerReport,
    ReleaseReply,
    Shuffle,
    UploadInvitation,
    UploadOffer,
)


class GroupMixer:
    """Mixes in groups. `interface.Mixer` states the contracts of the methods that the node calls."""

    def __init__(
        self,
        writer: StateWriter,
        clock: Clock,
        connections: Connections,
        membership: Membership,
        transfers: Transfers,
        settings: SwarmSettings,
        counters: Counter[str],
        rng: random.Random,
        steps: StepScaler,
        is_reachable: bool,
    ) -> None:
        self._writer = writer
        self._state = state = writer.state
        self._clock = clock
        self._connections = connections
        self._membership = membership
        self._transfers = transfers
        self._settings = settings
        self._counters = counters
        self._rng = rng
        self._steps = steps
        self._contact = state.own_contact
        # Every `advance` describes this peer, which rarely changes.
        self._build_member = lru_cache(maxsize=1)(partial(Member, self._contact))
        self._is_reachable = is_reachable
        self._connectivity = Connectivity.DEPENDENT
        self._is_busy_relay = False
        self._max_size = 1 if settings.mixing == "pairs" else settings.group_size
        self.slowness = SlownessDetector(clock)
        self._drain = Drain(state, clock, connections, transfers)
        self._is_synced = self._is_merged = True
        # Disk format 1 had no publishes, so its late mass is in the estimate itself.
        self._is_estimate_unverified = state.has_late_mass
        self._stale_since: float | None = None
        self._gossip_at = self._publish_at = self._advanced_at = clock.now
        self._unreported_stripes = set(range(state.stripe_count))
        self._group = group = GroupState(state.ledger.peer_id)
        precision, budget = Precision(state, settings), ByteBudget(clock, settings, state.schema.size)
        context = MixingContext(
            writer, clock, connections, transfers, settings, counters, rng, group, precision, budget
        )
        self.heavy_shares = HeavyShares(context)
        self.publication = publication = PublicationTracker(context)
        self.sum_release = SumRelease(context, publication)
        self.pending_weight = PendingWeight(context, publication)
        self._late_mass = late_mass = LateMass(context, may_withhold=settings.mixing != "pairs")
        self.gossip = Gossip(context, late_mass)
        self.masking = MaskedSender(context, self.slowness)
        self.replica = Replica(context)
        self.uploader = Uploader(context, late_mass, self.masking, self.replica, publication, self.pending_weight)
        self.publisher = Publisher(context, late_mass, self.replica, self.gossip)
        self.batches = BatchCollector(context, self.publisher, self.gossip, late_mass)
        self._shares = ShareRouter(
            state,
            transfers,
            self.uploader,
            self.gossip,
            self.publisher,
            self.replica,
            self.heavy_shares,
            self.pending_weight,
            late_mass,
            counters,
            group,
            may_magnify=settings.mixing == "pairs",
        )
        weight_sender = WeightSender(state, clock, connections, transfers)
        self.formation = Formation(
            writer, clock, connections, membership, weight_sender, rng, self._max_size, self._describe_self()
        )
        self._handlers = self._build_handlers()
        group.configuration = self.formation.configuration
        self._reconfigure(group.configuration)

    @property
    def configuration(self) -> GroupConfiguration:
        return self._group.configuration

    @property
    def is_current(self) -> bool:
        return self.replica.has_mixed_recently and (bool(self._connections) or self._membership.is_alone)

    @property
    def is_waiting_for_weight(self) -> bool:
        return self.pending_weight.is_waiting

    @property
    def is_withholding_mass(self) -> bool:
        return self.heavy_shares.is_waiting or bool(self.publisher.withheld_stripes)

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
        return MixerStatus(
            mean_partner_weight=to_float(group.weight) / len(group.members),
            mixed_update_index=self.publication.find_last_published(self._state.receipts.count),
            settled_update_index=self.settled_update_index,
            staged_share_count=self.publisher.unpublished_upload_count,
            is_leaf=self.slowness.is_slow,
            is_waiting_for_weight=self.is_waiting_for_weight,
            is_withholding_mass=self.is_withholding_mass,
            group_id=group.group_id,
            group_size=len(group.members),
            owned_stripe_count=group.owner_ids.count(self._state.ledger.peer_id),
        )

    def start_round(self) -> None:
        self.slowness.start_round()
        if (duration_s := self._transfers.take_fastest_upload_s()) is not None:
            # With fewer stripes than members, the uploads wait for the owners' links instead of this peer's.
            owner_load = len(self.configuration.members) / self._state.stripe_count
            self.slowness.observe_upload(duration_s / max(1, self._count_served_members() - 1, owner_load))
        self.uploader.start_turn()
        self._late_mass.start_round()
        backlog_round_count = max(map(self._count_backlog_rounds, self._connections), default=0)
        self.formation.observe_backlog(backlog_round_count, self._describe_self())
        self._is_busy_relay = self._connections.relay_count >= tuning.BUSY_RELAY_COUNT / (1 + self._is_busy_relay)
        if self.heavy_shares.is_waiting:
            self._membership.sample(tuning.SAMPLE_COUNT)
        elif self.gossip.lacks_partners(1):
            self._membership.sample(1, self.configuration.by_peer_id, may_retry=False)

    def advance(self, *, is_reachable: bool, connectivity: Connectivity) -> None:
        self._is_reachable, self._connectivity = is_reachable, connectivity
        self._wait_after_pause()
        self._is_synced |= self.replica.is_synced
        if self._is_estimate_unverified and self.is_current:
            self._is_estimate_unverified = self._late_mass.is_estimate_unverified = False
        if self._is_synced and not self._is_merged and (self.uploader.has_merged or self.is_waiting_for_weight):
            self._is_merged = not any(
                self._transfers.count_unacknowledged(each.contact) for each in self._list_owners()
            )
        self.formation.advance(
            self._describe_self(), self.replica.unreachable_owner_ids, may_send_weight=self.uploader.is_merge_published
        )
        self.uploader.track_held_weight()
        self.apply_configuration()
        if self._is_mixing:
            self.pending_weight.advance()
        self.publish_if_alone()
        self.replica.advance()
        may_publish = self._is_mixing and not self._is_forming and self._clock.now >= self._publish_at
        self._route_events(self.publisher.advance(may_publish=may_publish))
        if self._is_mixing and not self.is_waiting_for_weight and (self._drain.is_leaving or not self._is_forming):
            self._route_events(self.uploader.advance())
        self._route_events(self.batches.advance())
        self._route_events(self.sum_release.advance())
        if self._may_gossip:
            self.gossip.advance()

    def send_reports(self) -> None:
        self.publisher.send_reports()

    def handle_message(self, connection: Connection, message: messages.Message) -> None:
        if (handler := self._handlers.get(type(message))) is not None:
            if isinstance(message, messages.Timed):
                self.replica.observe_partner(message.swarm_time)
            handler(connection, message)
            self.apply_configuration()

    def handle_departure(self, peer_id: int) -> None:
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
        if is_nonzero_delta and self.pending_weight.units < self._state.joined_weight:
            self.pending_weight.record_mass(self._state.joined_weight)

    def is_update_published(self, update_index: int) -> bool:
        # A rebase on an owner that missed a publish makes published updates pending mass again.
        return self.publication.is_published(update_index) and self.uploader.is_merge_published

    def drain(self, *, has_unsettled_updates: bool) -> str | None:
        if not self._drain.is_leaving:
            self._drain.start()
            self.uploader.start_flush()
        return self._drain.finish_flush(
            self.configuration,
            is_flushed=self.uploader.is_idle and self.settled_update_index == self._state.receipts.count,
            is_waiting_for_weight=self.is_waiting_for_weight,
            has_unsettled_updates=has_unsettled_updates,
        ) or self._drain.finish_release(
            self.configuration, self.uploader, self.replica, is_waiting_for_weight=self.is_waiting_for_weight
        )

    def withdraw(self, *, is_permanent: bool) -> Withdrawal:
        staying, connections = self._drain.list_staying_members(self.configuration), self._connections
        self._rng.shuffle(staying)
        staying.sort(key=lambda each: (connections.get_by_peer_id(each.contact.peer_id) is not None, each.capability))
        if is_permanent:
            self.pending_weight.withhold_waiting_mass()
            if len(staying) > 1:
                self.uploader.blind_remainders(staying[-2].contact)
        withdrawal = Withdrawal(tuple(each.contact for each in staying), self.uploader.scale)
        self.formation.withdraw(self._describe_self())
        self.apply_configuration()
        return withdrawal

    def cancel_handover(self) -> None:
        self._drain.cancel()
        self.uploader.stop_flush()

    def apply_configuration(self) -> None:
        if self.formation.configuration is not self.configuration:
            self._reconfigure(self.formation.configuration)

    def publish_if_alone(self) -> None:
        """The only member of a swarm holds the target, with nobody to mix with."""
        if self._state.holding.weight > 0 and self._membership.is_alone:
            if not self.uploader.is_idle or self._state.holding.sums:
                self._writer.write(PendingMerged())
            self.uploader.record_merge()
            self.publication.record_merge()
            self.replica.record_mix(range(self._state.stripe_count), self._clock.swarm_time)

    def complete_shuffle(self, shuffle: Shuffle, request: Shuffle | None) -> Shuffle:
        group = self.configuration
        if self.formation.is_withdrawn:
            return shuffle
        indexes = request.owned_stripes if request is not None and self._may_gossip else ()
        return replace(
            shuffle,
            group=group.summary,
            other_group=self.heavy_shares.sample_group() if request is not None else None,
            owned_stripes=tuple(group.stripes_by_owner.get(self._contact.peer_id, ())) if self._may_gossip else (),
            owners=tuple((index, group.by_peer_id[group.owner_ids[index]].contact) for index in indexes),
        )

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        if shuffle.group is not None:
            self.formation.observe_group(connection, shuffle.group, is_direct=True)
        for summary in filter(None, (shuffle.other_group, shuffle.group)):
            resolved = replace(summary, coordinator=connection.resolve(summary.coordinator))
            self.heavy_shares.observe_group(resolved, is_direct=summary is shuffle.group)
        may_replace = shuffle.is_reconnect or self._rng.random() < tuning.PARTNER_REPLACEMENT_PROBABILITY
        for index in shuffle.owned_stripes:
            self.gossip.add_partner(index, connection.contact, may_replace=False)
        for index, contact in shuffle.owners:
            self.gossip.add_partner(index, connection.resolve(contact), may_replace=may_replace)
        # No sample finds a group with no public member. Its coordinator declines an offer by naming the owner.
        if (other := shuffle.other_group) is not None and other.coordinator.address is None:
            self.formation.observe_group(connection, other)
            for index in self.configuration.stripes_by_owner.get(self._contact.peer_id, ()) if may_replace else ():
                self.gossip.add_partner(index, other.coordinator, may_replace=False)

    def handle_gossip_offer(self, connection: Connection, offer: GossipOffer) -> None:
        self._wait_after_pause()
        self.gossip.handle_offer(connection, offer, may_gossip=self._may_gossip)

    def handle_owner_report(self, connection: Connection, report: OwnerReport) -> None:
        self._late_mass.observe_heaviest(report.heaviest)
        self._route_events(self.replica.handle_report(connection, report))

    def handle_masked_upload(self, connection: Connection, upload: MaskedUpload) -> None:
        self._route_events(self.batches.handle_upload(connection, upload))

    def handle_release_reply(self, _: Connection, reply: ReleaseReply) -> None:
        self._route_events(self.sum_release.handle_reply(reply))

    def handle_invitation(self, connection: Connection | None, invitation: UploadInvitation) -> None:
        """`connection` is None if this peer is the owner."""
        may_upload = self.masking.take_offer(connection, invitation) and self._is_mixing
        # Weight that has moved inside the group since the offer is no reason to abort the batch.
        if may_upload and not self.is_waiting_for_weight and self.replica.is_stripe_synced(invitation.stripe_index):
            self._route_events(self.uploader.accept_invitation(invitation))
        else:
            self.masking.decline_invitation(connection, invitation)

    def handle_share(self, origin: Origin, share: MassShare | PublishShare | WeightShare) -> None:
        if isinstance(share, WeightShare):
            self._transfers.receiver.credit_share(origin.channel, share, Location.PENDING)
            for index in share.copies:
                self._late_mass.add_pending(index, Correction(to_float(share.weight)))
            return
        self._shares.handle_share(
            origin, share, is_leaving=self._drain.is_leaving, is_releasing=self._drain.is_releasing
        )

    def _handle_coordinator_report(self, connection: Connection, report: messages.CoordinatorReport) -> None:
        self.formation.handle_coordinator_report(connection, report, self._describe_self())

    def _handle_redirect(self, connection: Connection, redirect: messages.Redirect) -> None:
        self.formation.handle_redirect(connection, redirect, self._describe_self())

    def _build_handlers(self) -> dict[type, Callable[[Connection, Any], object]]:
        return {
            messages.MemberReport: self.formation.handle_member_report,
            messages.CoordinatorReport: self._handle_coordinator_report,
            messages.Redirect: self._handle_redirect,
            messages.LeaveGroup: lambda connection, _: self.handle_departure(connection.contact.peer_id),
            messages.OwnerReport: self.handle_owner_report,
            messages.SyncRequest: self.publisher.handle_sync_request,
            messages.GossipOffer: self.handle_gossip_offer,
            messages.GossipDecline: self.gossip.handle_decline,
            messages.GossipMean: self.gossip.handle_mean,
            messages.GossipRefinement: self.gossip.handle_refinement,
            messages.UploadOffer: self.batches.handle_offer,
            messages.UploadInvitation: self.handle_invitation,
            messages.MaskedUpload: self.handle_masked_upload,
            messages.UploadOutcome: self._handle_upload_outcome,
            messages.ReleaseRequest: self.sum_release.handle_request,
            messages.ReleaseReply: self.handle_release_reply,
        }

    def _handle_upload_outcome(self, connection: Connection, outcome: messages.UploadOutcome) -> None:
        if (settlement := self.masking.handle_outcome(connection, outcome)) is not None:
            self.handle_settlement(settlement)

    def must_wait_for_weight(self, kind: ShareKind, weight: float, *, is_overdue: bool) -> bool:
        return self._shares.must_wait(kind, weight, is_overdue)

    def is_in_open_batch(self, channel: Channel) -> bool:
        return self.batches.is_in_open_batch(channel)

    def handle_settlement(self, settlement: Settlement) -> None:
        self.uploader.record_settlement(settlement)
        if (refund := settlement.refund) is not None and not settlement.is_inherited:
            self._late_mass.add_pending(settlement.stripe_index, refund.correction)
        elif refund is not None:
            # It was meant for the leaver's weight, so it takes the path of any other returned share.
            self._transfers.commit(self._contact, refund)

    @property
    def _is_mixing(self) -> bool:
        """A peer that is looking for a group keeps its estimate, which is then cheaper to replace."""
        return not self.formation.is_withdrawn and (
            len(self.configuration.members) > 1 or get_min_size(self._max_size) == 1
        )

    @property
    def _is_forming(self) -> bool:
        """Whether members are queued for a sync, and too few have merged for a publish to make any of them current.

        Other payloads would delay the syncs. Mass that enters a sum also costs a copy for each member that splits off.
        """
        return bool(self.configuration.queued_ids) and not self.configuration.is_mixed

    @property
    def _may_gossip(self) -> bool:
        """A stale group first gets the time to merge into a current one, where its mass enters at a limited rate."""
        clock = self._clock
        if clock.mixed_at is None or clock.is_recent(clock.mixed_at):
            self._stale_since = None
        elif self._stale_since is None or not self._connections:
            self._stale_since = clock.now
        has_waited = (
            self._stale_since is None or clock.now > self._stale_since + tuning.MAX_STALE_ROUNDS * clock.period_s
        )
        is_ready = self.formation.is_settled and (has_waited or self.publisher.is_awaiting_gossip)
        return self._is_mixing and not self._is_forming and is_ready and clock.is_due(self._gossip_at)

    def _count_served_members(self) -> float:
        """Return how many members' worth of traffic shares this peer's link with its uploads."""
        group = self.configuration
        is_owner = self._contact.peer_id in group.stripes_by_owner
        return is_owner * group.members_per_owner + self._connections.relay_count / len(group.members)

    def _wait_after_pause(self) -> None:
        """After a pause the configuration may count members that have gone elsewhere."""
        now, timeout_s = self._clock.now, self._connections.timeouts.base_s
        was_paused, self._advanced_at = now - self._advanced_at > timeout_s, now
        if was_paused and len(self.configuration.members) > 1 and self._late_mass.has_dominant_peer:
            self._gossip_at = self._publish_at = now + self._connections.timeouts.member_drop_s

    def _count_backlog_rounds(self, connection: Connection) -> float:
        stripes = self.configuration.stripes_by_owner.get(connection.contact.peer_id)
        return connection.backlog_count / len(stripes or self._state.stripes)

    def _list_owners(self) -> list[Member]:
        return [self.configuration.by_peer_id[owner_id] for owner_id in self.configuration.stripes_by_owner]

    def _describe_self(self) -> Member:
        capability = (
            Capability.SLOW if self.slowness.is_slow else Capability.BUSY if self._is_busy_relay else Capability.FAST
        )
        if not self._is_reachable or self._drain.is_leaving:
            capability = Capability.LEAVING if self._is_reachable else Capability.UNREACHABLE
        return self._build_member(
            self._state.holding.weight,
            0 if self._drain.is_releasing else self._state.joined_weight,
            capability,
            self._is_synced,
            self._is_merged,
            is_training=self._steps.is_training,
            step_weight=0 if self._drain.is_leaving else self._steps.step_weight,
            pending_weight=self.pending_weight.units,
            is_estimate_unverified=self._is_estimate_unverified,
            connectivity=self._connectivity,
        )

    def _reconfigure(self, new: GroupConfiguration) -> None:
        change = self._group.replace_configuration(new)
        old, moved_stripes, own_id = change.old, change.moved_stripes, self._contact.peer_id
        if new.coordinator.peer_id not in old.by_peer_id:
            self._is_synced = self._is_merged = False
            self._counters["groups_joined"] += 1
        self.pending_weight.reconfigure(change)
        self.publication.record_owner_changes(moved_stripes)
        if moved_stripes:
            self.sum_release.record_owner_change()
        self._connections.slow_peer_ids = new.by_peer_id if own_id in new.slow_ids else new.slow_ids
        self._connections.min_timeout_factor = new.timeout_factor
        self.publisher.reconfigure(change)
        self._late_mass.reconfigure(change)
        self.batches.reconfigure()
        self.replica.reconfigure(change)
        self.uploader.reconfigure(change)
        self.gossip.reconfigure(change)
        # Until the previous owner's sum has arrived, the group's mean lacks what that owner got by gossip.
        if any(new.owner_ids[index] == own_id and old.owner_ids[index] in new.by_peer_id for index in moved_stripes):
            self._gossip_at = max(self._gossip_at, self._clock.now + self._connections.timeouts.sum_transfer_s)
        # Until a timeout, the previous group of a new member may count it too, and gossip in its name.
        new_weight = sum(each.weight for each in new.members if each.contact.peer_id not in old.by_peer_id)
        if new_weight > tuning.STALE_WEIGHT_FRACTION * new.weight and self._late_mass.has_dominant_peer:
            self._gossip_at = self._clock.now + self._connections.timeouts.member_drop_s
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
                    self.uploader.record_rebase(index, was_stale)
                case Released(index, former_owner_id):
                    owner_id, number = self.configuration.owner_ids[index], self.uploader.find_last_number(index)
                    self.publication.record_release(index, former_owner_id, owner_id, number)
                case UploadedToSelf(kind):
                    self.gossip.record_upload(kind)
                case UploadOffer():
                    self.batches.handle_offer(None, event)
                case UploadInvitation():
                    self.handle_invitation(None, event)

    def _record_report(self, report: Reported) -> None:
        # A handover does not wait for a withheld publish, since its updates have left this disk.
        included_number = report.included_number if report.is_published or self._drain.is_leaving else None
        self.uploader.record_report(report.stripe_index, report.swarm_size, included_number)
        if included_number is not None:
            self.publication.record_report(report.stripe_index, included_number, is_published=report.is_published)
            self._unreported_stripes.discard(report.stripe_index)
        if not self._unreported_stripes:
            self._unreported_stripes = set(range(self._state.stripe_count))
            self._counters["rounds_completed"] += 1
