"""The total mass and weight of a set of disks, with the shares that are in flight between them."""

from collections.abc import Callable
from functools import partial

import numpy as np

from pushsum.base.arrays import Buffer, Float64Array
from pushsum.codec.masking import derive_sealing_key
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records
from pushsum.ledger.masked_uploads import unseal_share
from pushsum.ledger.outbox_copies import unseal_copy
from pushsum.ledger.share_transitions import detach_shares
from pushsum.ledger.shares import Block, Inbox, Outbox, RecordsShare, Share, get_weight
from pushsum.ledger.staged_shares import StagedId, StagedMasses, StagedShare, get_staged_id
from pushsum.ledger.state import PeerState


class DiskTotals:
    """Add each disk, and then call `compute_totals` once. It keeps only the first state in memory."""

    def __init__(self, first: PeerState) -> None:
        self._first = first
        # That of any disk, since all have the pieces of the same generation.
        self._load_piece: Callable[[str], Buffer] = lambda _: b""
        self._mass, self._weight = np.zeros(first.schema.size), 0
        self._shares: dict[tuple[Channel, int], Share] = {}
        self._cursors: dict[int, dict[int, int]] = {}
        self._inbox_keys: dict[int, int] = {}
        self._sealed: dict[tuple[Channel, int], bool] = {}
        self._staged: dict[StagedId, tuple[tuple[Block, ...], int]] = {}

    def add_disk(self, state: PeerState, load_blob: Callable[[str], Buffer]) -> None:
        self._load_piece = load_blob
        self._mass += state.compute_mass()
        self._weight += state.holding.weight
        for channel, outbox in state.outboxes.items():
            for number, share in enumerate(detach_shares(state, outbox, load_blob), outbox.first_number):
                self._add_share(channel, outbox, number, share)
        self._add_receivers(state.ledger.inboxes, state.staged, load_blob)

    def compute_totals(self) -> tuple[Float64Array, int]:
        # Handover records in flight hold inboxes and outboxes, which decide what else is in flight.
        opened: set[tuple[Channel, int]] = set()
        while handovers := {
            key: share for key, share in self._list_in_flight() if isinstance(share, RecordsShare) and key not in opened
        }:
            opened.update(handovers)
            for handover in map(decode_handover_records, handovers.values()):
                self._add_receivers(handover.inboxes, handover.staged, partial(self._load_handover_blob, handover))
                for channel, outbox in handover.outboxes.items():
                    for number, share in enumerate(outbox.shares, outbox.first_number):
                        self._add_share(channel, outbox, number, share)
        self._add_copied_shares()
        for (channel, number), share in self._list_in_flight():
            if self._sealed.get((channel, number)):
                share = unseal_share(
                    number, share, derive_sealing_key(self._inbox_keys[channel.receiver], channel.cursor_key)
                )
            blocks, weight = self._first.list_share_blocks(share), get_weight(share)
            if staged_id := get_staged_id(channel, share):
                blocks, weight = self._staged.get(staged_id, ((), 0))
            self._first.sum_blocks(blocks, self._mass)
            self._weight += weight
        return self._mass, self._weight

    def _add_copied_shares(self) -> None:
        for copy in (share.outbox_copy for _, share in self._list_in_flight() if isinstance(share, RecordsShare)):
            if copy is not None and copy.channel.receiver in self._inbox_keys:
                outbox = unseal_copy(copy, self._inbox_keys[copy.channel.receiver])
                for number, share in enumerate(outbox.shares, outbox.first_number):
                    self._add_share(copy.channel, outbox, number, share)

    def _add_share(self, channel: Channel, outbox: Outbox, number: int, share: Share) -> None:
        self._sealed[channel, number] = channel.is_upload and not outbox.sealing_key
        self._shares[channel, -share.number if isinstance(share, StagedShare) else number] = share

    def _add_receivers(
        self, inboxes: dict[int, Inbox], staged: StagedMasses, load_blob: Callable[[str], Buffer]
    ) -> None:
        for receiver, inbox in inboxes.items():
            self._inbox_keys[receiver] = inbox.key
            cursors = self._cursors.setdefault(receiver, {})
            cursors.update((sender, max(number, cursors.get(sender, 0))) for sender, number in inbox.cursors.items())
        for key, each in staged.items():
            self._staged[key] = self._first.load_mass(each.blob_name, each.weight, load_blob), each.weight

    def _load_handover_blob(self, handover: HandoverRecords, name: str) -> Buffer:
        return handover.blobs[name] if name in handover.blobs else self._load_piece(name)

    def _list_in_flight(self) -> list[tuple[tuple[Channel, int], Share]]:
        return [
            ((channel, number), share)
            for (channel, number), share in self._shares.items()
            if get_staged_id(channel, share) or self._is_uncredited(channel, number)
        ]

    def _is_uncredited(self, channel: Channel, number: int) -> bool:
        channels = (channel, channel.refund_channel) if channel.is_upload else (channel,)
        return all(
            each.receiver in self._cursors and number > self._cursors[each.receiver].get(each.cursor_key, 0)
            for each in channels
        )
