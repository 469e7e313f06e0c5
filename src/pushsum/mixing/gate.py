"""The mixing gate: whether mass may be uploaded, gossiped, published or credited now.

Conservation does not depend on the gate. It keeps an update from being magnified, which happens when mass is divided by
less weight than it was meant for, or reaches a mean by two paths. Each answer is None, or a `Wait`:

    reason          upload  gossip  publish  credit   longest wait
    NO_GROUP          x       x       x               until the peer has a group
    SYNCING           x       x       x               until all members have synced, or enough have merged
    MISSING_WEIGHT    x                               MAX_WITHHOLDING_ROUNDS, or departure_timeout_s if that is less
    FORMER_OWNER      x                               MAX_WITHHOLDING_ROUNDS
    REGROUPING                x                       until the new coordinator answers
    STALE                     x                       MAX_STALE_ROUNDS while connected
    PAUSED                    x       x               Timeouts.member_drop_s
    NEW_MEMBER                x                       Timeouts.member_drop_s
    CORRECTION                x                       MAX_WITHHOLDING_ROUNDS
    OWNER_CHANGE              x                       Timeouts.sum_transfer_s
    LATE_MASS                         x               MAX_WITHHOLDING_ROUNDS
    HEAVY_SHARE                                x      until enough weight is connected

A `check_` method changes nothing but the timer. A `request_` method precedes the action itself, and records its answer.
"""

import enum
import math
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.ledger.shares import Contact, ShareKind
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.coordinator.formation import Formation
from pushsum.mixing.former_owners import FormerOwners
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.heavy_shares import MAX_MAGNIFICATION, HeavyShares
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.pending_weight import PendingWeight
from pushsum.wire.configuration import get_min_size
from pushsum.wire.versions import Feature

# A share that waits is delivered again once a round, so a refusal that is older than this has ended.
_CREDIT_REFUSAL_EXPIRY_ROUNDS = 2


class WaitReason(enum.Enum):
    """The values are those of `Status.wait_reason`."""

    # A peer that is looking for a group keeps its estimate, which is then cheaper to replace.
    NO_GROUP = "no_group"
    # Members have yet to sync, which other payloads would delay. No publish could make any of them current.
    SYNCING = "syncing"
    # The group has less weight than the pending mass is meant for (`member/pending_weight.py`).
    MISSING_WEIGHT = "missing_weight"
    # A former owner may hold mass that cancels a late share in the pending mass (`former_owners.py`).
    FORMER_OWNER = "former_owner"
    # The configuration is not from the coordinator that this peer follows now.
    REGROUPING = "regrouping"
    # A stale group first gets the time to merge into a current one, where its mass enters at a limited rate.
    STALE = "stale"
    # After a pause of this process, the configuration may count members that have gone elsewhere.
    PAUSED = "paused"
    # The previous group of a new member may still count it, and gossip with its weight.
    NEW_MEMBER = "new_member"
    # The mean counts a member at the group's estimate instead of its own, so gossip would send mass that is not there.
    CORRECTION = "correction"
    # Until the previous owner's sum has arrived, the group's mean lacks what that owner got by gossip.
    OWNER_CHANGE = "owner_change"
    # The stripe's mean may count an update twice (`late_mass.py`).
    LATE_MASS = "late_mass"
    # The share was meant for more weight than is connected (`heavy_shares.py`).
    HEAVY_SHARE = "heavy_share"


class Wait(NamedTuple):
    reason: WaitReason
    # The value of `Clock.now` by which the wait ends unless its cause recurs. Infinity if only an event ends it.
    deadline: float = math.inf


class MixingGate(MixingComponent):
    def __init__(
        self,
        context: MixingContext,
        formation: Formation,
        pending_weight: PendingWeight,
        late_mass: LateMass,
        heavy_shares: HeavyShares,
    ) -> None:
        super().__init__(context)
        self._formation = formation
        self._pending_weight = pending_weight
        self._late_mass = late_mass
        self._heavy_shares = heavy_shares
        self._former_owners = FormerOwners(context)
        # The latest timed wait of each action. It is over once its deadline has passed.
        self._gossip_wait = self._publish_wait = Wait(WaitReason.PAUSED, -math.inf)
        # By stripe index, the publishes that were refused in the last round.
        self._withheld: dict[int, Wait] = {}
        self._active_at = self._clock.now
        self._stale_since: float | None = None
        self._correction_wait: Wait | None = None
        # Whether the group was stale at the last publish, although its members had merged.
        self._is_awaiting_gossip = False
        self._credit_refused_at = -math.inf

    @property
    def is_waiting_for_weight(self) -> bool:
        """Whether the pending mass lacks weight, whatever else it waits for."""
        return self._pending_weight.find_wait_deadline() is not None

    @property
    def is_withholding_mass(self) -> bool:
        """Whether a publish or the credit of a share waits."""
        return bool(self._withheld) or self.check_credit() is not None

    def is_publish_withheld(self, index: int) -> bool:
        return index in self._withheld

    def find_wait(self, *, is_leaving: bool) -> Wait | None:
        """Return the present wait that affects this peer's own updates most, or None if nothing waits."""
        wait = self.check_upload(is_leaving=is_leaving) or self._check_former_owners()
        if self._group.owned_stripes:
            wait = wait or self.check_publish() or next(iter(self._withheld.values()), None) or self.check_gossip()
        return wait or self.check_credit()

    def check_group(self) -> Wait | None:
        """Return a wait unless this peer has a group to mix in."""
        has_group = len(self._group.configuration.members) > 1 or get_min_size(self._settings.group_size) == 1
        return None if has_group and not self._formation.is_withdrawn else Wait(WaitReason.NO_GROUP)

    def check_upload(self, *, is_leaving: bool) -> Wait | None:
        """Return why no stripe may be uploaded or offered. With `is_leaving`, the members' syncs do not go first."""
        return self.check_invited_upload() or (None if is_leaving else self._check_syncs())

    def check_invited_upload(self) -> Wait | None:
        """Return why an invitation must be declined, which aborts its batch."""
        if (wait := self.check_group()) or (deadline := self._pending_weight.find_wait_deadline()) is None:
            return wait
        return Wait(WaitReason.MISSING_WEIGHT, deadline)

    @property
    def learns_of_merges(self) -> bool:
        """False if the coordinator runs release 0.3, which broadcasts no change of `Member.is_merged` alone."""
        connection = self._connections.get_by_contact(self._group.configuration.coordinator)
        return connection is None or Feature.SUM_RECOVERY in connection.features

    def check_gossip(self) -> Wait | None:
        """Return why this peer may neither start nor answer an exchange."""
        if wait := self.check_group() or self._check_syncs():
            return wait
        if not self._formation.is_settled:
            return Wait(WaitReason.REGROUPING)
        wait = self._check_staleness() or self._check_deadline(self._gossip_wait)
        return wait or self._check_deadline(self._correction_wait)

    def check_publish(self) -> Wait | None:
        """Return why no stripe may be published."""
        return self.check_group() or self._check_syncs() or self._check_deadline(self._publish_wait)

    def check_credit(self) -> Wait | None:
        """Return why a share was refused at its last delivery."""
        is_recent = self._clock.now - self._credit_refused_at <= _CREDIT_REFUSAL_EXPIRY_ROUNDS * self._clock.period_s
        return Wait(WaitReason.HEAVY_SHARE) if is_recent else None

    def request_stripe_upload(self, index: int) -> Wait | None:
        """Return why the stripe `index` may not be uploaded, and contact the former owners that it waits for."""
        if not self._late_mass.has_dominant_late_share(index) or self._former_owners.confirm_settled():
            return None
        return Wait(WaitReason.FORMER_OWNER, self._former_owners.deadline)

    def start_publish_round(self) -> bool:
        """Start a round's publishes. Return whether the group needs a round of gossip before one makes it current.

        Late shares may have repeated an update in a stale group.
        """
        needs_gossip = self._clock.is_stale and not self._is_awaiting_gossip
        self._is_awaiting_gossip = self._clock.is_stale and self._group.configuration.is_mixed
        self._withheld.clear()
        return needs_gossip

    def request_stripe_publish(self, index: int, swarm_weight: float, *, has_partners: bool) -> Wait | None:
        """Return why the stripe `index` may not be published in this round. Call it once a round.

        `swarm_weight` is the connected weight, and `has_partners` says whether another group is known.
        """
        if round_count := self._late_mass.assess_publish(index, swarm_weight, has_partners=has_partners):
            self._withheld[index] = Wait(WaitReason.LATE_MASS, self._clock.now + round_count * self._clock.period_s)
            self._counters["publishes_withheld"] += 1
        return self._withheld.get(index)

    def request_credit(self, kind: ShareKind, weight: float, *, is_overdue: bool) -> Wait | dict[Contact, float]:
        """Return why a share that was meant for `weight` may not be credited, or else the fractions to pass on.

        `is_overdue` says whether the share has waited for the departure timeout.
        """
        if kind.is_upload:
            return {}
        # The configuration may still count weight that this peer has just handed over.
        released_weight = max(0, self._group.own_member.weight - self._state.holding.mixing_weight)
        group_weight = self._group.configuration.weight - released_weight
        is_withheld = kind is ShareKind.WITHHELD
        if is_withheld:
            # It may be a leaver's provisional mass, which the estimate already reflects.
            group_weight -= self._group.configuration.provisional_weight
        max_magnification = 1 if is_withheld and not is_overdue else MAX_MAGNIFICATION
        if weight <= to_float(group_weight) * max_magnification:
            return {}
        # This peer's own updates stay here, and its group merges to get their weight. No group seeks a leaver's.
        is_own = is_withheld and weight <= to_float(self._state.joined_weight)
        if not is_own and (parts := self._heavy_shares.divide_share(weight, max_magnification)):
            return parts
        self._credit_refused_at = self._clock.now
        return Wait(WaitReason.HEAVY_SHARE)

    def detect_pause(self) -> None:
        """Start the wait after a pause if the previous call was over a timeout ago."""
        now, timeouts = self._clock.now, self._connections.timeouts
        was_paused, self._active_at = now - self._active_at > timeouts.base_s, now
        if was_paused and len(self._group.configuration.members) > 1 and self._late_mass.has_dominant_peer:
            self._gossip_wait = self._publish_wait = Wait(WaitReason.PAUSED, now + timeouts.member_drop_s)

    def track_staleness(self) -> None:
        """Note since when this peer has been both stale and connected."""
        if not self._clock.is_stale:
            self._stale_since = None
        elif self._stale_since is None or not self._connections:
            self._stale_since = self._clock.now

    def reconfigure(self, change: GroupChange) -> None:
        """Start the waits that `change` calls for. Call it after `LateMass.reconfigure`."""
        (old, new, moved_stripes), now = change, self._clock.now
        self._former_owners.add_owners(old.by_peer_id[old.owner_ids[index]].contact for index in moved_stripes)
        self._withheld = {index: wait for index, wait in self._withheld.items() if index in self._group.owned_stripes}
        self._is_awaiting_gossip &= bool(self._group.owned_stripes)
        # The sum comes from the previous owner or, if that is in another group now, in parts from the members.
        if any(index in self._group.owned_stripes for index in moved_stripes):
            wait = Wait(WaitReason.OWNER_CHANGE, now + self._connections.timeouts.sum_transfer_s)
            self._gossip_wait = max(self._gossip_wait, wait, key=lambda each: each.deadline)
        if not new.has_pending_correction:
            self._correction_wait = None
        elif not self.learns_of_merges:
            # The flag may have stayed set since an earlier merge, so each new member starts another wait.
            has_new_member = any(each.contact.peer_id not in old.by_peer_id for each in new.members)
            if has_new_member or self._correction_wait is None:
                deadline = now + tuning.MAX_STALE_ROUNDS * self._clock.period_s
                self._correction_wait = Wait(WaitReason.CORRECTION, deadline)
        elif self._correction_wait is None:
            self._correction_wait = Wait(
                WaitReason.CORRECTION, now + tuning.MAX_WITHHOLDING_ROUNDS * self._clock.period_s
            )
        new_weight = sum(each.weight for each in new.members if each.contact.peer_id not in old.by_peer_id)
        if new_weight > tuning.STALE_WEIGHT_FRACTION * new.weight and self._late_mass.has_dominant_peer:
            self._gossip_wait = Wait(WaitReason.NEW_MEMBER, now + self._connections.timeouts.member_drop_s)

    def _check_syncs(self) -> Wait | None:
        configuration = self._group.configuration
        return Wait(WaitReason.SYNCING) if configuration.is_forming else None

    def _check_deadline(self, wait: Wait | None) -> Wait | None:
        return None if wait is None or self._clock.is_due(wait.deadline) else wait

    def _check_staleness(self) -> Wait | None:
        clock = self._clock
        if not clock.is_stale or self._is_awaiting_gossip:
            return None
        stale_since = clock.now if self._stale_since is None else self._stale_since
        deadline = stale_since + tuning.MAX_STALE_ROUNDS * clock.period_s
        return Wait(WaitReason.STALE, deadline) if clock.now <= deadline else None

    def _check_former_owners(self) -> Wait | None:
        deadline, indexes = self._former_owners.deadline, self._state.holding.pending
        is_waiting = self._clock.now < deadline and any(map(self._late_mass.has_dominant_late_share, indexes))
        return Wait(WaitReason.FORMER_OWNER, deadline) if is_waiting else None
