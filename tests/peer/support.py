"""Helpers for tests of peers in this process."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import Future

import numpy as np

from pushsum import Client
from pushsum.peer.driver import PeerDriver
from pushsum.peer.process import serve_driver

TIMEOUT_S = 60


def create_model(value, size=6):
    return {"bias": np.full((), value, np.float64), "kernel": np.full((2, size // 2), value, np.float32)}


@contextlib.contextmanager
def serve_in_thread(config, socket_path):
    started = Future()

    async def serve():
        driver = await PeerDriver.open(config)
        await serve_driver(driver, socket_path, on_ready=lambda: started.set_result(driver))

    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        loop = runner.get_loop()
        thread = threading.Thread(target=runner.run, args=[serve()])
        thread.start()
        driver = started.result(timeout=60)
        try:
            yield Client(socket_path)
        finally:
            asyncio.run_coroutine_threadsafe(driver.close(), loop)
            thread.join()


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {TIMEOUT_S} s"
        time.sleep(0.01)


def is_near(tensors, value):
    return all(np.allclose(tensor, value, rtol=1e-3, atol=0) for tensor in tensors.values())


def wait_for_average(peers, value):
    wait_until(lambda: all(is_near(peer.get_estimate().tensors, value) for peer in peers))
