"""What all components of one peer share."""

import random
from collections import Counter
from dataclasses import dataclass

from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.overlay.writer import StateWriter


@dataclass(frozen=True, slots=True)
class PeerContext:
    """A component's only access to the disk (`writer`), time (`clock`) and the network (`connections`)."""

    writer: StateWriter
    clock: Clock
    connections: Connections
    # Reported as `Status.counters`.
    counters: Counter[str]
    rng: random.Random


class Component:
    """Binds the fields of `context` to attributes, which a subclass never reassigns. `_state` is the saved state."""

    def __init__(self, context: PeerContext) -> None:
        self._context = context
        self._writer = context.writer
        self._state = context.writer.state
        self._clock = context.clock
        self._connections = context.connections
        self._counters = context.counters
        self._rng = context.rng
