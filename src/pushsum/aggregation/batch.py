"""The aggregator's side of one batch: it forms a chain of the members that answer, and adds their masked uploads.

| State | Waits for | Next |
|---|---|---|
| INVITING | each `MemberReply` | UPLOADING; FINISHED if too few have answered |
| UPLOADING | each mass | UNMASKING, or FINISHED without masks; once, INVITING without the members that failed |
| UNMASKING | the seed of the last member's own mask | FINISHED; REFINING if the sum has wrapped |
| REFINING | each refinement | FINISHED; once, REFINING |

Lenders are asked for their masses only once the other members have uploaded.
In the first two states, a late member counts as failed. Its upload may still arrive, but the sum of all uploads has the
last member's own mask. So the aggregator cannot subtract the sum of the next attempt from it. In the other states
this peer may know the sum of its members, so it only repeats a call, or ends the batch.
"""

import enum
import math
from collections import Counter
from collections.abc import Container, Sequence
from dataclasses import replace

import numpy as np

from pushsum.accounts.sums import Lane, Sum, SumHeader, decode_mass
from pushsum.aggregation.stragglers import StragglerWatch
from pushsum.aggregation.uploader import PUBLIC_SEED
from pushsum.base.contacts import Contact
from pushsum.base.weights import to_float
from pushsum.codec.masked_sums import REFINEMENT_PRIMES, MaskedSum, MaskedUpload, plan_format
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_upload
from pushsum.rpc.calls import Call, CallState
from pushsum.wire.messages.batches import MaskPlan, MassRequest, MemberReply, MemberRequest, Refinement
from pushsum.wire.messages.collections import Collection
from pushsum.wire.messages.shares import CallBody

_MAX_ATTEMPT_COUNT = 2


class _State(enum.Enum):
    INVITING = enum.auto()
    UPLOADING = enum.auto()
    UNMASKING = enum.auto()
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
    def __init__(
        self, context: Context, collection: Collection, members: Sequence[Contact], lender_ids: Container[int] = ()
    ) -> None:
        self._context = context
        self._lender_ids = lender_ids
        self._collection = collection
        self._bounds = context.get_bounds(collection)
        self._attempt_count = 0
        self._started_at, self._resume_at = context.clock.now, math.inf
        # Of each attempt that has requested uploads.
        self._batch_ids: list[int] = []
        self._calls: list[Call[CallBody]] = []
        # After INVITING: each member with its header and its request, and the sum of masked uploads.
        self._members: list[tuple[Contact, SumHeader, MassRequest]] = []
        self._masked_sum: MaskedSum | None = None
        # In UPLOADING, those of `_members` that are called once the others have uploaded.
        self._lenders: list[Contact] = []
        # From UNMASKING on: the zeros whose masks cancel those at both ends of the chain.
        self._closing_upload: MaskedUpload | None = None
        self.result: Sum | None = None
        # The live members for which it has ended without a sum.
        self.late_member_ids: list[int] = []
        self._invite_members(members)

    def advance(self) -> None:
        if self._state in (_State.INVITING, _State.UPLOADING):
            self._drop_late_members()
        elif self._try_resume_calls():
            return
        if self._state is _State.INVITING and all(call.is_finished for call in self._calls):
            self._request_masses()
        while self._state not in (_State.INVITING, _State.FINISHED):
            remaining = [call.contact for call in self._calls if not call.is_finished or len(call.payloads) == 1]
            if self._masked_sum is not None and len(remaining) < len(self._calls):
                self._repeat_batch(remaining + self._lenders)
            elif not all(call.is_finished for call in self._calls):
                break
            elif self._lenders:
                self._request_lent_masses()
            elif self._state is _State.UNMASKING:
                self._unmask_sum()
            else:
                self._add_uploads()

    def cancel(self) -> None:
        for call in self._calls:
            if not call.is_finished:
                call.cancel()

    def abort_attempt(self, batch_id: int) -> bool:
        """Return whether the masked attempt `batch_id` has failed. One that still waits for an upload fails now."""
        if self._batch_ids[-1:] != [batch_id] or self._state is _State.INVITING:
            return batch_id in self._batch_ids
        self.cancel()
        return self.result is None or not self.result.manifest

    def _start_calls(self, state: _State, bodies: Sequence[tuple[Contact, CallBody]]) -> None:
        self._state = state
        self._stragglers = StragglerWatch(self._context, self._collection, 0)
        self._bodies = bodies
        self._state_started_at = self._called_at = self._context.clock.now
        self._calls = [self._context.calls.start_call(contact, body) for contact, body in bodies]

    def _invite_members(self, members: Sequence[Contact]) -> None:
        self._attempt_count += 1
        self._lenders = []
        self._start_calls(_State.INVITING, [(each, MemberRequest(self._collection)) for each in members])

    def _try_resume_calls(self) -> bool:
        """Repeat the calls that have timed out, and return whether any has. Giving up would discard all uploads.

        They get as long as those uploads took.
        """
        context, clock = self._context, self._context.clock
        failed_indexes = [index for index, call in enumerate(self._calls) if call.state is CallState.FAILED]
        has_timed_out = failed_indexes and clock.now >= self._called_at + context.connections.timeouts.base_s / 2
        if not has_timed_out or clock.now - self._state_started_at >= self._state_started_at - self._started_at:
            return False
        # A call that starts at the time of a failure would share it.
        self._resume_at = min(self._resume_at, clock.now + clock.retry_s)
        if clock.is_due(self._resume_at):
            self._called_at, self._resume_at = clock.now, math.inf
            for index in failed_indexes:
                self._calls[index] = context.calls.start_call(*self._bodies[index])
        return True

    def _drop_late_members(self) -> None:
        """Cancel the calls that are late, unless a full batch needs them. This peer's own upload takes no time."""
        context, collection = self._context, self._collection
        remote = [each for each in self._calls if each.contact.peer_id != context.state.peer_id]
        pending = [each for each in remote if not each.is_finished]
        is_alive = any(map(self._has_been_heard, pending))
        if is_alive and self._hides_plain_updates(pending):
            pending = []
        answered_count = sum(each.reply is not None for each in remote)
        is_overdue = self._stragglers.is_overdue(answered_count, len(pending), is_alive=is_alive)
        missing = [each for each in remote if each.state is CallState.FAILED] + pending * is_overdue
        if collection.keeps_members and any(map(self._may_be_busy, missing)):
            context.counters["stragglers_dropped"] += len(missing)
            self._repeat_batch([])
        elif is_overdue and not self._needs_members(pending):
            context.counters["stragglers_dropped"] += len(pending)
            self.cancel()
            is_kept = collection.keeps_live_members and (is_alive or not collection.kind.needs_full_batch)
            if is_kept and self._count_other_updates(pending) >= self._min_count:
                self.late_member_ids = [each.contact.peer_id for each in pending]
                self._repeat_batch([])

    def _hides_plain_updates(self, pending: Sequence[Call[CallBody]]) -> bool:
        """Return whether a dropped update would lose a full batch. Unlike a step, it cannot count on a later one."""
        is_update = self._collection.kind.lane is Lane.UPDATE and self._context.has_masked_batches
        return is_update and self._count_other_updates(pending) + len(pending) >= self._min_count

    def _has_been_heard(self, call: Call[CallBody]) -> bool:
        connection = self._context.connections.get_by_contact(call.contact)
        return connection is not None and connection.heard_at > self._state_started_at

    def _may_be_busy(self, call: Call[CallBody]) -> bool:
        """Return False if the callee has stopped, or its host does not answer."""
        connections, contact = self._context.connections, call.contact
        dial = connections.dials.get(contact.address)
        if (dial and dial.has_reached_host) or connections.requests.has_timed_out(contact.peer_id, contact.incarnation):
            return True
        return not call.is_finished and (contact.address is None or connections.get_by_contact(contact) is not None)

    def _needs_members(self, pending: Sequence[Call[CallBody]]) -> bool:
        """Return whether the batch can be full with the callees of `pending`, but not without them."""
        count = self._count_other_updates(pending)
        min_counts = self._min_count, self._collection.min_update_count
        return any(count < each <= count + len(pending) for each in min_counts)

    @property
    def _min_count(self) -> int:
        return self._context.settings.min_aggregation_count * self._context.has_masked_batches

    def _count_other_updates(self, pending: Sequence[Call[CallBody]]) -> int:
        if self._state is _State.INVITING:
            return sum(isinstance(each.reply, MemberReply) and each.reply.has_update for each in self._calls)
        return self._members[0][2].update_count - len(pending)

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
        if not ring:
            self._finish(Sum())
            return
        self._members = []
        self._masked_sum = None if batch_format is None else MaskedSum(self._bounds, batch_format)
        batch_id, keys = context.rng.getrandbits(63), [reply.public_key for _, reply in ring]
        self._batch_ids.append(batch_id)
        # A batch of metrics closes its chain to a ring, since a stopping peer has no time for UNMASKING.
        keys = [b"", *keys, b""] if self._collection.metric_layout is None else [keys[-1], *keys, keys[0]]
        segment_counts = _count_segment_updates(ring)
        for index, (contact, reply) in enumerate(ring):
            masks = None
            if batch_format is not None:
                masks = MaskPlan(batch_id, batch_format, keys[index], keys[index + 2])
            request = MassRequest(self._collection, update_count, masks, segment_counts[index])
            self._members.append((contact, reply.header, request))
        if batch_format is not None:
            self._lenders = [contact for contact, _ in ring if contact.peer_id in self._lender_ids]
        bodies = [(contact, request) for contact, _, request in self._members if contact not in self._lenders]
        self._start_calls(_State.UPLOADING, bodies)

    def _request_lent_masses(self) -> None:
        finished, start_call = iter(self._calls), self._context.calls.start_call
        self._calls = [
            start_call(contact, request) if contact in self._lenders else next(finished)
            for contact, _, request in self._members
        ]
        self._lenders = []

    def _try_take_lent_header(self, index: int) -> bool:
        """Take the header of the step that a lender has uploaded, and return whether the sum may have it."""
        call, (contact, _, request) = self._calls[index], self._members[index]
        if not (self._collection.kind.has_lenders and isinstance(reply := call.reply, MemberReply)):
            return True
        others = self._members[:index] + self._members[index + 1 :]
        self._members[index] = contact, reply.header, request
        return self._is_permitted(call) and not any(
            reply.header.manifest.overlaps(each.manifest) for _, each, _ in others
        )

    def _form_ring(self) -> tuple[list[tuple[Contact, MemberReply]], bytes | None]:
        """Return the members whose uploads can be added, and the format of their masks unless they have none."""
        ring, header = [], SumHeader()
        for call in filter(self._is_permitted, filter(self._is_connected, self._calls)):
            # Two copies of a disk can offer the same entry.
            if isinstance(call.reply, MemberReply) and not call.reply.header.manifest.overlaps(header.manifest):
                ring.append((call.contact, call.reply))
                header += call.reply.header
        # This peer knows the first member's outer mask, and must not know the last one's.
        ring.sort(key=lambda member: member[0].peer_id != self._context.state.peer_id)
        settings = self._context.settings
        if settings.small_batch_policy == "hold" and self._collection.kind.needs_full_batch:
            # The others would refuse their MassRequest, and each refusal can cost the batch an attempt.
            ring = _select_hidden_members(ring, settings.min_aggregation_count)
        updates = [reply for _, reply in ring if reply.has_update]
        is_small = self._collection.kind.needs_full_batch and len(updates) < settings.min_aggregation_count
        # Lenders would not learn that their batch has ended, and without its slow members they need not wait.
        may_wait = all(each.may_wait for each in updates) and any(
            each.peer_id not in self._lender_ids for each, _ in ring
        )
        if is_small or (len(updates) < self._collection.min_update_count and may_wait):
            ring = [member for member in ring if not member[1].has_update]
        if settings.upload_mode != "masked" or len(ring) < 2:
            return ring, None
        if (batch_format := self._plan_masks(ring)) is None:
            # An extent is malformed, or far above any valid mass.
            ring = [member for member in ring if self._plan_masks([member] * len(ring)) is not None]
            batch_format = self._plan_masks(ring)
        return ring if batch_format is not None else [], batch_format if len(ring) > 1 else None

    def _is_connected(self, call: Call[CallBody]) -> bool:
        """A member may stop while the batch waits for another. It would make the attempt fail, after a timeout."""
        is_local = call.contact.peer_id == self._context.state.peer_id
        return is_local or self._context.connections.get_by_contact(call.contact) is not None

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
        for index, call in enumerate(self._calls):
            if len(call.payloads) != 1:
                continue
            if self._state is _State.UPLOADING and not self._try_take_lent_header(index):
                self._repeat_batch([each.contact for each in self._calls if each is not call])
                return
            try:
                if masked_sum is None:
                    total += Sum(self._members[index][1], decode_mass(call.payloads[0], self._bounds))
                else:
                    add = masked_sum.add_upload if self._state is _State.UPLOADING else masked_sum.add_refinement
                    add(call.payloads[0])
            except ProtocolError as error:
                self._context.refuse_peer(call.contact, error)
                self._repeat_batch([each.contact for each in self._calls if each is not call])
                return
        if masked_sum is None:
            self._finish_sum(total, sum(len(each.payloads) for each in self._calls))
        elif self._state is _State.UPLOADING and self._collection.metric_layout is None:
            contact, _, request = self._members[-1]
            self._start_calls(_State.UNMASKING, [(contact, replace(request, is_unmasking=True))])
        else:
            self._check_sum(masked_sum)

    def _unmask_sum(self) -> None:
        masked_sum, masks = self._masked_sum, self._members[-1][2].masks
        assert masked_sum is not None and masks is not None, "only a masked batch is in the state UNMASKING"
        seeds = PUBLIC_SEED, self._calls[0].payloads[0]
        self._closing_upload = MaskedUpload(np.zeros(self._bounds[-1]), self._bounds, masks.batch_format, seeds)
        masked_sum.add_upload(self._closing_upload.encode())
        self._check_sum(masked_sum)

    def _check_sum(self, masked_sum: MaskedSum) -> None:
        if not (frame_bitmap := masked_sum.find_wrapped_frames()):
            header = sum((each for _, each, _ in self._members), SumHeader())
            self._finish_sum(Sum(header, masked_sum.compute_values()), len(self._members))
        elif masked_sum.refinement_count == len(REFINEMENT_PRIMES) or self._closing_upload is None:
            # No sum of valid uploads wraps this often.
            self._repeat_batch([])
        else:
            self._context.counters["batches_refined"] += 1
            refinement = Refinement(masked_sum.refinement_count, frame_bitmap)
            masked_sum.add_refinement(self._closing_upload.encode_refinement(refinement.refinement_index, frame_bitmap))
            bodies = [(contact, replace(request, refinement=refinement)) for contact, _, request in self._members]
            self._start_calls(_State.REFINING, bodies)

    def _finish_sum(self, total: Sum, share_count: int) -> None:
        self._context.counters.update(batches_summed=1, shares_received=share_count)
        self._finish(total)
