"""A stopping peer learns whether its masked upload counts, without waiting for the timeout of another member.

The masks cancel only in the whole batch. So the peer asks the aggregator to end the attempt now, and is still there
for the next one. If there is none, its entry is unsent again, and goes into a `CoverBatch`.
"""

from pushsum.aggregation.tasks import Tasks
from pushsum.metrics.author import PROMISE_TIMEOUT_S, MetricAuthor
from pushsum.metrics.state import MaskedUpload, MetricsState
from pushsum.roster.context import Context
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.metrics import MetricFlushRequest
from pushsum.wire.messages.shares import CallBody

# An aggregator that is silent for this long has probably stopped, and no answer would leave time for cover.
_FLUSH_TIMEOUT_S = 0.75


class UploadFlusher:
    def __init__(self, context: Context, state: MetricsState, author: MetricAuthor, tasks: Tasks) -> None:
        self._context = context
        self._state = state
        self._author = author
        self._tasks = tasks
        # Each with its deadline.
        self._calls: dict[MaskedUpload, tuple[Call[CallBody], float]] = {}
        self._requests: list[tuple[Request[CallBody], int]] = []

    @property
    def has_open_batch(self) -> bool:
        """Whether this peer adds others' uploads, or has yet to ask for the outcome of its own."""
        return self._tasks.is_summing_metrics or any(each.unconfirmed_upload for each in self._state.entries.values())

    def handle_request(self, request: Request[CallBody], body: MetricFlushRequest) -> None:
        """`advance` answers it, after the batch has taken the uploads that have arrived."""
        self._requests.append((request, body.batch_id))

    def advance(self, *, is_stopping: bool) -> None:
        clock = self._context.clock
        for request, batch_id in self._requests:
            if self._tasks.abort_metric_attempt(batch_id):
                request.send_reply(Confirmation())
                clock.schedule(clock.now)
            else:
                request.refuse()
        self._requests = []
        for upload, (call, deadline) in list(self._calls.items()):
            if call.is_finished or clock.is_due(deadline):
                self._finish_call(upload, call)
        if is_stopping:
            self._start_calls()

    def _start_calls(self) -> None:
        clock = self._context.clock
        for upload in filter(None, (entry.unconfirmed_upload for entry in self._state.entries.values())):
            # The other members get as long for their uploads as they wait for the request.
            if upload not in self._calls and clock.is_due(upload.sent_at + PROMISE_TIMEOUT_S):
                call = self._context.calls.start_call(upload.aggregator, MetricFlushRequest(upload.batch_id))
                self._calls[upload] = call, clock.now + _FLUSH_TIMEOUT_S
                clock.schedule(clock.now + _FLUSH_TIMEOUT_S)

    def _finish_call(self, upload: MaskedUpload, call: Call[CallBody]) -> None:
        """Without an answer the upload may count. The owner would then drop a copy, and the cover with it."""
        del self._calls[upload]
        for entry in self._state.entries.values():
            if entry.unconfirmed_upload == upload:
                entry.unconfirmed_upload = None
                if call.reply is not None:
                    entry.collection_ids.discard(upload.collection_id)
                    self._author.promise_upload(upload.collection_id)
        if not call.is_finished:
            call.cancel()
