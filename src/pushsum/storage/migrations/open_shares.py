"""Converts the outboxes, inboxes and staged shares of a replayed state to the open shares of an upgrade."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial

from pushsum.accounts.author_log import IndexRange
from pushsum.accounts.sums import Lane
from pushsum.base.arrays import Buffer
from pushsum.base.weights import to_float
from pushsum.storage.migrations.format2 import shares as old_shares
from pushsum.storage.migrations.format2.shares import HandoverRecords, Outbox, Share
from pushsum.storage.migrations.format2.state import State
from pushsum.storage.state_format import BlobEncoders
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, Block, CodedBlock, RawBlock
from pushsum.upgrade.channels import Channel
from pushsum.upgrade.state import Condition, OpenShare, SavedInbox, UpgradeState, compute_id, create_entry_id
from pushsum.wire.messages.upgrade import CursorNotice


class ChannelConverter:
    """Adds to `upgrade` and to `blobs`. `update_indexes` are the peer's own updates that may be in an upload."""

    def __init__(
        self,
        old: State,
        load_blob: Callable[[str], Buffer],
        upgrade: UpgradeState,
        blobs: BlobEncoders,
        update_indexes: IndexRange | None,
        is_trainer: bool,
    ) -> None:
        self._old = old
        self._load_blob = load_blob
        self._upgrade = upgrade
        self._blobs = blobs
        self._update_indexes = update_indexes
        self._is_trainer = is_trainer
        self._own_incarnations = {each.incarnation for each in old.ledger.chain}

    def convert_channels(self) -> None:
        old = self._old
        self._add_records(HandoverRecords(outboxes=old.outboxes, inboxes=old.ledger.inboxes, staged=old.staged), ())

    def _add_records(self, records: HandoverRecords, conditions: tuple[Condition, ...]) -> None:
        """Add `records`, which belong to this disk if `conditions` hold, and otherwise to a successor."""
        for receiver, inbox in records.inboxes.items():
            self._upgrade.inboxes.append(SavedInbox(receiver, inbox.cursors, inbox.key, conditions))
        for channel, outbox in records.outboxes.items():
            archived = (
                old_shares.SHARES_SERIALIZER.decode(self._load_blob(outbox.archived.blob_name))
                if outbox.archived
                else []
            )
            for number, share in enumerate(archived + outbox.shares, outbox.first_number):
                self._add_share(channel, number, share, outbox, conditions)
        for staged_id, staged in records.staged.items():
            template = self._create_share(Channel.for_staged_share(*staged_id), 1, staged.weight, conditions)
            has_blob = staged.blob_name != old_shares.MODEL_MASS_NAME
            self._save_share(
                template, partial(self._encode_blob, records.blobs, staged.blob_name) if has_blob else None
            )

    def _add_share(
        self, channel: Channel, number: int, share: Share, outbox: Outbox, conditions: tuple[Condition, ...]
    ) -> None:
        if isinstance(share, old_shares.StagedShare):
            self._upgrade.cursors[Channel.for_staged_share(channel.sender, share.number)] = CursorNotice(1, 0)
            return
        if isinstance(share, old_shares.RecordsShare):
            conditions = ((channel, number), *conditions)
            self._add_records(old_shares.decode_handover_records(share), conditions)
            if share.outbox_copy is not None:
                self._add_copy(share.outbox_copy, conditions)
            return
        if channel.is_upload:
            conditions = ((channel.refund_channel, number), *conditions)
        weight_units = share.weight if isinstance(share, old_shares.WeightShare) else 0
        is_own = channel.sender in self._own_incarnations
        # Both copies of a disk have the outboxes from before their fork.
        is_duplicate = outbox.reversible_count == 0 or (bool(self._old.ledger.rollback_count) and not is_own)
        result = self._create_share(channel, number, weight_units, conditions)
        result = replace(result, is_sealed=channel.is_upload and not outbox.sealing_key, is_duplicate=is_duplicate)
        is_update = isinstance(share, old_shares.MassShare) and share.kind.has_update and not channel.is_compensation
        if is_update and is_own and self._update_indexes:
            result = replace(result, lane=Lane.UPDATE, update_indexes=self._update_indexes)
        blocks = self._list_blocks(share)
        if any(block.scale for block in blocks):
            self._save_share(result, partial(BLOCKS_SERIALIZER.encode, blocks))

    def _add_copy(self, copy: old_shares.OutboxCopy, conditions: tuple[Condition, ...]) -> None:
        channel = Channel(copy.sender_incarnation, copy.receiver.incarnation)
        # It is sealed with the key of the compensation channel, whose cursor is always 0.
        key_channel = Channel.for_compensation(*channel)
        for number, share in enumerate(copy.shares, copy.first_number):
            if share is not None:
                result = self._create_share(channel, number, 0, conditions)
                all_conditions = ((key_channel, number), *result.conditions)
                result = replace(result, conditions=all_conditions, is_sealed=True, is_duplicate=True)
                self._save_share(result, partial(BLOCKS_SERIALIZER.encode, (share.block,)))

    def _create_share(
        self, channel: Channel, number: int, weight_units: int, conditions: tuple[Condition, ...]
    ) -> OpenShare:
        old = self._old
        return OpenShare(
            create_entry_id(compute_id(*channel), number),
            weight_units,
            Lane.MODEL,
            old.generation.number if old.generation else 0,
            old.stripe_count,
            ((channel, number), *conditions),
            is_surplus=weight_units > 0,
        )

    def _save_share(self, share: OpenShare, encode_blob: Callable[[], list[Buffer]] | None) -> None:
        # A trainer's model replaces all mass of the lane MODEL.
        if self._is_trainer and share.lane is Lane.MODEL and not share.weight_units:
            return
        self._upgrade.add_share(share if encode_blob else replace(share, stripe_count=0))
        if encode_blob is not None:
            self._blobs[share.blob_name] = encode_blob

    def _encode_blob(self, handed_blobs: Mapping[str, Buffer], name: str) -> list[Buffer]:
        return [handed_blobs[name] if name in handed_blobs else self._load_blob(name)]

    def _list_blocks(
        self, share: old_shares.MassShare | old_shares.PublishShare | old_shares.WeightShare
    ) -> tuple[Block, ...]:
        if isinstance(share, old_shares.MassShare):
            return (share.block,)
        if isinstance(share, old_shares.PublishShare):
            return (CodedBlock(share.publish.stripe_index, to_float(share.counted_weight), share.publish.data),)
        return tuple(
            CodedBlock(stripe.index, to_float(share.weight), share.copies[stripe.index])
            if stripe.index in share.copies
            else RawBlock(stripe.index, to_float(share.weight), stripe.select(self._old.holding.estimate))
            for stripe in self._old.stripes
        )
