"""Gives up early on the last callees of a task, if they are silent.

A collection waits for all its peers, and in a large swarm some of them vanish in every round. Waiting for their
connections to time out would delay every block. A wrong guess costs only a round for the authors below that callee.
That holds only for steps, whose next block is due anyway. A few late updates would need a block of their own, which
costs every peer a download and hides them in no batch. So the calls for those are persistent instead: among thousands
of peers, one is always too busy to answer within a timeout.
"""

from collections.abc import Sequence

from pushsum.accounts.sums import Lane
from pushsum.aggregation.plan import SPARE_MEMBER_COUNT
from pushsum.base.contacts import Contact
from pushsum.roster.context import Context
from pushsum.rpc.calls import Call
from pushsum.wire.messages.collections import Collection
from pushsum.wire.messages.shares import CallBody

# In a smaller swarm, few collections lose a peer.
_MIN_MEMBER_COUNT = 64
# In failure timeouts: the wait for the answer to a ping or a dial, and for a punch and then a tunnel.
_SILENCE_TIMEOUTS, _ROUTE_TIMEOUTS = 0.25, 0.75


def needs_persistent_calls(context: Context, lane: Lane) -> bool:
    return lane not in (Lane.STEP, Lane.METRIC) and context.state.join_totals.member_count >= _MIN_MEMBER_COUNT


def start_collection_call(context: Context, collection: Collection, contact: Contact, body: CallBody) -> Call[CallBody]:
    return context.calls.start_call(contact, body, is_persistent=needs_persistent_calls(context, collection.kind.lane))


class StragglerWatch:
    def __init__(self, context: Context, lane: Lane) -> None:
        self._context = context
        self._lane = lane
        # When each straggler was last asked for a sign of life.
        self._probed_at: dict[Call[CallBody], float] = {}

    def cancel_silent_calls(self, calls: Sequence[Call[CallBody]], total_count: int) -> None:
        """`calls` has at least the unfinished ones of the task's `total_count` calls."""
        context, unfinished = self._context, [each for each in calls if not each.is_finished]
        is_large = context.state.join_totals.member_count >= _MIN_MEMBER_COUNT
        if self._lane is Lane.STEP and is_large and len(unfinished) <= min(SPARE_MEMBER_COUNT, total_count - 1):
            for call in unfinished:
                if call.contact.peer_id != context.state.peer_id and self._is_silent(call):
                    call.cancel()
                    context.counters["stragglers_dropped"] += 1

    def _is_silent(self, call: Call[CallBody]) -> bool:
        clock, connections = self._context.clock, self._context.connections
        connection, timeouts = connections.get_by_contact(call.contact), connections.timeouts
        probed_at = self._probed_at.get(call)
        if connection is not None and (probed_at is None or connection.heard_at >= probed_at):
            self._probed_at.pop(call, None)
            if not clock.is_due(connection.heard_at + timeouts.recently_heard_s):
                return False
            connections.ping(connection)
        timeout_count = _SILENCE_TIMEOUTS if connection is not None or call.contact.address else _ROUTE_TIMEOUTS
        return clock.is_due(self._probed_at.setdefault(call, clock.now) + timeout_count * timeouts.failure_s)
