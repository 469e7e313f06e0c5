"""Validates each received message, and passes it to its handler."""

from dataclasses import replace
from typing import get_args

from pushsum.base.arrays import Buffer
from pushsum.core.audit import JOIN_REPORT_SERIALIZER, omit_known_joins
from pushsum.core.estimate_copies import EstimateCopies
from pushsum.core.life_cycle import RunState
from pushsum.core.node import ShareNode
from pushsum.core.status import build_running_report, build_status, list_devices
from pushsum.errors import ProtocolError
from pushsum.health import describe_health
from pushsum.overlay.audit_routing import route_audit_message
from pushsum.overlay.connections import Connection
from pushsum.overlay.handshake import is_unrestricted
from pushsum.overlay.overlay import MessageHandlers
from pushsum.wire import messages
from pushsum.wire.messages.metrics import MetricsMessage, MetricsNotice, MetricsReply, MetricsRequest
from pushsum.wire.messages.shares import ShareMessage
from pushsum.wire.messages.upgrade import NoticeDigest, NoticeList, UpgradeMessage
from pushsum.wire.validation import check_message

_DOCUMENT_TYPES = (messages.DocumentInventory, messages.DocumentDelivery)
# These do not keep a connection from being closed as idle.
_BACKGROUND_TYPES = (
    messages.Ping,
    messages.UnknownMessage,
    NoticeDigest,
    NoticeList,
    *get_args(MetricsMessage),
    *_DOCUMENT_TYPES,
)
# These are valid on any connection, including that of a client, which sends no Hello.
_CLIENT_TYPES = (
    messages.AuditRequest,
    messages.AuditReply,
    messages.BudgetNotice,
    messages.BudgetQuery,
    messages.ExportRequest,
    MetricsRequest,
    messages.Progress,
    messages.UnknownMessage,
    *_DOCUMENT_TYPES,
)


class Dispatcher:
    def __init__(self, node: ShareNode, copies: EstimateCopies) -> None:
        self._node = node
        self._copies = copies
        self._overlay = node.overlay
        self._handlers: MessageHandlers = {
            **node.overlay.build_handlers(),
            **dict.fromkeys(get_args(UpgradeMessage), self._handle_upgrade_message),
            messages.Addresses: self._handle_addresses,
            messages.PeerDeparture: self._handle_departure,
            messages.PeerIdConflict: lambda _, message: node.engine.record_id_conflict(message.incarnation),
            messages.DocumentInventory: node.documents.handle_inventory,
            messages.DocumentDelivery: node.documents.handle_delivery,
            messages.PieceInventory: node.models.handle_inventory,
            messages.PieceCall: node.models.handle_call,
            messages.EstimateRequest: copies.handle_request,
            messages.EstimateReply: copies.handle_reply,
            MetricsNotice: lambda *arguments: node.engine.metrics.notices.handle_notice(*arguments),
            MetricsRequest: node.metrics.handle_request,
            MetricsReply: node.metrics.history.handle_reply,
            messages.ExportRequest: self._handle_export_request,
            messages.AuditRequest: self._handle_audit_message,
            messages.AuditReply: self._handle_audit_message,
            messages.UnknownMessage: lambda *_: node.counters.update(["unknown_messages"]),
        }

    def handle_message(self, connection: Connection, message: messages.Message) -> bool:
        """Validate and handle `message`, and return whether `Engine.advance_transfers` is all that must follow.

        If it is malformed, close `connection`.
        """
        connections = self._overlay.connections
        self._overlay.handle_events()
        connections.record_message(connection, resets_idle_time=not isinstance(message, _BACKGROUND_TYPES))
        is_client_message = isinstance(message, _CLIENT_TYPES)
        if not (connection.can_mix or is_client_message or is_unrestricted(message)):
            return False
        try:
            check_message(message, len(self._node.state.replica.stripes))
            if connection.remote is None and not is_client_message:
                self._handle_unidentified(connection, message)
            elif isinstance(message, ShareMessage):
                return self._node.engine.handle_message(connection, message)
            elif (handler := self._handlers.get(type(message))) is not None:
                handler(connection, message)
                return isinstance(message, messages.Progress)
            else:
                raise ProtocolError(f"{type(message).__name__} is not valid after the Hello")
        except ProtocolError as error:
            connections.refuse(connection, error)
        return False

    def _handle_unidentified(self, connection: Connection, message: messages.Message) -> None:
        """Handle `message` on a `connection` that has no accepted Hello."""
        if isinstance(message, messages.PeerHello):
            self._handle_hello(connection, message)
        elif isinstance(message, messages.ModelDescription):
            self._overlay.handshake.refuse_model(connection, message)
        elif not isinstance(message, messages.Addresses):
            raise ProtocolError(f"expected a Hello, got {type(message).__name__}")

    def _handle_hello(self, connection: Connection, hello: messages.PeerHello) -> None:
        if self._overlay.handle_hello(connection, hello):
            self._node.peers.record_contact(connection.contact)
            if connection.can_mix:
                self._node.engine.handle_connected(connection)

    def _handle_upgrade_message(self, connection: Connection, message: UpgradeMessage) -> None:
        self._node.upgrade.handle_message(connection, message, is_active=self._node.run_state is RunState.ACTIVE)

    def _handle_addresses(self, connection: Connection, addresses: messages.Addresses) -> None:
        self._overlay.handle_addresses(connection, addresses)
        self._node.peers.record_contact(connection.contact)

    def _handle_departure(self, connection: Connection, departure: messages.PeerDeparture) -> None:
        self._node.peers.record_departure(connection.contact, has_left=departure.has_left)
        if departure.has_left:
            self._overlay.membership.remove_leaver(connection.contact)
        self._overlay.connections.close(connection, "it has left" if departure.has_left else "it has suspended")

    def _handle_export_request(self, connection: Connection, _: messages.ExportRequest) -> None:
        refusal = None if self._node.is_current else describe_health(build_status(self._node)).estimate
        self._copies.handle_export_request(connection, refusal)

    def _handle_audit_message(
        self, connection: Connection, message: messages.AuditRequest | messages.AuditReply
    ) -> None:
        route_audit_message(self._overlay.connections, connection, message, self._encode_report)

    def _encode_report(self, request: messages.AuditRequest) -> list[Buffer]:
        report = omit_known_joins(build_running_report(self._node), request.known_digests)
        if request.should_list_devices:
            report = replace(report, joins={}, devices=list_devices(self._node) if self._may_list_devices() else ())
        return JOIN_REPORT_SERIALIZER.encode(report)

    def _may_list_devices(self) -> bool:
        """Return whether no running member is known to have more joins. A host is not current while phones sleep."""
        node = self._node
        if node.is_current:
            return not node.engine.lacks_joins
        has_member = len(node.overlay.connections) > 0
        is_host = node.overlay.address is not None and len(node.state.replica.joins) > 1
        return is_host and not has_member and node.pending_generation_number is None
