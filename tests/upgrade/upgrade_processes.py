"""Upgrades a swarm of real processes from a release, which also creates the swarm and its credentials.

    python tests/upgrade/upgrade_processes.py COMMIT groups|pairs average|generation|train

It needs the repository's history. Six peers of 300,000 parameters run the release until one has suspended and the
others are killed under load. They then start on this tree, one at a time.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import pushsum

PEER_COUNT, SIZE, TIMEOUT_S = 6, 300_000, 120
REPOSITORY = Path(__file__).parents[2]


def create_vector(*seeds):
    return np.random.default_rng(seeds).standard_normal(SIZE, np.float32)


def get_options(index, addresses):
    seeds = [each for each in addresses[:2] if each != addresses[index]]
    return {"credentials": f"p{index}.credentials", "listen": addresses[index], "seeds": seeds, "weight": index + 1.0}


def report(index, **fields):
    Path(f"report{index}.partial").write_text(json.dumps(fields))
    os.replace(f"report{index}.partial", f"report{index}.json")


def run_averaging_peer(index, addresses, is_upgraded, has_generation):
    with pushsum.Peer(f"data{index}", model={"w": create_vector(index)}, **get_options(index, addresses)) as peer:
        if is_upgraded:
            # The update after the last reported one may or may not have been saved.
            count = json.loads(Path(f"report{index}.json").read_text())["count"] + 1
            for number in (count - 1, count):
                delta, generation = {"w": create_vector(index, number)}, int(has_generation)
                receipt = peer.submit_update(delta, update_id=f"u{number}", generation=generation)
                assert receipt.update_index == number
            assert peer.wait_for_estimate(timeout_s=TIMEOUT_S, mixed_after=peer.get_receipt(f"u{count - 1}")).is_current
            while not Path("stop").exists():
                np.save(f"partial{index}.npy", peer.get_estimate().tensors["w"])
                os.replace(f"partial{index}.npy", f"estimate{index}.npy")
                time.sleep(0.2)
            return
        if has_generation and index == 0:
            peer.install_generation(pushsum.sign_generation("swarm", {"w": create_vector(99)}))
        while has_generation and peer.get_estimate().generation != 1:
            time.sleep(0.1)
        for number in range(1, 10_000):
            peer.submit_update({"w": create_vector(index, number)}, update_id=f"u{number}")
            report(index, count=number)
            time.sleep(0.3)
            if index == PEER_COUNT - 1 and number == 8:
                peer.suspend()
                return


def run_trainer(index, addresses, is_upgraded):
    """Each step raises every value, so the mean of a model is its age."""
    model = {"w": np.zeros(SIZE, np.float32)}
    with pushsum.Peer(f"data{index}", model=model, **get_options(index, addresses)) as peer:
        trainer = pushsum.Trainer(peer, model, pushsum.TrainerSettings(steps_per_update=5))
        levels, first_step_count = [], trainer.step_count
        while not Path("stop").exists():
            if not is_upgraded or Path("train").exists():
                model["w"] += 0.01
                trainer.step()
            levels.append(float(peer.get_estimate().tensors["w"].mean()))
            report(
                index,
                level=levels[-1],
                drop=float((np.maximum.accumulate(levels) - levels).max()),
                steps=first_step_count,
            )
            time.sleep(0.05)


def wait_until(condition, processes):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert not any(each.poll() for each in processes), "a peer has failed"
        assert time.monotonic() < deadline, f"the condition was still false after {TIMEOUT_S} s"
        time.sleep(0.1)


class Run:
    def __init__(self, commit, mixing, workload):
        self.workload, self.processes, self.addresses = workload, [], []
        Path("release").mkdir()
        subprocess.run(f"git -C {REPOSITORY} archive {commit} src | tar -x -C release", shell=True, check=True)
        self.run_command(
            "release", "init", "swarm", "--round-period-s", "0.5", *["--mixing", mixing] * (mixing == "pairs")
        )
        for index in range(PEER_COUNT):
            self.run_command("release", "enroll", "swarm", f"p{index}")
            with socket.create_server(("127.0.0.1", 0)) as listener:
                self.addresses.append(f"127.0.0.1:{listener.getsockname()[1]}")

    def run_command(self, tree, *arguments):
        environment = os.environ | {"PYTHONPATH": f"{tree}/src"}
        subprocess.run(
            [sys.executable, "-m", "pushsum", *arguments], env=environment, check=True, stdout=subprocess.DEVNULL
        )

    def start_peer(self, tree, index):
        arguments = [__file__, "peer", self.workload, str(index), str(int(tree == REPOSITORY)), *self.addresses]
        self.processes.append(
            subprocess.Popen([sys.executable, *arguments], env=os.environ | {"PYTHONPATH": f"{tree}/src"})
        )

    def read_reports(self, key):
        paths = [Path(f"report{index}.json") for index in range(PEER_COUNT)]
        return [json.loads(each.read_text())[key] if each.exists() else 0 for each in paths]

    def kill_peers(self, processes):
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
            self.processes.remove(process)

    def stop_and_audit(self):
        Path("stop").touch()
        assert not any(each.wait(TIMEOUT_S) for each in self.processes)
        self.run_command(REPOSITORY, "audit", *(f"data{index}" for index in range(PEER_COUNT)))

    def upgrade_averaging(self):
        wait_until(
            lambda: min(self.read_reports("count")[:-1]) >= 20 and self.processes[-1].poll() == 0, self.processes
        )
        self.kill_peers(self.processes.copy())
        weights, counts = np.arange(1.0, PEER_COUNT + 1), self.read_reports("count")
        models = [create_vector(99 if self.workload == "generation" else index) for index in range(PEER_COUNT)]
        deltas = [
            sum(create_vector(index, n + 1).astype(float) for n in range(count + 1))
            for index, count in enumerate(counts)
        ]
        target = np.average(np.add(models, deltas), 0, weights)
        for index in reversed(range(PEER_COUNT)):
            self.start_peer(REPOSITORY, index)
            time.sleep(1.5)

        def measure_error():
            paths = [Path(f"estimate{index}.npy") for index in range(PEER_COUNT)]
            return max(
                np.linalg.norm(np.load(each) - target) if each.exists() else np.inf for each in paths
            ) / np.linalg.norm(target)

        wait_until(lambda: measure_error() < 1e-3, self.processes)
        time.sleep(3)
        error = measure_error()
        self.stop_and_audit()
        holdings = pushsum.read_holdings(*(f"data{index}" for index in range(PEER_COUNT)))
        drift = np.abs(holdings.mass["w"] / holdings.weight - target).max()
        print(f"error {error:.2g}, weight {holdings.weight!r} of {float(weights.sum())!r}, mass drift {drift:.2g}")
        assert error < 1e-3 and holdings.weight == weights.sum() and drift < 1e-9

    def upgrade_trainers(self):
        for level in (0.5, 1.0, 1.5):
            wait_until(lambda level=level: self.read_reports("level")[0] > level, self.processes)
            self.kill_peers(self.processes[-2:])
        old_levels = self.read_reports("level")
        for index in (5, 3, 0, 4, 1, 2):
            self.start_peer(REPOSITORY, index)
            time.sleep(2)
        wait_until(lambda: min(self.read_reports("level")) >= 0.95 * max(old_levels), self.processes)
        idle_drop = max(self.read_reports("drop"))
        Path("train").touch()
        wait_until(lambda: min(self.read_reports("level")) > max(old_levels) + 0.5, self.processes)
        self.stop_and_audit()
        drop, step_counts = max(self.read_reports("drop")), self.read_reports("steps")
        print(f"old levels {np.round(old_levels, 2)}, largest drop {idle_drop:.2g} and {drop:.2g} with training")
        assert idle_drop < 0.06 and min(step_counts) > 0


def run_upgrade(commit, mixing, workload):
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        run = Run(commit, mixing, workload)
        try:
            for index in range(PEER_COUNT):
                run.start_peer("release", index)
            run.upgrade_trainers() if workload == "train" else run.upgrade_averaging()
        finally:
            run.kill_peers(run.processes.copy())


def run_peer(workload, index, is_upgraded, *addresses):
    if workload == "train":
        run_trainer(int(index), addresses, is_upgraded == "1")
    else:
        run_averaging_peer(int(index), addresses, is_upgraded == "1", workload == "generation")


if __name__ == "__main__":
    run_peer(*sys.argv[2:]) if sys.argv[1] == "peer" else run_upgrade(*sys.argv[1:])
