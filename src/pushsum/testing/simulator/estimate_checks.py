"""The oracle's checks of what one device serves: Same model, Current, Staleness and Published updates."""

import math

from pushsum.ledger import records
from pushsum.results import Receipt
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.history import History, PromiseViolationError
from pushsum.testing.simulator.node import Node
from pushsum.testing.simulator.oracle import Oracle
from pushsum.wire import messages

# A peer that gets none of these cannot have mixed.
_MIXING_MESSAGES = (
    messages.OwnerReport,
    messages.MemberReport,
    messages.CoordinatorReport,
    messages.Delivery,
    messages.GossipOffer,
    messages.GossipMean,
    messages.PairOffer,
    messages.PairReply,
    messages.EstimateReply,
)
# An owner goes on publishing until a timeout tells it that its group is gone.
_DETECTION_ROUNDS, _MIN_DETECTION_S = 3, 6.0


def compute_max_age_s(settings: SwarmSettings) -> float:
    """Return the age beyond which a peer must treat an estimate or a share as stale."""
    period_s = settings.round_period_s
    return settings.staleness_limit_rounds * period_s + max(_DETECTION_ROUNDS * period_s, _MIN_DETECTION_S)


class EstimateChecker:
    def __init__(self, oracle: Oracle, history: History, settings: SwarmSettings) -> None:
        self._oracle, self._history = oracle, history
        self._period_s = settings.round_period_s
        self._staleness_limit_s = settings.staleness_limit_rounds * self._period_s
        self._max_age_s = compute_max_age_s(settings)
        self._heard_at = -math.inf
        self._has_stale_weight = False
        # The digests of the last estimate that was checked for published updates, and their receipts.
        self._checked: tuple[list[int], list[Receipt]] = [], []

    def record_arrival(self, message: messages.Message) -> None:
        """Note a message when it reaches the host, which may be long before a paused peer reads it."""
        if isinstance(message, _MIXING_MESSAGES):
            self._heard_at = self._oracle.scheduler.now

    def check_batch(self, node: Node, batch: list[records.Record], share_age_s: float, *, is_current: bool) -> None:
        """`share_age_s` is the age of the oldest mass share that `batch` credits."""
        if is_current and self._oracle.is_last_peer(self._history):
            # A peer that is alone in its swarm publishes to itself.
            self._heard_at = self._oracle.scheduler.now
        state, silence_s = node.core.state, self._oracle.scheduler.now - self._heard_at
        if share_age_s > self._max_age_s:
            self._check_limit_is_visible(node, "stale share", f"credited a share that is {share_age_s:.4g} s old")
        if self._has_stale_weight and any(isinstance(record, records.StripeRebased) for record in batch):
            self._check_limit_is_visible(node, "stale peer", "merged an estimate older than the staleness limit")
        is_silent = silence_s > self._max_age_s
        self._has_stale_weight |= is_silent and silence_s < math.inf and state.clock.mixed_at is not None
        self._has_stale_weight &= not is_current and state.holding.weight > 0
        if is_current:
            self._oracle.check_markers(self._history.name, state.holding.estimate)
            self._oracle.check_stability(self._history.name, state.holding.estimate)
            self._check_publications(node)
            if (is_silent or not node.sockets) and not self._oracle.is_last_peer(self._history):
                details = f"is current with {len(node.sockets)} connections, {silence_s:.4g} s after it could last mix"
                self._report("current", details)

    def check_accepted_base(self, read_at: float) -> None:
        # Ages are counted in whole rounds.
        if (age_s := self._oracle.scheduler.now - read_at) > self._staleness_limit_s + self._period_s:
            self._report("stale update", f"accepted an update whose base was read {age_s:.4g} s ago")

    def _check_publications(self, node: Node) -> None:
        """Check every update for which a wait would return now."""
        core, receipts = node.core, self._history.current.receipts.values()
        if published := [each for each in receipts if core.is_serving_update(each.update_index)]:
            previous, self._checked = (
                self._checked,
                (list(map(core.state.holding.get_digest, core.state.stripes)), published),
            )
            if self._checked != previous:
                self._oracle.check_publications(self._history, published, core.state.holding.estimate)

    def _check_limit_is_visible(self, node: Node, promise: str, details: str) -> None:
        status = node.core.get_status(node.now)
        if not (status.counters.get("stale_shares_limited") or (status.is_stale and promise == "stale share")):
            self._report(promise, f"{details}, and stale_shares_limited is 0")

    def _report(self, promise: str, details: str) -> None:
        self._oracle.report_violation(PromiseViolationError(promise, f"{self._history.name} {details}"))
