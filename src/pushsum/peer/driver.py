"""`PeerDriver`: opens a peer on the running event loop, and turns the application's calls into batch calls."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Container
from pathlib import Path
from typing import Self, TypeVar

from pushsum.base.arrays import Buffer, Tensors
from pushsum.base.documents import DocumentKind
from pushsum.base.floating_point import enable_subnormals
from pushsum.base.forking import release_on_fork
from pushsum.base.phases import FINAL_PHASES
from pushsum.core.audit import JoinReport
from pushsum.core.share_core import ShareCore
from pushsum.core.state import ShareRecord, ShareState
from pushsum.errors import (
    BudgetError,
    GenerationMismatchError,
    InvalidInputError,
    PeerStateError,
    PeerTimeoutError,
    PushsumError,
    StaleUpdateError,
)
from pushsum.fleet.signed_settings import SignedSettings
from pushsum.identity.credentials import Identity, load_credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.metrics.results import FleetMetrics
from pushsum.network.shaping import Shaping
from pushsum.network.transport import Transport
from pushsum.overlay.overlay import OverlayConfig
from pushsum.peer import model_check, startup
from pushsum.peer.api_formats import Arguments
from pushsum.peer.batch import MAX_INLINE_PARAMETER_COUNT, PENDING, BatchProcessor, Pending
from pushsum.peer.batch_encoder import BatchEncoder
from pushsum.peer.batch_loop import BatchLoop
from pushsum.peer.budget_tracker import BudgetTracker
from pushsum.peer.config import PeerConfig
from pushsum.peer.core_factory import create_core
from pushsum.peer.document_installer import DocumentInstaller, recover_staged_generation
from pushsum.peer.interface import (
    DEFAULT_SUSPEND_TIMEOUT_S,
    DEFAULT_TIMEOUT_S,
    DefaultTimeout,
    compute_timeout_extension_s,
)
from pushsum.peer.operations import Operation
from pushsum.peer.system_clock import read_clock
from pushsum.peer.waits import (
    check_update_retained,
    describe_connectivity,
    describe_join_timeout,
    describe_wait,
    find_receipt,
)
from pushsum.peer.worker import Worker
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.storage.frames import MAX_FRAME_OVERHEAD
from pushsum.storage.store import Store
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages import get_max_message_size

T = TypeVar("T")
_FIRST_CONTACT_TIMEOUT_S = 2.0
CLOSE_TIMEOUT_S = 2.0
_STOP_RECEIPT_COUNT = 16

_logger = logging.getLogger(__name__)


class PeerDriver:
    """A running peer. Create it with `open`, and use it only on that event loop.

    Each operation has a coroutine of its name, which takes the arguments that the operation has converted.
    Cancelling one does not undo its call.
    """

    # The advertised "host:port", or None for a dial-only peer.
    address: str | None
    # That of the `model` argument, if there was one.
    model_schema: TensorSchema | None
    identity: Identity
    documents: DocumentStore
    _core: ShareCore
    _installer: DocumentInstaller
    _transport: Transport
    _store: Store[ShareState, ShareRecord]
    _batches: BatchLoop

    def __init__(self) -> None:
        self._worker = Worker()
        self._resources = contextlib.ExitStack()
        self._partner_estimate_count = 0
        self._budget: BudgetTracker | None = None
        self._is_handing_over = False
        # True until opening returns, if no earlier opening of the data directory has returned.
        self._is_new = False
        # By update id, the last receipts when a suspend or a leave finished. A step that a new generation has found
        # unpublished has the scale 0 here.
        self.receipts_at_stop: dict[str, Receipt] = {}

    @classmethod
    async def open(cls, config: PeerConfig) -> Self:
        """Return the peer once its join is saved. On failure or cancellation every resource is released."""
        config.validate()
        enable_subnormals()
        driver = cls()
        try:
            await driver._start(config)
        except BaseException as error:
            driver._record_failed_opening(error)
            await driver._release_resources()
            raise
        try:
            await driver._wait_for_join(config)
            # Only now, since the first contact may have brought a document that lowers the minimums again.
            if config.budget:
                config.budget.check_minimums(driver._core.state.get_newest_schema(), driver.settings)
        except BaseException as error:
            driver._record_failed_opening(error)
            await driver.close()
            raise
        driver._is_new = False
        return driver

    @property
    def settings(self) -> SwarmSettings:
        return self._core.settings

    @property
    def schema(self) -> TensorSchema:
        return self._core.state.schema

    @property
    def counters(self) -> Counter[str]:
        """`Status.counters`. Another thread may read them only after `close`."""
        return self._core.node.counters | Counter(self._transport.counters) | Counter(self._store.counters)

    async def execute_operation(self, operation: Operation[T], arguments: Arguments) -> T:
        """Return the result of `operation` for `arguments`, which come from its `convert_arguments`."""
        try:
            result: T = await getattr(self, operation.name)(**arguments)
        except PushsumError:
            await self._batches.wait_for_shutdown()
            raise
        return result

    async def get_estimate(self) -> Estimate:
        return await self._batches.submit_call(lambda core, now: core.get_estimate(now), is_read_only=True)

    async def submit_update(
        self,
        delta: Tensors,
        *,
        update_id: str,
        base_round_index: int | None = None,
        as_step: bool = False,
        compress: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
        session_number: int | None = None,
        delta_buffer: Buffer = b"",
        form_id: str | None = None,
    ) -> Receipt:
        """Flatten `delta`, pass it to the core's `submit_update` in the next batch, and return its receipt once synced.

        `delta_buffer` is memory that holds `delta` and never changes. Passing it can save a copy.
        """
        self._batches.check_running()
        self.documents.check_settings_version()
        schema = self.schema
        try:
            model_check.check_delta(self._core.state.generation_number, schema, delta)
        except GenerationMismatchError:
            if await self.get_receipt(update_id) is None:
                raise
            # The core compares a retry with the update that an earlier generation has saved.
            schema = TensorSchema.from_tensors(delta)
        flat_delta = await self._worker.run(schema.flatten, delta, delta_buffer)

        def submit(core: ShareCore, now: float) -> Receipt:
            if core.state.schema.fingerprint != schema.fingerprint and core.get_receipt(update_id) is None:
                raise StaleUpdateError(f"the peer has just switched to generation {core.state.generation_number}")
            return core.submit_update(
                flat_delta,
                update_id,
                now,
                base_round_index=base_round_index,
                as_step=as_step,
                compress=compress,
                checkpoint=checkpoint,
                step_weight=step_weight,
                generation=generation,
                session_number=session_number,
                form_id=form_id,
            )

        is_alone = not self._core.state.knows_other_peers
        return await self._batches.submit_call(submit, may_start_burst=is_alone and not as_step)

    async def get_receipt(self, update_id: str) -> Receipt | None:
        return await self._batches.read_core(lambda core, _: core.get_receipt(update_id))

    async def get_join_receipt(self) -> JoinReceipt:
        return await self._batches.submit_call(lambda core, _: core.get_join_receipt())

    async def get_checkpoint(self) -> bytes | None:
        return await self._batches.submit_call(lambda core, _: core.get_checkpoint())

    async def save_checkpoint(self, data: bytes, *, session_number: int | None = None) -> None:
        def save(core: ShareCore, _: float) -> None:
            # A write beyond the limit would stop the peer.
            remaining_bytes = self._store.max_bytes_written - self._store.counters["disk_bytes_written"]
            if 2 * (len(data) + MAX_FRAME_OVERHEAD) > remaining_bytes:
                raise BudgetError(f"too little remains of disk_bytes to save a checkpoint of {len(data)} bytes")
            core.save_checkpoint(data, session_number)

        await self._batches.submit_call(save)

    async def announce_step_weight(self, step_weight: float) -> None:
        await self._batches.submit_call(lambda core, now: core.announce_step_weight(step_weight, now))

    async def start_session(self) -> int:
        return await self._batches.submit_call(lambda core, _: core.start_session())

    async def wait_for_estimate(self, *, mixed_after: Receipt | str | None = None, timeout_s: float) -> Estimate:
        """Return the estimate once it is current and `mixed_after`, a receipt or id of this peer, is published.

        Raise StaleUpdateError if that update was replaced by a generation, before or during the wait.
        """
        if isinstance(timeout_s, DefaultTimeout):
            try:
                return await self.wait_for_estimate(mixed_after=mixed_after, timeout_s=float(timeout_s))
            except PeerTimeoutError:
                if mixed_after is None or not (timeout_s := compute_timeout_extension_s(await self.get_status())):
                    raise
        receipt = None
        if mixed_after is not None:
            receipt = await self._batches.read_core(lambda core, _: find_receipt(core, mixed_after))
        update_index = 0 if receipt is None else receipt.update_index

        def poll(core: ShareCore, now: float) -> Estimate | Pending:
            if receipt is not None:
                check_update_retained(core, receipt)
            return core.get_estimate(now) if core.has_mixed(update_index, now) else PENDING

        return await self._wait_for_result(
            poll,
            timeout_s,
            lambda core, now: f"{describe_wait(update_index)}: {describe_connectivity(core, now)}",
            is_read_only=True,
        )

    async def fetch_partner_estimate(self, timeout_s: float) -> Estimate:
        request_number: int | None = None

        def poll(core: ShareCore, now: float) -> Estimate | Pending:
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
            poll, timeout_s, lambda core, now: f"no partner sent its estimate: {describe_connectivity(core, now)}"
        )

    async def get_status(self) -> Status:
        def poll(core: ShareCore, now: float) -> Status:
            status = core.get_status(now)
            return self._budget.schedule.complete_status(status, now) if self._budget else status

        status = await self._batches.read_core(poll)
        status.counters.update(self._transport.counters | self._store.counters)
        error = self.documents.describe_credentials_error()
        return status if error is None else dataclasses.replace(status, credentials_error=error)

    async def record_metric(self, name: str, value: float, example_count: float, metric_id: str | None) -> None:
        await self._batches.submit_call(lambda core, _: core.record_metric(name, value, example_count, metric_id))

    async def get_fleet_metrics(self, window_count: int) -> FleetMetrics:
        return await self._batches.submit_call(lambda core, now: core.poll_fleet_metrics(window_count, now) or PENDING)

    async def get_ledger_report(self) -> JoinReport:
        return await self._batches.submit_call(lambda core, now: core.get_ledger_report(now))

    async def get_settings(self) -> SignedSettings:
        self._batches.check_running()
        return self.documents.get_settings()

    async def install_revocation_list(self, data: bytes) -> None:
        await self._installer.install_document(DocumentKind.REVOCATION_LIST, data)

    async def install_settings(self, data: bytes) -> int:
        return await self._installer.install_document(DocumentKind.SETTINGS, data)

    async def install_generation(self, data: Buffer, *, allow_schema_change: bool) -> int:
        return await self._installer.install_generation(data, allow_schema_change)

    async def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        await self._hand_over(timeout_s, is_permanent=False)

    async def leave(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        await self._hand_over(timeout_s, is_permanent=True)

    def set_blocked_peers(self, names: Container[str]) -> None:
        """Cut and refuse connections by certificate name, to emulate a partition."""
        self._transport.set_blocked_peers(names)

    async def close(self, timeout_s: float = CLOSE_TIMEOUT_S) -> None:
        """Hand the fleet metrics over within `timeout_s`, and stop. Transfers are cut, as by a crash."""
        try:
            with contextlib.suppress(PushsumError, TimeoutError):
                preparation = self._batches.submit_call(lambda core, now: core.prepare_close(now))
                handover = self._batches.submit_call(
                    lambda core, now: core.hand_over_metrics(now, timeout_s) or PENDING
                )
                await asyncio.wait_for(asyncio.gather(preparation, handover), timeout_s)
        finally:
            await self._batches.close()

    async def wait_closed(self) -> None:
        """Return once the peer has stopped and released its directory. Raise the error that stopped it, if any."""
        await self._batches.wait_closed()

    async def _start(self, config: PeerConfig) -> None:
        run, data_directory = self._worker.run, Path(config.data_directory)
        credentials = load_credentials(config.credentials)
        self.identity = credentials.identity
        schema = self.model_schema = await run(startup.validate_join, config)
        store = self._store = await run(startup.open_store, config, self._resources)
        if config.budget:
            self._budget = BudgetTracker(config.budget, data_directory, store)
            self._resources.callback(self._budget.close)
        self.documents = DocumentStore(credentials, data_directory)
        listener = self.address = None
        if config.listen is not None:
            listener = self._resources.enter_context(await startup.bind_listener(config.listen, data_directory))
            release_on_fork(listener)
            self.address = startup.get_advertised_address(config.advertise, listener)
        state = await run(startup.load_state, config, credentials, self.documents.get_settings().swarm, schema, store)
        await run(recover_staged_generation, self.documents, state, data_directory)
        self._is_new = startup.is_new_peer(state)
        settings, shaping, now = self.documents.get_settings(), config.shaping or Shaping(), read_clock()
        alternate_address = startup.get_alternate_address(listener) if listener and config.advertise is None else None
        core = self._core = await run(
            create_core,
            state,
            settings.swarm,
            store,
            OverlayConfig(
                self.address, tuple(config.seeds), alternate_address, config.constants, limits=self.identity.limits
            ),
            settings_version=settings.version,
            rng=random.SystemRandom(),
            now=now,
            wall_time=time.time(),
            has_budget=config.budget is not None,
        )
        self._resources.callback(core.release_memory)
        # It runs after the last batch, and while the directory is still locked.
        self._resources.callback(self._discard_refused_join, core, data_directory)
        wakeup = asyncio.Event()
        self._transport = Transport(
            credentials,
            max_frame_size_bytes=get_max_message_size(state.get_newest_schema()),
            on_event=wakeup.set,
            shaping=shaping,
            documents=self.documents,
            max_bytes_sent=self._budget.max_bytes_sent if self._budget else None,
            max_bytes_received=self._budget.max_bytes_received if self._budget else math.inf,
        )
        if self._budget:
            self._budget.is_exhausted = core.is_budget_exhausted
            self._budget.start_schedule(self.schema, self.settings, self._transport.counters)
        processor = BatchProcessor(core, store, self.documents, shaping.slowdown, random.Random().random(), now)
        encoder = BatchEncoder(processor, shaping.slowdown, self._budget)
        self._transport.set_blocked_peers(config.blocked_peers)
        if listener:
            startup.save_port(listener, data_directory)
            self._transport.start_accepting(listener)
        if self.schema.size <= MAX_INLINE_PARAMETER_COUNT:
            self._worker.stop_thread()
        self._batches = BatchLoop(encoder, self._transport, self._worker, wakeup, self._release_resources)
        self._installer = DocumentInstaller(self.documents, self._batches, self._worker, data_directory)
        _logger.info("opened %s as %s, address %s", data_directory, credentials.name, self.address or "dial-only")

    async def _wait_for_join(self, config: PeerConfig) -> None:
        deadline = read_clock() + min(_FIRST_CONTACT_TIMEOUT_S, config.join_timeout_s)
        seed_deadline = read_clock() + config.join_timeout_s

        def poll(core: ShareCore, now: float) -> Pending | None:
            # Another seed, with this peer's model, may be about to answer.
            if core.phase == "joining" and core.is_making_first_contact and now < deadline:
                return PENDING
            # Whether the model is the right one is unknown until a dial has ended, however slow the network is.
            is_model_unchecked = self._is_new or self.model_schema not in (None, core.state.schema)
            if is_model_unchecked and core.is_awaiting_seed and now < seed_deadline:
                return PENDING
            is_ready = model_check.check_opening_peer(config, core, self.model_schema, is_new=self._is_new)
            return None if is_ready and core.phase != "joining" else PENDING

        if self._core.phase == "joining":
            await self._wait_for_result(
                poll, config.join_timeout_s, describe_join_timeout, "join_timeout_s", restarts_on_progress=True
            )
        was_awaiting_seed = await self._wait_for_first_contact()
        await self._wait_for_result(poll, config.join_timeout_s, describe_join_timeout, "join_timeout_s")
        if was_awaiting_seed and self._is_new:
            await self._wait_for_first_contact()

    async def _wait_for_first_contact(self) -> bool:
        """Wait until others know of the join, and the peer how long it was away. Return whether a seed is awaited.

        A peer that reaches nobody opens all the same.
        """
        deadline = read_clock() + _FIRST_CONTACT_TIMEOUT_S
        return await self._batches.submit_call(
            lambda core, now: PENDING if core.is_making_first_contact and now < deadline else core.is_awaiting_seed,
            deadline,
        )

    def _record_failed_opening(self, error: BaseException) -> None:
        if self._budget and isinstance(error, InvalidInputError):
            self._budget.record_refused_opening()

    def _discard_refused_join(self, core: ShareCore, data_directory: Path) -> None:
        if self._is_new and core.find_model_mismatch():
            startup.discard_join(data_directory)

    async def _hand_over(self, timeout_s: float, *, is_permanent: bool) -> None:
        has_begun = False

        def poll(core: ShareCore, now: float) -> Pending | None:
            nonlocal has_begun
            is_spent = self._budget is not None and self._budget.schedule.is_at_limit
            if not has_begun:
                if self._is_handing_over:
                    raise PeerStateError("another call to suspend or leave is in progress")
                core.begin_handover(now, is_permanent=is_permanent, timeout_s=0 if is_spent else float(timeout_s))
                has_begun = self._is_handing_over = True
            # A wait for fleet metrics ends by itself, and must not make the handover fail.
            if core.phase not in FINAL_PHASES and is_spent and core.node.engine.find_handover_blocker() is not None:
                raise PeerTimeoutError(f"the budget and its reserve are spent: {cancel(core, now)}")
            if core.phase not in FINAL_PHASES:
                return PENDING
            update_ids = itertools.islice(reversed(core.state.receipts.recent), _STOP_RECEIPT_COUNT)
            self.receipts_at_stop = {key: receipt for key in update_ids if (receipt := core.get_receipt(key))}
            for key, receipt in self.receipts_at_stop.items():
                if receipt.generation != core.state.generation_number and not receipt.is_scale_exact:
                    self.receipts_at_stop[key] = dataclasses.replace(receipt, scale=0.0)
            return None

        def cancel(core: ShareCore, now: float) -> str:
            blocker = core.describe_handover_blocker()
            core.cancel_handover(now)
            self._is_handing_over = False
            return f"cannot {'leave' if is_permanent else 'suspend'}, so the peer keeps running: {blocker}"

        await self._wait_for_result(poll, timeout_s, cancel)
        await self.close()

    async def _wait_for_result(
        self,
        poll: Callable[[ShareCore, float], T | Pending],
        timeout_s: float,
        handle_timeout: Callable[[ShareCore, float], str],
        timeout_name: str = "timeout_s",
        *,
        restarts_on_progress: bool = False,
        is_read_only: bool = False,
    ) -> T:
        """Poll until there is a result. The timeout is decided inside a batch, so that it cannot race a result.

        With `restarts_on_progress`, `timeout_s` counts from the last downloaded chunk.
        """
        deadline = read_clock() + float(timeout_s)

        def poll_until_deadline(core: ShareCore, now: float) -> T | Pending:
            result = poll(core, now)
            if result is PENDING and now >= deadline:
                raise PeerTimeoutError(f"after {timeout_name}={timeout_s:g}, {handle_timeout(core, now)}")
            return result

        try:
            while True:
                try:
                    return await self._batches.submit_call(poll_until_deadline, deadline, is_read_only=is_read_only)
                except PeerTimeoutError:
                    if restarts_on_progress:
                        deadline = self._core.progressed_at + float(timeout_s)
                    if not restarts_on_progress or deadline <= read_clock():
                        raise
        finally:
            # If the caller was cancelled, the next batch ends the call.
            deadline = read_clock()

    async def _release_resources(self) -> None:
        try:
            await self._worker.run(self._resources.close)
        finally:
            self._worker.stop_thread()
