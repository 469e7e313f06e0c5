"""Delays threads at random where they block, as a loaded machine does, to expose tests that depend on timing.

Put this directory on PYTHONPATH, and every Python process imports it. THREAD_DELAYS is "PROBABILITY,MAX_DELAY_S".
"""

import concurrent.futures
import os
import queue
import random
import selectors
import threading
import time

_PROBABILITY, _MAX_DELAY_S = map(float, os.environ.get("THREAD_DELAYS", "0.05,0.4").split(","))
# Tests replace the functions of `time`.
_sleep, _read_clock = time.sleep, time.monotonic
_rng, _thread_state = random.SystemRandom(), threading.local()


def add_delay(function):
    def call_and_delay(*arguments, **options):
        result = function(*arguments, **options)
        if _rng.random() < _PROBABILITY and _read_clock() >= getattr(_thread_state, "next_delay_time", 0):
            _sleep(delay_s := _MAX_DELAY_S * _rng.random() ** 2)
            # A thread then runs twice as long on average, so it is delayed for at most about a third of its time.
            _thread_state.next_delay_time = _read_clock() + 4 * delay_s * _rng.random()
        return result

    return call_and_delay


class DelayedQueue(queue.SimpleQueue):
    get = add_delay(queue.SimpleQueue.get)


queue.SimpleQueue = DelayedQueue
for owner, name in [
    (selectors.DefaultSelector, "select"),
    (concurrent.futures.Future, "result"),
    (threading.Event, "wait"),
    (os, "fsync"),
    (os, "fdatasync"),
    (time, "sleep"),
]:
    setattr(owner, name, add_delay(getattr(owner, name)))
