"""What a peer finishes before `suspend` or `leave` returns. Stopping without either is safe, and only costs time.

Both wait until the peer's updates count on another disk, and its accounts have another owner. A leaver then gives the
entries that are not yet final to one successor. It first marks its own copies as in doubt for good, so that at most
one of the two disks can make them final, even if the leave is interrupted. The successor must have the leaver's
replica, whose other copies may have been destroyed.
"""

import enum
import math
from dataclasses import replace

from pushsum.accounts.joins import Join, decode_joins, encode_joins
from pushsum.accounts.records import EntryAdded, SlotsAdded
from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID
from pushsum.accounts.version import Version
from pushsum.engine.stripe import StripeInstance
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.join_gossip import JoinGossip
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.handover import Confirmation, SuccessorRequest
from pushsum.wire.messages.shares import CallBody


class Goal(enum.Enum):
    RUN = enum.auto()
    SUSPEND = enum.auto()
    LEAVE = enum.auto()


class Handover:
    def __init__(
        self, context: Context, neighbors: Neighbors, joins: JoinGossip, stripes: list[StripeInstance]
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._joins = joins
        self._stripes = stripes
        self.goal = Goal.RUN
        self._succession: Call[CallBody] | None = None
        # By stripe, what a successor must have. It does not follow later blocks, which could outrun a slow neighbor.
        self._required_versions: list[Version] = []
        self._retry_at = -math.inf
        # By stripe index, the time until which an account that this peer has agreed to take may arrive.
        self._expected_until: dict[int, float] = {}

    def set_goal(self, goal: Goal) -> None:
        if self._succession is not None:
            self._succession.cancel()
        self.goal, self._succession, self._required_versions = goal, None, []

    def handle_ownership_request(self, request: Request[CallBody], stripe_index: int) -> None:
        context = self._context
        if self.goal is not Goal.RUN or not context.state.has_joined:
            request.refuse()
            return
        self._expected_until[stripe_index] = context.clock.now + context.connections.timeouts.request_s
        request.send_reply(Confirmation())

    def handle_successor_request(self, request: Request[CallBody], body: SuccessorRequest) -> None:
        if len(request.payloads) != len(body.entries) or not all(request.payloads):
            raise ProtocolError(f"a SuccessorRequest must have {len(body.entries)} payloads that are not empty")
        if self.goal is not Goal.RUN or not self._context.state.has_joined:
            request.refuse()
            return
        for (stripe_index, entry), data in zip(body.entries, request.payloads, strict=True):
            self._context.save_record(EntryAdded(stripe_index, replace(entry, data=data, update_indexes=None)))
        self._joins.merge_joins(decode_joins(body.joins))
        request.send_reply(Confirmation())

    def advance(self, *, is_alone: bool) -> None:
        state, clock = self._context.state, self._context.clock
        self._expected_until = {
            index: until
            for index, until in self._expected_until.items()
            if not (self._stripes[index].ownership.owned_ids or clock.is_due(until))
        }
        own_join = state.joins.get(state.join_id)
        if self.goal is not Goal.LEAVE:
            if own_join is not None and own_join.has_left:
                self._joins.merge_joins({state.join_id: own_join.mark_left(has_left=False)})
            return
        if self._succession is not None and self._succession.is_finished and self._succession.reply is None:
            self._succession, self._retry_at = None, clock.now + clock.failure_retry_s
        is_ready = self._succession is None and self._find_stripe_blocker(is_alone=is_alone) is None
        if not (is_ready and own_join and clock.is_due(self._retry_at)):
            self._required_versions = []
            return
        self._update_required_versions()
        if candidates := [each for each in self._list_available() if self._has_required_versions(each)]:
            self._request_succession(self._context.rng.choice(candidates), own_join)

    def find_blocker(self, *, is_alone: bool) -> str | None:
        """Return what the handover is waiting for, or None if the peer may stop."""
        if not self._context.state.has_joined:
            return None
        if (blocker := self._find_stripe_blocker(is_alone=is_alone)) is not None:
            return blocker
        if self.goal is Goal.LEAVE and self._required_versions and self._list_available() and self._succession is None:
            return "no running peer has saved all blocks that it has"
        if self.goal is Goal.LEAVE and (self._succession is None or self._succession.reply is None):
            return "no running peer has agreed to be its successor"
        return None

    def _list_available(self) -> list[Neighbor]:
        return [each for each in self._neighbors.linked if each.capability is not Capability.UNAVAILABLE]

    def _update_required_versions(self) -> None:
        """Require the present versions at first, and again when an account or a chain appears or is replaced."""
        versions = [each.replica.version for each in self._stripes]
        if _list_ids(versions) != _list_ids(self._required_versions):
            self._required_versions = versions

    def _has_required_versions(self, neighbor: Neighbor) -> bool:
        return all(
            neighbor.versions.get(index, Version()).has_reached(version)
            for index, version in enumerate(self._required_versions)
        )

    def _find_stripe_blocker(self, *, is_alone: bool) -> str | None:
        has_available_neighbor = bool(self._list_available())
        for index, stripe in enumerate(self._stripes):
            term = stripe.ownership.term
            if stripe.author.has_uncounted_mass or stripe.step_author.log.entries:
                return f"its join or its updates are not yet published in stripe {index}"
            if stripe.replica.unreplicated and not is_alone:
                return f"no other peer has saved its last block of stripe {index}"
            has_account = stripe.ownership.owned_ids or stripe.ownership.is_transfer_spreading
            if has_available_neighbor and (has_account or index in self._expected_until):
                return f"no other peer has taken its account of stripe {index}"
            if term is not None and any(each.has_work for each in term.collectors) and self._neighbors.linked:
                return f"other stopping peers wait for it to publish their updates in stripe {index}"
        return None

    def _request_succession(self, successor: Neighbor, own_join: Join) -> None:
        context, state = self._context, self._context.state
        entries = [(index, entry) for index, log in enumerate(state.logs) for entry in log.entries]
        for index, log in enumerate(state.logs):
            if log.entries:
                context.save_record(SlotsAdded(index, log.list_entry_ids(), {UNKNOWN_ACCOUNT_ID: 1}))
        context.counters["exposed_uploads"] += len({index for index, entry in entries if entry.has_update})
        joins = encode_joins({state.join_id: own_join.mark_left(has_left=True)})
        request = SuccessorRequest(tuple((index, replace(entry, data=b"")) for index, entry in entries), joins)
        self._succession = context.calls.start_call(successor.contact, request, [entry.data for _, entry in entries])


def _list_ids(versions: list[Version]) -> list[set[int]]:
    return [{*each.heights, *each.heads} for each in versions]
