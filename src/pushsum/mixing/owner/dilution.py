"""Detects the publishes that may lack a part of the earlier updates, because it is outside the owner's sum.

- A part of the sum was returned, and the group now counts more weight than the rest was kept for.
- Weight that crosses a publish leaves opposite corrections on two members, and the sum has only one of them.
- The sum has a member's rebase, but not the returned part that cancels it.
- A disconnected owner of another group holds mass of an unconfirmed exchange.
- Most of a publish has yet to reach former members, and gossip spreads the rest over other groups.
- Gossip has replaced the mean by a far heavier group's, whose stale mass enters in parts.

Members report the updates that they had uploaded by such a publish only after a later, complete one.
"""

import math

from pushsum.ledger.shares import MassShare, PublishShare, ShareKind
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.late_mass import LateMass

# The corrections of weight that has crossed a publish reach their members, and then their flags this owner, by then.
_FLAG_DELAY_ROUNDS = 2


class DilutionDetector(MixingComponent):
    def __init__(self, context: MixingContext, late_mass: LateMass) -> None:
        super().__init__(context)
        self._late_mass = late_mass
        # By stripe index, the least weight for which the sum was kept since its last publish.
        self._kept_weights: dict[int, float] = {}
        self._weight_moved_at = -math.inf
        # By the index of each diluted stripe, `StripeStatus.dilution_round`.
        self.dilution_rounds: dict[int, int] = {}

    def reconfigure(self, change: GroupChange) -> None:
        old_members = change.old.by_peer_id
        if any(each.weight != old_members.get(each.contact.peer_id, each).weight for each in change.new.members):
            self._weight_moved_at = self._clock.now
        for index in change.moved_stripes:
            self._kept_weights.pop(index, None)
            self.dilution_rounds.pop(index, None)

    def record_return(self, index: int, kept_weight: int) -> None:
        """Note that the sum of the stripe `index` is now for `kept_weight` units, since the rest was returned."""
        if index in self._group.owned_stripes:
            self._kept_weights[index] = min(kept_weight, self._kept_weights.get(index, math.inf))

    def assess_publish(self, index: int, *, is_stranded: bool) -> bool:
        """Return whether the imminent publish of the stripe `index` starts a dilution.

        `is_stranded` says that much of its mass is with, or addressed to, absent peers. That is one dilution.
        """
        configuration, senders = self._group.configuration, self._late_mass.take_senders(index)
        is_new = self._kept_weights.pop(index, math.inf) < configuration.weight
        is_new |= is_stranded and index not in self.dilution_rounds
        is_new |= bool(senders) and self._may_lack_counterpart(index, senders)
        is_new |= self._late_mass.take_stale_average(index)
        if is_new:
            self.dilution_rounds[index] = max(0, self._clock.swarm_round)
        elif not is_stranded:
            self.dilution_rounds.pop(index, None)
        return is_new

    def has_undelivered_publish(self, index: int) -> bool:
        """Return whether former members that outweigh the group have yet to acknowledge a publish of stripe `index`."""
        weights = {
            outbox.receiver.peer_id: share.counted_weight
            for outbox in self._state.outboxes.values()
            if outbox.receiver.peer_id not in self._group.configuration.by_peer_id
            for share in outbox.list_shares_after(outbox.acknowledged_number)
            if isinstance(share, PublishShare) and share.publish.stripe_index == index
        }
        return sum(weights.values()) > self._group.configuration.weight

    def list_return_receivers(self, index: int) -> list[int]:
        """Return the ids of the members that have yet to acknowledge returned mass of the stripe `index`."""
        return [
            outbox.receiver.peer_id
            for outbox in self._state.outboxes.values()
            if outbox.receiver.peer_id in self._group.configuration.by_peer_id
            and outbox.receiver.peer_id != self._state.ledger.peer_id
            for share in outbox.list_shares_after(outbox.acknowledged_number)
            if isinstance(share, MassShare) and share.kind is ShareKind.RETURN and share.block.stripe_index == index
        ]

    def _may_lack_counterpart(self, index: int, senders: set[int | None]) -> bool:
        """Return whether a member may hold mass that cancels a correction from the incarnations `senders`."""
        members, receiver_ids = self._group.configuration.members, self.list_return_receivers(index)
        # A sole sender's flag is about its other stripes, and a new member's rebase cancels no other member's mass.
        holders = (each for each in members if each.has_heavy_correction and each.is_merged)
        return (
            self._clock.now - self._weight_moved_at < _FLAG_DELAY_ROUNDS * self._clock.period_s
            or any(each.weight != each.target_weight for each in members)
            or any(senders != {each.contact.incarnation} for each in holders)
            or any(each.contact.incarnation in senders and each.contact.peer_id in receiver_ids for each in members)
        )
