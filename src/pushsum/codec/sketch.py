"""Count sketches, from which two peers estimate the distance between their tensors.

Every value is multiplied by a pseudorandom sign and added to one bucket of its segment, so the sum of squares of the
buckets is an unbiased estimate of the segment's. Consecutive values go to different buckets: a few changed rows
are measured as accurately as a dense change. The relative error of the RMS is about `1 / sqrt(2 * bucket_count)`.
"""

import math
from functools import cache, lru_cache
from itertools import pairwise

import numpy as np
import xxhash

from pushsum.base.arrays import Array, Bounds, Float32Array, Float64Array
from pushsum.codec.random_bits import generate_random_words
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import FLOAT32_MAX

_MIN_BUCKET_COUNT = 16
_MAX_BUCKET_COUNT = 512
_TOTAL_BUCKET_COUNT = 2048
_CHUNK_SIZE = 1 << 15
_SIGN_OFFSET_COUNT = 1 << 12


def compute_sketch(values: Array, bounds: Bounds, seed: int) -> Float32Array:
    """Return the sketch of `values`. For one `seed` it is linear, so sketches can be subtracted and averaged."""
    return compute_precise_sketch(values, bounds, seed).astype(np.float32)


def compute_precise_sketch(values: Array, bounds: Bounds, seed: int) -> Float64Array:
    """Return `compute_sketch` before its rounding to float32, which hides differences between large integers."""
    bucket_counts, bucket_starts, _ = _plan_buckets(bounds)
    sketch = np.zeros(sum(bucket_counts))
    for (start, end), bucket_count, first in zip(pairwise(bounds), bucket_counts, bucket_starts.tolist(), strict=True):
        buckets = sketch[first : first + bucket_count]
        if end - start == bucket_count:
            buckets[:] = values[start:end]
            continue
        while start < end:
            offset, skipped_count = divmod(xxhash.xxh3_64_intdigest(b"%d:%d" % (seed, start)), 1 << 32)
            offset %= _SIGN_OFFSET_COUNT
            # A varying width keeps the buckets from following the columns of a matrix or of the sign table.
            column_count = min(bucket_count - skipped_count % (bucket_count // 16 + 1), end - start)
            size = min(_CHUNK_SIZE, end - start) // column_count * column_count
            signs = _generate_signs()[offset : offset + size].reshape(-1, column_count)
            buckets[:column_count] += np.einsum("ij,ij->j", values[start : start + size].reshape(signs.shape), signs)
            start += size
    # fmin and fmax also replace the NaN of a float64 overflow.
    clipped: Float64Array = np.fmax(np.fmin(sketch, FLOAT32_MAX), -FLOAT32_MAX)
    return clipped


def check_sketch(sketch: Array, bounds: Bounds) -> None:
    """Raise ProtocolError unless `sketch` is finite and has the length for `bounds`."""
    bucket_count = sum(count_buckets(bounds))
    if sketch.shape != (bucket_count,):
        raise ProtocolError(f"expected a sketch of {bucket_count} buckets, got shape {sketch.shape}")
    if not np.isfinite(sketch).all():
        raise ProtocolError("the sketch has non-finite entries")


def estimate_rms(sketch: Array, bounds: Bounds) -> Float64Array:
    """Return the RMS of each segment of the vector behind `sketch`, which may be a difference of sketches."""
    check_sketch(sketch, bounds)
    _, bucket_starts, sizes = _plan_buckets(bounds)
    magnitudes = np.minimum(np.abs(sketch, dtype=np.float64), 1e150)
    rms: Float64Array = np.sqrt(np.add.reduceat(magnitudes * magnitudes, bucket_starts) / sizes)
    return rms


def estimate_distances(values: Array, bounds: Bounds, seed: int, other: Array, precise: Array | None) -> Float64Array:
    """Return each segment's RMS distance from the vector with the sketch `other`, or raise ProtocolError.

    `precise` is that vector's `compute_precise_sketch`, if it is known.
    """
    other = other if precise is None else precise
    check_sketch(other, bounds)
    own = compute_precise_sketch(values, bounds, seed).astype(np.float32 if precise is None else np.float64)
    return estimate_rms(own.astype(np.float64) - other, bounds)


def count_buckets(bounds: Bounds) -> list[int]:
    """Return the number of buckets of each segment."""
    return _plan_buckets(bounds)[0]


@lru_cache(maxsize=128)
def _plan_buckets(bounds: Bounds) -> tuple[list[int], Array, Array]:
    """Return each segment's bucket count, first bucket and size. Larger segments gain more from an accurate RMS."""
    sizes = [end - start for start, end in pairwise(bounds)]
    counts = [min(size, _MAX_BUCKET_COUNT, max(_MIN_BUCKET_COUNT, math.isqrt(size) // 2)) for size in sizes]
    total = sum(counts)
    if total > _TOTAL_BUCKET_COUNT:
        spare_count = max(0, _TOTAL_BUCKET_COUNT - 2 * len(counts))
        counts = [min(count, 2 + count * spare_count // total) for count in counts]
    return counts, np.cumsum([0, *counts])[:-1], np.array(sizes)


@cache
def _generate_signs() -> Array:
    return (generate_random_words("sketch", _CHUNK_SIZE + _SIGN_OFFSET_COUNT) & 1) * 2.0 - 1.0
