"""The clock that a peer runs on. Unlike `time.monotonic`, it keeps counting while the device sleeps."""

import time

# Apple systems have no CLOCK_BOOTTIME, and their CLOCK_MONOTONIC counts sleep.
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def read_clock() -> float:
    return time.clock_gettime(_CLOCK_ID)
