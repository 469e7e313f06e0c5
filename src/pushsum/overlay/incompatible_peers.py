"""The addresses at which a peer with an incompatible protocol has answered. They are blocked for ordinary dials.

An upgrade takes days, so the retries that heal a network partition would only waste handshakes. An address is unblocked
by any of three events. Its peer connects. A new contact names it, since an upgrade starts a new incarnation. Or a
recheck is not refused: all addresses share one recheck an interval. See journal/rolling-upgrades.md.
"""

import math
from dataclasses import dataclass

from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.overlay.clock import Clock
from pushsum.wire.versions import IncompatibleProtocolError

# The interval between refused rechecks: half of the promised 60 rounds, and less for a peer that has no connection.
RECHECK_ROUNDS = 32
ISOLATED_RECHECK_ROUNDS = 8
# Far above a view, the lost addresses and the partners together. An evicted address is dialed again.
_MAX_BLOCKED_ADDRESS_COUNT = 512
_MAX_OBSERVED_CONTACT_COUNT = 1024


@dataclass(slots=True)
class _BlockedAddress:
    reason: str
    # Whether a component has tried to dial it since its refusal, as for a seed.
    is_requested: bool = False


class IncompatiblePeers:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # In the order of their last refusals.
        self._blocked: dict[str, _BlockedAddress] = {}
        self._observed_contacts = BoundedDict[Contact, None](_MAX_OBSERVED_CONTACT_COUNT)
        # By remote version, the time of the last refusal in either direction.
        self._refused_at: dict[int, float] = {}
        self._rechecked_address: str | None = None
        self._rechecked_at = -math.inf
        self._prefers_requested = False

    def list_addresses(self) -> list[str]:
        return list(self._blocked)

    def is_blocked(self, address: str) -> bool:
        return address in self._blocked

    def get_recent_version(self) -> int | None:
        """Return the highest version of the incompatible peers of the last two recheck intervals, or None."""
        cutoff = self._clock.now - 2 * self._compute_interval_s(RECHECK_ROUNDS)
        return max((version for version, refused_at in self._refused_at.items() if refused_at >= cutoff), default=None)

    def record_refusal(self, dialed_address: str | None, error: IncompatibleProtocolError) -> None:
        """Record `error`, and block `dialed_address`, which is None unless this peer dialed."""
        self._refused_at[error.remote_version] = self._clock.now
        if dialed_address is None:
            return
        if not self._blocked:
            self._rechecked_address, self._rechecked_at = dialed_address, self._clock.now
        self._blocked.pop(dialed_address, None)
        self._blocked[dialed_address] = _BlockedAddress(str(error))
        if len(self._blocked) > _MAX_BLOCKED_ADDRESS_COUNT:
            del self._blocked[min(self._blocked, key=lambda address: self._blocked[address].is_requested)]

    def unblock_address(self, address: str | None) -> bool:
        """Return whether `address` was blocked."""
        return address is not None and self._blocked.pop(address, None) is not None

    def observe_contact(self, contact: Contact) -> None:
        """Unblock the address or the rendezvous of `contact`, unless that contact has been observed before."""
        if contact not in self._observed_contacts:
            self.unblock_address(contact.address or contact.rendezvous)
        self._observed_contacts.put(contact, None)

    def request_recheck(self, address: str) -> str:
        """Mark the blocked `address` as requested, and return the reason of its refusal."""
        self._blocked[address].is_requested = True
        return self._blocked[address].reason

    def take_due_address(self, *, is_isolated: bool) -> str | None:
        """Return the address to recheck now, if any. A recheck that was not refused does not start an interval.

        Requested addresses alternate with the others, so neither a few seeds nor many contacts delay the other kind.
        """
        interval_s = self._compute_interval_s(ISOLATED_RECHECK_ROUNDS if is_isolated else RECHECK_ROUNDS)
        if self._rechecked_address not in self._blocked:
            interval_s = self._clock.failure_retry_s
        if not self._blocked or not self._clock.is_due(self._rechecked_at + interval_s):
            return None
        self._prefers_requested = not self._prefers_requested
        self._rechecked_address = max(
            self._blocked, key=lambda address: self._blocked[address].is_requested == self._prefers_requested
        )
        self._rechecked_at = self._clock.now
        return self._rechecked_address

    def _compute_interval_s(self, round_count: int) -> float:
        return max(round_count * self._clock.period_s, tuning.MIN_SHUFFLE_DIAL_PERIOD_S)
