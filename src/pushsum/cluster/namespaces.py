"""Peers in Linux network namespaces of their own."""

import ctypes
import os
from typing import Protocol


class PeerNetwork(Protocol):
    """Gives each peer of a `Cluster` its own network. `pushsum.testing.nat_lab.lab.NatLab` is one."""

    def prepare_peer(self, index: int) -> list[str]:
        """Create the peer's network on the first call, and return the namespace files to enter, in order."""

    def get_public_host(self, index: int) -> str | None:
        """Return the peer's IP address if other peers can dial it."""


def call_libc(function_name: str, *arguments: int) -> None:
    """Call `setns` or `unshare`, which `os` has only from Python 3.12."""
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function_name} failed: {os.strerror(ctypes.get_errno())}")


def enter_namespaces(paths: list[str]) -> None:
    """Move this process, which must have one thread, into the namespaces."""
    for path in paths:
        with open(path, "rb") as file:
            call_libc("setns", file.fileno(), 0)
