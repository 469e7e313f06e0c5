"""Gives a small model the stripes and chunks of a large one, by overriding constants while a simulated peer runs."""

import contextlib
from collections.abc import Iterator

from pushsum.accounts import layout
from pushsum.rpc import payloads
from pushsum.wire.messages import calls

_CHUNK_TO_INLINE_RATIO = calls.CHUNK_SIZE_BYTES // calls.MAX_INLINE_SIZE_BYTES
_WINDOW_CHUNK_COUNT = payloads.WINDOW_SIZE_BYTES // calls.CHUNK_SIZE_BYTES
# The body of most calls is no larger, whatever the size of the model.
_MIN_INLINE_SIZE_BYTES = 512


@contextlib.contextmanager
def override_sizes(stripe_count: int, chunk_size_bytes: int = calls.CHUNK_SIZE_BYTES) -> Iterator[None]:
    """Cut each model into `stripe_count` stripes and each payload into chunks of `chunk_size_bytes`."""
    overrides = (
        (vars(layout), "MIN_STRIPE_SIZE", 1),
        (vars(layout), "MAX_STRIPE_COUNT", stripe_count),
        (vars(calls), "CHUNK_SIZE_BYTES", chunk_size_bytes),
        (
            vars(payloads),
            "MAX_INLINE_SIZE_BYTES",
            max(_MIN_INLINE_SIZE_BYTES, chunk_size_bytes // _CHUNK_TO_INLINE_RATIO),
        ),
        (vars(payloads), "WINDOW_SIZE_BYTES", chunk_size_bytes * _WINDOW_CHUNK_COUNT),
    )
    originals = [(namespace, name, namespace[name]) for namespace, name, _ in overrides]
    for namespace, name, value in overrides:
        namespace[name] = value
    try:
        yield
    finally:
        for namespace, name, value in originals:
            namespace[name] = value
