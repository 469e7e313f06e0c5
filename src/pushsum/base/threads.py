"""Thread pools for the tools that drive many peers or disks."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")
_DEFAULT_THREAD_COUNT = 64


def count_usable_cores() -> int:
    """Return the number of cores in this process's affinity mask, which `os.cpu_count` ignores."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def map_in_threads(
    function: Callable[[Any], T], items: Iterable[Any], thread_count: int = _DEFAULT_THREAD_COUNT
) -> list[T]:
    """Return `function(item)` for each item, computed concurrently. The first exception cancels the rest."""
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))
