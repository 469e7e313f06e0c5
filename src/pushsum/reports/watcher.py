"""Reads a swarm without joining it, and scores its model. No failure of one step prevents the others."""

import contextlib
import math
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.parser import text_string_to_metric_families

from pushsum.base.arrays import Tensors
from pushsum.errors import InvalidInputError, PushsumError
from pushsum.metrics.recorder import convert_scalar
from pushsum.peer.metrics import format_fleet_metrics
from pushsum.peer.remote import fetch_devices, fetch_estimate, fetch_fleet_metrics
from pushsum.reports.watch_directory import Sample, WatchDirectory
from pushsum.reports.watch_page import write_watch_page

_MAX_ERROR_LENGTH = 400


class Watcher:
    """It is also a Prometheus collector, whose `collect` may run in another thread."""

    def __init__(
        self,
        directory: WatchDirectory,
        evaluate: Callable[[Tensors], object],
        credentials_path: Path,
        seeds: Sequence[str],
        timeout_s: float,
    ) -> None:
        self._directory, self._evaluate = directory, evaluate
        self._credentials_path, self._seeds, self._timeout_s = credentials_path, seeds, timeout_s
        # By join id, from the last list of devices.
        self._label_stops: dict[str, tuple[int, int]] | None = None
        self._families = self._build_gauges(Sample(0.0))

    def collect(self) -> list[Metric]:
        return self._families

    def take_sample(self) -> Sample:
        """Read and score the swarm once, and update all files and gauges. Failures are in the result's `errors`."""
        sample, fleet_text = Sample(time.time()), ""
        with _record_errors(sample, "checkpoint"):
            self._score_model(sample)
        with _record_errors(sample, "fleet metrics"):
            metrics = fetch_fleet_metrics(
                credentials=self._credentials_path, seeds=self._seeds, timeout_s=self._timeout_s
            )
            self._directory.add_windows(metrics, time.time())
            fleet_text = format_fleet_metrics(metrics)
        with _record_errors(sample, "devices"):
            self._count_devices(sample)
        self._directory.samples.append(sample)
        with _record_errors(sample, "history"):
            self._directory.save_history()
        # The plotting library raises its own errors for extreme values.
        with _record_errors(sample, "report", (Exception,)):
            write_watch_page(self._directory)
        self._families = [*self._build_gauges(sample), *text_string_to_metric_families(fleet_text)]
        return sample

    def _score_model(self, sample: Sample) -> None:
        started_at = time.monotonic()
        estimate = fetch_estimate(credentials=self._credentials_path, seeds=self._seeds, timeout_s=self._timeout_s)
        sample.download_s = time.monotonic() - started_at
        sample.generation, sample.round_index = estimate.generation, estimate.round_index
        # Standard output holds only results.
        with _record_errors(sample, "evaluation", (Exception, SystemExit)), contextlib.redirect_stdout(sys.stderr):
            # The function may change its argument, which must not reach the checkpoint.
            result = self._evaluate({name: values.copy() for name, values in estimate.tensors.items()})
            if (loss := convert_scalar(result)) is None or isinstance(result, bool) or not math.isfinite(loss):
                raise InvalidInputError(f"the function must return one finite number, got {result!r:.100}")
            sample.loss = loss
        self._directory.save_checkpoints(estimate, sample)

    def _count_devices(self, sample: Sample) -> None:
        previous, self._label_stops = self._label_stops, None
        devices = fetch_devices(credentials=self._credentials_path, seeds=self._seeds, timeout_s=self._timeout_s)
        self._label_stops = {each.join_id: (each.label_stop, each.min_label_stop) for each in devices}
        sample.member_count = sum(not (each.has_left or each.is_revoked) for each in devices)
        if previous is not None:
            # The labels of a join end at 1.
            sample.training_count = sum(
                any(new > max(1, old) for new, old in zip(stops, previous.get(join_id, (0, 0)), strict=True))
                for join_id, stops in self._label_stops.items()
            )

    def _build_gauges(self, sample: Sample) -> list[Metric]:
        """A gauge without a value is absent, so that an old value is never taken for a new one."""
        best, samples = self._directory.best, self._directory.samples
        scored_at = next((each.time_s for each in reversed(samples) if each.loss is not None), None)
        gauges = (
            ("loss", "The held-out loss of the latest sample.", sample.loss),
            ("best_loss", "The held-out loss of the best checkpoint.", best.loss if best else None),
            ("loss_timestamp_seconds", "Unix time of the last sample that has a loss.", scored_at),
            ("generation", "The generation of the latest sample.", sample.generation),
            ("download_seconds", "The wait for a current model, and its download.", sample.download_s),
            ("members", "Devices that have joined, and have not left or been revoked.", sample.member_count),
            ("training_peers", "Devices with a publish between the last two samples.", sample.training_count),
            ("errors", "Failed steps of the latest sample.", len(sample.errors)),
        )
        return [
            GaugeMetricFamily(f"pushsum_watch_{name}", description, value)
            for name, description, value in gauges
            if value is not None
        ]


@contextlib.contextmanager
def _record_errors(
    sample: Sample, step_name: str, error_types: tuple[type[BaseException], ...] = (PushsumError, OSError)
) -> Iterator[None]:
    try:
        yield
    except error_types as error:
        sample.errors.append(f"{step_name}: {type(error).__name__}: {error}"[:_MAX_ERROR_LENGTH])
