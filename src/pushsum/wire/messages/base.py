"""The base classes that mark what the node reads from a message before its handler does."""

from typing import Annotated

from pushsum.base.constraints import Range, SwarmTime

Load = Annotated[int, Range(0, 2**32)]


class Timed:
    """A message with the sender's swarm time, which the receiver's clock observes before any handler runs."""

    __slots__ = ()
    swarm_time: SwarmTime


class Sequenced:
    """A message with the sender's log sequence number, which the receiver records as evidence against forks."""

    __slots__ = ()
    sequence: int
