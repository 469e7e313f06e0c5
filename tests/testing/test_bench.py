"""`pushsum bench` on a few real processes. Only counts and correctness are asserted, never speed."""

import asyncio
import json
import math
import time
from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum.cli.main import main
from pushsum.errors import StorageError
from pushsum.testing.benchmark.config import BenchmarkConfig
from pushsum.testing.benchmark.figures import RunRecords
from pushsum.testing.benchmark.runner import RunResult, summarize_runs
from pushsum.testing.oracle import history
from pushsum.testing.scenarios.context import RunContext
from pushsum.testing.scenarios.definition import Scenario
from pushsum.testing.scenarios.in_process_load import submit_updates
from pushsum.testing.workloads import create_workload

SMALL_RUN = "bench --peers 4 --parameters 2000 --round-period 0.1 --link unlimited --warmup-rounds 1 --phase-rounds 4"


def run_bench(directory, arguments):
    return CliRunner().invoke(main, [*SMALL_RUN.split(), "--directory", str(directory), *arguments.split()])


@pytest.mark.parametrize(
    ("arguments", "positive_figures"),
    [
        ("--peers-per-process 2", {"convergence": "bytes_per_parameter"}),
        ("--churn-per-hour 45", {"convergence": "rounds"}),
        ("--peers 3 --churn-per-hour 360", {"convergence": "replaced_peer_count"}),
        (
            "--phase faults --dial-only-fraction 0.25",
            {"convergence": "rounds", "faults_kill": "recovery_s", "faults_pause": "rounds"},
        ),
        ("--no-convergence --phase load --phase idle", {"load": "recovery_s", "idle": "peak_rss_bytes"}),
        (
            # These figures are rates, which need several samples even if a peer pauses for a second.
            "--no-convergence --phase tracking --phase throughput --phase-rounds 40",
            {"tracking": "median_error", "throughput": "updates_per_s"},
        ),
        (
            "--no-convergence --phase outage",
            {"outage_kill": "worst_publish_gap_rounds", "outage_pause": "worst_publish_gap_rounds"},
        ),
        ("--no-convergence --phase suspend", {"suspend": "max_duration_s", "suspend_after_update": "max_duration_s"}),
    ],
)
def test_phases_reach_the_average_of_receipts(tmp_path, arguments, positive_figures):
    result = run_bench(tmp_path, f"--json --set staleness_limit_rounds=50 {arguments}")
    assert result.exit_code == 0, result.output
    report = json.loads(result.stdout)
    assert report["is_correct"] and report["config"]["settings"] == {"staleness_limit_rounds": 50}
    assert report["runs"][0]["figures"].keys() == positive_figures.keys()
    for phase, figures in report["runs"][0]["figures"].items():
        assert figures[positive_figures[phase]] > 0
        assert 0 < figures["error"] <= 1e-3
        assert figures["weight_error"] == 0 and figures["drift"] <= 1e-12
    assert not list(tmp_path.iterdir())


def test_run_that_does_not_converge_fails(tmp_path):
    result = run_bench(tmp_path, "--max-rounds 1 --repeats 2 --slow-fraction 1 --link phone")
    assert result.exit_code == 1
    assert all(f"seed {seed}: phase convergence: convergence:" in result.stdout for seed in (0, 1))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("--set staleness=3", "unknown key 'staleness'"),
        ("--set staleness", "NAME=VALUE"),
        ("--slow-fraction 2", "slow_fraction"),
        ("--round-period 0", "round_period_s"),
        ("--peers 0", "peer_count"),
        ("--parameters 100000000000", "parameter_count must be at most"),
        ("--peers 2 --phase faults", "at least 3 peers"),
        ("--no-convergence", "needs a --phase"),
    ],
)
def test_bad_flags_are_refused(tmp_path, arguments, message):
    result = run_bench(tmp_path, arguments)
    assert result.exit_code != 0 and message in result.stderr


def test_a_failed_in_process_update_fails_the_probe():
    async def submit_update(delta, update_id):
        raise StorageError("the disk is full")

    driver, workload = SimpleNamespace(submit_update=submit_update), create_workload("reference", 1, 10, 0)
    with pytest.raises(StorageError, match="the disk is full"):
        asyncio.run(submit_updates(driver, 0, workload, time.time(), 0, 1000, 1))


def test_summary_skips_runs_that_did_not_measure_a_figure():
    runs = [{"a": math.nan, "c": math.nan}, {"a": 3.0, "b": 5.0}, {"a": 1.0}]
    summary = summarize_runs([RunResult(0, {"phase": figures}, []) for figures in runs])["phase"]
    assert summary["a"] == {"median": 2.0, "min": 1.0, "max": 3.0}
    assert summary["b"]["median"] == 5.0 and math.isnan(summary["c"]["median"])


def test_link_scales_with_the_model_and_the_round():
    phone = BenchmarkConfig(parameter_count=5_000_000, round_period_s=10).create_peer_groups()[0]
    assert (phone.bandwidth_bits_per_s, phone.delay_s) == (20e6, 0.025)
    small = BenchmarkConfig(parameter_count=100_000, round_period_s=1).create_peer_groups()[0]
    assert (small.bandwidth_bits_per_s, small.delay_s) == pytest.approx((4e6, 0.0025))


def test_cpu_time_of_a_shared_process_counts_once(monkeypatch):
    monkeypatch.setattr("psutil.Process", lambda pid: SimpleNamespace(cpu_times=lambda: (1.5, 0.5)))
    cluster = SimpleNamespace(get_pid=lambda index: 7)
    context = RunContext(None, None, SimpleNamespace(bounds=(0, 1)), cluster, None, None)
    assert [context.read_cpu_increase_ms(index) for index in range(3)] == [2000, 0, 0]


def test_publish_gap_is_the_longest_wait_of_a_healthy_peer():
    def create_action(time_s, action, state):
        return history.ActionPerformed(time_s=time_s, event_index=0, action=action, states={2: state})

    completion_times_s = {0: range(12), 1: [0, 1, 2, 3, 7, 8, 9, 10, 11], 2: [0, 1]}
    samples = [
        history.Sampled.model_construct(
            time_s=time_s, peer=peer, estimate=np.zeros(1), counters={"rounds_completed": 1, "updates_published": 1}
        )
        for peer, times_s in completion_times_s.items()
        for time_s in times_s
    ]
    records = [*samples, create_action(2, "kill", "stopped"), create_action(10, "restart", "running")]
    run = RunRecords(Scenario(peer_count=3, swarm={"round_period_s": 1}), None, records)
    assert run.summarize_publish_gaps() == {
        "median_publish_gap_rounds": 2.5,
        "worst_publish_gap_rounds": 4,
        "outage_rounds": 8,
    }
    assert run.summarize_costs(3, 7)["rounds_completed_per_round"] == (1 + 1 / 4) / 2
