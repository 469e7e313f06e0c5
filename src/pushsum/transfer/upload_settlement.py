"""Finding out whether a masked upload was summed. `ledger/masked_uploads.py` has the saved side.

The owner announces the outcome of each batch. If that is lost, the outbox is delivered like any other, to whoever
answers for the owner, but without its share. The acknowledgment then carries the outcome.
"""

from dataclasses import dataclass, replace

from pushsum.codec.masking import derive_sealing_key, requires_tag
from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.masked_uploads import check_tags, get_cursor
from pushsum.ledger.shares import MassShare, Share, ShareKind, is_empty
from pushsum.overlay.context import Component
from pushsum.wire.messages import Acknowledgment


@dataclass(frozen=True, slots=True)
class Settlement:
    channel: Channel
    stripe_index: int
    # The mass that has become pending, or None if the upload was summed.
    refund: MassShare | None = None
    is_stale: bool = False
    # Whether a leaver had committed the upload.
    is_inherited: bool = False
    # Whether the refund has already become a share to this peer itself.
    is_deferred: bool = False


class UploadSettlement(Component):
    def build_acknowledgment(self, channel: Channel, number: int, *, is_open: bool) -> Acknowledgment:
        """Return the outcome of the upload `number` on `channel`, or of its predecessor if its batch `is_open`."""
        if (inbox := self._state.ledger.inboxes.get(channel.receiver)) is None:
            return Acknowledgment(channel, None, (), self._writer.sequence)
        cursor = inbox.cursors.get(channel.cursor_key, 0)
        is_refused = channel.is_compensation or (not is_open and cursor < number)
        sealing_key = derive_sealing_key(inbox.key, channel.cursor_key) if is_refused else None
        return Acknowledgment(
            channel, number - is_open, (), self._writer.sequence, cursor, sealing_key, requires_tag(inbox.key)
        )

    def unseal_outbox(self, outcome: Acknowledgment) -> None:
        """Decrypt the unarchived outbox of `outcome.channel`, if it is sealed and `outcome` has the key."""
        outbox = self._state.outboxes[outcome.channel]
        if outcome.sealing_key and not outbox.sealing_key:
            if outcome.requires_tag:
                check_tags(outbox)
            self._writer.write(records.UploadUnsealed(outcome.channel, outcome.sealing_key))
            self._counters["exposed_uploads"] += 1

    def settle_upload(self, outcome: Acknowledgment, acknowledger_incarnation: int) -> Settlement | None:
        """Apply `outcome` from `acknowledger_incarnation`. Return None if it settles no mass of an outbox in memory."""
        channel, number, summed_number = outcome.channel, outcome.number or 0, outcome.summed_number
        outbox = self._state.outboxes.get(channel)
        if outbox is None or outbox.archived or not outbox.first_number <= number <= outbox.last_number:
            return None
        self.unseal_outbox(outcome)
        share = outbox.shares[number - outbox.first_number] if outbox.sealing_key else None
        # Without the member's inbox, this disk has lost a fork, and the winner gets the refund.
        refunded_number = get_cursor(self._state.ledger, channel.refund_channel)
        settlement = None
        if share is not None and refunded_number is not None:
            # A copy of the owner's disk refuses what the original has summed.
            is_reversal = summed_number == refunded_number == number
            if is_reversal or max(summed_number, refunded_number) < number:
                settlement = self._refund_upload(records.UploadRefunded(channel, number, is_reversal), share)
            elif summed_number == number and isinstance(share, MassShare):
                settlement = Settlement(channel, share.block.stripe_index)
        # A new generation empties the share.
        is_final = summed_number >= number or all(map(is_empty, outbox.shares))
        self._writer.write(
            records.SharesAcknowledged(channel, number, channel.receiver if is_final else acknowledger_incarnation)
        )
        return settlement

    def _refund_upload(self, record: records.UploadRefunded, share: Share) -> Settlement | None:
        """Save `record`. If a new generation has emptied `share`, it adds no mass and only advances the cursor."""
        self._writer.write(record, sync=True)
        if not isinstance(share, MassShare):
            return None
        ledger, channel = self._state.ledger, record.channel
        inbox = ledger.inboxes[channel.refund_channel.receiver]
        block = replace(share.block, scale=-share.block.scale) if record.is_reversal else share.block
        refund = MassShare(ShareKind.RETURN, block, share.correction.mark_late())
        self._writer.record_resumed_mass(ledger.find_holder_depths(inbox), (block,), 0)
        is_stale = not self._clock.is_recent(self._state.outboxes[channel].waiting_since)
        self._counters.update(uploads_refunded=1, stale_shares_limited=int(is_stale))
        return Settlement(channel, block.stripe_index, refund, is_stale, bool(inbox.former_holders))
