"""Listen ports that stay with a peer across restarts."""

import contextlib
import random
import resource
import socket

from pushsum.errors import InvalidInputError

_MAX_PORT = 65535
_MAX_DESCRIPTOR_COUNT = 65536
# Below the ephemeral ports. Any stopped peer on this machine may return to the ephemeral port that it had before.
_RESERVED_PORTS = range(22_000, 32_768)
_MAX_BIND_COUNT = 1000


class PortAllocator:
    """Gives each peer index a port counted from `base_port`, or else a free port that it reserves. Not thread-safe."""

    def __init__(self, listen_host: str, base_port: int | None, port_stride: int) -> None:
        if base_port is not None and not 0 < base_port <= _MAX_PORT:
            raise InvalidInputError(f"base_port must be from 1 to {_MAX_PORT}, got {base_port!r}")
        self._family = socket.AF_INET6 if ":" in listen_host else socket.AF_INET
        self._base_port = base_port
        self._port_stride = port_stride
        self._reservations: dict[int, socket.socket] = {}
        # Each reservation takes a descriptor, and the usual soft limit is 1,024.
        soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (max(soft_limit, min(hard_limit, _MAX_DESCRIPTOR_COUNT)), hard_limit)
        )

    def allocate_port(self, index: int) -> int:
        """Return the same port for every call with `index`."""
        if self._base_port is not None:
            if (port := self._base_port + index // self._port_stride) > _MAX_PORT:
                raise InvalidInputError(f"base_port {self._base_port} gives peer {index} the invalid port {port}")
            return port
        if index not in self._reservations:
            self._reservations[index] = _reserve_port(self._family)
        return int(self._reservations[index].getsockname()[1])

    def close(self) -> None:
        for reservation in self._reservations.values():
            reservation.close()


def _reserve_port(family: socket.AddressFamily) -> socket.socket:
    """Return a bound socket that never listens, which keeps other allocators from its port while the peer is down."""
    reservation = socket.socket(family)
    for _ in range(_MAX_BIND_COUNT):
        with contextlib.suppress(OSError):
            reservation.bind(("", random.SystemRandom().choice(_RESERVED_PORTS)))
            # Lets the peer bind beside it. Set before the bind, it would let two reservations share a port.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return reservation
    reservation.close()
    raise InvalidInputError(f"found no free port from {_RESERVED_PORTS[0]} to {_RESERVED_PORTS[-1]}; set base_port")
