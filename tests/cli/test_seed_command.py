"""`pushsum seed` as a real process, with peers that accept no connection."""

import contextlib
import json
import resource
import shutil
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy

import pushsum
from pushsum.cluster import Cluster
from pushsum.cluster.namespaces import enter_namespaces
from pushsum.peer.remote import fetch_devices
from pushsum.testing.nat_lab.lab import NatLab
from tests.peer.support import wait_until


@pytest.fixture
def start_seed(start_command, swarm, tmp_path):
    credentials_path = swarm.enroll_device("seed")

    def start_process(listen="127.0.0.1:0"):
        process = start_command("seed", tmp_path / "seed", "--credentials", credentials_path, "--listen", listen)
        return process, json.loads(process.stdout.readline())["address"]

    return start_process


@pytest.fixture
def open_phone(swarm, tmp_path):
    def open_peer(name, address, value, **options):
        options = {"credentials": swarm.enroll_device(name), "listen": None, "seeds": [address]} | options
        return stack.enter_context(pushsum.Peer(tmp_path / name, model={"w": np.full(50_000, value)}, **options))

    with contextlib.ExitStack() as stack:
        yield open_peer


def test_phones_average_and_answer_queries_through_a_seed_that_is_replaced(
    start_seed, open_phone, run_command, credentials_path, tmp_path
):
    process, address = start_seed()
    first, _ = open_phone("first", address, 0.0, weight=3), open_phone("second", address, 4.0)
    wait_until(lambda: np.allclose(first.get_estimate().tensors["w"], 1, rtol=1e-3))
    process.terminate()
    assert process.wait() == 0
    shutil.rmtree(tmp_path / "seed")
    start_seed(address)
    np.testing.assert_allclose(open_phone("third", address, 9.0, adopt=True).get_estimate().tensors["w"], 1, rtol=1e-3)

    options = ("--credentials", credentials_path, "--seed", address)
    run_command("export", tmp_path / "estimate", *options)
    np.testing.assert_allclose(safetensors.numpy.load_file(tmp_path / "estimate")["w"], 1, rtol=1e-3)
    assert "windows" in run_command("metrics", *options)
    expected = {"peer_count": 3, "joined_weight": 5, "live_weight": 5, "unreachable": []}
    wait_until(lambda: expected.items() <= run_command("audit", *options).items())


def test_queries_say_that_a_seed_has_no_peer(start_seed, run_command, credentials_path, tmp_path):
    options = ("--credentials", credentials_path, "--seed", start_seed()[1])
    for arguments in (["audit"], ["export", tmp_path / "estimate", "--timeout-s", 0.1]):
        assert "it is a dedicated seed" in run_command(*arguments, *options, exit_code=1)["message"]


def test_a_seed_keeps_a_revocation_that_a_peer_has_passed_on(start_seed, open_phone, swarm, run_command, tmp_path):
    process, address = start_seed()
    stolen_path = swarm.enroll_device("stolen")
    run_command("revoke", swarm.directory, "stolen")
    open_phone("first", address, 0.0)
    wait_until(lambda: list((tmp_path / "seed").glob("revocation*")))
    process.terminate()
    process.wait()
    options = ("--credentials", stolen_path, "--seed", start_seed()[1])
    assert "revoked" in run_command("audit", *options, exit_code=1)["message"]


def test_training_jobs_that_know_only_a_seed_found_a_swarm(start_seed, open_phone, swarm, tmp_path):
    def train_round(model, context):
        model["w"] += 1
        return 1

    address = start_seed()[1]
    open_phone("first", address, 2.0, adopt=True)
    options = {
        "credentials": swarm.enroll_device(),
        "listen": None,
        "seeds": [address],
        "weight": 1,
        "max_round_count": 2,
    }
    result = pushsum.run_training_job(tmp_path / "job", {"w": np.zeros(50_000)}, train_round, **options)
    assert result.model["w"].min() > 2.5


def test_a_seed_refuses_the_directory_of_a_peer_or_of_the_swarm(
    start_seed, open_phone, swarm, run_command, credentials_path, tmp_path
):
    open_phone("phone", start_seed()[1], 0.0).close()
    for directory in (tmp_path / "phone", swarm.directory):
        error = run_command("seed", directory, "--credentials", credentials_path, exit_code=1)
        assert "pass a new directory" in error["message"]


def test_phones_behind_real_nat_need_only_a_seed_and_outlive_it(require_lab, swarm, tmp_path):
    def wait_for_value(indexes, expected_value):
        clients = [cluster.get_client(index) for index in indexes]
        wait_until(lambda: all(np.allclose(each.get_estimate().tensors["w"], expected_value, 1e-3) for each in clients))

    with contextlib.ExitStack() as stack:
        lab = stack.enter_context(NatLab(["public", "home", "home_ipv6", "double", "symmetric"]))
        paths, seeds = lab.prepare_peer(0), [f"{lab.get_public_host(0)}:7400"]
        command = [sys.executable, "-m", "pushsum", "seed", tmp_path / "seed", "--credentials", swarm.enroll_device()]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, preexec_fn=lambda: enter_namespaces(paths))
        stack.enter_context(process)
        stack.callback(process.kill)
        assert b"ready" in process.stdout.readline()
        cluster = Cluster(tmp_path / "cluster", swarm_directory=swarm.directory, network=lab, seeds=seeds)
        stack.enter_context(cluster)
        for index in range(1, 5):
            cluster.start_peer(index, model={"w": np.full(8, float(index))})
        wait_for_value(range(1, 5), 2.5)
        wait_until(
            lambda: all(cluster.get_client(index).get_status().reachability == "punchable" for index in (1, 2, 3))
        )
        process.kill()
        cluster.get_client(1).submit_update({"w": np.full(8, 4.0)}, update_id="after")
        wait_for_value(range(1, 4), 3.5)


def test_a_seed_with_a_full_disk_applies_a_revocation_and_keeps_its_connections(
    start_seed, open_phone, swarm, run_command
):
    process, address = start_seed()
    stolen_path = swarm.enroll_device("stolen")
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
    run_command("revoke", swarm.directory, "stolen")
    first, _ = open_phone("first", address, 0.0), open_phone("second", address, 4.0)
    wait_until(lambda: np.allclose(first.get_estimate().tensors["w"], 2, rtol=1e-3))
    assert "revoked" in run_command("audit", "--credentials", stolen_path, "--seed", address, exit_code=1)["message"]


def test_a_seed_that_cannot_create_a_file_keeps_running_and_saves_the_stage_later(start_seed, open_phone, tmp_path):
    """H1161."""
    process, address = start_seed()
    # The write fails as it does without a free inode.
    (path := tmp_path / "seed" / "training.seen").mkdir()
    first, _ = open_phone("first", address, 0.0), open_phone("second", address, 0.0)
    first.wait_for_estimate()
    for index in range(8):
        receipt = first.submit_update({"w": np.ones(50_000)}, update_id=str(index), as_step=True)
        first.wait_for_estimate(mixed_after=receipt)
    assert "retries the write" in next(line for line in process.stderr if path.name in line)
    path.rmdir()
    wait_until(path.is_file)
    assert process.poll() is None


def test_queries_spend_a_budget_only_if_no_peer_without_one_answers(start_seed, open_phone, credentials_path):
    def read_swarm(seeds):
        options = {"credentials": credentials_path, "seeds": seeds}
        assert len(fetch_devices(**options)) == 4
        pushsum.fetch_fleet_metrics(**options)
        return pushsum.fetch_estimate(**options).tensors["w"]

    def count_phone_bytes():
        return sum(each.get_status().counters["bytes_sent"] for each in phones)

    address, values = start_seed()[1], np.random.default_rng(0).standard_normal(50_000)
    host = open_phone("host", address, values, listen="127.0.0.1:0")
    budget = pushsum.Budget(duration_s=3600, network_bytes=1e9, is_paced=False)
    phones = [open_phone(f"phone{i}", address, 0.0, adopt=True, budget=budget, listen="127.0.0.1:0") for i in range(3)]
    wait_until(lambda: all(each.get_status().member_count == 4 for each in (host, *phones)))
    wait_until(lambda: all(each.get_status().is_current for each in (host, *phones)))
    for seeds in 4 * [[address], [phones[0].address, host.address]]:
        initial_bytes = count_phone_bytes()
        np.testing.assert_allclose(read_swarm(seeds), values, atol=1e-2)
        assert count_phone_bytes() - initial_bytes < values.nbytes / 2
    host.close()
    np.testing.assert_allclose(read_swarm([address]), values, atol=1e-2)
