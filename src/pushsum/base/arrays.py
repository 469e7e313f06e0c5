"""Array type aliases shared by all packages, and the allocation of model-sized temporaries."""

import contextlib
import ctypes
import mmap
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

Array = NDArray[Any]
Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
Tensors = dict[str, Array]
Buffer = bytes | bytearray | memoryview

# Offsets of consecutive tensors in a flat vector: (0, end of the first, ..., vector length).
Bounds = tuple[int, ...]

_MIN_MAPPED_SIZE_BYTES = 4 * 2**20


def allocate_array(count: int, dtype: DTypeLike) -> Array:
    """Return an uninitialized flat array. A large one returns its memory to the system as soon as it is freed.

    glibc would keep up to twice the size of such an array for each thread that has freed one.
    """
    size_bytes = count * np.dtype(dtype).itemsize
    if size_bytes < _MIN_MAPPED_SIZE_BYTES:
        return np.empty(count, dtype)
    _trim_heap()
    try:
        memory = mmap.mmap(-1, size_bytes, access=mmap.ACCESS_COPY)
    except OSError as error:
        raise MemoryError(f"cannot allocate {size_bytes} bytes") from error
    # Huge pages avoid most page faults, where the system has them.
    with contextlib.suppress(AttributeError, OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, dtype)


def _trim_heap() -> None:
    """Return the allocator's free pages, which a mapping cannot reuse. Only glibc needs and has this call."""
    with contextlib.suppress(AttributeError, OSError):
        load_libc().malloc_trim(ctypes.c_size_t(0))


@cache
def load_libc() -> ctypes.CDLL:
    return ctypes.CDLL(None)
