"""The process that forks peer processes, and kills them when its parent is gone.

It imports the peer's modules once, so that its children share those pages and start in milliseconds. It has one
thread, which makes forking safe, and its own session, so that it survives a Ctrl-C or a SIGKILL of its parent for
long enough to clean up. Each line on stdin requests one child; each line on stdout gives its pid or an error.
"""

import contextlib
import gc
import importlib
import json
import os
import select
import shutil
import signal
import socket
import ssl
import sys
import traceback
from pathlib import Path
from typing import NoReturn

import psutil

from pushsum.cluster.host import run_host
from pushsum.cluster.namespaces import enter_namespaces
from pushsum.peer.unix_socket import call_with_path

_PARENT_POLL_PERIOD_S = 0.5


def run_fork_server(parent_pid: int, socket_directory: str, module_names: list[str]) -> None:
    for name in module_names:
        importlib.import_module(name)
    # OpenSSL builds its algorithm tables on first use.
    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # A collection in a child would write to the header of every inherited object, and so copy its page.
    gc.collect()
    gc.freeze()
    # The kernel reaps the children.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        # End of file alone would miss the parent's death if a process that it forked still holds the pipe.
        while os.getppid() == parent_pid:
            if select.select([sys.stdin], [], [], _PARENT_POLL_PERIOD_S)[0]:
                if not (request := json.loads(sys.stdin.readline() or "null")):
                    break
                try:
                    reply: int | str = _fork_host(*request)
                except OSError as error:
                    reply = str(error)
                print(json.dumps([request[0], reply]), flush=True)
    finally:
        _kill_children()
        shutil.rmtree(socket_directory, ignore_errors=True)


def _fork_host(control_path: str, log_path: str, is_shared: bool, namespace_paths: list[str]) -> int:
    with contextlib.suppress(FileNotFoundError):
        os.unlink(control_path)
    # Listening before the fork lets the cluster connect at once, with no wait for the child to be ready.
    with socket.socket(socket.AF_UNIX) as listener, open(log_path, "ab") as log:
        call_with_path(listener, "bind", Path(control_path))
        listener.listen(socket.SOMAXCONN)
        if (pid := os.fork()) == 0:
            _run_child(listener, log.fileno(), is_shared, namespace_paths)
        return pid


def _run_child(listener: socket.socket, log_descriptor: int, is_shared: bool, namespace_paths: list[str]) -> NoReturn:
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        with open(os.devnull) as null:
            os.dup2(null.fileno(), sys.stdin.fileno())
        os.dup2(log_descriptor, sys.stdout.fileno())
        os.dup2(log_descriptor, sys.stderr.fileno())
        enter_namespaces(namespace_paths)
        run_host(listener, is_shared)
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    # Unwinding would run the server's cleanup in the child.
    os._exit(0)


def _kill_children() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
    # With SIGCHLD ignored, this blocks until the last child has exited.
    with contextlib.suppress(ChildProcessError):
        os.wait()


if __name__ == "__main__":
    run_fork_server(int(sys.argv[1]), sys.argv[2], sys.argv[3:])
