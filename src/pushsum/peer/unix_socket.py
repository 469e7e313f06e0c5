"""The owner-only Unix socket of the local API."""

import contextlib
import os
import socket
import time
from collections.abc import Iterator
from pathlib import Path

from pushsum.errors import InvalidInputError

# sockaddr_un holds 104 bytes on macOS and 108 on Linux, with the terminator.
_MAX_ADDRESS_SIZE_BYTES = 103
_PROBE_TIMEOUT_S = 1.0
_CONNECT_RETRY_PERIOD_S = 0.01


def connect_unix_socket(path: Path, timeout_s: float) -> socket.socket:
    """Return a connected blocking socket whose operations time out after `timeout_s`."""
    connection = socket.socket(socket.AF_UNIX)
    try:
        connection.settimeout(timeout_s)
        with _open_address(path) as address:
            _connect_with_retries(connection, address, time.monotonic() + timeout_s)
    except BaseException:
        connection.close()
        raise
    return connection


def check_socket_path(path: Path) -> None:
    """Raise `InvalidInputError` unless `path` is unused or is a socket left behind by a process that has ended."""
    try:
        if os.path.lexists(path) and not path.is_socket():
            raise InvalidInputError(f"cannot listen on {path}: it exists and is not a socket")
        if path.parent.exists() and not os.access(path.parent, os.W_OK):
            raise InvalidInputError(f"cannot listen on {path}: its directory is not writable")
        connect_unix_socket(path, _PROBE_TIMEOUT_S).close()
    except (FileNotFoundError, ConnectionRefusedError):
        return
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {path}: {error}") from error
    raise InvalidInputError(f"cannot listen on {path}: a running process is already listening there")


@contextlib.contextmanager
def open_unix_listener(path: Path) -> Iterator[socket.socket]:
    """Listen on `path` with a non-blocking socket, and remove the file on exit."""
    check_socket_path(path)
    with socket.socket(socket.AF_UNIX) as listener:
        try:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.unlink(missing_ok=True)
            with _open_address(path) as address:
                listener.bind(address)
            # Connections are refused until `listen`, so no other user can connect before the mode is set.
            path.chmod(0o600)
            listener.listen(socket.SOMAXCONN)
        except OSError as error:
            raise InvalidInputError(f"cannot listen on {path}: {error}") from error
        listener.setblocking(False)
        try:
            yield listener
        finally:
            # Before the listener closes: after that, the path may belong to a successor.
            path.unlink(missing_ok=True)


def _connect_with_retries(connection: socket.socket, address: str, deadline: float) -> None:
    """Unlike TCP, a Unix socket with a timeout fails at once while the listener's backlog is full."""
    while True:
        try:
            connection.connect(address)
            return
        except BlockingIOError:
            if time.monotonic() >= deadline:
                raise TimeoutError("the listener accepts no connections") from None
            time.sleep(_CONNECT_RETRY_PERIOD_S)


@contextlib.contextmanager
def _open_address(path: Path) -> Iterator[str]:
    """Yield an address for `path` that fits in sockaddr_un. A long path needs Linux's /proc."""
    if len(os.fsencode(path)) <= _MAX_ADDRESS_SIZE_BYTES:
        yield str(path)
        return
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{descriptor}/{path.name}"
    finally:
        os.close(descriptor)
