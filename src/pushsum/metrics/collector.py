"""The side of stripe 0's owner: it has the offered entries of a window added, and finishes the window.

Once a round it starts a collection for the offers that none of its sums has. A collection needs nothing of the account,
so it delays no transfer: it runs on, and its sum is forwarded to the next owner.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID
from pushsum.aggregation.plan import plan_batches
from pushsum.aggregation.tasks import SubtreeTask
from pushsum.metrics.author import METRIC_KIND
from pushsum.metrics.state import MetricsState
from pushsum.metrics.totals import (
    add_totals,
    build_window,
    decode_vector,
    has_enough_contributors,
    hash_name,
    select_disjoint_sums,
    select_names,
)
from pushsum.roster.context import Context
from pushsum.wire.messages.collections import Capability, Collection
from pushsum.wire.messages.metrics import MIN_CONTRIBUTOR_COUNT, MetricLayout, MetricSum, MetricTotal, OfferedWindow
from pushsum.wire.messages.offers import EntryOffer

# A swarm with fewer members is a trial, and reports a name whatever its count of contributors.
MIN_LARGE_FLEET_MEMBER_COUNT = 8
# A window finishes no sooner after its end, and after its first offer to this owner. Both leave time for late offers.
FINISH_ROUNDS = 6
_MIN_OWNED_ROUNDS = 3
_COLLECTION_TIMEOUT_ROUNDS = 3
_MAX_ATTEMPT_COUNT = 3
_MAX_OFFER_COUNT = 200_000


@dataclass(frozen=True, slots=True)
class _Offered:
    offer: EntryOffer
    names: frozenset[str]


@dataclass(frozen=True, slots=True)
class _Running:
    task: SubtreeTask
    names: list[str]
    deadline: float


@dataclass(slots=True)
class _Window:
    round_count: int
    first_offered_at: float
    check_at: float
    # These two are by entry id.
    offers: dict[int, _Offered] = field(default_factory=dict)
    attempt_counts: Counter[int] = field(default_factory=Counter)
    running: _Running | None = None


def create_collection(context: Context, layout: MetricLayout) -> Collection:
    return Collection(context.rng.getrandbits(63), 0, UNKNOWN_ACCOUNT_ID, 0, METRIC_KIND, layout)


class MetricCollector:
    def __init__(self, context: Context, state: MetricsState) -> None:
        self._context = context
        self._state = state
        # By `end_round_index`.
        self._windows: dict[int, _Window] = {}

    @property
    def is_collecting(self) -> bool:
        return any(each.running is not None for each in self._windows.values())

    def handle_offer(self, offer: EntryOffer, offered: OfferedWindow) -> None:
        clock, state, end_round = self._context.clock, self._state, offered.end_round_index
        # A peer that got new settings late has closed a window that the others have extended.
        if end_round % state.schedule.window_rounds and end_round not in state.entries:
            return
        state.activate_window(end_round)
        if end_round in state.active_end_rounds and offer.manifest:
            new_window = _Window(offered.round_count, clock.now, clock.now + clock.period_s)
            window = self._windows.setdefault(end_round, new_window)
            clock.schedule(max(window.check_at, clock.now))
            if len(window.offers) < _MAX_OFFER_COUNT:
                window.offers[offer.manifest.list_author_ids()[0]] = _Offered(offer, frozenset(offered.decode_names()))

    def advance(self, *, may_collect: bool, heard_at: float) -> None:
        """`heard_at` is the time of the last message from a neighbor. A window needs one after its end."""
        for end_round, window in sorted(self._windows.items()):
            is_active = end_round in self._state.active_end_rounds
            if window.running is not None:
                self._advance_collection(end_round, window, window.running, is_active=is_active)
            if window.running is not None:
                continue
            is_isolated = heard_at < self._context.clock.get_time(end_round)
            if not (is_active and may_collect):
                del self._windows[end_round]
            # An isolated peer would report its own values as the fleet's, unless others have left it theirs.
            elif (end_round in self._state.sums or not is_isolated) and self._context.clock.is_due(window.check_at):
                self._check_window(end_round, window)

    @property
    def min_contributor_count(self) -> int:
        """The contributors that a name needs for a window to report it."""
        is_large = self._context.state.join_totals.member_count >= MIN_LARGE_FLEET_MEMBER_COUNT
        return MIN_CONTRIBUTOR_COUNT if is_large else 1

    def _check_window(self, end_round: int, window: _Window) -> None:
        """Collect the offers that do not count yet. If there are none and enough time has passed, finish."""
        clock, state = self._context.clock, self._state
        sums, counted_ids = select_disjoint_sums(state.list_countable_sums(end_round))
        pending_ids = [
            key for key in window.offers if key not in counted_ids and window.attempt_counts[key] < _MAX_ATTEMPT_COUNT
        ]
        finish_at = max(
            clock.get_time(end_round + FINISH_ROUNDS), window.first_offered_at + _MIN_OWNED_ROUNDS * clock.period_s
        )
        window.check_at = clock.now + clock.period_s
        if pending_ids:
            window.attempt_counts.update(pending_ids)
            window.running = self._start_collection(end_round, [window.offers[key] for key in pending_ids], sums)
        elif clock.now < finish_at:
            window.check_at = min(window.check_at, finish_at)
        elif sums:
            state.history.add_windows([build_window(sums, self.min_contributor_count)])
        clock.schedule(window.check_at)

    def _start_collection(self, end_round: int, pending: Sequence[_Offered], sums: Sequence[MetricSum]) -> _Running:
        context, clock = self._context, self._context.clock
        known = _list_contributors(pending)
        for each in sums:
            known = add_totals(known, {name: total for name, total in each.totals.items() if name in known})
        # A name with too few contributors would be omitted in the end, so it does not leave their devices.
        min_count = self.min_contributor_count
        names = select_names(name for name, total in known.items() if len(total.contributor_ids) >= min_count)
        # Authors with the same names share batches, so that they hide each other's values.
        ordered = sorted(pending, key=lambda each: (sorted(each.names.intersection(names)), each.offer.position))
        offers = [
            replace(each.offer, position=index, has_update=not each.names.isdisjoint(names))
            for index, each in enumerate(ordered)
        ]
        outsiders = [context.contact, *(each.author for each in offers if each.capability >= Capability.BUDGETED)]
        min_batch_size = max(context.settings.min_aggregation_count, MIN_CONTRIBUTOR_COUNT)
        batches = plan_batches(offers, outsiders, min_batch_size, clock.swarm_round, context.rng)
        if len(batches) == 1:
            batches = [replace(batches[0], aggregator=context.contact)]
        collection = create_collection(context, MetricLayout(end_round, tuple(map(hash_name, names))))
        deadline = clock.now + _COLLECTION_TIMEOUT_ROUNDS * clock.period_s + context.connections.timeouts.failure_s
        return _Running(SubtreeTask(context, collection, batches), names, deadline)

    def _advance_collection(self, end_round: int, window: _Window, running: _Running, *, is_active: bool) -> None:
        clock, task = self._context.clock, running.task
        task.advance()
        if task.result is None and (not is_active or clock.is_due(running.deadline)):
            # The result then has the subtrees that have answered.
            task.cancel()
            task.advance()
        if task.result is None:
            return
        window.running, window.check_at = None, clock.now + clock.period_s
        if (content := decode_vector(task.result.mass, running.names)) is None:
            return
        (census, totals), manifest = content, task.result.manifest
        added = _list_contributors([window.offers[key] for key in manifest.list_author_ids() if key in window.offers])
        totals = add_totals(totals, {name: total for name, total in added.items() if name in totals})
        has_omitted_names = not added.keys() <= totals.keys()
        # A copy of a sum of fewer authors would expose their values to one more peer.
        needs_copy = bool(totals) and has_enough_contributors(totals, MIN_CONTRIBUTOR_COUNT)
        collected = MetricSum(end_round, window.round_count, manifest, census, totals, has_omitted_names)
        self._state.hold_sum(collected, needs_copy=needs_copy)


def _list_contributors(offers: Sequence[_Offered]) -> dict[str, MetricTotal]:
    """Return, for each name in `offers`, a total of zero with the ids of its authors."""
    peer_ids: dict[str, set[int]] = {}
    for each in offers:
        for name in each.names:
            peer_ids.setdefault(name, set()).add(each.offer.author.peer_id)
    return {name: MetricTotal(0, 0, tuple(sorted(ids)[:MIN_CONTRIBUTOR_COUNT])) for name, ids in peer_ids.items()}
