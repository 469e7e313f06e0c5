"""The life cycle of a peer's process, as one table.

A state says what the peer is to become (the row), and how far it has come (the column):

                            no mixer              mixing           withdrawn            finished
    keep running  JOINING > FROZEN          <->   ACTIVE
    meet a budget           THROTTLE_FROZEN <->   THROTTLING   >   THROTTLE_CLOSING  >  DORMANT
    suspend()               SUSPEND_FROZEN  <->   SUSPENDING   >   SUSPEND_CLOSING   >  SUSPENDED
    leave()                 LEAVE_FROZEN    <->   LEAVING      >   LEAVE_CLOSING     >  LEFT

A joining peer waits for an estimate to adopt. A frozen one has no mixer and moves no mass: after a restart, its last
partners first check that it has not resumed an old disk. In a handover, the mixer publishes the peer's updates and
gives its weight away. The peer then withdraws, and waits for the acknowledgments of its last shares.

The application and the budget change the row, and the protocol changes the column. Whatever interrupts mixing, such as
a rollback or weight that arrives after the withdrawal, drops the mixer and returns the peer to the first column.
"""

import enum


class State(enum.Enum):
    JOINING = enum.auto()
    FROZEN = enum.auto()
    ACTIVE = enum.auto()
    THROTTLE_FROZEN = enum.auto()
    THROTTLING = enum.auto()
    THROTTLE_CLOSING = enum.auto()
    DORMANT = enum.auto()
    SUSPEND_FROZEN = enum.auto()
    SUSPENDING = enum.auto()
    SUSPEND_CLOSING = enum.auto()
    SUSPENDED = enum.auto()
    LEAVE_FROZEN = enum.auto()
    LEAVING = enum.auto()
    LEAVE_CLOSING = enum.auto()
    LEFT = enum.auto()


class Event(enum.Enum):
    # Requests of the application.
    SUSPEND = enum.auto()
    LEAVE = enum.auto()
    CANCEL = enum.auto()
    # Requests of the budget.
    THROTTLE = enum.auto()
    RESUME = enum.auto()
    # Progress of the protocol.
    JOINED = enum.auto()
    MIXER_STARTED = enum.auto()
    MIXER_STOPPED = enum.auto()
    WITHDRAWN = enum.auto()
    FINISHED = enum.auto()


TRANSITIONS: dict[Event, dict[State, State]] = {
    Event.SUSPEND: {
        State.FROZEN: State.SUSPEND_FROZEN,
        State.ACTIVE: State.SUSPENDING,
        State.THROTTLE_FROZEN: State.SUSPEND_FROZEN,
        State.THROTTLING: State.SUSPENDING,
        State.THROTTLE_CLOSING: State.SUSPEND_CLOSING,
        State.DORMANT: State.SUSPEND_FROZEN,
    },
    Event.LEAVE: {
        State.FROZEN: State.LEAVE_FROZEN,
        State.ACTIVE: State.LEAVING,
        State.THROTTLE_FROZEN: State.LEAVE_FROZEN,
        State.THROTTLING: State.LEAVING,
        # Only the withdrawal of a leave blinds the remainders that a successor gets.
        State.THROTTLE_CLOSING: State.LEAVE_FROZEN,
        State.DORMANT: State.LEAVE_FROZEN,
    },
    Event.CANCEL: {
        State.SUSPEND_FROZEN: State.FROZEN,
        State.SUSPENDING: State.ACTIVE,
        State.LEAVE_FROZEN: State.FROZEN,
        State.LEAVING: State.ACTIVE,
    },
    Event.THROTTLE: {State.FROZEN: State.THROTTLE_FROZEN, State.ACTIVE: State.THROTTLING},
    Event.RESUME: {State.THROTTLE_FROZEN: State.FROZEN, State.THROTTLING: State.ACTIVE, State.DORMANT: State.FROZEN},
    Event.JOINED: {State.JOINING: State.FROZEN},
    Event.MIXER_STARTED: {
        State.FROZEN: State.ACTIVE,
        State.THROTTLE_FROZEN: State.THROTTLING,
        State.SUSPEND_FROZEN: State.SUSPENDING,
        State.LEAVE_FROZEN: State.LEAVING,
    },
    Event.MIXER_STOPPED: {
        State.ACTIVE: State.FROZEN,
        State.THROTTLING: State.THROTTLE_FROZEN,
        State.THROTTLE_CLOSING: State.THROTTLE_FROZEN,
        State.SUSPENDING: State.SUSPEND_FROZEN,
        State.SUSPEND_CLOSING: State.SUSPEND_FROZEN,
        State.LEAVING: State.LEAVE_FROZEN,
        State.LEAVE_CLOSING: State.LEAVE_FROZEN,
    },
    Event.WITHDRAWN: {
        State.THROTTLING: State.THROTTLE_CLOSING,
        State.SUSPENDING: State.SUSPEND_CLOSING,
        State.LEAVING: State.LEAVE_CLOSING,
    },
    # A peer that keeps its disk may finish early, if it has nothing to hand over or no bytes to do it with.
    Event.FINISHED: {
        State.THROTTLE_FROZEN: State.DORMANT,
        State.THROTTLING: State.DORMANT,
        State.THROTTLE_CLOSING: State.DORMANT,
        State.SUSPEND_FROZEN: State.SUSPENDED,
        State.SUSPENDING: State.SUSPENDED,
        State.SUSPEND_CLOSING: State.SUSPENDED,
        State.LEAVE_CLOSING: State.LEFT,
    },
}

# Rows and columns of the diagram.
THROTTLE_STATES = (State.THROTTLE_FROZEN, State.THROTTLING, State.THROTTLE_CLOSING, State.DORMANT)
SUSPEND_STATES = (State.SUSPEND_FROZEN, State.SUSPENDING, State.SUSPEND_CLOSING, State.SUSPENDED)
LEAVE_STATES = (State.LEAVE_FROZEN, State.LEAVING, State.LEAVE_CLOSING, State.LEFT)
CLOSING_STATES = (State.THROTTLE_CLOSING, State.SUSPEND_CLOSING, State.LEAVE_CLOSING)
FINISHED_STATES = (State.DORMANT, State.SUSPENDED, State.LEFT)

_PHASES = {
    **{state: state.name.lower() for state in State},
    **dict.fromkeys(THROTTLE_STATES[:-1] + SUSPEND_STATES[:-1], "suspending"),
    **dict.fromkeys(LEAVE_STATES[:-1], "leaving"),
}


class LifeCycle:
    def __init__(self, *, is_joining: bool) -> None:
        self.state = State.JOINING if is_joining else State.FROZEN

    @property
    def phase(self) -> str:
        """The state as `Status.phase` names it."""
        return _PHASES[self.state]

    def accepts_event(self, event: Event) -> bool:
        return self.state in TRANSITIONS[event]

    def apply_event(self, event: Event) -> None:
        """Take the transition for `event`. If the present state has none, it stays."""
        self.state = TRANSITIONS[event].get(self.state, self.state)
