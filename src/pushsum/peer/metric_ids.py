"""Keeps the ids of recorded metrics across a clean stop, which hands their values to other peers."""

import contextlib
from pathlib import Path

from pushsum.base.private_files import read_small_file, write_private_file
from pushsum.errors import InvalidInputError
from pushsum.fleet.metrics_recorder import MAX_ENCODED_IDS_SIZE_BYTES, MetricRecorder
from pushsum.storage.store import Store

_FILE_NAME = "peer.metric-ids"


def load_metric_ids(recorder: MetricRecorder, data_directory: Path) -> None:
    # The file is usually missing.
    with contextlib.suppress(InvalidInputError):
        recorder.restore_ids(read_small_file(data_directory / _FILE_NAME, MAX_ENCODED_IDS_SIZE_BYTES))


def save_metric_ids(recorder: MetricRecorder, store: Store, data_directory: Path) -> None:
    """A full disk or a spent budget skips the write, since metrics must not make a stop fail."""
    if (data := recorder.encode_ids()) and store.can_save_blob(len(data)):
        store.counters["disk_bytes_written"] += len(data)
        with contextlib.suppress(InvalidInputError):
            write_private_file(data_directory / _FILE_NAME, [data], overwrite=True)
