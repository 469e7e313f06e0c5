"""The tracking error: how far current estimates are from the target while updates continue."""

import numpy as np

from pushsum.testing.simulator.swarm import Swarm


def measure_tracking(swarm: Swarm, round_count: int) -> dict[str, float]:
    """Return errors in units of one update's norm. The median omits the first third, in which lag builds up."""
    errors, read_count = [], 0
    for round_index in range(round_count):
        for index, device in enumerate(list(swarm.devices.values())):
            if (round_index + index) % round(device.config.slowdown) == 0:
                swarm.submit_update(device.name)
        target = swarm.target.compute_average()
        for device in list(swarm.devices.values()):
            read_count += 1
            if (estimate := device.get_estimate()) and estimate.is_current:
                errors.append(np.linalg.norm(swarm.schema.flatten(estimate.tensors) - target))
        swarm.run_rounds(1)
    if not errors:
        return {"current_fraction": 0.0} if read_count else {}
    updates = (swarm.schema.flatten(swarm.workload.create_update(index, 1)) for index in range(len(swarm.devices)))
    update_norm = np.sqrt(np.mean([np.square(update).sum() for update in updates]))
    return {
        "median_error": float(np.median(errors[len(errors) // 3 :]) / update_norm),
        "worst_error": float(max(errors) / update_norm),
        "current_fraction": len(errors) / read_count,
    }
