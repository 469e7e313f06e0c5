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
from collections.abc import Mapping
from pathlib import Path

from pushsum.base.private_files import sync_path
from pushsum.core.node import ShareNode
from pushsum.core.state import ShareRecord, ShareState
from pushsum.errors import StorageError
from pushsum.peer.run_budget import Budget, BudgetSchedule, BudgetUsage, UpdateMeter
from pushsum.peer.system_clock import read_clock
from pushsum.settings import SwarmSettings
from pushsum.storage.files import LocalFile
from pushsum.storage.store import Store
from pushsum.tensors.schema import TensorSchema

BUDGET_FILE_NAME = "peer.budget"
# The file counts this fraction of a limit as spent in advance. It bounds the writes, and the cost of a kill.
_ADVANCE_FRACTION = 0.005
# `network_bytes` and `disk_bytes`, the wall time of the write, a `BudgetUsage` and `download_bytes`. 0 is no limit.
_RECORD = struct.Struct("<5d3Q?3Qd")
# Up to release 0.4 it ended after `is_throttled`.
_FORMER_RECORD_SIZE = struct.calcsize("<5d3Q?")

_logger = logging.getLogger(__name__)


class BudgetTracker:
    """Resumes or starts `budget` in the locked `data_directory`, and limits `store` to what remains of it."""

    # Set by `start_schedule`.
    schedule: BudgetSchedule
    _schema: TensorSchema
    _settings: SwarmSettings

    def __init__(self, budget: Budget, data_directory: Path, store: Store[ShareState, ShareRecord]) -> None:
        self._budget = budget
        self._limits = budget.network_bytes or 0.0, budget.disk_bytes or 0.0, budget.download_bytes or 0.0
        self._store = store
        self._path = data_directory / BUDGET_FILE_NAME
        self._network_counters: Mapping[str, int] = {"bytes_sent": 0, "bytes_received": 0}
        try:
            if not self._path.exists():
                self._path.touch(mode=0o600)
                sync_path(data_directory)
            data = self._path.read_bytes()
            self._file = LocalFile(os.open(self._path, os.O_WRONLY), os.close)
        except OSError as error:
            raise StorageError(f"cannot open {self._path}: {error.strerror}") from error
        self._resumed, self._is_new = self._resume_usage(data)
        # The record of the budget that this one replaces, if any.
        self._replaced_data = data if self._is_new else b""
        self._is_opening_refused = False
        # `BudgetSchedule.is_exhausted`. Set it before `start_schedule`.
        self.is_exhausted = False
        self._saved, self._meter = self._resumed, UpdateMeter(self._resumed)
        # That of the run's first batch.
        self._initial_update_count: int | None = None
        self._has_remainder = self._has_unsent_rows = False
        self._start_time = read_clock() - self._resumed.elapsed_s
        if budget.disk_bytes is not None:
            store.max_bytes_written = max(0.0, budget.disk_bytes - self._resumed.written_bytes)

    @property
    def max_bytes_sent(self) -> float:
        """The limit for this run's counter `bytes_sent`."""
        return (self._budget.network_bytes or math.inf) - self._resumed.sent_bytes

    @property
    def max_bytes_received(self) -> float:
        return (self._budget.download_bytes or math.inf) - self._resumed.received_bytes

    def start_schedule(self, schema: TensorSchema, settings: SwarmSettings, counters: Mapping[str, int]) -> None:
        """Create `schedule`. `counters` are those of this run's transport, which keeps them up to date."""
        self._network_counters = counters
        if self._is_new:
            self._saved = self._saved._replace(opening_written_bytes=self._count_written_bytes())
        self._create_schedule(schema, settings, is_throttled=self._saved.is_throttled)

    def update_schedule(self, schema: TensorSchema, settings: SwarmSettings) -> None:
        """Size the bursts and the reserve for the arguments, if any has changed."""
        if schema is not self._schema or settings is not self._settings:
            self._create_schedule(schema, settings, is_throttled=self.schedule.is_throttled)

    def measure_updates(self, node: ShareNode) -> None:
        """Size the bursts and the reserve for what the peer's recent updates have cost. Call it after each batch."""
        count = node.state.receipts.count
        if self._initial_update_count is None:
            self._initial_update_count = count
        is_updating = count > self._initial_update_count and node.is_current
        published_index = node.engine.find_published_index(count) if is_updating else None
        self._meter.record_counters(published_index, self._count_sent_bytes(), self._count_received_bytes())
        sent_bytes, received_bytes = self._meter.cost_bytes
        usage = self._saved._replace(update_sent_bytes=sent_bytes, update_received_bytes=received_bytes)
        has_remainder = any(len(log.stored_mass) for log in node.state.replica.logs)
        has_unsent_rows = any(len(log.remainder) for log in node.state.replica.step_logs)
        if (usage, has_remainder, has_unsent_rows) != (self._saved, self._has_remainder, self._has_unsent_rows):
            self._saved, self._has_remainder, self._has_unsent_rows = usage, has_remainder, has_unsent_rows
            self._create_schedule(self._schema, self._settings, is_throttled=self.schedule.is_throttled)

    def record_refused_opening(self) -> None:
        """Make `close` restore the budget that this one would have replaced."""
        self._is_opening_refused = True

    def _create_schedule(self, schema: TensorSchema, settings: SwarmSettings, *, is_throttled: bool) -> None:
        self._schema, self._settings = schema, settings
        now = self._start_time + self._saved.elapsed_s
        self.schedule = BudgetSchedule(
            self._budget,
            schema,
            settings,
            self._count_sent_bytes,
            self._count_written_bytes,
            now,
            self._saved._replace(is_throttled=is_throttled),
            self._count_received_bytes,
            self._has_remainder,
            self._has_unsent_rows,
        )
        self.schedule.is_exhausted = self.is_exhausted
        self._store.snapshot_limit_bytes = self.schedule.releasable_disk_bytes - self._resumed.written_bytes

    def save_usage(self, outgoing_bytes: int) -> None:
        """Ensure that the file counts what has been spent, and `outgoing_bytes` that are about to be sent."""
        saved, is_throttled = self._saved, self.schedule.is_throttled
        spent = self._count_sent_bytes() + outgoing_bytes, self._count_written_bytes(), self._count_received_bytes()
        counted = saved.sent_bytes, saved.written_bytes, saved.received_bytes
        rows = list(zip(spent, counted, self._limits, strict=True))
        if is_throttled != saved.is_throttled or any(int(min(total, limit)) > old for total, old, limit in rows):
            advanced = [int(min(total + _ADVANCE_FRACTION * limit, limit)) for total, _, limit in rows]
            self._write_usage(*advanced, is_throttled=is_throttled)

    def close(self) -> None:
        """Save the exact usage. Nothing may be sent afterwards."""
        try:
            if self._is_opening_refused and self._replaced_data:
                self._write_data(self._replaced_data)
            else:
                spent = self._count_sent_bytes(), self._count_written_bytes(), self._count_received_bytes()
                self._write_usage(*spent, is_throttled=self._saved.is_throttled)
        finally:
            self._file.close()

    def _count_sent_bytes(self) -> int:
        return self._resumed.sent_bytes + self._network_counters["bytes_sent"]

    def _count_received_bytes(self) -> int:
        return self._resumed.received_bytes + self._network_counters["bytes_received"]

    def _count_written_bytes(self) -> int:
        return self._resumed.written_bytes + self._store.counters["disk_bytes_written"]

    def _resume_usage(self, data: bytes) -> tuple[BudgetUsage, bool]:
        """Return the usage, and whether it is new because the file's `data` is of other limits or an ended budget."""
        duration_s, sizes = self._budget.duration_s, (_RECORD.size, _FORMER_RECORD_SIZE)
        if (size := next((each for each in sizes if data.startswith(_append_checksum(data[:each]))), None)) is None:
            if data:
                _logger.warning("%s is damaged, so a new budget starts", self._path)
            return BudgetUsage(duration_s), True
        record = data[:size].ljust(_RECORD.size, b"\0")
        network_limit, disk_limit, wall_time, *fields, download_limit = _RECORD.unpack(record)
        usage = BudgetUsage(*fields)
        # Only the wall clock spans a reboot. If it was set back, the downtime counts as zero.
        elapsed_s = usage.elapsed_s + max(0.0, time.time() - wall_time)
        if (network_limit, disk_limit, download_limit) != self._limits or elapsed_s >= usage.duration_s:
            sent_bytes, received_bytes = usage.update_sent_bytes, usage.update_received_bytes
            return BudgetUsage(duration_s, update_sent_bytes=sent_bytes, update_received_bytes=received_bytes), True
        # Repeating `duration_s` does not move the end, and neither does passing the time that remains.
        duration_s = min(elapsed_s + duration_s, max(usage.duration_s, duration_s))
        return usage._replace(duration_s=duration_s, elapsed_s=elapsed_s), False

    def _write_usage(self, sent_bytes: int, written_bytes: int, received_bytes: int, *, is_throttled: bool) -> None:
        elapsed_s = read_clock() - self._start_time
        self._saved = self._saved._replace(
            elapsed_s=elapsed_s,
            sent_bytes=sent_bytes,
            written_bytes=written_bytes,
            received_bytes=received_bytes,
            is_throttled=is_throttled,
        )
        self._write_data(_append_checksum(_RECORD.pack(*self._limits[:2], time.time(), *self._saved, self._limits[2])))

    def _write_data(self, data: bytes) -> None:
        try:
            self._file.write(0, [data])
            self._file.sync()
        except OSError as error:
            raise StorageError(f"cannot write {self._path}: {error.strerror}") from error


def _append_checksum(record: bytes) -> bytes:
    return record + zlib.crc32(record).to_bytes(4, "little")
