"""When an author sends an unchanged offer again. An invitation is the only sign that the owner has received one.

| Since the offer, or the last invitation | It is repeated after |
|---|---|
| Another peer owns the stripe | no delay |
| Nothing has happened | 1 round the first time, and then 2 |
| An aggregator has invited the author | 2.5 rounds |
| A block has come without a fast author's entries | 1 round, or half of one if the author was invited |

A stopping author cannot wait, and pairs has no invitations, so both repeat at each heartbeat.
See journal/owner-load.md.
"""

import enum
import math

from pushsum.roster.context import Context
from pushsum.wire.messages.offers import Offerer
from pushsum.wire.messages.reports import Heartbeat


class _State(enum.Enum):
    OFFERED = enum.auto()
    REPEATED = enum.auto()
    INVITED = enum.auto()


# The interval in rounds without and with a block. That block may be of another collection, which has ended sooner.
_INTERVAL_ROUNDS = {_State.OFFERED: (1.0, 1.0), _State.REPEATED: (2.0, 1.0), _State.INVITED: (2.5, 0.5)}


def has_other_owner(first: Heartbeat, second: Heartbeat) -> bool:
    return (first.account_id, first.owner.incarnation) != (second.account_id, second.owner.incarnation)


class OfferRepeats:
    """For the offers of one stripe and lane. Each `version` is a value that changes with the blocks of that lane."""

    def __init__(self, context: Context) -> None:
        self._context = context
        # That of the last offer.
        self._heartbeat: Heartbeat | None = None
        # These three are those of the last offer or invitation.
        self._state, self._changed_at = _State.OFFERED, -math.inf
        self._version: object = None

    def record_offer(self, heartbeat: Heartbeat, version: object, *, is_repeat: bool) -> None:
        is_repeat = is_repeat and self._heartbeat is not None and not has_other_owner(self._heartbeat, heartbeat)
        self._heartbeat = heartbeat
        self._set_state(_State.REPEATED if is_repeat else _State.OFFERED, version)

    def record_invitation(self, version: object) -> None:
        self._set_state(_State.INVITED, version)

    def is_repeat_due(self, offerer: Offerer, heartbeat: Heartbeat, version: object) -> bool:
        context = self._context
        if self._heartbeat is None or has_other_owner(self._heartbeat, heartbeat):
            return True
        if offerer.is_stopping or context.settings.mixing == "pairs":
            return heartbeat is not self._heartbeat
        interval_rounds = _INTERVAL_ROUNDS[self._state][version != self._version and not offerer.is_slow]
        return context.clock.is_due(self._changed_at + interval_rounds * context.clock.period_s)

    def _set_state(self, state: _State, version: object) -> None:
        clock = self._context.clock
        self._state, self._changed_at, self._version = state, clock.now, version
        clock.schedule(clock.now + _INTERVAL_ROUNDS[state][0] * clock.period_s)
