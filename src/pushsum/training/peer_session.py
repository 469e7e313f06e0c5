"""The trainer's session with its peer, which keeps out the requests of a trainer that has crashed."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from pushsum.errors import UpdateConflictError
from pushsum.peer.interface import PeerInterface
from pushsum.training.interruption import Waiter

T = TypeVar("T")


class PeerSession:
    """Create it before reading the checkpoint. `rebase` is `TrainerSettings.rebase`."""

    def __init__(self, peer: PeerInterface, waiter: Waiter, *, rebase: bool) -> None:
        self._peer = peer
        self._waiter = waiter
        self._rebase = rebase
        self._number: int | None = None
        # During an upgrade, the peer's process may run release 0.3, which has neither sessions nor rebases.
        self.is_supported = waiter.run_call(peer.get_status).unacknowledged_rebase_count is not None
        if self.is_supported:
            self._start()

    def run_write(self, write: Callable[..., T], check_write: Callable[[], None] = lambda: None) -> T:
        """Return `write(session_number=...)`. If a restart or another trainer has ended the session, start another.

        `check_write` then runs before the retry, and may raise an error to prevent it.
        """
        try:
            return self._waiter.run_call(partial(write, session_number=self._number))
        except UpdateConflictError:
            self._start()
        check_write()
        return self._waiter.run_call(partial(write, session_number=self._number))

    def _start(self) -> None:
        self._waiter.run_call(partial(self._peer.configure_rebase, is_enabled=self._rebase))
        self._number = self._waiter.run_call(self._peer.start_session)
