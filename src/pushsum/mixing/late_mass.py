"""Accounts for mass that arrives out of order, so that an owner can withhold a mean that may magnify an update.

Most mass that moves is a correction, `weight * (new - old)`. It makes a weighted average only while its receiver still
holds `old`. If the receiver has exchanged mass with another group since, the correction is late: an update may have
come by both paths, and count twice. Late mass is credited and gossiped like any other. Only the publish waits:

- The swarm has `weight * update` of each update in all, so a mean over more weight than any peer has is safe, unless a
  large negative correction is outstanding. A lighter group waits until it has averaged with such weight, or until the
  heaviest peer is taken to be gone.
- Any group waits while much of its mean is stale mass that gossip has yet to spread.
- Late mass subtracts a mean that gossip may have passed on since, so an update can count
  negatively. Any group waits until gossip has spread so much of it that no update can do so by `MAX_LATE_FRACTION`.

Every wait ends after `MAX_WITHHOLDING_ROUNDS`, since connected peers must keep averaging. `gate.py` applies them.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from pushsum.base import tuning
from pushsum.ledger.records import LateMassNoted
from pushsum.ledger.shares import Correction
from pushsum.ledger.state import HeaviestPeer
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.heavy_shares import MAX_MAGNIFICATION
from pushsum.wire.messages import MeanSummary

# The saved `HeaviestPeer.seen_at` may lag by this much, so that most rounds log nothing. A restart assumes the worst.
_MAX_SAVED_LAG_ROUNDS = 4


@dataclass(slots=True)
class _StripeAccount:
    # The corrections in the peer's own pending mass.
    pending: Correction
    # The late weight in the sum, and the stale weight by which it is expected to exceed other groups' sums.
    late_weight: float
    unspread_weight: float
    # The weight for which the sum is kept.
    sum_weight: float
    # Like `unspread_weight`, for late mass that is from another group, or that gossip has preceded.
    crossed_weight: float = 0.0
    # Whether gossip may have moved the mean since the last publish at which no member had a correction pending.
    has_gossiped: bool = False
    # When mass of the sum last crossed the group's boundary.
    exchanged_at: float = -math.inf
    # The weight of the corrections that have been in time since.
    corrected_weight: float = 0.0
    # Whether a correction has moved this peer's own mean since the last publish that reached it.
    is_corrected: bool = False
    has_late_share: bool = False
    withheld_count: int = 0
    # The incarnations whose corrections have entered the sum since its last publish.
    senders: set[int | None] = field(default_factory=set)
    # Whether, since that publish, a heavier group's mean with stale mass has replaced most of this one.
    has_stale_average: bool = False

    def record_exchange(self, time: float) -> None:
        self.exchanged_at, self.corrected_weight = time, 0.0


class LateMass(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        state = self._state
        self._max_wait_s = tuning.MAX_WITHHOLDING_ROUNDS * self._clock.period_s
        weight = abs(to_float(state.holding.mixing_weight))
        sum_weight = abs(to_float(sum(each.weight for each in state.counted))) or weight
        late_weight = sum_weight * state.has_late_mass
        if state.ledger.rollback_count:
            # A debt leaves the corrections of the weight that was written off in the pending mass.
            weight = max(weight, to_float(state.joined_weight))
        self._accounts = [
            _StripeAccount(
                Correction(weight, weight * state.has_late_mass) * (index in state.holding.pending),
                late_weight,
                0.0,
                sum_weight,
            )
            for index in range(state.stripe_count)
        ]
        # By incarnation, since when each member has been counted with at least its present weight.
        self._counted_at = {state.ledger.head.incarnation: self._clock.now}
        saved = state.heaviest_peer
        latest_seen_at = min(saved.seen_at + _MAX_SAVED_LAG_ROUNDS * self._clock.period_s, self._clock.swarm_time)
        # Of the peers that others have reported, and of the members of previous configurations.
        self._heaviest = HeaviestPeer(saved.weight, max(saved.seen_at, latest_seen_at))
        self._max_member_weight = 0.0
        # In a large swarm few exchanges reach the heaviest peer, but its updates are a small part of the average.
        self._is_diluting = False
        # A disk records only that it has late mass, and not whether the estimate already includes it.
        self.is_estimate_unverified = state.has_late_mass

    def get_heaviest(self) -> HeaviestPeer:
        """Return the heaviest peer that was seen within `MAX_WITHHOLDING_ROUNDS`, present members included."""
        return self._choose_heaviest(HeaviestPeer(self._max_member_weight, self._clock.swarm_time))

    @property
    def has_dominant_peer(self) -> bool:
        """Whether one peer's update can be over half of the group's mean, so that counting it twice magnifies it."""
        return 2 * self.get_heaviest().weight > to_float(self._group.configuration.weight)

    def observe_heaviest(self, peer: HeaviestPeer) -> None:
        self._heaviest = self._choose_heaviest(peer)

    def reconfigure(self, change: GroupChange) -> None:
        old, new, moved_stripes = change
        self._heaviest = self.get_heaviest()
        # A peer counts for at most its group's weight, so that some group is heavy enough while it is connected.
        self._max_member_weight = to_float(max(0, min(new.weight, max(each.joined_weight for each in new.members))))
        old_weights = {each.contact.incarnation: each.weight for each in old.members}
        self._counted_at = {
            key: self._counted_at[key] if each.weight <= old_weights.get(key, -math.inf) else self._clock.now
            for each in new.members
            for key in [each.contact.incarnation]
        }
        for index in moved_stripes - self._state.holding.sums.keys():
            self._accounts[index].record_exchange(-math.inf)
            self._accounts[index].senders.clear()
        for index in self._group.owned_stripes:
            self._accounts[index].sum_weight = abs(to_float(new.weight))
            # Installments last for several rounds, in which a previous owner may have gossiped.
            self._accounts[index].has_gossiped |= new.has_installments

    def record_current_estimate(self) -> None:
        self.is_estimate_unverified = False

    def start_round(self) -> None:
        """Drop the accounts of sums that are gone, and save what a restart must know of the others."""
        for index in range(len(self._accounts)) - self._state.holding.sums.keys():
            self.clear_sum(index)
        is_held = any(
            each.late_weight + each.pending.late_weight + each.pending.weight * each.is_corrected
            for each in self._accounts
        )
        heaviest, saved = self.get_heaviest(), self._state.heaviest_peer
        is_lagging = heaviest.seen_at - saved.seen_at > _MAX_SAVED_LAG_ROUNDS * self._clock.period_s
        if is_held != self._state.has_late_mass or heaviest.weight != saved.weight or is_lagging:
            self._writer.write(LateMassNoted(is_held, heaviest))

    def add_pending(self, index: int, correction: Correction) -> None:
        """Account for `correction` in the pending mass of the stripe `index`."""
        account = self._accounts[index]
        account.pending += correction
        account.is_corrected |= correction.weight + correction.late_weight > 0
        self._save_flag(correction.weight + correction.late_weight)

    def add_share(self, index: int, correction: Correction) -> None:
        """Account for a share that was credited to the pending mass."""
        is_in_time = correction.base_digest == self._get_digest(index) and not self._accounts[index].is_corrected
        correction = correction if is_in_time else correction.mark_late()
        self._accounts[index].has_late_share |= correction.late_weight > 0
        self.add_pending(index, correction)

    def has_dominant_late_share(self, index: int) -> bool:
        """Return whether the stripe `index` has a pending late share that no group is heavy enough to dilute."""
        if not (self._accounts[index].has_late_share and self.has_heavy_correction(index)):
            return False
        weight = max(to_float(self._group.configuration.weight), self.get_heaviest().weight)
        return 2 * to_float(self._state.joined_weight) > weight

    def has_heavy_correction(self, index: int) -> bool:
        """Return whether the stripe's pending corrections weigh enough to matter to the group's mean."""
        return self.is_heavy(self._accounts[index].pending)

    def is_heavy(self, correction: Correction) -> bool:
        weight = correction.weight / tuning.STALE_WEIGHT_FRACTION + correction.late_weight / tuning.MAX_LATE_FRACTION
        return weight > max(0.0, to_float(self._group.configuration.weight))

    def take_pending(self, index: int, fraction: float) -> Correction:
        """Return what an upload of `fraction` of the pending mass carries."""
        account = self._accounts[index]
        correction, account.pending = account.pending * fraction, account.pending * (1 - fraction)
        account.has_late_share = False
        return correction if fraction == 1 else correction.mark_late(is_stale=True)

    def record_install(self, index: int, counted_weight: int) -> None:
        """Account for a publish of the stripe `index` that counted `counted_weight` for this peer.

        A correction that is still pending becomes late, since it no longer starts from the estimate.
        """
        account = self._accounts[index]
        account.pending += Correction(abs(to_float(counted_weight - self._state.holding.mixing_weight)))
        account.pending, account.is_corrected = account.pending.mark_late(), False
        self._save_flag(account.pending.late_weight)

    def add_to_sum(self, index: int, correction: Correction, sender_incarnation: int | None) -> None:
        """Account for `correction` in the sum of the stripe `index`.

        It is late unless `sender_incarnation` is a member that was first counted after the sum's last exchange.
        """
        account = self._accounts[index]
        if not correction.weight + correction.late_weight:
            return
        account.senders.add(sender_incarnation)
        if index not in self._group.owned_stripes:
            account.sum_weight = max(account.sum_weight, correction.weight)
        # The members whose part of the sum no exchange has touched.
        weights = {
            each.contact.incarnation: each.weight
            for each in self._group.configuration.members
            if self._counted_at[each.contact.incarnation] > account.exchanged_at
        }
        room = max(0.0, to_float(sum(weights.values())) - account.corrected_weight) * (sender_incarnation in weights)
        late_weight = correction.late_weight + max(0.0, correction.weight - room)
        account.corrected_weight += correction.weight
        # Corrections that go back and forth would otherwise add up without bound.
        max_weight = max(account.sum_weight, to_float(self._group.configuration.weight))
        account.late_weight = min(account.late_weight + late_weight, MAX_MAGNIFICATION * max_weight)
        account.unspread_weight = min(account.unspread_weight + correction.stale_weight, max_weight)
        if sender_incarnation not in self._counted_at or account.has_gossiped:
            account.crossed_weight = min(account.crossed_weight + late_weight, max_weight)
        self._save_flag(account.late_weight)

    def take_senders(self, index: int) -> set[int | None]:
        """Return the incarnations whose corrections have entered the stripe's sum since the previous call."""
        senders, self._accounts[index].senders = self._accounts[index].senders, set()
        return senders

    def take_stale_average(self, index: int) -> bool:
        """Return whether the stripe has averaged with a far heavier group's stale mass since the previous call."""
        has_stale_average, self._accounts[index].has_stale_average = self._accounts[index].has_stale_average, False
        return has_stale_average

    def take_from_sum(self, index: int, fractions: Sequence[float] = (1.0,)) -> list[Correction]:
        """Remove `fractions` of the sum of the stripe `index`, and return what each carries."""
        account, remainder = self._accounts[index], abs(1 - sum(fractions))
        whole = Correction(account.sum_weight, account.late_weight, account.unspread_weight)
        account.sum_weight *= remainder
        account.late_weight *= remainder
        account.unspread_weight *= remainder
        account.crossed_weight *= remainder
        account.record_exchange(self._clock.now)
        return [replace(whole * abs(fraction), base_digest=self._get_digest(index)) for fraction in fractions]

    def summarize_mean(self, index: int) -> MeanSummary:
        account, weight = self._accounts[index], to_float(self._group.configuration.weight)
        return MeanSummary(
            weight, account.late_weight, account.unspread_weight, self.get_heaviest(), account.crossed_weight
        )

    def start_exchange(self, index: int) -> None:
        self._accounts[index].record_exchange(self._clock.now)

    def record_average(
        self, index: int, own: MeanSummary, partner: MeanSummary, *, was_equal: bool, is_repeat: bool = False
    ) -> None:
        """Note that the means `own` and `partner` have become equal. With `was_equal`, no share was needed.

        With `is_repeat`, the two groups last averaged with each other, so both may still differ from a third.
        """
        account, weight = self._accounts[index], own.weight + partner.weight
        fraction, heaviest_weight = own.weight / weight, self.get_heaviest().weight
        is_outweighed = not was_equal and fraction < tuning.MAX_UNSPREAD_FRACTION
        account.has_stale_average |= is_outweighed and partner.unspread_weight > tuning.MAX_LATE_FRACTION * weight
        # Different groups' deviations from the swarm's average are independent, so they add in squares.
        deviation = 0.0 if was_equal else fraction
        unspread_weight = deviation * math.hypot(own.unspread_weight, partner.unspread_weight)
        if weight >= heaviest_weight:
            late_weight = 0.0
        elif self._is_diluting:
            late_weight = deviation * math.hypot(own.late_weight, partner.late_weight)
        else:
            late_weight = fraction * (own.late_weight + partner.late_weight)
        account.late_weight = max(0.0, account.late_weight - own.late_weight) + late_weight
        account.unspread_weight = max(0.0, account.unspread_weight - own.unspread_weight) + unspread_weight
        account.has_gossiped |= not was_equal
        if is_repeat:
            crossed_weight = fraction * (own.crossed_weight + partner.crossed_weight)
        else:
            crossed_weight = deviation * math.hypot(own.crossed_weight, partner.crossed_weight)
        account.crossed_weight = max(0.0, account.crossed_weight - own.crossed_weight) + crossed_weight
        self._save_flag(account.late_weight)

    def assess_publish(self, index: int, swarm_weight: float, *, has_partners: bool) -> int:
        """Return for how many rounds at most the stripe's publish must wait: 0 if its mean is safe to publish now.

        It also forgets late mass that can no longer magnify. `MixingGate.request_stripe_publish` has the parameters.
        """
        account, group = self._accounts[index], self._group.configuration
        weight, heaviest_weight = to_float(group.weight), self.get_heaviest().weight
        self._is_diluting = has_partners and swarm_weight >= tuning.DILUTION_FACTOR * heaviest_weight
        if account.withheld_count >= tuning.MAX_WITHHOLDING_ROUNDS:
            account.late_weight = account.unspread_weight = account.crossed_weight = 0.0
        account.unspread_weight *= has_partners
        account.crossed_weight *= has_partners
        account.has_gossiped &= group.has_installments or group.has_pending_correction
        account.late_weight *= weight < heaviest_weight
        max_late_fraction = tuning.MAX_UNSPREAD_FRACTION if self._is_diluting else tuning.MAX_LATE_FRACTION
        is_spread = account.unspread_weight <= tuning.MAX_UNSPREAD_FRACTION * weight
        # One update is at most `heaviest_weight / weight` of the mean that was subtracted.
        is_spread &= account.crossed_weight * min(weight, heaviest_weight) <= tuning.MAX_LATE_FRACTION * weight**2
        is_safe = is_spread and account.late_weight <= max_late_fraction * weight
        account.withheld_count = 0 if is_safe else account.withheld_count + 1
        return 0 if is_safe else tuning.MAX_WITHHOLDING_ROUNDS + 1 - account.withheld_count

    def clear_sum(self, index: int) -> None:
        """Note that the mean equals the published estimate."""
        if not self.is_estimate_unverified:
            account = self._accounts[index]
            account.late_weight = account.unspread_weight = account.crossed_weight = 0.0

    def _choose_heaviest(self, peer: HeaviestPeer) -> HeaviestPeer:
        cutoff = self._clock.swarm_time - self._max_wait_s
        return max(peer, self._heaviest, key=lambda each: (each.seen_at > cutoff, each.weight, each.seen_at))

    def _get_digest(self, index: int) -> int:
        return self._state.holding.get_digest(self._state.stripes[index])

    def _save_flag(self, late_weight: float) -> None:
        if late_weight and not self._state.has_late_mass:
            self._writer.write(LateMassNoted(True, self.get_heaviest()))
