"""Checks received values against the constraints that their fields declare, before any handler reads them."""

from pushsum.base.constraints import compile_check
from pushsum.wire import messages

_check_message = compile_check(messages.Message)


def check_message(message: messages.Message, stripe_count: int) -> None:
    """Raise ProtocolError if a field of `message` is out of range."""
    _check_message(message, stripe_count)
