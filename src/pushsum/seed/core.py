"""The protocol of a dedicated seed: an overlay and signed documents, with no engine. See `peer/core_protocol.py`."""

import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

import numpy as np

from pushsum.base.contacts import Contact, ContactReport, SavedContacts, format_peer_id
from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.documents import DocumentKind, SignedDocument
from pushsum.base.phases import Throttle
from pushsum.base.saved_clock import SavedClock
from pushsum.core.audit import JOIN_REPORT_SERIALIZER, JoinReport
from pushsum.errors import ProtocolError
from pushsum.fleet.document_gossip import DocumentGossip
from pushsum.fleet.signed_settings import SignedSettings, decode_settings
from pushsum.overlay.audit_routing import route_audit_message
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection
from pushsum.overlay.effects import Effects
from pushsum.overlay.overlay import MessageHandlers, Overlay, OverlayConfig
from pushsum.seed.directory import Directory
from pushsum.tensors.schema import TensorSchema
from pushsum.wire import messages
from pushsum.wire.messages.connection import Stage
from pushsum.wire.messages.metrics import MetricsRequest
from pushsum.wire.validation import check_message
from pushsum.wire.versions import IncompatibleProtocolError

# The smallest schema, which sizes the driver's buffers. No peer compares it with its own.
_EMPTY_SCHEMA = TensorSchema.from_tensors({"unused": np.zeros(1)})


@dataclass(frozen=True, slots=True)
class _LocalSeed:
    """A `LocalPeer` that has a new id in each run, and no contacts."""

    swarm_id: str
    peer_id: int
    incarnation: int = 0
    schema: TensorSchema = field(default_factory=lambda: _EMPTY_SCHEMA)
    generation_number: int = 0
    stage: Stage = Stage.NEW
    member_count: int = 0
    saved_contacts: SavedContacts = field(default_factory=SavedContacts)

    def save_contacts(self, contacts: SavedContacts) -> None:
        pass

    def has_peer_left(self, peer_id: int) -> bool:
        return False

    def get_last_address(self, peer_id: int) -> str | None:
        return None

    def list_partners(self) -> list[Contact]:
        return []


class SeedCore:
    """`config.seeds` are other dedicated seeds.

    A seed's only record is the swarm's `stage`. Without it, new peers could found a second swarm, or train from another
    model, while all members are offline.
    """

    state = None
    schema = _EMPTY_SCHEMA
    phase = "active"

    def __init__(
        self,
        swarm_id: str,
        settings: SignedSettings,
        config: OverlayConfig,
        *,
        stage: Stage,
        rng: random.Random,
        now: float,
    ) -> None:
        self.settings = settings.swarm
        self.counters: Counter[str] = Counter()
        self._clock = clock = Clock(SavedClock(), settings.swarm, now, wall_time=0.0)
        self._effects: Effects[Stage] = Effects()
        self._local = _LocalSeed(swarm_id, rng.getrandbits(63))
        own_config = replace(config, is_seed=True)
        self.overlay = Overlay(self._local, own_config, settings.version, clock, self._effects, self.counters, rng)
        self._connections = self.overlay.connections
        self._documents = DocumentGossip(self._connections)
        self._directory = Directory(self.overlay.context, self.overlay.membership.seeds, stage)
        self._saved_stage = stage
        self._round_at = now + clock.period_s
        client_handlers: MessageHandlers = {
            messages.DocumentInventory: self._documents.handle_inventory,
            messages.DocumentDelivery: self._documents.handle_delivery,
            messages.AuditRequest: self._handle_audit_message,
            messages.AuditReply: self._handle_audit_message,
        }
        self._unidentified_handlers: MessageHandlers = {
            **client_handlers,
            messages.PeerHello: self._handle_hello,
            messages.BudgetQuery: self.overlay.handle_budget_query,
            messages.ExportRequest: self._relay_client,
            MetricsRequest: self._relay_client,
        }
        self._handlers: MessageHandlers = {
            **self.overlay.build_handlers(),
            **client_handlers,
            messages.ReferralRequest: self._directory.handle_request,
            messages.Referrals: self._directory.handle_referrals,
            messages.PeerDeparture: lambda connection, _: self._connections.close(connection),
        }
        self._directory.dial_other_seeds()

    @property
    def round_slack_s(self) -> float:
        return self._clock.round_slack_s

    def get_deadline(self) -> float:
        return self._clock.deadline

    def get_round_deadline(self) -> float:
        return self._round_at

    def start_round(self, now: float) -> None:
        self.overlay.set_time(now)
        self._round_at = now + self._clock.period_s
        self._connections.start_round()
        self._documents.start_round()
        self._directory.start_round()

    def advance_if_changed(self, now: float) -> None:
        self.advance(now)

    def advance(self, now: float) -> None:
        self.overlay.set_time(now)
        self._clock.clear_timer()
        self.overlay.advance(avoids_relaying=False)
        if self._directory.stage > self._saved_stage:
            self._saved_stage = self._directory.stage
            self._effects.records.append(self._saved_stage)

    def take_effects(self) -> Effects[Stage]:
        return self._effects.take()

    def handle_connected(
        self,
        connection_id: int,
        remote_host: str,
        now: float,
        remote_port: int = 0,
        local_address: str | None = None,
        remote_name: str = "",
        remote_limits: DeviceLimits = NO_LIMITS,
    ) -> None:
        self.overlay.set_time(now)
        if connection := self.overlay.handle_connected(
            connection_id, remote_host, remote_port, local_address, remote_name, remote_limits
        ):
            self._documents.handle_connected(connection)

    def handle_message(self, connection_id: int, message: messages.Message, now: float) -> None:
        """Handle `message`, or ignore it if it is for members only. A malformed one closes its connection."""
        self.overlay.set_time(now)
        if (connection := self._connections.get(connection_id)) is None:
            return
        self._connections.record_message(connection, resets_idle_time=not isinstance(message, messages.Ping))
        handlers = self._unidentified_handlers if connection.remote is None else self._handlers
        try:
            if (handler := handlers.get(type(message))) is not None:
                check_message(message, stripe_count=0)
                handler(connection, message)
        except ProtocolError as error:
            self._connections.refuse(connection, error)

    def handle_progress(self, connection_id: int, now: float) -> None:
        self.overlay.set_time(now)
        self.overlay.handle_progress(connection_id)

    def handle_disconnected(
        self, connection_id: int, now: float, refusal: str | None = None, failure: str | None = None
    ) -> None:
        self.overlay.set_time(now)
        self.overlay.handle_disconnected(connection_id, refusal, failure)

    def handle_version_refusal(self, connection_id: int, error: IncompatibleProtocolError, now: float) -> None:
        self.overlay.set_time(now)
        self.overlay.handle_version_refusal(connection_id, error)

    def take_unverified_documents(self) -> list[tuple[int, messages.DocumentDelivery]]:
        return self._documents.take_unverified()

    def apply_documents(self, documents: Iterable[SignedDocument], now: float) -> bool:
        self.overlay.set_time(now)
        new_documents = self._documents.record_installed(documents)
        for document in new_documents:
            if document.kind is DocumentKind.SETTINGS:
                self.settings = decode_settings(document).swarm
                self.overlay.handshake.set_settings_version(document.number)
                self._clock.apply_settings(self.settings)
        return bool(new_documents)

    def apply_throttle(self, throttle: Throttle, now: float) -> None:
        """A seed has no budget."""

    def record_bytes_sent(self, byte_count: int) -> None:
        """A seed is no part of the fleet metrics."""

    def _handle_hello(self, connection: Connection, hello: messages.PeerHello) -> None:
        self.overlay.handle_hello(connection, hello)
        if hello.is_seed and self._connections.get_by_peer_id(hello.peer_id) is connection:
            self._directory.request_referrals(connection)

    def _relay_client(self, connection: Connection, _: messages.Message) -> None:
        """Give a client that needs a member's answer a tunnel to one, or else the peers that it can dial."""
        is_unbudgeted = connection.needs_unbudgeted_peer
        if members := self._directory.sample_clients(1, is_unbudgeted=is_unbudgeted):
            self.overlay.traversal.introducer.introduce_client(connection, members[0])
        else:
            self._connections.send(
                connection, messages.Referrals(self._directory.list_hosts() if is_unbudgeted else ())
            )

    def _handle_audit_message(
        self, connection: Connection, message: messages.AuditRequest | messages.AuditReply
    ) -> None:
        if isinstance(message, messages.AuditRequest) and message.should_list_devices and connection.remote is None:
            self._relay_client(connection, message)
            return
        route_audit_message(
            self._connections, connection, message, lambda _: JOIN_REPORT_SERIALIZER.encode(self._build_report())
        )

    def _build_report(self) -> JoinReport:
        contacts = tuple(
            ContactReport(format_peer_id(each.contact.peer_id), each.contact.address, 0.0, is_connected=True)
            for each in self._connections.list_all()
        )
        peer_id = format_peer_id(self._local.peer_id)
        return JoinReport(peer_id, self.overlay.address, contacts, peer_id, 0, {}, has_left=False, is_seed=True)
