"""The machine that a run used: its description and its limit on synced writes."""

import contextlib
import os
import platform
import re
import time
from pathlib import Path

import numpy as np
import psutil

from pushsum.base.threads import count_usable_cores, map_in_threads
from pushsum.storage.files import LocalDirectory

_SYNC_WRITER_COUNT = 64
_SYNC_DURATION_S = 3.0


def describe_machine() -> dict[str, str | int]:
    model_name = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return {
        "cpu": model_name[1] if model_name else platform.machine(),
        "core_count": count_usable_cores(),
        "memory_bytes": psutil.virtual_memory().total,
        "system": platform.platform(),
        "python": platform.python_version(),
        "numpy": np.__version__,
    }


def measure_sync_limit(directory: Path, append_size_bytes: int) -> float:
    """Return the synced appends a second that concurrent writers reach, each on its own file in `directory`."""
    data = os.urandom(append_size_bytes)
    start_time = time.monotonic()

    def count_appends(writer_index: int) -> int:
        append_count = 0
        with contextlib.closing(LocalDirectory(directory).open_file(f"sync-{writer_index}", "create")) as file:
            while time.monotonic() - start_time < _SYNC_DURATION_S:
                file.write(append_count * len(data), [data])
                file.sync()
                append_count += 1
        return append_count

    return sum(map_in_threads(count_appends, range(_SYNC_WRITER_COUNT))) / (time.monotonic() - start_time)
