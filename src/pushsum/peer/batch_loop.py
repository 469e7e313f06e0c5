"""The coroutine that runs a peer.

It collects network events, timers and application calls, has them processed and saved as one batch, and only then
dials, sends and answers. Whatever arrives during a disk sync shares the next one.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from pushsum.base.phases import FINAL_PHASES
from pushsum.core.share_core import ShareCore
from pushsum.errors import PeerUnavailableError, PushsumError, StorageError
from pushsum.network.revocation_exchange import RevocationExchange
from pushsum.network.transport import Transport
from pushsum.overlay.effects import Dial, Punch, Relay, Tunnel
from pushsum.peer.batch import MAX_INLINE_PARAMETER_COUNT, Call, Pending
from pushsum.peer.batch_encoder import BatchEncoder, EncodedBatch
from pushsum.peer.system_clock import read_clock
from pushsum.peer.worker import Worker
from pushsum.wire.messages import get_max_message_size

T = TypeVar("T")
_CLOSED_REASON = "the peer is closed"
# The least time between batches without a new call. It adds latency to each step of a gossip exchange.
_MIN_INTERVAL_ROUNDS = 0.005
_MIN_DELAY_S, _MAX_DELAY_S = 0.001, 0.02
_PROGRESS_PERIOD_ROUNDS = 0.1
# Handshakes and control messages do not shrink with the model.
_MIN_RELAY_PARAMETER_COUNT = 500_000

_logger = logging.getLogger(__name__)


class BatchLoop:
    """Runs from construction until `close`, a finished handover or an error. It then awaits `release_resources`.

    `wakeup` must be set whenever the transport has new events.
    """

    def __init__(
        self,
        encoder: BatchEncoder,
        transport: Transport,
        worker: Worker,
        wakeup: asyncio.Event,
        release_resources: Callable[[], Awaitable[None]],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._encoder = encoder
        self._transport = transport
        self._revocations = RevocationExchange(transport)
        self._worker = worker
        self._wakeup = wakeup
        self._release_resources = release_resources
        self._calls: dict[Call, asyncio.Future[Any]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._started_at = -math.inf
        self._has_new_call = False
        # True between two batches, when all that the core has done is saved.
        self._is_idle = False
        self._is_stopping = asyncio.Event()
        self._stop_reason = _CLOSED_REASON
        self._error_type: type[PushsumError] = PeerUnavailableError
        self._has_failed = False
        self._update_limits()
        self._task = self._loop.create_task(self._run())

    def submit_call(
        self,
        poll: Callable[[ShareCore, float], T | Pending],
        deadline: float = math.inf,
        *,
        may_start_burst: bool = False,
        is_read_only: bool = False,
    ) -> asyncio.Future[T]:
        """Return a future for the result of `poll`, which is set once its batch is saved. See `Call`."""
        self.check_running()
        future: asyncio.Future[T] = self._loop.create_future()
        self._calls[Call(poll, deadline, may_start_burst, is_read_only)] = future
        self._has_new_call = True
        self._wakeup.set()
        return future

    async def read_core(self, read: Callable[[ShareCore, float], T]) -> T:
        """Return the result of `read`, which must be brief and change nothing. It needs a batch only if one is due."""
        now, is_idle = read_clock(), self._is_idle and not self._wakeup.is_set()
        if is_idle and now < self._timer_deadline and not self._encoder.needs_batch_for_reads:
            return read(self._encoder.core, now)
        return await self.submit_call(read, is_read_only=True)

    def check_running(self) -> None:
        if self._is_stopping.is_set():
            raise self._error_type(self._stop_reason)

    async def wait_for_shutdown(self) -> None:
        """If the peer has failed, wait until it has released its directory, which the caller may then open again."""
        if self._has_failed:
            await asyncio.shield(self._task)

    async def close(self) -> None:
        self._stop()
        await asyncio.shield(self._task)

    async def wait_closed(self) -> None:
        await asyncio.shield(self._task)
        if self._has_failed:
            self.check_running()

    def _stop(self) -> None:
        self._is_stopping.set()
        self._wakeup.set()

    async def _run(self) -> None:
        try:
            while not self._is_stopping.is_set():
                await self._run_batch()
                if self._wakeup.is_set():
                    # Waiting for a set event does not yield, and the loop must still serve sockets and other tasks.
                    await asyncio.sleep(0)
                self._is_idle = True
                await self._wakeup.wait()
                self._is_idle = False
                await self._collect_events()
        except StorageError as error:
            self._fail(type(error), f"the peer has stopped, and acknowledged nothing unsaved: {error}")
        except Exception as error:
            _logger.exception("unexpected error")
            self._fail(PeerUnavailableError, f"the peer has stopped after an internal error: {error!r}")
        finally:
            self._stop()
            await self._shut_down()

    async def _collect_events(self) -> None:
        """Delay a batch that closely follows another, so that a burst of messages shares a few batches and syncs."""
        interval_s = min(_MIN_INTERVAL_ROUNDS * self._encoder.core.settings.round_period_s, _MAX_DELAY_S)
        if (delay_s := self._started_at + interval_s - read_clock()) > _MIN_DELAY_S and not self._has_new_call:
            await asyncio.sleep(delay_s)
        self._started_at, self._has_new_call = read_clock(), False

    async def _run_batch(self) -> None:
        self._wakeup.clear()
        encoder, calls = self._encoder, list(self._calls)
        events, bytes_sent = self._revocations.take_events(), self._transport.counters["bytes_sent"]
        batch = await self._worker.run(encoder.run_batch, events, calls, bytes_sent, read_clock())
        if batch.stall_s:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(batch.stall_s):
                    await self._is_stopping.wait()
        self._perform_output(batch)
        if calls:
            self._answer_calls(calls)
        if (phase := encoder.core.phase) in FINAL_PHASES:
            _logger.info("handover finished: %s", phase)
            self._stop_reason = f"{_CLOSED_REASON}, in phase {phase!r}"
            self._stop()
        if self._transport.is_refusing != (phase == "dormant"):
            self._transport.is_refusing = phase == "dormant"
            _logger.info("dormant to stay within the budget" if phase == "dormant" else "no longer dormant")
        self._schedule_wakeup(min([encoder.get_deadline(), *(call.deadline for call in self._calls)]))

    def _update_limits(self) -> None:
        """Fit the transport and the worker to the core's settings, and to the model of its newest generation."""
        core, settings = self._encoder.core, self._encoder.core.settings
        schema, period_s = core.state.get_newest_schema(), settings.round_period_s
        relay_bytes = settings.get_byte_limit("relay_bytes_per_parameter") * max(
            schema.size, _MIN_RELAY_PARAMETER_COUNT
        )
        self._transport.set_limits(
            get_max_message_size(schema), _PROGRESS_PERIOD_ROUNDS * period_s, relay_bytes / period_s
        )
        if schema.size > MAX_INLINE_PARAMETER_COUNT:
            self._worker.start_thread()

    def _perform_output(self, batch: EncodedBatch) -> None:
        if batch.output.has_new_documents:
            self._transport.cut_revoked_connections()
            self._revocations.announce_new_lists()
            self._update_limits()
        for opening in batch.output.openings:
            match opening:
                case Dial() if self._encoder.core.phase == "dormant":
                    # The throttle has closed it in the same batch, but a close would first complete the handshake.
                    pass
                case Dial(connection_id, address, from_punch_port, own_hosts):
                    self._transport.dial(connection_id, address, from_punch_port, own_hosts)
                case Punch(connection_id, token, addresses, is_client):
                    self._transport.punch(connection_id, token, addresses, is_client)
                case Tunnel(connection_id, token, via_connection_id, is_client):
                    self._transport.open_tunnel(connection_id, token, via_connection_id, is_client)
                case Relay(relay_id, token, first_connection_id, second_connection_id):
                    self._transport.relay(relay_id, token, first_connection_id, second_connection_id)
        self._transport.send_frames(batch.frames)
        for connection_id in batch.output.closes:
            self._transport.close_connection(connection_id)

    def _answer_calls(self, calls: list[Call]) -> None:
        for call in calls:
            if call.is_finished and not (future := self._calls.pop(call)).cancelled():
                if call.error:
                    future.set_exception(call.error)
                else:
                    future.set_result(call.result)

    def _schedule_wakeup(self, deadline: float) -> None:
        """Replace an earlier timer too: that costs less than an empty batch, which starts with cold caches."""
        if deadline != self._timer_deadline:
            if self._timer:
                self._timer.cancel()
            self._timer = self._loop.call_later(deadline - read_clock(), self._handle_timer)
            self._timer_deadline = deadline

    def _handle_timer(self) -> None:
        self._timer, self._timer_deadline = None, math.inf
        self._wakeup.set()

    def _fail(self, error_type: type[PushsumError], reason: str) -> None:
        _logger.error("%s", reason)
        self._has_failed, self._error_type, self._stop_reason = True, error_type, reason

    async def _shut_down(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._revocations.close()
        try:
            try:
                await self._transport.close()
            finally:
                await self._release_resources()
        except StorageError as error:
            self._fail(type(error), f"the peer has stopped, and its last sync failed: {error}")
        finally:
            # Only now, so that a caller who sees the error can open the directory again at once.
            for future in self._calls.values():
                if not future.done():
                    future.set_exception(self._error_type(self._stop_reason))
            self._calls.clear()
