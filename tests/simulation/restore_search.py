"""Restores several peers from backups that were taken under load, and checks the average of all receipts.

The overwritten disks have suspended, so they hold no weight or mass. The copies run before any witness is reachable,
and may save updates, restart, suspend or leave. A peer that was killed at the time of the backups may join them.
Run `python -m tests.simulation.restore_search FIRST_SEED END_SEED` for more seeds than the tests use.
"""

import logging
import random
import sys

from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import assert_converges_to, create_swarm, restart_peer, submit_update

_SETTINGS = ({}, {"upload_mode": "plain"}, {}, {"mixing": "pairs"})


class RestoreRun:
    def __init__(self, seed):
        self.rng = rng = random.Random(f"restore {seed}")
        self.names = "abcdefg"[: rng.randint(4, 7)]
        self.swarm = create_swarm(self.names, stripe_count=4, seed=seed, **_SETTINGS[seed % len(_SETTINGS)])
        self.restored = rng.sample(self.names, rng.randint(1, len(self.names) - 2))
        self.witnesses = [name for name in self.names if name not in self.restored]
        self.killed = [self.witnesses.pop()] if len(self.witnesses) > 2 and rng.random() < 0.6 else []
        self.total_mass = float(len(self.names))

    def run_load(self, names, round_count):
        """Submit an update on one or more of `names`, and run for `round_count` rounds."""
        for name in self.rng.sample(names, self.rng.randint(1, len(names))):
            value = self.rng.uniform(1, 4)
            assert submit_update(self.swarm, name, value)
            self.total_mass += value
        self.swarm.run_rounds(round_count)

    def take_backups(self):
        rng, backups = self.rng, {}
        is_staggered = rng.random() < 0.5
        self.run_load(self.names, rng.uniform(0, 2))
        self.run_load(self.names, rng.uniform(0, 1))
        for name in self.restored:
            if is_staggered:
                self.run_load(self.names, rng.uniform(0, 1))
            backups[name] = self.swarm.take_backup(name)
        return backups

    def suspend_originals(self):
        for name in self.killed:
            self.swarm.run_rounds(self.rng.uniform(0, 0.5))
            self.swarm.devices[name].stop()
        for name in self.restored:
            if self.rng.random() < 0.3:
                restart_peer(self.swarm, name)
        self.run_load(self.restored + self.witnesses, 12)
        for name in self.restored:
            complete_handover(self.swarm, name, is_permanent=False)
        self.swarm.run_rounds(3)

    def run_copies(self, backups):
        """Start the copies without their witnesses. Some start only later, or are uninstalled before they start."""
        rng, swarm = self.rng, self.swarm
        swarm.network.set_partition(self.witnesses)
        devices = {name: swarm.restore_backup(backup, name) for name, backup in backups.items()}
        early_names = [name for name in devices if rng.random() < 0.85]
        for name in devices:
            if name not in early_names and rng.random() < 0.3:
                swarm.destroy_disk(name)
        for name in early_names:
            devices[name].start()
            swarm.run_rounds(rng.choice([0, 0, 1, 6]))
        for name in self.killed if rng.random() < 0.7 else ():
            swarm.devices[name].start()
        swarm.run_rounds(rng.uniform(2, 10))
        for name in early_names:
            action = rng.choice(["none", "none", "update", "restart", "suspend", "leave"])
            if action == "update":
                self.run_load([name], rng.uniform(0, 3))
            elif action == "restart":
                restart_peer(swarm, name)
                swarm.run_rounds(rng.uniform(0, 6))
            elif action != "none":
                # L3: after a confirmed restart, a leaver's unpublished mass is in no debt.
                is_permanent = action == "leave" and not devices[name].state.ledger.head.is_confirmed
                devices[name].hand_over(6 * swarm.period_s, is_permanent=is_permanent)
                swarm.run_rounds(7)

    def heal_swarm(self):
        self.swarm.network.heal()
        for device in list(self.swarm.devices.values()):
            if device.node is None:
                self.swarm.run_rounds(self.rng.uniform(0, 5))
                device.start()
        self.swarm.run_rounds(10)

    def assert_average(self):
        assert_converges_to(self.swarm, self.total_mass / len(self.names))


def run_seed(seed):
    run = RestoreRun(seed)
    backups = run.take_backups()
    run.suspend_originals()
    run.run_copies(backups)
    run.heal_swarm()
    run.assert_average()


if __name__ == "__main__":
    logging.disable()
    for each in range(*map(int, sys.argv[1:])):
        try:
            run_seed(each)
        except (AssertionError, PromiseViolationError) as error:
            print(f"seed {each}: {error!r}", flush=True)
