"""The aggregator's side of one batch: it forms a ring of the members that answer, and adds their masked uploads.

| State | Waits for | Next |
|---|---|---|
| INVITING | each `MemberReply` | UPLOADING; FINISHED if too few have answered |
| UPLOADING | each mass | FINISHED; REFINING if the sum has wrapped; once, INVITING without the members that failed |
| REFINING | each refinement | FINISHED; once, REFINING |

The masks cancel only in the sum of the whole ring, so failed uploads reveal nothing, and the next attempt has new
masks. A failed refinement ends the batch, since this peer already knows most of the sum of its members.
"""

import enum
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

from pushsum.accounts.sums import Sum, SumHeader, decode_mass
from pushsum.aggregation.stragglers import StragglerWatch, needs_persistent_calls, start_collection_call
from pushsum.base.contacts import Contact
from pushsum.base.weights import to_float
from pushsum.codec.masked_sums import REFINEMENT_PRIMES, MaskedSum, plan_format
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_upload
from pushsum.rpc.calls import Call
from pushsum.wire.messages.batches import MaskPlan, MassRequest, MemberReply, MemberRequest, Refinement
from pushsum.wire.messages.collections import Collection
from pushsum.wire.messages.shares import CallBody

_MAX_ATTEMPT_COUNT = 2


class _State(enum.Enum):
    INVITING = enum.auto()
    UPLOADING = enum.auto()
    REFINING = enum.auto()
    FINISHED = enum.auto()


def _list_updated_segments(reply: MemberReply) -> list[int]:
    return [index for index, is_updated in enumerate(reply.updated_segments) if is_updated]


def _count_segment_updates(ring: Sequence[tuple[Contact, MemberReply]]) -> list[int]:
    """Return for each member the least number of members that update one of its segments."""
    update_count = sum(reply.has_update for _, reply in ring)
    counts = Counter(index for _, reply in ring for index in _list_updated_segments(reply))
    return [min((counts[each] for each in _list_updated_segments(reply)), default=update_count) for _, reply in ring]


def _select_hidden_members(
    ring: list[tuple[Contact, MemberReply]], min_count: int
) -> list[tuple[Contact, MemberReply]]:
    """Return the most members of which `min_count` update each updated segment."""
    while True:
        pairs = zip(ring, _count_segment_updates(ring), strict=True)
        hidden = [member for member, count in pairs if count >= min_count or not member[1].has_update]
        if len(hidden) == len(ring):
            return ring
        ring = hidden


class BatchTask:
    def __init__(self, context: Context, collection: Collection, members: Sequence[Contact]) -> None:
        self._context = context
        self._collection = collection
        self._bounds = context.get_bounds(collection)
        self._attempt_count = 0
        self._calls: list[Call[CallBody]] = []
        # After INVITING: the header and the request of each call's member, and their sum if they are masked.
        self._members: list[tuple[SumHeader, MassRequest]] = []
        self._masked_sum: MaskedSum | None = None
        self.result: Sum | None = None
        self._stragglers = StragglerWatch(context, collection.kind.lane)
        self._invite_members(members)

    def advance(self) -> None:
        # A refinement is small, and the batch cannot be repeated after it.
        if self._state is not _State.REFINING:
            self._stragglers.cancel_silent_calls(self._calls, len(self._calls))
        if self._state is _State.INVITING and all(call.is_finished for call in self._calls):
            self._request_masses()
        while self._state in (_State.UPLOADING, _State.REFINING):
            remaining = [call.contact for call in self._calls if not call.is_finished or len(call.payloads) == 1]
            if self._masked_sum is not None and len(remaining) < len(self._calls):
                self._repeat_batch(remaining)
            elif all(call.is_finished for call in self._calls):
                self._add_uploads()
            else:
                break

    def cancel(self) -> None:
        for call in self._calls:
            if not call.is_finished:
                call.cancel()

    def _start_call(self, contact: Contact, body: CallBody) -> Call[CallBody]:
        return start_collection_call(self._context, self._collection, contact, body)

    def _invite_members(self, members: Sequence[Contact]) -> None:
        self._state = _State.INVITING
        self._attempt_count += 1
        self._calls = [self._start_call(each, MemberRequest(self._collection)) for each in members]

    def _repeat_batch(self, members: Sequence[Contact]) -> None:
        self.cancel()
        self._context.counters["batches_failed"] += 1
        if self._attempt_count < _MAX_ATTEMPT_COUNT and members and self._state is _State.UPLOADING:
            self._invite_members(members)
        else:
            self._finish(Sum())

    def _finish(self, result: Sum) -> None:
        self._state, self._calls, self.result = _State.FINISHED, [], result

    def _request_masses(self) -> None:
        context, (ring, batch_format) = self._context, self._form_ring()
        update_count = sum(reply.has_update for _, reply in ring)
        is_too_small = self._collection.kind.needs_full_batch and update_count < context.settings.min_aggregation_count
        if not ring or is_too_small:
            self._finish(Sum())
            return
        self._state, self._calls, self._members = _State.UPLOADING, [], []
        self._masked_sum = None if batch_format is None else MaskedSum(self._bounds, batch_format)
        batch_id, keys = context.rng.getrandbits(63), [reply.public_key for _, reply in ring]
        segment_counts = _count_segment_updates(ring)
        for index, (contact, reply) in enumerate(ring):
            masks = None
            if batch_format is not None:
                masks = MaskPlan(batch_id, batch_format, keys[index - 1], keys[(index + 1) % len(keys)])
            request = MassRequest(self._collection, update_count, masks, segment_counts[index])
            self._members.append((reply.header, request))
            self._calls.append(self._start_call(contact, request))

    def _form_ring(self) -> tuple[list[tuple[Contact, MemberReply]], bytes | None]:
        """Return the members whose uploads can be added, and the format of their masks unless they have none."""
        ring, header = [], SumHeader()
        for call in filter(self._is_permitted, filter(self._is_connected, self._calls)):
            # Two copies of a disk can offer the same entry.
            if isinstance(call.reply, MemberReply) and not call.reply.header.manifest.overlaps(header.manifest):
                ring.append((call.contact, call.reply))
                header += call.reply.header
        settings = self._context.settings
        if settings.small_batch_policy == "hold" and self._collection.kind.needs_full_batch:
            # The others would refuse their MassRequest, and each refusal can cost the batch an attempt.
            ring = _select_hidden_members(ring, settings.min_aggregation_count)
        if settings.upload_mode != "masked" or len(ring) < 2:
            return ring, None
        if (batch_format := self._plan_masks(ring)) is None:
            # An extent is malformed, or far above any valid mass.
            ring = [member for member in ring if self._plan_masks([member] * len(ring)) is not None]
            batch_format = self._plan_masks(ring)
        return ring if batch_format is not None else [], batch_format if len(ring) > 1 else None

    def _is_connected(self, call: Call[CallBody]) -> bool:
        """A member may stop while the batch waits for another. It would make the attempt fail, after a timeout."""
        context = self._context
        if call.contact.peer_id == context.state.peer_id or needs_persistent_calls(context, self._collection.kind.lane):
            return True
        return context.connections.get_by_contact(call.contact) is not None

    def _is_permitted(self, call: Call[CallBody]) -> bool:
        """Return whether the member's certificate allows the header in its reply. If not, close its connection."""
        member, reply = self._context.connections.get_by_contact(call.contact), call.reply
        try:
            if member is not None and isinstance(reply, MemberReply):
                lane, header = self._collection.kind.lane, reply.header
                weight_units = max(header.weight_units, header.author_weight_units, sum(header.open_joins.values()))
                check_upload(member, lane, header.manifest, weight_units, has_update=reply.has_update)
        except ProtocolError as error:
            self._context.refuse_peer(call.contact, error)
            return False
        return True

    def _plan_masks(self, ring: Sequence[tuple[Contact, MemberReply]]) -> bytes | None:
        """Return the format for `ring`, or None if there is none or an extent is malformed."""
        projection, weight = (
            self._collection.kind.projection,
            to_float(sum(each.header.weight_units for _, each in ring)),
        )
        common_rms = projection.predict_common_rms(weight) if projection else ()
        try:
            return plan_format([reply.extent for _, reply in ring], self._bounds, common_rms)
        except ProtocolError:
            self._context.counters["shares_refused"] += 1
            return None

    def _add_uploads(self) -> None:
        masked_sum, total = self._masked_sum, Sum()
        for call, (header, _) in zip(self._calls, self._members, strict=True):
            if len(call.payloads) != 1:
                continue
            try:
                if masked_sum is None:
                    total += Sum(header, decode_mass(call.payloads[0], self._bounds))
                else:
                    add = masked_sum.add_upload if self._state is _State.UPLOADING else masked_sum.add_refinement
                    add(call.payloads[0])
                    total += Sum(header)
            except ProtocolError as error:
                self._context.refuse_peer(call.contact, error)
                self._repeat_batch([each.contact for each in self._calls if each is not call])
                return
        if masked_sum is not None and (frame_bitmap := masked_sum.find_wrapped_frames()):
            self._request_refinements(masked_sum.refinement_count, frame_bitmap)
            return
        self._context.counters.update(batches_summed=1, shares_received=sum(len(each.payloads) for each in self._calls))
        self._finish(total if masked_sum is None else Sum(total.header, masked_sum.compute_values()))

    def _request_refinements(self, refinement_index: int, frame_bitmap: bytes) -> None:
        if refinement_index == len(REFINEMENT_PRIMES):
            # No sum of valid uploads wraps this often.
            self._repeat_batch([])
            return
        self._context.counters["batches_refined"] += 1
        self._state, refinement = _State.REFINING, Refinement(refinement_index, frame_bitmap)
        self._calls = [
            self._start_call(call.contact, replace(request, refinement=refinement))
            for call, (_, request) in zip(self._calls, self._members, strict=True)
        ]
