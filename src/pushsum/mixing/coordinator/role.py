"""A peer's role in its group, and every way in which that role can change.

A peer starts as the COORDINATOR of a group of one. When its group merges into another, or another member is named to
coordinate, it is JOINING until the new coordinator answers a report, and then a MEMBER. If the peer that it reports to
fails, it is FAILING_OVER: it tries the members of its last configuration in an order that all of them compute alike,
until one answers or its own turn comes. A peer that finds no coordinator starts over as a group of one.

In two roles a peer is alone, accepts no member and looks for no group. It is CATCHING_UP while its former owners have a
backlog of publishes for it, and WITHDRAWN for the rest of a handover.
"""

import enum


class Role(enum.Enum):
    COORDINATOR = enum.auto()
    JOINING = enum.auto()
    MEMBER = enum.auto()
    FAILING_OVER = enum.auto()
    CATCHING_UP = enum.auto()
    WITHDRAWN = enum.auto()


class RoleEvent(enum.Enum):
    # A merge, a `Redirect` or a configuration has named another peer as the coordinator.
    REDIRECTED = enum.auto()
    # The peer that this one reports to has sent a `CoordinatorReport`.
    ANSWERED = enum.auto()
    COORDINATOR_FAILED = enum.auto()
    # A `Redirect`, a configuration or the failover order has named this peer as the coordinator.
    PROMOTED = enum.auto()
    # No coordinator has answered in time, or no candidate is left.
    TIMED_OUT = enum.auto()
    FELL_BEHIND = enum.auto()
    CAUGHT_UP = enum.auto()
    WITHDREW = enum.auto()


_TO_ALONE = {RoleEvent.FELL_BEHIND: Role.CATCHING_UP, RoleEvent.WITHDREW: Role.WITHDRAWN}
_FROM_FOLLOWER = {
    RoleEvent.ANSWERED: Role.MEMBER,
    RoleEvent.COORDINATOR_FAILED: Role.FAILING_OVER,
    RoleEvent.PROMOTED: Role.COORDINATOR,
    RoleEvent.TIMED_OUT: Role.COORDINATOR,
    **_TO_ALONE,
}
# Role -> event -> next role. An event that is missing from a row cannot occur in that role.
ROLE_TRANSITIONS: dict[Role, dict[RoleEvent, Role]] = {
    Role.COORDINATOR: {RoleEvent.REDIRECTED: Role.JOINING, **_TO_ALONE},
    Role.JOINING: {RoleEvent.REDIRECTED: Role.JOINING, **_FROM_FOLLOWER},
    Role.MEMBER: {RoleEvent.REDIRECTED: Role.JOINING, **_FROM_FOLLOWER},
    # A candidate that has not noticed the failure redirects to the failed peer, which must not restart the failover.
    Role.FAILING_OVER: {RoleEvent.REDIRECTED: Role.FAILING_OVER, **_FROM_FOLLOWER},
    Role.CATCHING_UP: {RoleEvent.CAUGHT_UP: Role.COORDINATOR, RoleEvent.WITHDREW: Role.WITHDRAWN},
    Role.WITHDRAWN: {},
}
