"""Takes phones through their life cycle while their weight is absent, and checks the result against the receipts.

`python -m tests.simulation.provisional_search FIRST_SEED COUNT` runs more seeds than the tests do.
"""

import logging
import random
import sys

import pytest

from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, restart_peer, submit_update

HOLDER_NAMES, PHONE_NAMES = "abc", "defgh"
HOLDER_WEIGHT = 0.01
UPDATE_VALUE = 45.0
# The estimate of the five phones, which join at 1, after the update.
PROVISIONAL_VALUE = 10.0
# Provisional weight ends once 90% of the missing weight is back.
MAX_VALUE = 1 + (PROVISIONAL_VALUE - 1) / 0.9


def read_value(device):
    return float(device.get_estimate().tensors["w"].mean())


def create_provisional_swarm(seed, **settings):
    swarm = create_swarm("", seed=seed, mixing=("groups", "pairs")[seed % 2], **settings)
    for name in HOLDER_NAMES + PHONE_NAMES:
        weight = HOLDER_WEIGHT if name in HOLDER_NAMES else 1.0
        add_peer(swarm, name, weight=weight, seeds=["a", "d"] if name > "d" else None)
    wait_for_convergence(swarm)
    for name in PHONE_NAMES:
        complete_handover(swarm, name, is_permanent=False)
    swarm.run_rounds(10)
    for name in HOLDER_NAMES:
        swarm.devices[name].stop()
    for name in PHONE_NAMES:
        swarm.devices[name].start()
    swarm.run_rounds(20)
    submit_update(swarm, "d", UPDATE_VALUE)
    assert_converges_to(swarm, PROVISIONAL_VALUE, list(PHONE_NAMES))
    return swarm


def run_seed(seed):
    """Odd seeds mix in pairs. Phones that are suspended at the end are uninstalled."""
    swarm, rng = create_provisional_swarm(seed), random.Random(seed)
    weight = len(PHONE_NAMES) + HOLDER_WEIGHT * len(HOLDER_NAMES)
    mass, absent_names, suspended_names = weight + UPDATE_VALUE, list(HOLDER_NAMES), []
    while absent_names:
        running_names = [name for name, device in swarm.devices.items() if device.node and name > "d"]
        event = rng.choices(["suspend", "leave", "resume", "restart", "adopt", "return"], [4, 1, 3, 2, 1, 1.5])[0]
        if event in ("suspend", "leave") and running_names:
            complete_handover(swarm, name := rng.choice(running_names), is_permanent=event == "leave")
            suspended_names += [name] * (event == "suspend")
        elif event == "resume" and suspended_names:
            swarm.devices[suspended_names.pop(rng.randrange(len(suspended_names)))].start()
        elif event == "restart":
            restart_peer(swarm, rng.choice([*running_names, "d"]))
        elif event == "adopt" and running_names and len(swarm.hosts) < 11:
            new_weight = rng.choice([0.01, 1.0, 3.0 if seed % 2 else 30.0])
            device = add_peer(swarm, f"new{len(swarm.hosts)}", seeds=["d"], adopt=True, weight=new_weight)
            assert swarm.run_rounds(20, lambda device=device: not device.state.is_joining)
            adopted = device.call(lambda core, _: core.get_join_receipt()).adopted_tensors["w"].mean()
            weight, mass = weight + new_weight, mass + new_weight * adopted
        elif event == "return":
            swarm.devices[absent_names.pop(rng.randrange(len(absent_names)))].start()
        swarm.run_rounds(rng.choice([4, 8, 20]))
        value = read_value(swarm.devices["d"])
        assert value < MAX_VALUE, f"the estimate is {value} after {event}"
    for name in suspended_names:
        swarm.destroy_disk(name)
    wait_for_convergence(swarm)
    assert read_value(swarm.devices["d"]) == pytest.approx(mass / weight, rel=2e-3)
    assert check_audit(swarm).departed_weight == 0
    assert not any(device.state.holding.provisional_weight for device in swarm.devices.values())


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    logging.disable()
    failure_count = 0
    for each_seed in range(first_seed, first_seed + seed_count):
        try:
            run_seed(each_seed)
        except Exception as failure:
            failure_count += 1
            print(f"seed {each_seed}: {failure!r}", flush=True)
    sys.exit(f"{failure_count} of {seed_count} seeds failed" if failure_count else 0)
