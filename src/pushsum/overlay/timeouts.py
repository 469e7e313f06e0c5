"""Every interval that scales with the network, by name.

All derive from two values. `base_s` depends only on the round period, so every peer knows that no other's timeout is
shorter: heartbeats and waits for another peer's decision use it. `failure_s` is the silence after which a peer counts
as failed. It grows with the measured round trips, so a slow link or a loaded device stretches all its intervals alike.
"""

from dataclasses import dataclass

from pushsum.base import tuning


@dataclass(frozen=True, slots=True)
class _Interval:
    """An attribute of `Timeouts` whose value is `failure * failure_s + base * base_s`."""

    failure: float = 0.0
    base: float = 0.0

    def __get__(self, timeouts: "Timeouts", owner: type | None = None) -> float:
        return self.failure * timeouts.failure_s + self.base * timeouts.base_s


class Timeouts:
    """The intervals for a round period of `period_s`, on a network that needs a timeout of `measured_s`."""

    __slots__ = ("base_s", "failure_s")

    def __init__(self, period_s: float, measured_s: float = 0.0) -> None:
        self.base_s: float = max(tuning.MIN_TIMEOUT_S, tuning.TIMEOUT_ROUNDS * period_s)
        self.failure_s: float = max(self.base_s, min(measured_s, tuning.MAX_MEASURED_TIMEOUT_S))

    # Requests

    # A peer that was heard this recently is alive without a ping.
    recently_heard_s = _Interval(failure=1 / 8)
    # A ping follows a request that is unanswered for this long.
    request_s = _Interval(failure=1 / 2)
    # A ping is repeated after this long, if other messages have kept its connection open.
    lost_ping_s = _Interval(failure=2)
    # With a round trip above this, dials that can wait do.
    congested_round_trip_s = _Interval(base=1 / 2)
    # Added to the timeout of the only direct connection of a peer behind NAT, and of the tunnels on it.
    last_connection_s = _Interval(base=1)
    # The longest timeout of a dial that has not reached its host: a device that has been offline must soon dial again.
    max_dial_s = _Interval(base=4)

    # Routes

    # How long a dial, a search or a punch runs before the next route is tried.
    route_step_s = _Interval(failure=1 / 3)
    # A younger tunnel has just followed a failed punch, so its review does not punch again.
    new_tunnel_s = _Interval(failure=2)
    # The first review of a tunnel. Most tunnels to peers that are not partners are never used, and close before theirs.
    partner_tunnel_review_s = _Interval(failure=1 / 2)
    other_tunnel_review_s = _Interval(failure=8)
    # The longest interval between reviews: normally, and while the tunnel's relay is full.
    max_tunnel_review_s = _Interval(failure=64)
    full_relay_review_s = _Interval(failure=2)
    # By this time, both ends of a tunnel have connected to a new public partner.
    new_partner_s = _Interval(failure=2)
    # A possible relay whose connection is idle for this long gets a keepalive.
    relay_poll_s = _Interval(base=2)
    # A site at which no enrolled peer has answered gets one more attempt in this time.
    unverified_refill_s = _Interval(base=8)
