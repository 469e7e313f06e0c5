"""Forming groups without a coordinator, once an epoch of the swarm clock.

Each epoch ranks all addresses by a hash. A peer asks its best-ranked contact, which redirects it to a better one if
it knows any, so the requests collect at the local minima. Each of those is a matchmaker for this epoch: it waits for a
short window, splits its pool into groups and sends out the rosters. A pool that is still small halfway through the
window is dissolved, and its members ask random contacts for their matchmakers instead. Nothing here is saved,
and a failure costs one epoch.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import numpy as np
import xxhash

from pushsum.protocol import policy
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.membership import VIEW_SIZE, Membership
from pushsum.protocol.messages import GroupAdmitted, GroupJoin, GroupRedirect, GroupRoster
from pushsum.protocol.standing import Standing
from pushsum.tensors import sketch

# A group exchange sends about two shares' worth of data, so this keeps the traffic per round equal to that of pairs.
EPOCH_ROUNDS = 2
_WINDOW_FRACTION = 0.2
_MAX_HOP_COUNT = 12
_MAX_POOL_SIZE = 160
_MIN_GROUP_SIZE = 3
_SMALL_POOL_RATIO = 0.55
# The rounding errors of a stripe end up with its owner, divided by the owner's weight.
_MIN_OWNER_WEIGHT_RATIO = 0.5
# An owner sends this many models' worth of corrections at most. With fewer owners, the members mix in pairs.
_MAX_MEMBERS_PER_OWNER = 5
# Each pair in a group costs a handshake and a dozen messages, which a stripe of this size outweighs.
_MIN_AUTO_STRIPE_SIZE = 40_000
_JOIN = "join"


@dataclass(slots=True)
class _Search:
    """This peer's own request."""

    join: GroupJoin
    hop_count: int = 0
    connection: Connection | None = None
    is_admitted: bool = False


@dataclass(slots=True)
class _Pool:
    epoch: int
    # The key None is this peer itself.
    joins: dict[Connection | None, GroupJoin] = field(default_factory=dict)


class Matchmaking:
    def __init__(
        self,
        context: Context,
        connections: Connections,
        membership: Membership,
        standing: Standing,
        on_roster: Callable[[Connection | None, GroupRoster], None],
    ) -> None:
        self._context = context
        self._connections = connections
        self._membership = membership
        self._standing = standing
        self._on_roster = on_roster
        self._search: _Search | None = None
        self._pool: _Pool | None = None
        self._checked_epoch = -1
        self._has_last_group_agreed = False
        self._max_group_size = context.settings.group_size
        if context.settings.mixing == "auto":
            size_limit = max(_MIN_GROUP_SIZE, context.state.schema.size // _MIN_AUTO_STRIPE_SIZE)
            self._max_group_size = min(self._max_group_size, size_limit)
        # The addresses under which others know this peer.
        self._own_addresses = {context.address}

    @property
    def epoch(self) -> int:
        # The tolerance keeps a timer that was set for the start of an epoch from rounding to the one before.
        return int(self._standing.clock.time / self.epoch_s + 1e-6)

    @property
    def epoch_s(self) -> float:
        return EPOCH_ROUNDS * self._context.period_s

    @property
    def is_searching(self) -> bool:
        return self._search is not None

    @property
    def is_matching(self) -> bool:
        return self._pool is not None

    def get_time(self, epoch: int, window_fraction: float = 0.0) -> float:
        """Return the local time of a point in the formation window of `epoch`."""
        clock_time = (epoch + window_fraction * _WINDOW_FRACTION) * self.epoch_s
        return self._context.now + clock_time - self._standing.clock.time

    def join(self, previous_group_id: int) -> None:
        state, epoch = self._context.state, self.epoch
        own_sketch = sketch.compute_sketch(state.holding.estimate, state.schema.bounds, epoch)
        self._end_search()
        self._search = _Search(GroupJoin(epoch, "", (), self._standing.build_profile(), previous_group_id, own_sketch))
        self._ask_next(self._search)
        self.handle_timer()

    def handle_timer(self) -> None:
        epoch, search = self.epoch, self._search
        if epoch != self._checked_epoch and (search or self._pool) and self._is_late(epoch):
            self._checked_epoch = epoch
            self._dissolve_small_pool()
            if search is not None and search is self._search and not search.is_admitted:
                self._exclude_and_ask_next(search)
        self._close_pool_if_due()
        if self._search is not None and self._is_past(self._search.join.epoch, 3.0):
            self._end_search()

    def handle_join(self, connection: Connection | None, join: GroupJoin) -> None:
        sketch.check_sketch(join.sketch, self._context.state.schema.bounds)
        if connection is not None:
            self._standing.observe(join.profile)
        if len(self._own_addresses) < _MAX_HOP_COUNT:
            self._own_addresses.add(join.address)
        if self._pool is not None and self._pool.epoch != join.epoch:
            self._close_pool_if_due()
        better_address = self._find_better_matchmaker(join)
        if better_address is None and self._can_admit(join):
            self._pool = self._pool or _Pool(join.epoch)
            self._pool.joins[connection] = join
            self._reply(connection, GroupAdmitted(join.epoch))
            self._context.schedule(self._context.now)
        else:
            self._reply(connection, GroupRedirect(join.epoch, better_address))

    def handle_reply(self, connection: Connection | None, reply: GroupAdmitted | GroupRedirect | GroupRoster) -> None:
        search = self._search
        if search is None or search.join.epoch != reply.epoch or search.connection is not connection:
            return
        if isinstance(reply, GroupAdmitted):
            search.is_admitted = True
            return
        if connection is not None:
            connection.waits.pop(_JOIN, None)
        if isinstance(reply, GroupRoster):
            self._search, self._has_last_group_agreed = None, reply.has_agreed
            self._on_roster(connection, reply)
        elif reply.address is None:
            self._exclude_and_ask_next(search)
        else:
            self._ask_next(search, reply.address)

    def abandon(self, connection: Connection) -> None:
        if self._pool is not None:
            self._pool.joins.pop(connection, None)
        if self._search is not None and self._search.connection is connection:
            self._exclude_and_ask_next(self._search)

    def _is_past(self, epoch: int, window_fraction: float) -> bool:
        return self._context.is_due(self.get_time(epoch, window_fraction))

    def _is_late(self, epoch: int) -> bool:
        """In the second half of the window, a new pool would stay small."""
        return self._is_past(epoch, 0.5)

    def _find_better_matchmaker(self, join: GroupJoin) -> str | None:
        if not self._is_late(join.epoch):
            best = self._find_best_address(join.epoch, join.excluded)
            return best if best is not None and _rank(join.epoch, best) < _rank(join.epoch, join.address) else None
        search = self._search
        is_usable = search is not None and search.is_admitted and search.join.address not in join.excluded
        return search.join.address if search is not None and is_usable and self._pool is None else None

    def _can_admit(self, join: GroupJoin) -> bool:
        if self._pool is None:
            return join.epoch == self.epoch and not self._is_late(join.epoch) and not self._standing.is_leaf
        return self._pool.epoch == join.epoch and len(self._pool.joins) < _MAX_POOL_SIZE

    def _close_pool_if_due(self) -> None:
        if self._pool is not None and self._is_past(self._pool.epoch, 1.0):
            pool, self._pool = self._pool, None
            self._send_rosters(pool)

    def _get_candidates(self, excluded: tuple[str, ...]) -> list[str]:
        leaves = self._membership.get_leaf_addresses()
        late = {connection.address for connection in self._connections if connection.is_late_dial}
        skipped = leaves.union(excluded, late)
        return [address for address in self._membership.get_addresses() if address not in skipped]

    def _find_best_address(self, epoch: int, excluded: tuple[str, ...]) -> str | None:
        return min(self._get_candidates(excluded), key=lambda address: _rank(epoch, address), default=None)

    def _exclude_and_ask_next(self, search: _Search) -> None:
        search.join = replace(search.join, excluded=(*search.join.excluded, search.join.address))
        self._ask_next(search)

    def _ask_next(self, search: _Search, address: str | None = None) -> None:
        epoch = search.join.epoch
        if address is None and not self._is_late(epoch):
            address = self._find_best_address(epoch, search.join.excluded)
        elif address is None and (candidates := self._get_candidates(search.join.excluded)):
            address = self._context.rng.choice(candidates)
        if address is None or search.hop_count >= _MAX_HOP_COUNT or self._is_past(epoch, 1.0):
            self._end_search()
            return
        if search.connection is not None:
            search.connection.waits.pop(_JOIN, None)
        search.join = replace(search.join, address=address)
        search.hop_count += 1
        search.is_admitted = False
        if address in self._own_addresses:
            search.connection = None
            self.handle_join(None, search.join)
        else:
            search.connection = self._connections.connect(address)
            self._connections.ask(search.connection, search.join, _JOIN)

    def _end_search(self) -> None:
        search, self._search = self._search, None
        if search is not None and search.connection is not None:
            search.connection.waits.pop(_JOIN, None)

    def _reply(self, connection: Connection | None, reply: GroupAdmitted | GroupRedirect | GroupRoster) -> None:
        if connection is None:
            self.handle_reply(None, reply)
        else:
            self._connections.send(connection, reply)

    def _dissolve_small_pool(self) -> None:
        pool = self._pool
        expected_size = min(self._max_group_size, len(self._get_candidates(())), VIEW_SIZE)
        if pool is not None and len(pool.joins) < _SMALL_POOL_RATIO * expected_size:
            self._pool = None
            for connection in pool.joins:
                self._reply(connection, GroupRedirect(pool.epoch, None))

    def _send_rosters(self, pool: _Pool) -> None:
        # Dealing the members of each previous group in turn keeps peers that already agree apart.
        members = sorted(pool.joins.items(), key=lambda item: (item[1].previous_group_id, item[1].profile.weight))
        group_count = math.ceil(len(members) / self._max_group_size)
        for index in range(group_count):
            self._send_roster(pool.epoch, dict(members[index::group_count]))

    def _send_roster(self, epoch: int, joins: dict[Connection | None, GroupJoin]) -> None:
        context, bounds = self._context, self._context.state.schema.bounds
        weights = np.array([join.profile.weight for join in joins.values()])
        sketches = np.array([join.sketch for join in joins.values()], np.float64)
        mean_sketch = np.average(sketches, axis=0, weights=weights if weights.sum() > 0 else None)
        distances = np.array([sketch.estimate_rms(each - mean_sketch, bounds) for each in sketches])
        # Hysteresis: each epoch's sketches have new noise, which would end an agreement just within the tolerance.
        margin = 1 if self._has_last_group_agreed else 2
        has_agreed = len(joins) > 1 and policy.is_agreement(context, margin * distances.max(axis=0), mean_sketch)
        mean_weight = float(weights.mean())
        owners = [
            connection
            for connection, join in joins.items()
            if (context.address if connection is None else connection.address) is not None
            and join.profile.weight >= _MIN_OWNER_WEIGHT_RATIO * mean_weight
        ][: context.state.schema.size]
        min_owner_count = max(_MIN_GROUP_SIZE - 1, len(joins) / _MAX_MEMBERS_PER_OWNER)
        if has_agreed or len(joins) < _MIN_GROUP_SIZE or len(owners) < min_owner_count:
            owners = []
        roster = GroupRoster(
            epoch=epoch,
            group_id=context.rng.getrandbits(63),
            owner_addresses=tuple(None if owner is None else owner.address for owner in owners),
            stripe_index=None,
            member_count=len(joins),
            mean_weight=mean_weight,
            spreads=policy.estimate_spreads(distances, weights),
            has_agreed=has_agreed,
        )
        for connection in joins:
            stripe_index = owners.index(connection) if connection in owners else None
            self._reply(connection, replace(roster, stripe_index=stripe_index))


def _rank(epoch: int, address: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{epoch}:{address}".encode("utf-8", "replace"))
