"""`PeerDriver`: opens a peer on the running event loop, and turns the application's calls into batch calls."""

import asyncio
import contextlib
import dataclasses
import logging
import random
import time
from collections.abc import Callable, Container
from pathlib import Path
from typing import Self, TypeVar

from pushsum.base.arrays import Buffer, Tensors
from pushsum.base.documents import DocumentKind
from pushsum.base.floating_point import enable_subnormals
from pushsum.base.forking import release_on_fork
from pushsum.errors import (
    BudgetError,
    GenerationMismatchError,
    InvalidInputError,
    PeerStateError,
    PeerTimeoutError,
    PushsumError,
    StaleUpdateError,
    UpdateConflictError,
)
from pushsum.fleet.metrics_handover import HANDOVER_TIMEOUT_S
from pushsum.fleet.metrics_results import FleetMetrics
from pushsum.fleet.signed_settings import SignedSettings
from pushsum.identity.credentials import Identity, load_credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.ledger.audit import LedgerReport
from pushsum.network.shaping import Shaping
from pushsum.network.transport import Transport
from pushsum.node.core import FINAL_PHASES, PeerCore
from pushsum.peer import model_check, startup
from pushsum.peer.api_formats import Arguments
from pushsum.peer.batch import MAX_INLINE_PARAMETER_COUNT, PENDING, BatchProcessor, Pending
from pushsum.peer.batch_encoder import BatchEncoder
from pushsum.peer.batch_loop import BatchLoop
from pushsum.peer.budget_tracker import BudgetTracker
from pushsum.peer.config import PeerConfig
from pushsum.peer.document_installer import DocumentInstaller, recover_staged_generation
from pushsum.peer.interface import (
    DEFAULT_SUSPEND_TIMEOUT_S,
    DEFAULT_TIMEOUT_S,
    DefaultTimeout,
    compute_timeout_extension_s,
)
from pushsum.peer.metric_ids import load_metric_ids, save_metric_ids
from pushsum.peer.operations import Operation
from pushsum.peer.system_clock import read_clock
from pushsum.peer.worker import Worker
from pushsum.results import Estimate, JoinReceipt, Rebase, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.storage.store import Store
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages import get_max_message_size

T = TypeVar("T")
_FIRST_CONTACT_TIMEOUT_S = 2.0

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
    _core: PeerCore
    _installer: DocumentInstaller
    _transport: Transport
    _store: Store
    _batches: BatchLoop

    def __init__(self) -> None:
        self._worker = Worker()
        self._resources = contextlib.ExitStack()
        self._partner_estimate_count = 0
        self._budget: BudgetTracker | None = None
        self._is_handing_over = False
        # True until opening returns, if no earlier opening of the data directory has returned.
        self._is_new = False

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

    async def execute_operation(self, operation: Operation[T], arguments: Arguments) -> T:
        """Return the result of `operation` for `arguments`, which come from its `convert_arguments`."""
        result: T = await getattr(self, operation.name)(**arguments)
        return result

    async def get_estimate(self) -> Estimate:
        return await self._batches.submit_call(PeerCore.get_estimate)

    async def submit_update(
        self,
        delta: Tensors,
        *,
        update_id: str,
        base_round_index: int | None = None,
        as_step: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
        session_number: int | None = None,
        delta_buffer: Buffer = b"",
        form_id: str | None = None,
    ) -> Receipt:
        """Flatten `delta`, pass it to `PeerCore.submit_update` in the next batch, and return its receipt once synced.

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

        def submit(core: PeerCore, now: float) -> Receipt:
            if core.state.schema.fingerprint != schema.fingerprint and core.get_receipt(update_id) is None:
                raise StaleUpdateError(f"the peer has just switched to generation {core.state.generation_number}")
            return core.submit_update(
                flat_delta,
                update_id,
                now,
                base_round_index=base_round_index,
                as_step=as_step,
                checkpoint=checkpoint,
                step_weight=step_weight,
                generation=generation,
                session_number=session_number,
                form_id=form_id,
            )

        return await self._batches.submit_call(submit)

    async def get_receipt(self, update_id: str) -> Receipt | None:
        return await self._batches.submit_call(lambda core, _: core.get_receipt(update_id))

    async def get_join_receipt(self) -> JoinReceipt:
        return await self._batches.submit_call(lambda core, _: core.get_join_receipt())

    async def get_checkpoint(self) -> bytes | None:
        return await self._batches.submit_call(lambda core, _: core.get_checkpoint())

    async def save_checkpoint(self, data: bytes, *, session_number: int | None = None) -> None:
        def save(core: PeerCore, _: float) -> None:
            # A write beyond the limit would stop the peer.
            if 2 * len(data) > self._store.max_bytes_written - self._store.counters["disk_bytes_written"]:
                raise BudgetError(f"too little remains of disk_bytes to save a checkpoint of {len(data)} bytes")
            core.save_checkpoint(data, session_number)

        await self._batches.submit_call(save)

    async def announce_step_weight(self, step_weight: float) -> None:
        await self._batches.submit_call(lambda core, now: core.announce_step_weight(step_weight, now))

    async def start_session(self) -> int:
        return await self._batches.submit_call(lambda core, _: core.start_session())

    async def configure_rebase(self, *, is_enabled: bool, acknowledged_index: int = 0) -> None:
        await self._batches.submit_call(
            lambda core, now: core.configure_rebase(now, is_enabled=is_enabled, acknowledged_index=acknowledged_index)
        )

    async def get_rebase(self) -> Rebase | None:
        return await self._batches.submit_call(lambda core, _: core.get_rebase())

    async def wait_for_estimate(self, *, mixed_after: Receipt | str | None = None, timeout_s: float) -> Estimate:
        """Return the estimate once it is current and `mixed_after`, a receipt or id of this peer, is published.

        Raise StaleUpdateError if that update was replaced by a generation or written off, before or during the wait.
        """
        if isinstance(timeout_s, DefaultTimeout):
            try:
                return await self.wait_for_estimate(mixed_after=mixed_after, timeout_s=float(timeout_s))
            except PeerTimeoutError:
                if mixed_after is None or not (timeout_s := compute_timeout_extension_s(await self.get_status())):
                    raise
        receipt = None
        if mixed_after is not None:
            receipt = await self._batches.submit_call(lambda core, _: _find_receipt(core, mixed_after))
        update_index = 0 if receipt is None else receipt.update_index

        def poll(core: PeerCore, now: float) -> Estimate | Pending:
            if receipt is not None and receipt.generation != core.state.generation_number:
                raise StaleUpdateError(
                    f"update_id {receipt.update_id!r} was dropped with generation {receipt.generation}; "
                    f"the peer is in generation {core.state.generation_number}"
                )
            if any(start < update_index <= end for start, end in core.state.written_off_updates):
                raise StaleUpdateError(
                    f"update {update_index} was written off with a restored or cloned data directory, on which it was "
                    "still pending; it is in the average only if the other copy uploaded it"
                )
            return core.get_estimate(now) if core.has_mixed(update_index, now) else PENDING

        return await self._wait_for_result(
            poll,
            timeout_s,
            lambda core, now: f"{_describe_wait(core, update_index)}: {_describe_connectivity(core, now)}",
        )

    async def fetch_partner_estimate(self, timeout_s: float) -> Estimate:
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
        def poll(core: PeerCore, now: float) -> Status:
            status = core.get_status(now)
            return self._budget.schedule.complete_status(status, now) if self._budget else status

        status = await self._batches.submit_call(poll)
        counters = status.counters | self._transport.counters | self._store.counters
        return dataclasses.replace(
            status, counters=counters, credentials_error=self.documents.describe_credentials_error()
        )

    async def record_metric(self, name: str, value: float, example_count: float, metric_id: str | None) -> None:
        await self._batches.submit_call(lambda core, _: core.record_metric(name, value, example_count, metric_id))

    async def get_fleet_metrics(self, window_count: int) -> FleetMetrics:
        return await self._batches.submit_call(lambda core, now: core.poll_fleet_metrics(window_count, now) or PENDING)

    async def get_ledger_report(self) -> LedgerReport:
        return await self._batches.submit_call(PeerCore.get_ledger_report)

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

    async def close(self) -> None:
        """Hand the fleet metrics over, and stop. Transfers are cut, which the protocol treats like a crash."""
        try:
            with contextlib.suppress(PushsumError, TimeoutError):
                preparation = self._batches.submit_call(lambda core, now: core.prepare_close(now))
                handover = self._batches.submit_call(lambda core, now: core.hand_over_metrics(now) or PENDING)
                await asyncio.wait_for(asyncio.gather(preparation, handover), HANDOVER_TIMEOUT_S)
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
        self._is_new = (state.is_joining or not state.ledger.chain) and not state.receipts.count
        settings, shaping, now = self.documents.get_settings(), config.shaping or Shaping(), read_clock()
        core = self._core = await run(
            PeerCore,
            state,
            settings.swarm,
            store,
            settings_version=settings.version,
            address=self.address,
            seeds=tuple(config.seeds),
            rng=random.SystemRandom(),
            now=now,
            wall_time=time.time(),
            constants=config.constants,
            has_budget=config.budget is not None,
            alternate_address=startup.get_alternate_address(listener)
            if listener and config.advertise is None
            else None,
        )
        self._resources.callback(core.release_memory)
        # It runs after the last batch, and while the directory is still locked.
        self._resources.callback(self._discard_refused_join, core, data_directory)
        load_metric_ids(core.metric_recorder, data_directory)
        self._resources.callback(save_metric_ids, core.metric_recorder, store, data_directory.absolute())
        if config.rebase is not None:
            core.configure_rebase(now, is_enabled=config.rebase)
        await run(self._record_initial_model, core, config)
        wakeup = asyncio.Event()
        self._transport = Transport(
            credentials,
            max_frame_size_bytes=get_max_message_size(self.schema),
            on_event=wakeup.set,
            shaping=shaping,
            documents=self.documents,
            max_bytes_sent=self._budget.max_bytes_sent if self._budget else None,
        )
        if self._budget:
            self._budget.is_exhausted = core.lacks_restart_blob
            self._budget.start_schedule(self.schema, self.settings, lambda: self._transport.counters["bytes_sent"])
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

        def poll(core: PeerCore, now: float) -> Pending | None:
            # Another seed, with this peer's model, may be about to answer.
            if core.phase == "joining" and core.is_making_first_contact and now < deadline:
                return PENDING
            # Whether the model is the right one is unknown until a dial has ended, however slow the network is.
            is_model_unchecked = self._is_new or self.model_schema not in (None, core.state.schema)
            if is_model_unchecked and core.is_awaiting_seed and now < seed_deadline:
                return PENDING
            is_ready = model_check.check_opening_peer(config, core, self.model_schema, is_new=self._is_new)
            return None if is_ready and core.phase != "joining" else PENDING

        def describe_timeout(core: PeerCore, now: float) -> str:
            goal = "the model of the swarm's generation" if core.state.download else "an estimate to adopt"
            return f"no peer sent {goal}: {_describe_connectivity(core, now)}"

        if self._core.state.is_joining:
            await self._wait_for_result(poll, config.join_timeout_s, describe_timeout, "join_timeout_s")
            await self._batches.submit_call(lambda core, now: self._record_initial_model(core, config))
        # Others should know of the join, and the peer how long it was away, before the application acts. A peer that
        # reaches nobody opens all the same.
        deadline = read_clock() + _FIRST_CONTACT_TIMEOUT_S
        await self._batches.submit_call(
            lambda core, now: PENDING if core.is_making_first_contact and now < deadline else None, deadline
        )
        await self._wait_for_result(poll, config.join_timeout_s, describe_timeout, "join_timeout_s")

    def _record_initial_model(self, core: PeerCore, config: PeerConfig) -> None:
        if config.model is not None and self.model_schema == core.state.schema:
            core.record_initial_model(config.model)

    def _record_failed_opening(self, error: BaseException) -> None:
        if self._budget and isinstance(error, InvalidInputError):
            self._budget.record_refused_opening()

    def _discard_refused_join(self, core: PeerCore, data_directory: Path) -> None:
        if self._is_new and core.find_model_mismatch():
            startup.discard_join(data_directory)

    async def _hand_over(self, timeout_s: float, *, is_permanent: bool) -> None:
        has_begun = False

        def poll(core: PeerCore, now: float) -> Pending | None:
            nonlocal has_begun
            if not has_begun:
                if self._is_handing_over:
                    raise PeerStateError("another call to suspend or leave is in progress")
                if self._budget and self._budget.schedule.is_at_limit and core.phase == "dormant":
                    # The budget allows no connection for these values, and they must not make the handover fail.
                    core.metric_recorder.take_values()
                core.begin_handover(now, is_permanent=is_permanent, timeout_s=float(timeout_s))
                has_begun = self._is_handing_over = True
            if core.phase not in FINAL_PHASES and self._budget and self._budget.schedule.is_at_limit:
                raise PeerTimeoutError(f"the budget and its reserve are spent: {cancel(core, now)}")
            return None if core.phase in FINAL_PHASES else PENDING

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
        deadline = read_clock() + float(timeout_s)

        def poll_until_deadline(core: PeerCore, now: float) -> T | Pending:
            result = poll(core, now)
            if result is PENDING and now >= deadline:
                raise PeerTimeoutError(f"after {timeout_name}={timeout_s:g}, {handle_timeout(core, now)}")
            return result

        try:
            return await self._batches.submit_call(poll_until_deadline, deadline)
        finally:
            # If the caller was cancelled, the next batch ends the call.
            deadline = read_clock()

    async def _release_resources(self) -> None:
        try:
            await self._worker.run(self._resources.close)
        finally:
            self._worker.stop_thread()


def _find_receipt(core: PeerCore, mixed_after: Receipt | str) -> Receipt:
    """Return the receipt of this peer's update with the id of `mixed_after`, or raise InvalidInputError."""
    update_id = mixed_after if isinstance(mixed_after, str) else mixed_after.update_id
    try:
        receipt = core.get_receipt(update_id)
    except UpdateConflictError:
        # The peer saved the update, but its own copy of the receipt has expired.
        if isinstance(mixed_after, str):
            raise
        expired_indexes = range(1, len(core.state.receipts.expired_hashes) + 1)
        if mixed_after.update_index in expired_indexes and isinstance(mixed_after.generation, int):
            return mixed_after
        raise _create_foreign_receipt_error(update_id) from None
    if receipt is None:
        raise InvalidInputError(f"mixed_after names update_id {update_id!r}, which this peer has not saved")
    if mixed_after not in (update_id, receipt):
        raise _create_foreign_receipt_error(update_id)
    return receipt


def _create_foreign_receipt_error(update_id: str) -> InvalidInputError:
    return InvalidInputError(
        f"mixed_after differs from this peer's receipt for update_id {update_id!r}, so it is that of another peer"
    )


def _describe_wait(core: PeerCore, update_index: int) -> str:
    if any(start < update_index <= end for start, end in core.state.list_updates_in_doubt()):
        return f"update {update_index} is in doubt until an absent peer returns a part of it, or its weight"
    return f"the peer has not mixed since update {update_index}" if update_index else "the peer has no current estimate"


def _describe_connectivity(core: PeerCore, now: float) -> str:
    status = core.get_status(now)
    description = f"phase {status.phase!r}, {status.contact_count} contacts, {status.connection_count} connections"
    description += "".join(f"; seed {seed}: {failure}" for seed, failure in core.list_seed_failures().items())
    return f"{description}; last refusal: {status.last_refusal}" if status.last_refusal else description
