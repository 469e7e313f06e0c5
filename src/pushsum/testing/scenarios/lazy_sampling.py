"""`checks.lazy_sampling`: finds the time of convergence with about two reads of each peer.

One peer above `target_error` proves that the swarm has not converged, so a sweep stops at the first such peer, and the
next sweep starts with it.
"""

import contextlib
from collections.abc import Iterable

from pushsum.base.threads import map_in_threads
from pushsum.errors import PeerUnavailableError
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.session import PeerSession

# More threads are slower with a small model, because they contend for the GIL.
_THREAD_COUNT = 3
_BATCH_GROWTH = 8


def sample_lazily(context: RunContext, sessions: Iterable[PeerSession]) -> None:
    """Sample the running peers from their last update until the run stops. Call it after the last action."""
    scenario, timeout_s = context.scenario, 0.0
    running = [session for session in sessions if session.state == "running"]
    errors = dict.fromkeys(running, float("inf"))

    def check_peer(session: PeerSession) -> bool:
        with contextlib.suppress(PeerUnavailableError):
            if sample := session.take_sample():
                errors[session] = context.compute_error([sample.estimate])
        return errors[session] <= scenario.checks.target_error

    def sweep_peers() -> bool:
        start, end = 0, 1
        while batch := running[start:end]:
            if not all(map_in_threads(check_peer, batch, _THREAD_COUNT)):
                worst = max(batch, key=errors.__getitem__)
                running.sort(key=lambda session: (session is not worst, -errors[session]))
                return False
            start, end = end, end * _BATCH_GROWTH
        return True

    while not context.stop_event.wait(timeout_s):
        has_converged = all(session.is_quiet() for session in running) and sweep_peers()
        timeout_s = max(scenario.sample_period_s, has_converged * scenario.settings.round_period_s)
