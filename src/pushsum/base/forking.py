"""Keeps a forked child from holding a peer's directory lock and listeners after the peer's process has died."""

import os
import weakref
from typing import Protocol


class _DescriptorOwner(Protocol):
    def fileno(self) -> int:
        """Return the descriptor, or -1 if it is closed."""


_owners: weakref.WeakSet[_DescriptorOwner] = weakref.WeakSet()


def release_on_fork(owner: _DescriptorOwner) -> None:
    """In each child of `os.fork`, replace the descriptor of `owner` by the null device."""
    _owners.add(owner)


def _release_descriptors() -> None:
    for descriptor in {owner.fileno() for owner in _owners} - {-1}:
        # Closing first works at the descriptor limit too. The number must stay in use, since its owner may close it.
        os.close(descriptor)
        if (null_descriptor := os.open(os.devnull, os.O_RDONLY)) != descriptor:
            os.dup2(null_descriptor, descriptor, inheritable=False)
            os.close(null_descriptor)
    _owners.clear()


# Absent on platforms that cannot fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_release_descriptors)
