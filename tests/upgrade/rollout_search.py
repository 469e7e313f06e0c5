"""A seeded search over rolling upgrades, which checks the swarm against its receipts and its training progress.

    python -m tests.upgrade.rollout_search COMMIT FIRST_SEED SEED_COUNT [OUTPUT_DIRECTORY]

COMMIT is 1d0bd08 (0.4) or ab2b2f82 (0.5), so it needs the repository's history. record_rollout.py simulates the old
side under that release. Its directories then start here one by one, between updates, steps, restarts, leaves, new
settings, a generation and a restore. OUTPUT_DIRECTORY keeps the archives, and test_rollouts.py replays some.
"""

import logging
import os
import random
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from pushsum.base.weights import to_units
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import read_state
from pushsum.testing.simulator.scaling import override_sizes
from tests.storage.support import load_archive
from tests.upgrade.support import UpgradedSwarm

REPOSITORY = Path(__file__).parents[2]
STRIPE_COUNT = 2
# 0.4 did not record the weight of its steps. The estimate of it must be right within this factor.
MAX_WEIGHT_RATIO = 6
_AGREEMENT = 0.02


class Rollout:
    def __init__(self, path):
        self.disks, self.expected = load_archive(path.name, path.parent)
        for key, disk in self.disks.items():
            disk.set_inode_numbers(self.expected["peers"][key]["inode_numbers"])
        self.is_from_release_4 = path.name.startswith("1d0bd08")
        self.rng, self.weights = random.Random(path.stem), self.expected["weights"]
        self.swarm = UpgradedSwarm(stripe_count=STRIPE_COUNT, seed=path.stem, mixing=self.expected["mixing"])
        self.masses = [np.array(each) for each in self.expected["masses"]]
        self.update_ids = {name: list(each) for name, each in self.expected["receipts"].items()}
        self.pending_ids = {each["name"]: each["pending_id"] for each in self.expected["phases"]}
        self.generation_number = self.settings_version = 0
        self.new_step_weight = self.merged_step_weight = 0.0
        # For each merge, the weight that the old side has got over that of its steps.
        self.weight_ratios = []

    def list_running(self):
        return [each.name for each in self.swarm.list_running()]

    def read_tensor(self, name):
        return self.swarm.devices[name].get_estimate().tensors["w"]

    def read_schema(self):
        with override_sizes(STRIPE_COUNT):
            return read_state(next(iter(self.disks.values())), SHARE_FORMAT).schema

    def flatten_tensor(self, name, values):
        schema = self.swarm.devices[name].state.schema
        tensors = {each.name: np.zeros(each.shape) for each in schema.specs}
        return schema.flatten(tensors | {"w": values}).astype(np.float64)

    def run(self):
        is_plain = self.expected["workload"] == "plain"
        for phase in self.expected["phases"]:
            if phase["has_generation"]:
                self.start_generation()
            if not (is_plain or self.swarm.devices):
                # A lone peer is never current, so the first upgrade is checked together with the second.
                self.start_peer(phase["name"])
                continue
            (self.upgrade_averaging_peer if is_plain else self.upgrade_trainer)(phase["name"])
            for _ in range(self.rng.randint(0, 3)):
                self.rng.choice([self.restart_peer, self.restart_peer, self.remove_peer, self.change_settings])()
            (self.submit_updates if is_plain else self.submit_steps)()
        if is_plain:
            self.check_average()
        self.restore_backup()

    def start_peer(self, name):
        self.swarm.start_peer(name, self.disks[name])
        self.give_generation()

    def start_generation(self):
        self.generation_number, self.new_step_weight, self.merged_step_weight = 1, 0.0, 0.0
        self.pending_ids |= dict.fromkeys(self.swarm.devices)
        self.give_generation()

    def give_generation(self):
        for name in self.list_running() if self.generation_number else ():
            schema = self.swarm.devices[name].state.schema
            model = schema.unflatten(self.flatten_tensor(name, np.array(self.expected["generation_model"])))
            if self.swarm.devices[name].state.generation_number:
                self.swarm.restore_generation_document(name)
            else:
                self.swarm.publish_generation(name, model, STRIPE_COUNT)

    def restart_peer(self):
        """Sometimes the directory is first restored from a backup of this moment, and so gets a new id."""
        device, draw = self.swarm.devices[self.rng.choice(self.list_running())], self.rng.random()
        if draw > 0.85:
            device.stop()
            device.disk.set_inode_numbers(dict.fromkeys(device.disk.list_names(), 0))
        self.swarm.restart_peer(device.name, is_power_lost=draw < 0.5)
        self.swarm.run_rounds(self.rng.choice([0.05, 0.5, 3]))

    def remove_peer(self, name=None):
        if len(running := self.list_running()) > 2:
            device = self.swarm.devices[name or self.rng.choice(running)]
            assert device.hand_over(is_permanent=True)
            assert self.swarm.run_rounds(60, lambda: device.node is None), "a leave has not finished"

    def change_settings(self):
        self.settings_version += 1
        limit = self.rng.choice([20, 30, 40])
        self.swarm.install_settings(self.list_running()[0], self.settings_version, staleness_limit_rounds=limit)
        self.swarm.run_rounds(self.rng.choice([0.05, 3]))

    def upgrade_averaging_peer(self, name):
        self.start_peer(name)
        self.swarm.run_rounds(self.rng.choice([0.01, 0.5, 5, 10]))

    def submit_updates(self):
        for _ in range(self.rng.randint(0, 3)):
            name = self.rng.choice(self.list_running())
            values = np.array([self.rng.gauss(0, 3) for _ in self.masses[0]])
            if receipt := self.swarm.submit_update(name, self.flatten_tensor(name, values)):
                self.masses[receipt.generation] += self.weights[name] * values
                self.update_ids[name].append(receipt.update_id)
            self.swarm.run_rounds(self.rng.choice([0.05, 1, 4]))

    def check_average(self):
        weight, name = sum(self.weights.values()), self.list_running()[0]
        target = self.masses[self.generation_number] / weight
        target += self.expected["generation_model"] if self.generation_number else 0
        self.swarm.assert_converges_to(target, to_units(weight), tensor_name="w")
        audit = self.swarm.audit_disks(self.disks[each] for each in self.swarm.devices)
        # Of 0.4, only the peers that a leaver has told know its join.
        assert sum(map(self.weights.get, self.swarm.devices)) <= audit.joined_weight <= weight
        assert audit.is_balanced and (audit.joined_weight == weight or self.is_from_release_4)
        for name in self.list_running():
            device = self.swarm.devices[name]
            for receipt in map(device.get_receipt, self.update_ids[name]):
                has_mixed = device.call(lambda core, now, index=receipt.update_index: core.has_mixed(index, now))
                assert has_mixed or receipt.generation != self.generation_number, (
                    f"{receipt} of {name} is not published"
                )

    def restore_backup(self):
        """Replace an upgraded directory by its backup from the old release."""
        key = next((each for each in self.disks if each.endswith("backup")), "")
        if (name := key.removesuffix("backup")) in self.list_running() and len(self.list_running()) > 1:
            before = self.wait_for_agreement()
            self.swarm.devices[name].stop()
            self.disks[name], self.update_ids[name] = self.disks[key], []
            self.disks[name].set_inode_numbers(dict.fromkeys(self.disks[name].list_names(), 0))
            self.start_peer(name)
            self.swarm.run_rounds(20)
            if self.expected["workload"] == "plain":
                self.check_average()
            assert np.allclose(after := self.wait_for_agreement(), before, _AGREEMENT, _AGREEMENT), (
                f"the backup of {name} has moved the model from {before} to {after}"
            )

    def wait_for_agreement(self):
        """Return the progress of the old side and of the new side in the estimate that all peers have."""
        self.swarm.run_rounds(8)

        def has_agreed():
            estimates = [each.get_estimate() for each in self.swarm.list_running()]
            first = estimates[0].tensors["w"]
            return all(each.is_current and np.array_equal(each.tensors["w"], first) for each in estimates)

        assert any(has_agreed() or self.swarm.run_rounds(1) for _ in range(60)), "the peers have not agreed"
        return measure_progress(self.read_tensor(self.list_running()[0]))

    def upgrade_trainer(self, name):
        if is_second := len(self.swarm.devices) == 1:
            first = self.expected["peers"][self.list_running()[0]]
            is_outdated = self.generation_number > self.expected["phases"][0]["has_generation"] or first.get(
                "is_outdated"
            )
            before = np.zeros(3) if is_outdated else measure_progress(first["estimate"])
            self.merged_step_weight = 0.0 if is_outdated else first["seen_step_weight"]
        else:
            before = self.wait_for_agreement()
        peer = self.expected["peers"][name]
        self.start_peer(name)
        if self.rng.random() < 0.3 and not self.pending_ids[name]:
            self.remove_peer(name)
        after, old = self.wait_for_agreement(), measure_progress(peer["estimate"])
        old = before if peer.get("is_outdated") else old
        pending_weight = sum(map(self.check_pending_step, self.list_running()))
        before, after, old = before[:2], after[:2], old[:2]
        gain = peer["seen_step_weight"] - self.merged_step_weight
        self.merged_step_weight += max(0, gain)
        message = f"{name} has {old} and {gain} more step weight, and moved the model from {before} to {after}"
        new_weight, self.new_step_weight = self.new_step_weight, self.new_step_weight + pending_weight
        if is_second and self.expected["phases"][0]["pending_id"]:
            # That step may have been published before or after this model came.
            assert min(before[0], old[0]) - _AGREEMENT <= after[0] <= max(before[0], old[0]) + _AGREEMENT, message
        elif not new_weight:
            # The steppers of 0.4 have an exact average, which a sleeper is part of.
            is_averaged = (
                self.expected["workload"] == "stepper"
                and not self.swarm.devices[name].state.replica.progress[0].branches
            )
            # Of two models with the same steps, 0.4 itself may have pulled the later one back.
            candidates = [before] * (gain <= 0) + [old] * (gain >= 0)
            assert is_averaged or any(np.allclose(after, each, _AGREEMENT, _AGREEMENT) for each in candidates), message
        elif before[1] > _AGREEMENT:
            fraction = 1 - after[1] / before[1]
            assert np.allclose(after, before + fraction * (old - before), _AGREEMENT, _AGREEMENT), message
            weight = fraction / max(1e-9, 1 - fraction) * new_weight
            self.weight_ratios += [weight / gain] if gain > 0 else []
            # The distance that 0.4 records can be one round of steps behind its model.
            slack = sum(self.weights.values()) * (gain >= 0 and self.is_from_release_4)
            limits = (gain - slack) / MAX_WEIGHT_RATIO, max(0, gain + slack) * MAX_WEIGHT_RATIO
            assert limits[0] - 1e-3 <= weight <= limits[1] + 1e-3, f"{message}, with the weight {weight:.2f}"

    def check_pending_step(self, name):
        """Check, once, the receipt of the step that `name` saved just before its upgrade, and return its weight."""
        device = self.swarm.devices[name]
        if self.pending_ids[name] is None:
            return 0
        receipt = device.get_receipt(self.pending_ids[name])
        if receipt.generation != self.generation_number:
            return 0
        if not device.call(lambda core, now: core.has_mixed(receipt.update_index, now)):
            # It waits for the directory of the old owner that may have it.
            assert self.expected["workload"] == "stepper" and len(self.swarm.devices) < len(self.pending_ids), receipt
            return 0
        self.pending_ids[name] = None
        has_moved = measure_progress(self.read_tensor(name))[2] > _AGREEMENT
        assert has_moved or not (receipt.scale and receipt.is_scale_exact), f"{receipt} has not moved the model"
        is_step = self.expected["workload"] == "trainer" or not self.is_from_release_4
        return self.weights[name] * bool(receipt.scale and is_step)

    def submit_steps(self):
        running, step = self.list_running(), np.resize([0.0, 1.0, 0.0], len(self.masses[0]))
        names = [each for each in running if each not in "ab" and self.rng.random() < 0.7]
        for _ in range(self.rng.choice([0, 1, 3, 8]) if names else 0):
            before = self.wait_for_agreement()
            receipts = {
                name: self.swarm.submit_update(name, self.flatten_tensor(name, step), step_weight=self.weights[name])
                for name in names
            }
            moved = (self.wait_for_agreement() - before)[1]
            receipts = {name: self.swarm.devices[name].get_receipt(each.update_id) for name, each in receipts.items()}
            assert all(each.scale > 0 for each in receipts.values()), "a step was dropped"
            assert 0 < moved <= 1 + _AGREEMENT, f"steps of 1 have moved the model by {moved}"
            self.new_step_weight += sum(self.weights[name] for name in names)


def measure_progress(values):
    return np.reshape(values, (-1, 3)).mean(axis=0) - 1


def run_seed(release_directory, output_directory, commit, seed):
    """Return the failure of `seed` or None, and its `Rollout.weight_ratios`."""
    logging.disable()
    path = output_directory / f"{commit}-{seed}.txz"
    if not path.exists():
        environment = os.environ | {"PYTHONPATH": f"{release_directory}/src:{release_directory}"}
        command = [sys.executable, Path(__file__).with_name("record_rollout.py"), path, str(seed)]
        if (result := subprocess.run(command, env=environment, capture_output=True, text=True)).returncode:
            return f"the release has failed: {result.stderr.splitlines()[-1]}", []
    rollout = Rollout(path)
    try:
        rollout.run()
    except Exception as error:
        frames = [each.name for each in traceback.extract_tb(error.__traceback__)]
        return f"{rollout.expected['workload']}, {rollout.expected['mixing']}, in {frames[2]}: {error!r}", []
    return None, rollout.weight_ratios


def search_rollouts(commit, first_seed, seed_count, output_directory=None):
    seeds, ratios, failure_count = range(int(first_seed), int(first_seed) + int(seed_count)), [], 0
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(min(8, os.cpu_count())) as executor:
        subprocess.run(
            f"git -C {REPOSITORY} archive {commit} src tests | tar -x -C {directory}", shell=True, check=True
        )
        run = partial(run_seed, directory, Path(output_directory or directory), commit)
        for seed, (failure, seed_ratios) in zip(seeds, executor.map(run, seeds), strict=True):
            ratios, failure_count = ratios + seed_ratios, failure_count + (failure is not None)
            if failure:
                print(f"seed {seed}: {failure}", flush=True)
    print(f"{failure_count} of {len(seeds)} seeds failed")
    if ratios:
        percentiles = {each: round(float(np.percentile(ratios, each)), 2) for each in (0, 10, 50, 90, 100)}
        print(f"in {len(ratios)} merges, the old side's weight over that of its steps: {percentiles}")
    return failure_count


if __name__ == "__main__":
    sys.exit(bool(search_rollouts(*sys.argv[1:])))
