"""What a core and its driver agree on about stopping."""

import enum

# The values of `Status.phase` after which the driver stops the peer.
FINAL_PHASES = ("suspended", "left")


class Throttle(enum.Enum):
    """What a peer's budget requires of it."""

    NONE = enum.auto()
    HAND_OVER = enum.auto()
    # The peer becomes dormant at once with whatever it holds, like a device that sleeps.
    DISCONNECT = enum.auto()
