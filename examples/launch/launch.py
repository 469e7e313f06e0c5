"""An operator's launch on real processes: enroll, start seeds, train, revoke a faulty phone, and roll back.

Run `python examples/launch/launch.py DIRECTORY` with a new directory, and open DIRECTORY/watch/report.html.
It prints each command on standard error, and a JSON summary on standard output.
"""

import argparse
import contextlib
import json
import os
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

from app import MAX_WEIGHT, create_model

from pushsum.tensors.safetensors_io import write_safetensors

PHONE_NAMES = ["phone-1", "phone-2", "phone-3"]
SEED_NAMES = ["seed-1", "seed-2"]
PEER_NAMES = ["peer-1", "peer-2"]
FAULTY_NAME = "phone-2"
_WAIT_TIMEOUT_S = 120


def build_command(arguments):
    print("$ pushsum", shlex.join(arguments), file=sys.stderr)
    return [sys.executable, "-m", "pushsum", *arguments, "--json"]


def run_command(*arguments):
    """Return the last JSON object that the command prints."""
    return json.loads(subprocess.check_output(build_command(arguments)).splitlines()[-1])


def start_server(stack, *arguments):
    """Start a command that runs until `stack` closes. Return its first JSON object, and an iterator over the others."""
    process = stack.enter_context(subprocess.Popen(build_command(arguments), stdout=subprocess.PIPE))
    stack.callback(process.terminate)
    results = map(json.loads, process.stdout)
    return next(results), results


def wait_for_result(read_result, is_expected):
    """Repeat a read, because a change takes a few rounds to reach the peer that answers."""
    deadline = time.monotonic() + _WAIT_TIMEOUT_S
    while not is_expected(result := read_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"after {_WAIT_TIMEOUT_S} s, the result is still {result}")
    return result


def train_night(names, seed_options, faulty_name=None):
    """Run one short job on each phone, each in its own process."""
    commands = [
        [sys.executable, "app.py", name, *seed_options, *["--faulty"] * (name == faulty_name)] for name in names
    ]
    processes = [subprocess.Popen(command) for command in commands]
    if any(exit_codes := [process.wait() for process in processes]):
        raise RuntimeError(f"the jobs of {names} ended with the exit codes {exit_codes}")


def start_swarm(stack):
    """Enroll all devices, start the seeds and the operator's peers, and return the options that name the seeds."""
    # Rounds are short for the example, so the staleness limit is raised with them.
    run_command("init", "swarm", "--round-period-s=0.1", "--staleness-limit-rounds=4000", "--metrics-window-s=1")
    run_command("enroll", "swarm", "watcher", *SEED_NAMES, *PEER_NAMES)
    run_command("enroll", "swarm", *PHONE_NAMES, "--steps-only", f"--max-weight={MAX_WEIGHT}")
    seed_options = []
    for name in SEED_NAMES:
        options = f"--credentials={name}.credentials", "--listen=127.0.0.1:0", *seed_options
        seed, _ = start_server(stack, "seed", name, *options, "--log-level=error")
        seed_options.append(f"--seed={seed['address']}")
    # Seeds hold no model. These peers serve it between the nights. One alone would not be current.
    write_safetensors("initial.safetensors", create_model())
    for name in PEER_NAMES:
        options = f"--credentials={name}.credentials", "--model=initial.safetensors", "--listen=127.0.0.1:0"
        start_server(stack, "peer", name, *options, *seed_options, "--log-level=error")
    return seed_options


def run_launch(stack, seed_options):
    def wait_for_loss(is_expected):
        started_at = time.time()
        scored = (each for each in samples if each["time_s"] > started_at and each["loss"] is not None)
        return wait_for_result(lambda: next(scored), is_expected)["loss"]

    def list_devices():
        return run_command("peers", "--sort=step_weight", "--reverse", *reader_options)["devices"]

    reader_options = "--credentials=watcher.credentials", *seed_options
    options = "--evaluate=app:compute_loss", "--output-directory=watch", "--metrics-listen=127.0.0.1:0"
    _, samples = start_server(stack, "watch", *options, "--interval-s=2", *reader_options)
    initial_loss = wait_for_loss(lambda sample: sample["generation"] == 0)
    train_night(PHONE_NAMES, seed_options)
    best_loss = wait_for_loss(lambda sample: sample["loss"] < 0.9 * initial_loss)
    train_night(PHONE_NAMES, seed_options, FAULTY_NAME)
    faulty_loss = wait_for_loss(lambda sample: sample["loss"] > 1.1 * best_loss)

    devices = wait_for_result(list_devices, lambda rows: rows[0]["name"] and rows[0]["step_weight"] > 10_000)
    suspect_name = devices[0]["name"]
    run_command("revoke", "swarm", suspect_name, "--socket=peer-1.sock")
    run_command("publish", "swarm", "watch/best.safetensors", "--socket=peer-1.sock")
    restored_loss = wait_for_loss(lambda sample: sample["generation"] == 1)

    train_night([name for name in PHONE_NAMES if name != suspect_name], seed_options)
    final_loss = wait_for_loss(lambda sample: sample["loss"] < 0.9 * restored_loss)
    devices = wait_for_result(list_devices, lambda rows: rows[0]["state"] == "revoked")
    return {
        "best_loss": best_loss,
        "faulty_loss": faulty_loss,
        "restored_loss": restored_loss,
        "final_loss": final_loss,
        "states": {each["name"]: each["state"] for each in devices},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    if (directory := parser.parse_args().directory).exists():
        parser.error(f"{directory} already exists")
    directory.mkdir(parents=True)
    shutil.copy(Path(__file__).with_name("app.py"), directory)
    os.chdir(directory)
    with contextlib.ExitStack() as stack:
        print(json.dumps(run_launch(stack, start_swarm(stack))))


if __name__ == "__main__":
    main()
