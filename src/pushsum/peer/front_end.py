"""`FrontEnd`: the methods of `PeerInterface`, each as a call of its entry in the table of operations."""

import threading
import weakref
from abc import abstractmethod
from typing import Self, SupportsFloat, TypeVar

from pushsum.base.arrays import Tensors
from pushsum.core.audit import JoinReport
from pushsum.errors import PeerTimeoutError
from pushsum.fleet.signed_settings import SignedSettings
from pushsum.metrics.results import MAX_WINDOW_COUNT, FleetMetrics
from pushsum.peer import operations
from pushsum.peer.api_formats import Arguments
from pushsum.peer.config import check_type
from pushsum.peer.default_generation import resolve_generation
from pushsum.peer.interface import (
    DEFAULT_SUSPEND_TIMEOUT_S,
    DEFAULT_TIMEOUT_S,
    DEFAULT_WAIT_TIMEOUT_S,
    DefaultTimeout,
    PeerInterface,
    compute_timeout_extension_s,
)
from pushsum.peer.operations import Operation
from pushsum.results import Estimate, JoinReceipt, Receipt, Status

T = TypeVar("T")


class _ThreadReads(threading.local):
    def __init__(self) -> None:
        # Of the last estimate that each front end has returned to this thread.
        self.generations: weakref.WeakKeyDictionary[PeerInterface, int] = weakref.WeakKeyDictionary()


_thread_reads = _ThreadReads()


class FrontEnd(PeerInterface):
    """The base class of `Peer` and `Client`, which differ in how they execute an operation."""

    # Of the last estimate that this object has returned. It is the default for a thread that has read none.
    _read_generation: int | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def get_estimate(self) -> Estimate:
        return self._call_operation(operations.GET_ESTIMATE)

    def submit_update(
        self,
        delta: Tensors,
        *,
        update_id: str,
        base: Estimate | None = None,
        as_step: bool = False,
        compress: bool = False,
        checkpoint: bytes | None = None,
        step_weight: float | None = None,
        generation: int | None = None,
        session_number: int | None = None,
    ) -> Receipt:
        check_type("base", base, Estimate, is_optional=True)
        if base is not None:
            check_type("base.round_index", base.round_index, int)
            # A `base` with no tensors and the default generation states only a round.
            if generation is None and (base.tensors or base.generation):
                generation = base.generation
        if generation is None:
            generation = _thread_reads.generations.get(self, self._read_generation)
        with resolve_generation(generation) as resolved_generation:
            return self._call_operation(
                operations.SUBMIT_UPDATE,
                delta=delta,
                update_id=update_id,
                base_round_index=None if base is None else base.round_index,
                generation=resolved_generation,
                as_step=as_step,
                compress=compress,
                step_weight=step_weight,
                checkpoint=checkpoint,
                session_number=session_number,
            )

    def announce_step_weight(self, step_weight: float) -> None:
        self._call_operation(operations.ANNOUNCE_STEP_WEIGHT, step_weight=step_weight)

    def get_receipt(self, update_id: str) -> Receipt | None:
        return self._call_operation(operations.GET_RECEIPT, update_id=update_id)

    def get_join_receipt(self) -> JoinReceipt:
        return self._call_operation(operations.GET_JOIN_RECEIPT)

    def get_checkpoint(self) -> bytes | None:
        return self._call_operation(operations.GET_CHECKPOINT)

    def save_checkpoint(self, data: bytes, *, session_number: int | None = None) -> None:
        self._call_operation(operations.SAVE_CHECKPOINT, data=data, session_number=session_number)

    def start_session(self) -> int:
        return self._call_operation(operations.START_SESSION)

    def wait_for_estimate(
        self, *, mixed_after: Receipt | None = None, timeout_s: float = DEFAULT_WAIT_TIMEOUT_S
    ) -> Estimate:
        if isinstance(timeout_s, DefaultTimeout):
            # Each call has its timeout, by which a `Client` detects a silent peer.
            try:
                return self.wait_for_estimate(mixed_after=mixed_after, timeout_s=float(timeout_s))
            except PeerTimeoutError:
                if mixed_after is None or not (timeout_s := compute_timeout_extension_s(self.get_status())):
                    raise
        return self._call_operation(operations.WAIT_FOR_ESTIMATE, mixed_after=mixed_after, timeout_s=timeout_s)

    def fetch_partner_estimate(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> Estimate:
        return self._call_operation(operations.FETCH_PARTNER_ESTIMATE, timeout_s=timeout_s)

    def get_status(self) -> Status:
        return self._call_operation(operations.GET_STATUS)

    def record_metric(
        self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1, *, metric_id: str | None = None
    ) -> None:
        self._call_operation(
            operations.RECORD_METRIC, name=name, value=value, example_count=example_count, metric_id=metric_id
        )

    def get_fleet_metrics(self, window_count: int = MAX_WINDOW_COUNT) -> FleetMetrics:
        return self._call_operation(operations.GET_FLEET_METRICS, window_count=window_count)

    def get_ledger_report(self) -> JoinReport:
        return self._call_operation(operations.GET_LEDGER_REPORT)

    def get_settings(self) -> SignedSettings:
        return self._call_operation(operations.GET_SETTINGS)

    def install_revocation_list(self, data: bytes) -> None:
        self._call_operation(operations.INSTALL_REVOCATION_LIST, data=data)

    def install_settings(self, data: bytes) -> int:
        return self._call_operation(operations.INSTALL_SETTINGS, data=data)

    def install_generation(self, data: bytes, *, allow_schema_change: bool = False) -> int:
        return self._call_operation(operations.INSTALL_GENERATION, data=data, allow_schema_change=allow_schema_change)

    def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        self._call_operation(operations.SUSPEND, timeout_s=timeout_s)

    def leave(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self._call_operation(operations.LEAVE, timeout_s=timeout_s)

    def _call_operation(self, operation: Operation[T], **arguments: object) -> T:
        operation.check_types(arguments)
        result = self._execute_operation(operation, operation.convert_arguments(arguments))
        if isinstance(result, Estimate):
            self._read_generation = _thread_reads.generations[self] = result.generation
        return result

    @abstractmethod
    def _execute_operation(self, operation: Operation[T], arguments: Arguments) -> T:
        """Return the peer's result of `operation` for the converted `arguments`, or raise its error."""
