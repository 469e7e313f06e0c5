"""Creates the archives in fixtures/: whole swarms, as the simulator of a release left their disks.

    mkdir release && git archive COMMIT src tests | tar -x -C release
    PYTHONPATH=release/src:release python tests/upgrade/create_fixtures.py OUTPUT_DIRECTORY COMMIT-MIXING-SCENARIO...

COMMIT is 7888a9b, 923b7ee or 1d0bd08. The scenarios "faults" and "search" end with a seed, and the latter draws its own
mixing. Never replace a committed archive, since it stands for directories that users hold.
`PUSHSUM_UPGRADE_FIXTURES=OUTPUT_DIRECTORY pytest tests/upgrade/test_swarms.py` checks other archives.
"""

import contextlib
import dataclasses
import functools
import logging
import random
import sys
from pathlib import Path

import numpy as np
import pytest
from pushsum.ledger.totals import DiskTotals

from pushsum.errors import PushsumError
from pushsum.storage import store
from pushsum.testing.simulator import fault_search
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.node import PeerCore
from pushsum.testing.simulator.swarm import Swarm
from pushsum.training.checkpoint import Checkpoint, encode_checkpoint
from tests.protocol import support
from tests.protocol.support import create_swarm
from tests.storage.archives import write_archive

with contextlib.suppress(ImportError):
    from pushsum.storage import ledger_format as store

NAMES = "abcdef"
# Tests of 1d0bd08 whose logs have records that no other scenario writes.
RELEASE_TESTS = {
    "period": ("test_absent_peers.py", "missed_a_longer_period and pairs"),
    "unsealed": ("test_masked_uploads.py", "successor_cannot_read and feature and MaskedUpload"),
    "gap": ("test_restarts.py", "a_successor_fills_the_gap and groups and True"),
}


class Recorder:
    """A swarm of the release, and the average that its receipts add up to."""

    def __init__(self, mixing, seed):
        self.rng, self.mixing = random.Random(seed), mixing
        workload = MarkedWorkload({"w": 70}, "float32", 10, seed)
        self.swarm = create_swarm(NAMES, workload=workload, seed=seed, mixing=mixing)
        self.devices = dict(self.swarm.devices)
        clients = [device.history.client for device in self.devices.values()]
        self.weight = sum(each.weight for each in clients)
        self.mass = sum(each.weight * each.model.astype(np.float64) for each in clients)
        self.updates = {name: {} for name in NAMES}

    def list_running(self):
        return [name for name, device in self.swarm.devices.items() if device.node is not None]

    def submit_update(self, name, delta=None, **options):
        swarm = self.swarm
        delta = delta or swarm.workload.create_update(0)
        if (receipt := swarm.submit_update(name, delta, **options)) is not None:
            values = swarm.schema.flatten(delta).astype(np.float64)
            self.mass += self.devices[name].history.client.weight * receipt.scale * values
            self.updates[name][receipt.update_id] = {"receipt": receipt, "delta": values}

    def run_load(self, round_count):
        for _ in range(4 * round_count):
            if names := self.list_running():
                self.submit_update(self.rng.choice(names))
            self.swarm.run_rounds(0.25)

    def run_until_shares_are_open(self):
        for name in self.list_running():
            self.submit_update(name)
        devices = self.swarm.devices.values()
        self.swarm.run_rounds(3, lambda: sum(len(each.state.outboxes) for each in devices) >= 3)
        self.swarm.scheduler.run_for(self.rng.choice([0, 0.03, 0.06]))

    def hand_over(self, name, *, is_permanent):
        self.devices[name].hand_over(600, is_permanent=is_permanent)
        assert self.swarm.run_rounds(60, lambda: self.devices[name].node is None)

    def write_archive(self, path):
        contents, expected = describe_swarm(self.devices, self.mixing)
        for name, peer in expected["peers"].items():
            peer |= self.describe_updates(name)
        joined_units = sum(peer["joined_units"] for peer in expected["peers"].values())
        write_archive(path, contents, expected | {"target": self.mass / self.weight, "joined_units": joined_units})

    def describe_updates(self, name):
        """Only the last update keeps its delta, for a retry."""
        updates = list(self.updates[name].values())
        return {
            "receipts": [each["receipt"] for each in updates],
            "last_delta": updates[-1]["delta"] if updates else None,
        }


def describe_swarm(devices, mixing):
    """Cut the power of `devices`. Return their disks' contents, and what the release reads from them."""
    for device in devices.values():
        if device.node is not None:
            device.stop(is_power_lost=True)
    contents = {name: device.disk.get_contents() for name, device in devices.items() if device.state is not None}
    disks = {name: SimulatedDisk(random.Random(0), name, each) for name, each in contents.items()}
    states = {name: store.read_state(disk) for name, disk in disks.items()}
    latest = max(states.values(), key=lambda state: state.generation_number)
    totals = DiskTotals(latest)
    for name, state in states.items():
        if state.generation == latest.generation:
            totals.add_disk(state, functools.partial(store.read_blob, disks[name]))
    mass, weight_units = totals.compute_totals()
    peers = {name: describe_state(state) for name, state in states.items()}
    return contents, {"mixing": mixing, "mass": mass, "weight_units": weight_units, "peers": peers}


def describe_state(state):
    return {
        "peer_id": state.ledger.peer_id if state.ledger.chain else None,
        "cursors": [(receiver, list(inbox.cursors.items())) for receiver, inbox in state.ledger.inboxes.items()],
        "outboxes": [(channel, each.first_number, each.last_number) for channel, each in state.outboxes.items()],
        "rollback_count": state.ledger.rollback_count,
        "joined_units": state.joined_weight,
        "weight_units": state.holding.weight,
        "mass": state.compute_mass(),
        "estimate": state.holding.estimate,
        "checkpoint": state.checkpoint and state.checkpoint.decode(),
        "has_left": state.has_left,
        "generation": state.generation_number,
        "addresses": [each.address for each in state.contacts.view],
        "clock": dataclasses.astuple(state.clock)[:4],
    }


def kill_under_load(recorder):
    recorder.run_load(2)
    recorder.hand_over("f", is_permanent=True)
    recorder.devices["b"].stop(is_power_lost=True)
    recorder.run_load(1)
    recorder.devices["b"].start()
    recorder.run_load(3)
    recorder.run_until_shares_are_open()


def suspend_all(recorder):
    """The peer "a" ends with all weight. Two others then wake without it, and save updates."""
    recorder.run_load(2)
    for name in NAMES[1:]:
        recorder.hand_over(name, is_permanent=False)
    recorder.devices["a"].stop()
    for name in "bc":
        recorder.devices[name].start()
    recorder.swarm.run_rounds(25)
    recorder.run_load(1)
    recorder.swarm.run_rounds(3)


def switch_generation(recorder):
    """The peers "e" and "f" sleep through the switch, one suspended and one killed."""
    recorder.hand_over("e", is_permanent=False)
    recorder.swarm.run_rounds(5)
    recorder.devices["f"].stop()
    model = recorder.swarm.workload.get_model(0)
    recorder.swarm.publish_generation("a", model)
    recorder.swarm.run_rounds(6)
    assert all(recorder.devices[name].state.generation_number == 1 for name in "abcd")
    recorder.mass = recorder.weight * recorder.swarm.schema.flatten(model).astype(np.float64)
    recorder.run_load(2)
    recorder.run_until_shares_are_open()


def train_over_nights(recorder):
    """Every step raises the tensor "w". The peers stop one after another from "f" on, so each has an older model."""
    checkpoint, submit_update = encode_checkpoint(Checkpoint(7)), PeerCore.submit_update
    PeerCore.submit_update = lambda *arguments, **options: submit_update(
        *arguments, **options | {"checkpoint": checkpoint}
    )
    for device in recorder.devices.values() if hasattr(PeerCore, "configure_rebase") else ():
        device.call(lambda core, now: core.configure_rebase(now, is_enabled=True))
    step = {
        name: np.full(each.shape, 20.0 * (name == "w")) for name, each in recorder.swarm.workload.get_model(0).items()
    }
    for index, stopping_name in enumerate(reversed(NAMES[1:])):
        for _ in range(2):
            for name in recorder.list_running():
                recorder.submit_update(name, step, as_step=True)
            recorder.swarm.run_rounds(6)
        if index % 2:
            recorder.devices[stopping_name].stop()
        else:
            recorder.hand_over(stopping_name, is_permanent=False)
    PeerCore.submit_update = submit_update


def inject_faults(recorder):
    """Partitions, power loss, and leaves and suspends that may be interrupted. No disk is lost."""
    rng, swarm = recorder.rng, recorder.swarm
    for _ in range(rng.randrange(4, 14)):
        name = rng.choice(list(swarm.devices))
        device, kind = swarm.devices[name], rng.choice(["stop", "partition", "suspend", "leave", "load", "wait"])
        if device.node is None:
            device.start()
        elif kind == "stop":
            recorder.run_until_shares_are_open()
            device.stop(is_power_lost=True)
        elif kind == "partition":
            recorder.run_until_shares_are_open()
            swarm.network.set_partition(rng.sample(NAMES, rng.choice([0, 0, 1, 2])))
        elif kind in ("suspend", "leave"):
            recorder.run_until_shares_are_open()
            with contextlib.suppress(PushsumError):
                device.hand_over(600, is_permanent=kind == "leave" and name != "a")
            swarm.run_rounds(rng.choice([0.02, 0.2, 1, 3]), lambda state=device.state: not state.ledger.inboxes)
        elif kind == "load":
            recorder.run_load(1)
        else:
            swarm.run_rounds(rng.choice([3, 12, 35]))
    if rng.random() < 0.5:
        recorder.run_until_shares_are_open()


def run_search_seed(seed, path):
    """Save the disks of a seed of the release's fault search as they are before it heals, also old and lost ones."""

    def write_disks(schedule):
        swarm = next(each for each in vars(schedule).values() if hasattr(each, "devices"))
        swarm.on_stop = lambda device: None
        write_archive(path, *describe_swarm(dict(swarm.devices), swarm.config.settings.mixing))
        raise InterruptedError

    fault_search.FaultSchedule.heal_swarm = write_disks
    fault_search.run_seed(seed)


def run_release_test(file_name, expression, path):
    """Save the disks with which a test of the release ends, after one of them has saved a checkpoint and a form id."""
    swarms, initialize = [], Swarm.__init__
    Swarm.__init__ = lambda self, *arguments: swarms.append(self) or initialize(self, *arguments)
    assert pytest.main([str(Path(support.__file__).with_name(file_name)), "-q", "-k", expression]) == 0
    swarm = swarms[-1]
    device = next(each for each in swarm.devices.values() if each.node)
    device.call(lambda core, now: core.save_checkpoint(b"saved alone"))
    delta = device.history.client.updates["a+b"] = np.zeros(swarm.schema.size)
    device.call(lambda core, now: core.submit_update(delta, "a+b", now, form_id="a b"))
    write_archive(path, *describe_swarm(dict(swarm.devices), swarm.config.settings.mixing))


def create_fixture(output_directory, name):
    _, mixing, scenario_name = name.split("-")
    kind = scenario_name.rstrip("0123456789")
    seed, path = int(scenario_name.removeprefix(kind) or 0), Path(output_directory, name)
    if kind in RELEASE_TESTS:
        run_release_test(*RELEASE_TESTS[kind], path)
        return
    if kind == "search":
        run_search_seed(seed, path)
        return
    scenarios = {
        "load": kill_under_load,
        "suspended": suspend_all,
        "generation": switch_generation,
        "trainers": train_over_nights,
        "faults": inject_faults,
    }
    scenarios[kind](recorder := Recorder(mixing, seed))
    recorder.write_archive(path)


if __name__ == "__main__":
    logging.disable()
    for fixture_name in sys.argv[2:]:
        create_fixture(sys.argv[1], fixture_name)
