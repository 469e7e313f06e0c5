"""The log records that move a share, each with its transition.

sender:    holding --commit--> outbox --acknowledgment--> forgotten
receiver:  number > cursor --credit--> holding
"""

import enum
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Buffer
from pushsum.base.contacts import Contact
from pushsum.base.weights import to_float
from pushsum.codec.vectors import decode_vector, encode_exact
from pushsum.storage.migrations.format2.holding import add_to_stripe
from pushsum.storage.migrations.format2.shares import (
    EMPTY_SHARE,
    ArchivedShares,
    HandoverRecords,
    Inbox,
    Liability,
    MassShare,
    Outbox,
    Publish,
    PublishShare,
    RecordsShare,
    Share,
    ShareKind,
    StagedShare,
    WeightShare,
    decode_handover_records,
)
from pushsum.storage.migrations.format2.state import State
from pushsum.tensors.stripes import Stripe
from pushsum.upgrade.blocks import Block, RawBlock, read_block, unseal_block
from pushsum.upgrade.channels import Channel


class Location(enum.Enum):
    """The part of a holding that a share's mass leaves or enters."""

    PENDING = 0
    SUM = 1
    ESTIMATE = 2
    PROVISIONAL = 3

    def get_adder(self, state: State) -> Callable[[Stripe, Array, float], None]:
        return state.holding.add_to_sum if self is Location.SUM else state.holding.add_pending


@dataclass
class StripePublished:
    """Commits one share to each counted member, and installs the owner's own."""

    publish: Publish

    def apply_to(self, state: State) -> None:
        stripe = state.stripes[self.publish.stripe_index]
        change = decode_vector(self.publish.data, stripe.bounds)
        state.holding.add_to_sum(stripe, change, -to_float(sum(member.weight for member in state.counted)))
        for member in state.counted:
            if member.contact.peer_id == state.ledger.peer_id:
                preserve_stripe(state, stripe)
                state.holding.install(stripe, change, self.publish.grid_steps, member.weight)
            else:
                _append_share(state, member.contact, PublishShare(self.publish, member.weight))


@dataclass
class ShareCommitted:
    receiver: Contact
    share: Share
    source: Location

    def apply_to(self, state: State) -> None:
        if isinstance(share := self.share, MassShare):
            stripe, values, scale = read_block(share.block, state.stripes)
            self.source.get_adder(state)(stripe, values, -scale)
        elif isinstance(share, WeightShare):
            _add_weight(state, share, -1)
        elif isinstance(share, RecordsShare):
            _remove_records(state, decode_handover_records(share))
        _append_share(state, self.receiver, share)


@dataclass
class PendingCommitted:
    receiver: Contact
    scale: float = 1.0

    def apply_to(self, state: State) -> None:
        state.holding.private_stripe_bits = 0
        for stripe in state.stripes:
            state.holding.release_sum(stripe)
            if (values := state.holding.pending.pop(stripe.index, None)) is not None and values.any():
                block = RawBlock(stripe.index, self.scale, np.divide(values, self.scale, out=values))
                _append_share(state, self.receiver, MassShare(ShareKind.RETURN, block))


@dataclass
class ShareCredited:
    channel: Channel
    share: Share
    destination: Location
    # The mass of a `StagedShare`.
    staged_blocks: tuple[Block, ...] = ()

    def apply_to(self, state: State) -> None:
        share, holding, channel = self.share, state.holding, self.channel
        inbox, add_mass = state.ledger.inboxes[channel.receiver], self.destination.get_adder(state)
        if isinstance(share, MassShare) and share.provisional_account and self.destination is Location.PROVISIONAL:
            add_to_stripe(holding.provisional_mass, *read_block(share.block, state.stripes))
        elif isinstance(share, MassShare):
            add_mass(*read_block(share.block, state.stripes))
            if share.kind is ShareKind.WITHHELD and self.destination is Location.PENDING:
                holding.set_private_bit(share.block.stripe_index)
        elif isinstance(share, PublishShare):
            stripe = state.stripes[share.publish.stripe_index]
            change = decode_vector(share.publish.data, stripe.bounds)
            if self.destination is Location.ESTIMATE:
                preserve_stripe(state, stripe)
                holding.install(stripe, change, share.publish.grid_steps, share.counted_weight)
            else:
                add_mass(stripe, change, to_float(share.counted_weight))
        elif isinstance(share, WeightShare):
            _add_weight(state, share, 1)
        elif isinstance(share, RecordsShare):
            _add_records(state, decode_handover_records(share), channel.sender, inbox.holder_incarnation)
        else:
            self._credit_staged_mass(state, share)
        inbox.cursors[channel.cursor_key] = inbox.cursors.get(channel.cursor_key, 0) + 1
        state.ledger.head.sequence += 1

    def _credit_staged_mass(self, state: State, share: StagedShare) -> None:
        if (staged := state.staged.pop((self.channel.sender, share.number), None)) is not None:
            for block in self.staged_blocks:
                state.holding.add_pending(*read_block(block, state.stripes))
            for stripe in state.stripes:
                state.holding.add_pending(stripe, stripe.select(state.holding.estimate), -to_float(staged.weight))
            state.holding.weight += staged.weight


@dataclass
class SharesAcknowledged:
    channel: Channel
    number: int
    acknowledger_incarnation: int
    is_caught_up: Any = False

    def apply_to(self, state: State) -> None:
        # Any other acknowledger may have been a clone, so the outbox kept the shares.
        if self.acknowledger_incarnation == self.channel.receiver:
            outbox = state.outboxes[self.channel]
            del outbox.shares[: self.number - outbox.first_number + 1]
            outbox.first_number = self.number + 1
            if not outbox.shares:
                del state.outboxes[self.channel]


@dataclass
class OutboxArchived:
    channel: Channel
    archived: ArchivedShares

    def apply_to(self, state: State) -> None:
        outbox = state.outboxes[self.channel]
        outbox.archived, outbox.shares = self.archived, []


@dataclass
class OutboxRestored:
    channel: Channel
    shares: list[Share]

    def apply_to(self, state: State) -> None:
        outbox = state.outboxes[self.channel]
        outbox.archived, outbox.shares = None, self.shares


@dataclass
class OutboxExpired:
    channel: Channel

    def apply_to(self, state: State) -> None:
        del state.outboxes[self.channel]


@dataclass
class GapFilled:
    channel: Channel
    credited_number: int

    def apply_to(self, state: State) -> None:
        outbox = state.outboxes[self.channel]
        outbox.shares[:0] = [EMPTY_SHARE] * (outbox.first_number - self.credited_number - 1)
        outbox.first_number = self.credited_number + 1


@dataclass
class UploadCommitted:
    receiver: Contact
    share: MassShare
    sealing_key: bytes
    is_compensation: bool = False

    def apply_to(self, state: State) -> None:
        stripe, values, scale = read_block(self.share.block, state.stripes)
        state.holding.add_pending(stripe, values, -scale)
        ends = state.ledger.head.incarnation, self.receiver.incarnation
        channel = Channel.for_compensation(*ends) if self.is_compensation else Channel.for_upload(*ends, stripe.index)
        if self.is_compensation and self.share.kind.has_update:
            state.holding.set_private_bit(stripe.index)
        _append_share(state, self.receiver, self.share, channel)
        state.outboxes[channel].sealing_key = self.sealing_key


@dataclass
class UploadUnsealed:
    channel: Channel
    sealing_key: bytes

    def apply_to(self, state: State) -> None:
        outbox = state.outboxes[self.channel]
        for index, share in enumerate(outbox.shares):
            if isinstance(share, MassShare):
                block = unseal_block(share.block, outbox.first_number + index, self.sealing_key)
                outbox.shares[index] = replace(share, block=block)
        outbox.sealing_key = self.sealing_key


@dataclass
class BatchSummed:
    # By `Channel.cursor_key`, the number of each upload.
    numbers: dict[int, int]
    block: Block

    def apply_to(self, state: State) -> None:
        state.holding.add_to_sum(*read_block(self.block, state.stripes))
        state.ledger.inboxes[state.ledger.head.incarnation].cursors.update(self.numbers)
        state.ledger.head.sequence += 1


@dataclass
class UploadRefunded:
    channel: Channel
    number: int
    # Whether it undoes a refund.
    is_reversal: bool

    def apply_to(self, state: State) -> None:
        outbox, refunds = state.outboxes[self.channel], self.channel.refund_channel
        if isinstance(share := outbox.shares[self.number - outbox.first_number], MassShare):
            stripe, values, scale = read_block(share.block, state.stripes)
            state.holding.add_pending(stripe, values, -scale if self.is_reversal else scale)
            if share.kind is not ShareKind.RETURN:
                state.holding.set_private_bit(stripe.index)
        state.ledger.inboxes[refunds.receiver].cursors[refunds.cursor_key] = self.number - self.is_reversal
        state.ledger.head.sequence += 1


def preserve_stripe(state: State, stripe: Stripe) -> None:
    """Copy the stripe's estimate, which is about to change, into the weight shares that refer to it."""
    for outbox in state.outboxes.values():
        for index, share in enumerate(outbox.shares):
            if isinstance(share, WeightShare) and stripe.index not in share.copies:
                data: Buffer = encode_exact(stripe.select(state.holding.estimate), stripe.bounds)
                outbox.shares[index] = replace(share, copies=share.copies | {stripe.index: data})


def _append_share(state: State, receiver: Contact, share: Share, channel: Channel | None = None) -> None:
    ledger = state.ledger
    channel = channel or Channel(ledger.head.incarnation, receiver.incarnation)
    number = ledger.committed_counts[channel.commit_key] = ledger.committed_counts.get(channel.commit_key, 0) + 1
    state.outboxes.setdefault(channel, Outbox(None, None, number)).shares.append(share)
    ledger.head.sequence += 1


def _add_weight(state: State, share: WeightShare, sign: int) -> None:
    """Add the weight, which moves mass at the estimate, and make the rest of the share's mass pending."""
    for index, data in share.copies.items():
        stripe = state.stripes[index]
        excess = decode_vector(data, stripe.bounds) - stripe.select(state.holding.estimate)
        state.holding.add_pending(stripe, excess, sign * to_float(share.weight))
    state.holding.weight += sign * share.weight


def _remove_records(state: State, handover: HandoverRecords) -> None:
    ledger = state.ledger
    for channel in handover.outboxes:
        state.outboxes.pop(channel, None)
    for incarnation in handover.inboxes:
        del ledger.inboxes[incarnation]
    for staged_id in handover.staged:
        del state.staged[staged_id]
    for key, liability in handover.liabilities.items():
        if ledger.liabilities.pop(key, None) is None and not liability.is_partial:
            for entry in ledger.chain:
                entry.resumed = []


def _add_records(state: State, handover: HandoverRecords, leaver_incarnation: int, holder_incarnation: int) -> None:
    ledger, now = state.ledger, state.clock.local_time

    def list_holders(entry: Inbox | Liability) -> dict[int, int]:
        return entry.former_holders | {leaver_incarnation: entry.holder_incarnation}

    for channel, outbox in handover.outboxes.items():
        known = state.outboxes.get(channel)
        is_later = known is None or known.last_number < outbox.last_number
        state.outboxes[channel] = _join_outboxes(known, outbox) if is_later else _join_outboxes(outbox, known or outbox)
    for incarnation, inbox in handover.inboxes.items():
        ended_at = now + min(0.0, inbox.ended_at or 0.0)
        inherited = Inbox(holder_incarnation, ended_at, former_holders=list_holders(inbox), key=inbox.key)
        if not ledger.is_forfeited(inherited):
            cursors = ledger.inboxes.setdefault(incarnation, inherited).cursors
            cursors.update((key, max(number, cursors.get(key, 0))) for key, number in inbox.cursors.items())
    state.staged.update(handover.staged)
    for key, liability in handover.liabilities.items():
        holders = {} if key == leaver_incarnation else list_holders(liability)
        received_at = now - max(0.0, liability.age_s)
        entry = Liability(liability.chain, holder_incarnation, received_at, holders, is_partial=liability.is_partial)
        if not ledger.is_forfeited(entry):
            ledger.liabilities[key] = entry


def _join_outboxes(earlier: Outbox | None, later: Outbox) -> Outbox:
    """Return `later`, preceded by the shares of another part of the same channel where the two adjoin."""
    if earlier is None or later.archived or not earlier.first_number < later.first_number <= earlier.last_number + 1:
        return later
    shares = earlier.shares + later.shares[earlier.last_number + 1 - later.first_number :]
    return replace(later, first_number=earlier.first_number, shares=shares, archived=earlier.archived)
