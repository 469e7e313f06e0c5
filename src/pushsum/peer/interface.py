"""The methods that `Peer` and `Client` share."""

from typing import TYPE_CHECKING, Protocol, SupportsFloat

from pushsum.base.arrays import Tensors
from pushsum.metrics.results import MAX_WINDOW_COUNT, FleetMetrics
from pushsum.results import Estimate, JoinReceipt, Receipt, Status

if TYPE_CHECKING:
    from pushsum.core.audit import JoinReport
    from pushsum.fleet.signed_settings import SignedSettings

DEFAULT_TIMEOUT_S = 60.0
DEFAULT_SUSPEND_TIMEOUT_S = 20.0
# Longer than an update takes to spread in pairs, or waits for a full batch.
_PUBLISH_TIMEOUT_ROUNDS = 45


class DefaultTimeout(float):
    """Marks a `timeout_s` that the caller has omitted."""


DEFAULT_WAIT_TIMEOUT_S = DefaultTimeout(DEFAULT_TIMEOUT_S)


def compute_timeout_extension_s(status: Status) -> float:
    """Return how much longer a wait for an update lasts by default, if the peer has `status` at its timeout."""
    return max(0.0, _PUBLISH_TIMEOUT_ROUNDS * status.round_period_s - DEFAULT_TIMEOUT_S) if status.is_current else 0.0


class PeerInterface(Protocol):
    """A running peer, in this process or another. Every method is thread-safe.

    A call to a peer that is closed or unreachable raises `PeerUnavailableError`.
    """

    def get_estimate(self) -> Estimate:
        """Return a copy of the peer's current estimate."""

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
        """Add `delta` to the peer's contribution, and return once it is on disk.

        A repeated `update_id` returns the first receipt, or raises `UpdateConflictError` if the data differs.
        `StaleUpdateError` is raised if `base`, the estimate that `delta` was computed from, is too old, or if the
        peer has left `generation`, which defaults to that of `base`, else of the last estimate read, else to 0.
        With `as_step`, `delta` is scaled so that one step of every training peer moves the estimate by their mean,
        weighted by `step_weight`: the current amount of local data, by default the joined weight.
        With `compress` too, the large matrices of a large model are rounded without bias, and the peer may keep rows of
        `delta` on its disk, which it adds to its later steps.
        `checkpoint` is saved atomically with the update, and replaces the previous one.
        `session_number` is described at `start_session`.
        """

    def announce_step_weight(self, step_weight: float) -> None:
        """Tell the swarm that this peer is training, so that steps saved before its next one count `step_weight`.

        Call it when you have read the estimate from which you train. It lasts until the step is saved, for at most
        `staleness_limit_rounds`, also across a `suspend` or a restart of the peer. A `step_weight` of 0 withdraws it,
        as `leave` does.
        """

    def get_receipt(self, update_id: str) -> Receipt | None:
        """Return the receipt of `update_id` with its present `scale` and `is_final`, or None if it was never saved."""

    def get_join_receipt(self) -> JoinReceipt:
        """Return the weight that the peer joined with, and the model that it adopted, if any."""

    def get_checkpoint(self) -> bytes | None:
        """Return the last `checkpoint` passed to `submit_update`."""

    def save_checkpoint(self, data: bytes, *, session_number: int | None = None) -> None:
        """Replace the checkpoint without an update, and return once `data` is on disk."""

    def start_session(self) -> int:
        """Return a new `session_number`. A call with an earlier one saves nothing, and raises `UpdateConflictError`.

        Call it before `get_checkpoint`, so that no request of a crashed process is saved after that read.
        """

    def wait_for_estimate(
        self, *, mixed_after: Receipt | None = None, timeout_s: float = DEFAULT_WAIT_TIMEOUT_S
    ) -> Estimate:
        """Return the estimate once it is current and the update `mixed_after` is published.

        With `mixed_after`, `compute_timeout_extension_s` is added to the default `timeout_s`.
        """

    def fetch_partner_estimate(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> Estimate:
        """Download another peer's estimate. No mass or weight moves."""

    def get_status(self) -> Status:
        """Return the peer's phase, weights and counters."""

    def record_metric(
        self, name: str, value: SupportsFloat, example_count: SupportsFloat = 1, *, metric_id: str | None = None
    ) -> None:
        """Add `value`, a mean over `example_count` examples, to the fleet's mean of `name`. It is not saved.

        A retry with the same `name` and `metric_id` is ignored.
        """

    def get_fleet_metrics(self, window_count: int = MAX_WINDOW_COUNT) -> FleetMetrics:
        """Return the fleet's metrics for the last `window_count` finished windows."""

    def get_ledger_report(self) -> "JoinReport":
        """Return the peer's part of an audit."""

    def get_settings(self) -> "SignedSettings":
        """Return the newest settings that the peer has, with the application's own values."""

    def install_revocation_list(self, data: bytes) -> None:
        """Enforce and spread the content of the authority's `revocations.crl`. An older list has no effect."""

    def install_settings(self, data: bytes) -> int:
        """Apply and spread the result of `sign_settings`, unless it is older. Return the peer's settings version."""

    def install_generation(self, data: bytes, *, allow_schema_change: bool = False) -> int:
        """Switch to the result of `sign_generation` and spread it, unless it is older. Return the newest generation.

        It returns once the switch is on disk. The peer must then keep running until another peer has switched.
        """

    def suspend(self, timeout_s: float = DEFAULT_SUSPEND_TIMEOUT_S) -> None:
        """Stop once the peer's updates count on another disk. Opening the data directory again resumes.

        On `PeerTimeoutError` the peer keeps running and its disk is intact.
        """

    def leave(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Suspend, move the updates that are not final to another peer, and stop permanently. The contribution stays.

        On `PeerTimeoutError` the peer keeps running and its disk is intact.
        """

    def close(self) -> None:
        """Release this object's resources, with no handover. Calling it again has no effect."""
