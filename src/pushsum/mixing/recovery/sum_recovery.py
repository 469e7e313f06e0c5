"""Recovering the sums of an owner that has vanished, whose disk may be lost.

A *flow* is a share into or out of an owner's sum: an upload, a publish, a gossip share, or a returned or forwarded sum.
The owner's *neighbors*, which are its members and gossip partners, keep their flows in memory until a confirmed
checkpoint includes them (`checkpointer.py`). At a checkpoint the sums were empty, so the later flows add up to all that
the owner holds of other peers' mass. If it vanishes, all neighbors revert to the same checkpoint:

    member -- RecoveryRequest --> each other member      chooses the last checkpoint whose shares most members have
    member <- RecoveryReply: vote --                     (`flow_log.py`), once a majority has lost the owner too
    partner <- RecoveryReply: decision -- a witness      which is one of the members

The neighbors then add up their later flows under masks (`flow_collector.py`), which gives the owner's sums. Each member
*compensates* its part of those by weight: it commits the negative to the owner, which leaves the part on its own disk.
If the owner returns, it sends each member the same part, and the compensation is refunded with it
(`transfer/compensation_refunds.py`). So a member that is absent by then lacks both, and nothing counts twice.

A flow that the owner has not acknowledged is added too. If the owner had not read it, it divides it in the same
parts (`transfer/copied_shares.py`). A masked upload returns to its sender whole instead, and cancels the refunds once
it has mixed. Only a flow that no collector takes is compensated by its neighbor alone.
Compensations are committed shares, so conservation depends on none of these steps.
"""

import math
from dataclasses import dataclass, field, replace
from functools import partial

from pushsum.base import tuning
from pushsum.base.arrays import Buffer
from pushsum.base.limits import BoundedDict
from pushsum.errors import ProtocolError
from pushsum.ledger.channels import Channel
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.masked_uploads import PLACEHOLDER_SEALING_KEY, get_cursor
from pushsum.ledger.outbox_copies import copy_outbox
from pushsum.ledger.records import Location, PrivateBitSet, ShareCommitted, UploadCommitted
from pushsum.ledger.shares import (
    CodedBlock,
    Contact,
    Correction,
    MassShare,
    PublishShare,
    RecordsShare,
    ShareKind,
    read_block,
)
from pushsum.ledger.state import RecoveredParts
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.events import Recovered, Released
from pushsum.mixing.heavy_shares import MAX_MAGNIFICATION, would_magnify
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.publication import has_uploaded_rebase
from pushsum.mixing.recovery.checkpointer import Checkpointer, rank_witnesses
from pushsum.mixing.recovery.flow_collector import FlowCollector
from pushsum.mixing.recovery.flow_contributor import FlowContributor
from pushsum.mixing.recovery.flow_log import Flow, FlowLog, choose_checkpoint
from pushsum.mixing.recovery.flow_sender import FlowSender
from pushsum.mixing.recovery.own_publishes import OwnPublishes
from pushsum.mixing.recovery.publish_log import PublishLog
from pushsum.mixing.recovery.recovered_doubts import RecoveredDoubts
from pushsum.overlay.connections import Connection
from pushsum.serialization import DecodeError
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire.configuration import GroupConfiguration
from pushsum.wire.messages.recovery import (
    RECOVERED_SUM_SERIALIZER,
    CheckpointReport,
    FlowInvitation,
    FlowMessage,
    FlowOffer,
    FlowOfferRefusal,
    MaskedFlows,
    MissedPublishReply,
    MissedPublishRequest,
    RecoveredSum,
    RecoveredSumAcknowledgment,
    RecoveryMessage,
    RecoveryReply,
    RecoveryRequest,
    RecoveryStatus,
)
from pushsum.wire.validation import check_message
from pushsum.wire.versions import Feature

# An owner confirms a flow within two rounds. After this long without a report, its neighbor asks it for one.
_MAX_REPORT_INTERVAL_ROUNDS = 1.6
# How long a peer dials others to recover a disconnected owner's sums.
_ACTIVE_ROUNDS = 60
# After that, it keeps this many recoveries for the neighbors that were paused or cut off.
_MAX_PASSIVE_COUNT = 16
_CHECK_INTERVAL_ROUNDS = 0.25
_SUM_KINDS = (ShareKind.GOSSIP, ShareKind.SUM)


@dataclass(slots=True)
class _Outage:
    """The recovery of an owner that is disconnected."""

    started_at: float
    is_requested: bool = False
    # Whether `_ACTIVE_ROUNDS` have passed.
    is_passive: bool = False
    polled_at: float = math.inf
    # This peer's own, which must not change once it has been sent.
    vote: RecoveryReply | None = None
    # By the sender's incarnation.
    replies: dict[int, RecoveryReply] = field(default_factory=dict)
    # DECIDED or CANCELED.
    result: RecoveryStatus | None = None
    # None before the decision, and after the compensation.
    contributor: FlowContributor | None = None
    collector: FlowCollector | None = None
    # The sums that have arrived, without their data, each with the parts that are yet to be compensated.
    sums: list[tuple[RecoveredSum, list[CodedBlock]]] = field(default_factory=list)
    is_compensated: bool = False
    # This peer's parts of the publishes that it has missed, or None until another member has sent them.
    missed_parts: list[CodedBlock] | None = None


@dataclass(slots=True)
class _Owner:
    contact: Contact
    log: FlowLog
    # Since when a report is due.
    waiting_since: float
    report: CheckpointReport | None = None
    # The last configuration of this peer that had the owner.
    configuration: GroupConfiguration | None = None
    outage: _Outage | None = None
    # The members of `configuration` that have finished a handover.
    departed_ids: set[int] = field(default_factory=set)
    # Whether `configuration` had every known peer that has not left.
    is_only_group: bool = False
    publishes: PublishLog = field(default_factory=PublishLog)

    @property
    def is_in_group(self) -> bool:
        return self.report is not None and self.report.witnesses is None

    @property
    def is_in_only_group(self) -> bool:
        return self.is_only_group and self.is_in_group

    @property
    def has_due_compensation(self) -> bool:
        if (outage := self.outage) is None or outage.result is None:
            return False
        return any([self.log.flows, outage.contributor, self.list_parts()])

    def list_parts(self) -> tuple[CodedBlock, ...]:
        """Return the parts of sums and of missed publishes that this peer has yet to compensate."""
        if (outage := self.outage) is None:
            return ()
        return (*(outage.missed_parts or ()), *(each for _, parts in outage.sums for each in parts))

    def get_weight(self, member: Contact) -> float:
        entry = self.configuration.by_peer_id.get(member.peer_id) if self.configuration else None
        return to_float(entry.weight) if entry else 0.0

    def cancel_recovery(self, now: float) -> None:
        self.outage, self.log.flows = _Outage(now, result=RecoveryStatus.CANCELED), []

    def list_witnesses(self) -> list[Contact]:
        """Return the owner's other members: all of them if this peer is one, and otherwise those that it has named."""
        if self.is_in_group and self.configuration is not None:
            return [each for each in rank_witnesses(self.configuration) if each.peer_id != self.contact.peer_id]
        return list(self.report.witnesses or ()) if self.report else []


class SumRecovery(MixingComponent):
    """`previous` is the instance of this process's previous mixer, if that mixed in groups."""

    def __init__(self, context: MixingContext, late_mass: LateMass, previous: "SumRecovery | None") -> None:
        super().__init__(context)
        self._mixing_context = context
        self._late_mass = late_mass
        self._sender = FlowSender(self._connections)
        self._incarnation = self._state.ledger.head.incarnation
        self._generation_number, self._period_s = self._state.generation_number, self._clock.period_s
        self.checkpointer = Checkpointer(context)
        self.own_publishes = OwnPublishes(context)
        self._doubts = RecoveredDoubts(context)
        self._configuration = self._group.configuration
        # By incarnation.
        self._owners: dict[int, _Owner] = {}
        # By the owner's incarnation, the contributors of the sums that `_compensate_after_restart` has taken.
        self._late_contributors = BoundedDict[int, set[int]](tuning.VIEW_SIZE)
        self._check_at = self._clock.now
        self._has_open_outage = False
        # How long this peer waits for a `RecoveredSum`. It is finite once the peer is about to stop.
        self._max_collection_wait_s = math.inf
        if previous is not None:
            self._inherit_owners(previous)
        # For the next `advance` to return.
        self._events = self._compensate_saved_parts()

    def _inherit_owners(self, previous: "SumRecovery") -> None:
        """Take over the flows and recoveries of `previous`, unless the incarnation or the generation has changed."""
        if (previous._incarnation, previous._generation_number) != (self._incarnation, self._generation_number):
            return
        self._sender, self._configuration = previous._sender, previous._configuration
        for incarnation, owner in previous._owners.items():
            # `RecoveredSum.due_at` is valid only in its round period.
            if previous._period_s == self._period_s or not (owner.outage and owner.outage.sums):
                self._owners[incarnation] = owner
                self._doubts.inherit_owner(previous._doubts, incarnation)

    def _remove_reconnected_owners(self) -> None:
        """Remove the inherited entries of connected owners, whose new mixers may not continue their checkpoints."""
        for incarnation in self._doubts.list_inherited_owners():
            if self._connections.get_by_contact((owner := self._owners[incarnation]).contact):
                self._remove_owner(owner)

    def record_commits(self) -> None:
        """Record the flows among the shares that this peer has committed since the previous call."""
        for receiver, channel, number, share in self._transfers.take_commits():
            if not isinstance(share, MassShare | PublishShare):
                continue
            kind, (block,) = _get_kind(share), self._state.list_share_blocks(share)
            if not kind.is_upload:
                self.checkpointer.record_flow(receiver)
            is_flow = kind.is_upload or kind in _SUM_KINDS
            if is_flow and isinstance(block, CodedBlock) and (owner := self._find_owner(receiver)) is not None:
                location = Location.PENDING if kind.is_upload else Location.SUM
                saved = self._state.publications.get(block.stripe_index)
                has_update = kind.has_update or (kind.is_upload and has_uploaded_rebase(saved))
                flow = Flow(channel, number, block, location, math.inf, has_update)
                self._add_flow(owner, flow._replace(published_count=saved.published_count if saved else 0))

    def record_credit(self, origin: Origin, share: MassShare | PublishShare) -> None:
        """Record `share`, which has just been credited, if it is a flow."""
        state, channel, sender = self._state, origin.channel, origin.deliverer
        kind, (block,) = _get_kind(share), state.list_share_blocks(share)
        if sender is None or channel.receiver != self._incarnation:
            return
        returned = self._owners.get(share.owner_incarnation or 0) if isinstance(share, MassShare) else None
        if returned and channel.sender not in (returned.contact.incarnation, *state.ledger.losing_incarnations):
            # The owner has restarted with its sums, although this peer may meet only its successor.
            returned.cancel_recovery(self._clock.now)
        if kind.is_upload or kind in _SUM_KINDS:
            self.checkpointer.record_flow(sender, is_upload=kind.is_upload)
        if isinstance(block, CodedBlock) and (kind is ShareKind.RETURN or kind in _SUM_KINDS):
            # A restored copy of the owner's disk delivers the shares in its outboxes under another id.
            owner = self._find_owner(sender) if origin.is_direct else self._owners.get(channel.sender)
            location = Location.SUM if self._is_heavy(block) or kind in _SUM_KINDS else Location.PENDING
            if owner is not None:
                number, negated = get_cursor(state.ledger, channel) or 0, replace(block, scale=-block.scale)
                flow = Flow(channel, number, negated, location, self._find_sequence(owner))
                self._add_flow(owner, flow._replace(is_publish=isinstance(share, PublishShare)))
                if isinstance(share, PublishShare):
                    owner.publishes.add_publish(number, share.publish)

    def record_settlement(self, settlement: Settlement) -> list[Recovered]:
        """Forget the upload of `settlement` if it has been refunded. Return an event if it had recovered an update."""
        self.record_commits()
        channel, index = settlement.channel, settlement.stripe_index
        if settlement.refund is None:
            return []
        if (owner := self._owners.get(channel.receiver)) is not None:
            share_id = channel, get_cursor(self._state.ledger, channel.refund_channel)
            owner.log.flows = [each for each in owner.log.flows if (each.channel, each.number) != share_id]
        doubts = self._doubts.record_refund(channel, index)
        return [Recovered(index, min(each.start for each in doubts))] if doubts else []

    def record_departure(self, peer_id: int) -> None:
        """Note that the peer `peer_id` has finished a handover, which passes its sums on."""
        self.record_commits()
        for owner in self._owners.values():
            if owner.contact.peer_id == peer_id:
                owner.cancel_recovery(self._clock.now)
            elif owner.configuration is not None and peer_id in owner.configuration.by_peer_id:
                owner.departed_ids.add(peer_id)

    def _apply_configuration(self) -> None:
        if self._configuration is self._group.configuration:
            return
        old, self._configuration = self._configuration, self._group.configuration
        for stripe, owner_id in zip(self._state.stripes, old.owner_ids, strict=True):
            if (owner := self._owners.get(old.by_peer_id[owner_id].contact.incarnation)) is not None:
                owner.publishes.digests[stripe.index] = self._state.holding.get_digest(stripe)
        self.checkpointer.reconfigure()
        for member in self._group.configuration.members:
            if (owner := self._owners.get(member.contact.incarnation)) is not None:
                self._record_configuration(owner)

    def handle_message(self, connection: Connection, message: RecoveryMessage) -> None:
        match message:
            case CheckpointReport():
                self._handle_report(connection, message)
            case RecoveryRequest():
                self._handle_request(connection, message)
            case RecoveryReply():
                self._handle_reply(connection, message)
            case MissedPublishRequest():
                owner = self._owners.get(message.owner_incarnation)
                publishes = owner.publishes.list_missed(owner.log, message) if owner else ()
                self._connections.send(connection, MissedPublishReply(message.owner_incarnation, publishes))
            case MissedPublishReply():
                self._handle_missed_publishes(connection, message)
            case _:
                self._handle_flow_message(connection, message)
                self._drain_loopback()

    def _handle_report(self, connection: Connection, report: CheckpointReport) -> None:
        if (owner := self._find_owner(connection.contact)) is not None:
            self._record_acknowledgments(owner)
            owner.report, owner.waiting_since, owner.outage = replace(report, checkpoints=()), self._clock.now, None
            owner.log.add_checkpoints(report.checkpoints)
            owner.log.confirm_checkpoint(report.confirmed_sequence)
            owner.publishes.discard_confirmed(owner.log)

    def _handle_request(self, connection: Connection, request: RecoveryRequest) -> None:
        if request.owner_incarnation == self._incarnation:
            self.checkpointer.repeat_report(connection)
            return
        reply = RecoveryReply(request.owner_incarnation, RecoveryStatus.UNKNOWN)
        if (owner := self._owners.get(request.owner_incarnation)) is not None:
            if (outage := self._update_outage(owner)) is not None:
                outage.is_requested = True
            reply = self._build_reply(owner)
        self._connections.send(connection, reply)

    def _handle_reply(self, connection: Connection, reply: RecoveryReply) -> None:
        self._connections.complete_request(connection, RecoveryRequest(reply.owner_incarnation))
        owner = self._owners.get(reply.owner_incarnation)
        if owner is None or (outage := owner.outage) is None:
            return
        outage.replies[connection.contact.incarnation] = reply
        if outage.result is not None:
            return
        owner.log.confirm_checkpoint(reply.confirmed_sequence, reply.checkpoints)
        if reply.status in (RecoveryStatus.DECIDED, RecoveryStatus.CANCELED):
            outage.result = reply.status
        else:
            self._count_votes(owner, outage)
        if outage.result is not None:
            self._check_at = self._clock.now

    def _handle_flow_message(self, connection: Connection | None, message: FlowMessage) -> None:
        """Handle `message`, which this peer has sent to itself if `connection` is None."""
        owner = self._owners.get(message.owner_incarnation)
        outage = self._update_outage(owner) if owner else None
        if outage is None or outage.result is RecoveryStatus.CANCELED:
            owner, outage = None, _Outage(self._clock.now)
        outage.is_requested, self._check_at = True, self._clock.now
        match message:
            case FlowOffer():
                if owner is not None and (collector := self._find_collector(owner, outage, message)) is not None:
                    collector.handle_offer(connection, message)
                else:
                    self._sender.send_message(connection, FlowOfferRefusal(message.owner_incarnation))
            case FlowOfferRefusal() if outage.contributor is not None:
                outage.contributor.handle_refusal(connection)
            case FlowInvitation() if outage.contributor is not None:
                self._sender.send_message(connection, outage.contributor.mask_flows(connection, message))
            case FlowInvitation():
                self._sender.send_message(connection, MaskedFlows(message.owner_incarnation, message.batch_id, {}))
            case MaskedFlows():
                if connection is not None:
                    self._connections.complete_request(connection, message.batch_id)
                if outage.collector is not None:
                    outage.collector.handle_flows(connection, message)
            case RecoveredSum() if self._handle_sum(message):
                is_claimed = self._claims_part(message)
                acknowledgment = RecoveredSumAcknowledgment(message.owner_incarnation, message.batch_id, is_claimed)
                self._sender.send_message(connection, acknowledgment)
            case RecoveredSumAcknowledgment() if connection is not None:
                self._connections.complete_request(connection, (message.owner_incarnation, message.batch_id))
                if outage.collector is not None:
                    outage.collector.handle_acknowledgment(connection, message)

    def handle_committed_sum(self, data: Buffer) -> bool:
        """Handle `RecordsShare.recovered_sum` like the message. Return False if it must be repeated."""
        try:
            total = RECOVERED_SUM_SERIALIZER.decode(data)
        except DecodeError as error:
            raise ProtocolError(f"invalid recovered_sum: {error}") from error
        check_message(total, self._state.stripe_count)
        return self._handle_sum(total)

    def _handle_sum(self, total: RecoveredSum) -> bool:
        """Take this peer's part of `total`, unless its owner has returned. Return False if that is not known yet."""
        owner = self._owners.get(total.owner_incarnation)
        connection = self._connections.get_by_contact(owner.contact) if owner else None
        if connection is not None and not self._connections.confirm_alive(connection):
            return False
        if total.receiver_incarnation != self._incarnation:
            self._compensate_after_restart(total)
        elif owner and (outage := self._update_outage(owner)) and outage.result is not RecoveryStatus.CANCELED:
            outage.is_requested, self._check_at = True, self._clock.now
            self._store_sum(owner, outage, total)
        return True

    def _claims_part(self, total: RecoveredSum) -> bool:
        """Return whether this peer compensates its part of `total` itself, or may have done so."""
        member, owner = total.receiver_incarnation, total.owner_incarnation
        is_saved = Channel.for_compensation(member, owner) in self._state.outboxes
        return member != self._incarnation or is_saved or owner in self._owners

    def _compensate_after_restart(self, total: RecoveredSum) -> None:
        """Compensate the part of `total` for an earlier incarnation, unless one may have done so or seen the owner."""
        state, owner_incarnation = self._state, total.owner_incarnation
        chain = [each.incarnation for each in state.ledger.chain[:-1]]
        contacts = (each.contact for each in state.ledger.observations.values() if not each.has_left)
        owner = next((each for each in contacts if each.incarnation == owner_incarnation), None)
        if owner is None or total.receiver_incarnation not in chain or self._connections.get_by_contact(owner):
            return
        earlier, known = (
            chain[chain.index(total.receiver_incarnation) :],
            self._late_contributors.get(owner_incarnation),
        )
        if any(
            each not in state.ledger.inboxes or Channel.for_compensation(each, owner_incarnation) in state.outboxes
            for each in (earlier if known else [*earlier, self._incarnation])
        ):
            return
        if total.receiver_weight and (known or set()).isdisjoint(total.contributors):
            self._late_contributors.put(owner_incarnation, {*(known or ()), *total.contributors})
            for index, data in total.data.items():
                self._compensate_part(owner, CodedBlock(index, total.receiver_weight, data), PLACEHOLDER_SEALING_KEY)

    def _compensate_saved_parts(self) -> list[Recovered]:
        """Compensate the parts that an earlier run has saved. Call it before any share of their owner is credited."""
        events: list[Recovered] = []
        for saved in [each for key, each in self._state.recovered_parts.items() if key not in self._owners]:
            self._late_contributors.put(saved.owner.incarnation, set(saved.contributors))
            events += (self._compensate_part(saved.owner, each, PLACEHOLDER_SEALING_KEY) for each in saved.blocks)
            self._writer.write(RecoveredParts(saved.owner))
        return events

    def _save_parts(self, owner: _Owner) -> None:
        """Make `PeerState.recovered_parts` equal to the parts of `owner` in memory."""
        saved, blocks = self._state.recovered_parts.get(owner.contact.incarnation), owner.list_parts()
        if blocks != (saved.blocks if saved else ()):
            sums = owner.outage.sums if owner.outage else []
            contributors = tuple(each for total, _ in sums for each in total.contributors)
            self._writer.write(RecoveredParts(owner.contact, blocks, contributors), sync=True)

    def _commit_outbox_copy(self, owner: _Owner, total: RecoveredSum) -> None:
        """Commit a copy of the shares that `owner` has not acknowledged to it, and to its first connected member."""
        outbox = self._state.outboxes.get(Channel(self._incarnation, owner.contact.incarnation))
        if outbox is None or owner.report is None:
            return
        copy = copy_outbox(
            self._incarnation,
            owner.contact,
            outbox,
            owner.report.sealing_key,
            total.parts,
            total.total_weight,
            total.due_at,
        )
        connections = filter(None, map(self._connections.get_by_contact, owner.list_witnesses()))
        members = [each.contact for each in connections if Feature.SUM_RECOVERY in each.features]
        for receiver in (owner.contact, *members[:1]) if copy else ():
            self._transfers.commit(receiver, RecordsShare(b"", copy))

    def _drain_loopback(self) -> None:
        while self._sender.loopback:
            self._handle_flow_message(None, self._sender.loopback.popleft())

    def _find_collector(self, owner: _Owner, outage: _Outage, offer: FlowOffer) -> FlowCollector | None:
        """Return the collector for `offer`. Create it if this peer is a member, and a connected member has a part."""
        report, members, own_id = owner.report, owner.configuration, self._state.ledger.peer_id
        if report is None or report.total_weight < to_float(1) or members is None:
            return None
        has_weight = any(
            each.weight > 0 and (each.contact.peer_id == own_id or self._connections.get_by_contact(each.contact))
            for each in members.members
        )
        if outage.collector is None and has_weight and not self._is_stopping:
            find_due_time = partial(self._find_due_time, owner, outage)
            # Between groups, the owner's own part has more of its members' updates than its weight is due.
            divisor_weight = report.total_weight - to_float(members.by_peer_id[owner.contact.peer_id].weight)
            if owner.is_in_only_group or report.total_weight > MAX_MAGNIFICATION * divisor_weight:
                divisor_weight = report.total_weight
            weights = report.total_weight, divisor_weight
            witnesses = {each: owner.get_weight(each) for each in owner.list_witnesses()}
            outage.collector = FlowCollector(
                self._mixing_context, self._sender, offer, witnesses, *weights, find_due_time
            )
        collector = outage.collector
        return collector if collector and collector.checkpoint_sequence == offer.checkpoint_sequence else None

    def _store_sum(self, owner: _Owner, outage: _Outage, total: RecoveredSum) -> None:
        """Keep this peer's parts of `total`, unless another sum has the flows of one of its contributors."""
        header, report, parts = replace(total, data={}), owner.report, []
        known = [each for each, _ in outage.sums if each.checkpoint_sequence == total.checkpoint_sequence]
        if header in known or any(set(each.contributors).intersection(total.contributors) for each in known):
            return
        if report is not None and report.counted_weight and report.total_weight > 0:
            scale = report.counted_weight * (total.total_weight / report.total_weight)
            parts = [CodedBlock(index, scale, data) for index, data in total.data.items()]
        for block in parts:
            read_block(block, self._state.stripes)
        outage.sums.append((header, parts))
        self._save_parts(owner)
        if total.parts:
            self._commit_outbox_copy(owner, total)

    def advance(self, *, has_published: bool) -> list[Recovered | Released]:
        """Take the due steps as an owner and as a neighbor. `Checkpointer.advance` describes `has_published`."""
        self._remove_reconnected_owners()
        self.record_commits()
        self._apply_configuration()
        self.checkpointer.advance(has_published=has_published)
        clock, events, self._events = self._clock, self._events, []
        if clock.now >= self._check_at:
            self._check_at = clock.now + _CHECK_INTERVAL_ROUNDS * clock.period_s
            self._has_open_outage = False
            for owner in list(self._owners.values()):
                events += self._advance_owner(owner)
            self._evict_passive_owners()
        for owner in filter(None, map(self._owners.get, list(self._state.recovered_parts))):
            self._save_parts(owner)
        if self._has_open_outage:
            clock.schedule(self._check_at)
        return [*events, *self._doubts.release_doubts()]

    def _evict_passive_owners(self) -> None:
        """Keep the last `_MAX_PASSIVE_COUNT` passive outages with a request or a flow, and as many with neither."""
        queues: dict[bool, list[tuple[float, int]]] = {False: [], True: []}
        for incarnation, owner in self._owners.items():
            if (outage := owner.outage) is not None and outage.is_passive:
                queues[outage.is_requested or bool(owner.log.flows)].append((outage.started_at, incarnation))
        for queue in queues.values():
            for _, incarnation in sorted(queue)[:-_MAX_PASSIVE_COUNT]:
                self._remove_owner(self._owners[incarnation])

    def _remove_owner(self, owner: _Owner) -> None:
        del self._owners[owner.contact.incarnation]
        self._doubts.remove_owner(owner.contact.incarnation)
        if owner.contact.incarnation in self._state.recovered_parts:
            self._writer.write(RecoveredParts(owner.contact))

    def find_stranded_weight(self, index: int) -> float:
        """Return the largest weight of an unconfirmed exchange of the stripe `index` with a disconnected owner."""
        owners = (each for each in self._owners.values() if each.outage is not None)
        blocks = (flow.block for each in owners for flow in each.log.flows if flow.location is Location.SUM)
        return max((abs(each.scale) for each in blocks if each.stripe_index == index), default=0.0)

    @property
    def has_due_compensation(self) -> bool:
        """Whether a recovery is decided, and its flows are not compensated yet."""
        collectors = (each.outage.collector for each in self._owners.values() if each.outage)
        is_delivering = any(each and each.is_delivering for each in collectors)
        return is_delivering or any(each.has_due_compensation for each in self._owners.values())

    @property
    def _is_stopping(self) -> bool:
        return self._max_collection_wait_s < math.inf

    def end_delays(self, *, may_wait: bool = True) -> None:
        """Compensate without a delay from now on, since this peer is about to stop and to lose its flows.

        With `may_wait`, it first waits for a `RecoveredSum` for `Timeouts.request_s`.
        """
        if not (self._is_stopping and may_wait):
            self._max_collection_wait_s = self._connections.timeouts.request_s * may_wait
            self._check_at = self._clock.now
            self._clock.schedule(self._check_at)

    def discard_flows(self) -> None:
        """Take no further part in a recovery, since this peer has left its group for a handover."""
        for incarnation in self._owners:
            self._doubts.remove_owner(incarnation)
        self._owners.clear()

    def cancel_handover(self) -> None:
        self._max_collection_wait_s = math.inf

    def _find_owner(self, contact: Contact) -> _Owner | None:
        """Return the entry of `contact`. Create it if `contact` is connected and has the feature."""
        self._remove_reconnected_owners()
        owner, connection = self._owners.get(contact.incarnation), self._connections.get_by_contact(contact)
        if owner is None and connection is not None and Feature.SUM_RECOVERY in connection.features:
            owner = self._owners[contact.incarnation] = _Owner(contact, FlowLog(self._incarnation), self._clock.now)
            self._record_configuration(owner)
        return owner

    def _find_sequence(self, owner: _Owner) -> int:
        """Return the last sequence number that `owner` has sent."""
        observation = self._state.ledger.observations.get(owner.contact.peer_id)
        is_observed = observation is not None and observation.contact.incarnation == owner.contact.incarnation
        observed_sequence = observation.lineage.head.sequence if observation and is_observed else 0
        return max(observed_sequence, owner.report.sequence if owner.report else 0)

    def _record_acknowledgments(self, owner: _Owner) -> None:
        """Set `Flow.owner_sequence` of the flows that `owner` has acknowledged since the previous call."""
        for index, flow in enumerate(owner.log.flows):
            outbox = self._state.outboxes.get(flow.channel)
            if flow.owner_sequence == math.inf and (outbox is None or flow.number < outbox.first_number):
                owner.log.flows[index] = flow._replace(owner_sequence=self._find_sequence(owner))

    def _add_flow(self, owner: _Owner, flow: Flow) -> None:
        if not flow.block.scale:
            return
        if not owner.log.flows:
            owner.waiting_since = self._clock.now
        owner.log.flows.append(flow)
        self._record_configuration(owner)

    def _record_configuration(self, owner: _Owner) -> None:
        """Keep this peer's configuration if it has `owner`."""
        members, observations = self._group.configuration.by_peer_id, self._state.ledger.observations
        member = members.get(owner.contact.peer_id)
        if member is not None and member.contact.incarnation == owner.contact.incarnation:
            owner.configuration = self._group.configuration
            owner.departed_ids.intersection_update(members)
            owner.is_only_group = all(key in members or each.has_left for key, each in observations.items())

    def _update_outage(self, owner: _Owner) -> _Outage | None:
        """Return the outage of `owner`, after starting, canceling or ending it as the connections require."""
        ledger, contact = self._state.ledger, owner.contact
        connection = self._connections.get_by_peer_id(contact.peer_id)
        if connection is not None and connection.contact.incarnation == contact.incarnation:
            owner.contact, owner.outage = connection.contact, None
            return None
        outage = owner.outage = owner.outage or _Outage(self._clock.now)
        observation = ledger.observations.get(contact.peer_id)
        # While a later incarnation is fenced, it may yet turn out to be a restored disk.
        has_restarted = connection and observation and observation.lineage.head.sequence >= SHARE_INCREMENT
        if has_restarted or (observation and observation.has_left) or contact.incarnation in ledger.inboxes:
            outage.result = RecoveryStatus.CANCELED
        return outage

    def _advance_owner(self, owner: _Owner) -> list[Recovered]:
        clock, outage = self._clock, self._update_outage(owner)
        self._record_acknowledgments(owner)
        if outage is None:
            is_overdue = clock.now - owner.waiting_since > _MAX_REPORT_INTERVAL_ROUNDS * clock.period_s
            # The group detects the failure of its own owners, and their next checkpoint repeats a lost report.
            is_overdue &= owner.report is None or owner.configuration is not self._group.configuration
            if owner.log.flows and is_overdue and (connection := self._connections.get_by_contact(owner.contact)):
                owner.waiting_since = clock.now
                self._connections.send(connection, RecoveryRequest(owner.contact.incarnation))
                self._connections.confirm_alive(connection)
            return []
        active_s = _ACTIVE_ROUNDS * max(clock.period_s, self._connections.timeouts.base_s)
        outage.is_passive = clock.now - outage.started_at > active_s
        is_undecided = outage.result is None and bool(owner.log.flows or outage.is_requested)
        if is_undecided:
            self._has_open_outage |= not outage.is_passive
            self._poll_witnesses(owner, outage)
        elif outage.is_passive and (
            outage.result is RecoveryStatus.CANCELED or not (owner.is_in_group or owner.has_due_compensation)
        ):
            self._remove_owner(owner)
        if outage.result is RecoveryStatus.CANCELED:
            owner.log.flows, outage.sums, outage.contributor, outage.collector = [], [], None, None
            outage.missed_parts = []
            return []
        if outage.collector is not None:
            outage.collector.advance(may_dial=not outage.is_passive)
            self._drain_loopback()
            for member, total in outage.collector.take_unclaimed_sums(owner.departed_ids):
                _store_unclaimed_parts(owner, outage, member, total)
                self._save_parts(owner)
            self._has_open_outage |= outage.collector.is_active and not outage.is_passive
        if outage.result is None:
            return []
        owner.log.confirm_checkpoint(owner.log.confirmed_sequence)
        outage.sums = [each for each in outage.sums if each[0].checkpoint_sequence == owner.log.confirmed_sequence]
        self._request_missed_publishes(owner, outage)
        if not self._contribute_flows(owner, outage) or self._must_delay_compensation(owner, outage):
            self._has_open_outage = True
            return []
        return self._compensate_outage(owner, outage)

    def _request_missed_publishes(self, owner: _Owner, outage: _Outage) -> None:
        """If this member lacks a share of the chosen checkpoint, ask a member that has all of its own."""
        sequence, request_key = owner.log.confirmed_sequence, (MissedPublishRequest, owner.contact.incarnation)
        credited_number = get_cursor(self._state.ledger, Channel(owner.contact.incarnation, self._incarnation))
        if credited_number is None or not owner.log.may_lack_shares(credited_number) or outage.missed_parts is not None:
            return
        self._has_open_outage |= not outage.is_passive
        if owner.contact.peer_id in self._configuration.stripes_by_owner:
            return
        for contact in owner.list_witnesses():
            reply, connection = outage.replies.get(contact.incarnation), self._connections.get_by_contact(contact)
            if connection is None or Feature.SUM_RECOVERY not in connection.features:
                continue
            if reply is None or reply.complete_sequence >= sequence:
                if request_key not in connection.requests:
                    request = MissedPublishRequest(owner.contact.incarnation, sequence, dict(owner.publishes.digests))
                    self._connections.send_request(connection, request, request_key)
                return

    def _handle_missed_publishes(self, connection: Connection, reply: MissedPublishReply) -> None:
        duration_s = self._connections.complete_request(connection, (MissedPublishRequest, reply.owner_incarnation))
        owner = self._owners.get(reply.owner_incarnation)
        if duration_s is None or not (owner and owner.report and owner.outage) or owner.outage.missed_parts is not None:
            return
        scale, publishes = owner.report.counted_weight, owner.publishes.take_missed(reply.publishes)
        parts = [CodedBlock(each.stripe_index, scale, each.data) for each in publishes if scale]
        for block in parts:
            read_block(block, self._state.stripes)
        owner.outage.missed_parts, self._check_at = parts, self._clock.now
        self._save_parts(owner)

    def _contribute_flows(self, owner: _Owner, outage: _Outage) -> bool:
        """Offer the flows with `owner` to a collector. Return whether the wait for a total has ended.

        A member's publishes are left out, since they are the part of the sums that it already has.
        """
        if outage.contributor is None and not outage.is_compensated and (owner.log.flows or owner.is_in_group):
            outage.contributor = FlowContributor(
                self._mixing_context,
                self._sender,
                owner.contact.incarnation,
                owner.log.confirmed_sequence,
                [each for each in owner.log.flows if not (each.is_publish and owner.is_in_group)],
                owner.list_witnesses(),
            )
        if (contributor := outage.contributor) is None:
            return True
        for total, _ in outage.sums:
            if self._incarnation in total.contributors or not (total.contributors and contributor.flows):
                return True
        if self._is_stopping and self._clock.is_due(contributor.started_at + self._max_collection_wait_s):
            return True
        has_collector = contributor.send_offer()
        self._drain_loopback()
        return not has_collector

    def _find_due_time(self, owner: _Owner, outage: _Outage) -> float:
        """Return the swarm time until which the neighbors of `owner` delay their compensations, in case it returns.

        They wait if the flows of a gossip partner or an absent member may be missing from the total, which can magnify
        an update, and if refunds would wait for a full batch.
        """
        if outage.sums:
            return outage.sums[0][0].due_at
        clock, others = self._clock, (each for each in owner.list_witnesses() if each.incarnation != self._incarnation)
        is_complete = owner.is_in_only_group and all(map(self._connections.get_by_contact, others))
        if is_complete and self._settings.small_batch_policy != "hold" and not self._late_mass.has_dominant_peer:
            return clock.swarm_time
        first_round = math.ceil((clock.swarm_time + outage.started_at - clock.now) / clock.period_s)
        return (first_round + tuning.MAX_WITHHOLDING_ROUNDS) * clock.period_s

    def _must_delay_compensation(self, owner: _Owner, outage: _Outage) -> bool:
        """Return whether to wait for the return of `owner`, or for a round in which gossip can spread the mass."""
        clock = self._clock
        if not owner.has_due_compensation or self._is_stopping:
            return False
        is_late = clock.now > clock.get_time(clock.swarm_round + tuning.BATCH_PHASES[0])
        return clock.swarm_time < self._find_due_time(owner, outage) or (is_late and not owner.is_in_only_group)

    def _compensate_outage(self, owner: _Owner, outage: _Outage) -> list[Recovered]:
        """Compensate this peer's parts of the sums of `owner`, and the flows that are in none of those sums."""
        contributor, flows, events = outage.contributor, owner.log.flows, list[Recovered]()
        outage.contributor, owner.log.flows, outage.is_compensated = None, [], True
        if owner.report is None:
            return []
        due_at = max(self._clock.swarm_time, self._find_due_time(owner, outage))
        is_summed = any(self._incarnation in each.contributors for each, _ in outage.sums)
        if contributor is not None and owner.log.is_member_of_checkpoint():
            self._doubts.record_checkpoint(
                owner.contact, {each.block.stripe_index for each in flows if each.has_update}, due_at
            )
        is_refused = any(not each.contributors for each, _ in outage.sums)
        if contributor is not None and (is_summed or (contributor.has_uploaded and not is_refused)):
            share_ids = {(each.channel, each.number) for each in contributor.flows}
            flows = [each for each in flows if (each.channel, each.number) not in share_ids]
            for index in sorted({each.block.stripe_index for each in contributor.flows if each.has_update}):
                self._doubts.record_sum(owner.contact, index, due_at if is_summed else math.inf)
            for flow in (each for each in contributor.flows if each.has_update and each.owner_sequence == math.inf):
                self._doubts.mark_reversible(owner.contact, flow.block.stripe_index)
        if self._clock.swarm_time < due_at and not any(each.contributors for each, _ in outage.sums):
            # Reverting the publishes would remove updates that nobody has recovered yet.
            flows = [each for each in flows if not each.is_publish]
        for parts in (outage.missed_parts or [], *(each for _, each in outage.sums)):
            events += [self._compensate_part(owner.contact, each, owner.report.sealing_key) for each in parts]
            parts.clear()
        for flow in flows:
            events += self._compensate_flow(owner.contact, flow, owner.report.sealing_key)
        return events

    def _poll_witnesses(self, owner: _Owner, outage: _Outage) -> None:
        """Dial `owner`. Once it has had the time to answer, ask each witness for its vote or decision."""
        clock, connections = self._clock, self._connections
        if connections.get_by_peer_id(owner.contact.peer_id) or (
            not outage.is_passive and connections.connect(owner.contact)
        ):
            return
        is_urgent = self._is_stopping and connections.has_failed(owner.contact, owner.waiting_since)
        is_early = clock.now < outage.started_at + connections.timeouts.owner_unreachable_s
        if is_early and not (is_urgent or outage.is_requested):
            return
        outage.polled_at = min(outage.polled_at, clock.now)
        request = RecoveryRequest(owner.contact.incarnation)
        for contact in owner.list_witnesses():
            has_replied = outage.is_passive and contact.incarnation in outage.replies
            if contact.peer_id != self._state.ledger.peer_id and not (has_replied and not outage.sums):
                connection = connections.get_by_contact(contact) if outage.is_passive else connections.connect(contact)
                if connection and Feature.SUM_RECOVERY in connection.features and request not in connection.requests:
                    connections.send_request(connection, request, request)
        self._count_votes(owner, outage)

    def _count_votes(self, owner: _Owner, outage: _Outage) -> None:
        """Decide if a majority of the members of `owner` has voted, and no other member that is alive may yet vote."""
        if not owner.is_in_group:
            return
        replies, witnesses = outage.replies | {self._incarnation: self._build_reply(owner)}, owner.list_witnesses()
        votes = {key: each for key, each in replies.items() if each.status is RecoveryStatus.VOTED}
        if self._incarnation not in votes or 2 * len(votes) <= len(witnesses) or not witnesses:
            return
        if any(self._may_vote(each, replies.get(each.incarnation), outage) for each in witnesses):
            return
        if (checkpoint := choose_checkpoint(votes)) is None:
            outage.result = RecoveryStatus.CANCELED
        else:
            outage.result = RecoveryStatus.DECIDED
            owner.log.confirm_checkpoint(checkpoint.sequence, [checkpoint])

    def _may_vote(self, witness: Contact, reply: RecoveryReply | None, outage: _Outage) -> bool:
        """Return whether a vote of `witness`, whose last answer is `reply`, is still to come."""
        connections = self._connections
        if reply is not None and reply.status is not RecoveryStatus.CONNECTED:
            return False
        if (connection := connections.get_by_peer_id(witness.peer_id)) is None:
            is_early = self._clock.now < outage.polled_at + connections.timeouts.owner_unreachable_s
            return is_early and not connections.has_failed(witness, outage.started_at)
        is_same_run = connection.contact.incarnation == witness.incarnation
        return is_same_run and connection.can_mix and Feature.SUM_RECOVERY in connection.features

    def _build_reply(self, owner: _Owner) -> RecoveryReply:
        log, outage, contact = owner.log, owner.outage, owner.contact
        status = RecoveryStatus.VOTED if owner.is_in_group else RecoveryStatus.WAITING
        if self._connections.get_by_peer_id(contact.peer_id) is not None:
            status = RecoveryStatus.CONNECTED
        credited_number = get_cursor(self._state.ledger, Channel(contact.incarnation, self._incarnation))
        reply = RecoveryReply(
            contact.incarnation,
            # Without the cursor, this peer has passed its inbox to a successor.
            (outage and outage.result) or (RecoveryStatus.UNKNOWN if credited_number is None else status),
            tuple(log.checkpoints.values()),
            log.confirmed_sequence,
            log.find_complete_sequence(credited_number or 0),
            owner.report.untracked_sequence if owner.report else 0,
        )
        if outage is not None and reply.status is RecoveryStatus.VOTED:
            reply = outage.vote = outage.vote or reply
        return reply

    def _compensate_part(self, owner: Contact, block: CodedBlock, sealing_key: bytes) -> Recovered:
        """Add `block` to this disk, as if `owner` had returned that part of its sum."""
        correction = self._commit_negative(owner, block, ShareKind.RETURN, sealing_key)
        if self._is_heavy(block):
            self._transfers.commit(self._state.own_contact, MassShare(ShareKind.RETURN, block, correction))
        else:
            self._late_mass.add_pending(block.stripe_index, correction)
        return Recovered(block.stripe_index, None)

    def _commit_negative(self, owner: Contact, block: CodedBlock, kind: ShareKind, sealing_key: bytes) -> Correction:
        """Add `block` to the pending mass by committing its negative on the compensation channel to `owner`."""
        share = MassShare(kind, replace(block, scale=-block.scale), Correction(late_weight=abs(block.scale)))
        self._writer.write(UploadCommitted(owner, share, sealing_key, is_compensation=True), sync=True)
        self._transfers.schedule_delivery([Channel.for_compensation(self._incarnation, owner.incarnation)])
        self._counters["shares_compensated"] += 1
        return share.correction

    def _is_heavy(self, block: CodedBlock) -> bool:
        """Return whether `block` is meant for too much weight to be this peer's pending mass."""
        return would_magnify(abs(block.scale), max(abs(self._state.holding.mixing_weight), self._state.joined_weight))

    def _compensate_flow(self, owner: Contact, flow: Flow, sealing_key: bytes) -> list[Recovered]:
        """Commit the negative of `flow` to `owner`. Return an event if that has changed the pending mass."""
        index = flow.block.stripe_index
        if flow.location is Location.PENDING:
            kind = ShareKind.UPDATE if flow.channel.is_upload else ShareKind.RETURN
            self._late_mass.add_pending(index, self._commit_negative(owner, flow.block, kind, sealing_key))
            if flow.has_update:
                self._writer.write(PrivateBitSet(index))
                self._doubts.record_recovery(owner, index)
            return [Recovered(index, flow.published_count if flow.has_update else None)]
        if flow.is_publish:
            return [self._compensate_part(owner, flow.block, sealing_key)]
        block = replace(flow.block, scale=-flow.block.scale)
        correction = Correction(late_weight=abs(block.scale))
        self._counters["shares_compensated"] += 1
        share = MassShare(ShareKind.GOSSIP, block, correction)
        # `Transfers.commit` would make the compensation a flow itself.
        self._writer.write(ShareCommitted(owner, share, Location.SUM), sync=True)
        self._transfers.schedule_delivery([Channel(self._incarnation, owner.incarnation)])
        if would_magnify(abs(block.scale), self._group.configuration.weight):
            # As a share to this peer itself, the mass waits for the weight that it was meant for.
            self._transfers.commit(self._state.own_contact, replace(share, block=flow.block), Location.SUM)
        else:
            self._late_mass.add_to_sum(index, correction, None)
        return []


def _store_unclaimed_parts(owner: _Owner, outage: _Outage, member: Contact, total: RecoveredSum) -> None:
    """Add the parts of `total` for `member` to those of this peer, unless this peer has ignored `total`."""
    for known, parts in outage.sums:
        if known.batch_id == total.batch_id and (weight := owner.get_weight(member)):
            parts += [CodedBlock(index, weight, data) for index, data in total.data.items()]


def _get_kind(share: MassShare | PublishShare) -> ShareKind:
    """Return the kind of `share`. A publish returns a part of a sum."""
    return share.kind if isinstance(share, MassShare) else ShareKind.RETURN
