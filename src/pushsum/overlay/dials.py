"""The dials that are under way, the outcome of the last attempt to reach each address or peer, and when to retry."""

from dataclasses import dataclass

from pushsum.base.contacts import Contact
from pushsum.base.hosts import parse_host, split_address
from pushsum.base.limits import BoundedDict
from pushsum.overlay.clock import Clock
from pushsum.overlay.connection import Connection

_MAX_OUTCOME_COUNT = 1024
# A name such as localhost has both, also if the peer listens on only one.
_LOOPBACK_HOSTS = frozenset({"127.0.0.1", "::1"})


@dataclass(frozen=True, slots=True)
class DialOutcome:
    ended_at: float
    # Who answered, or why nobody did.
    peer_id: int | None
    failure: str | None = None


class Dials:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._by_address: dict[str | None, Connection] = {}
        # Of dials by address, and of routes through neighbors by peer id.
        self._outcomes = BoundedDict[str | int | None, DialOutcome](_MAX_OUTCOME_COUNT)
        self._own_hosts = BoundedDict[str, frozenset[str]](_MAX_OUTCOME_COUNT)

    def __len__(self) -> int:
        return len(self._by_address)

    @property
    def has_first_dial(self) -> bool:
        """Whether a dial is under way to an address that has no outcome yet."""
        return any(address not in self._outcomes for address in self._by_address)

    def get(self, address: str | None) -> Connection | None:
        """Return the dial to `address` that is under way."""
        return self._by_address.get(address)

    def get_outcome(self, address_or_peer_id: str | int | None) -> DialOutcome | None:
        return self._outcomes.get(address_or_peer_id)

    def has_failed(self, address: str | None) -> bool:
        """Return whether nobody answered the last dial to `address`."""
        return address in self._outcomes and self._outcomes[address].peer_id is None

    def has_every_route_failed(self, contact: Contact, since: float) -> bool:
        """Return whether `contact` has failed to answer after `since`, both at its address and through neighbors."""
        outcomes = map(self._outcomes.get, (contact.peer_id, contact.address or contact.peer_id))
        return all(each is not None and each.ended_at >= since and each.peer_id != contact.peer_id for each in outcomes)

    def may_retry(self, address_or_peer_id: str | int, expected_peer_id: int | None) -> bool:
        """Return whether the retry interval has passed. It is longer unless `expected_peer_id`, if any, answered."""
        if (outcome := self._outcomes.get(address_or_peer_id)) is None:
            return True
        was_answered = outcome.peer_id is not None and expected_peer_id in (None, outcome.peer_id)
        interval_s = self._clock.retry_s if was_answered else self._clock.failure_retry_s
        return self._clock.is_due(outcome.ended_at + interval_s)

    def add(self, connection: Connection) -> None:
        self._by_address[connection.dialed_address] = connection

    def remove(self, connection: Connection) -> None:
        self._by_address.pop(connection.dialed_address, None)

    def record_success(self, connection: Connection) -> None:
        """Record that the other end of `connection` has answered, and end its dial, if it has one."""
        self._outcomes.pop(connection.contact.peer_id, None)
        if connection.dialed_address is not None:
            self.remove(connection)
            self.record_answer(connection.dialed_address, connection.contact.peer_id)

    def record_answer(self, address: str, peer_id: int) -> None:
        self._outcomes.put(address, DialOutcome(self._clock.now, peer_id))

    def record_failure(self, address_or_peer_id: str | int, reason: str) -> None:
        self._outcomes.put(address_or_peer_id, DialOutcome(self._clock.now, None, reason))

    def get_own_hosts(self, address: str) -> frozenset[str]:
        return self._own_hosts.get(address, frozenset())

    def record_own_host(self, address: str, host: str) -> bool:
        """Record that a dial to `address` has reached this peer at `host`. Return whether it may have other hosts."""
        own_hosts = self.get_own_hosts(address)
        if parse_host(split_address(address)[0]) or not parse_host(host) or host in own_hosts:
            return False
        self._own_hosts.put(address, own_hosts | (_LOOPBACK_HOSTS if host in _LOOPBACK_HOSTS else {host}))
        return True

    def clear_outcomes(self) -> None:
        self._outcomes.clear()
