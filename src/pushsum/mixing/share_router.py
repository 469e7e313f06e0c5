"""Decides where each received share of mass goes: the estimate, the pending mass, a sum, or another peer."""

from collections import Counter
from dataclasses import dataclass, replace

from pushsum.base import tuning
from pushsum.ledger.records import Location
from pushsum.ledger.shares import Contact, Correction, MassShare, PublishShare, Share, ShareKind
from pushsum.ledger.state import PeerState
from pushsum.ledger.weights import UNITS_PER_WEIGHT, to_float
from pushsum.mixing.group_view import GroupView
from pushsum.mixing.heavy_shares import MAX_MAGNIFICATION, HeavyShares
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.pending_weight import PendingWeight
from pushsum.mixing.member.replica import Replica
from pushsum.mixing.member.upload import Uploader
from pushsum.mixing.owner.gossip import Gossip
from pushsum.mixing.owner.publish import Publisher
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.transfers import Transfers


@dataclass(slots=True)
class ShareRouter:
    state: PeerState
    transfers: Transfers
    uploader: Uploader
    gossip: Gossip
    publisher: Publisher
    replica: Replica
    heavy_shares: HeavyShares
    pending_weight: PendingWeight
    late_mass: LateMass
    counters: Counter[str]
    group: GroupView
    may_magnify: bool

    def handle_share(
        self, origin: Origin, share: MassShare | PublishShare, *, is_leaving: bool, is_releasing: bool
    ) -> None:
        received, sender, (block,) = share, origin.deliverer, self.state.list_share_blocks(share)
        own_weight = max(abs(self.state.holding.weight), 0 if is_releasing else self.state.joined_weight)
        # `PendingWeight` guards pending mass only up to this peer's own weight.
        location = Location.SUM if self._would_magnify(abs(block.scale), own_weight) else Location.PENDING
        is_installable = origin.is_direct and location is Location.PENDING
        if (
            isinstance(share, PublishShare)
            and sender
            and is_installable
            and self.replica.can_install(sender, share.publish)
        ):
            with self.uploader.install_publish(share):
                self._credit_share(origin, received, Location.ESTIMATE)
            return
        self.counters["stale_shares_limited"] += origin.is_stale
        if isinstance(share, PublishShare):
            correction = Correction(abs(block.scale), base_digest=share.publish.base_digest)
            share = MassShare(ShareKind.RETURN, block, correction)
        elif share.kind is ShareKind.RETURN and sender is not None:
            self.uploader.record_return(block.stripe_index, sender)
        is_limited = origin.is_stale and not is_leaving
        parts = self._divide_share(share.kind, abs(block.scale), is_overdue=origin.is_overdue, is_limited=is_limited)
        if share.kind is ShareKind.WITHHELD and sum(parts.values()) < 1:
            self.pending_weight.record_mass(min(int(block.scale * UNITS_PER_WEIGHT), self.group.configuration.weight))
        if parts:
            self._credit_share(origin, received, location)
            self._pass_on(origin, share, parts, location)
        else:
            self._take_whole(origin, share, received, location)

    def must_wait(self, kind: ShareKind, weight: float, is_overdue: bool) -> bool:
        """Return whether too little weight is connected for a share that was meant for `weight`.

        `is_overdue` says whether the share has waited for the departure timeout.
        """
        return self._divide_share(kind, weight, is_overdue=is_overdue) == {self.state.own_contact: 1.0}

    def _take_whole(self, origin: Origin, share: MassShare, received: Share, location: Location) -> None:
        """Credit `received`, whose mass is `share`, to `location` unless its kind belongs elsewhere."""
        sender, index, correction = origin.deliverer, share.block.stripe_index, share.correction
        if sender is None or share.kind in (ShareKind.RETURN, ShareKind.WITHHELD):
            self._credit_share(origin, received, location)
        elif share.kind is ShareKind.GOSSIP:
            self._credit_share(origin, received, location := Location.SUM)
            is_in_time = self.gossip.handle_share(origin.channel.sender, index)
            correction = Correction() if is_in_time else correction.mark_late()
        elif origin.is_direct and not origin.is_stale and self.publisher.accepts_upload(sender, index):
            self._credit_share(origin, received, location := Location.SUM)
            self.publisher.record_upload(share.kind)
        else:
            # Without its sender's weight, this group could magnify the upload.
            self._credit_share(origin, received, Location.PENDING)
            self.transfers.commit(sender, MassShare(ShareKind.RETURN, share.block, correction.mark_late()))
            return
        self._record_credit(origin, index, correction, location)

    def _credit_share(self, origin: Origin, share: Share, location: Location) -> None:
        self.transfers.receiver.credit_share(origin.channel, share, location)

    def _pass_on(self, origin: Origin, share: MassShare, parts: dict[Contact, float], location: Location) -> None:
        block, correction = share.block, share.correction.mark_late()
        kind = ShareKind.WITHHELD if share.kind is ShareKind.WITHHELD else ShareKind.RETURN
        for receiver, fraction in parts.items():
            part = MassShare(kind, replace(block, scale=fraction * block.scale), correction * fraction)
            self.transfers.commit(receiver, part, location)
        if parts.get(self.state.own_contact, 1) < 1:
            self.transfers.delay_delivery(self.state.own_contact)
        self._record_credit(origin, block.stripe_index, correction * max(0.0, 1 - sum(parts.values())), location)

    def _record_credit(self, origin: Origin, index: int, correction: Correction, location: Location) -> None:
        if location is Location.SUM:
            self.late_mass.add_to_sum(index, correction, origin.channel.sender)
        else:
            self.late_mass.add_share(index, correction)
            self.replica.invalidate_stripe(index)

    def _divide_share(
        self, kind: ShareKind, weight: float, *, is_overdue: bool, is_limited: bool = False
    ) -> dict[Contact, float]:
        """Return the fractions to pass on. One for this peer waits in an outbox, which is delivered once a round."""
        group = self.group.configuration
        if kind is ShareKind.UPLOAD or kind.has_update:
            return {}
        # The configuration may still count weight that this peer has just handed over.
        released_weight = max(0, self.group.own_member.weight - self.state.holding.weight)
        if kind is ShareKind.WITHHELD:
            # It has one peer's updates, so it is not divided among other peers.
            max_weight = to_float(group.weight - released_weight) * (MAX_MAGNIFICATION if is_overdue else 1)
            if weight > max_weight:
                return self._defer_share()
        elif self._would_magnify(weight, group.weight - released_weight):
            return self.heavy_shares.divide_share(weight) or self._defer_share()
        is_heavy = weight > tuning.STALE_WEIGHT_FRACTION * to_float(group.weight) > 0
        return {self.state.own_contact: 0.5} if is_limited and is_heavy else {}

    def _defer_share(self) -> dict[Contact, float]:
        self.heavy_shares.record_deferral()
        return {self.state.own_contact: 1.0}

    def _would_magnify(self, weight: float, available_units: int) -> bool:
        return not self.may_magnify and weight > MAX_MAGNIFICATION * to_float(available_units)
