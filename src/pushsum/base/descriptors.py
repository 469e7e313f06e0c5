"""Keeps a peer running when its process is at its limit of file descriptors.

Sockets leave the last descriptors free, and a data directory holds spares in case the application takes those too.
"""

import enum
import errno
import os
import resource
import socket
import time
from pathlib import Path

# The state file, its replacement and one blob can be open at once.
_SPARE_COUNT = 3
_OPEN_RETRY_PERIOD_S = 0.05


class Headroom(float, enum.Enum):
    """The fraction of RLIMIT_NOFILE that each kind of socket leaves free. A full peer can still dial and be called."""

    INBOUND = 1 / 8
    DIAL = 1 / 16
    LOCAL_API = 1 / 32


def is_within_limit(descriptor: int, headroom: Headroom) -> bool:
    """Return whether a newly opened `descriptor` leaves `headroom` free.

    POSIX allocates the lowest free number, so this accounts for the application and for other peers in the process.
    """
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return limit == resource.RLIM_INFINITY or descriptor < limit * (1 - headroom)


def can_accept_connection(listener: socket.socket, headroom: Headroom) -> bool:
    """Return whether one more descriptor would leave `headroom` free."""
    try:
        descriptor = os.dup(listener.fileno())
    except OSError:
        return False
    os.close(descriptor)
    return is_within_limit(descriptor, headroom)


class SpareDescriptors:
    """Opens files even if the process has no free descriptor, between `reserve` and `release`. Not thread-safe."""

    def __init__(self) -> None:
        self._source: int | None = None
        self._spares: list[int] = []

    def reserve(self, source: int) -> None:
        """Hold duplicates of the descriptor `source`, which must stay open until `release`."""
        self._source = source
        for _ in range(_SPARE_COUNT):
            self._spares.append(os.dup(source))

    def release(self) -> None:
        self._source = None
        while self._spares:
            os.close(self._spares.pop())

    def open_file(self, path: Path, flags: int, mode: int) -> int:
        while True:
            try:
                return os.open(path, flags, mode)
            except OSError as error:
                if error.errno not in (errno.EMFILE, errno.ENFILE) or self._source is None:
                    raise
            if self._spares:
                os.close(self._spares.pop())
            else:
                # Other threads took every spare as it was closed. The peer waits, as it would for a stalled disk.
                time.sleep(_OPEN_RETRY_PERIOD_S)

    def close_file(self, descriptor: int) -> None:
        if self._source is None or len(self._spares) >= _SPARE_COUNT:
            os.close(descriptor)
        else:
            # dup2 closes the file without ever freeing its number for another thread.
            self._spares.append(os.dup2(self._source, descriptor, inheritable=False))
