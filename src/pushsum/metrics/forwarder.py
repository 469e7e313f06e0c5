"""Moves the sums that this peer holds: toward the owner once their window has closed, and to any peer before a stop.

Every peer on the way keeps a copy, and sends it again to each new owner. The manifests make copies harmless.
"""

import math
from collections.abc import Sequence
from itertools import islice

from pushsum.base.contacts import Contact
from pushsum.metrics.state import HANDED_OVER, HeldSum, MetricsState
from pushsum.metrics.totals import has_enough_contributors
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.roster.owners import OwnerRoute
from pushsum.rpc.calls import Call
from pushsum.wire.messages.metrics import MAX_SUMS_PER_REQUEST, MetricSumsRequest
from pushsum.wire.messages.shares import CallBody

# A stopping peer asks further receivers after this long without an answer.
_RECEIVER_INTERVAL_S = 0.25
# The sums of a stopped peer then survive the crash of one.
_RECEIVER_COUNT = 2


class SumForwarder:
    def __init__(self, context: Context, state: MetricsState) -> None:
        self._context = context
        self._state = state
        # Each with its sums, and the value of their `forwarded_for` if it succeeds.
        self._calls: list[tuple[Call[CallBody], list[HeldSum], int]] = []
        self._sent_at = self._failed_at = -math.inf
        # The peers that have not taken the sums of the present stop.
        self._asked_ids: set[int] = set()

    def finish_calls(self) -> None:
        for call, sums, destination in self._calls:
            if call.reply is not None:
                self._asked_ids.discard(call.contact.peer_id)
                for each in sums:
                    each.forwarded_for, each.needs_copy = destination, False
            elif call.is_finished:
                self._failed_at = self._context.clock.now
        self._calls = [each for each in self._calls if not each[0].is_finished]

    def list_unsent_sums(self, route: OwnerRoute | None) -> list[HeldSum]:
        """Return the sums that would be lost if this peer stopped."""
        destinations = (HANDED_OVER, route.heartbeat.owner.incarnation if route else HANDED_OVER)
        held = (each for sums in self._state.sums.values() for each in sums.values())
        return [each for each in held if each.forwarded_for not in destinations]

    def forward_to_owner(self, route: OwnerRoute) -> None:
        context, state, destination = self._context, self._state, route.heartbeat.owner.incarnation
        self._asked_ids.clear()
        # A call to a former next hop may take long to fail.
        is_sending = any(call.contact.peer_id == route.next_hop_id for call, _, _ in self._calls)
        if is_sending or (connection := context.connections.get_by_peer_id(route.next_hop_id)) is None:
            return
        held = (each for end_round in state.active_end_rounds for each in state.sums.get(end_round, {}).values())
        sums = [each for each in held if each.forwarded_for != destination]
        if sums and context.clock.is_due(self._failed_at + context.clock.period_s / 2):
            self._send_sums(connection.contact, sums, destination)

    def copy_collected_sums(self, route: OwnerRoute, neighbors: Neighbors) -> None:
        """Have a neighbor keep the owner's sums. A next owner could not collect those of authors that have stopped."""
        context, held = self._context, (each for sums in self._state.sums.values() for each in sums.values())
        if self._calls or not (sums := [each for each in held if each.needs_copy]):
            return
        available = neighbors.list_available()
        if available and context.clock.is_due(self._failed_at + context.clock.period_s / 2):
            receiver = max(available, key=lambda each: (each.capability, context.rng.random()))
            self._send_sums(receiver.contact, sums, route.heartbeat.owner.incarnation)

    def expects_reply(self) -> bool:
        return bool(self._calls) and not self._context.clock.is_due(self._sent_at + _RECEIVER_INTERVAL_S)

    def hand_over_sums(self, sums: list[HeldSum], receivers: Sequence[Contact], min_contributor_count: int) -> None:
        """Send `sums` to the first `receivers` that have not been asked, unless an answer may be about to come.

        A sum in which a name has fewer than `min_contributor_count` contributors exposes them, so it goes to only one.
        """
        clock = self._context.clock
        if self.expects_reply():
            return
        for contact in islice((each for each in receivers if each.peer_id not in self._asked_ids), _RECEIVER_COUNT):
            self._asked_ids.add(contact.peer_id)
            self._send_sums(contact, sums, HANDED_OVER)
            clock.schedule(clock.now + _RECEIVER_INTERVAL_S)
            sums = [each for each in sums if has_enough_contributors(each.content.totals, min_contributor_count)]
            if not sums:
                return

    def _send_sums(self, contact: Contact, sums: list[HeldSum], destination: int) -> None:
        self._sent_at = self._context.clock.now
        for start in range(0, len(sums), MAX_SUMS_PER_REQUEST):
            part = sums[start : start + MAX_SUMS_PER_REQUEST]
            call = self._context.calls.start_call(contact, MetricSumsRequest(tuple(each.content for each in part)))
            self._calls.append((call, part, destination))
