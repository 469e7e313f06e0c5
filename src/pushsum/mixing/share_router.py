"""Decides where each received share of mass goes: the estimate, the pending mass, a sum, or another peer."""

from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger.records import Location
from pushsum.ledger.shares import Contact, Correction, MassShare, PublishShare, Share, ShareKind
from pushsum.ledger.weights import UNITS_PER_WEIGHT, to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.gate import MixingGate, Wait
from pushsum.mixing.heavy_shares import would_magnify
from pushsum.mixing.late_mass import LateMass
from pushsum.mixing.member.pending_weight import PendingWeight
from pushsum.mixing.member.replica import Replica
from pushsum.mixing.member.upload import Uploader
from pushsum.mixing.owner.gossip import Gossip
from pushsum.mixing.owner.publish import Publisher
from pushsum.transfer.share_receiver import Origin


class ShareRouter(MixingComponent):
    def __init__(
        self,
        context: MixingContext,
        gate: MixingGate,
        late_mass: LateMass,
        pending_weight: PendingWeight,
        replica: Replica,
        uploader: Uploader,
        gossip: Gossip,
        publisher: Publisher,
    ) -> None:
        super().__init__(context)
        self._gate = gate
        self._late_mass = late_mass
        self._pending_weight = pending_weight
        self._replica = replica
        self._uploader = uploader
        self._gossip = gossip
        self._publisher = publisher

    def route_share(
        self, origin: Origin, share: MassShare | PublishShare, *, is_leaving: bool, is_releasing: bool
    ) -> None:
        """Credit `share`, and pass on any part that this group may not take.

        A publish from the stripe's owner enters the estimate, if it is based on that estimate. Gossip and accepted
        uploads enter the sum, and other uploads go back. The rest becomes pending mass, unless it is too heavy.
        With `is_leaving`, a stale share enters whole. With `is_releasing`, the joined weight no longer counts.
        """
        received, sender, (block,) = share, origin.deliverer, self._state.list_share_blocks(share)
        own_weight = max(abs(self._state.holding.mixing_weight), 0 if is_releasing else self._state.joined_weight)
        # `PendingWeight` guards pending mass only up to this peer's own weight.
        location = Location.SUM if would_magnify(abs(block.scale), own_weight) else Location.PENDING
        self._counters["stale_shares_limited"] += origin.is_stale
        is_installable = origin.is_direct and location is Location.PENDING
        if (
            isinstance(share, PublishShare)
            and sender
            and is_installable
            and self._replica.can_install(sender, share.publish)
        ):
            with self._uploader.install_publish(share):
                self._credit_share(origin, received, Location.ESTIMATE)
            return
        if isinstance(share, PublishShare):
            correction = Correction(abs(block.scale), base_digest=share.publish.base_digest)
            share = MassShare(ShareKind.RETURN, block, correction)
        elif share.kind is ShareKind.RETURN and sender is not None:
            self._uploader.record_return(block.stripe_index, sender)
        # A stale upload goes back to its sender whole.
        is_limited = origin.is_stale and not (is_leaving or share.kind.is_upload)
        parts = self._divide_share(share.kind, abs(block.scale), is_overdue=origin.is_overdue, is_limited=is_limited)
        if share.kind is ShareKind.WITHHELD and sum(parts.values()) < 1:
            self._pending_weight.record_mass(min(int(block.scale * UNITS_PER_WEIGHT), self._group.configuration.weight))
        if parts:
            self._credit_share(origin, received, location)
            self._forward_parts(origin, share, parts, location)
        else:
            self._credit_whole_share(origin, share, received, location)

    def _credit_whole_share(self, origin: Origin, share: MassShare, received: Share, location: Location) -> None:
        """Credit `received`, whose mass is `share`, to `location` unless its kind belongs elsewhere."""
        sender, index, correction = origin.deliverer, share.block.stripe_index, share.correction
        if sender is None or share.kind in (ShareKind.RETURN, ShareKind.WITHHELD):
            self._credit_share(origin, received, location)
        elif share.kind is ShareKind.GOSSIP:
            self._credit_share(origin, received, location := Location.SUM)
            is_in_time = self._gossip.record_share(origin.channel.sender, index)
            correction = Correction() if is_in_time else correction.mark_late()
        elif origin.is_direct and not origin.is_stale and self._publisher.accepts_upload(sender, index):
            self._credit_share(origin, received, location := Location.SUM)
            self._publisher.record_upload(share.kind)
        else:
            # Without its sender's weight, this group could magnify the upload.
            self._credit_share(origin, received, Location.PENDING)
            returned = MassShare(ShareKind.RETURN, share.block, correction.mark_late())
            self._transfers.commit(sender, replace(returned, owner_incarnation=origin.channel.receiver))
            return
        self._record_credit(origin, index, correction, location)

    def _credit_share(self, origin: Origin, share: Share, location: Location) -> None:
        self._transfers.receiver.credit_share(origin.channel, share, location)

    def _forward_parts(self, origin: Origin, share: MassShare, parts: dict[Contact, float], location: Location) -> None:
        """Commit to each receiver in `parts` its fraction of `share`, which has just been credited to `location`."""
        block, correction = share.block, share.correction.mark_late()
        kind = ShareKind.WITHHELD if share.kind is ShareKind.WITHHELD else ShareKind.RETURN
        for receiver, fraction in parts.items():
            part = MassShare(kind, replace(block, scale=fraction * block.scale), correction * fraction)
            self._transfers.commit(receiver, part, location)
        if parts.get(self._state.own_contact, 1) < 1:
            self._transfers.delay_delivery(self._state.own_contact)
        self._record_credit(origin, block.stripe_index, correction * max(0.0, 1 - sum(parts.values())), location)

    def _record_credit(self, origin: Origin, index: int, correction: Correction, location: Location) -> None:
        if location is Location.SUM:
            self._late_mass.add_to_sum(index, correction, origin.channel.sender)
        else:
            self._late_mass.add_share(index, correction)
            self._replica.invalidate_stripe(index)

    def _divide_share(
        self, kind: ShareKind, weight: float, *, is_overdue: bool, is_limited: bool
    ) -> dict[Contact, float]:
        """Return the fractions to pass on of a share for `weight`. With `is_limited`, a heavy one enters by halves.

        A fraction for this peer waits in an outbox, which is delivered once a round.
        """
        answer = self._gate.request_credit(kind, weight, is_overdue=is_overdue)
        if isinstance(answer, Wait):
            return {self._state.own_contact: 1.0}
        is_heavy = weight > tuning.STALE_WEIGHT_FRACTION * to_float(self._group.configuration.weight) > 0
        return answer or ({self._state.own_contact: 0.5} if is_limited and is_heavy else {})
