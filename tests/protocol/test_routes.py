"""The table of a route, and the intervals that time its steps. `test_nat.py` runs both in swarms."""

import pytest

from pushsum.base.contacts import Contact
from pushsum.overlay.routes import TRANSITIONS, Route, RouteEvent, RouteState
from pushsum.overlay.timeouts import Timeouts


@pytest.mark.parametrize("state", [state for state in TRANSITIONS if state is not RouteState.IDLE])
def test_route_can_connect_in_every_step_and_fails_within_three(state):
    assert TRANSITIONS[state][RouteEvent.HELLO_RECEIVED] is RouteState.CONNECTED
    for _ in range(3):
        if state in TRANSITIONS:
            state = TRANSITIONS[state][RouteEvent.STEP_FAILED]
    assert state is RouteState.FAILED


def test_route_awaits_only_the_introduction_that_it_requested():
    route = Route(Contact(1, 1, None), state=RouteState.TUNNELING, token=7)
    assert route.is_awaiting(RouteEvent.TUNNEL_INTRODUCED, 7)
    assert not route.is_awaiting(RouteEvent.TUNNEL_INTRODUCED, 8)
    assert not route.is_awaiting(RouteEvent.PUNCH_INTRODUCED, 7)
    assert not Route(route.contact, state=RouteState.FINDING_INTRODUCER).is_awaiting(RouteEvent.PUNCH_INTRODUCED, 0)


@pytest.mark.parametrize(
    ("period_s", "measured_s", "expected"),
    [(0.1, 0, (2, 1, 4)), (10, 1, (8, 4, 16)), (10, 30, (30, 15, 16)), (10, 1e6, (120, 60, 16))],
)
def test_round_trips_stretch_timeouts_but_not_keepalives(period_s, measured_s, expected):
    timeouts = Timeouts(period_s, measured_s)
    assert (timeouts.failure_s, timeouts.request_s, timeouts.relay_poll_s) == expected
