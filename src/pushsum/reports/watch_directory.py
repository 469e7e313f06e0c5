"""The output directory of `pushsum watch`: its checkpoints and its history. Every file is replaced atomically.

The best loss is in the metadata of the best checkpoint, so no crash can separate the two.
"""

import json
import math
from collections import deque
from dataclasses import asdict, dataclass, field
from pathlib import Path

from pushsum.base.private_files import remove_abandoned_writes, write_private_file
from pushsum.errors import InvalidInputError
from pushsum.metrics.results import FleetMetrics
from pushsum.peer.api_formats import build_estimate_metadata
from pushsum.results import Estimate
from pushsum.tensors.safetensors_io import read_metadata, write_safetensors

MAX_HISTORY_LENGTH = 10_000


@dataclass(slots=True)
class Sample:
    """The outcome of one interval. A field is None if its read or its evaluation has failed."""

    time_s: float
    generation: int | None = None
    round_index: int | None = None
    download_s: float | None = None
    loss: float | None = None
    is_best: bool = False
    member_count: int | None = None
    # The devices with an update or step that has been published since the previous sample. None in a run's first.
    training_count: int | None = None
    errors: list[str] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class WindowSample:
    """The plotted part of a `MetricsWindow`, at the Unix time of its end."""

    time_s: float
    end_round_index: int
    peer_count: int
    current_count: float
    bytes_sent_per_round: float
    means: dict[str, float]
    publish_latency_s: float | None = None
    published_step_count: int = 0
    refused_step_count: int = 0
    exposed_step_count: int = 0


@dataclass(frozen=True, slots=True)
class BestCheckpoint:
    loss: float
    generation: int
    time_s: float


class WatchDirectory:
    def __init__(self, path: Path, swarm_id: str, function_name: str) -> None:
        """Resume from `path`. Raise InvalidInputError if its losses are of another swarm or evaluation function."""
        self.best_path, self.latest_path = path / "best.safetensors", path / "latest.safetensors"
        self.report_path, self._history_path = path / "report.html", path / "history.json"
        self.source = {"swarm_id": swarm_id, "evaluate": function_name}
        self.samples = deque[Sample](maxlen=MAX_HISTORY_LENGTH)
        self._windows: dict[int, WindowSample] = {}
        self.best = self._read_best() if self.best_path.exists() else None
        if self.latest_path.exists():
            self._check_source(self.latest_path, read_metadata(self.latest_path))
        if self._history_path.exists():
            self._load_history()

    def list_windows(self) -> list[WindowSample]:
        return sorted(self._windows.values(), key=lambda each: each.time_s)

    def save_checkpoints(self, estimate: Estimate, sample: Sample) -> None:
        """Save `estimate` as the best checkpoint if `sample.loss` is the lowest so far, and as the latest one."""
        # transformers 4 and accelerate refuse a file that has metadata but no format.
        metadata = {"format": "pt", "loss": json.dumps(sample.loss), "time_s": json.dumps(sample.time_s)}
        metadata |= self.source | build_estimate_metadata(estimate)
        if sample.loss is not None and (self.best is None or sample.loss < self.best.loss):
            if self.best is not None and self.best.generation != estimate.generation:
                # The new generation may have another schema, so the earlier best stays available for a rollback.
                path = self.best_path.with_stem(f"best-generation-{self.best.generation}")
                write_private_file(path, [self.best_path.read_bytes()], overwrite=True)
            write_safetensors(self.best_path, estimate.tensors, metadata)
            self.best, sample.is_best = BestCheckpoint(sample.loss, estimate.generation, sample.time_s), True
        write_safetensors(self.latest_path, estimate.tensors, metadata)

    def add_windows(self, metrics: FleetMetrics, read_time_s: float) -> None:
        for window in metrics.windows:
            self._windows[window.end_round_index] = WindowSample(
                read_time_s - metrics.get_age_s(window),
                window.end_round_index,
                window.peer_count,
                window.peer_count * window.current_fraction,
                window.bytes_sent_per_round,
                {name: value.mean for name, value in window.metrics.items()},
                window.publish_latency_s,
                window.published_step_count,
                window.refused_step_count,
                window.exposed_step_count,
            )
        self._windows = {each.end_round_index: each for each in self.list_windows()[-MAX_HISTORY_LENGTH:]}

    def save_history(self) -> None:
        lists = {"samples": list(map(asdict, self.samples)), "windows": list(map(asdict, self.list_windows()))}
        remove_abandoned_writes(self._history_path)
        write_private_file(self._history_path, [json.dumps(self.source | lists).encode()], overwrite=True)

    def _read_best(self) -> BestCheckpoint:
        self._check_source(self.best_path, metadata := read_metadata(self.best_path))
        try:
            best = BestCheckpoint(float(metadata["loss"]), int(metadata["generation"]), float(metadata["time_s"]))
        except (KeyError, ValueError) as error:
            raise InvalidInputError(f"{self.best_path} has no valid loss, generation and time_s: {error!r}") from error
        if not math.isfinite(best.loss):
            raise InvalidInputError(f"the loss in {self.best_path} must be finite, got {best.loss}")
        return best

    def _load_history(self) -> None:
        try:
            history = json.loads(self._history_path.read_bytes())
            self.samples.extend(Sample(**each) for each in history["samples"])
            self._windows = {each["end_round_index"]: WindowSample(**each) for each in history["windows"]}
        except (OSError, ValueError, LookupError, TypeError) as error:
            message = f"cannot read {self._history_path}: {error!r}; delete it to keep only the checkpoints"
            raise InvalidInputError(message) from error
        self._check_source(self._history_path, history)

    def _check_source(self, path: Path, metadata: dict[str, str]) -> None:
        # Until there is a loss to compare with, a wrong --evaluate can be corrected.
        has_loss = path == self.best_path or any(each.loss is not None for each in self.samples)
        for key in self.source if has_loss else ["swarm_id"]:
            if metadata.get(key) != self.source[key]:
                raise InvalidInputError(
                    f"{path} has the {key} {metadata.get(key)!r}, not {self.source[key]!r}; "
                    "pass another --output-directory"
                )
