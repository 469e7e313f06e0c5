"""Lets a copy take the place of its original, once all members have shown that the directory was only moved.

The original had stopped cleanly. Had it run since, it would have changed its accounts and published its entries, and a
member would have that. So the copy waits until it is connected to all members at once, and has what each has. One of
them must not be a copy too, or it could lack the same later joins. The copy then writes the next block of the
original's accounts, and opens the account that its entries doubt, which decides that doubt.
"""

from collections.abc import Sequence

from pushsum.accounts.joins import select_members
from pushsum.accounts.records import MoveDecided
from pushsum.accounts.state import PossibleMove
from pushsum.engine.stripe import StripeInstance
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbor, Neighbors


class MoveCheck:
    def __init__(self, context: Context, neighbors: Neighbors, stripes: Sequence[StripeInstance]) -> None:
        self._context = context
        self._neighbors = neighbors
        self._stripes = stripes
        self._link_at = context.clock.now + context.clock.period_s

    def advance(self, joins_digest: int) -> None:
        if (move := self._context.state.move) is None:
            return
        if self._has_original_run(move):
            self._context.save_record(MoveDecided())
        elif self._is_confirmed(move, joins_digest):
            for stripe, heights in zip(self._stripes, move.heights, strict=True):
                is_doubted = any(move.account_id in each.slots for each in stripe.author.log.entries)
                stripe.ownership.take_accounts([*heights, *([move.account_id] if is_doubted else [])])
            self._context.save_record(MoveDecided())
        elif self._context.clock.is_due(self._link_at):
            self._link_members()

    def _link_members(self) -> None:
        """Only partners report their state. The pauses grow, since a member may be absent for good."""
        context, members = self._context, select_members(self._context.state.joins).items()
        self._link_at = context.clock.now + max(context.clock.period_s, context.uptime_s)
        self._neighbors.add_surplus_partners(
            join.peer_id or key for key, join in members if key != context.state.join_id
        )

    def _has_original_run(self, move: PossibleMove) -> bool:
        replicas = (each.replica for each in self._stripes)
        return self._context.connections.get_by_peer_id(move.former_id) is not None or any(
            replica.accounts.heights.get(key) != height
            for replica, heights in zip(replicas, move.heights, strict=True)
            for key, height in heights.items()
        )

    def _is_confirmed(self, move: PossibleMove, joins_digest: int) -> bool:
        state = self._context.state
        if len(reporting := self._neighbors.list_reporting()) < state.join_totals.member_count - 1:
            return False
        peer_ids = [each.contact.peer_id for each in reporting if self._has_same_state(each, joins_digest)]
        join_ids = {state.join_id, *map(state.joins.find_join_id, peer_ids)}
        return join_ids.issuperset(select_members(state.joins)) and not set(move.witness_ids).isdisjoint(peer_ids)

    def _has_same_state(self, neighbor: Neighbor, joins_digest: int) -> bool:
        """Return whether `neighbor` has this peer's joins and accounts, among them one with a live owner.

        An original that starts from now on passes its accounts to that owner, as this copy does.
        """
        if neighbor.report is None or neighbor.report.joins_digest != joins_digest:
            return False
        return all(
            (route := stripe.tracker.route) is not None
            and (version := neighbor.versions.get(stripe.layout.index)) is not None
            and version.heights == stripe.replica.accounts.heights
            and route.heartbeat.account_id in version.heights
            for stripe in self._stripes
        )
