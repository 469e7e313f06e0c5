"""Gives a small model the stripes and chunks of a large one, by overriding constants while a simulated peer runs."""

import contextlib
from collections.abc import Iterator, Sequence
from types import ModuleType

from pushsum.accounts import layout
from pushsum.rpc import payloads
from pushsum.wire.messages import calls

# A module, the name of one of its globals, and a value for that.
Override = tuple[ModuleType, str, object]
_CHUNK_TO_INLINE_RATIO = calls.CHUNK_SIZE_BYTES // calls.MAX_INLINE_SIZE_BYTES
_WINDOW_CHUNK_COUNT = payloads.WINDOW_SIZE_BYTES // calls.CHUNK_SIZE_BYTES
# The body of most calls is no larger, whatever the size of the model.
_MIN_INLINE_SIZE_BYTES = 512


@contextlib.contextmanager
def override_globals(overrides: Sequence[Override]) -> Iterator[None]:
    originals = [(module, name, getattr(module, name)) for module, name, _ in overrides]
    for module, name, value in overrides:
        setattr(module, name, value)
    try:
        yield
    finally:
        for module, name, value in originals:
            setattr(module, name, value)


def override_sizes(
    stripe_count: int, chunk_size_bytes: int = calls.CHUNK_SIZE_BYTES
) -> contextlib.AbstractContextManager[None]:
    """Cut each model into `stripe_count` stripes and each payload into chunks of `chunk_size_bytes`."""
    inline_size_bytes = max(_MIN_INLINE_SIZE_BYTES, chunk_size_bytes // _CHUNK_TO_INLINE_RATIO)
    overrides = (
        (layout, "MIN_STRIPE_SIZE", 1),
        (layout, "MAX_STRIPE_COUNT", stripe_count),
        (calls, "CHUNK_SIZE_BYTES", chunk_size_bytes),
        (payloads, "MAX_INLINE_SIZE_BYTES", inline_size_bytes),
        (payloads, "WINDOW_SIZE_BYTES", chunk_size_bytes * _WINDOW_CHUNK_COUNT),
    )
    return override_globals(overrides)
