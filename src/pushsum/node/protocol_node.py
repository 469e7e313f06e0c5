"""Wires the protocol's components together, and routes messages, timers and rounds to them.

Handlers only record what has arrived. `advance` then lets every component do whatever has become possible, so that no
step depends on catching one particular event.
"""

import random
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any, get_args

from pushsum.base import tuning
from pushsum.codec.masking import generate_inbox_key
from pushsum.errors import ProtocolError
from pushsum.fleet.metrics import MetricsAggregator
from pushsum.fleet.model_exchange import ModelExchange
from pushsum.ledger import records
from pushsum.ledger.lineage import Lineage
from pushsum.ledger.state import PeerState
from pushsum.mixing.interface import Mixer
from pushsum.mixing.member.step_scale import StepScaler
from pushsum.mixing.mixer import GroupMixer
from pushsum.mixing.pairwise import PairwiseMixer
from pushsum.node.adoption import Adoption
from pushsum.node.handover import Handover
from pushsum.node.share_dispatch import ShareDispatcher
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import AddressFailed, Connection, Connections, RequestsLost, RouteRequested
from pushsum.overlay.effects import Archive, Effects
from pushsum.overlay.handshake import Handshake, record_addresses, record_hello, restrict_message
from pushsum.overlay.membership import Membership
from pushsum.overlay.reachability import Reachability
from pushsum.overlay.traversal import Traversal
from pushsum.overlay.writer import StateWriter
from pushsum.settings import SwarmSettings
from pushsum.transfer.fork_detector import ForkDetector
from pushsum.transfer.join_replication import JoinReplication
from pushsum.transfer.transfers import Transfers
from pushsum.wire import messages
from pushsum.wire.configuration import Connectivity
from pushsum.wire.metrics_messages import MetricsMessage, MetricsRequest
from pushsum.wire.validation import check_message

# Records expire by whole incarnations, so a peer that never restarts starts a new one after this many partners.
MAX_CHANNEL_COUNT = 20_000
_EXPIRY_PERIOD_S = 86400.0
# These do not keep a connection from being closed as idle.
_BACKGROUND_TYPES = (messages.Ping, messages.UnknownMessage, *get_args(MetricsMessage))
_Handlers = dict[type, Callable[[Connection, Any], object]]


class ProtocolNode:
    def __init__(
        self,
        state: PeerState,
        settings: SwarmSettings,
        settings_version: int,
        archive: Archive,
        address: str | None,
        alternate_address: str | None,
        seeds: Sequence[str],
        constants: Mapping[str, str] | None,
        rng: random.Random,
        clock: Clock,
        wall_time: float,
        get_bytes_sent: Callable[[], int],
        steps: StepScaler,
    ) -> None:
        self._state = state
        self.settings = settings
        self.settings_version = settings_version
        self._rng = rng
        self.clock = clock
        self.steps = steps
        self.effects = Effects()
        self.counters: Counter[str] = Counter()
        self.writer = writer = StateWriter(state, archive, self.effects, rng)
        self._start_incarnation(int(wall_time))
        self._expire_at = clock.now
        self.handshake = Handshake(state, clock, self.counters, constants, settings_version)
        self.connections = connections = Connections(clock, self.effects, self.counters, self.handshake)
        other_seeds = [seed for seed in seeds if seed != address]
        self.membership = membership = Membership(writer, clock, connections, rng, other_seeds)
        self.reachability = Reachability(clock, connections, membership, address, alternate_address)
        self.traversal = Traversal(state, clock, connections, self.counters, rng)
        self.forks = forks = ForkDetector(writer, clock, connections, membership, rng)
        self.joins = JoinReplication(writer, connections, membership)
        self.transfers = transfers = Transfers(
            writer, clock, connections, self.counters, rng, settings.departure_timeout_s
        )
        self._shares = ShareDispatcher(writer, connections, membership, transfers, forks, self.joins)
        self.adoption = Adoption(writer, clock, connections, membership, rng)
        self.models = ModelExchange(writer, clock, connections, membership, self.counters, rng, self._handle_switch)
        self.metrics = MetricsAggregator(
            clock,
            connections,
            membership,
            self.counters,
            rng,
            settings.metrics_window_s,
            lambda: self.is_current,
            get_bytes_sent,
        )
        self.handover = Handover(
            writer,
            clock,
            connections,
            membership,
            transfers,
            rng,
            self.renew_incarnation,
            self.stop_mixing,
            self.metrics.hand_over,
        )
        # None while the peer is joining or fenced.
        self.mixer: Mixer | None = None
        self._handlers: _Handlers = {
            messages.Ping: connections.requests.handle_ping,
            messages.Progress: lambda connection, _: connections.record_progress(connection, is_inbound=False),
            messages.ForkCheckReply: self._handle_fork_reply,
            messages.Activation: lambda connection, _: transfers.resume_with(connection),
            messages.DepartureNotice: self._handle_departure_notice,
            messages.Shuffle: self._handle_shuffle,
            messages.JoinRecord: self.joins.handle_record,
            messages.Delivery: self._handle_delivery,
            messages.ForwardedDelivery: self._handle_forwarded,
            messages.Acknowledgment: self._handle_acknowledgment,
            messages.LocateRequest: transfers.receiver.handle_locate_request,
            messages.LocateReply: transfers.handle_locate_reply,
            messages.EstimateRequest: self._handle_estimate_request,
            messages.EstimateReply: self.adoption.handle_reply,
            messages.Addresses: self._handle_addresses,
            messages.DialBackRequest: self.reachability.handle_dial_back_request,
            messages.Keepalive: connections.handle_keepalive,
            messages.KeepaliveReply: connections.handle_keepalive,
            messages.RouteRequest: self.traversal.handle_route_request,
            messages.RouteReply: self.traversal.handle_route_reply,
            messages.IntroductionRequest: self.traversal.handle_introduction_request,
            messages.Introduction: self._handle_introduction,
            messages.PieceInventory: self.models.handle_inventory,
            messages.PieceRequest: self.models.handle_request,
            messages.PieceReply: self.models.handle_reply,
            **dict.fromkeys(get_args(MetricsMessage), self.metrics.handle_message),
        }
        forks.announce_restart()
        if state.is_joining or len(state.ledger.chain) > 1:
            membership.sample(tuning.SAMPLE_COUNT)

    @property
    def is_current(self) -> bool:
        if self.mixer is not None:
            self.mixer.publish_if_alone()
        return self.mixer is not None and self.mixer.is_current and not self.models.is_outdated

    @property
    def is_reachable(self) -> bool:
        """Whether most peers can get a direct connection to this one."""
        return self.reachability.is_public or (self.traversal.has_punched and not self.reachability.is_symmetric)

    @property
    def _connectivity(self) -> Connectivity:
        if self.reachability.is_public:
            return Connectivity.PUBLIC
        return Connectivity.PUNCHING if self.traversal.has_punched else Connectivity.DEPENDENT

    def handle_message(self, connection: Connection, message: messages.Message) -> None:
        self._handle_overlay_events()
        self.connections.record_message(connection, resets_idle_time=not isinstance(message, _BACKGROUND_TYPES))
        if isinstance(message, messages.UnknownMessage):
            self.counters["unknown_messages"] += 1
            return
        if not connection.can_mix:
            if (restricted := restrict_message(message)) is None:
                return
            message = restricted
        try:
            check_message(message, self._state.stripe_count)
            if connection.remote is not None:
                self._dispatch(connection, message)
            elif connection.lineage is not None and not isinstance(message, messages.Addresses):
                self._refuse_old_copy(connection, message)
            elif isinstance(message, messages.Hello):
                self._handle_hello(connection, message)
            elif isinstance(message, messages.ModelDescription):
                self.handshake.refuse_model(connection, message)
            elif isinstance(message, MetricsRequest | messages.Progress):
                self._dispatch(connection, message)
            elif not isinstance(message, messages.Addresses):
                raise ProtocolError(f"expected a Hello, got {type(message).__name__}")
        except ProtocolError as error:
            self.connections.refuse(connection, error)

    def advance(self) -> None:
        self.clock.clear_timer()
        self._handle_overlay_events()
        self.models.switch_if_complete()
        if self.handover.is_finished:
            return
        self.models.advance()
        self.connections.advance(avoids_relaying=self.mixer is not None and self.mixer.avoids_relaying)
        self._handle_overlay_events()
        self.reachability.advance()
        self.traversal.advance()
        self.membership.advance()
        self.adoption.advance(is_outdated=self.models.is_outdated)
        if self.mixer is None and not self._state.is_joining:
            self._activate_if_possible()
        self.joins.advance()
        if self.mixer is not None:
            if not (self.is_reachable or self.reachability.is_symmetric):
                self.traversal.test_punching(self._state.recent_partners[: len(self._state.counted) - 1])
            self.mixer.advance(is_reachable=self.is_reachable, connectivity=self._connectivity)
            self._shares.deliver_outboxes(self.mixer)
            self.mixer.send_reports()
        self.metrics.advance()
        self.handover.advance(self.mixer)
        self._handle_overlay_events()

    def start_round(self) -> None:
        clock = self.clock
        self.writer.write(clock.build_record())
        self.connections.start_round()
        self.forks.start_round()
        for evidence in self.forks.list_local_evidence():
            self._check_evidence(evidence)
        self.adoption.start_round()
        self.models.start_round()
        if self.mixer is None:
            return
        self.mixer.start_round()
        if clock.now >= self._expire_at and self.handover.phase is None:
            self._expire_at = clock.now + _EXPIRY_PERIOD_S
            self.writer.write(records.RecordsExpired(clock.local_time - tuning.RETENTION_S))
        if len(self._state.ledger.committed_counts) > MAX_CHANNEL_COUNT and self.handover.phase is None:
            self.renew_incarnation()
        self.writer.archive.retain_blobs(self._state.list_blob_names())

    def apply_settings(self, settings: SwarmSettings, version: int) -> None:
        previous, self.settings, self.settings_version = self.settings, settings, version
        self.handshake.set_settings_version(version)
        # `save_update` reads the norm limit for each update, so tightening it in an incident interrupts nothing.
        if settings != replace(previous, max_update_norm=settings.max_update_norm):
            self.clock.apply_settings(settings)
            self.metrics.window_s = settings.metrics_window_s
            self.transfers.set_departure_timeout(settings.departure_timeout_s)
            self._restart_mixing()

    def renew_incarnation(self) -> None:
        """Start an incarnation in a running peer, which knows that it has not resumed an old disk."""
        self._start_incarnation(self._state.ledger.head.started_at)
        self.writer.write(records.RestartConfirmed())
        self.forks.fence_peer()
        self.stop_mixing()

    def stop_mixing(self) -> None:
        """Drop the group and all connections. The next `advance` starts over as a group of one."""
        self.connections.close_all()
        self.handover.restart()
        self.mixer = None
        self.clock.schedule(self.clock.now)

    def _handle_switch(self) -> None:
        self.transfers.restart_deliveries()
        self.adoption.discard_values()
        self._restart_mixing()

    def _restart_mixing(self) -> None:
        if not self._state.ledger.inboxes:
            # A leaver has passed the inbox of this incarnation to its successor.
            self.renew_incarnation()
            return
        self.stop_mixing()
        if self.forks.is_fenced:
            self.forks.announce_restart()

    def _start_incarnation(self, started_at: int) -> None:
        state, writer = self._state, self.writer
        # The archive defers the deletion until the log, whose saved state may still name those blobs, is synced.
        writer.archive.retain_blobs(state.list_blob_names())
        blob_name = writer.save_blocks(state.list_blocks()) if state.ledger.chain else None
        inbox_key = generate_inbox_key()
        writer.write(records.Started(self._rng.getrandbits(63), started_at, blob_name, inbox_key), sync=True)
        writer.write(self.clock.build_record())

    def _activate_if_possible(self) -> None:
        has_adopted = self._state.has_adopted and len(self._state.ledger.chain) == 1 and self.forks.is_fenced
        if has_adopted:
            # The Hello on each open connection said that this peer had no weight.
            self.connections.close_all()
        self.forks.advance()
        if self.forks.is_fenced:
            return
        self.mixer = self._create_mixer()
        if has_adopted:
            self.mixer.record_adoption(self.adoption.adopted_mixed_at)

    def _create_mixer(self) -> Mixer:
        services = self.writer, self.clock, self.connections, self.membership, self.transfers
        if self.settings.mixing == "pairs":
            return PairwiseMixer(*services, self.settings, self.counters, self._rng)
        return GroupMixer(*services, self.settings, self.counters, self._rng, self.steps, self.is_reachable)

    def _dispatch(self, connection: Connection, message: messages.Message) -> None:
        if isinstance(message, messages.Timed):
            self.clock.observe(message.swarm_time)
        if isinstance(message, messages.Sequenced):
            self.forks.observe_sequence(connection, message.sequence)
        if (handler := self._handlers.get(type(message))) is not None:
            handler(connection, message)
        elif self.mixer is not None:
            self.mixer.handle_message(connection, message)

    def _handle_addresses(self, connection: Connection, addresses: messages.Addresses) -> None:
        record_addresses(connection, addresses)
        self.forks.observe_address(connection.contact)
        self.membership.add_partner(connection)

    def _handle_introduction(self, via: Connection, introduction: messages.Introduction) -> None:
        self.connections.incompatible.observe_contact(introduction.contact)
        self.traversal.handle_introduction(via, introduction, self._state.ledger.peer_id, self.reachability.is_public)

    def _handle_hello(self, connection: Connection, hello: messages.Hello) -> None:
        if hello.is_probe:
            self.reachability.handle_probe(connection, hello)
            self.connections.close(connection)
            return
        ledger = self._state.ledger
        # The answering Hello goes out first, so that a refused dialer learns the reason too.
        if not connection.is_outbound:
            self.connections.send_hello(connection)
        contact = record_hello(connection, hello)
        if not self.handshake.has_compatible_model(hello):
            self.connections.send(connection, self.handshake.describe_model())
        elif contact.peer_id == ledger.peer_id:
            self.connections.close(connection, "it is this peer, or a copy of it")
            self._handle_overlay_events()
            if contact.incarnation == ledger.head.incarnation and connection.dialed_address is not None:
                self.membership.remove_own_address(connection.dialed_address)
            self._check_evidence(hello.lineage)
        elif not self.forks.handle_hello(connection, hello, contact.address):
            # The connection stays open for one more message, which may be evidence against this peer.
            return
        elif self.connections.register(connection, contact, ledger.peer_id):
            self.handshake.record_compatibility(connection, hello)
            if connection.can_mix:
                self.clock.observe(hello.swarm_time)
            self.traversal.targets.record_connection(connection)
            self.reachability.handle_hello(connection, hello)
            self.membership.add_partner(connection)
            self.transfers.resume_with(connection)

    def _handle_fork_reply(self, connection: Connection, reply: messages.ForkCheckReply) -> None:
        if reply.conflicting_lineage is not None:
            self._check_evidence(reply.conflicting_lineage)
        self.forks.record_reply(connection.contact.peer_id)

    def _check_evidence(self, evidence: Lineage) -> None:
        if self.forks.check_evidence(evidence):
            self.renew_incarnation()

    def _refuse_old_copy(self, connection: Connection, last_message: messages.Message) -> None:
        self.connections.close(connection, "it runs on an old copy of a data directory")
        if isinstance(last_message, messages.ForkCheckReply) and last_message.conflicting_lineage is not None:
            self._check_evidence(last_message.conflicting_lineage)

    def _handle_departure_notice(self, connection: Connection, notice: messages.DepartureNotice) -> None:
        contact = connection.contact
        if self.mixer is not None:
            self.mixer.handle_departure(contact.peer_id)
        if notice.successor is not None and (observation := self._state.ledger.observations.get(contact.peer_id)):
            self.writer.write(records.PeerObserved(replace(observation, has_left=True, successor=notice.successor)))
            self.membership.remove_leaver(contact)
            self.transfers.redirect_to_successor(contact.peer_id, notice.successor)
        self.connections.close(connection, "it has suspended" if notice.successor is None else "it has left")

    def _complete_shuffle(self, shuffle: messages.Shuffle, request: messages.Shuffle | None) -> messages.Shuffle:
        shuffle = replace(shuffle, announcements=self.forks.list_announcements())
        return shuffle if self.mixer is None else self.mixer.complete_shuffle(shuffle, request)

    def _handle_shuffle(self, connection: Connection, shuffle: messages.Shuffle) -> None:
        self.membership.handle_shuffle(connection, shuffle)
        # The reply must not repeat what the other components learn from the request.
        self._handle_overlay_events()
        self.transfers.locate_receivers(connection)
        if self.mixer is not None:
            self.mixer.handle_shuffle(connection, shuffle)
        for announcement in shuffle.announcements:
            self._check_evidence(announcement.lineage)
            self.forks.handle_announcement(connection, announcement)

    def _handle_delivery(self, connection: Connection, delivery: messages.Delivery) -> None:
        self._shares.handle_delivery(connection, delivery, self.mixer)

    def _handle_acknowledgment(self, connection: Connection, acknowledgment: messages.Acknowledgment) -> None:
        self._shares.handle_acknowledgment(connection, acknowledgment, self.mixer)

    def _handle_forwarded(self, connection: Connection, message: messages.ForwardedDelivery) -> None:
        owner = self.connections.get_by_peer_id(message.peer_id)
        if not message.is_complete:
            self.transfers.forwarder.forward(connection, message)
        elif owner is not None and owner.contact.incarnation == message.delivery.channel.sender:
            self._dispatch(owner, message.delivery)

    def _handle_estimate_request(self, connection: Connection, request: messages.EstimateRequest) -> None:
        is_current = self.is_current
        is_suitable = is_current if request.needs_current else self.mixer is not None
        self.adoption.handle_request(connection, is_suitable=is_suitable, is_current=is_current)

    def _handle_overlay_events(self) -> None:
        for event in self.connections.take_events():
            match event:
                case RouteRequested():
                    self.traversal.connect(event.contact)
                case AddressFailed():
                    self.membership.remove_failed(event.address, is_incompatible=event.is_incompatible)
                case RequestsLost():
                    self.counters["exchanges_broken"] += sum(key in self._state.outboxes for key in event.keys)
        for prepared in self.membership.take_shuffles():
            self.connections.send(prepared.connection, self._complete_shuffle(prepared.shuffle, prepared.request))
