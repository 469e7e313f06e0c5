"""The trainer's session with its peer, which keeps out the requests of a trainer that has crashed."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from pushsum.errors import UpdateConflictError
from pushsum.peer.interface import PeerInterface
from pushsum.training.interruption import Waiter

T = TypeVar("T")


class PeerSession:
    """Create it before reading the checkpoint."""

    def __init__(self, peer: PeerInterface, waiter: Waiter) -> None:
        self._peer = peer
        self._waiter = waiter
        self._number = waiter.run_call(peer.start_session)

    def run_write(self, write: Callable[..., T], check_write: Callable[[], None] = lambda: None) -> T:
        """Return `write(session_number=...)`. If a restart or another trainer has ended the session, start another.

        `check_write` then runs before the retry, and may raise an error to prevent it.
        """
        try:
            return self._waiter.run_call(partial(write, session_number=self._number))
        except UpdateConflictError:
            self._number = self._waiter.run_call(self._peer.start_session)
        check_write()
        return self._waiter.run_call(partial(write, session_number=self._number))
