"""Passes what `transfer/` reports, arriving shares and settled uploads, to the component that each is for."""

from dataclasses import dataclass, field, replace

from pushsum.base.arrays import Buffer
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records
from pushsum.ledger.records import Location
from pushsum.ledger.shares import (
    EMPTY_SHARE,
    MassShare,
    OutboxCopy,
    PublishShare,
    RecordsShare,
    WeightShare,
    get_weight,
)
from pushsum.mixing.interface import Mixer
from pushsum.mixing.mixer import GroupMixer
from pushsum.node.rebase import Rebaser
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.membership import Membership
from pushsum.overlay.writer import StateWriter
from pushsum.transfer.copied_shares import deliver_copy, list_own_copies
from pushsum.transfer.fork_detector import ForkDetector
from pushsum.transfer.join_replication import JoinReplication
from pushsum.transfer.outbox_retention import restore_outbox
from pushsum.transfer.share_receiver import Arrival
from pushsum.transfer.transfers import LocalDelivery, Transfers
from pushsum.wire.messages import Acknowledgment, Delivery, LocateRequest
from pushsum.wire.validation import check_handover_records


@dataclass(frozen=True, slots=True)
class ShareDispatcher:
    """Each method takes the present `mixer`, which is None while the peer may not move mass."""

    writer: StateWriter
    connections: Connections
    membership: Membership
    transfers: Transfers
    forks: ForkDetector
    joins: JoinReplication
    rebaser: Rebaser
    clock: Clock
    # The owner's incarnation and `due_at` of each recovery whose copies this disk ignores.
    canceled_recoveries: set[tuple[int, float]] = field(default_factory=set)

    def handle_delivery(self, connection: Connection, delivery: Delivery, mixer: Mixer | None) -> None:
        """Have `mixer` credit the due shares of `delivery`, and acknowledge the channel's cursor on `connection`.

        A delivery on an upload channel credits nothing: it asks for the outcome of an earlier `MaskedUpload`.
        """
        transfers, channel = self.transfers, delivery.channel
        if channel.is_upload and mixer is not None:
            is_open = mixer.is_in_open_batch(channel) or transfers.compensations.has_undelivered_part(channel)
            if is_open and channel.is_compensation:
                self.connections.send(connection, LocateRequest({channel.sender: connection.contact.peer_id}))
            outcome = transfers.uploads.build_acknowledgment(channel, delivery.first_number, is_open=is_open)
            self.connections.send(connection, outcome)
            return
        transfers.forwarder.record_delivery(delivery)
        arrival = None
        if mixer is not None and (arrival := transfers.receiver.open_delivery(connection, delivery)):
            self._credit_shares(arrival, mixer)
        transfers.receiver.acknowledge_delivery(connection, channel, arrival)

    def handle_acknowledgment(self, connection: Connection, message: Acknowledgment, mixer: Mixer | None) -> None:
        is_requested = message.channel in connection.requests
        refunds = self.transfers.compensations.handle_refusal(message) if is_requested else []
        for settlement in (*refunds, self.transfers.handle_acknowledgment(connection, message)):
            if settlement is not None and mixer is not None:
                mixer.handle_settlement(settlement)

    def deliver_outboxes(self, mixer: Mixer) -> None:
        """Send the committed shares that are due, and have `mixer` credit those whose inbox is on this disk."""
        for delivery in self.transfers.deliver_outboxes():
            if delivery.origin.channel.is_upload:
                self._settle_local_upload(delivery, mixer)
            elif delivery.mass_shares is None or not all(
                mixer.must_wait_for_weight(kind, weight, is_overdue=delivery.origin.is_overdue)
                for kind, weight in delivery.mass_shares
            ):
                arrival = self.transfers.open_local_delivery(delivery)
                self._credit_shares(arrival, mixer)
                self.transfers.acknowledge_local_delivery(arrival)

    def _settle_local_upload(self, delivery: LocalDelivery, mixer: Mixer) -> None:
        channel, uploads = delivery.origin.channel, self.transfers.uploads
        restore_outbox(self.writer, channel)
        is_open = mixer.is_in_open_batch(channel) or self.transfers.compensations.has_undelivered_part(channel)
        outcome = uploads.build_acknowledgment(channel, delivery.first_number, is_open=is_open)
        refunds = self.transfers.compensations.handle_refusal(outcome)
        for settlement in (*refunds, uploads.settle_upload(outcome, self.writer.state.ledger.head.incarnation)):
            if settlement is not None:
                mixer.handle_settlement(settlement)

    def _credit_shares(self, arrival: Arrival, mixer: Mixer) -> None:
        receiver, origin, ledger = self.transfers.receiver, arrival.origin, self.writer.state.ledger
        for copy in list_own_copies(arrival):
            self._deliver_copy(arrival, copy, mixer)
        for share in receiver.iterate_due_shares(arrival):
            if isinstance(share, MassShare) and share.provisional_account and not origin.is_stale:
                receiver.credit_share(origin.channel, share, Location.PROVISIONAL)
            elif (channel := self.transfers.compensations.find_channel(origin, share)) is not None:
                for settlement in self.transfers.compensations.credit_part(channel, origin, share):
                    mixer.handle_settlement(settlement)
            elif isinstance(share, MassShare | PublishShare | WeightShare):
                credited_count = receiver.count_credited(arrival)
                mixer.handle_share(origin, share)
                if receiver.count_credited(arrival) > credited_count:
                    self.rebaser.record_credit(origin, share)
            elif isinstance(share, RecordsShare) and not share.data:
                if share.outbox_copy:
                    self._deliver_copy(arrival, share.outbox_copy, mixer)
                if share.recovered_sum and not _deliver_recovered_sum(share.recovered_sum, mixer):
                    return
                receiver.credit_share(origin.channel, EMPTY_SHARE, Location.PENDING)
            elif isinstance(share, RecordsShare):
                handover = decode_handover_records(share)
                # Both sides of a fork have a copy of an inbox, and the rollback decides which one is kept.
                if not (handover.inboxes.keys() & ledger.inboxes.keys() and self.forks.list_local_evidence()):
                    self._accept_records(handover)
                    receiver.credit_share(origin.channel, share, Location.PENDING)
                    self.transfers.schedule_delivery(handover.outboxes)
            else:
                receiver.credit_share(origin.channel, share, Location.PENDING)
            # The audit needs the sender's join for as long as this disk has weight from it.
            if get_weight(share) and origin.deliverer is not None:
                self.joins.keep_join(origin.deliverer.peer_id)

    def _deliver_copy(self, arrival: Arrival, copy: OutboxCopy, mixer: Mixer) -> None:
        recovery_id = copy.receiver.incarnation, copy.due_at
        # With no refunds to cancel them, the parts of a stale share would enter faster than the share may.
        is_early = arrival.origin.is_stale and self.clock.swarm_time < copy.due_at
        if is_early and copy.receiver.incarnation in self.writer.state.ledger.inboxes:
            self.canceled_recoveries.add(recovery_id)
        if recovery_id in self.canceled_recoveries:
            return
        for settlement in deliver_copy(self.writer.state, self.transfers, arrival.origin, copy):
            mixer.handle_settlement(settlement)

    def _accept_records(self, handover: HandoverRecords) -> None:
        state = self.writer.state
        check_handover_records(handover, state.stripe_count)
        # Earlier shares of a channel can only be put before ones that are in memory.
        for channel in handover.outboxes:
            restore_outbox(self.writer, channel)
        for name, data in handover.blobs.items():
            self.writer.archive.save_blob(name, [data])
        for observation in handover.observations:
            known = state.ledger.observations.get(observation.lineage.peer_id)
            if observation.lineage.peer_id != state.ledger.peer_id:
                self.forks.add_observation(replace(observation, seen_at=known.seen_at if known else 0.0))
                if observation.has_left:
                    self.membership.remove_leaver(observation.contact)


def _deliver_recovered_sum(data: Buffer, mixer: Mixer) -> bool:
    """Return False if `data` needs a retry. A peer that mixes in pairs ignores it."""
    return not isinstance(mixer, GroupMixer) or mixer.recovery.handle_committed_sum(data)
