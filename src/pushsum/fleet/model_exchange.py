"""Downloads the model of a new generation from all connected peers, piece by piece, and then switches to it.

    holder <- PieceRequest ---- downloader      the rarest piece among its partners, as in BitTorrent
    holder -- PieceReply -----> downloader      empty if the holder is busy
    holder <- PieceInventory -- downloader      frees the holder's upload slot, and tells others what to ask for

A peer passes each piece on as soon as it has saved it, and keeps the pieces of its generation for peers that return
late. It goes on mixing in its old generation until it has every piece, so a model that nobody holds stops nothing.
While no partner has the newest model, a peer that is further behind downloads the signed one that a partner is in.
"""

import logging
from collections import defaultdict
from dataclasses import dataclass

from pushsum.base import tuning
from pushsum.base.arrays import Buffer
from pushsum.errors import ProtocolError
from pushsum.ledger import records
from pushsum.ledger.generation_transitions import convert_share
from pushsum.ledger.generations import Generation
from pushsum.ledger.state import Download, load_pieces, load_shares
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.messages import PieceInventory, PieceReply, PieceRequest

_DOWNLOAD, _UPLOAD = "piece download", "piece upload"
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Partner:
    inventory: PieceInventory | None = None
    sent_inventory: PieceInventory | None = None
    # Each is valid while the connection has the request of that direction open.
    download_index: int = 0
    upload_index: int = 0
    retry_at: float = 0.0


class ModelExchange(Component):
    def __init__(self, context: PeerContext, membership: Membership) -> None:
        super().__init__(context)
        self._membership = membership
        self._partners: defaultdict[Connection, _Partner] = defaultdict(_Partner)
        # By number, the signed generations that this run has learned of.
        self._generations: dict[int, Generation] = {}
        self._inventory_at = self._active_at = self._clock.now

    @property
    def partner_generation_number(self) -> int:
        return max((each.generation_number for each in self._connections), default=0)

    @property
    def is_outdated(self) -> bool:
        """Whether a switch is imminent: a generation is signed, and a partner has all of its model."""
        download = self._state.download
        return download is not None and any(
            each.generation_number == download.generation.number for each in self._connections
        )

    def announce_generation(self, generation: Generation, pieces: tuple[Buffer, ...] = ()) -> None:
        """Start to download `generation`, if it is the newest. `pieces` are those of a verified generation file."""
        state = self._state
        if generation.number > state.generation_number:
            self._generations[generation.number] = generation
        if (newest := state.get_newest_generation()) is None or generation.number > newest.number:
            self._start_download(generation)
        if state.download is not None and state.download.generation == generation:
            for index, data in enumerate(pieces):
                self._save_piece(state.download, index, data)
        self._clock.schedule(self._clock.now)

    def switch_if_complete(self) -> bool:
        """Switch to the downloaded generation if every piece is saved, and return whether the peer has switched."""
        download = self._state.download
        if download is None or download.piece_mask.bit_count() < download.generation.piece_count:
            return False
        self._switch_generation(download.generation)
        self._generations = {key: each for key, each in self._generations.items() if key > download.generation.number}
        if self._generations:
            self._start_download(self._generations[max(self._generations)])
        return True

    def advance(self) -> None:
        if (download := self._state.download) is None:
            return
        available = self._generations.get(self.partner_generation_number)
        is_stalled = self._clock.is_due(self._active_at + tuning.PIECE_SEARCH_ROUNDS * self._clock.period_s)
        number = download.generation.number
        if available and (available.number > number or (available.number < number and is_stalled)):
            self._start_download(available)
            return
        self._request_pieces(download)
        if download.piece_mask and self._clock.is_due(self._inventory_at):
            self._inventory_at = self._clock.now + self._clock.poll_s
            for connection in self._connections:
                if download.piece_mask & ~self._get_piece_mask(connection, download.generation):
                    self._send_inventory(connection, download)
        if is_stalled:
            self._active_at = self._clock.now
            self._membership.sample(1, may_retry=False)

    def start_round(self) -> None:
        """Forget closed connections, and repeat the inventory in case it was lost."""
        for connection, partner in list(self._partners.items()):
            partner.sent_inventory = None
            if self._connections.get(connection.connection_id) is None:
                del self._partners[connection]

    def handle_inventory(self, connection: Connection, inventory: PieceInventory) -> None:
        partner = self._partners[connection]
        partner.inventory = inventory
        if inventory.piece_mask >> partner.upload_index & 1:
            self._connections.complete_request(connection, _UPLOAD)

    def handle_request(self, connection: Connection, request: PieceRequest) -> None:
        self._connections.complete_request(connection, _UPLOAD)
        blob_name = self._state.list_piece_blobs().get((request.generation_number, request.piece_index))
        upload_count = sum(_UPLOAD in each.requests for each in self._partners)
        if blob_name is None or upload_count >= tuning.MAX_PIECE_UPLOAD_COUNT:
            self._connections.send(connection, PieceReply(request.generation_number, request.piece_index, b""))
            return
        data = self._writer.archive.load_blob(blob_name)
        self._counters.update(generation_bytes_sent=len(data), payload_bytes_sent=len(data))
        self._partners[connection].upload_index = request.piece_index
        self._connections.send_request(
            connection, PieceReply(request.generation_number, request.piece_index, data), _UPLOAD
        )

    def handle_reply(self, connection: Connection, reply: PieceReply) -> None:
        download, partner = self._state.download, self._partners[connection]
        self._connections.complete_request(connection, _DOWNLOAD)
        if not reply.data:
            partner.retry_at = self._clock.now + self._rng.uniform(2, 6) * self._clock.retry_s
        elif download is not None and download.generation.number == reply.generation_number:
            if not download.generation.is_valid_piece(reply.piece_index, reply.data):
                raise ProtocolError(f"piece {reply.piece_index} of generation {reply.generation_number} fails its hash")
            self._save_piece(download, reply.piece_index, reply.data)
            partner.sent_inventory = None
            self._send_inventory(connection, download)

    def _start_download(self, generation: Generation) -> None:
        self._writer.write(records.GenerationAnnounced(generation))
        self._active_at = self._clock.now
        self._clock.schedule(self._clock.now)

    def _get_piece_mask(self, connection: Connection, generation: Generation) -> int:
        """Return the pieces of `generation` that the other end is known to have."""
        all_pieces, inventory = (1 << generation.piece_count) - 1, self._partners[connection].inventory
        if connection.generation_number == generation.number:
            return all_pieces
        return (
            all_pieces & inventory.piece_mask if inventory and inventory.generation_number == generation.number else 0
        )

    def _request_pieces(self, download: Download) -> None:
        generation = download.generation
        requested = [partner.download_index for each, partner in self._partners.items() if _DOWNLOAD in each.requests]
        if len(requested) >= tuning.MAX_PIECE_DOWNLOAD_COUNT:
            return
        masks = {each: self._get_piece_mask(each, generation) & ~download.piece_mask for each in self._connections}
        holders = [each for each, mask in masks.items() if mask]
        # A tunnel costs its relay as many bytes as the holder, and relays are few.
        holders = [each for each in holders if not each.is_relayed] or holders
        self._rng.shuffle(holders)
        for connection in holders:
            if _DOWNLOAD in connection.requests or not self._clock.is_due(self._partners[connection].retry_at):
                continue
            indexes = [i for i in range(generation.piece_count) if masks[connection] >> i & 1 and i not in requested]
            if not indexes:
                continue
            self._rng.shuffle(indexes)
            index = min(indexes, key=lambda i: sum(mask >> i & 1 for mask in masks.values()))
            self._partners[connection].download_index = index
            self._connections.send_request(connection, PieceRequest(generation.number, index), _DOWNLOAD)
            requested.append(index)
            if len(requested) == tuning.MAX_PIECE_DOWNLOAD_COUNT:
                break

    def _send_inventory(self, connection: Connection, download: Download) -> None:
        inventory, partner = PieceInventory(download.generation.number, download.piece_mask), self._partners[connection]
        if partner.sent_inventory != inventory:
            partner.sent_inventory = inventory
            self._connections.send(connection, inventory)

    def _save_piece(self, download: Download, index: int, data: Buffer) -> None:
        if not download.piece_mask >> index & 1:
            self._writer.archive.save_blob(download.generation.get_blob_name(index), [data])
            self._writer.write(records.PieceSaved(index))
            self._active_at = self._clock.now

    def _switch_generation(self, generation: Generation) -> None:
        """All these records are in one batch, which the store saves atomically."""
        state, writer = self._state, self._writer
        pieces = load_pieces(generation, writer.archive.load_blob)
        writer.write(records.GenerationSwitched(pieces, keeps_negative_zeros=True), sync=True)
        for channel, outbox in state.outboxes.items():
            if outbox.archived:
                shares = load_shares(outbox, writer.archive.load_blob)
                writer.write(records.OutboxRestored(channel, [convert_share(state, each, pieces) for each in shares]))
        writer.archive.retain_blobs(state.list_blob_names())
        _logger.info("switched to generation %d", generation.number, extra={"generation_number": generation.number})
