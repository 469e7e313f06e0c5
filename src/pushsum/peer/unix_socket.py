"""The owner-only Unix socket of the local API."""

import contextlib
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

from pushsum.errors import InvalidInputError
from pushsum.forking import release_on_fork

# sockaddr_un holds 104 bytes on macOS and 108 on Linux, with the terminator.
_MAX_ADDRESS_SIZE_BYTES = 103
_PROBE_TIMEOUT_S = 1.0
_CONNECT_RETRY_PERIOD_S = 0.01
_DESCRIPTOR_DIRECTORY = "/proc/self/fd"
# Binds or connects the socket that is its standard input, and prints the errno.
_CHILD_PROGRAM = """
import _socket, sys
try:
    getattr(_socket.socket(fileno=0), sys.argv[1])(sys.argv[2])
    print(0)
except OSError as error:
    print(error.errno)
"""


def connect_unix_socket(path: Path, timeout_s: float) -> socket.socket:
    """Return a connected blocking socket whose operations time out after `timeout_s`."""
    connection = socket.socket(socket.AF_UNIX)
    try:
        connection.settimeout(timeout_s)
        _connect_with_retries(connection, path, time.monotonic() + timeout_s)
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
            _bind_owner_only(listener, path)
            listener.listen(socket.SOMAXCONN)
        except OSError as error:
            raise InvalidInputError(f"cannot listen on {path}: {error}") from error
        listener.setblocking(False)
        release_on_fork(listener)
        try:
            yield listener
        finally:
            # Before the listener closes: after that, the path may belong to a successor.
            path.unlink(missing_ok=True)


def call_with_path(unix_socket: socket.socket, method_name: Literal["bind", "connect"], path: Path) -> None:
    """Bind or connect `unix_socket` to `path`, even if that is too long for sockaddr_un."""
    if _fits_address(path):
        getattr(unix_socket, method_name)(str(path))
        return
    if not _fits_address(path.name):
        raise OSError(f"the socket's file name exceeds the limit of {_MAX_ADDRESS_SIZE_BYTES} bytes")
    descriptor = os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY)
    try:
        alias = Path(_DESCRIPTOR_DIRECTORY, str(descriptor), path.name)
        if _fits_address(alias) and os.path.isdir(alias.parent):
            getattr(unix_socket, method_name)(str(alias))
        else:
            _call_in_child_process(unix_socket, method_name, path)
    finally:
        os.close(descriptor)


def _fits_address(path: str | Path) -> bool:
    return len(os.fsencode(path)) <= _MAX_ADDRESS_SIZE_BYTES


def _call_in_child_process(unix_socket: socket.socket, method_name: str, path: Path) -> None:
    """Use a relative path. Changing this process's own working directory would affect its other threads."""
    command = [sys.executable, "-I", "-S", "-c", _CHILD_PROGRAM, method_name, path.name]
    result = subprocess.run(command, stdin=unix_socket.fileno(), cwd=path.parent, capture_output=True)
    if result.returncode:
        raise OSError(f"{sys.executable} exited with code {result.returncode} during {method_name}")
    if error_number := int(result.stdout):
        raise OSError(error_number, os.strerror(error_number))


def _bind_owner_only(listener: socket.socket, path: Path) -> None:
    # The mask leaves the owner's bits alone, because it also applies to directories that other threads create.
    previous_mask = os.umask(0o077)
    try:
        call_with_path(listener, "bind", path)
    finally:
        os.umask(previous_mask)
    # This clears only the execute bit, which means nothing on a socket.
    with contextlib.suppress(OSError):
        path.chmod(0o600)


def _connect_with_retries(connection: socket.socket, path: Path, deadline: float) -> None:
    """Unlike TCP, a Unix socket with a timeout fails at once while the listener's backlog is full."""
    while True:
        try:
            call_with_path(connection, "connect", path)
            return
        except BlockingIOError:
            if time.monotonic() >= deadline:
                raise TimeoutError("the listener accepts no connections") from None
            time.sleep(_CONNECT_RETRY_PERIOD_S)
