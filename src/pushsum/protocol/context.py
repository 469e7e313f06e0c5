"""What every part of the core shares: the state, the time, and the batch of effects being built."""

import math
import random
from collections import Counter
from dataclasses import dataclass, field

from pushsum.protocol.effects import Archive, Effects
from pushsum.protocol.records import Record
from pushsum.protocol.state import PeerState
from pushsum.protocol.transitions import apply_record
from pushsum.settings import SwarmSettings


@dataclass(slots=True)
class Context:
    state: PeerState
    settings: SwarmSettings
    archive: Archive
    rng: random.Random
    address: str | None
    now: float
    effects: Effects = field(default_factory=Effects)
    counters: Counter[str] = field(default_factory=Counter)
    # No timer of any component is due before this. Each component schedules again when the timer fires.
    deadline: float = math.inf
    # A frozen peer may have resumed an old disk, so it moves no mass.
    is_frozen: bool = False
    # A peer that is handing over takes no more mass.
    is_handing_over: bool = False
    # True from a group's roster until the peer's stripes have been returned.
    is_in_group: bool = False

    @property
    def period_s(self) -> float:
        return self.settings.round_period_s

    @property
    def sequence(self) -> int:
        return self.state.ledger.head.sequence

    @property
    def can_move_mass(self) -> bool:
        return not (self.is_frozen or self.state.is_joining or self.state.has_left)

    def write(self, record: Record, *, sync: bool = False) -> None:
        """Apply `record` and log it. With `sync`, it is durable before any message of this batch is sent."""
        apply_record(self.state, record)
        self.effects.records.append(record)
        self.effects.must_sync |= sync

    def schedule(self, deadline: float) -> None:
        self.deadline = min(self.deadline, deadline)

    def is_due(self, deadline: float) -> bool:
        """Return whether `deadline` has passed, and schedule the timer for it if not."""
        if self.now < deadline:
            self.schedule(deadline)
            return False
        return True
