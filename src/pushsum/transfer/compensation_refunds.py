"""Refunds a member's compensations together with the returning owner's shares that they have replaced.

A compensation is the negative of mass that a member has recovered from an absent owner (`mixing/recovery/`). That owner
never credits one, so it can be refunded at any time. Its outbox moves with the member's inbox, and is refunded when:

- a part of that owner's sums arrives on that inbox; or
- the owner refuses it, which it does only once it has no undelivered share for that inbox.

The parts and the refunds become shares to this peer itself, so they enter in one step and at the same rate.
"""

from collections.abc import Callable
from dataclasses import replace

from pushsum.ledger.channels import Channel
from pushsum.ledger.masked_uploads import is_private
from pushsum.ledger.records import Location
from pushsum.ledger.shares import Correction, MassShare, PublishShare, Share, ShareKind, is_empty
from pushsum.overlay.context import Component, PeerContext
from pushsum.transfer.outbox_retention import restore_outbox
from pushsum.transfer.share_receiver import Origin, ShareReceiver
from pushsum.transfer.upload_settlement import Settlement, UploadSettlement
from pushsum.wire.messages import Acknowledgment


class CompensationRefunds(Component):
    """`defer_share` commits a share to this peer itself, and delays all such shares by one round."""

    def __init__(
        self,
        context: PeerContext,
        receiver: ShareReceiver,
        uploads: UploadSettlement,
        defer_share: Callable[[Share], None],
    ) -> None:
        super().__init__(context)
        self._receiver = receiver
        self._uploads = uploads
        self._defer_share = defer_share
        # By compensation channel, the time until which a part that has arrived is deferred.
        self._deferred_until: dict[Channel, float] = {}

    def has_undelivered_part(self, channel: Channel) -> bool:
        """Return whether `channel` has compensations, and this disk an open share for their member."""
        return channel.is_compensation and any(
            key.receiver == channel.sender and not key.is_upload and outbox.count_open_shares()
            for key, outbox in self._state.outboxes.items()
            if key.sender != key.receiver
        )

    def find_channel(self, origin: Origin, share: Share) -> Channel | None:
        """Return the channel of the compensations that have replaced `share`, or None if there are none."""
        if isinstance(share, MassShare) and share.owner_incarnation is not None:
            owner_incarnation = share.owner_incarnation
        elif isinstance(share, PublishShare) and not is_empty(share):
            owner_incarnation = origin.channel.sender
        else:
            return None
        # A restored copy of the owner's disk returns older sums, and then cancels them itself.
        if origin.channel.sender in self._state.ledger.losing_incarnations:
            return None
        members = [origin.channel.receiver]
        # A member that was killed compensates its part as a later incarnation.
        if members[0] != self._state.ledger.head.incarnation:
            chain = [each.incarnation for each in self._state.ledger.chain]
            members = chain[chain.index(members[0]) :] if members[0] in chain else members
        channels = [Channel.for_compensation(each, owner_incarnation) for each in members]
        for candidate in channels:
            if (outbox := self._state.outboxes.get(candidate)) is not None and outbox.count_open_shares():
                return candidate
        if (channel := next(filter(self._has_deferred_part, channels), None)) is None:
            return None
        is_member = any(each.contact.incarnation == owner_incarnation for each in self._state.counted)
        return None if is_member and isinstance(share, PublishShare) else channel

    def credit_part(self, channel: Channel, origin: Origin, share: Share) -> list[Settlement]:
        """Credit and defer `share`, for which `find_channel` has returned `channel`. Return the refunds."""
        (block,) = self._state.list_share_blocks(share)
        self._receiver.credit_share(origin.channel, share, Location.PENDING)
        self._counters["stale_shares_limited"] += origin.is_stale
        self._defer_share(MassShare(ShareKind.RETURN, block, Correction(late_weight=abs(block.scale))))
        self._extend_deferral(channel)
        return self._refund_outbox(channel)

    def handle_refusal(self, outcome: Acknowledgment) -> list[Settlement]:
        """Return the refunds that `outcome` causes, if it is the owner's answer on a compensation channel."""
        channel, outbox = outcome.channel, self._state.outboxes.get(outcome.channel)
        if not channel.is_compensation or outbox is None or outcome.number is None:
            return []
        restore_outbox(self._writer, channel)
        self._uploads.unseal_outbox(outcome)
        is_due = outcome.number >= outbox.first_number or self._has_deferred_part(channel)
        settlements = self._refund_outbox(channel) if is_due else []
        if any(each.is_deferred for each in settlements):
            self._extend_deferral(channel)
        return settlements

    def _extend_deferral(self, channel: Channel) -> None:
        now = self._clock.now
        self._deferred_until = {key: each for key, each in self._deferred_until.items() if each > now}
        self._deferred_until[channel] = now + self._clock.period_s

    def _has_deferred_part(self, channel: Channel) -> bool:
        return channel in self._deferred_until and self._clock.now < self._deferred_until[channel]

    def _refund_outbox(self, channel: Channel) -> list[Settlement]:
        """Refund all compensations on `channel`, unless they are sealed. That of a masked upload stays pending."""
        if (outbox := self._state.outboxes.get(channel)) is None or not outbox.sealing_key:
            return []
        restore_outbox(self._writer, channel)
        settlements = []
        for number, share in list(enumerate(outbox.shares, outbox.first_number)):
            settlement = self._uploads.settle_upload(Acknowledgment(channel, number, (), 0), channel.receiver)
            if settlement is not None and settlement.refund is not None:
                # With no part, it cancels refunded uploads, and must enter the same batch as they do.
                awaits_batch = self._state.holding.private_stripe_bits >> settlement.stripe_index & 1
                is_deferred = not is_private(share) and (self._has_deferred_part(channel) or not awaits_batch)
                settlements.append(replace(settlement, is_deferred=is_deferred))
                if is_deferred:
                    self._defer_share(settlement.refund)
        return settlements
