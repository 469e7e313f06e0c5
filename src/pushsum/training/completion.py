"""Finishes a change that an asynchronous exception, such as KeyboardInterrupt, would otherwise leave half done."""

from collections.abc import Callable


def run_to_completion(function: Callable[[], object]) -> None:
    """Call the idempotent `function`. If it raises an exception, call it again before that exception propagates."""
    try:
        function()
    except BaseException:
        function()
        raise
