"""Simulates the old side of a rollout. It runs under the release, and rollout_search.py starts it.

    python tests/upgrade/record_rollout.py OUTPUT_PATH SEED

The two sides never connect, so the old one can run first. The archive has each directory as it was when its peer
stopped for the upgrade, and a list of phases. Never replace a committed archive.
"""

import contextlib
import logging
import random
import sys
from pathlib import Path

import numpy as np

from pushsum.errors import PushsumError
from pushsum.testing.simulator import device as device_module
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.training.checkpoint import Checkpoint, encode_checkpoint
from tests.protocol import support
from tests.storage.archives import write_archive

SIZE = 12
# The steps of the new side raise the second value of every three.
PUBLISHED_STEP, PENDING_STEP = [1.0, 0.0, 0.0], [0.0, 0.0, 1.0]
HOST_NAMES, PHONE_NAMES = "ab", "cdefgh"
# Release 0.5 renamed the core.
CORE_CLASS = getattr(device_module, "PeerCore", None) or device_module.ShareCore


class OldSide:
    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        # A trainer runs a `Trainer`. A stepper submits steps over HTTP, without a checkpoint.
        self.workload = ["plain", "trainer", "plain", "trainer", "stepper"][seed % 5]
        self.mixing = rng.choice(["groups", "groups", "pairs"])
        workload = MarkedWorkload({"w": SIZE}, "float64", 1, seed)
        self.swarm = support.create_swarm("", workload=workload, seed=seed, mixing=self.mixing)
        self.weights = {}
        for name in HOST_NAMES + PHONE_NAMES[: rng.randint(3, 6)]:
            self.weights[name] = rng.choice([1.0, 2.0, 3.0])
            value = rng.uniform(1, 9) if self.workload == "plain" else 1.0
            support.add_peer(self.swarm, name, value, weight=self.weights[name])
        self.swarm.run_rounds(15)
        self.devices = dict(self.swarm.devices)
        self.remaining = list(self.devices)
        # By generation, the sum of the joined models and the plain updates of the tensor "w", times their weights.
        joined = sum(
            self.weights[key] * self.read_tensor(each.history.client.model) for key, each in self.devices.items()
        )
        self.masses, self.generation_model = [joined, np.zeros(SIZE)], None
        # The weight of all steps of this generation, and of those that each peer had when it last ran.
        self.step_weight, self.seen_weights = 0.0, dict.fromkeys(self.devices, 0.0)
        self.contents, self.peers, self.phases, self.receipts = {}, {}, [], {name: [] for name in self.devices}

    def read_tensor(self, values):
        return self.swarm.schema.unflatten(values)["w"].astype(np.float64)

    def list_running(self):
        return [name for name in self.remaining if self.devices[name].node is not None]

    def submit(self, name, values, *, as_step):
        tensors = {key: np.zeros(each.shape) for key, each in self.swarm.workload.get_model(0).items()}
        submit_update = CORE_CLASS.submit_update
        if as_step and self.workload == "trainer":
            if hasattr(CORE_CLASS, "configure_rebase"):
                self.devices[name].call(lambda core, now: core.configure_rebase(now, is_enabled=True))
            options = {"checkpoint": encode_checkpoint(Checkpoint(7))}
            CORE_CLASS.submit_update = lambda *arguments, **others: submit_update(*arguments, **others | options)
        receipt = self.swarm.submit_update(name, tensors | {"w": values}, as_step=as_step)
        CORE_CLASS.submit_update = submit_update
        if receipt is not None and not as_step:
            self.masses[receipt.generation] += self.weights[name] * values
            self.receipts[name].append(receipt.update_id)
        return receipt

    def run_load(self):
        rng, running = self.rng, self.list_running()
        if self.workload == "plain":
            for _ in range(rng.randint(0, 8) if running else 0):
                self.submit(rng.choice(running), np.array([rng.gauss(0, 3) for _ in range(SIZE)]), as_step=False)
                self.swarm.run_rounds(rng.choice([0.01, 0.1, 0.5]))
            return
        running = [name for name in running if self.devices[name].get_estimate().is_current and len(running) > 1]
        # Steps on an outdated model would start a second branch on the old side.
        if max(map(self.seen_weights.get, running), default=0.0) < self.step_weight or not running:
            return
        phones = [name for name in running if name in PHONE_NAMES]
        trainers = rng.sample(phones, rng.randint(min(1, len(phones)), len(phones)))
        for _ in range(rng.choice([0, 1, 3, 8]) if self.step_weight else 3):
            for name in trainers:
                if self.submit(name, np.resize(PUBLISHED_STEP, SIZE), as_step=True):
                    self.step_weight += self.weights[name]
            self.swarm.run_rounds(4)
        self.swarm.run_rounds(6)
        self.seen_weights |= dict.fromkeys(running, self.step_weight)

    def record_seen_weights(self):
        current = [name for name in self.list_running() if self.devices[name].get_estimate().is_current]
        self.seen_weights |= dict.fromkeys(current, max(map(self.seen_weights.get, current), default=0.0))

    def hand_over(self, name, *, is_permanent):
        device = self.devices[name]
        with contextlib.suppress(PushsumError):
            device.hand_over(600, is_permanent=is_permanent)
        self.swarm.run_rounds(61, lambda: device.node is None)
        if device.node is not None:
            device.stop()
        if device.state.has_left:
            self.remaining.remove(name)

    def change_membership(self):
        """Wake, suspend, kill or remove phones."""
        for name in [each for each in self.remaining if each in PHONE_NAMES]:
            device, kind = self.devices[name], self.rng.choice(["run", "run", "run", "suspend", "kill", "leave"])
            if device.node is None and kind == "run":
                device.start()
                self.swarm.run_rounds(12)
                self.record_seen_weights()
            elif device.node is not None and kind == "kill":
                device.stop(is_power_lost=True)
            elif device.node is not None and kind != "run" and len(self.list_running()) > 1:
                self.hand_over(name, is_permanent=kind == "leave" and len(self.weights) - len(self.remaining) < 4)

    def publish_generation(self):
        """A trained swarm returns to its initial model."""
        value = 5.0 if self.workload == "plain" else 1.0
        model = support.fill_tensor(self.swarm.workload.get_model(0), value)
        self.swarm.publish_generation(self.list_running()[0], model)
        self.swarm.run_rounds(12)
        self.generation_model = np.full(SIZE, value)
        self.step_weight, self.seen_weights = 0.0, dict.fromkeys(self.devices, 0.0)

    def save_directory(self, key, name):
        disk = self.devices[name].disk
        self.contents[key] = disk.get_contents()
        numbers = disk.get_inode_numbers() if hasattr(disk, "get_inode_numbers") else {}
        self.peers[key] = {"inode_numbers": numbers, "seen_step_weight": self.seen_weights[name]}
        state = self.devices[name].state
        self.peers[key]["is_outdated"] = self.generation_model is not None and not state.generation_number
        if hasattr(state, "holding"):
            estimate = state.holding.estimate
        else:
            estimate = np.concatenate([state.replica.compute_average(each.index) for each in state.replica.stripes])
        self.peers[key]["estimate"] = self.read_tensor(estimate)

    def run(self):
        rng = self.rng
        for name in HOST_NAMES if self.workload == "trainer" and rng.random() < 0.5 else ():
            self.submit(name, np.full(SIZE, 1e-6), as_step=False)
        self.run_load()
        while self.remaining:
            has_generation = self.generation_model is None and rng.random() < 0.15
            if has_generation := has_generation and bool(self.list_running()):
                self.publish_generation()
            self.change_membership()
            backup_name = rng.choice(self.remaining)
            if not any(key.endswith("backup") for key in self.contents):
                self.save_directory(f"{backup_name}backup", backup_name)
            self.run_load()
            name = rng.choice(self.remaining)
            if name in self.list_running() and len(self.list_running()) > 1 and rng.random() < 0.3:
                self.hand_over(name, is_permanent=False)
            pending = None
            if name in self.list_running():
                if self.workload != "plain" and name in PHONE_NAMES and rng.random() < 0.4:
                    pending = self.submit(name, np.resize(PENDING_STEP, SIZE), as_step=True)
                self.devices[name].stop(is_power_lost=rng.random() < 0.5)
            self.remaining.remove(name)
            self.save_directory(name, name)
            self.phases.append(
                {"name": name, "has_generation": has_generation, "pending_id": pending and pending.update_id}
            )
            self.swarm.run_rounds(rng.choice([0.1, 12]) if self.workload == "plain" else 12)

    def write_archive(self, path):
        fields = "workload", "mixing", "weights", "masses", "generation_model", "peers", "phases", "receipts"
        write_archive(path, self.contents, {key: getattr(self, key) for key in fields})


if __name__ == "__main__":
    logging.disable()
    old_side = OldSide(int(sys.argv[2]))
    old_side.run()
    old_side.write_archive(Path(sys.argv[1]))
