"""Whether a step counts. The owners of the stripes cannot agree on that, so its author decides for all of them.

| A step that is | Becomes |
|---|---|
| saved | committed, just before its first upload in any stripe; or dropped in all stripes, once it is stale |
| committed | published in each stripe, however late |
"""

from collections.abc import Iterable

from pushsum.accounts.records import StepDropped
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.step_log import StepEntry
from pushsum.roster.context import Context
from pushsum.roster.owners import OwnerRoute

# A replica that has caught up is at most this many rounds behind, plus the timeout of a connection.
_MAX_LAG_ROUNDS = 2


def is_committed(state: ReplicaState, entry: StepEntry) -> bool:
    """Return whether this disk has uploaded the step, or knows that a copy of it has."""
    return bool(entry.upload_stop) or any(log.has_published(entry.update_indexes[0]) for log in state.step_logs)


def counts_in_any_stripe(state: ReplicaState, entry: StepEntry) -> bool:
    """Return whether a stripe has published the step, and no other origin has replaced it there."""
    return any(
        log.has_published(entry.update_indexes[0]) and progress.has_step(entry.author_id, entry.stop)
        for progress, log in zip(state.progress, state.step_logs, strict=True)
    )


def is_discarded(state: ReplicaState, entry: StepEntry) -> bool:
    """Return whether merges have discarded the step in all stripes that have published it, and there is one."""
    headers = (each.merged.header for each in state.progress if each.merged is not None)
    is_in_discarded = any(
        each.discarded and each.discarded.count_labels(entry.author_id, entry.stop - 1, entry.stop) for each in headers
    )
    return is_in_discarded and not counts_in_any_stripe(state, entry)


def has_lost_origin(state: ReplicaState, entry: StepEntry) -> bool:
    """Return whether the stripe of `entry` must give up that committed step for its origin.

    A join can have moved only some stripes before their first blocks, and two origins can have a stripe in common.
    The step therefore stays while any stripe has it, or may yet publish it.
    """
    if not entry.has_other_origin:
        return False
    entries = (log.find_entry(entry.update_indexes[0]) for log in state.step_logs)
    return all(each is None or each.has_other_origin for each in entries) and not counts_in_any_stripe(state, entry)


def is_stale(context: Context, entry: StepEntry) -> bool:
    """Return whether the step is over K rounds old, and over K blocks in every stripe that has yet to publish it.

    A step does not age while nobody trains, and a slow one may outlast many blocks that are close together.
    """
    state, update_index = context.state, entry.update_indexes[0]
    return not context.clock.is_recent(entry.saved_at) and all(
        progress.step_block_count - each.base_block_count > context.settings.staleness_limit_rounds
        for progress, log in zip(state.progress, state.step_logs, strict=True)
        if (each := log.find_entry(update_index)) is not None
    )


def has_caught_up(context: Context, route: OwnerRoute | None) -> bool:
    """Return whether all stripes have the blocks of a recent round.

    A report that has waited in a socket during sleep seems recent, except for the swarm time of its heartbeat.
    """
    clock = context.clock
    if route is None or clock.mixed_at is None:
        return False
    lag_s = max(clock.local_time - clock.mixed_at, clock.swarm_time - route.heartbeat.swarm_time)
    return lag_s <= _MAX_LAG_ROUNDS * clock.period_s + context.connections.timeouts.failure_s


def drop_step(context: Context, entry: StepEntry, stripe_indexes: Iterable[int]) -> None:
    """Drop the step of `entry` in those stripes, and count it unless another has dropped it before."""
    update_index, logs = entry.update_indexes[0], context.state.step_logs
    context.counters["stale_steps_dropped"] += all(log.find_factor(update_index) != 0 for log in logs)
    for index in stripe_indexes:
        if logs[index].find_entry(update_index) is not None:
            context.save_record(StepDropped(index, update_index))
