"""The generation of an update whose caller has neither named one nor read an estimate."""

import contextlib
from collections.abc import Iterator

from pushsum.errors import StaleUpdateError


@contextlib.contextmanager
def resolve_generation(generation: int | None) -> Iterator[int]:
    """Yield the generation for which the block submits an update: `generation`, or 0 if that is None.

    So a peer in a later generation refuses an update that names none, since it may be for the replaced model. The
    peer checks that atomically with the write, and still answers a retry with its receipt.
    """
    try:
        yield generation or 0
    except StaleUpdateError as error:
        if generation is not None or "generation" not in str(error):
            raise
        raise StaleUpdateError(
            f"{error}; an update that names no generation is for generation 0, "
            "so pass the generation of the estimate that it was computed from"
        ) from error
