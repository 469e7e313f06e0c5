"""What the components of one mixer share."""

import random
from collections import Counter
from dataclasses import dataclass

from pushsum.mixing.budget import ByteBudget
from pushsum.mixing.group_view import GroupView
from pushsum.mixing.precision import Precision
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.overlay.writer import StateWriter
from pushsum.settings import SwarmSettings
from pushsum.transfer.transfers import Transfers


@dataclass(frozen=True, slots=True)
class MixingContext:
    writer: StateWriter
    clock: Clock
    connections: Connections
    transfers: Transfers
    settings: SwarmSettings
    counters: Counter[str]
    rng: random.Random
    group: GroupView
    precision: Precision
    budget: ByteBudget


class MixingComponent:
    """Binds the fields of a `MixingContext` to attributes, which a subclass never reassigns."""

    def __init__(self, context: MixingContext) -> None:
        self._writer = context.writer
        self._state = context.writer.state
        self._clock = context.clock
        self._connections = context.connections
        self._transfers = context.transfers
        self._settings = context.settings
        self._counters = context.counters
        self._rng = context.rng
        self._group = context.group
        self._precision = context.precision
        self._budget = context.budget
