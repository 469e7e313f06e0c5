"""When an update counts as published in pairs: once the loss of its peer's disk would no longer take it along.

Each exchange moves about half of what the peer holds beyond its part of the average.
"""

from collections import deque

from pushsum.overlay.clock import Clock

# journal/bugs/L23-pairs-uninstall.md has the part of an update that its peer still holds after this many exchanges.
_EXCHANGE_COUNT = 24
# A slow peer has far fewer. After this long, a partner no longer agrees with it only because they have just exchanged.
_MIN_AGREEMENT_AGE_ROUNDS = 16


class UpdateSpread:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # The time of each recent exchange, and the last update that it included.
        self._exchanges: deque[tuple[float, int]] = deque()
        # The last update that has spread.
        self.update_index = 0

    def record_exchange(self, update_index: int, *, is_alone: bool) -> None:
        self._exchanges.append((self._clock.now, update_index))
        while len(self._exchanges) >= (1 if is_alone else _EXCHANGE_COUNT):
            self.update_index = self._exchanges.popleft()[1]

    def record_agreement(self) -> None:
        """Note that a partner's estimate is within the tolerance of this peer's."""
        cutoff = self._clock.now - _MIN_AGREEMENT_AGE_ROUNDS * self._clock.period_s
        while self._exchanges and self._exchanges[0][0] <= cutoff:
            self.update_index = self._exchanges.popleft()[1]
