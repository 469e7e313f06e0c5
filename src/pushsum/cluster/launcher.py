"""The cluster's handles on the fork server and on the processes that it forks."""

import contextlib
import json
import os
import pickle
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import typing
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import psutil

from pushsum.errors import PeerStateError, PeerTimeoutError, PeerUnavailableError
from pushsum.peer.unix_socket import call_with_path

T = TypeVar("T")
_SIGNAL_TIMEOUT_S = 60.0
_STATUS_POLL_PERIOD_S = 0.002
_PAUSE_POLL_PERIOD_S = 0.25
_RECEIVE_SIZE_BYTES = 1 << 16
# A BLAS pool would cost every process one thread per core, and would make the fork server multithreaded.
_THREAD_COUNT_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")


class HostProcess:
    """One peer process. Its state is read from the operating system, so signals from elsewhere are noticed."""

    def __init__(self, pid: int, control_path: Path, log_path: Path) -> None:
        self.pid = pid
        self._process = psutil.Process(pid)
        self._control_path = control_path
        self._log_path = log_path

    def is_alive(self) -> bool:
        return self._get_status() != psutil.STATUS_DEAD

    def is_paused(self) -> bool:
        return self._get_status() == psutil.STATUS_STOPPED

    def pause(self) -> None:
        self._send_signal(signal.SIGSTOP, lambda: self._get_status() in (psutil.STATUS_STOPPED, psutil.STATUS_DEAD))

    def resume(self) -> None:
        self._send_signal(signal.SIGCONT, lambda: not self.is_paused())

    def stop(self, signal_number: int) -> None:
        """Send `signal_number` and return once the process has released its port and its directory lock."""
        self._send_signal(signal_number, lambda: True)
        self._send_signal(signal.SIGCONT, lambda: not self.is_alive())

    def send_request(self, function: Callable[..., Awaitable[T]], *arguments: Any) -> T:
        """Run a method of `PeerHost` in the process, and return its result or raise its exception."""
        with self.open_request(function, *arguments) as receive_result:
            return receive_result()

    @contextlib.contextmanager
    def open_request(self, function: Callable[..., Awaitable[T]], *arguments: Any) -> Iterator[Callable[[], T]]:
        """Send a request, and yield a function that waits for its result, so that one thread can overlap many."""
        request = pickle.dumps((function, arguments), pickle.HIGHEST_PROTOCOL)

        def receive_result() -> T:
            with self._translate_errors():
                result, error = pickle.loads(self._receive_reply(connection))
            if error is not None:
                raise error
            return typing.cast(T, result)

        with socket.socket(socket.AF_UNIX) as connection:
            with self._translate_errors():
                call_with_path(connection, "connect", self._control_path)
                connection.sendall(request)
                connection.shutdown(socket.SHUT_WR)
            yield receive_result

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, EOFError, pickle.UnpicklingError) as cause:
            raise PeerUnavailableError(
                f"process {self.pid} is paused or has exited; its log is {self._log_path}"
            ) from cause

    def _receive_reply(self, connection: socket.socket) -> bytearray:
        connection.settimeout(_PAUSE_POLL_PERIOD_S)
        reply = bytearray()
        while True:
            try:
                if not (chunk := connection.recv(_RECEIVE_SIZE_BYTES)):
                    return reply
                reply += chunk
            except TimeoutError:
                if self.is_paused():
                    raise

    def _get_status(self) -> str:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self._process.is_running():
                status: str = self._process.status()
                # A main thread is a zombie for as long as another thread, which keeps the files open, is exiting.
                if status != psutil.STATUS_ZOMBIE or self._process.num_threads() > 1:
                    return status
        return str(psutil.STATUS_DEAD)

    def _send_signal(self, signal_number: int, has_taken_effect: Callable[[], bool]) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            # Once psutil has seen the process exit, `send_signal` no longer checks whether the pid has been reused.
            if self._process.is_running():
                self._process.send_signal(signal_number)
        deadline = time.monotonic() + _SIGNAL_TIMEOUT_S
        while not has_taken_effect():
            if time.monotonic() > deadline:
                raise PeerTimeoutError(f"process {self.pid} did not react to a signal within {_SIGNAL_TIMEOUT_S:g} s")
            time.sleep(_STATUS_POLL_PERIOD_S)


class Launcher:
    """Starts peer processes through a fork server. Thread-safe."""

    def __init__(self, preload_modules: Sequence[str]) -> None:
        # Not under the cluster's directory: a socket path of over 103 bytes is slower to connect to.
        self.socket_directory = Path(tempfile.mkdtemp(prefix="pushsum-"))
        self._lock = threading.Lock()
        self._process_count = 0
        self._is_closed = False
        environment = os.environ | dict.fromkeys(_THREAD_COUNT_VARIABLES, "1")
        environment["PYTHONPATH"] = os.pathsep.join(os.path.abspath(path) for path in sys.path)
        # A fresh interpreter, unlike multiprocessing, does not import the caller's __main__ again.
        command = [sys.executable, "-P", "-m", "pushsum.cluster.fork_server"]
        self._server = subprocess.Popen(
            [*command, str(os.getpid()), self.socket_directory, *preload_modules],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            env=environment,
            start_new_session=True,
        )
        # Unbuffered pipes have no lock that a Ctrl-C could leave held, and no pending bytes to flush when closed.
        self._requests: Any = self._server.stdin
        self._replies: Any = self._server.stdout

    def start_process(self, log_path: Path, *, is_shared: bool, namespace_paths: Sequence[str] = ()) -> HostProcess:
        with self._lock:
            if self._is_closed:
                raise PeerStateError("the cluster is closed")
            self._process_count += 1
            control_path = self.socket_directory / f"control-{self._process_count}"
            with contextlib.suppress(BrokenPipeError):
                self._requests.write(
                    json.dumps([str(control_path), str(log_path), is_shared, namespace_paths]).encode() + b"\n"
                )
            reply = self._read_reply(str(control_path))
            if isinstance(reply, str):
                raise PeerUnavailableError(f"cannot start a peer process: {reply}")
            return HostProcess(reply, control_path, log_path)

    def _read_reply(self, control_path: str) -> int | str:
        # An interrupted call leaves its reply in the pipe.
        for line in self._replies:
            if (reply := json.loads(line))[0] == control_path:
                return typing.cast(int | str, reply[1])
        return "the fork server has exited"

    def close(self) -> None:
        """Kill every process, paused ones included, and return once they are gone."""
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = True
            self._server.terminate()
            self._requests.close()
            if self._server.wait() != 0:
                # The server died before it could kill its children, which remain in its process group.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self._server.pid, signal.SIGKILL)
                shutil.rmtree(self.socket_directory, ignore_errors=True)
            self._replies.close()
