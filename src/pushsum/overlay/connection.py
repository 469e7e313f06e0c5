"""What the core knows about one connection. Its bytes are the driver's concern."""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.hosts import join_address
from pushsum.base.limits import BoundedDict, TokenBucket
from pushsum.wire.messages import Addresses
from pushsum.wire.versions import REQUIRED_FEATURES

# An owner has the offers of all authors from a few neighbors.
_MAX_NAMED_COUNT = 8192


@dataclass(eq=False, slots=True)
class Connection:
    connection_id: int
    dialed_address: str | None
    opened_at: float
    used_at: float
    heard_at: float
    # Silence counts from here. It leaves out the time that nothing was awaited, or that this peer itself stood still.
    silent_since: float
    # Whether this end sends the first Hello.
    is_outbound: bool = False
    is_probe: bool = False
    is_relayed: bool = False
    is_from_punch_port: bool = False
    # Set for a dial whose TCP connection is established, and for the accepting end.
    has_reached_host: bool = False
    remote_host: str | None = None
    # The device name and the limits in the certificate of the other end.
    remote_name: str = ""
    remote_limits: DeviceLimits = NO_LIMITS
    # This end's socket, if it is the punch port.
    local_address: str | None = None
    # Where the other end's punch port has been observed, by this peer or by the one that introduced it.
    punch_addresses: tuple[str, ...] = ()
    # For a punch or a tunnel, the public address at which the introducer knows the other end.
    introduced_address: str | None = None
    addresses: Addresses = field(default_factory=Addresses)
    load: int = 0
    relay_count: int = 0
    # Whether either end has chosen the other as a partner. Written by `Neighbors`.
    is_linked: bool = False
    dial_back_bucket: TokenBucket = field(default_factory=TokenBucket)
    # The peers that the other end has named last, with the time. It is connected to them, or nearer to them.
    named_at: BoundedDict[int, float] = field(default_factory=lambda: BoundedDict(_MAX_NAMED_COUNT))
    # Set by the other end's Hello.
    remote: Contact | None = None
    is_seed: bool = False
    generation_number: int = 0
    # Whether the other end has sent a `BudgetNotice`, and whether it has sent a `BudgetQuery`.
    has_budget: bool = False
    needs_unbudgeted_peer: bool = False
    # What both ends have. An incompatible connection is closed instead.
    features: int = REQUIRED_FEATURES
    is_incompatible: bool = False
    # False if the other end has another generation or round period; see `handshake.is_unrestricted`.
    can_mix: bool = True
    # Whether the two ends have different generations with one number.
    has_generation_conflict: bool = False
    # Request key -> when it was sent.
    requests: dict[Hashable, float] = field(default_factory=dict)
    # Whether the other end has answered a request or a ping, and so was running after its Hello.
    has_answered: bool = False
    ping_number: int = 0
    ping_sent_at: float | None = None
    # When a large message last made progress, in either direction.
    progressed_at: float = -math.inf
    progress_bucket: TokenBucket = field(default_factory=TokenBucket)

    @property
    def contact(self) -> Contact:
        if self.remote is None:
            raise RuntimeError(f"connection {self.connection_id} has not received a Hello")
        return self.remote

    @property
    def remote_key(self) -> str | int | None:
        """Identifies the other end across connections: by its address, which a dial knows too, or else by its id."""
        return self.dialed_address if self.remote is None else self.remote.address or self.remote.peer_id

    @property
    def is_full(self) -> bool:
        """Whether the other end should relay only if nobody else can."""
        return not self.is_seed and self.load >= tuning.FULL_LOAD

    @property
    def is_crowded(self) -> bool:
        """Whether the other end is a member with so many connections that it should get no optional messages."""
        return not self.is_seed and self.load % tuning.FULL_LOAD > tuning.CROWDED_CONNECTION_COUNT

    @property
    def is_waiting(self) -> bool:
        """Whether the other end owes a reply or its Hello."""
        return bool(self.requests) or self.ping_sent_at is not None or self.remote is None

    def record_handshake(self, remote_host: str, remote_port: int, local_address: str | None, remote_name: str) -> None:
        """Record the two ends of the socket, once its TLS handshake has finished."""
        self.remote_host, self.remote_name = remote_host, remote_name
        self.has_reached_host = self.connection_id < 0 or self.dialed_address is not None
        self.local_address = local_address if self.is_from_punch_port else None
        if self.connection_id < 0:
            self.punch_addresses = (join_address(remote_host, remote_port),)

    def record_dial_progress(self) -> None:
        """Record that the TCP connection is established, if this is a dial."""
        self.has_reached_host |= self.dialed_address is not None
