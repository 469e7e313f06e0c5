"""When a member of a group releases provisional mass, and how much.

The mass is for the *missing* weight: what the members joined with, and the members that have suspended or left since,
less what the group holds. It is released only as the held weight rises and the missing weight falls together. A new
peer's own weight therefore releases nothing, whether that peer stays or hands it over.
"""

import math
from dataclasses import replace

import numpy as np

from pushsum.base import tuning
from pushsum.ledger.provisional_account import WeightBalance
from pushsum.ledger.records import ProvisionalWeightSet
from pushsum.ledger.shares import MassShare, RawBlock, ShareKind
from pushsum.ledger.weights import to_float
from pushsum.mixing import provisional_weight
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.heavy_shares import HeavyShares
from pushsum.wire.configuration import Member, get_min_size


class WeightReturn(MixingComponent):
    def __init__(self, context: MixingContext, heavy_shares: HeavyShares) -> None:
        super().__init__(context)
        self._heavy_shares = heavy_shares
        # Since when the group has held over half of the weight that its members and the withdrawn peers joined with.
        self._majority_since = math.inf

    @property
    def is_over(self) -> bool:
        """Whether the missing weight has returned, or is not expected any more."""
        return self._has_regained_weight(self._compute_balance()) or self._is_rest_departed()

    @property
    def lacks_weight(self) -> bool:
        """Whether weight is missing even if that of members who have yet to merge counts."""
        return not self._is_negligible(self._compute_balance(includes_unmerged=True).missing_weight)

    @property
    def is_weight_returning(self) -> bool:
        """Whether the group counts returned weight whose part of this peer's provisional mass is not released yet."""
        holding = self._state.holding
        saved, coordinator = holding.provisional_account.balance, self._group.configuration.members[0]
        if saved is None or not holding.provisional_mass or coordinator.provisional_weight is None:
            return False
        return _compute_returned_weight(saved, self._compute_balance(includes_unmerged=True)) > 0

    @property
    def has_excess_weight(self) -> bool:
        """Whether the members count with more provisional weight than is missing, beyond one unit each."""
        group = self._group.configuration
        return group.provisional_weight > max(0, self._compute_balance().missing_weight) + len(group.members)

    def record_withdrawals(self, change: GroupChange) -> None:
        old_members = change.old.by_peer_id
        withdrawn_weights = {
            new.joined_peer_id: old.joined_weight
            for peer_id, new in change.new.by_peer_id.items()
            if not new.joined_weight and (old := old_members.get(peer_id)) and old.joined_weight
        }
        provisional_weight.record_withdrawals(self._writer, withdrawn_weights)

    def advance(self) -> None:
        """Release the mass of the weight that has returned, and count with no more weight than is missing."""
        holding, now = self._state.holding, self._clock.now
        if not self._group.own_member.joined_weight:
            # In a handover, the group no longer counts the weight that this peer's mass waits for.
            return
        balance = self._compute_balance()
        has_majority = self._has_majority() and balance.present_weight > balance.missing_weight
        self._majority_since = min(self._majority_since, now) if has_majority else math.inf
        if self._has_regained_weight(balance):
            self._release_all(is_rest_departed=False)
        elif holding.provisional_weight or holding.provisional_mass:
            self._advance_account(balance)
            if self._is_rest_departed():
                self._expire_account()
            elif self._group.own_member.provisional_weight and holding.provisional_weight > (
                limit := self._compute_limit(balance.missing_weight)
            ):
                self._writer.write(ProvisionalWeightSet(limit))

    def _expire_account(self) -> None:
        """Drop the provisional weight. In the swarm's only group, mass that is no trainer's goes on waiting."""
        state = self._state
        is_needed = provisional_weight.has_provisional_updates(state) and not provisional_weight.has_training(state)
        if is_needed and not self._may_have_partners():
            provisional_weight.drop_provisional_weight(self._writer)
            provisional_weight.save_account(self._writer, replace(state.holding.provisional_account, is_expired=True))
        else:
            self._release_all(is_rest_departed=True)

    def _release_all(self, *, is_rest_departed: bool) -> None:
        """Release all mass. If it is for more weight than the group holds, other groups share it, or it waits."""
        state, holding, units = self._state, self._state.holding, self._compute_required_weight()
        is_cancelled = is_rest_departed and provisional_weight.has_training(state)
        is_heavy = units > max(0, self._group.configuration.merged_weight) and not is_cancelled
        previous = {index: np.copy(holding.pending.get(index, 0.0)) for index in holding.provisional_mass if is_heavy}
        provisional_weight.release_mass(self._context, 1.0, is_rest_departed=is_rest_departed)
        for index, mass in previous.items():
            block = RawBlock(index, to_float(units), (holding.pending[index] - mass) / to_float(units))
            self._transfers.commit(state.own_contact, MassShare(ShareKind.WITHHELD, block))

    def _compute_required_weight(self) -> int:
        """Return the weight over which inherited mass must spread, or 0 if this peer has inherited none."""
        state, inherited_weights = self._state, self._state.holding.provisional_account.inherited_weights
        total_weight = sum((inherited_weights | {state.ledger.joined_peer_id: state.joined_weight}).values())
        return int(tuning.MIN_REMAINING_WEIGHT_FRACTION * total_weight) if inherited_weights else 0

    def _advance_account(self, balance: WeightBalance) -> None:
        if self._group.configuration.members[0].provisional_weight is None:
            # A coordinator of release 0.3 lists provisional weight as held weight.
            return
        account = self._state.holding.provisional_account
        saved = account.balance or balance
        if balance.present_weight < saved.present_weight and balance.missing_weight > saved.missing_weight:
            # Weight is in transit, or is absent again. It has already had its mass.
            return
        returned_weight = _compute_returned_weight(saved, balance)
        if account.is_expired and _compute_returned_weight(saved, self._compute_balance(includes_unmerged=True)):
            # With provisional weight in the group, its members learn when the returning ones have merged.
            account, self._majority_since = replace(account, is_expired=False), math.inf
        provisional_weight.save_account(self._writer, replace(account, balance=balance))
        if returned_weight:
            fraction = returned_weight / (returned_weight + max(1, balance.missing_weight))
            provisional_weight.release_mass(self._context, fraction)

    def _compute_balance(self, *, includes_unmerged: bool = False) -> WeightBalance:
        """Returning weight must first upload its older estimate, or the mean would count the released mass twice."""
        group, account = self._group.configuration, self._state.holding.provisional_account
        present_weight = sum(
            _get_held_weight(each)
            if includes_unmerged or (each.is_merged and not each.is_stale)
            else min(_get_held_weight(each), each.joined_weight)
            for each in group.members
        )
        members = (each for each in group.members if each.joined_weight and self._is_weight_expected(each))
        joined_weights = account.absent_weights | {each.joined_peer_id: each.joined_weight for each in members}
        return WeightBalance(present_weight, sum(joined_weights.values()) - present_weight)

    def _is_weight_expected(self, member: Member) -> bool:
        """Return whether the joined weight of `member` can be missing.

        A restore may have destroyed it, so only provisional mass waits for it, and only until the departure timeout.
        """
        return not member.is_written_off or (
            bool(self._state.holding.provisional_mass) and not self._is_rest_departed()
        )

    def _compute_limit(self, missing_weight: int) -> int:
        """Return this member's part of `missing_weight`."""
        group, own = self._group.configuration, self._group.own_member
        missing_weight += sum(each.joined_weight for each in group.members if not self._is_weight_expected(each))
        other_weight = group.provisional_weight - (own.provisional_weight or 0)
        part = missing_weight * own.joined_weight // max(own.joined_weight, self._sum_lacking_members())
        return max(1, part, missing_weight - other_weight)

    def _sum_lacking_members(self) -> int:
        members = self._group.configuration.members
        return sum(
            each.joined_weight
            for each in members
            if (each.provisional_weight or 0) > 1 or _get_held_weight(each) < each.joined_weight
        )

    def _is_negligible(self, missing_weight: int) -> bool:
        return missing_weight <= (1 - tuning.MIN_REMAINING_WEIGHT_FRACTION) * self._sum_lacking_members()

    def _has_majority(self) -> bool:
        """Return whether the merged members hold over half of the joined weight, and enough for any one's updates."""
        group = self._group.configuration
        min_weight = max(group.joined_weight // 2 + 1, *(each.joined_weight for each in group.members))
        return group.members[0].provisional_weight is not None and group.merged_weight >= min_weight

    def _may_have_partners(self) -> bool:
        """Return whether weight that has returned can be in another group. A small group merges with any other.

        A peer with provisional mass must have seen such a group, since a release is final.
        """
        is_large = len(self._group.configuration.members) >= get_min_size(self._settings.group_size)
        return is_large and (not self._state.holding.provisional_mass or bool(self._heavy_shares.list_other_groups()))

    def _is_rest_departed(self) -> bool:
        return self._clock.now - self._majority_since > self._settings.departure_timeout_s

    def _has_regained_weight(self, balance: WeightBalance) -> bool:
        group, state = self._group.configuration, self._state
        coordinator, *others = group.members
        # The weight that a rolled-back disk joined with is another copy's, so its absence must not count.
        own_weight = self._group.own_member.provisional_weight or 0
        if not state.ledger.joined_weight and group.provisional_weight == own_weight:
            weight = group.weight - group.provisional_weight
            if 2 * weight > group.joined_weight and weight >= state.joined_weight:
                return True
        if coordinator.provisional_weight is None:
            weight = coordinator.weight + sum(max(0, each.weight - each.joined_weight) for each in others)
            return 2 * weight > group.joined_weight
        if not self._has_majority():
            return False
        if (
            self._may_have_partners()
            and group.merged_weight >= tuning.MIN_REMAINING_WEIGHT_FRACTION * group.joined_weight
            and group.merged_weight + sum(each.weight for each in self._heavy_shares.list_other_groups())
            >= self._compute_required_weight()
        ):
            return True
        saved = state.holding.provisional_account.balance
        has_fallen = saved is None or balance.missing_weight < max(1, saved.missing_weight)
        return has_fallen and self._is_negligible(balance.missing_weight)


def _get_held_weight(member: Member) -> int:
    return member.weight - (member.provisional_weight or 0)


def _compute_returned_weight(old: WeightBalance, new: WeightBalance) -> int:
    return max(0, min(new.present_weight - old.present_weight, old.missing_weight - new.missing_weight))
