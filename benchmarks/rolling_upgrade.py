"""Upgrades a swarm of real processes from an earlier release, one peer at a time and under load.

    python benchmarks/rolling_upgrade.py --old 7888a9b
    python benchmarks/rolling_upgrade.py --old old-venv/bin/python --peers 16 --hold-rounds 20

It prints its figures as JSON. The exit code is 1 if a side stalled, a receipt is missing or the audit does not balance.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import pushsum
from pushsum.cluster.ports import PortAllocator
from pushsum.tensors.safetensors_io import write_safetensors

ROOT = Path(__file__).parents[1]
MAX_ERROR = 1e-3
MAX_CONVERGENCE_ROUNDS = 60
# A restart's fence and a batch's wait for updaters take 7 rounds together.
MAX_STALL_ROUNDS = 12
SEED_COUNT = 3
STOP_METHODS = ("kill", "terminate", "suspend")


@dataclass(frozen=True)
class Release:
    name: str
    interpreter: str
    # Empty for the package that `interpreter` has installed.
    source_directory: str

    def start_command(self, directory, *arguments, **options):
        environment = os.environ | {"PYTHONPATH": self.source_directory, "OPENBLAS_NUM_THREADS": "1"}
        command = [self.interpreter, "-m", "pushsum", *map(str, arguments)]
        return subprocess.Popen(command, cwd=directory, env=environment, stdout=subprocess.PIPE, **options)

    def run_command(self, directory, *arguments):
        process = self.start_command(directory, *arguments, "--json")
        output = process.communicate()[0].decode()
        if process.returncode:
            raise RuntimeError(f"the {self.name} `pushsum {arguments[0]}` exited with {process.returncode}: {output}")
        return json.loads(output)


def load_old_release(revision_or_interpreter, directory):
    if os.path.isfile(revision_or_interpreter):
        return Release("old", os.path.abspath(revision_or_interpreter), "")
    archive = subprocess.check_output(["git", "archive", revision_or_interpreter, "src"], cwd=ROOT)
    subprocess.run(["tar", "x"], input=archive, cwd=directory, check=True)
    return Release("old", sys.executable, str(directory / "src"))


class Device:
    """One peer process, and the contribution that its receipts add up to."""

    def __init__(self, index, directory, address, model, seed):
        self.index, self.directory, self.address = index, directory, address
        self.name = f"peer{index}"
        self.rng = np.random.default_rng([seed, index])
        self.weight = float(self.rng.integers(1, 5))
        self.client = pushsum.Client(directory / f"{self.name}.sock")
        self.contribution = {name: tensor.astype(np.float64) for name, tensor in model.items()}
        self.receipt_count = 0
        self.seeds = []
        self.release = self.process = None

    def start_peer(self, release):
        self.release = release
        arguments = ["peer", self.name, "--credentials", f"{self.name}.credentials", "--model", "model.safetensors"]
        arguments += ["--weight", self.weight, *(f"--seed={seed}" for seed in self.seeds)]
        arguments += ["--listen", self.address] if self.address else ["--dial-only"]
        with open(self.directory / f"{self.name}.log", "ab") as log:
            self.process = release.start_command(self.directory, *arguments, stderr=log)
        if not self.process.stdout.readline():
            raise RuntimeError(f"{self.name} did not start: {Path(log.name).read_text()}")

    def stop_peer(self, method):
        if method == "suspend":
            # The last peers of a side have no receiver for their weight.
            with contextlib.suppress(pushsum.PeerTimeoutError):
                self.client.suspend(timeout_s=10)
        if self.process:
            (self.process.kill if method == "kill" else self.process.terminate)()
            self.process.wait()

    def audit_side(self):
        """Return the audit through this public peer, by its own release. Raise RuntimeError if it does not balance."""
        arguments = ["--credentials", "auditor.credentials", "--seed", self.address]
        return self.release.run_command(self.directory, "audit", *arguments)

    def submit_updates(self, interval_s, as_step, stop_event):
        """Each update adds 1 to this device's element of `counts`, so the average shows every missing receipt."""
        while not stop_event.wait(self.rng.uniform(0, 2 * interval_s)):
            delta = {name: np.zeros(tensor.shape, np.float32) for name, tensor in self.contribution.items()}
            delta["counts"][self.index] = 1
            delta["kernel"][:] = self.rng.normal(0, 0.5, delta["kernel"].shape)
            while True:
                try:
                    receipt = self.client.submit_update(delta, update_id=str(self.receipt_count), as_step=as_step)
                    break
                except (pushsum.PeerUnavailableError, pushsum.PeerStateError):
                    if stop_event.wait(0.1) and self.process.poll() is not None:
                        raise
            self.receipt_count += 1
            for name, tensor in delta.items():
                self.contribution[name] += receipt.scale * tensor.astype(np.float64)


def read_statuses(devices):
    statuses = {}
    for device in devices:
        with contextlib.suppress(pushsum.PeerUnavailableError, pushsum.PeerStateError):
            statuses[device] = device.client.get_status()
    return statuses


def monitor_sides(devices, period_s, stop_event):
    """Return, by side, the most rounds without a newly published update while it had a public peer and another."""
    progressed_at, mixed_indexes = dict.fromkeys(("old", "new"), time.monotonic()), {}
    stall_rounds = dict.fromkeys(progressed_at, 0.0)
    while not stop_event.wait(period_s):
        statuses, now, summaries = read_statuses(devices), time.monotonic(), []
        for name in progressed_at:
            side = {device: status for device, status in statuses.items() if device.release.name == name}
            indexes = {
                device: status.mixed_update_index
                for device, status in side.items()
                if status.group_size > 1 and status.mixed_update_index > mixed_indexes.get(device, 0)
            }
            mixed_indexes |= indexes
            if indexes or len(side) < 2 or not any(device.address for device in side):
                progressed_at[name] = now
            stall_rounds[name] = max(stall_rounds[name], round((now - progressed_at[name]) / period_s, 1))
            current_count = sum(status.is_current for status in side.values())
            waiting_count = sum(status.is_waiting_for_weight for status in side.values())
            withheld_count = sum(status.counters.get("publishes_withheld", 0) for status in side.values())
            summaries.append(
                f"{name}: {len(side):2} peers, {current_count:2} current, {len(indexes):2} published, "
                f"{waiting_count:2} wait for weight, {withheld_count} publishes withheld"
            )
        print(" | ".join(summaries), file=sys.stderr)
    return stall_rounds


def measure_split(devices, round_count, period_s):
    """Wait `round_count` rounds, and return each side's figures for the second half of them."""
    time.sleep(round_count * period_s / 2)
    before = read_statuses(devices)
    time.sleep(round_count * period_s / 2)
    after, figures = read_statuses(devices), {}
    for name in ("old", "new"):
        side = [device for device in devices if device.release.name == name]
        pairs = [(before[device], after[device]) for device in side]
        dial_count = sum(
            end.counters.get("dials_failed", 0) - start.counters.get("dials_failed", 0) for start, end in pairs
        )
        public_device = next(device for device in side if device.address)
        window = public_device.client.get_fleet_metrics(1).latest_window
        figures[name] = {
            "peer_count": len(side),
            "publishing_peer_count": sum(end.mixed_update_index > start.mixed_update_index for start, end in pairs),
            "failed_dials_per_peer_round": round(dial_count / len(side) / (round_count / 2), 3),
            "split_status_count": sum(end.incompatible_version is not None for _, end in pairs),
            "fleet_peer_count": window and window.peer_count,
            "fleet_split_fraction": window and window.split_fraction,
            "audited_peer_count": public_device.audit_side()["peer_count"],
        }
    return figures


def check_average(devices, period_s):
    """Wait until every estimate is within `MAX_ERROR` of the receipts' average, in each tensor."""
    weights = np.array([device.weight for device in devices])
    target = {
        name: np.average([device.contribution[name] for device in devices], axis=0, weights=weights)
        for name in devices[0].contribution
    }
    started_at, error, round_count = time.monotonic(), np.inf, 0.0
    while error > MAX_ERROR and round_count < MAX_CONVERGENCE_ROUNDS:
        time.sleep(period_s)
        estimates = [device.client.get_estimate().tensors for device in devices]
        round_count = (time.monotonic() - started_at) / period_s
        error = max(
            np.linalg.norm(each[name] - tensor) / np.linalg.norm(tensor)
            for each in estimates
            for name, tensor in target.items()
        )
    receipt_counts = np.array([device.receipt_count for device in devices])
    differences = [(each["counts"] / target["counts"] - 1) * receipt_counts for each in estimates]
    return {
        "receipt_count": int(receipt_counts.sum()),
        "miscounted_receipt_count": int(np.abs(np.rint(differences)).sum(axis=1).max()),
        "convergence_rounds": round(round_count, 1),
        "error": float(error),
    }


def create_devices(options, directory, old, new, ports):
    """Return the devices in the order of their upgrades. The first and the last are dial-only."""
    rng, count = random.Random(options.seed), options.peers
    kernel = np.random.default_rng(options.seed).normal(size=options.parameters).astype(np.float32)
    model = {"counts": np.zeros(count, np.float32), "kernel": kernel}
    write_safetensors(directory / "model.safetensors", model)
    addresses = {index: f"127.0.0.1:{ports.allocate_port(index)}" for index in range(2, count - 1, 4)}
    devices = [Device(index, directory, addresses.get(index), model, options.seed) for index in range(count)]
    first_address = addresses[2]
    for device in devices:
        device.seeds = rng.sample(list(addresses.values()), min(SEED_COUNT, len(addresses)))
        if device.address:
            device.seeds.append(first_address)
    settings = ["--round-period-s", options.round_period_s, "--metrics-window-s", 6 * options.round_period_s]
    settings += ["--departure-timeout-s", options.departure_timeout_rounds * options.round_period_s]
    old.run_command(directory, "init", "swarm", *settings)
    # Each release must accept the credentials that the other has issued.
    names = rng.sample([device.name for device in devices], count)
    old.run_command(directory, "enroll", "swarm", "auditor", *names[::2])
    new.run_command(directory, "enroll", "swarm", *names[1::2])
    return devices


def upgrade_under_load(options, devices, new):
    period_s, stop_event, figures = options.round_period_s, threading.Event(), {}
    with ThreadPoolExecutor(len(devices) + 1) as executor:
        loads = [
            executor.submit(device.submit_updates, 2 * period_s, options.as_steps, stop_event) for device in devices
        ]
        monitor = executor.submit(monitor_sides, devices, period_s, stop_event)
        try:
            time.sleep(5 * period_s)
            for device, method in zip(devices, itertools.cycle(options.stop_methods)):
                if device.index == len(devices) // 2:
                    figures["halfway"] = measure_split(devices, options.hold_rounds, period_s)
                device.stop_peer(method)
                device.start_peer(new)
                time.sleep(options.interval_rounds * period_s)
        finally:
            stop_event.set()
    for load in loads:
        load.result()
    return figures | {"max_stall_rounds": monitor.result()}


def run_upgrade(options, directory):
    old, new = load_old_release(options.old, directory), Release("new", sys.executable, str(ROOT / "src"))
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortAllocator("127.0.0.1", None, 1)))
        devices = create_devices(options, directory, old, new, ports)
        for device in sorted(devices, key=lambda each: each.address is None):
            stack.callback(device.stop_peer, "kill")
            device.start_peer(old)
        for device in devices:
            device.client.wait_for_estimate()
        figures = upgrade_under_load(options, devices, new) | check_average(devices, options.round_period_s)
        audit = devices[2].audit_side()
    return figures | {"expected_weight": sum(device.weight for device in devices), "audit": audit}


def list_failures(figures):
    audit, sides = figures["audit"], figures["halfway"].values()
    checks = {
        "a side stalled": max(figures["max_stall_rounds"].values()) <= MAX_STALL_ROUNDS,
        "a peer published nothing halfway": all(each["publishing_peer_count"] == each["peer_count"] for each in sides),
        "an estimate is not the receipts' average": figures["error"] <= MAX_ERROR,
        "a receipt is missing or counts twice": figures["miscounted_receipt_count"] == 0,
        "the audit lacks weight": audit["is_balanced"] and audit["live_weight"] == figures["expected_weight"],
    }
    return [failure for failure, has_passed in checks.items() if not has_passed]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--old", required=True, help="a git revision, or an interpreter that has the old release")
    parser.add_argument("--peers", type=int, default=64, help="a quarter are public, and the others dial-only")
    parser.add_argument("--parameters", type=int, default=20_000)
    parser.add_argument("--round-period-s", type=float, default=1.0)
    parser.add_argument("--interval-rounds", type=float, default=1.0, help="the pause after each upgrade")
    parser.add_argument("--hold-rounds", type=int, default=64, help="the pause once half of the peers are upgraded")
    parser.add_argument("--departure-timeout-rounds", type=int, default=30, help="a real rollout outlasts it too")
    parser.add_argument("--stop-methods", nargs="+", choices=STOP_METHODS, default=STOP_METHODS, help="used in turn")
    parser.add_argument("--as-steps", action="store_true", help="submit training steps instead of plain updates")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the logs and disks")
    options = parser.parse_args()
    if options.peers < 8:
        parser.error(f"--peers must be at least 8 for a public peer in each half, got {options.peers}")
    if options.output_directory:
        options.output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        figures = run_upgrade(options, Path(options.output_directory or temporary_directory).absolute())
    failures = list_failures(figures)
    print(json.dumps(figures | {"failures": failures}, indent=2))
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
