"""What a peer finishes before `suspend` or `leave` returns. Stopping without either is safe, and only costs time.

Both wait until the peer's updates count on another disk, and its accounts have another owner. A leaver then goes on
with `succession.py`.
"""

import enum

from pushsum.accounts.sums import RESUMED_ACCOUNT_ID, UNKNOWN_ACCOUNT_ID
from pushsum.engine.share_sender import ShareSender, accept_remainder_share
from pushsum.engine.stripe import StripeInstance
from pushsum.engine.succession import Succession, accept_succession
from pushsum.roster.context import Context
from pushsum.roster.join_gossip import JoinGossip
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Request
from pushsum.wire.messages.handover import Confirmation, OwnershipRequest, RemainderShare, SuccessorRequest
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
        self._sender = ShareSender(context, neighbors)
        self.goal = Goal.RUN
        # Only while the goal is LEAVE.
        self._succession: Succession | None = None
        # By stripe index, the time until which an account that this peer has agreed to take may arrive.
        self._expected_until: dict[int, float] = {}

    def set_goal(self, goal: Goal) -> None:
        if self._succession is not None:
            self._succession.cancel()
        self.goal, self._succession = goal, None
        if goal is Goal.LEAVE:
            self._succession = Succession(self._context, self._neighbors, self._joins, self._stripes, self._sender)

    def handle_ownership_request(self, request: Request[CallBody], stripe_index: int) -> None:
        context = self._context
        if self.goal is not Goal.RUN or not context.state.has_joined:
            request.refuse()
            return
        if isinstance(request.body, OwnershipRequest):
            self._stripes[stripe_index].ownership.expect_transfer(request.body)
        self._expected_until[stripe_index] = context.clock.now + context.connections.timeouts.request_s
        request.send_reply(Confirmation())

    def handle_leaver_request(self, request: Request[CallBody], body: SuccessorRequest | RemainderShare) -> None:
        is_query = isinstance(body, RemainderShare) and not request.payloads
        if isinstance(body, RemainderShare) and body.share_id in self._context.state.received_share_ids:
            request.send_reply(Confirmation())
        elif is_query or self.goal is not Goal.RUN or not self._context.state.has_joined:
            request.refuse()
        elif isinstance(body, RemainderShare):
            accept_remainder_share(self._context, request, body)
        else:
            accept_succession(self._context, self._joins, request, body)

    def advance(self, *, is_alone: bool) -> None:
        state, clock = self._context.state, self._context.clock
        self._expected_until = {
            index: until
            for index, until in self._expected_until.items()
            if not (self._stripes[index].ownership.owned_ids or clock.is_due(until))
        }
        self._sender.advance()
        own_join = state.joins.get(state.join_id)
        if self._succession is None:
            if own_join is not None and own_join.has_left:
                self._joins.merge_joins({state.join_id: own_join.mark_left(has_left=False)})
            return
        is_ready = own_join is not None and self._find_stripe_blocker(is_alone=is_alone) is None
        self._succession.advance(is_ready=is_ready)

    def find_blocker(self, *, is_alone: bool) -> str | None:
        """Return what the handover is waiting for, or None if the peer may stop."""
        if not self._context.state.has_joined:
            return None
        if (blocker := self._find_stripe_blocker(is_alone=is_alone)) is not None:
            return blocker
        return None if self._succession is None else self._succession.find_blocker()

    def _find_stripe_blocker(self, *, is_alone: bool) -> str | None:
        has_available_neighbor = bool(self._neighbors.list_available())
        for index, stripe in enumerate(self._stripes):
            term = stripe.ownership.term
            if stripe.author.has_uncounted_mass or stripe.step_author.log.entries:
                return f"its join or its updates are not yet published in stripe {index}"
            if self.goal is Goal.LEAVE and len(stripe.step_author.log.remainder):
                return f"the unsent rows of its steps are not yet published in stripe {index}"
            if self.goal is Goal.LEAVE and (blocker := self._find_privacy_blocker(stripe)) is not None:
                return blocker
            if stripe.replica.unreplicated and not is_alone:
                return f"no other peer has saved its last block of stripe {index}"
            has_account = stripe.ownership.owned_ids or stripe.ownership.is_transfer_spreading
            if has_available_neighbor and (has_account or index in self._expected_until):
                return f"no other peer has taken its account of stripe {index}"
            if term is not None and any(each.has_work for each in term.collectors) and self._neighbors.linked:
                return f"other stopping peers wait for it to publish their updates in stripe {index}"
        return None

    def _find_privacy_blocker(self, stripe: StripeInstance) -> str | None:
        """A successor gets the entries that are not final unmasked."""
        if not (self._context.has_masked_batches and any(each.has_update for each in stripe.author.log.entries)):
            return None
        blocker = f"its updates are not yet final in stripe {stripe.layout.index}"
        if self._context.settings.small_batch_policy == "hold":
            rule = "with small_batch_policy=hold no successor may read them; suspend needs no finality"
            return f"{blocker}, because {_describe_doubt(stripe)}, and {rule}"
        return blocker if stripe.is_finality_due() else None


def _describe_doubt(stripe: StripeInstance) -> str:
    """Return why the entries that count are not final. A held batch shares the doubts of all its members."""
    accounts, entry_ids = stripe.replica.accounts, stripe.author.log.list_entry_ids()
    sums = (each for each in accounts.viable_sums.values() if any(key.is_in(each.manifest) for key in entry_ids))
    doubted_ids = {key for each in sums for key in each.header.doubts}
    if UNKNOWN_ACCOUNT_ID in doubted_ids:
        return "their batch has an update of a copied directory or of a leaver, which may never become final"
    if RESUMED_ACCOUNT_ID in doubted_ids:
        return "their batch has an update from before a restart, which can take 360 rounds while most peers sleep"
    return "an owner that must decide them is absent"
