"""What the transport reports. Inbound connections have the ids -1, -2, ...; all others have the caller's ids."""

from dataclasses import dataclass

from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.wire.messages import Message
from pushsum.wire.versions import IncompatibleProtocolError


@dataclass(frozen=True, slots=True)
class Connected:
    """The TLS handshake finished. The remote end may still refuse this end's certificate or version."""

    connection_id: int
    # "" and 0 for a tunnel.
    remote_host: str
    remote_port: int
    # "host:port" of this end's socket. For a tunnel, that is its carrier's.
    local_address: str
    # The device name in the remote certificate. "" in the simulator, which has no certificates.
    remote_name: str = ""
    remote_limits: DeviceLimits = NO_LIMITS


@dataclass(frozen=True, slots=True)
class FrameReceived:
    connection_id: int
    frame: memoryview


@dataclass(frozen=True, slots=True)
class MessageReceived:
    """A frame that is already decoded, as the simulated network delivers it."""

    connection_id: int
    message: Message


@dataclass(frozen=True, slots=True)
class FrameProgressed:
    """Part of a frame arrived, and the frame is still incomplete. Or a dial has TCP, and its TLS handshake is slow."""

    connection_id: int


@dataclass(frozen=True, slots=True)
class Disconnected:
    """The connection ended or never opened. It is not reported for a connection that the caller closed."""

    connection_id: int
    # Why either end refused the other. None for an ordinary network failure.
    refusal: str | None
    # Set only if an inbound connection was refused in its handshake, and so was never reported as connected.
    refused_host: str | None = None
    # Why a dial ended before its handshake without a refusal, such as "connection refused", "no such host" or
    # "timeout while connecting". None for every other connection.
    failure: str | None = None


@dataclass(frozen=True, slots=True, kw_only=True)
class VersionRefused(Disconnected):
    """The connection ended because the remote preamble names another protocol version."""

    error: IncompatibleProtocolError
    # None unless this end dialed.
    dialed_address: str | None = None


@dataclass(frozen=True, slots=True)
class RevocationListReceived:
    """A peer of another protocol version has delivered `data`, which is unverified, on a connection of no core."""

    connection_id: int
    data: bytes


NetworkEvent = Connected | FrameReceived | MessageReceived | FrameProgressed | Disconnected | RevocationListReceived
