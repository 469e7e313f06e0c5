"""Recovering the sums of an owner that has vanished, whose disk may be lost.

A *flow* is a share into or out of an owner's sum: an upload, a publish, a gossip share, or a returned or forwarded sum.
The owner's *neighbors*, which are its members and gossip partners, keep their flows in memory until a confirmed
checkpoint includes them (`checkpointer.py`). At a checkpoint the sums were empty, so the later flows add up to all that
the owner holds of other peers' mass. If it vanishes, all neighbors revert to the same checkpoint:

    member -- RecoveryRequest --> each other member      chooses the last checkpoint whose shares most members have
    member <- RecoveryReply: vote --                     (`flow_log.py`), once a majority has lost the owner too
    partner <- RecoveryReply: decision -- a witness      which is one of the members

Each then *compensates* its later flows: it commits their negatives to the owner, which returns their mass to its own
disk. These are committed shares like any other, so conservation does not depend on the decision. They stay in doubt if
the owner's disk is lost, and cancel its sums if it returns. A member's compensation would reveal its update, so it is
a masked upload that is never sent: the owner refuses it, and the refund takes the recovered mass back.
"""

import math
from dataclasses import dataclass, field, replace

from pushsum.base import tuning
from pushsum.ledger.channels import Channel
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.masked_uploads import get_cursor
from pushsum.ledger.records import Location, ShareCommitted, UploadCommitted
from pushsum.ledger.shares import CodedBlock, Contact, Correction, MassShare, PublishShare, ShareKind
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.events import Recovered, Released
from pushsum.mixing.heavy_shares import would_magnify
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.recovery.checkpointer import Checkpointer
from pushsum.mixing.recovery.flow_log import Flow, FlowLog, choose_checkpoint
from pushsum.mixing.recovery.recovered_doubts import RecoveredDoubts
from pushsum.overlay.connections import Connection
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire.configuration import GroupConfiguration
from pushsum.wire.messages.recovery import CheckpointReport, RecoveryReply, RecoveryRequest, RecoveryStatus
from pushsum.wire.versions import Feature

# An owner confirms a flow within two rounds. After this long without a report, its neighbor asks it for one.
_MAX_REPORT_INTERVAL_ROUNDS = 1.6
# How long a peer tries to recover a disconnected owner's sums, and answers for it.
_RETENTION_ROUNDS = 60
_CHECK_INTERVAL_ROUNDS = 0.25
_SUM_KINDS = (ShareKind.GOSSIP, ShareKind.SUM)


@dataclass(slots=True)
class _Outage:
    """The recovery of an owner that is disconnected."""

    started_at: float
    is_requested: bool = False
    polled_at: float = math.inf
    # This peer's own, which must not change once it has been sent.
    vote: RecoveryReply | None = None
    # By the sender's incarnation.
    replies: dict[int, RecoveryReply] = field(default_factory=dict)
    # DECIDED or CANCELED.
    result: RecoveryStatus | None = None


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
    # Whether, at the last flow, this peer's group had every known peer that has not left.
    is_in_only_group: bool = False

    @property
    def is_in_group(self) -> bool:
        return self.report is not None and self.report.witnesses is None

    def list_witnesses(self) -> list[Contact]:
        """Return the owner's other members: all of them if this peer is one, and otherwise those that it has named."""
        if self.is_in_group and self.configuration is not None:
            return [each.contact for each in self.configuration.members if each.contact.peer_id != self.contact.peer_id]
        return list(self.report.witnesses or ()) if self.report else []


class SumRecovery(MixingComponent):
    def __init__(self, context: MixingContext, late_mass: LateMass) -> None:
        super().__init__(context)
        self._late_mass = late_mass
        self._incarnation = self._state.ledger.head.incarnation
        self.checkpointer = Checkpointer(context)
        self._doubts = RecoveredDoubts(context)
        self._configuration = self._group.configuration
        # By incarnation.
        self._owners: dict[int, _Owner] = {}
        self._check_at = self._clock.now
        self._has_open_outage = False
        self._is_stopping = False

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
                flow = Flow(channel, number, block, location, math.inf, kind.has_update)
                self._add_flow(owner, flow._replace(published_count=saved.published_count if saved else 0))

    def record_credit(self, origin: Origin, share: MassShare | PublishShare) -> None:
        """Record `share`, which has just been credited, if it is a flow."""
        state, channel, sender = self._state, origin.channel, origin.deliverer
        kind, (block,) = _get_kind(share), state.list_share_blocks(share)
        if sender is None or channel.receiver != self._incarnation:
            return
        if kind.is_upload or kind in _SUM_KINDS:
            self.checkpointer.record_flow(sender, is_upload=kind.is_upload)
        if isinstance(block, CodedBlock) and (kind is ShareKind.RETURN or kind in _SUM_KINDS):
            # A restored copy of the owner's disk delivers the shares in its outboxes under another id.
            owner = self._find_owner(sender) if origin.is_direct else self._owners.get(channel.sender)
            is_heavy = would_magnify(abs(block.scale), max(abs(state.holding.mixing_weight), state.joined_weight))
            location = Location.SUM if is_heavy or kind in _SUM_KINDS else Location.PENDING
            if owner is not None:
                number, negated = get_cursor(state.ledger, channel) or 0, replace(block, scale=-block.scale)
                flow = Flow(channel, number, negated, location, self._find_sequence(owner))
                self._add_flow(owner, flow._replace(is_publish=isinstance(share, PublishShare)))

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
                owner.outage, owner.log.flows = _Outage(self._clock.now, result=RecoveryStatus.CANCELED), []

    def _apply_configuration(self) -> None:
        if self._configuration is self._group.configuration:
            return
        self._configuration = self._group.configuration
        self.checkpointer.reconfigure()
        for member in self._group.configuration.members:
            if (owner := self._owners.get(member.contact.incarnation)) is not None:
                owner.configuration = self._group.configuration

    def handle_report(self, connection: Connection, report: CheckpointReport) -> None:
        if (owner := self._find_owner(connection.contact)) is not None:
            self._record_acknowledgments(owner)
            owner.report, owner.waiting_since, owner.outage = replace(report, checkpoints=()), self._clock.now, None
            owner.log.add_checkpoints(report.checkpoints)
            owner.log.confirm_checkpoint(report.confirmed_sequence)

    def handle_request(self, connection: Connection, request: RecoveryRequest) -> None:
        if request.owner_incarnation == self._incarnation:
            self.checkpointer.repeat_report(connection)
            return
        reply = RecoveryReply(request.owner_incarnation, RecoveryStatus.UNKNOWN)
        if (owner := self._owners.get(request.owner_incarnation)) is not None:
            if (outage := self._update_outage(owner)) is not None:
                outage.is_requested = True
            reply = self._build_reply(owner)
        self._connections.send(connection, reply)

    def handle_reply(self, connection: Connection, reply: RecoveryReply) -> None:
        self._connections.complete_request(connection, RecoveryRequest(reply.owner_incarnation))
        owner = self._owners.get(reply.owner_incarnation)
        if owner is None or (outage := owner.outage) is None or outage.result is not None:
            return
        outage.replies[connection.contact.incarnation] = reply
        owner.log.confirm_checkpoint(reply.confirmed_sequence, reply.checkpoints)
        if reply.status in (RecoveryStatus.DECIDED, RecoveryStatus.CANCELED):
            outage.result = reply.status
        else:
            self._count_votes(owner, outage)
        if outage.result is not None:
            self._check_at = self._clock.now

    def advance(self, *, has_published: bool) -> list[Recovered | Released]:
        """Take the due steps as an owner and as a neighbor. `Checkpointer.advance` describes `has_published`."""
        self.record_commits()
        self._apply_configuration()
        self.checkpointer.advance(has_published=has_published)
        clock, events = self._clock, list[Recovered]()
        if clock.now >= self._check_at:
            self._check_at = clock.now + _CHECK_INTERVAL_ROUNDS * clock.period_s
            self._has_open_outage = False
            for owner in list(self._owners.values()):
                events += self._advance_owner(owner)
        if self._has_open_outage:
            clock.schedule(self._check_at)
        return [*events, *self._doubts.release_doubts()]

    def find_stranded_weight(self, index: int) -> float:
        """Return the largest weight of an unconfirmed exchange of the stripe `index` with a disconnected owner."""
        owners = (each for each in self._owners.values() if each.outage is not None)
        blocks = (flow.block for each in owners for flow in each.log.flows if flow.location is Location.SUM)
        return max((abs(each.scale) for each in blocks if each.stripe_index == index), default=0.0)

    @property
    def has_due_compensation(self) -> bool:
        """Whether a recovery is decided, and its flows are not compensated yet."""
        return any(each.log.flows and each.outage and each.outage.result for each in self._owners.values())

    def end_delays(self) -> None:
        """Compensate without a delay from now on, since this peer is about to stop and to lose its flows."""
        if not self._is_stopping or self.has_due_compensation:
            self._is_stopping, self._check_at = True, self._clock.now
            self._clock.schedule(self._check_at)

    def discard_flows(self) -> None:
        """Take no further part in a recovery, since this peer has left its group for a handover."""
        self._owners.clear()

    def cancel_handover(self) -> None:
        self._is_stopping = False

    def _find_owner(self, contact: Contact) -> _Owner | None:
        """Return the entry of `contact`. Create it if `contact` is connected and has the feature."""
        owner, configuration = self._owners.get(contact.incarnation), self._group.configuration
        connection = self._connections.get_by_contact(contact)
        if owner is None and connection is not None and Feature.SUM_RECOVERY in connection.features:
            owner = self._owners[contact.incarnation] = _Owner(contact, FlowLog(self._incarnation), self._clock.now)
            owner.configuration = configuration if contact.peer_id in configuration.by_peer_id else None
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
        members, observations = self._group.configuration.by_peer_id, self._state.ledger.observations
        owner.is_in_only_group = all(key in members or each.has_left for key, each in observations.items())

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
        if outage.result is None and (owner.log.flows or outage.is_requested):
            self._has_open_outage = True
            self._poll_witnesses(owner, outage)
        if clock.now - outage.started_at > _RETENTION_ROUNDS * max(clock.period_s, self._connections.timeouts.base_s):
            del self._owners[owner.contact.incarnation]
        if outage.result is None:
            return []
        owner.log.confirm_checkpoint(owner.log.confirmed_sequence)
        if outage.result is RecoveryStatus.DECIDED and self._must_delay_compensation(owner, outage):
            self._has_open_outage = True
            return []
        flows, owner.log.flows = owner.log.flows, []
        if outage.result is RecoveryStatus.CANCELED or owner.report is None:
            return []
        # Only a handover gets here early. Reverting its publishes would remove updates that nobody has recovered yet.
        flows = [each for each in flows if not (each.is_publish and self._is_awaiting_return(owner, outage))]
        return [event for each in flows for event in self._compensate(owner.contact, each, owner.report.sealing_key)]

    def _is_awaiting_return(self, owner: _Owner, outage: _Outage) -> bool:
        """Return whether the neighbors of `owner` still delay their compensations, in case it returns.

        Its sums would cancel them only in the same mean. That is slow between groups, across a partition, with a
        dominant peer, or if the refunds wait for a full batch.
        """
        if self._clock.now >= outage.started_at + tuning.MAX_WITHHOLDING_ROUNDS * self._clock.period_s:
            return False
        if self._settings.small_batch_policy == "hold" or self._late_mass.has_dominant_peer:
            return True
        others = (each for each in owner.list_witnesses() if each.incarnation != self._incarnation)
        return not (owner.is_in_only_group and all(map(self._connections.get_by_contact, others)))

    def _must_delay_compensation(self, owner: _Owner, outage: _Outage) -> bool:
        """Return whether the flows with `owner` wait for its return, or for a round in which gossip can spread them."""
        clock, flows = self._clock, owner.log.flows
        if not flows or self._is_stopping:
            return False
        is_late = clock.now > clock.get_time(clock.swarm_round + tuning.GOSSIP_START_PHASE)
        has_sum_flow = any(each.location is Location.SUM for each in flows)
        return self._is_awaiting_return(owner, outage) or (is_late and has_sum_flow)

    def _poll_witnesses(self, owner: _Owner, outage: _Outage) -> None:
        """Dial `owner`. Once it has had the time to answer, ask each witness for its vote or decision."""
        clock, connections = self._clock, self._connections
        if connections.connect(owner.contact) is not None:
            return
        is_urgent = self._is_stopping and connections.has_failed(owner.contact, owner.waiting_since)
        if not is_urgent and clock.now < outage.started_at + connections.timeouts.owner_unreachable_s:
            return
        outage.polled_at, outage.is_requested = min(outage.polled_at, clock.now), False
        request = RecoveryRequest(owner.contact.incarnation)
        for contact in owner.list_witnesses():
            if contact.peer_id != self._state.ledger.peer_id:
                connection = connections.connect(contact)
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

    def _compensate(self, owner: Contact, flow: Flow, sealing_key: bytes) -> list[Recovered]:
        """Commit the negative of `flow` to `owner`. Return an event if that has changed the pending mass."""
        block, index = replace(flow.block, scale=-flow.block.scale), flow.block.stripe_index
        correction = Correction(late_weight=abs(block.scale))
        self._counters["shares_compensated"] += 1
        if flow.location is Location.PENDING:
            share = MassShare(ShareKind.UPDATE if flow.has_update else ShareKind.RETURN, block, correction)
            self._writer.write(UploadCommitted(owner, share, sealing_key, is_compensation=True), sync=True)
            self._transfers.schedule_delivery([Channel.for_compensation(self._incarnation, owner.incarnation)])
            self._late_mass.add_pending(index, correction)
            if flow.has_update:
                self._doubts.record_recovery(owner, index)
            return [Recovered(index, flow.published_count if flow.has_update else None)]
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


def _get_kind(share: MassShare | PublishShare) -> ShareKind:
    """Return the kind of `share`. A publish returns a part of a sum."""
    return share.kind if isinstance(share, MassShare) else ShareKind.RETURN
