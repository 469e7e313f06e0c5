"""The Hello that each side of a connection starts with, and the reasons for which connections were refused."""

import json
import logging
from collections import Counter, deque
from collections.abc import Mapping

import xxhash

from pushsum.base.contacts import Contact
from pushsum.base.hosts import is_wildcard, join_address, split_address
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connection import Connection
from pushsum.overlay.local_peer import LocalPeer
from pushsum.tensors.schema import format_names
from pushsum.wire import messages
from pushsum.wire.messages import Addresses, ModelDescription, PeerHello
from pushsum.wire.messages.metrics import MetricsMessage
from pushsum.wire.versions import REQUIRED_FEATURES, SUPPORTED_FEATURES, IncompatibleProtocolError, negotiate_features

# A refusal that is among this many recent ones is not logged again.
_LOGGED_REFUSAL_COUNT = 64
# These depend on neither the model nor the swarm time.
_UNRESTRICTED_MESSAGES = (
    messages.Ping
    | messages.Progress
    | messages.Shuffle
    | messages.PeerDeparture
    | messages.PeerIdConflict
    | messages.Addresses
    | messages.DialBackRequest
    | messages.Keepalive
    | messages.KeepaliveReply
    | messages.RouteRequest
    | messages.RouteReply
    | messages.IntroductionRequest
    | messages.Introduction
    | messages.Referrals
    | messages.DocumentInventory
    | messages.DocumentDelivery
    | messages.PieceInventory
    | messages.PieceCall
    | MetricsMessage
)
_logger = logging.getLogger(__name__)


class Handshake:
    def __init__(
        self,
        local: LocalPeer,
        clock: Clock,
        counters: Counter[str],
        constants: Mapping[str, str] | None,
        settings_version: int,
        is_seed: bool,
        has_budget: bool = False,
    ) -> None:
        self.has_budget = has_budget
        self._is_seed = is_seed
        self.settings_version = settings_version
        self._local = local
        self._clock = clock
        self._counters = counters
        self._constants = dict(constants or {})
        self._constants_fingerprint = None
        if constants is not None:
            self._constants_fingerprint = xxhash.xxh3_128_hexdigest(json.dumps(sorted(constants.items())).encode())
        self._logged_refusals: deque[str] = deque(maxlen=_LOGGED_REFUSAL_COUNT)
        self.last_refusal: str | None = None
        # How the model of the last peer that this one dialed and refused differs.
        self.model_mismatch: str | None = None

    def set_settings_version(self, version: int) -> None:
        self.settings_version = version

    def build_hello(self, connection: Connection, addresses: Addresses, load: int) -> PeerHello:
        local = self._local
        return PeerHello(
            local.swarm_id,
            local.schema.fingerprint,
            self._constants_fingerprint,
            local.peer_id,
            local.incarnation,
            addresses,
            connection.punch_addresses[0] if connection.connection_id < 0 and connection.punch_addresses else None,
            connection.is_probe,
            load,
            self._clock.swarm_time,
            local.generation_number,
            self._clock.period_s,
            self.settings_version,
            SUPPORTED_FEATURES,
            REQUIRED_FEATURES,
            self._is_seed,
        )

    def record_compatibility(self, connection: Connection, hello: PeerHello) -> None:
        """Record in `connection` the generation that `hello` names, and whether the two ends can mix."""
        connection.generation_number = hello.generation_number
        connection.can_mix = self._can_mix(connection, hello) and not connection.has_generation_conflict

    def _can_mix(self, connection: Connection, hello: PeerHello) -> bool:
        """Swarm times in different round periods are not comparable, but nothing would reconcile unsigned settings."""
        if self._is_seed or hello.is_seed:
            return False
        settings_version = self.settings_version
        has_same_period = (
            hello.round_period_s == self._clock.period_s or hello.settings_version == settings_version == 0
        )
        if not has_same_period and hello.settings_version == settings_version:
            reason = f"its settings version {settings_version} has another round_period_s, {hello.round_period_s:g}"
            self.record_refusal(connection, f"{reason}; sign a higher version with `pushsum configure --number`")
        return has_same_period and hello.generation_number == self._local.generation_number

    def has_compatible_model(self, hello: PeerHello) -> bool:
        """Raise ProtocolError if the sender belongs to another swarm. Another generation may have any schema."""
        if hello.swarm_id != self._local.swarm_id:
            raise ProtocolError(f"the peer belongs to swarm {hello.swarm_id!r:.80}, not {self._local.swarm_id!r}")
        if self._is_seed or hello.is_seed:
            return True
        if hello.schema_fingerprint != self._local.schema.fingerprint:
            return hello.generation_number != self._local.generation_number
        fingerprints = {hello.constants_fingerprint, self._constants_fingerprint} - {None}
        return len(fingerprints) < 2

    def describe_model(self) -> ModelDescription:
        return ModelDescription(self._local.schema, self._constants)

    def refuse_model(self, connection: Connection, other: ModelDescription) -> None:
        """Raise a ProtocolError that names the tensors that differ."""
        if difference := self._local.schema.describe_difference(other.schema):
            reason = f"the peer's model has another schema: {difference}"
        else:
            names = {name for name, _ in self._constants.items() ^ other.constants.items()}
            reason = f"the peer's frozen tensors {format_names(names)} have other values, and are not averaged"
        if connection.dialed_address is not None:
            self.model_mismatch = f"{connection.dialed_address}: {reason:.2000}"
        raise ProtocolError(f"{reason:.2000}")

    def record_refusal(self, connection: Connection | None, reason: str | ProtocolError) -> None:
        """Count and log `reason`. An incompatible protocol is logged for one host only, since thousands may have it."""
        remote = connection and (connection.dialed_address or connection.remote_host)
        refusal = f"{remote or 'a peer that dialed'}: {reason}"
        self._counters["connections_refused"] += 1
        is_incompatible = isinstance(reason, IncompatibleProtocolError)
        self._counters["connections_incompatible"] += is_incompatible
        if (log_key := str(reason) if is_incompatible else refusal) not in self._logged_refusals:
            self._logged_refusals.append(log_key)
            _logger.warning("Refused the connection with %s", refusal)
        self.last_refusal = refusal


def is_unrestricted(message: messages.Message) -> bool:
    """Return whether `message` is valid between peers that cannot mix.

    They still find, introduce and check each other, so that the one that is behind can catch up.
    """
    return isinstance(message, _UNRESTRICTED_MESSAGES)


def record_hello(connection: Connection, hello: PeerHello) -> Contact:
    """Record `hello` in `connection` and return its sender. A missing feature raises IncompatibleProtocolError."""
    connection.addresses, connection.load, connection.is_seed = hello.addresses, hello.load, hello.is_seed
    connection.features = negotiate_features(hello.features, hello.required_features)
    return _identify_sender(connection, hello.peer_id, hello.incarnation)


def record_addresses(connection: Connection, addresses: Addresses) -> None:
    """Record the new `addresses` of the other end of `connection`, which may change its contact."""
    connection.addresses = addresses
    connection.remote = _identify_sender(connection, connection.contact.peer_id, connection.contact.incarnation)


def _identify_sender(connection: Connection, peer_id: int, incarnation: int) -> Contact:
    """Return the other end, at the address that was dialed or else the one that it advertises."""
    address, host = connection.dialed_address or connection.addresses.public, connection.remote_host
    if address is not None and connection.dialed_address is None and is_wildcard(address):
        host = split_address(connection.punch_addresses[0])[0] if connection.punch_addresses else host
        address = connection.introduced_address or (join_address(host, split_address(address)[1]) if host else None)
    return Contact(peer_id, incarnation, address, None if address else connection.addresses.rendezvous)
