"""Crashes and disk errors between two operations of a batch."""

import errno
import os
from collections.abc import Callable

CRASH_KINDS = ("kill", "power_loss", "io_error", "full_disk")
_ERROR_NUMBERS = {"io_error": errno.EIO, "full_disk": errno.ENOSPC}


class SimulatedCrash(BaseException):
    """Ends a simulated process between two operations. No handler of the product may catch it."""


class CrashInjector:
    """Counts the disk operations and sends of one device, and fails the one that `arm_crash` has chosen."""

    def __init__(self, log_event: Callable[..., None]) -> None:
        self.kind = "kill"
        self._countdown = 0
        self._log_event = log_event

    def arm_crash(self, kind: str, operation_count: int) -> None:
        """Crash before the `operation_count`-th next disk operation or send, or never if that is 0."""
        self.kind, self._countdown = kind, operation_count

    def cancel_crash(self) -> None:
        self._countdown = 0

    def count_operation(self, operation: str) -> None:
        if self._countdown == 0 or (operation == "send" and self.kind in _ERROR_NUMBERS):
            return
        self._countdown -= 1
        if self._countdown == 0:
            self._log_event(self.kind, "before", operation)
            if error_number := _ERROR_NUMBERS.get(self.kind):
                raise OSError(error_number, os.strerror(error_number))
            raise SimulatedCrash
