"""Carries a budget across restarts, in one small file of the data directory.

The file is apart from the log, since it is written while nothing else is, and must be read before the log's recovery
writes anything. It is overwritten in place within one sector, and has a checksum. journal/budget.md has the options.
"""

import logging
import math
import os
import struct
import time
import zlib
from collections.abc import Callable
from pathlib import Path

from pushsum.base.private_files import sync_path
from pushsum.errors import StorageError
from pushsum.peer.run_budget import Budget, BudgetSchedule, BudgetUsage
from pushsum.peer.system_clock import read_clock
from pushsum.settings import SwarmSettings
from pushsum.storage.files import LocalFile
from pushsum.storage.store import Store
from pushsum.tensors.schema import TensorSchema

BUDGET_FILE_NAME = "peer.budget"
# The file counts this fraction of a limit as spent in advance. It bounds the writes, and the cost of a kill.
_ADVANCE_FRACTION = 0.005
# The two limits, with 0 for none, the wall time of the write, and a `BudgetUsage`.
_RECORD = struct.Struct("<5d3Q?")

_logger = logging.getLogger(__name__)


class BudgetTracker:
    """Resumes or starts `budget` in the locked `data_directory`, and limits `store` to what remains of it."""

    # Set by `start_schedule`.
    schedule: BudgetSchedule
    _schema: TensorSchema
    _settings: SwarmSettings

    def __init__(self, budget: Budget, data_directory: Path, store: Store) -> None:
        self._budget = budget
        self._limits = budget.network_bytes or 0.0, budget.disk_bytes or 0.0
        self._store = store
        self._path = data_directory / BUDGET_FILE_NAME
        self._read_sent_bytes: Callable[[], int] = lambda: 0
        try:
            if not self._path.exists():
                self._path.touch(mode=0o600)
                sync_path(data_directory)
            data = self._path.read_bytes()
            self._file = LocalFile(os.open(self._path, os.O_WRONLY), os.close)
        except OSError as error:
            raise StorageError(f"cannot open {self._path}: {error.strerror}") from error
        usage = self._resume_usage(data)
        self._is_new = usage is None
        # The record of the budget that this one replaces, if any.
        self._replaced_data = data if self._is_new else b""
        self._is_opening_refused = False
        # `BudgetSchedule.is_exhausted`. Set it before `start_schedule`.
        self.is_exhausted = False
        self._resumed = self._saved = usage or BudgetUsage(budget.duration_s)
        self._start_time = read_clock() - self._resumed.elapsed_s
        if budget.disk_bytes is not None:
            store.max_bytes_written = max(0.0, budget.disk_bytes - self._resumed.written_bytes)

    @property
    def max_bytes_sent(self) -> float:
        """The limit for this run's counter `bytes_sent`."""
        return (self._budget.network_bytes or math.inf) - self._resumed.sent_bytes

    def start_schedule(self, schema: TensorSchema, settings: SwarmSettings, read_sent_bytes: Callable[[], int]) -> None:
        """Create `schedule`. `read_sent_bytes` returns this run's counter."""
        self._read_sent_bytes = read_sent_bytes
        if self._is_new:
            self._saved = self._saved._replace(opening_written_bytes=self._count_written_bytes())
        self._create_schedule(schema, settings, can_rebase=False)

    def update_schedule(self, schema: TensorSchema, settings: SwarmSettings, *, can_rebase: bool) -> None:
        """Size the bursts and the reserve for the arguments, if any has changed."""
        if schema is not self._schema or settings is not self._settings or can_rebase != self._can_rebase:
            self._create_schedule(schema, settings, can_rebase=can_rebase)

    def record_refused_opening(self) -> None:
        """Make `close` restore the budget that this one would have replaced."""
        self._is_opening_refused = True

    def _create_schedule(self, schema: TensorSchema, settings: SwarmSettings, *, can_rebase: bool) -> None:
        self._schema, self._settings, self._can_rebase = schema, settings, can_rebase
        now = self._start_time + self._saved.elapsed_s
        self.schedule = BudgetSchedule(
            self._budget,
            schema,
            settings,
            self._count_sent_bytes,
            self._count_written_bytes,
            now,
            self._saved,
            can_rebase,
        )
        self.schedule.is_exhausted = self.is_exhausted
        self._store.snapshot_limit_bytes = self.schedule.releasable_disk_bytes - self._resumed.written_bytes

    def save_usage(self, outgoing_bytes: int) -> None:
        """Ensure that the file counts what has been spent, and `outgoing_bytes` that are about to be sent."""
        (network_limit, disk_limit), saved = self._limits, self._saved
        sent_bytes = int(min(self._count_sent_bytes() + outgoing_bytes, network_limit))
        written_bytes = int(min(self._count_written_bytes(), disk_limit))
        is_throttled = self.schedule.is_throttled
        if sent_bytes > saved.sent_bytes or written_bytes > saved.written_bytes or is_throttled != saved.is_throttled:
            self._write_usage(
                int(min(sent_bytes + _ADVANCE_FRACTION * network_limit, network_limit)),
                int(min(written_bytes + _ADVANCE_FRACTION * disk_limit, disk_limit)),
                is_throttled,
            )

    def close(self) -> None:
        """Save the exact usage. Nothing may be sent afterwards."""
        try:
            if self._is_opening_refused and self._replaced_data:
                self._write_data(self._replaced_data)
            else:
                self._write_usage(self._count_sent_bytes(), self._count_written_bytes(), self._saved.is_throttled)
        finally:
            self._file.close()

    def _count_sent_bytes(self) -> int:
        return self._resumed.sent_bytes + self._read_sent_bytes()

    def _count_written_bytes(self) -> int:
        return self._resumed.written_bytes + self._store.counters["disk_bytes_written"]

    def _resume_usage(self, data: bytes) -> BudgetUsage | None:
        """Return the usage in the file's `data`, unless that is of other limits or its duration has passed."""
        record = data[: _RECORD.size]
        if len(record) < _RECORD.size or not data.startswith(_append_checksum(record)):
            if data:
                _logger.warning("%s is damaged, so a new budget starts", self._path)
            return None
        network_limit, disk_limit, wall_time, *fields = _RECORD.unpack(record)
        usage, duration_s = BudgetUsage(*fields), self._budget.duration_s
        # Only the wall clock spans a reboot. If it was set back, the downtime counts as zero.
        elapsed_s = usage.elapsed_s + max(0.0, time.time() - wall_time)
        if (network_limit, disk_limit) != self._limits or elapsed_s >= usage.duration_s:
            return None
        # Repeating `duration_s` does not move the end, and neither does passing the time that remains.
        duration_s = min(elapsed_s + duration_s, max(usage.duration_s, duration_s))
        return usage._replace(duration_s=duration_s, elapsed_s=elapsed_s)

    def _write_usage(self, sent_bytes: int, written_bytes: int, is_throttled: bool) -> None:
        elapsed_s = read_clock() - self._start_time
        self._saved = self._saved._replace(
            elapsed_s=elapsed_s, sent_bytes=sent_bytes, written_bytes=written_bytes, is_throttled=is_throttled
        )
        self._write_data(_append_checksum(_RECORD.pack(*self._limits, time.time(), *self._saved)))

    def _write_data(self, data: bytes) -> None:
        try:
            self._file.write(0, [data])
            self._file.sync()
        except OSError as error:
            raise StorageError(f"cannot write {self._path}: {error.strerror}") from error


def _append_checksum(record: bytes) -> bytes:
    return record + zlib.crc32(record).to_bytes(4, "little")
