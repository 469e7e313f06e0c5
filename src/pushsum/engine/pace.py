"""Whether this peer is slow, by its timers and by the measured rate of its link. See journal/slow-links.md.

A peer *is slow* if its rounds start late, or if its link needs much of a round for one model. It then uploads in
batches of slow peers. It *is a leaf* also if its link could not carry a batch's uploads early in a round. A leaf adds
no sums, owns no account, relays nothing, and serves only those that have no other source.
"""

import math

from pushsum.base.saved_link import LinkLimit, SavedLink
from pushsum.roster.context import Context
from pushsum.rpc.link_meter import LinkMeter

# A peer is slow if its driver starts rounds this many periods apart.
_SLOW_ROUNDS = 2.5
# A peer is throttled if this many rounds in a row have each taken this many periods.
_LATE_ROUND_COUNT, _LATE_ROUNDS = 6, 1.5
# The time for one payload from which a peer is a leaf. An aggregator takes about 10, and a tree has several levels.
_LEAF_PAYLOAD_ROUNDS = 0.025
# The time for the payloads of all stripes from which a peer is slow.
_SLOW_MODEL_ROUNDS = 0.5
# A leaf may have no transfer that would show a faster link, so a limit that none has confirmed for this long ends.
_LIMIT_RETENTION_ROUNDS = 60
# Requests wait behind a slow upload, so downloads seem to become fast when it ends. It keeps its limit for this long.
_CONFIRMATION_ROUNDS = 3
# The age of a limit is saved at intervals that double between these, so that short runs add to it too.
_MIN_SAVE_INTERVAL_ROUNDS, _MAX_SAVE_INTERVAL_ROUNDS = 1, 12


class Pace:
    def __init__(self, context: Context, saved: SavedLink) -> None:
        self._clock, self._stripe_count = context.clock, len(context.state.stripes)
        self._round_started_at = context.clock.now
        # The last two intervals between rounds. A single long one was a pause.
        self._round_intervals_s = (math.inf, 0.0)
        self._late_round_count = 0
        self._meters = context.calls.upload_meter, context.calls.download_meter
        for meter, limit in zip(self._meters, (saved.upload, saved.download), strict=True):
            if limit is not None:
                confirmed_at = self._clock.now - limit.age_rounds * self._clock.period_s
                meter.restore_limit(limit.bytes_per_s, limit.payload_size_bytes, confirmed_at)
        # What the disk should hold, and when that was computed.
        self.saved_link, self._saved_at = saved, self._clock.now
        self._save_interval_rounds = _MIN_SAVE_INTERVAL_ROUNDS
        # The time that the slower direction needs for one payload, or 0 if neither has a limit.
        self._payload_rounds = self._compute_payload_rounds()

    @property
    def is_leaf(self) -> bool:
        return self._payload_rounds > _LEAF_PAYLOAD_ROUNDS or self.is_slow

    @property
    def is_slow(self) -> bool:
        has_slow_link = self._stripe_count * self._payload_rounds > _SLOW_MODEL_ROUNDS
        return has_slow_link or min(self._round_intervals_s) > _SLOW_ROUNDS * self._clock.period_s

    @property
    def is_throttled(self) -> bool:
        """Whether the process is paused much of the time, although never for long enough to be slow."""
        return self._late_round_count >= _LATE_ROUND_COUNT

    def start_round(self) -> None:
        interval_s = self._clock.now - self._round_started_at
        self._round_intervals_s = self._round_intervals_s[1], interval_s
        self._late_round_count = self._late_round_count + 1 if interval_s > _LATE_ROUNDS * self._clock.period_s else 0
        self._round_started_at = self._clock.now

    def advance(self) -> None:
        clock = self._clock
        # A fast peer's driver starts a due round before each `advance`, so only a slow peer gets here without one.
        if (waited_s := clock.now - self._round_started_at) > _SLOW_ROUNDS * clock.period_s:
            self._round_intervals_s = waited_s, waited_s
        if self._payload_rounds or any(each.limit for each in self._meters):
            self._update_link()

    def _update_link(self) -> None:
        clock, upload, download = self._clock, *self._meters
        # A link whose downloads have become fast is probably another network.
        is_confirmed = clock.now < upload.confirmed_at + _CONFIRMATION_ROUNDS * clock.period_s
        if self.saved_link.download is not None and download.limit is None and not is_confirmed:
            upload.remove_limit()
        for meter in self._meters:
            if meter.limit and clock.now > meter.confirmed_at + _LIMIT_RETENTION_ROUNDS * clock.period_s:
                meter.remove_limit()
        previous = self.is_leaf, self.is_slow, self.saved_link.upload is None, self.saved_link.download is None
        self._payload_rounds = self._compute_payload_rounds()
        has_changed = previous != (self.is_leaf, self.is_slow, upload.limit is None, download.limit is None)
        if has_changed or clock.now > self._saved_at + self._save_interval_rounds * clock.period_s:
            self._save_interval_rounds = min(2 * self._save_interval_rounds, _MAX_SAVE_INTERVAL_ROUNDS)
            self.saved_link, self._saved_at = SavedLink(*map(self._build_limit, self._meters)), clock.now

    def _compute_payload_rounds(self) -> float:
        durations_s = (each.payload_size_bytes / each.limit for each in self._meters if each.limit)
        return max(durations_s, default=0.0) / self._clock.period_s

    def _build_limit(self, meter: LinkMeter) -> LinkLimit | None:
        age_rounds = (self._clock.now - meter.confirmed_at) / self._clock.period_s
        return None if meter.limit is None else LinkLimit(meter.limit, meter.payload_size_bytes, age_rounds)
