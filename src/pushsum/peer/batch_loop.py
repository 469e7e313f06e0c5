"""The coroutine that runs a peer: it saves before it sends or answers.

It collects network events, timers and application calls, has them processed and saved as one batch, and only then
dials, sends and answers. Whatever arrives during a disk sync shares the next one.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from pushsum.errors import PeerUnavailableError, PushsumError, StorageError
from pushsum.network.transport import Transport
from pushsum.node.core import FINAL_PHASES, PeerCore
from pushsum.overlay.effects import Dial, Punch, Relay, Tunnel
from pushsum.peer.batch import BatchOutput, BatchProcessor, Call, Pending
from pushsum.peer.system_clock import read_clock
from pushsum.peer.worker import Worker

T = TypeVar("T")
_CLOSED_REASON = "the peer is closed"
# The least time between batches without a new call. It adds latency to each step of a gossip exchange.
_MIN_INTERVAL_ROUNDS = 0.005
_MIN_DELAY_S, _MAX_DELAY_S = 0.001, 0.02

_logger = logging.getLogger(__name__)


class BatchLoop:
    """Runs from construction until `close`, a finished handover or an error. It then awaits `release_resources`.

    `wakeup` must be set whenever the transport has new events.
    """

    def __init__(
        self,
        processor: BatchProcessor,
        transport: Transport,
        worker: Worker,
        wakeup: asyncio.Event,
        release_resources: Callable[[], Awaitable[None]],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._processor = processor
        self._transport = transport
        self._worker = worker
        self._wakeup = wakeup
        self._release_resources = release_resources
        self._calls: list[Call] = []
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._started_at = -math.inf
        self._has_new_call = False
        self._is_stopping = asyncio.Event()
        self._stop_reason = _CLOSED_REASON
        self._error_type: type[PushsumError] = PeerUnavailableError
        self._has_failed = False
        self._task = self._loop.create_task(self._run())

    def submit_call(
        self, poll: Callable[[PeerCore, float], T | Pending], deadline: float = math.inf
    ) -> asyncio.Future[T]:
        """Return a future for the result of `poll`, which is set once its batch is saved. See `Call`."""
        self.check_running()
        future: asyncio.Future[T] = self._loop.create_future()
        self._calls.append(Call(poll, future, deadline))
        self._has_new_call = True
        self._wakeup.set()
        return future

    def check_running(self) -> None:
        if self._is_stopping.is_set():
            raise self._error_type(self._stop_reason)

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
                await self._wakeup.wait()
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
        interval_s = min(_MIN_INTERVAL_ROUNDS * self._processor.core.settings.round_period_s, _MAX_DELAY_S)
        if (delay_s := self._started_at + interval_s - read_clock()) > _MIN_DELAY_S and not self._has_new_call:
            await asyncio.sleep(delay_s)
        self._started_at, self._has_new_call = read_clock(), False

    async def _run_batch(self) -> None:
        self._wakeup.clear()
        processor, calls = self._processor, self._calls.copy()
        output = await self._worker.run(processor.process_batch, self._transport.take_events(), calls, read_clock())
        if output.stall_s:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(output.stall_s):
                    await self._is_stopping.wait()
        self._perform_output(output)
        if calls:
            self._answer_calls(calls)
        if (phase := processor.core.phase) in FINAL_PHASES:
            _logger.info("handover finished: %s", phase)
            self._stop_reason = f"{_CLOSED_REASON}, in phase {phase!r}"
            self._stop()
        if self._transport.is_refusing != (phase == "dormant"):
            self._transport.is_refusing = phase == "dormant"
            _logger.info("dormant to stay within the budget" if phase == "dormant" else "no longer dormant")
        self._schedule_wakeup(min([processor.get_deadline(), *(call.deadline for call in self._calls)]))

    def _perform_output(self, output: BatchOutput) -> None:
        for opening in output.openings:
            match opening:
                case Dial(connection_id, address, from_punch_port):
                    self._transport.dial(connection_id, address, from_punch_port=from_punch_port)
                case Punch(connection_id, token, addresses, is_client):
                    self._transport.punch(connection_id, token, addresses, is_client)
                case Tunnel(connection_id, token, via_connection_id, is_client):
                    self._transport.open_tunnel(connection_id, token, via_connection_id, is_client)
                case Relay(relay_id, token, first_connection_id, second_connection_id):
                    self._transport.relay(relay_id, token, first_connection_id, second_connection_id)
        self._transport.send_frames(output.frames)
        for connection_id in output.closes:
            self._transport.close_connection(connection_id)

    def _answer_calls(self, calls: list[Call]) -> None:
        for call in calls:
            if call.is_finished and not call.future.cancelled():
                if call.error:
                    call.future.set_exception(call.error)
                else:
                    call.future.set_result(call.result)
        self._calls = [call for call in self._calls if not call.is_finished]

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
        try:
            try:
                await self._transport.close()
            finally:
                await self._release_resources()
        except StorageError as error:
            self._fail(type(error), f"the peer has stopped, and its last sync failed: {error}")
        finally:
            # Only now, so that a caller who sees the error can open the directory again at once.
            for call in self._calls:
                if not call.future.done():
                    call.future.set_exception(self._error_type(self._stop_reason))
            self._calls.clear()
