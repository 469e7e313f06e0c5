"""The asyncio runtime of one peer.

One coroutine collects network events, timers and application calls, has them processed and saved as a batch, and only
then dials, sends and answers. Whatever arrives during a disk sync shares the next one.
"""

import asyncio
import contextlib
import dataclasses
import logging
import math
import random
import time
from collections.abc import Callable, Container
from pathlib import Path
from typing import Self, TypeVar

from pushsum.arrays import Tensors
from pushsum.errors import (
    PeerStateError,
    PeerTimeoutError,
    PeerUnavailableError,
    PushsumError,
    StorageError,
)
from pushsum.network.credentials import Identity, load_credentials
from pushsum.network.revocation_gossip import RevocationGossip
from pushsum.network.revocations import REVOCATION_FILE_NAME
from pushsum.network.shaping import Shaping
from pushsum.network.transport import Transport
from pushsum.peer import startup
from pushsum.peer.batch import PENDING, BatchOutput, BatchProcessor, Call, Pending
from pushsum.peer.config import PeerConfig, check_timeout, check_type
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S
from pushsum.peer.worker import Worker
from pushsum.protocol.audit import LedgerReport
from pushsum.protocol.core import PeerCore
from pushsum.protocol.messages import get_max_message_size
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema

T = TypeVar("T")
# Up to this size a batch runs on the event loop, where it is cheaper than in a thread (journal/transport.md).
MAX_INLINE_PARAMETER_COUNT = 100_000
_PROGRESS_PERIOD_ROUNDS = 0.1
_FINAL_PHASES = ("suspended", "left")

_logger = logging.getLogger(__name__)


class PeerDriver:
    """A running peer. Create it with `open`, and use it only on that event loop.

    The coroutines mirror `PeerInterface`. Cancelling one does not undo its call.
    """

    # The advertised "host:port", or None for a dial-only peer.
    address: str | None
    settings: SwarmSettings
    schema: TensorSchema
    identity: Identity
    revocations: RevocationGossip
    _transport: Transport
    _processor: BatchProcessor
    _task: asyncio.Task[None]

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._worker = Worker()
        self._resources = contextlib.ExitStack()
        self._calls: list[Call] = []
        self._wakeup = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._partner_estimate_count = 0
        self._is_handing_over = False
        # Why calls are refused. None while the peer runs.
        self._stop_reason: str | None = None
        self._failure: PushsumError | None = None

    @classmethod
    async def open(cls, config: PeerConfig) -> Self:
        """Return the peer once its join is saved. On failure or cancellation every resource is released."""
        config.validate()
        driver = cls()
        try:
            await driver._start(config)
        except BaseException:
            await driver._release_resources()
            raise
        try:
            await driver._wait_for_join(config.join_timeout_s)
        except BaseException:
            await driver.close()
            raise
        return driver

    async def get_estimate(self) -> Estimate:
        return await self._call(PeerCore.get_estimate)

    async def submit_update(
        self,
        delta: Tensors,
        *,
        update_id: str,
        base: Estimate | None = None,
        as_step: bool = False,
        checkpoint: bytes | None = None,
    ) -> Receipt:
        check_type("update_id", update_id, str)
        check_type("base", base, Estimate, is_optional=True)
        check_type("as_step", as_step, bool)
        check_type("checkpoint", checkpoint, bytes, is_optional=True)
        base_round_index = None if base is None else base.round_index
        check_type("base.round_index", base_round_index, int, is_optional=True)
        self._check_running()
        flat_delta = await self._worker.run(self.schema.flatten, delta)
        return await self._call(
            lambda core, now: core.submit_update(
                flat_delta, update_id, now, base_round_index=base_round_index, as_step=as_step, checkpoint=checkpoint
            )
        )

    async def get_receipt(self, update_id: str) -> Receipt | None:
        check_type("update_id", update_id, str)
        return await self._call(lambda core, _: core.get_receipt(update_id))

    async def get_join_receipt(self) -> JoinReceipt:
        return await self._call(lambda core, _: core.get_join_receipt())

    async def get_checkpoint(self) -> bytes | None:
        return await self._call(lambda core, _: core.get_checkpoint())

    async def wait_for_estimate(
        self, *, mixed_after: Receipt | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Estimate:
        check_type("mixed_after", mixed_after, Receipt, is_optional=True)
        update_index = 0 if mixed_after is None else mixed_after.update_index
        check_type("mixed_after.update_index", update_index, int)
        goal = f"has not mixed since update {update_index}" if update_index else "has no current estimate"
        return await self._wait_for_result(
            lambda core, now: core.get_estimate(now) if core.has_mixed(update_index, now) else PENDING,
            timeout_s,
            lambda core, now: f"the peer {goal}: {_describe_connectivity(core, now)}",
        )

    async def fetch_partner_estimate(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> Estimate:
        request_number: int | None = None

        def poll(core: PeerCore, now: float) -> Estimate | Pending:
            nonlocal request_number
            if (estimate := core.take_partner_estimate()) is not None:
                self._partner_estimate_count += 1
                # One that arrived before this call's request answers an earlier call that timed out.
                if request_number is not None:
                    return estimate
            # The count also changes when a concurrent call takes the answer.
            if request_number != self._partner_estimate_count:
                request_number = self._partner_estimate_count
                core.request_partner_estimate(now)
            return PENDING

        return await self._wait_for_result(
            poll, timeout_s, lambda core, now: f"no partner sent its estimate: {_describe_connectivity(core, now)}"
        )

    async def get_status(self) -> Status:
        status = await self._call(PeerCore.get_status)
        counters = status.counters | self._transport.counters | self._processor.store.counters
        return dataclasses.replace(status, counters=counters)

    async def get_ledger_report(self) -> LedgerReport:
        return await self._call(PeerCore.get_ledger_report)

    async def install_revocation_list(self, data: bytes) -> None:
        check_type("data", data, bytes)
        self._check_running()
        self.revocations.install_list(data)

    async def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        await self._hand_over(timeout_s, is_permanent=False)

    async def leave(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        await self._hand_over(timeout_s, is_permanent=True)

    def set_blocked_peers(self, names: Container[str]) -> None:
        """Cut and refuse connections by certificate name, to emulate a partition."""
        self._transport.set_blocked_peers(names)

    async def close(self) -> None:
        """Stop after the current batch. Transfers in progress are cut, which the protocol treats like a crash."""
        self._stop("the peer is closed")
        await asyncio.shield(self._task)

    async def wait_closed(self) -> None:
        """Return once the peer has stopped and released its directory. Raise the error that stopped it, if any."""
        await asyncio.shield(self._task)
        if self._failure:
            raise self._failure

    async def _start(self, config: PeerConfig) -> None:
        run, data_directory = self._worker.run, Path(config.data_directory)
        credentials = load_credentials(config.credentials)
        self.identity = credentials.identity
        self.revocations = RevocationGossip(credentials, data_directory / REVOCATION_FILE_NAME)
        schema = await run(startup.validate_join, config)
        store = await run(startup.open_store, config, self._resources)
        listener = self.address = None
        if config.listen is not None:
            listener = self._resources.enter_context(await startup.bind_listener(config.listen, data_directory))
            self.address = startup.get_advertised_address(config.advertise, listener)
        state = await run(startup.load_state, config, credentials, schema, store)
        self.settings, self.schema = credentials.settings, state.schema
        shaping, now = config.shaping or Shaping(), self._loop.time()
        core = await run(
            PeerCore,
            state,
            self.settings,
            store,
            address=self.address,
            seeds=tuple(config.seeds),
            rng=random.Random(),
            now=now,
            wall_time=time.time(),
        )
        self._processor = BatchProcessor(core, store, self.settings.round_period_s, shaping.slowdown, now)
        self._transport = Transport(
            credentials,
            max_frame_size_bytes=get_max_message_size(self.schema),
            on_event=self._wakeup.set,
            progress_period_s=_PROGRESS_PERIOD_ROUNDS * self.settings.round_period_s,
            shaping=shaping,
            revocations=self.revocations,
        )
        self._transport.set_blocked_peers(config.blocked_peers)
        if listener:
            startup.save_port(listener, data_directory)
            self._transport.start_accepting(listener)
        if self.schema.size <= MAX_INLINE_PARAMETER_COUNT:
            self._worker.stop_thread()
        self._task = self._loop.create_task(self._run())
        _logger.info("opened %s as %s, address %s", data_directory, credentials.name, self.address or "dial-only")

    async def _wait_for_join(self, timeout_s: float) -> None:
        await self._wait_for_result(
            lambda core, _: PENDING if core.phase == "joining" else None,
            timeout_s,
            lambda core, now: f"no peer sent an estimate to adopt: {_describe_connectivity(core, now)}",
            timeout_name="join_timeout_s",
        )

    async def _hand_over(self, timeout_s: float, *, is_permanent: bool) -> None:
        has_begun = False

        def poll(core: PeerCore, now: float) -> Pending | None:
            nonlocal has_begun
            if not has_begun:
                if self._is_handing_over:
                    raise PeerStateError("another call to suspend or leave is in progress")
                core.begin_handover(now, is_permanent=is_permanent)
                has_begun = self._is_handing_over = True
            return None if core.phase in _FINAL_PHASES else PENDING

        def cancel(core: PeerCore, now: float) -> str:
            blocker = core.describe_handover_blocker()
            core.cancel_handover(now)
            self._is_handing_over = False
            return f"cannot {'leave' if is_permanent else 'suspend'}, so the peer keeps running: {blocker}"

        await self._wait_for_result(poll, timeout_s, cancel)
        await self.close()

    async def _wait_for_result(
        self,
        poll: Callable[[PeerCore, float], T | Pending],
        timeout_s: float,
        handle_timeout: Callable[[PeerCore, float], str],
        timeout_name: str = "timeout_s",
    ) -> T:
        """Poll until there is a result. The timeout is decided inside a batch, so that it cannot race a result."""
        check_timeout(timeout_name, timeout_s)
        deadline = self._loop.time() + float(timeout_s)

        def poll_until_deadline(core: PeerCore, now: float) -> T | Pending:
            result = poll(core, now)
            if result is PENDING and now >= deadline:
                raise PeerTimeoutError(f"after {timeout_name}={timeout_s:g}, {handle_timeout(core, now)}")
            return result

        return await self._call(poll_until_deadline, deadline)

    def _call(self, poll: Callable[[PeerCore, float], T | Pending], deadline: float = math.inf) -> asyncio.Future[T]:
        self._check_running()
        future: asyncio.Future[T] = self._loop.create_future()
        self._calls.append(Call(poll, future, deadline))
        self._wakeup.set()
        return future

    def _check_running(self) -> None:
        if self._stop_reason is not None:
            raise self._create_stopped_error()

    def _create_stopped_error(self) -> PushsumError:
        error_type = type(self._failure) if isinstance(self._failure, StorageError) else PeerUnavailableError
        return error_type(self._stop_reason)

    def _stop(self, reason: str) -> None:
        self._stop_reason = self._stop_reason or reason
        self._wakeup.set()

    async def _run(self) -> None:
        try:
            while self._stop_reason is None:
                await self._run_batch()
                await self._wakeup.wait()
        except StorageError as error:
            self._fail(type(error), f"the peer has stopped, and acknowledged nothing unsaved: {error}")
        except Exception as error:
            _logger.exception("unexpected error")
            self._fail(PeerUnavailableError, f"the peer has stopped after an internal error: {error!r}")
        finally:
            self._stop("the peer is closed")
            await self._shut_down()

    async def _run_batch(self) -> None:
        self._wakeup.clear()
        processor, calls = self._processor, self._calls.copy()
        output = await self._worker.run(
            processor.process_batch, self._transport.take_events(), calls, self._loop.time()
        )
        if output.stall_s and self._stop_reason is None:
            await asyncio.sleep(output.stall_s)
        self._perform_output(output)
        self._answer_calls(calls)
        if processor.core.phase in _FINAL_PHASES:
            _logger.info("handover finished: %s", processor.core.phase)
            self._stop(f"the peer is closed, in phase {processor.core.phase!r}")
        self._schedule_wakeup(min([processor.get_deadline(), *(call.deadline for call in self._calls)]))
        if self._wakeup.is_set():
            # Waiting for a set event does not yield, and the loop must still serve sockets and other tasks.
            await asyncio.sleep(0)

    def _perform_output(self, output: BatchOutput) -> None:
        for connection_id, address in output.dials:
            self._transport.dial(connection_id, address)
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
        if calls:
            self._calls = [call for call in self._calls if not call.is_finished]

    def _schedule_wakeup(self, deadline: float) -> None:
        """Keep a timer that fires earlier: an empty batch costs less than replacing the timer after every batch."""
        if deadline < (self._timer.when() if self._timer else math.inf):
            if self._timer:
                self._timer.cancel()
            self._timer = self._loop.call_at(deadline, self._handle_wakeup_timer)

    def _handle_wakeup_timer(self) -> None:
        self._timer = None
        self._wakeup.set()

    def _fail(self, error_type: type[PushsumError], reason: str) -> None:
        _logger.error("%s", reason)
        self._failure, self._stop_reason = error_type(reason), reason

    async def _shut_down(self) -> None:
        if self._timer:
            self._timer.cancel()
        try:
            await self._transport.close()
        finally:
            await self._release_resources()
            # Only now, so that a caller who sees the error can open the directory again at once.
            for call in self._calls:
                if not call.future.done():
                    call.future.set_exception(self._create_stopped_error())
            self._calls.clear()

    async def _release_resources(self) -> None:
        try:
            await self._worker.run(self._resources.close)
        except StorageError as error:
            self._fail(type(error), f"the peer has stopped, and its last sync failed: {error}")
        finally:
            self._worker.stop_thread()
            # This does nothing unless a cancellation dropped the call above from the worker's queue.
            self._resources.close()


def _describe_connectivity(core: PeerCore, now: float) -> str:
    status = core.get_status(now)
    description = f"phase {status.phase!r}, {status.contact_count} contacts, {status.connection_count} connections"
    return f"{description}; last refusal: {status.last_refusal}" if status.last_refusal else description
