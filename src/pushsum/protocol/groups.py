"""Group mixing: once an epoch, a few dozen fast peers average with each other, each owning one stripe of the model.

One such exchange divides the variance by about the size of the group, for the bytes of two pairwise shares, which
each only halve it. It moves no weight. Pairs still balance weight, serve leaves, and take over when no group forms.
"""

from collections import deque
from dataclasses import dataclass

import numpy as np

from pushsum.errors import ProtocolError
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.matchmaking import Matchmaking
from pushsum.protocol.membership import Membership
from pushsum.protocol.messages import GroupRoster, StripeInvite, StripeRefinementRequest, StripeRequest, StripeUpload
from pushsum.protocol.pairs import Pairs, Purpose
from pushsum.protocol.shares import MAX_SHARE_MAGNITUDE
from pushsum.protocol.standing import Standing
from pushsum.protocol.stripe_member import StripeMember
from pushsum.protocol.stripe_owner import StripeOwner
from pushsum.protocol.stripes import Stripe
from pushsum.protocol.transfers import Transfers

# Below this, the handshakes and messages of a group cost more than its stripes save.
MIN_AUTO_PARAMETER_COUNT = 1_000_000
_MIN_CONTACT_COUNT = 2
# A peer must be able to upload and return its stripes well within an epoch.
_MAX_TRANSFER_ROUNDS = 0.35
_MAX_PACE_ROUNDS = 2.0
# Pairs take over after this many epochs without a group.
_FALLBACK_EPOCH_COUNT = 2.5
# A member above this multiple of its group's mean weight pushes half away, since uneven groups average fewer peers.
_HEAVY_WEIGHT_RATIO = 1.5
_MAX_EARLY_REQUEST_COUNT = 128
_MAX_GROUP_TIMEOUT_COUNT = 8


@dataclass(slots=True)
class _Group:
    roster: GroupRoster
    member: StripeMember
    owner: StripeOwner | None
    # The number of updates that the uploads include.
    update_count: int
    request_deadline: float


class Groups:
    def __init__(
        self,
        context: Context,
        connections: Connections,
        membership: Membership,
        transfers: Transfers,
        pairs: Pairs,
        standing: Standing,
    ) -> None:
        self._context = context
        self._connections = connections
        self._membership = membership
        self._transfers = transfers
        self._pairs = pairs
        self._standing = standing
        self.matchmaking = Matchmaking(context, connections, membership, standing, self._start_group)
        settings = context.settings
        is_large = context.state.schema.size >= MIN_AUTO_PARAMETER_COUNT and settings.share_encoding == "lattice"
        self._is_enabled = settings.mixing == "groups" or (settings.mixing == "auto" and is_large)
        self._group: _Group | None = None
        self._previous_group_id = 0
        self._epoch = self.matchmaking.epoch
        self._has_started_round = False
        self._joined_update_count = 0
        self._joined_at = context.now
        self._succeeded_at = -float("inf")
        # Requests from members whose roster arrived before this peer's.
        self._early_requests: deque[tuple[Connection, StripeRequest]] = deque(maxlen=_MAX_EARLY_REQUEST_COUNT)

    @property
    def is_mixing(self) -> bool:
        """Whether groups are doing this peer's mixing, so that it need not start pairwise exchanges."""
        is_recent = self._context.now - self._succeeded_at < _FALLBACK_EPOCH_COUNT * self.matchmaking.epoch_s
        return self._group is not None or (is_recent and self._is_eligible())

    @property
    def is_busy(self) -> bool:
        """Whether connections that look idle may be about to carry a roster or a stripe."""
        return self._group is not None or self.matchmaking.is_searching or self.matchmaking.is_matching

    def start_round(self) -> None:
        self._has_started_round = True
        if self._group is not None:
            self._group.member.drop_unawaited_uploads()
            self._close_if_overdue(self._group)
            self._advance()
        # A jump of the swarm clock moves the start of the next epoch.
        self._join_if_due()

    def handle_timer(self) -> None:
        self.matchmaking.handle_timer()
        self._advance()
        self._join_if_due()

    def handle_request(self, connection: Connection, request: StripeRequest) -> None:
        group = self._group
        if group is None and self.matchmaking.is_searching:
            self._early_requests.append((connection, request))
            return
        is_own_group = group is not None and group.roster.group_id == request.group_id
        if group is not None and is_own_group:
            group.member.request(connection, request.stripe_index)
        if not (group is not None and is_own_group and group.owner is not None and group.owner.invite(connection)):
            self._connections.send(connection, StripeInvite(request.group_id, 0, None))

    def handle_stripe_message(
        self, connection: Connection, message: StripeInvite | StripeUpload | StripeRefinementRequest
    ) -> None:
        group = self._group
        if group is None or group.roster.group_id != message.group_id:
            return
        if isinstance(message, StripeInvite):
            group.member.handle_invite(connection, message)
        elif isinstance(message, StripeRefinementRequest):
            group.member.handle_refinement_request(connection, message)
        elif group.owner is not None:
            group.owner.handle_upload(connection, message)

    def handle_activity(self, connection: Connection) -> None:
        """Called after every message, since a correction arrives and settles like any other share."""
        if self._group is not None:
            self._group.member.advance(connection)
            self._advance()

    def abandon(self, connection: Connection) -> None:
        """Go on without a closed or late connection."""
        self.matchmaking.abandon(connection)
        # A member dials dozens of owners at once, so those dials may well be late. The request deadline bounds them.
        if self._group is not None and not self._connections.is_open(connection):
            self._group.member.handle_closed(connection)
            if self._group.owner is not None:
                self._group.owner.handle_closed(connection)
            self._context.schedule(self._context.now)

    def _close_if_overdue(self, group: _Group) -> None:
        """Other traffic on a connection extends its waits, so one lost message could keep the group open forever."""
        if self._context.now > group.request_deadline + _MAX_GROUP_TIMEOUT_COUNT * self._connections.timeout_s:
            for connection in self._connections:
                if connection.waits:
                    self._connections.close(connection)

    def _is_eligible(self) -> bool:
        context, standing = self._context, self._standing
        is_fast = standing.pace.rounds < _MAX_PACE_ROUNDS and standing.pace.transfer_rounds < _MAX_TRANSFER_ROUNDS
        has_weight = not standing.defers_mass and not context.state.compute_owed_weight()
        is_active = context.can_move_mass and not context.is_handing_over and not standing.clock.is_stale
        return is_active and is_fast and has_weight and self._membership.contact_count >= _MIN_CONTACT_COUNT

    def _join_if_due(self) -> None:
        if not self._is_enabled:
            return
        epoch = self.matchmaking.epoch
        self._context.schedule(self.matchmaking.get_time(epoch + 1))
        if epoch == self._epoch:
            return
        self._epoch = epoch
        if self._group is None and self._has_started_round and self._transfers.budget.has_room and self._is_eligible():
            self._has_started_round = False
            self._joined_update_count, self._joined_at = self._context.state.receipts.count, self._context.now
            self._early_requests.clear()
            self.matchmaking.join(self._previous_group_id)

    def _start_group(self, matchmaker: Connection | None, roster: GroupRoster) -> None:
        context, bounds = self._context, self._context.state.schema.bounds
        _check_roster(roster, bounds)
        if roster.has_agreed:
            context.counters["agreements"] += 1
            self._record_success(self._joined_update_count)
            # Peers that nobody dials may form the same group every epoch, and agree only with each other.
            if not self._connections.is_reachable and not context.is_handing_over:
                self._pairs.start(Purpose.PULL)
        elif roster.owner_addresses and self._is_eligible():
            member, owner = StripeMember(context, self._connections, self._transfers, roster), None
            if roster.stripe_index is not None:
                stripe = Stripe.from_roster(roster, roster.stripe_index, bounds)
                owner = StripeOwner(context, self._connections, self._transfers, roster, stripe)
            deadline = context.now + self._connections.timeout_s / 2
            self._group = _Group(roster, member, owner, context.state.receipts.count, deadline)
            self._previous_group_id, context.is_in_group = roster.group_id, True
            self._dial_owners(matchmaker, roster, member)
        while self._early_requests:
            connection, request = self._early_requests.popleft()
            if self._connections.is_open(connection):
                self.handle_request(connection, request)
        self._advance()

    def _dial_owners(self, matchmaker: Connection | None, roster: GroupRoster, member: StripeMember) -> None:
        count = len(roster.owner_addresses)
        for index, address in enumerate(roster.owner_addresses):
            connection = matchmaker if address is None else self._connections.find(address)
            # Of two owners only one dials, and the other answers with its own request. Each dials half of the rest.
            is_dialer = roster.stripe_index is None or 0 < (index - roster.stripe_index) % count <= count // 2
            if connection is None and address is not None and is_dialer:
                connection = self._connections.connect(address)
            if connection is not None:
                member.request(connection, index)

    def _advance(self) -> None:
        group, context = self._group, self._context
        if group is None:
            return
        if group.owner is not None:
            group.owner.advance()
        if context.is_handing_over or context.is_due(group.request_deadline):
            group.member.cancel_requests()
        is_returning = group.owner is not None and (not group.owner.is_finished or self._transfers.is_sending_stripe)
        if is_returning or not group.member.is_finished:
            return
        self._group, context.is_in_group = None, False
        if 2 * group.member.returned_count < len(group.roster.owner_addresses) - 1:
            context.counters["groups_failed"] += 1
            return
        context.counters["groups_mixed"] += 1
        context.counters["group_members"] += group.roster.member_count
        self._record_success(group.update_count)
        if not context.is_handing_over:
            self._pairs.handle_group_mixed()
        if self._standing.weight > _HEAVY_WEIGHT_RATIO * group.roster.mean_weight and not context.is_handing_over:
            self._pairs.start(Purpose.PUSH)

    def _record_success(self, update_count: int) -> None:
        # A peer that was paused in the middle of its group has learned nothing recent.
        if self._standing.clock.is_too_old(self._joined_at, self._context.now):
            return
        self._succeeded_at = self._context.now
        self._standing.record_mix(self._standing.clock.time, update_count=update_count)


def _check_roster(roster: GroupRoster, bounds: tuple[int, ...]) -> None:
    owner_count, spreads = len(roster.owner_addresses), roster.spreads
    has_valid_counts = owner_count <= min(bounds[-1], roster.member_count) and 0 < roster.member_count < 2**16
    has_valid_index = roster.stripe_index is None or 0 <= roster.stripe_index < owner_count
    has_valid_spreads = len(spreads) == len(bounds) - 1 and np.all((spreads >= 0) & (spreads <= MAX_SHARE_MAGNITUDE))
    if not (has_valid_counts and has_valid_index and has_valid_spreads):
        raise ProtocolError(f"invalid roster with {owner_count} owners and {roster.member_count} members")
