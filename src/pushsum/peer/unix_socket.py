"""The owner-only Unix socket of the local API."""

import contextlib
import os
import secrets
import socket
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

from pushsum.base.forking import release_on_fork
from pushsum.errors import InvalidInputError
from pushsum.network.sockets import StreamSocket

# sockaddr_un holds 104 bytes on macOS and 108 on Linux, with the terminator.
_MAX_ADDRESS_SIZE_BYTES = 103
_PROBE_TIMEOUT_S = 1.0
_CONNECT_RETRY_PERIOD_S = 0.01
_DESCRIPTOR_DIRECTORY = "/proc/self/fd"


def connect_unix_socket(path: Path, timeout_s: float) -> socket.socket:
    """Return a connected blocking socket whose operations time out after `timeout_s`."""
    connection = StreamSocket(socket.AF_UNIX)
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
    with StreamSocket(socket.AF_UNIX) as listener:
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
            _call_through_symlink(unix_socket, method_name, path.absolute())
    finally:
        os.close(descriptor)


def _fits_address(path: str | Path) -> bool:
    return len(os.fsencode(path)) <= _MAX_ADDRESS_SIZE_BYTES


def _call_through_symlink(unix_socket: socket.socket, method_name: str, path: Path) -> None:
    """Changing the working directory would affect other threads, and iOS has no child processes."""
    if method_name == "connect":
        with _create_short_symlink(path) as link:
            unix_socket.connect(str(link))
        return
    # `bind` follows no link in the last component, and `path.name` may not fit.
    with _create_short_symlink(path.parent) as link:
        unix_socket.bind(str(temporary_path := link / _create_short_name()))
        temporary_path.rename(path)


def _create_short_name() -> str:
    """Return a random name of 5 bytes. The temporary directory of an iOS app leaves room for two."""
    return f".{secrets.token_urlsafe(3)}"


@contextlib.contextmanager
def _create_short_symlink(target: Path) -> Iterator[Path]:
    """Yield a symbolic link to `target` whose path fits sockaddr_un with one more short name."""
    directories = list(target.parents)
    with contextlib.suppress(FileNotFoundError):
        directories.insert(0, Path(tempfile.gettempdir()))
    name = _create_short_name()
    directory = next(
        (each for each in directories if _fits_address(each / name / name) and os.access(each, os.W_OK)), None
    )
    if directory is None:
        raise OSError(
            f"the path exceeds {_MAX_ADDRESS_SIZE_BYTES} bytes, and no directory for a shorter link is writable"
        )
    (link := directory / name).symlink_to(target)
    try:
        yield link
    finally:
        link.unlink()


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
