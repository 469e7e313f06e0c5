"""Passes each received message to its handler. The tables here list all handlers except the mixer's."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any, get_args

from pushsum.errors import ProtocolError
from pushsum.health import describe_health
from pushsum.ledger import records
from pushsum.node.life_cycle import State
from pushsum.node.protocol_node import ProtocolNode
from pushsum.node.status import build_ledger_report, build_status
from pushsum.overlay.audit_routing import route_audit_message
from pushsum.overlay.connections import Connection
from pushsum.overlay.handshake import record_addresses, record_hello, restrict_message
from pushsum.wire import messages
from pushsum.wire.messages.metrics import MetricsMessage, MetricsRequest
from pushsum.wire.validation import check_message

_DOCUMENT_TYPES = (messages.DocumentInventory, messages.DocumentDelivery)
# These do not keep a connection from being closed as idle.
_BACKGROUND_TYPES = (
    messages.Ping,
    messages.UnknownMessage,
    messages.DistanceReport,
    messages.CheckpointReport,
    *_DOCUMENT_TYPES,
    *get_args(MetricsMessage),
)
_Handlers = dict[type, Callable[[Connection, Any], object]]


class Dispatcher:
    def __init__(self, protocol: ProtocolNode) -> None:
        self._protocol = protocol
        connections, transfers = protocol.connections, protocol.transfers
        # For any connection, including that of a client, which sends no Hello.
        self._client_handlers: _Handlers = {
            messages.AuditRequest: self._handle_audit_message,
            messages.AuditReply: self._handle_audit_message,
            messages.ExportRequest: self._handle_export_request,
        }
        # For a connection whose Hello has been accepted.
        self._handlers: _Handlers = {
            messages.Ping: connections.requests.handle_ping,
            messages.Progress: lambda connection, _: connections.record_progress(connection, is_inbound=False),
            messages.ForkCheckReply: self._handle_fork_reply,
            messages.Activation: lambda connection, _: transfers.resume_with(connection),
            messages.DepartureNotice: self._handle_departure_notice,
            messages.Shuffle: self._handle_shuffle,
            messages.JoinRecord: protocol.joins.handle_record,
            messages.JoinCopies: protocol.joins.handle_copies,
            messages.Delivery: self._handle_delivery,
            messages.ForwardedDelivery: self._handle_forwarded,
            messages.Acknowledgment: self._handle_acknowledgment,
            messages.LocateRequest: transfers.receiver.handle_locate_request,
            messages.LocateReply: transfers.handle_locate_reply,
            messages.IdleRequest: self._handle_idle_request,
            messages.IdleReply: protocol.handover.channels.handle_reply,
            messages.EstimateRequest: self._handle_estimate_request,
            messages.EstimateReply: self._handle_estimate_reply,
            messages.DistanceReport: self._handle_distance_report,
            messages.RebaseRequest: self._handle_rebase_request,
            messages.RebaseReply: protocol.rebaser.handle_reply,
            messages.NewerEstimateRequest: protocol.adoption.handle_newer_request,
            messages.Addresses: self._handle_addresses,
            messages.DialBackRequest: protocol.reachability.handle_dial_back_request,
            messages.Keepalive: connections.handle_keepalive,
            messages.KeepaliveReply: connections.handle_keepalive,
            messages.RouteRequest: protocol.traversal.handle_route_request,
            messages.RouteReply: protocol.traversal.handle_route_reply,
            messages.IntroductionRequest: protocol.traversal.handle_introduction_request,
            messages.Introduction: self._handle_introduction,
            messages.DocumentInventory: protocol.documents.handle_inventory,
            messages.DocumentDelivery: protocol.documents.handle_delivery,
            messages.PieceInventory: protocol.models.handle_inventory,
            messages.PieceRequest: protocol.models.handle_request,
            messages.PieceReply: protocol.models.handle_reply,
            **dict.fromkeys(get_args(MetricsMessage | messages.MetricHandoverMessage), protocol.metrics.handle_message),
        }

    def handle_message(self, connection: Connection, message: messages.Message) -> None:
        """Validate and handle `message`. If it is malformed, close `connection`."""
        protocol = self._protocol
        if (handler := self._client_handlers.get(type(message))) is not None:
            handler(connection, message)
            return
        protocol.handle_overlay_events()
        protocol.connections.record_message(connection, resets_idle_time=not isinstance(message, _BACKGROUND_TYPES))
        if isinstance(message, messages.UnknownMessage):
            protocol.counters["unknown_messages"] += 1
            return
        if (permitted := message if connection.can_mix else restrict_message(message)) is None:
            return
        try:
            check_message(permitted, protocol.state.stripe_count)
            if connection.remote is None:
                self._dispatch_unidentified(connection, permitted)
            else:
                self._dispatch(connection, permitted)
        except ProtocolError as error:
            protocol.connections.refuse(connection, error)
        protocol.prevent_channel_gap()

    def _dispatch(self, connection: Connection, message: messages.Message) -> None:
        protocol = self._protocol
        if isinstance(message, messages.Timed):
            protocol.clock.observe(message.swarm_time)
        if isinstance(message, messages.Sequenced):
            protocol.forks.observe_sequence(connection, message.sequence)
        if isinstance(message, messages.OwnerReport):
            protocol.forks.publish_observer.record_report(connection.contact.incarnation, message)
        if (handler := self._handlers.get(type(message))) is not None:
            handler(connection, message)
        elif protocol.mixer is not None:
            if not isinstance(message, messages.RecoveryMessage):
                protocol.senders.add_sender(connection.contact)
            protocol.mixer.handle_message(connection, message)

    def _dispatch_unidentified(self, connection: Connection, message: messages.Message) -> None:
        """Handle `message` on a `connection` that has no accepted Hello."""
        if isinstance(message, messages.Addresses):
            return
        if isinstance(message, _DOCUMENT_TYPES):
            self._dispatch(connection, message)
        elif connection.lineage is not None:
            self._refuse_old_copy(connection, message)
        elif isinstance(message, messages.Hello):
            self._handle_hello(connection, message)
        elif isinstance(message, messages.ModelDescription):
            self._protocol.handshake.refuse_model(connection, message)
        elif isinstance(message, MetricsRequest | messages.Progress):
            self._dispatch(connection, message)
        else:
            raise ProtocolError(f"expected a Hello, got {type(message).__name__}")

    def _handle_forwarded(self, connection: Connection, message: messages.ForwardedDelivery) -> None:
        protocol = self._protocol
        owner = protocol.connections.get_by_peer_id(message.peer_id)
        if not message.is_complete:
            protocol.transfers.forwarder.forward(connection, message)
        elif owner is not None and owner.contact.incarnation == message.delivery.channel.sender:
            self._dispatch(owner, message.delivery)

    def _handle_hello(self, connection: Connection, hello: messages.Hello) -> None:
        protocol = self._protocol
        if hello.is_probe:
            protocol.reachability.handle_probe(connection, hello)
            protocol.connections.close(connection)
            return
        ledger = protocol.state.ledger
        # The answering Hello goes out first, so that a refused dialer learns the reason too.
        if not connection.is_outbound:
            protocol.connections.send_hello(connection)
        contact = record_hello(connection, hello)
        if not protocol.handshake.has_compatible_model(hello):
            protocol.connections.send(connection, protocol.handshake.describe_model())
        elif contact.incarnation == ledger.head.incarnation and protocol.connections.redial_other_hosts(connection):
            return
        elif contact.peer_id == ledger.peer_id:
            protocol.connections.close(connection, "it is this peer, or a copy of it")
            protocol.handle_overlay_events()
            if contact.incarnation == ledger.head.incarnation and connection.dialed_address is not None:
                protocol.membership.remove_own_address(connection.dialed_address)
            protocol.check_evidence(hello.lineage)
        elif not protocol.forks.handle_hello(connection, hello, contact.address):
            # The connection stays open for one more message, which may be evidence against this peer.
            return
        elif protocol.connections.register(connection, contact, ledger.peer_id):
            protocol.handshake.record_compatibility(connection, hello)
            protocol.senders.record_connection()
            if connection.can_mix:
                protocol.clock.observe(hello.swarm_time)
                protocol.distances.handle_connected(connection)
                protocol.stop_mixer_for_rebase()
            elif hello.settings_version > protocol.settings_version:
                protocol.clock.observe_other_period(hello.swarm_time, hello.round_period_s)
            protocol.traversal.targets.record_connection(connection)
            protocol.reachability.handle_hello(connection, hello)
            protocol.membership.add_partner(connection)
            protocol.transfers.resume_with(connection)

    def _refuse_old_copy(self, connection: Connection, last_message: messages.Message) -> None:
        protocol = self._protocol
        protocol.connections.close(connection, "it runs on an old copy of a data directory")
        if isinstance(last_message, messages.ForkCheckReply) and last_message.conflicting_lineage is not None:
            protocol.check_evidence(last_message.conflicting_lineage)

    def _handle_fork_reply(self, connection: Connection, reply: messages.ForkCheckReply) -> None:
        protocol = self._protocol
        if reply.conflicting_lineage is not None:
            protocol.forks.record_publishes(reply)
            protocol.check_evidence(reply.conflicting_lineage)
        protocol.forks.record_reply(connection.contact.peer_id, reply.conflicting_lineage)

    def _handle_departure_notice(self, connection: Connection, notice: messages.DepartureNotice) -> None:
        protocol = self._protocol
        contact = connection.contact
        if protocol.mixer is not None:
            protocol.mixer.handle_departure(contact.peer_id, keeps_sums=notice.keeps_sums)
        if notice.successor is not None and (observation := protocol.state.ledger.observations.get(contact.peer_id)):
            protocol.writer.write(records.PeerObserved(replace(observation, has_left=True, successor=notice.successor)))
            protocol.membership.remove_leaver(contact)
            protocol.transfers.redirect_to_successor(contact.peer_id, notice.successor)
        protocol.connections.close(connection, "it has suspended" if notice.successor is None else "it has left")
        # It reads none of the requests that the closing has lost.
        protocol.handle_overlay_events()
        protocol.senders.handle_departure(contact, notice)
        protocol.adoption.record_departure()

    def _handle_shuffle(self, connection: Connection, shuffle: messages.Shuffle) -> None:
        protocol = self._protocol
        protocol.membership.handle_shuffle(connection, shuffle)
        # The reply must not repeat what the other components learn from the request.
        protocol.handle_overlay_events()
        protocol.transfers.locate_receivers(connection)
        if protocol.mixer is not None:
            protocol.mixer.handle_shuffle(connection, shuffle)
        for announcement in shuffle.announcements:
            protocol.check_evidence(announcement.lineage)
            protocol.forks.handle_announcement(connection, announcement)

    def _handle_delivery(self, connection: Connection, delivery: messages.Delivery) -> None:
        protocol = self._protocol
        protocol.senders.add_sender(connection.contact)
        protocol.shares.handle_delivery(connection, delivery, protocol.mixer)

    def _handle_idle_request(self, connection: Connection, request: messages.IdleRequest) -> None:
        protocol = self._protocol
        protocol.senders.handle_request(connection, request, is_active=protocol.life_cycle.state is State.ACTIVE)

    def _handle_acknowledgment(self, connection: Connection, acknowledgment: messages.Acknowledgment) -> None:
        protocol = self._protocol
        protocol.shares.handle_acknowledgment(connection, acknowledgment, protocol.mixer)

    def _handle_estimate_request(self, connection: Connection, request: messages.EstimateRequest) -> None:
        protocol = self._protocol
        protocol.refresh_estimate()
        is_current = protocol.is_current
        is_suitable, is_active = is_current, protocol.mixer is not None and not protocol.models.is_outdated
        if is_active and not (is_current or request.needs_current):
            is_suitable = request.accepts_stale or protocol.adoption.has_newest_estimate(
                protocol.settings.departure_timeout_s
            )
        protocol.adoption.handle_request(
            connection, is_suitable=is_suitable, is_current=is_current, is_active=is_active
        )

    def _handle_estimate_reply(self, connection: Connection, reply: messages.EstimateReply) -> None:
        was_joining = self._protocol.state.is_joining
        self._protocol.adoption.handle_reply(connection, reply)
        if was_joining and not self._protocol.state.is_joining:
            self._protocol.distances.record_adoption(connection)
        self._protocol.rebaser.handle_estimate_reply(connection, reply)

    def _handle_distance_report(self, connection: Connection, report: messages.DistanceReport) -> None:
        self._protocol.distances.handle_report(connection, report)
        self._protocol.stop_mixer_for_rebase()

    def _handle_rebase_request(self, connection: Connection, _: messages.RebaseRequest) -> None:
        protocol = self._protocol
        reply = messages.RebaseReply(protocol.adoption.copy_estimate(), protocol.distances.build_report())
        protocol.connections.send(connection, reply)

    def _handle_addresses(self, connection: Connection, addresses: messages.Addresses) -> None:
        protocol = self._protocol
        record_addresses(connection, addresses)
        protocol.forks.observe_address(connection.contact)
        protocol.membership.add_partner(connection)

    def _handle_introduction(self, via: Connection, introduction: messages.Introduction) -> None:
        protocol = self._protocol
        protocol.connections.incompatible.observe_contact(introduction.contact)
        protocol.traversal.handle_introduction(
            via, introduction, protocol.state.ledger.peer_id, protocol.reachability.is_public
        )

    def _handle_export_request(self, connection: Connection, _: messages.ExportRequest) -> None:
        protocol = self._protocol
        protocol.connections.record_message(connection)
        protocol.refresh_estimate()
        refusal = None if protocol.is_current else describe_health(build_status(protocol)).estimate
        protocol.adoption.handle_export_request(connection, refusal)

    def _handle_audit_message(
        self, connection: Connection, message: messages.AuditRequest | messages.AuditReply
    ) -> None:
        route_audit_message(
            self._protocol.connections, connection, message, lambda: build_ledger_report(self._protocol)
        )
