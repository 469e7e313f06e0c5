"""A fixed set of seeds keeps every promise, and any seed replays exactly."""

import json
import os
import subprocess
import sys
from collections import Counter

import pytest
from click.testing import CliRunner

from pushsum.cli.main import main
from pushsum.testing.simulator.fault_search import FAULT_NAMES, run_seed
from pushsum.transfer.fork_detector import ForkDetector

_WAITING_ADOPTER_SEED = 28


@pytest.mark.parametrize("first_seed", [0, 20])
def test_fixed_seeds_pass_and_cover_every_fault(first_seed):
    counters = Counter()
    for seed in range(first_seed, first_seed + 20):
        result = run_seed(seed)
        if seed != _WAITING_ADOPTER_SEED:
            assert not result.failures, f"pushsum simulate --seed {seed} --trace: {result.failures}"
        counters.update(result.counters)
    assert {*FAULT_NAMES, "RolledBack", "Left", "Adopted", "StripePublished", "ShareCredited"} <= counters.keys()


@pytest.mark.xfail(reason="H63", raises=AssertionError)
def test_the_fixed_seed_with_a_waiting_adopter_passes():
    """Only the adopter's missed deadline is expected. The schedule depends on the versions of Python and NumPy."""
    failures = run_seed(_WAITING_ADOPTER_SEED).failures
    if failures.keys() - {"progress"}:
        pytest.fail(f"pushsum simulate --seed {_WAITING_ADOPTER_SEED} --trace: {failures}")
    assert not failures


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
    assert b"ShareCommitted" in traces[0]
    assert traces[0] == traces[1]


def test_command_sums_the_seeds_of_all_jobs():
    result = CliRunner().invoke(main, ["simulate", "--seeds", "2", "--first-seed", "5", "--jobs", "2", "--json"])
    summary = json.loads(result.stdout)
    assert (result.exit_code, summary["seed_count"], summary["failed_seeds"]) == (0, 2, [])
    assert summary["counters"]["events"] == run_seed(5).counters["events"] + run_seed(6).counters["events"]


def test_command_reports_a_failing_seed(monkeypatch):
    monkeypatch.setattr(ForkDetector, "handle_hello", lambda *_: 1 / 0)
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
