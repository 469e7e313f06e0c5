"""Tells a restart of a peer from two processes that run with one peer id, such as two snapshots of a directory.

A connection replaces that of another incarnation of its peer id, and is pinged. A replaced incarnation never returns
after a restart, except as a delayed Hello of a process that has stopped. So if one returns while its replacement has
answered, the replacement was running after the first Hello of the other. A process that reads the `PeerIdConflict` is
running too, which proves that the two runs overlap. Only the greater incarnation gets it, so that one keeps the id.
"""

import enum

from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.overlay.connection import Connection

_MAX_REPLACED_COUNT = 256


class Verdict(enum.Enum):
    REPLACE = enum.auto()
    # The present connection stays until it answers or times out. A nearer copy could otherwise always replace it first.
    WAIT = enum.auto()
    CONFLICT = enum.auto()


class Incarnations:
    def __init__(self) -> None:
        # By peer id and incarnation.
        self._replaced = BoundedDict[tuple[int, int], None](_MAX_REPLACED_COUNT)

    def decide_replacement(self, present: Connection, contact: Contact) -> Verdict:
        """Return what happens to a Hello of `contact`, while `present` leads to another incarnation of its peer id."""
        has_returned = (contact.peer_id, contact.incarnation) in self._replaced
        if has_returned and not present.has_answered:
            return Verdict.WAIT
        self._replaced.put((contact.peer_id, present.contact.incarnation), None)
        return (
            Verdict.CONFLICT if has_returned and contact.incarnation > present.contact.incarnation else Verdict.REPLACE
        )
