"""A fixed set of seeds keeps every promise, and any seed replays exactly."""

import json
import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from pushsum.cli.main import main
from pushsum.engine.engine import Engine
from pushsum.testing.simulator.fault_search import BASIC_FAULT_NAMES, run_seed
from pushsum.testing.simulator.faults import FAULTS
from pushsum.testing.simulator.schedules import SCHEDULES

RANDOM_FAULT_NAMES = (*FAULTS, "address_families", "blocked_pairs")


@pytest.mark.parametrize("seed", range(30))
def test_seed_keeps_every_promise(seed):
    assert run_seed(seed, BASIC_FAULT_NAMES).failures == {}, f"run_seed({seed}, BASIC_FAULT_NAMES, print)"


@pytest.mark.parametrize("name", SCHEDULES)
@pytest.mark.parametrize("seed", range(2))
def test_schedule_keeps_every_promise(name, seed):
    result = run_seed(seed, [name])
    assert result.failures == {}, f"pushsum simulate --seed {seed} --fault {name} --trace"
    assert result.counters[name] == 1


@pytest.mark.parametrize("name", RANDOM_FAULT_NAMES)
def test_fault_is_injected_and_keeps_every_promise(name):
    seed = RANDOM_FAULT_NAMES.index(name)
    result = run_seed(seed, ["update", name])
    assert result.failures == {}, f"pushsum simulate --seed {seed} --fault update --fault {name} --trace"
    assert result.counters[name] > 0


def test_life_cycle_restarts_each_peer_dozens_of_times():
    assert run_seed(2, ["life_cycle"]).counters["restarts"] >= 72


def test_trace_is_identical_in_other_processes():
    traces = [
        subprocess.run(
            [sys.executable, "-m", "pushsum", "simulate", "--seed", "3", "--trace"],
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            capture_output=True,
            check=True,
        ).stderr
        for hash_seed in ("1", "2")
    ]
    assert b"BlockApplied" in traces[0]
    assert traces[0] == traces[1]


def test_command_sums_the_seeds_of_all_jobs():
    result = CliRunner().invoke(main, ["simulate", "--seeds", "2", "--first-seed", "5", "--jobs", "2", "--json"])
    summary = json.loads(result.stdout)
    assert (result.exit_code, summary["seed_count"], summary["failed_seeds"]) == (0, 2, [])
    assert summary["counters"]["events"] == run_seed(5).counters["events"] + run_seed(6).counters["events"]


def test_command_reports_a_failing_seed(monkeypatch):
    monkeypatch.setattr(Engine, "start_round", lambda *_: 1 / 0)
    result = CliRunner().invoke(main, ["simulate", "--seed", "4", "--json"])
    assert (result.exit_code, json.loads(result.stdout)["failed_seeds"]) == (1, [4])
    assert "ZeroDivisionError" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--slow-fraction", "0.1"], "--slow-fraction needs --peers"),
        (["--peers", "4", "--seeds", "2"], "--seeds cannot be combined with --peers"),
        (["--trace"], "--trace needs --seed"),
        (["--peers", "4", "--slow-fraction", "2"], "slow_fraction must be between 0 and 1"),
        (["--peers", "4", "--set", "round_period=1"], "did you mean 'round_period_s'"),
        (["--peers", "4", "--set", "mixing=rings"], "mixing must be one of"),
        (["--peers", "4", "--set", "round_period_s"], "--set expects NAME=VALUE"),
        (["--peers", "20000", "--parameters", "5000000"], "peer_count * parameter_count"),
    ],
)
def test_command_refuses_bad_options(arguments, expected_message):
    result = CliRunner().invoke(main, ["simulate", *arguments])
    assert result.exit_code != 0
    assert expected_message in result.stderr
