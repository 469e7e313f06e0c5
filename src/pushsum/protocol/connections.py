"""The core's view of its connections: who is at the other end, which replies are due, and when to give up.

Every operation that awaits a reply registers a wait. An overdue wait closes the connection, and the closing is the
one place where unfinished operations end, whatever the cause.
"""

from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field

from pushsum.protocol.context import Context
from pushsum.protocol.lineage import Lineage
from pushsum.protocol.messages import Hello, Message, Progress
from pushsum.protocol.shares import Counterparty

_MIN_TIMEOUT_S = 2.0
_MIN_TIMEOUT_ROUNDS = 2
_MAX_MEASURED_TIMEOUT_S = 120.0
# The timeout is this multiple of the slowest recent reply, whose weight decays with each reply.
_TIMEOUT_FACTOR = 4
_SLOWEST_REPLY_DECAY = 0.97
# A dial is late after this part of a round, or this multiple of the slowest recent one. Its operations then move on to
# another peer, long before the timeout decides whether this one is lost.
_LATE_DIAL_ROUNDS = 1 / 16
_MIN_LATE_DIAL_S = 0.25
_LATE_DIAL_FACTOR = 3
_MAX_CONNECTION_COUNT = 40
# Just under a round, so that an attempt from the previous round never holds up this round's.
_UNRESPONSIVE_ROUNDS = 0.9
_IDLE_TIMEOUT_S = 30.0
_HELLO = "hello"


@dataclass(eq=False, slots=True)
class Connection:
    connection_id: int
    # Where the other end accepts connections, once known.
    address: str | None
    used_at: float
    remote_host: str | None = None
    # Set by the other end's Hello.
    counterparty: Counterparty | None = None
    lineage: Lineage | None = None
    # For each awaited reply, the time of its last progress.
    waits: dict[Hashable, float] = field(default_factory=dict)
    progress_sent_at: float = -float("inf")
    is_late_dial: bool = False

    @property
    def is_inbound(self) -> bool:
        return self.connection_id < 0

    @property
    def peer(self) -> Counterparty:
        if self.counterparty is None:
            raise RuntimeError(f"connection {self.connection_id} has not received a Hello")
        return self.counterparty


class Connections:
    def __init__(
        self,
        context: Context,
        build_hello: Callable[[], Hello],
        on_late_dial: Callable[[Connection], None],
        on_closed: Callable[[Connection, bool], None],
    ) -> None:
        """`on_late_dial` is called at most once for a connection, and `on_closed(connection, has_failed)` once."""
        self._context = context
        self._build_hello = build_hello
        self._on_late_dial = on_late_dial
        self._on_closed = on_closed
        self._by_id: dict[int, Connection] = {}
        self._by_address: dict[str, Connection] = {}
        self._next_id = 1
        self._slowest_reply_s = 0.0
        self._slowest_dial_s = 0.0
        self._replied_at = context.now
        # Whether any peer has dialed this one since it started. If not, it may be behind NAT.
        self.is_reachable = False

    def __iter__(self) -> Iterator[Connection]:
        return iter(list(self._by_id.values()))

    def __len__(self) -> int:
        return len(self._by_id)

    @property
    def timeout_s(self) -> float:
        measured_s = min(_TIMEOUT_FACTOR * self._slowest_reply_s, _MAX_MEASURED_TIMEOUT_S)
        return max(_MIN_TIMEOUT_S, _MIN_TIMEOUT_ROUNDS * self._context.period_s, measured_s)

    def get(self, connection_id: int) -> Connection | None:
        return self._by_id.get(connection_id)

    def find(self, address: str) -> Connection | None:
        return self._by_address.get(address)

    def is_open(self, connection: Connection) -> bool:
        return connection.connection_id in self._by_id

    def is_unresponsive(self, connection: Connection) -> bool:
        """Return whether the dial is late or a reply has taken most of a round, which steers partner choice."""
        threshold = self._context.now - _UNRESPONSIVE_ROUNDS * self._context.period_s
        return connection.is_late_dial or any(progress_at < threshold for progress_at in connection.waits.values())

    def is_awaiting(self, wait_key: Hashable) -> bool:
        """Return whether any responsive connection has a wait for `wait_key`."""
        return any(wait_key in each.waits and not self.is_unresponsive(each) for each in self)

    def list_dial_only(self) -> list[Connection]:
        """Return the connections from peers that cannot be dialed."""
        return [each for each in self if each.counterparty and not each.address]

    def connect(self, address: str) -> Connection:
        """Return the connection to `address`, dialing if there is none."""
        connection = self._by_address.get(address)
        if connection is None:
            connection = self._by_address[address] = self._add(self._next_id, address)
            self._next_id += 1
            self._context.effects.dials.append((connection.connection_id, address))
            self._context.counters["dials"] += 1
            self._context.schedule(self._context.now + self._late_dial_s)
            self.send(connection, self._build_hello())
        return connection

    def accept(self, connection_id: int) -> Connection:
        return self._add(connection_id, None)

    def identify(self, connection: Connection, counterparty: Counterparty) -> None:
        """Record the other end's Hello, and answer it if it dialed."""
        connection.counterparty, connection.is_late_dial = counterparty, False
        if not connection.is_inbound:
            dial_s = self._context.now - connection.waits[_HELLO]
            self._slowest_dial_s = max(self._slowest_dial_s * _SLOWEST_REPLY_DECAY, dial_s)
        self.fulfil(connection, _HELLO)
        if connection.is_inbound:
            self.is_reachable = True
            self.send(connection, self._build_hello())
            connection.address = counterparty.address
            if counterparty.address is not None:
                self._by_address[counterparty.address] = connection

    def send(self, connection: Connection, message: Message) -> None:
        connection.used_at = self._context.now
        self._context.effects.sends.append((connection.connection_id, message))

    def ask(self, connection: Connection, message: Message, wait_key: Hashable) -> None:
        """Send `message` and await the reply that will fulfil `wait_key`."""
        self.send(connection, message)
        self.expect(connection, wait_key)

    def expect(self, connection: Connection, wait_key: Hashable) -> None:
        connection.waits[wait_key] = self._context.now
        self._context.schedule(self._context.now + self.timeout_s)

    def fulfil(self, connection: Connection, wait_key: Hashable) -> bool:
        """End a wait. Return False if there was none, so that the reply is a duplicate or comes too late."""
        progress_at = connection.waits.pop(wait_key, None)
        if progress_at is None:
            return False
        self._slowest_reply_s = max(self._slowest_reply_s * _SLOWEST_REPLY_DECAY, self._context.now - progress_at)
        self._replied_at = self._context.now
        return True

    def extend_waits(self, connection: Connection) -> None:
        connection.used_at = self._context.now
        connection.waits = dict.fromkeys(connection.waits, self._context.now)

    def report_progress(self, connection: Connection) -> None:
        """Tell the sender of a large message that it is arriving; socket buffers hide that from it."""
        self.extend_waits(connection)
        if self._context.now - connection.progress_sent_at >= self._context.period_s / 2:
            connection.progress_sent_at = self._context.now
            self.send(connection, Progress())

    def close(self, connection: Connection, *, has_failed: bool = False) -> None:
        if self.is_open(connection):
            self._context.effects.closes.append(connection.connection_id)
            self.remove(connection, has_failed=has_failed)

    def close_all(self) -> None:
        """Make every partner read a new Hello."""
        for connection in self:
            self.close(connection)

    def remove(self, connection: Connection, *, has_failed: bool) -> None:
        """Forget a connection that the driver has already closed."""
        del self._by_id[connection.connection_id]
        if connection.address is not None and self._by_address.get(connection.address) is connection:
            del self._by_address[connection.address]
        self._on_closed(connection, has_failed)

    def handle_timer(self) -> None:
        timeout_s = self.timeout_s
        for connection in self:
            if connection.waits and self._context.is_due(min(connection.waits.values()) + timeout_s):
                self._context.counters["timeouts"] += 1
                # If nobody else has answered either, it may be this peer's own link or processor that is slow.
                if self._context.now - self._replied_at >= timeout_s:
                    self._slowest_reply_s = max(self._slowest_reply_s, timeout_s / (_TIMEOUT_FACTOR - 1))
                self.close(connection, has_failed=True)
            elif self._has_become_late(connection):
                connection.is_late_dial = True
                self._on_late_dial(connection)

    def close_idle(self) -> None:
        idle = sorted((each for each in self if not each.waits), key=lambda each: each.used_at)
        for connection in idle:
            if len(self) > _MAX_CONNECTION_COUNT or self._context.now - connection.used_at > _IDLE_TIMEOUT_S:
                self.close(connection)

    @property
    def _late_dial_s(self) -> float:
        measured_s = min(_LATE_DIAL_FACTOR * self._slowest_dial_s, self._context.period_s)
        return max(_MIN_LATE_DIAL_S, _LATE_DIAL_ROUNDS * self._context.period_s, measured_s)

    def _has_become_late(self, connection: Connection) -> bool:
        is_dialing = not connection.is_inbound and _HELLO in connection.waits and not connection.is_late_dial
        return is_dialing and self._context.is_due(connection.waits[_HELLO] + self._late_dial_s)

    def _add(self, connection_id: int, address: str | None) -> Connection:
        connection = self._by_id[connection_id] = Connection(connection_id, address, self._context.now)
        self.expect(connection, _HELLO)
        return connection
