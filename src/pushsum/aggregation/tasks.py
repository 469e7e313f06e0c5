"""Adding sums above the batches: a tree up to the holders, and then push-sum among those.

In step `j`, holder `i` hands half of its mass, weight and manifest to holder `i XOR 2**j`, and gets half of that one's.
One path joins each input to each holder, so every entry in a holder's share has the coefficient `2**-j` after `j`
steps, whichever halves were lost. A share is therefore stored and sent times `2**j`, as a sum of whole entries.

All of this is soft state. A task that fails loses nothing, since its authors offer their entries again.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from typing import Protocol

from pushsum.accounts.sums import Lane, Sum, create_zero_mass, decode_mass, encode_mass
from pushsum.aggregation.batch import BatchTask
from pushsum.aggregation.plan import plan_children
from pushsum.aggregation.stragglers import StragglerWatch, count_levels
from pushsum.base.arrays import Bounds
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.compression.projection import get_projector
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.collections import Collection
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.pairs import Epoch
from pushsum.wire.messages.shares import CallBody
from pushsum.wire.messages.trees import BatchPlan, HalfRequest, HolderRequest, SumReply, SumRequest

_MAX_TASK_COUNT = 256
_MAX_METRIC_BATCH_COUNT = 16
# A finished holder keeps the halves that its partners have not fetched for this long.
_HALF_RETENTION_ROUNDS = 4


class SumTask(Protocol):
    """Computes the sum of one collection for its owner."""

    @property
    def result(self) -> Sum | None: ...

    def cancel(self) -> None: ...


class EpochLeader(Protocol):
    """What runs collections with `mixing="pairs"`, in place of batches, tree and holders."""

    def start_epoch(self, collection: Collection, offers: Sequence[EntryOffer]) -> SumTask: ...

    def select_offers(self, stripe_index: int, offers: Sequence[EntryOffer]) -> Sequence[EntryOffer]: ...

    def try_bypass_epoch(self, offers: Sequence[EntryOffer]) -> bool: ...

    def record_offer(self, offer: EntryOffer) -> None: ...

    def list_epochs(self, stripe_index: int) -> tuple[Epoch, ...]: ...


def _has_sum(call: Call[CallBody]) -> bool:
    return isinstance(call.reply, SumReply) and bool(call.reply.header.manifest)


def _add_reply(context: Context, total: Sum, call: Call[CallBody], bounds: Bounds) -> Sum:
    """Return `total` plus the sum in the finished `call`, unless that is missing, malformed or overlaps `total`."""
    if not isinstance(call.reply, SumReply) or len(call.payloads) != 1 or not call.reply.header.manifest:
        return total
    if call.reply.header.manifest.overlaps(total.manifest):
        context.counters["overlapping_sums_refused"] += 1
        return total
    context.counters["shares_received"] += 1
    try:
        return total + Sum(call.reply.header, decode_mass(call.payloads[0], bounds))
    except ProtocolError as error:
        context.refuse_peer(call.contact, error)
        return total


def _send_sum(context: Context, request: Request[CallBody], total: Sum, collection: Collection) -> None:
    mass, projection = total.mass, collection.kind.projection
    if collection.kind.lane is Lane.SHARED_MODEL:
        # It is all zeros, which each level would expand to a stripe of float64.
        mass = create_zero_mass()
    elif projection is not None and len(mass) and request.sender.peer_id != context.contact.peer_id:
        projector = get_projector(context.state.schema, context.state.stripes[collection.stripe_index], projection)
        mass = projector.round_partial_sum(mass, context.rng)
    context.counters["shares_sent"] += 1
    request.send_reply(SumReply(total.header), [encode_mass(mass, context.get_bounds(collection))])


class SubtreeTask:
    """Has up to FAN_IN peers sum parts of `batches`, and adds their results."""

    def __init__(self, context: Context, collection: Collection, batches: Sequence[BatchPlan]) -> None:
        self._context = context
        self._bounds = context.get_bounds(collection)
        children = plan_children(batches, context.contact.peer_id, context.rng)
        self._calls = [context.calls.start_call(contact, SumRequest(collection, group)) for contact, group in children]
        self.stragglers = StragglerWatch(context, collection, count_levels(len(batches)))
        self._summed_count = 0
        self._total = Sum()
        self.result: Sum | None = None

    def advance(self, other_summed_count: int = 0) -> None:
        """`other_summed_count` other subtrees of the collection have finished, and so show when a child is late."""
        self._add_replies()
        if self.stragglers.is_overdue(self._summed_count + other_summed_count, len(self._calls)):
            self._context.counters["stragglers_dropped"] += len(self._calls)
            self.cancel()
            self._add_replies()

    def _add_replies(self) -> None:
        for call in self._calls:
            if call.is_finished:
                self._total = _add_reply(self._context, self._total, call, self._bounds)
                self._summed_count += _has_sum(call)
        self._calls = [call for call in self._calls if not call.is_finished]
        if not self._calls:
            self.result = self._total

    def cancel(self) -> None:
        for call in self._calls:
            call.cancel()


class HolderTask:
    """Sums one holder's batches, and runs its steps of push-sum."""

    def __init__(self, context: Context, plan: HolderRequest) -> None:
        self._context = context
        self._plan = plan
        self._bounds = context.get_bounds(plan.collection)
        self._subtree = SubtreeTask(context, plan.collection, plan.batches)
        step_count = len(plan.holders).bit_length() - 1
        # For each remaining step, the call for the partner's half. All start now, so that connecting costs no time.
        self._calls = [self._request_half(step_index) for step_index in range(step_count)]
        # None until the batches are summed.
        self._share: Sum | None = None
        self._step_index = 0
        # By step index, what a partner has yet to fetch.
        self._halves: dict[int, Sum] = {}
        self._finished_at: float | None = None

    @property
    def result(self) -> Sum | None:
        return None if self._finished_at is None else self._share

    @property
    def is_obsolete(self) -> bool:
        if self._finished_at is None:
            return False
        clock = self._context.clock
        return not self._halves or clock.now > self._finished_at + _HALF_RETENTION_ROUNDS * clock.period_s

    def try_reply(self, request: Request[CallBody], step_index: int) -> bool:
        """Hand over the half of `step_index` and return True, unless that step has not begun."""
        if (half := self._halves.pop(step_index, None)) is not None:
            _send_sum(self._context, request, half, self._plan.collection)
            self._context.counters["halves_sent"] += 1
        return half is not None

    def advance(self) -> None:
        if self._finished_at is not None:
            return
        if self._share is None:
            self._subtree.advance(sum(map(_has_sum, self._calls)))
            if self._subtree.result is None:
                return
            self._share = self._begin_step(self._subtree.result)
        while self._calls and self._try_finish_step(self._share):
            self._step_index += 1
            self._share = self._begin_step(_add_reply(self._context, self._share, self._calls.pop(0), self._bounds))
        if not self._calls:
            self._finished_at = self._context.clock.now
            if self._plan.holder_index and self._plan.collection.kind.projection is None:
                # If the owner settles the same sum, this peer spreads the block without downloading it.
                self._context.calls.cache_payload(encode_mass(self._share.mass, self._bounds))

    def cancel(self) -> None:
        self._subtree.cancel()
        for call in self._calls:
            call.cancel()
        self._halves, self._share, self._finished_at = {}, Sum(), self._context.clock.now

    def _begin_step(self, share: Sum) -> Sum:
        if self._calls:
            self._halves[self._step_index] = share
            self._subtree.stragglers.raise_level()
        return share

    def _try_finish_step(self, share: Sum) -> bool:
        """Return whether the partner's half has arrived, has failed, or is late beside this holder's own `share`."""
        call = self._calls[0]
        if not call.is_finished and self._subtree.stragglers.is_overdue(bool(share.manifest), 1):
            self._context.counters["stragglers_dropped"] += 1
            call.cancel()
        return call.is_finished

    def _request_half(self, step_index: int) -> Call[CallBody]:
        partner_index = self._plan.holder_index ^ 1 << step_index
        request = HalfRequest(self._plan.collection.collection_id, partner_index, step_index)
        return self._context.calls.start_call(self._plan.holders[partner_index], request)


class Tasks:
    """The batches, subtrees and holders that this peer runs, for all stripes."""

    def __init__(self, context: Context, epochs: EpochLeader | None = None) -> None:
        self._context = context
        self.epochs = epochs
        self._sums: list[tuple[BatchTask | SubtreeTask, Request[CallBody], Collection]] = []
        # By collection id and holder index.
        self._holders: dict[tuple[int, int], HolderTask] = {}
        # Each with the time until which its task may still be about to start.
        self._half_requests: list[tuple[Request[CallBody], HalfRequest, float]] = []
        # Also the finished ones, whose stopping members ask for the outcome.
        self._metric_batches: deque[BatchTask] = deque(maxlen=_MAX_METRIC_BATCH_COUNT)
        # By collection id, the `BatchTask.late_member_ids` of this peer's recent batches.
        self.late_member_ids = BoundedDict[int, list[int]](_MAX_TASK_COUNT)
        # By collection id, the fast members of this peer's recent loans. An owner is the aggregator of a single batch.
        self.lender_ids = BoundedDict[int, set[int]](_MAX_TASK_COUNT)

    @property
    def is_summing_metrics(self) -> bool:
        bodies = (request.body for _, request, _ in self._sums)
        return any(isinstance(each, SumRequest) and each.collection.metric_layout for each in bodies)

    def abort_metric_attempt(self, batch_id: int) -> bool:
        """See `BatchTask.abort_attempt`. Call it after `advance`."""
        return any(task.abort_attempt(batch_id) for task in self._metric_batches)

    @property
    def is_busy(self) -> bool:
        return bool(self._sums or any(task.result is None for task in self._holders.values()))

    def start_holder(self, plan: HolderRequest) -> HolderTask:
        task = self._holders[plan.collection.collection_id, plan.holder_index] = HolderTask(self._context, plan)
        return task

    def handle_request(self, request: Request[CallBody], body: SumRequest | HolderRequest | HalfRequest) -> None:
        context = self._context
        if len(self._sums) + len(self._holders) + len(self._half_requests) >= _MAX_TASK_COUNT:
            request.refuse()
            return
        if isinstance(body, HalfRequest):
            self._half_requests.append((request, body, context.clock.now + 3 * context.connections.timeouts.failure_s))
            return

        def resolve(contact: Contact) -> Contact:
            return context.resolve_contact(contact, request.sender.peer_id)

        batches = tuple(BatchPlan(resolve(each.aggregator), tuple(map(resolve, each.members))) for each in body.batches)
        if isinstance(body, HolderRequest):
            self.start_holder(replace(body, batches=batches, holders=tuple(map(resolve, body.holders))))
            request.send_reply(Confirmation())
        elif len(batches) == 1:
            lender_ids = self.lender_ids.pop(body.collection.collection_id, set())
            task = BatchTask(context, body.collection, batches[0].members, lender_ids)
            self._sums.append((task, request, body.collection))
            if body.collection.metric_layout is not None:
                self._metric_batches.append(task)
        else:
            self._sums.append((SubtreeTask(context, body.collection, batches), request, body.collection))

    def advance(self) -> None:
        self._sums = [each for each in self._sums if not self._advance_sum(*each)]
        for holder in self._holders.values():
            holder.advance()
        self._half_requests = [each for each in self._half_requests if not self._answer_half_request(*each)]
        self._holders = {key: holder for key, holder in self._holders.items() if not holder.is_obsolete}

    def _advance_sum(self, task: BatchTask | SubtreeTask, request: Request[CallBody], collection: Collection) -> bool:
        """Advance `task`, and return whether it has ended."""
        if request.is_abandoned:
            task.cancel()
            return True
        task.advance()
        if isinstance(task, BatchTask) and task.late_member_ids:
            self.late_member_ids.put(collection.collection_id, task.late_member_ids)
        if task.result is not None:
            _send_sum(self._context, request, task.result, collection)
        return task.result is not None

    def _answer_half_request(self, request: Request[CallBody], body: HalfRequest, start_deadline: float) -> bool:
        """Answer `request` if that is possible, and return whether it has ended."""
        if (holder := self._holders.get((body.collection_id, body.holder_index))) is not None:
            return request.is_abandoned or holder.try_reply(request, body.step_index)
        if is_late := self._context.clock.is_due(start_deadline):
            request.refuse()
        return is_late
