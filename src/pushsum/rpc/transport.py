"""The overlay, the clock and the counters, as the components of this package share them."""

from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.rpc.link_meter import LinkMeter
from pushsum.wire.messages import Message
from pushsum.wire.messages.calls import CallMessage


@dataclass(frozen=True, slots=True)
class Transport:
    clock: Clock
    connections: Connections
    counters: Counter[str]
    upload_meter: LinkMeter
    download_meter: LinkMeter
    wrap_message: Callable[[CallMessage], Message] = lambda message: message

    @property
    def poll_interval_s(self) -> float:
        return max(self.clock.period_s, self.connections.timeouts.failure_s)

    @property
    def running_time(self) -> float:
        """`clock.now` without this peer's stalls, which must not count as another peer's silence."""
        return self.clock.now - self.connections.requests.stalled_s

    def is_due(self, running_deadline: float) -> bool:
        """Return `Clock.is_due` for `running_deadline`, which is a value of `running_time`."""
        return self.clock.is_due(running_deadline + self.connections.requests.stalled_s)

    def send(self, connection: Connection, message: CallMessage) -> None:
        self.connections.send(connection, self.wrap_message(message))

    def send_request(self, connection: Connection, message: CallMessage, key: Hashable) -> None:
        self.connections.send_request(connection, self.wrap_message(message), key)
