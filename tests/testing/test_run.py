"""`pushsum run` and `pushsum check` on real processes."""

import contextlib
import json
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from pushsum.testing.oracle import history

EXAMPLES = Path(__file__).parents[2] / "examples" / "scenarios"


def start_command(*arguments):
    command = [sys.executable, "-m", "pushsum", *map(str, arguments), "--json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def read_result(process, expected_exit_code=0):
    output = process.communicate()[0]
    assert process.returncode == expected_exit_code, output
    return json.loads(output)


def run_example(name, *arguments, max_mass_drift=1e-12):
    result = read_result(start_command("run", EXAMPLES / f"{name}.toml", *arguments))
    assert result["violations"] == []
    assert result["weight_error"] == 0
    assert result["mass_drift"] <= max_mass_drift
    assert result["tensor_error"] <= 1e-3
    return result


def test_crashes_under_load_lose_nothing(tmp_path):
    result = run_example("crashes", "--report", tmp_path / "report.html")
    assert result["departed_weight"] == 0
    assert result["error_against_receipts"] <= 1e-3
    assert result["update_count"] > result["peer_count"]
    assert "Weight ledger" in (tmp_path / "report.html").read_text(encoding="utf-8")


def test_departed_weight_equals_the_destroyed_disks():
    result = run_example("departures")
    assert result["departed_weight"] > 0
    assert result["promises_kept"]["exactly_once"]


def test_destroyed_disks_whose_updates_were_final_leave_the_receipts_average(tmp_path):
    path = tmp_path / "uninstalls.toml"
    path.write_text(
        "peer_count = 6\nduration_s = 14\n[swarm]\nround_period_s = 0.2\n"
        "[load]\nupdate_period_s = 0.2\nend_s = 2\nparameter_count = 100_000\n"
        '[[faults]]\naction = "destroy"\nat_s = 14\npeers = [0, 1, 2, 3]'
    )
    result = read_result(start_command("run", path))
    assert result["departed_weight"] > 0
    assert result["error_against_receipts"] <= 1e-3


def test_old_disks_count_no_update_twice(tmp_path):
    # Both copies of a disk keep its rounding remainder.
    result = run_example("old-disks", "--output-directory", tmp_path, max_mass_drift=1e-3)
    assert result["counters"]["rollbacks"] == 2
    # A run that is interrupted in the middle of a copy cannot be resumed.
    path = tmp_path / "history.jsonl"
    lines = path.read_bytes().splitlines(keepends=True)
    last_copy_index = max(index for index, line in enumerate(lines) if b'"disk_copied"' in line)
    path.write_bytes(b"".join(lines[: last_copy_index + 1]))
    process = start_command("run", EXAMPLES / "old-disks.toml", "--output-directory", tmp_path)
    assert "interrupted while a copied disk started" in str(read_result(process, expected_exit_code=1))


def test_settled_swarm_keeps_its_average_when_most_weight_is_killed():
    result = run_example("mass-kill")
    assert result["promises_kept"]["stability"]
    assert result["error_against_receipts"] <= 1e-3


def test_split_groups_converge_alone_and_reconcile():
    result = run_example("split")
    assert result["departed_weight"] == 0
    assert result["error_against_receipts"] <= 1e-3


def test_rollback_under_training_and_faults_keeps_every_promise(tmp_path):
    path = tmp_path / "rollback.toml"
    path.write_text(
        "peer_count = 4\nduration_s = 5\nadopt = true\n[swarm]\nround_period_s = 0.2\n"
        '[load]\nworkload = "training"\nupdate_period_s = 0.2\n'
        '[[faults]]\naction = "kill"\nat_s = 1.5\nduration_s = 2\n[[faults]]\naction = "publish"\nat_s = 2\n'
        '[[faults]]\naction = "join"\nat_s = 3'
    )
    result = read_result(start_command("run", path))
    assert result["counters"]["generation_bytes_sent"] > 0
    assert result["tensor_error"] <= 1e-3


def test_training_reaches_the_sum_of_its_steps_at_the_scales_of_their_final_receipts(tmp_path):
    path = tmp_path / "training.toml"
    path.write_text(
        'peer_count = 4\nduration_s = 5\n[swarm]\nround_period_s = 0.2\n[load]\nworkload = "training"\n'
        "update_period_s = 0.2"
    )
    result = read_result(start_command("run", path))
    assert result["update_count"] > 0
    assert result["error_against_receipts"] <= 1e-3


def test_training_under_faults_is_fully_receipted(tmp_path):
    path = tmp_path / "training.toml"
    path.write_text(
        "peer_count = 4\nduration_s = 5\nadopt = true\n[swarm]\nround_period_s = 0.2\n"
        '[load]\nworkload = "training"\nupdate_period_s = 0.2\n'
        '[[faults]]\naction = "kill"\ninterval_s = 1.5\nduration_s = 0.3\n[[faults]]\naction = "join"\nat_s = 2'
    )
    result = read_result(start_command("run", path))
    assert result["update_count"] > 0
    assert result["tensor_error"] <= 1e-3


def test_pairs_reach_the_average_of_receipts_through_kills(tmp_path):
    path = tmp_path / "pairs.toml"
    scenario = (EXAMPLES / "crashes.toml").read_text(encoding="utf-8")
    path.write_text(scenario.replace("[swarm]", '[swarm]\nmixing = "pairs"'))
    assert read_result(start_command("run", path))["error_against_receipts"] <= 1e-3


def test_broken_promise_gives_exit_code_1(tmp_path):
    path = tmp_path / "impossible.toml"
    path.write_text("peer_count = 3\n[swarm]\nround_period_s = 0.1\n[checks]\ntarget_error = 1e-30")
    result = read_result(start_command("run", path), expected_exit_code=1)
    assert [name for name, is_kept in result["promises_kept"].items() if not is_kept] == ["convergence"]


def test_machine_that_starts_late_gets_a_warning(tmp_path):
    path = tmp_path / "late.toml"
    path.write_text(
        "peer_count = 2\nduration_s = 5\n[swarm]\nround_period_s = 0.1\n[load]\nupdate_period_s = 1\n"
        "[checks]\nconvergence_rounds = 2000"
    )
    result = read_result(start_command("run", path, "--start-time", time.time() - 10))
    assert result["update_count"] == 0
    assert result["warnings"][0].startswith("machine 0 was ready")


def wait_for_receipts(process, history_path, count):
    while process.poll() is None:
        records = history.read_history(history_path) if history_path.exists() else ()
        if sum(isinstance(record, history.UpdateAcknowledged) for record in records) >= count:
            return
        time.sleep(0.05)
    pytest.fail(f"the run ended with exit code {process.returncode} before {count} receipts")


def test_run_on_three_machines_survives_one_crash_and_one_loss(tmp_path, free_port_range):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(
        "peer_count = 6\nduration_s = 10\n[swarm]\nround_period_s = 0.2\n[load]\nupdate_period_s = 0.2"
    )
    read_result(start_command("init", tmp_path / "swarm", "--round-period-s", 0.2))
    # Starting takes over 10 s on two busy cores, and must not use up the phase with updates.
    start_time = time.time() + 20

    def start_machine(index, *arguments):
        return start_command(
            *("run", scenario_path, "--machine-count", 3, "--machine-index", index, "--swarm", tmp_path / "swarm"),
            *("--host", "127.0.0.1", "--base-port", free_port_range[2 * index], "--start-time", start_time),
            *("--seed", f"127.0.0.1:{free_port_range[0]}", "--output-directory", tmp_path / str(index), *arguments),
        )

    processes = [start_machine(index) for index in range(3)]
    try:
        for index, arguments in ((1, ()), (2, ("--abandon",))):
            wait_for_receipts(processes[index], tmp_path / str(index) / "history.jsonl", 20)
            processes[index].kill()
            processes[index].communicate()
            processes[index] = start_machine(index, *arguments)
        summary_paths = [read_result(process)["summary_path"] for process in processes]
    finally:
        for process in processes:
            process.kill()
    result = read_result(start_command("check", *summary_paths))
    assert (result["peer_count"], result["weight_error"]) == (4, 0)
    assert result["departed_weight"] > 0
    error = read_result(start_command("check", *summary_paths[:2]), expected_exit_code=1)
    assert "summary of machine 2" in error["message"]


@pytest.fixture
def free_port_range():
    """Six consecutive free ports, below the range that the kernel hands out."""
    for lock_port in range(21_000, 30_000, 7):
        ports = range(lock_port + 1, lock_port + 7)
        # The peers bind their ports seconds later. Listening on `lock_port` keeps concurrent test runs out until then.
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", lock_port)):
            for port in ports:
                socket.create_server(("", port)).close()
            yield ports
            return
    pytest.fail("no six consecutive ports are free")
