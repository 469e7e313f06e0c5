"""Helpers for tests of peers in this process."""

import time

import numpy as np

TIMEOUT_S = 60


def create_model(value, size=6):
    return {"bias": np.full((), value, np.float64), "kernel": np.full((2, size // 2), value, np.float32)}


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {TIMEOUT_S} s"
        time.sleep(0.01)


def is_near(tensors, value):
    return all(np.allclose(tensor, value, rtol=1e-3, atol=0) for tensor in tensors.values())


def wait_for_average(peers, value):
    wait_until(lambda: all(is_near(peer.get_estimate().tensors, value) for peer in peers))
