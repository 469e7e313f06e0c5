"""`load.in_process`: each peer's own process submits its updates. One runner cannot submit thousands a second."""

import asyncio
import time
from typing import Any

from pushsum.results import Estimate, Receipt, Status
from pushsum.testing.workloads import Workload

_RAMP_UP_FRACTION = 0.2
# Each has the time of its reply, in seconds of the run. A reading ends with the process's CPU seconds.
Acknowledgement = tuple[float, Receipt]
Reading = tuple[float, Estimate, Status, float]


async def submit_updates(
    driver: Any, index: int, workload: Workload, start_unix_time: float, start_s: float, end_s: float, period_s: float
) -> tuple[list[Acknowledgement], list[Reading]]:
    """A probe that saves an update every `period_s` in the load. It reads the peer after a ramp-up and at the end."""

    def get_time_s() -> float:
        return time.time() - start_unix_time

    acknowledgements: list[Acknowledgement] = []
    readings = []
    due_s = max(start_s, get_time_s()) + period_s * index / workload.peer_count
    for reading_s in (due_s + _RAMP_UP_FRACTION * (end_s - due_s), end_s):
        while due_s < reading_s:
            await asyncio.sleep(due_s - get_time_s())
            number = len(acknowledgements)
            receipt = await driver.submit_update(workload.create_update(index, number), update_id=f"{index}-{number}")
            acknowledgements.append((get_time_s(), receipt))
            due_s = max(due_s + period_s, get_time_s())
        await asyncio.sleep(reading_s - get_time_s())
        estimate, status = await driver.get_estimate(), await driver.get_status()
        readings.append((get_time_s(), estimate, status, time.process_time()))
    return acknowledgements, readings
