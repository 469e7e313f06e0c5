"""`Peer`: the blocking, thread-safe front end of a `PeerDriver` that runs on its own event loop thread."""

import asyncio
import contextlib
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Mapping, Sequence
from concurrent.futures import Future, wait
from typing import Any, Self, SupportsFloat, TypeVar

from pushsum.arrays import Tensors
from pushsum.errors import PeerTimeoutError, PeerUnavailableError
from pushsum.escaping import escape_library_logs
from pushsum.fleet.documents import DocumentKind
from pushsum.fleet.metrics_results import MAX_WINDOW_COUNT, FleetMetrics
from pushsum.fleet.signed_settings import SignedSettings
from pushsum.ledger.audit import LedgerReport
from pushsum.network.shaping import Shaping
from pushsum.peer.config import DEFAULT_LISTEN_ADDRESS, PeerConfig, check_type
from pushsum.peer.driver import PeerDriver
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S, PeerInterface
from pushsum.peer.model_check import check_schema
from pushsum.peer.run_budget import Budget
from pushsum.protocol.core import PeerCore
from pushsum.results import Estimate, JoinReceipt, Receipt, Status
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema

T = TypeVar("T")
_INTERRUPT_CHECK_INTERVAL_S = 0.2
_STALE_HOLDING_RETENTION_S = 10.0


class Peer(PeerInterface):
    """A peer in this process. It gossips in the background from construction until `close`, `suspend` or `leave`.

    The constructor returns once the join is on disk. Opening a data directory again resumes its peer.

    Args:
        data_directory: Where the peer keeps its state. It is created if missing, and locked while the peer runs.
        credentials: The file that `pushsum enroll` wrote for this device.
        model: The tensors that the peer joins with. On resume it is optional, and only its schema is compared.
        weight: The peer's weight in the average, 1.0 by default. It is fixed at the join.
        listen: "host:port" to accept connections on; port 0 picks a free one. None makes the peer dial-only.
        advertise: The "host:port" at which others reach this peer, if that is not `listen`.
        seeds: Addresses of any peers of the swarm. Contacts are saved, so a resumed peer needs none.
        adopt: Contribute the swarm's current estimate instead of the values of `model`.
        join_timeout_s: How long an adopting peer waits for that estimate before raising `PeerTimeoutError`.
        shaping: Emulates a slow device or link.
        constants: A digest for each tensor that is left out of `model`. Peers whose digests differ refuse each other.
        interrupt_event: Once it is set, a constructor that is still waiting raises `PeerTimeoutError`.
        budget: Limits the bytes that this run sends and writes. The peer is dormant for part of the time to meet it.
    """

    def __init__(
        self,
        data_directory: str | os.PathLike[str],
        *,
        credentials: str | os.PathLike[str],
        model: Tensors | None = None,
        weight: float | None = None,
        listen: str | None = DEFAULT_LISTEN_ADDRESS,
        advertise: str | None = None,
        seeds: Sequence[str] = (),
        adopt: bool = False,
        join_timeout_s: float = DEFAULT_TIMEOUT_S,
        shaping: Shaping | None = None,
        constants: Mapping[str, str] | None = None,
        interrupt_event: threading.Event | None = None,
        budget: Budget | None = None,
    ) -> None:
        check_type("interrupt_event", interrupt_event, threading.Event, is_optional=True)
        config = PeerConfig(
            data_directory,
            credentials,
            model,
            weight,
            listen,
            advertise,
            seeds,
            adopt,
            join_timeout_s,
            shaping,
            constants,
            budget,
        )
        escape_library_logs()
        self._stale_holdings: list[tuple[Estimate, float]] = []
        self._stop_callbacks: list[weakref.WeakMethod[Callable[[], None]]] = []
        self._loop_thread = _LoopThread()
        try:
            self._driver = self._loop_thread.run(
                lambda: PeerDriver.open(config, self._keep_stale_holding), interrupt_event
            )
        except BaseException:
            self._loop_thread.stop()
            raise
        # The advertised "host:port", or None for a dial-only peer.
        self.address = self._driver.address

    @property
    def settings(self) -> SwarmSettings:
        return self._driver.settings

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def get_estimate(self) -> Estimate:
        return self._read_estimate(self._driver.get_estimate)

    def submit_update(
        self,
        delta: Tensors,
        *,
        update_id: str,
        base: Estimate | None = None,
        as_step: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
    ) -> Receipt:
        return self._loop_thread.run(
            lambda: self._driver.submit_update(
                delta,
                update_id=update_id,
                base=base,
                as_step=as_step,
                checkpoint=checkpoint,
                step_weight=step_weight,
                generation=generation,
            )
        )

    def get_receipt(self, update_id: str) -> Receipt | None:
        return self._loop_thread.run(lambda: self._driver.get_receipt(update_id))

    def get_join_receipt(self) -> JoinReceipt:
        return self._loop_thread.run(self._driver.get_join_receipt)

    def get_checkpoint(self) -> bytes | None:
        return self._loop_thread.run(self._driver.get_checkpoint)

    def wait_for_estimate(
        self, *, mixed_after: Receipt | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Estimate:
        return self._read_estimate(lambda: self._driver.wait_for_estimate(mixed_after=mixed_after, timeout_s=timeout_s))

    def fetch_partner_estimate(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> Estimate:
        return self._read_estimate(lambda: self._driver.fetch_partner_estimate(timeout_s))

    def get_status(self) -> Status:
        return self._loop_thread.run(self._driver.get_status)

    def record_metric(self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1) -> None:
        self._loop_thread.run(lambda: self._driver.record_metric(name, value, example_count))

    def get_fleet_metrics(self, window_count: int = MAX_WINDOW_COUNT) -> FleetMetrics:
        return self._loop_thread.run(lambda: self._driver.get_fleet_metrics(window_count))

    def get_ledger_report(self) -> LedgerReport:
        return self._loop_thread.run(self._driver.get_ledger_report)

    def get_settings(self) -> SignedSettings:
        return self._loop_thread.run(self._driver.get_settings)

    def install_revocation_list(self, data: bytes) -> None:
        self._loop_thread.run(lambda: self._driver.install_document(DocumentKind.REVOCATION_LIST, data))

    def install_settings(self, data: bytes) -> int:
        return self._loop_thread.run(lambda: self._driver.install_document(DocumentKind.SETTINGS, data))

    def install_generation(self, data: bytes, *, allow_schema_change: bool = False) -> int:
        check_type("data", data, bytes)
        return self._loop_thread.run(
            lambda: self._driver.install_generation(data, allow_schema_change=allow_schema_change)
        )

    def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        self._run_stop_callbacks()
        self._loop_thread.run(lambda: self._driver.suspend(timeout_s))
        self.close()

    def leave(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self._run_stop_callbacks()
        self._loop_thread.run(lambda: self._driver.leave(timeout_s))
        self.close()

    def close(self) -> None:
        """Stop the peer with no handover, and release its directory. Calling it again has no effect."""
        try:
            self._run_stop_callbacks()
        finally:
            self._loop_thread.stop(self._driver.close)

    def add_stop_callback(self, method: Callable[[], None]) -> None:
        """Call the bound `method` before each `close`, `suspend` and `leave`, for as long as its object exists."""
        self._stop_callbacks = [*(each for each in self._stop_callbacks if each()), weakref.WeakMethod(method)]

    def take_stale_holding(self) -> tuple[Estimate, float] | None:
        """Return, once, the estimate and weight with which the peer has just opened, if they were over K rounds old.

        The trainer's rebase needs them, and the group's estimate can replace them before the constructor returns.
        """
        with contextlib.suppress(IndexError):
            return self._stale_holdings.pop()
        return None

    def _run_stop_callbacks(self) -> None:
        for reference in self._stop_callbacks:
            if callback := reference():
                callback()

    def _read_estimate(self, create_coroutine: Callable[[], Coroutine[Any, Any, Estimate]]) -> Estimate:
        """Raise GenerationMismatchError instead of returning tensors that differ from the `model` argument."""
        estimate = self._loop_thread.run(create_coroutine)
        if estimate.generation:
            check_schema(estimate.generation, TensorSchema.from_tensors(estimate.tensors), self._driver.model_schema)
        return estimate

    def _keep_stale_holding(self, core: PeerCore, now: float) -> None:
        status = core.get_status(now)
        if status.weight and status.rounds_since_mix > status.staleness_limit_rounds:
            self._stale_holdings.append((core.get_estimate(now), status.weight))
            self._loop_thread.call_later(_STALE_HOLDING_RETENTION_S, self._stale_holdings.clear)


class _LoopThread:
    """An event loop in a daemon thread. Exiting the process without `stop` is safe, because a crash is."""

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._lock = threading.Lock()
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run_loop, name="pushsum-loop", daemon=True)
        self._thread.start()

    def run(
        self, create_coroutine: Callable[[], Coroutine[Any, Any, T]], interrupt_event: threading.Event | None = None
    ) -> T:
        with self._lock:
            if self._is_stopping:
                raise PeerUnavailableError("the peer is closed")
            future: Future[T] = asyncio.run_coroutine_threadsafe(create_coroutine(), self._loop)
        while interrupt_event is not None and not wait([future], _INTERRUPT_CHECK_INTERVAL_S).done:
            if interrupt_event.is_set():
                raise PeerTimeoutError("interrupt_event was set before the peer had opened")
        return future.result()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._loop.call_soon_threadsafe(self._loop.call_later, delay_s, callback)

    def stop(self, create_cleanup: Callable[[], Coroutine[Any, Any, None]] | None = None) -> None:
        """Run the cleanup, which ends all calls in progress, or else cancel them. Then join the thread."""
        with self._lock:
            if not self._is_stopping:
                self._is_stopping = True
                asyncio.run_coroutine_threadsafe(self._finish_tasks(create_cleanup), self._loop)
        self._thread.join()

    def _run_loop(self) -> None:
        try:
            self._loop.run_forever()
        finally:
            self._loop.close()

    async def _finish_tasks(self, create_cleanup: Callable[[], Coroutine[Any, Any, None]] | None) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        try:
            if create_cleanup:
                await create_cleanup()
            else:
                for task in tasks:
                    task.cancel()
            await asyncio.gather(*filter(None, tasks), return_exceptions=True)
        finally:
            # After the callbacks that hand the tasks' results to their threads.
            self._loop.call_soon(self._loop.stop)
