"""Code that runs inside the peers' processes, so that neither updates nor estimates cross a socket.

Copying 1,000 estimates to one observer would take longer than a round and would starve the peers.
"""

import asyncio
import math
import os
import resource
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from pushsum.arrays import Tensors
from pushsum.peer.driver import PeerDriver
from pushsum.testing.workloads import Workload

_CHUNK_LENGTH = 1 << 16
_POLLS_PER_ROUND = 50
# The event loop keeps only weak references to tasks.
_update_tasks: dict[int, asyncio.Task[None]] = {}


@dataclass(frozen=True, slots=True)
class Usage:
    """One peer's counters, and its process's resources, since they started."""

    counters: dict[str, int]
    is_leaf: bool
    pid: int
    cpu_s: float
    peak_rss_bytes: int


@dataclass(frozen=True, slots=True)
class ErrorSample:
    """Relative L2 distances from the target, and the usage just after they were measured."""

    error: float
    worst_tensor_error: float
    usage: Usage


async def read_usage(driver: PeerDriver, index: int) -> Usage:
    status = await driver.get_status()
    peak_rss_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    return Usage(status.counters, status.is_leaf, os.getpid(), time.process_time(), peak_rss_bytes)


async def measure_error(driver: PeerDriver, index: int, target_path: Path) -> ErrorSample:
    """Compare the estimate with the raw float64 values in `target_path`, which are in order of tensor name."""
    tensors = (await driver.get_estimate()).tensors
    distances, norms = np.zeros(len(tensors)), np.zeros(len(tensors))
    # Reading in chunks keeps the target out of the peer's peak memory.
    with open(target_path, "rb") as file:
        for position, name in enumerate(sorted(tensors)):
            values = tensors[name].ravel()
            for start in range(0, values.size, _CHUNK_LENGTH):
                chunk = values[start : start + _CHUNK_LENGTH]
                target = np.frombuffer(file.read(8 * chunk.size))
                difference = chunk - target
                distances[position] += difference @ difference
                norms[position] += target @ target
    error, worst_tensor_error = math.sqrt(distances.sum() / norms.sum()), math.sqrt(max(distances / norms))
    return ErrorSample(error, worst_tensor_error, await read_usage(driver, index))


def format_update_id(update_index: int, repeat_index: int) -> str:
    return f"update-{update_index}-{repeat_index}"


async def submit_update(driver: PeerDriver, index: int, workload: Workload, update_index: int) -> None:
    await driver.submit_update(workload.create_update(index, update_index), update_id=format_update_id(update_index, 0))


async def start_updates(
    driver: PeerDriver, index: int, workload: Workload, update_index: int, period_rounds: int
) -> None:
    """Save the same delta under a new id every `period_rounds`, until `stop_updates`."""
    period_s = period_rounds * driver.settings.round_period_s
    first_time = time.monotonic() + period_s * index / workload.peer_count % period_s

    async def submit_repeatedly(delta: Tensors) -> None:
        repeat_index = 0
        while True:
            await asyncio.sleep(first_time + repeat_index * period_s - time.monotonic())
            await driver.submit_update(delta, update_id=format_update_id(update_index, repeat_index))
            repeat_index += 1

    _update_tasks[index] = asyncio.create_task(submit_repeatedly(workload.create_update(index, update_index)))


async def stop_updates(driver: PeerDriver, index: int) -> None:
    """Raise the error that ended the updates early, if one did: the phase then measured less load than it reports."""
    if task := _update_tasks.pop(index, None):
        task.cancel()
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()


async def sum_receipts(driver: PeerDriver, index: int, update_index: int) -> float:
    """Return the multiple of delta `update_index` that the peer's receipts add to the total mass."""
    scales: list[float] = []
    while receipt := await driver.get_receipt(format_update_id(update_index, len(scales))):
        scales.append(receipt.scale)
    return (await driver.get_join_receipt()).weight * sum(scales)


async def wait_for_transfer(driver: PeerDriver, index: int, timeout_rounds: int) -> None:
    """Return when a payload has started to move to or from the peer, or after `timeout_rounds`."""
    previous_byte_count = math.inf
    for _ in range(timeout_rounds * _POLLS_PER_ROUND):
        counters = (await driver.get_status()).counters
        byte_count = counters.get("bytes_sent", 0) + counters.get("bytes_received", 0)
        # A busy phone link moves 0.1 bytes a parameter between two polls.
        if byte_count - previous_byte_count > driver.schema.size / 20:
            return
        previous_byte_count = byte_count
        await asyncio.sleep(driver.settings.round_period_s / _POLLS_PER_ROUND)
