"""Downloads the model of a new generation from all connected peers, piece by piece.

    holder <- PieceRequest ---- downloader      a call for the rarest piece among its partners, as in BitTorrent
    holder -- PieceReply -----> downloader      with the piece as its payload; a busy holder refuses the call
    others <- PieceInventory -- downloader      tells its partners what to ask for

A peer passes each piece on as soon as it has saved it, and keeps the pieces of its generation for peers that return
late. It goes on averaging in its old generation until it has every piece, so a model that nobody holds stops nothing.
A switch closes all connections, so the peer then reconnects to the partners that still need the model.
While no partner has the newest model, a peer that is further behind downloads the signed one that a partner is in.

These calls have their own `Calls`, because the engine's reach only peers of one generation.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np

from pushsum.accounts.records import JoinSharingChanged
from pushsum.base import tuning
from pushsum.base.arrays import Array, Buffer
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.codec.generations import Generation
from pushsum.codec.vectors import decode_vector
from pushsum.core.state import Download, DownloadStarted, PieceSaved
from pushsum.core.writer import RecordWriter
from pushsum.errors import ProtocolError
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import OverlayComponent, OverlayContext
from pushsum.overlay.effects import Archive
from pushsum.overlay.membership import Membership
from pushsum.rpc.calls import Call, Calls, Request, RequestState
from pushsum.serialization import DecodeError, Serializer
from pushsum.tensors.stripes import split_stripes
from pushsum.wire.messages.fleet import PieceBody, PieceCall, PieceInventory, PieceReply, PieceRequest

_MAX_BODY_SIZE_BYTES = 1024
_BODY_SERIALIZER: Serializer[PieceBody] = Serializer(PieceBody, _MAX_BODY_SIZE_BYTES)
# A piece takes at most 8 bytes a value, and a header for each tensor.
_MAX_BYTES_PER_VALUE = 9
_MIN_PIECE_LIMIT_BYTES = 32 << 20
# No peer has this id, so no call is local.
_NO_PEER_ID = -1
_MAX_RECONNECT_COUNT = 8
_MAX_HOLDER_COUNT = 4
# A report of a peer with the whole model ages by up to a round at each hop. After this long, that peer may be lost.
_HOLDER_LIFETIME_ROUNDS = 12


@dataclass(slots=True)
class _Partner:
    inventory: PieceInventory | None = None
    sent_inventory: PieceInventory | None = None
    retry_at: float = -math.inf
    # Whether this round's inventories have told it of a peer with the whole model.
    knows_holder: bool = False


class ModelExchange(OverlayComponent):
    def __init__(self, context: OverlayContext, membership: Membership, writer: RecordWriter) -> None:
        super().__init__(context)
        self._membership = membership
        self._writer = writer
        self._partners: defaultdict[Connection, _Partner] = defaultdict(_Partner)
        # By number, the signed generations that this run has learned of.
        self._generations: dict[int, Generation] = {}
        # By piece index, the open calls for pieces of `state.download`.
        self._downloads: dict[int, Call[PieceBody]] = {}
        self._uploads: list[Request[PieceBody]] = []
        # The partners that were behind at the last switch, until this peer has started to reconnect to them.
        self._former_partners: list[Contact] = []
        self._calls = self._create_calls()
        self._inventory_at = self._active_at = self._clock.now
        # The start of the download, or the arrival of its last piece from a peer without a budget.
        self._unbudgeted_piece_at = self._clock.now
        # By generation number, when any peer was last connected to one that is in that generation.
        self._holder_seen_at = BoundedDict[int, float](_MAX_HOLDER_COUNT)

    @property
    def partner_generation_number(self) -> int:
        """The latest generation that a connected peer is in, or 0. Its signed document may not have arrived yet."""
        return max((each.generation_number for each in self._connections), default=0)

    @property
    def is_outdated(self) -> bool:
        """Whether a switch is imminent: a generation is signed, and a running peer has all of its model."""
        download = self._writer.state.download
        return download is not None and self._find_holder_age_s(download.generation.number) is not None

    @property
    def progressed_at(self) -> float:
        """When the last chunk of a piece arrived."""
        return self._calls.progressed_at

    def announce_generation(self, generation: Generation, pieces: tuple[Buffer, ...] = ()) -> None:
        """Start to download `generation`, if it is the newest. `pieces` are those of a verified generation file."""
        state = self._writer.state
        if generation.number > state.generation_number:
            self._generations[generation.number] = generation
        if (newest := state.get_newest_generation()) is None or generation.number > newest.number:
            self._start_download(generation)
        if state.download is not None and state.download.generation == generation:
            for index, data in enumerate(pieces):
                self._save_piece(state.download, index, data)
        self._clock.schedule(self._clock.now)

    def handle_switch(self) -> None:
        """Go on with the newest known generation, if the peer has switched to an earlier one."""
        number = self._writer.state.generation_number
        # A peer behind NAT is in no view, so those partners would find neither this peer nor the pieces that it has.
        behind = [each for each in self._connections if each.generation_number < number]
        behind.sort(key=lambda each: (each.is_relayed, self._rng.random()))
        self._former_partners = [each.contact for each in behind[:_MAX_RECONNECT_COUNT]]
        self._generations = {key: each for key, each in self._generations.items() if key > number}
        if self._generations:
            self._start_download(self._generations[max(self._generations)])

    def handle_inventory(self, connection: Connection, inventory: PieceInventory) -> None:
        self._partners[connection].inventory = inventory
        if inventory.holder_age_s is not None:
            self._record_holder(inventory.generation_number, inventory.holder_age_s)

    def handle_call(self, connection: Connection, call: PieceCall) -> None:
        self._calls.handle_message(connection, call.message)

    def advance(self) -> None:
        """Answer requests, save the pieces that have arrived, and ask for more."""
        if self._former_partners and self._connections.list_all():
            contacts, self._former_partners = self._former_partners, []
            for contact in contacts:
                self._connections.connect(contact)
        for request in self._calls.take_requests():
            self._answer_request(request)
        if (download := self._writer.state.download) is not None:
            self._collect_pieces(download)
            if not download.is_complete:
                self._advance_download(download)
        self._calls.advance()

    def start_round(self) -> None:
        """Forget closed connections, and repeat the inventory in case it was lost."""
        for connection, partner in list(self._partners.items()):
            partner.sent_inventory, partner.knows_holder = None, False
            if self._connections.get(connection.connection_id) is None:
                del self._partners[connection]

    def _record_holder(self, number: int, age_s: float) -> None:
        self._holder_seen_at.put(number, max(self._clock.now - age_s, self._holder_seen_at.get(number, -math.inf)))

    def _find_holder_age_s(self, number: int) -> float | None:
        """Return the time since any peer was connected to one in generation `number`, or None if that is too long."""
        if any(each.generation_number == number for each in self._connections):
            return 0.0
        age_s = self._clock.now - self._holder_seen_at.get(number, -math.inf)
        return age_s if age_s < _HOLDER_LIFETIME_ROUNDS * self._clock.period_s else None

    def _create_calls(self) -> Calls[PieceBody]:
        state = self._writer.state
        parameter_count = max(state.schema.size, state.get_newest_schema().size)
        return Calls(
            self._clock,
            self._connections,
            self._rng,
            self._counters,
            _NO_PEER_ID,
            _encode_body,
            _decode_body,
            _MIN_PIECE_LIMIT_BYTES + _MAX_BYTES_PER_VALUE * parameter_count,
            wrap_message=PieceCall,
        )

    def _start_download(self, generation: Generation) -> None:
        for call in self._downloads.values():
            call.cancel()
        for request in self._uploads:
            request.refuse()
        self._writer.write_record(DownloadStarted(generation))
        self._writer.delete_unused_blobs()
        self._downloads, self._uploads, self._calls = {}, [], self._create_calls()
        self._active_at = self._unbudgeted_piece_at = self._clock.now
        self._clock.schedule(self._clock.now)

    def _advance_download(self, download: Download) -> None:
        clock, number = self._clock, download.generation.number
        available = self._generations.get(self.partner_generation_number)
        active_at = max(self._active_at, self._calls.progressed_at)
        is_stalled = clock.is_due(active_at + tuning.PIECE_SEARCH_ROUNDS * clock.period_s)
        if available and (available.number > number or (available.number < number and is_stalled)):
            self._start_download(available)
            return
        self._request_pieces(download)
        if (holder_age_s := self._find_holder_age_s(number)) is not None:
            self._record_holder(number, holder_age_s)
        if (download.piece_mask or holder_age_s is not None) and clock.is_due(self._inventory_at):
            self._inventory_at = clock.now + clock.poll_s
            self._send_inventories(download, holder_age_s)
        if is_stalled:
            self._active_at = clock.now
            self._membership.sample(1, may_retry=False)

    def _answer_request(self, request: Request[PieceBody]) -> None:
        # A peer that switches after its last piece disconnects without releasing its call.
        uploads = (each for each in self._uploads if self._connections.get_by_contact(each.sender))
        self._uploads = [each for each in uploads if each.state is RequestState.ANSWERED]
        body, blob_name = request.body, None
        if isinstance(body, PieceRequest) and len(self._uploads) < tuning.MAX_PIECE_UPLOAD_COUNT:
            blob_name = self._writer.state.list_piece_blobs().get((body.generation_number, body.piece_index))
        if blob_name is None or not isinstance(body, PieceRequest):
            request.refuse()
            return
        data = bytes(self._writer.archive.load_blob(blob_name))
        self._counters["generation_bytes_sent"] += len(data)
        join = self._writer.state.replica.joins.find_by_peer_id(request.sender.peer_id)
        request.send_reply(PieceReply(join is not None and join.generation_number < body.generation_number), [data])
        self._uploads.append(request)

    def _collect_pieces(self, download: Download) -> None:
        generation = download.generation
        for index, call in list(self._downloads.items()):
            if download.has_piece(index):
                call.cancel()
            if not call.is_finished:
                continue
            del self._downloads[index]
            connection = self._connections.get_by_contact(call.contact)
            if len(call.payloads) == 1 and generation.is_valid_piece(index, call.payloads[0]):
                # A copy of this directory has shared the join, so a switch must not add its weight again.
                if call.reply == PieceReply(has_earlier_join=True) and not self._writer.state.replica.is_join_shared:
                    self._writer.write_replica_record(JoinSharingChanged(True), sync=True)
                self._save_piece(download, index, call.payloads[0])
                if connection is not None and not connection.has_budget:
                    self._unbudgeted_piece_at = self._clock.now
            elif connection is not None and call.reply is not None:
                error = ProtocolError(f"piece {index} of generation {generation.number} fails its hash")
                self._connections.refuse(connection, error)
            elif connection is not None:
                self._partners[connection].retry_at = self._clock.now + self._rng.uniform(2, 6) * self._clock.retry_s

    def _request_pieces(self, download: Download) -> None:
        generation = download.generation
        masks = {each: self._get_piece_mask(each, generation) & ~download.piece_mask for each in self._connections}
        holders = [each for each, mask in masks.items() if mask]
        # A tunnel costs its relay as many bytes as the holder, and relays are few.
        holders = [each for each in holders if not each.is_relayed] or holders
        unbudgeted = [each for each in holders if not each.has_budget]
        wait_s = tuning.UNBUDGETED_SOURCE_WAIT_ROUNDS * self._clock.period_s
        if 0 < len(unbudgeted) < len(holders) and not self._clock.is_due(self._unbudgeted_piece_at + wait_s):
            holders = unbudgeted
        self._rng.shuffle(holders)
        busy_ids = {call.contact.peer_id for call in self._downloads.values()}
        for connection in holders:
            if len(self._downloads) >= tuning.MAX_PIECE_DOWNLOAD_COUNT:
                return
            if connection.contact.peer_id in busy_ids or not self._clock.is_due(self._partners[connection].retry_at):
                continue
            missing_indexes = (i for i in range(generation.piece_count) if i not in self._downloads)
            if indexes := [i for i in missing_indexes if masks[connection] >> i & 1]:
                self._rng.shuffle(indexes)
                index = min(indexes, key=lambda i: sum(mask >> i & 1 for mask in masks.values()))
                request = PieceRequest(generation.number, index)
                self._downloads[index] = self._calls.start_call(connection.contact, request)

    def _get_piece_mask(self, connection: Connection, generation: Generation) -> int:
        """Return the pieces of `generation` that the other end is known to have."""
        all_pieces, inventory = (1 << generation.piece_count) - 1, self._partners[connection].inventory
        if connection.has_generation_conflict:
            return 0
        if connection.generation_number == generation.number:
            return all_pieces
        is_same_generation = inventory is not None and inventory.generation_number == generation.number
        return all_pieces & inventory.piece_mask if inventory and is_same_generation else 0

    def _send_inventories(self, download: Download, holder_age_s: float | None) -> None:
        inventory = PieceInventory(download.generation.number, download.piece_mask)
        for connection in self._connections:
            partner = self._partners[connection]
            lacks_piece = download.piece_mask & ~self._get_piece_mask(connection, download.generation)
            is_behind = connection.generation_number < inventory.generation_number
            lacks_holder = holder_age_s is not None and is_behind and not partner.knows_holder
            if lacks_holder or (lacks_piece and partner.sent_inventory != inventory):
                partner.sent_inventory, partner.knows_holder = inventory, partner.knows_holder or lacks_holder
                # An age omits its time in transit, so it is sent only once a round, or echoes would keep it recent.
                age_s = holder_age_s if lacks_holder else None
                self._connections.send(connection, replace(inventory, holder_age_s=age_s))

    def _save_piece(self, download: Download, index: int, data: Buffer) -> None:
        if not download.has_piece(index):
            self._writer.archive.save_blob(download.generation.get_blob_name(index), [data])
            self._writer.write_record(PieceSaved(index))
            self._active_at = self._clock.now


def load_model(generation: Generation, archive: Archive) -> Array:
    """Return the flat model of `generation`, whose pieces must all be in `archive`."""
    schema = generation.schema
    model = np.empty(schema.size, schema.estimate_dtype)
    for stripe in split_stripes(schema.bounds, generation.piece_count):
        stripe.select(model)[:] = decode_vector(
            archive.load_blob(generation.get_blob_name(stripe.index)), stripe.bounds
        )
    return model


def _encode_body(body: PieceBody) -> bytes:
    return b"".join(_BODY_SERIALIZER.encode(body))


def _decode_body(data: Buffer) -> PieceBody:
    try:
        return _BODY_SERIALIZER.decode(data)
    except DecodeError as error:
        raise ProtocolError(f"the body of a call for a piece is {error}") from error
