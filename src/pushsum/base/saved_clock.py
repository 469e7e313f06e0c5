"""What a peer saves of its clock. See `overlay/clock.py`."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class SavedClock:
    swarm_time: float = 0.0
    local_time: float = 0.0
    # None before the first start.
    wall_time: float | None = None
    # The local time of the last mix, or None if the peer has never mixed.
    mixed_at: float | None = None
    # The round period that `swarm_time` counts in, or None if it is the one in the settings.
    period_s: float | None = None
    # Keeps `round_index` continuous when the round period changes.
    round_offset: float = 0.0
    # The swarm round of the last mix. Only disk format 2 has it.
    mixed_round: float | None = None
