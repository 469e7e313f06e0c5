"""Takes every peer through dozens of starts, and checks the result against the receipts alone.

No disk is lost or copied, so the disks must hold exactly the joined models and the acknowledged updates.
`python -m tests.simulation.life_cycle_search FIRST_SEED COUNT` runs more seeds than the tests do.
"""

import logging
import random
import sys
from dataclasses import dataclass, replace

import numpy as np

from pushsum.ledger.weights import to_units
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.swarm import Swarm
from tests.protocol.support import add_peer, create_swarm, fill_tensor
from tests.storage.support import audit_disks, compute_totals

PHONE_NAMES = "bcde"
STEP_COUNT = 120
MAX_CONVERGENCE_ROUNDS = 60


@dataclass
class LifeCycleSearch:
    swarm: Swarm
    rng: random.Random
    # According to the receipts. Every peer joins with a weight of 1, and each element of w has the same mass.
    expected_weight: int
    expected_mass: float

    def submit_update(self, name):
        value = self.rng.uniform(0.5, 2)
        delta = {key: np.zeros_like(each) for key, each in self.swarm.workload.get_model(0).items()}
        if receipt := self.swarm.submit_update(name, fill_tensor(delta, value)):
            self.expected_mass += receipt.scale * value

    def run_briefly(self, until=None):
        self.swarm.run_rounds(self.rng.choice([0.02, 0.3, 1, 4]) * self.rng.random(), until)

    def suspend_peer(self, device):
        device.hand_over(8 * self.swarm.period_s, is_permanent=False)
        self.swarm.run_rounds(8.1, lambda: device.node is None)

    def kill_peer(self, device):
        device.stop(is_power_lost=self.rng.random() < 0.5)

    def interrupt_suspend(self, device):
        device.hand_over(8 * self.swarm.period_s, is_permanent=False)
        self.run_briefly()
        self.kill_peer(device)

    def interrupt_leave(self, device):
        """Kill the peer, or cancel its leave, once it has committed its records."""
        device.hand_over(1e9, is_permanent=True)
        self.swarm.run_rounds(8, lambda: device.node is None or not device.state.ledger.inboxes)
        if device.node is not None and self.rng.random() < 0.5:
            device.call(lambda core, now: core.cancel_handover(now))
        elif device.node is not None:
            self.kill_peer(device)

    def pause_peer(self, device):
        device.node.is_paused = True

    def resume_peer(self, name):
        """Start or unpause the peer `name`. If its leave has finished, a new peer joins on its host."""
        if (device := self.swarm.devices.get(name)) is None:
            add_peer(self.swarm, name)
            self.expected_weight, self.expected_mass = self.expected_weight + 1, self.expected_mass + 1
        elif device.node is None:
            device.start()
        else:
            device.node.resume()

    def run_step(self):
        rng, name = self.rng, self.rng.choice(PHONE_NAMES * 4 + "a")
        self.resume_peer(name)
        self.run_briefly()
        for each in rng.sample(list(self.swarm.devices), 2):
            self.submit_update(each)
        self.run_briefly()
        faults = [self.suspend_peer, self.kill_peer, self.interrupt_suspend, self.interrupt_leave, self.pause_peer]
        rng.choices(faults, [3, 3, 1, 2, 1])[0](self.swarm.devices[name])
        self.run_briefly()
        if name == "a" or rng.random() < 0.6:
            self.resume_peer(name)

    def check_receipts(self):
        swarm, target = self.swarm, self.expected_mass / self.expected_weight
        swarm.run_rounds(MAX_CONVERGENCE_ROUNDS)
        disks = [device.disk for device in swarm.devices.values()]
        mass, weight_units = compute_totals(disks)
        assert weight_units == to_units(self.expected_weight)
        np.testing.assert_allclose(swarm.schema.split(mass)["w"], self.expected_mass, rtol=1e-12)
        audit = audit_disks(disks)
        assert (audit.is_balanced, audit.departed_weight) == (True, 0), audit
        for name, device in swarm.devices.items():
            estimate, status = device.get_estimate(), device.get_status()
            error = np.sqrt(np.mean((estimate.tensors["w"] / target - 1) ** 2))
            assert estimate.is_current and error <= 1e-3, f"{name}: {estimate.is_current=}, {error=}"
            assert status.rollback_count == 0, f"{name} has rolled back"
            assert status.in_doubt_update_count == 0, f"{name} has updates in doubt"


def run_seed(seed):
    """Odd seeds mix in pairs. In every second pair of seeds, two of the phones cannot be dialed."""
    swarm = create_swarm("", seed=seed, mixing=("groups", "pairs")[seed % 2])
    # Each stop replays the log, so a short one makes the run several times faster.
    swarm.config = replace(swarm.config, snapshot_policy=SnapshotPolicy(max_log_ratio=1, min_log_bytes=8192))
    for name in "a" + PHONE_NAMES:
        add_peer(swarm, name, is_dial_only=name in "de" and seed % 4 >= 2)
    search = LifeCycleSearch(swarm, random.Random(seed), len(swarm.devices), float(len(swarm.devices)))
    for _ in range(STEP_COUNT):
        search.run_step()
    for name in PHONE_NAMES:
        search.resume_peer(name)
    search.check_receipts()
    return swarm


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
