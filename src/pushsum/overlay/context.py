"""What the overlay's components share."""

import random
from collections import Counter
from dataclasses import dataclass

from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.overlay.local_peer import LocalPeer


@dataclass(frozen=True, slots=True)
class OverlayContext:
    local: LocalPeer
    clock: Clock
    connections: Connections
    # Reported as `Status.counters`.
    counters: Counter[str]
    rng: random.Random


class OverlayComponent:
    """Binds the fields of `context` to attributes, which a subclass never reassigns."""

    def __init__(self, context: OverlayContext) -> None:
        self._local = context.local
        self._clock = context.clock
        self._connections = context.connections
        self._counters = context.counters
        self._rng = context.rng
