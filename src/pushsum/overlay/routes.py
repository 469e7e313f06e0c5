"""The route to one peer as a state machine. `traversal.py` observes the events and performs the steps.

Each step that fails leads to a more expensive one:

    public peer:      DIALING ------------------------.
                                                      v
    peer behind NAT:  FINDING_INTRODUCER -> PUNCHING -> FINDING_RELAY -> TUNNELING
                              '---------> CHAINING <----------'

A route is kept only until it is IDLE, CONNECTED or FAILED. `Dials` records a failure, and after its retry interval the
next request for that peer starts again from IDLE. The review of a working tunnel is a route of its own.
"""

import enum
import math
from dataclasses import dataclass, field

from pushsum.base.contacts import Contact
from pushsum.overlay.connection import Connection
from pushsum.wire.messages import RouteReply


class RouteState(enum.Enum):
    IDLE = enum.auto()
    DIALING = enum.auto()
    FINDING_INTRODUCER = enum.auto()
    PUNCHING = enum.auto()
    FINDING_RELAY = enum.auto()
    TUNNELING = enum.auto()
    # The neighbors search for a path, for an introduction or a chain of relays; see `introducer.py`.
    CHAINING = enum.auto()
    CONNECTED = enum.auto()
    FAILED = enum.auto()


class RouteEvent(enum.Enum):
    DIAL_REQUESTED = enum.auto()
    PUNCH_REQUESTED = enum.auto()
    # A punch with that peer has failed before.
    RELAY_REQUESTED = enum.auto()
    NEIGHBOR_FOUND = enum.auto()
    PUNCH_INTRODUCED = enum.auto()
    TUNNEL_INTRODUCED = enum.auto()
    HELLO_RECEIVED = enum.auto()
    STEP_FAILED = enum.auto()
    # No further step is worth trying, as when the peer is gone or incompatible.
    RULED_OUT = enum.auto()
    # A step has failed, and the route's role takes no further one.
    ABANDONED = enum.auto()


TRANSITIONS: dict[RouteState, dict[RouteEvent, RouteState]] = {
    RouteState.IDLE: {
        RouteEvent.DIAL_REQUESTED: RouteState.DIALING,
        RouteEvent.PUNCH_REQUESTED: RouteState.FINDING_INTRODUCER,
        RouteEvent.RELAY_REQUESTED: RouteState.FINDING_RELAY,
        RouteEvent.PUNCH_INTRODUCED: RouteState.PUNCHING,
        RouteEvent.TUNNEL_INTRODUCED: RouteState.TUNNELING,
    },
    RouteState.DIALING: {
        RouteEvent.HELLO_RECEIVED: RouteState.CONNECTED,
        RouteEvent.STEP_FAILED: RouteState.FINDING_RELAY,
        RouteEvent.RULED_OUT: RouteState.FAILED,
    },
    RouteState.FINDING_INTRODUCER: {
        RouteEvent.NEIGHBOR_FOUND: RouteState.PUNCHING,
        RouteEvent.PUNCH_INTRODUCED: RouteState.PUNCHING,
        RouteEvent.HELLO_RECEIVED: RouteState.CONNECTED,
        RouteEvent.STEP_FAILED: RouteState.CHAINING,
        RouteEvent.RULED_OUT: RouteState.FAILED,
    },
    RouteState.PUNCHING: {
        RouteEvent.PUNCH_INTRODUCED: RouteState.PUNCHING,
        RouteEvent.HELLO_RECEIVED: RouteState.CONNECTED,
        RouteEvent.STEP_FAILED: RouteState.FINDING_RELAY,
        RouteEvent.ABANDONED: RouteState.IDLE,
    },
    RouteState.FINDING_RELAY: {
        RouteEvent.NEIGHBOR_FOUND: RouteState.TUNNELING,
        RouteEvent.HELLO_RECEIVED: RouteState.CONNECTED,
        RouteEvent.STEP_FAILED: RouteState.CHAINING,
        RouteEvent.RULED_OUT: RouteState.FAILED,
    },
    RouteState.TUNNELING: {
        RouteEvent.TUNNEL_INTRODUCED: RouteState.TUNNELING,
        RouteEvent.HELLO_RECEIVED: RouteState.CONNECTED,
        RouteEvent.STEP_FAILED: RouteState.FAILED,
        RouteEvent.ABANDONED: RouteState.IDLE,
    },
    RouteState.CHAINING: {
        RouteEvent.PUNCH_INTRODUCED: RouteState.PUNCHING,
        RouteEvent.TUNNEL_INTRODUCED: RouteState.TUNNELING,
        RouteEvent.HELLO_RECEIVED: RouteState.CONNECTED,
        RouteEvent.STEP_FAILED: RouteState.FAILED,
    },
}


class RouteRole(enum.Enum):
    # This peer needs the connection, and tries every step.
    INITIATOR = enum.auto()
    # This peer only tests whether it can punch.
    TESTER = enum.auto()
    # The other end has started the route, and chooses its steps.
    RESPONDER = enum.auto()


@dataclass(slots=True)
class Route:
    contact: Contact
    role: RouteRole = RouteRole.INITIATOR
    state: RouteState = RouteState.IDLE
    # When the current step counts as failed.
    deadline: float = 0.0
    # Names the introduction that this peer has requested. Zero until then.
    token: int = 0
    # The punch or tunnel that is opening.
    connection: Connection | None = None
    # By neighbor id; None until it answers.
    replies: dict[int, RouteReply | None] = field(default_factory=dict)
    # When the neighbors were asked, and from when the search goes on without the last ones to answer.
    asked_at: float = 0.0
    stragglers_deadline: float = math.inf
    # Whether either end of this peer's punch is behind a symmetric NAT.
    has_symmetric_end: bool = False
    has_asked_own_seed: bool = False
    has_dialed_rendezvous: bool = False
    # A working tunnel for which a better route is sought.
    replaced: Connection | None = None

    def is_awaiting(self, event: RouteEvent, token: int) -> bool:
        """Return whether an introduction with `token`, of the kind `event`, is the one that this peer has requested."""
        is_requested = bool(self.token) and token == self.token
        return is_requested and self.connection is None and event in TRANSITIONS[self.state]
