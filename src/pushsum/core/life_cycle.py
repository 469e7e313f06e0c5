"""The life cycle of a peer's process, as one table.

    JOINING > ACTIVE <-> THROTTLING > DORMANT > ACTIVE      the budget decides
                     <-> SUSPENDING > SUSPENDED             the application decides, also while the peer is throttled
                     <-> LEAVING    > LEFT

A joining peer waits for an estimate to adopt. Only an active one takes updates. A throttling peer hands over as a
suspending one does. It is then dormant: open, but with no connection. The driver stops a peer that has suspended or
left.
"""

import enum

from pushsum.errors import PeerStateError


class Phase(enum.Enum):
    """The values are those of `Status.phase`."""

    JOINING = "joining"
    ACTIVE = "active"
    DORMANT = "dormant"
    SUSPENDING = "suspending"
    SUSPENDED = "suspended"
    LEAVING = "leaving"
    LEFT = "left"


class RunState(enum.Enum):
    JOINING = enum.auto()
    ACTIVE = enum.auto()
    THROTTLING = enum.auto()
    DORMANT = enum.auto()
    SUSPENDING = enum.auto()
    SUSPENDED = enum.auto()
    LEAVING = enum.auto()
    LEFT = enum.auto()

    @property
    def phase(self) -> Phase:
        return Phase.SUSPENDING if self is RunState.THROTTLING else Phase[self.name]


class Event(enum.Enum):
    """The values complete "the peer cannot ..."."""

    JOIN = "join"
    THROTTLE = "be throttled"
    RESUME = "resume"
    SUSPEND = "suspend"
    LEAVE = "leave"
    CANCEL = "cancel a handover"
    FINISH = "finish a handover"


THROTTLED_STATES = (RunState.THROTTLING, RunState.DORMANT)
TRANSITIONS = {
    Event.JOIN: {RunState.JOINING: RunState.ACTIVE},
    Event.THROTTLE: {RunState.ACTIVE: RunState.THROTTLING},
    Event.RESUME: dict.fromkeys(THROTTLED_STATES, RunState.ACTIVE),
    Event.SUSPEND: dict.fromkeys((RunState.ACTIVE, *THROTTLED_STATES), RunState.SUSPENDING),
    Event.LEAVE: dict.fromkeys((RunState.ACTIVE, *THROTTLED_STATES), RunState.LEAVING),
    Event.CANCEL: {RunState.SUSPENDING: RunState.ACTIVE, RunState.LEAVING: RunState.ACTIVE},
    Event.FINISH: {
        RunState.THROTTLING: RunState.DORMANT,
        RunState.SUSPENDING: RunState.SUSPENDED,
        RunState.LEAVING: RunState.LEFT,
    },
}
HANDOVER_STATES = tuple(TRANSITIONS[Event.FINISH])
# In these, the peer handles no message and starts no round.
OFFLINE_STATES = tuple(TRANSITIONS[Event.FINISH].values())


def get_next_state(state: RunState, event: Event) -> RunState:
    """Return the state after `event`, or raise PeerStateError if `state` has no such transition."""
    if state not in TRANSITIONS[event]:
        raise PeerStateError(f"the peer cannot {event.value} while it is {state.phase.value}")
    return TRANSITIONS[event][state]
