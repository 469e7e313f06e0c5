"""`pushsum bench` on a few real processes. Only counts and correctness are asserted, never speed."""

import asyncio
import json
import math
from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum.cli.main import main
from pushsum.cluster import Cluster
from pushsum.errors import StorageError
from pushsum.settings import SwarmSettings
from pushsum.testing.benchmark.config import BenchmarkConfig
from pushsum.testing.benchmark.convergence import sample_errors
from pushsum.testing.benchmark.probes import Usage, start_updates, stop_updates
from pushsum.testing.benchmark.runner import RunResult, summarize_runs
from pushsum.testing.benchmark.swarm import BenchmarkSwarm, WrongAnswerError
from pushsum.testing.benchmark.usage import UsageInterval
from pushsum.testing.workloads import create_workload

SMALL_RUN = "bench --peers 4 --parameters 2000 --round-period 0.1 --link unlimited --warmup-rounds 1 --phase-rounds 4"


def run_bench(directory, arguments):
    return CliRunner().invoke(main, [*SMALL_RUN.split(), "--directory", str(directory), *arguments.split()])


@pytest.mark.parametrize(
    ("arguments", "phases"),
    [
        ("--phase load --phase idle --churn-per-hour 45", {"churn", "load", "idle"}),
        ("--phase faults --phase throughput --dial-only-fraction 0.25", {"faults", "throughput"}),
    ],
)
def test_phases_reach_the_average_of_receipts(tmp_path, arguments, phases):
    result = run_bench(tmp_path, f"--json --set staleness_limit_rounds=50 {arguments}")
    assert result.exit_code == 0, result.output
    report = json.loads(result.stdout)
    figures = report["runs"][0]["figures"]
    assert figures.keys() == {"swarm", "convergence"} | phases
    assert report["is_correct"] and report["config"]["settings"] == {"staleness_limit_rounds": 50}
    assert 0 < figures["convergence"]["error"] <= 1e-3
    assert figures["convergence"]["pushes_per_peer"] > 1 and figures["convergence"]["bytes_per_parameter"] > 1
    assert figures["swarm"]["weight_error"] == 0 and figures["swarm"]["drift"] <= 1e-12
    assert figures["swarm"]["process_count"] == 4
    assert not list(tmp_path.iterdir())


def test_run_that_does_not_converge_fails(tmp_path):
    result = run_bench(tmp_path, "--max-rounds 1 --repeats 2 --slow-fraction 1 --link phone")
    assert result.exit_code == 1
    assert "seed 0: convergence.error" in result.stdout and "seed 1: convergence.error" in result.stdout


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
    ],
)
def test_bad_flags_are_refused(tmp_path, arguments, message):
    result = run_bench(tmp_path, arguments)
    assert result.exit_code != 0 and message in result.stderr


def test_checks_notice_an_update_that_was_never_saved(tmp_path):
    workload = create_workload("mixed-scales", 1, 200_000, 0)
    with Cluster(tmp_path) as cluster:
        swarm = BenchmarkSwarm(BenchmarkConfig(peer_count=1), workload, cluster)
        swarm.start_peers()
        update_index = swarm.prepare_updates()
        (sample,) = sample_errors(swarm, [0]).values()
        with pytest.raises(WrongAnswerError):
            swarm.verify_receipts(update_index)
    model, update = workload.get_model(0), workload.create_update(0)
    distances = np.array([np.linalg.norm(update[name]) for name in model])
    norms = np.array([np.linalg.norm(model[name] + update[name]) for name in model])
    expected_error = np.linalg.norm(distances) / np.linalg.norm(norms)
    assert sample.error == pytest.approx(expected_error, rel=1e-4)
    assert sample.worst_tensor_error == pytest.approx(max(distances / norms), rel=1e-4)
    assert swarm.target.measure_drift([cluster.get_data_directory(0)]) == pytest.approx(expected_error, rel=1e-4)


def test_churn_waits_when_every_peer_is_being_replaced(tmp_path):
    config = BenchmarkConfig(peer_count=3, parameter_count=10, round_period_s=1e-3, churn_per_hour=360)
    with Cluster(tmp_path, round_period_s=0.1) as cluster:
        swarm = BenchmarkSwarm(config, create_workload("reference", 3, 10, 0), cluster)
        swarm.start_peers()
        assert swarm.run_churn(2) == 6
        assert sorted(swarm.indexes) == cluster.get_running_indexes() and len(swarm.indexes) == 3


def test_a_failed_background_update_fails_the_phase():
    async def run_updates():
        has_failed = asyncio.Event()

        async def submit_update(delta, update_id):
            has_failed.set()
            raise StorageError("the disk is full")

        driver = SimpleNamespace(settings=SwarmSettings(), submit_update=submit_update)
        await start_updates(driver, 0, create_workload("reference", 1, 10, 0), 0, 1)
        await has_failed.wait()
        await stop_updates(driver, 0)

    with pytest.raises(StorageError, match="the disk is full"):
        asyncio.run(run_updates())


def test_summary_skips_runs_that_did_not_measure_a_figure():
    runs = [{"a": math.nan, "c": math.nan}, {"a": 3.0, "b": 5.0}, {"a": 1.0}]
    summary = summarize_runs([RunResult(0, {"phase": figures}, []) for figures in runs])["phase"]
    assert summary["a"] == {"median": 2.0, "min": 1.0, "max": 3.0}
    assert summary["b"]["median"] == 5.0 and math.isnan(summary["c"]["median"])


def test_link_scales_with_the_model_and_the_round():
    phone = BenchmarkConfig(parameter_count=5_000_000, round_period_s=10).create_shaping(is_slow=False)
    assert (phone.bandwidth_bits_per_s, phone.delay_s, phone.slowdown) == (20e6, 0.025, 1)
    small = BenchmarkConfig(parameter_count=100_000, round_period_s=1).create_shaping(is_slow=True)
    assert (small.bandwidth_bits_per_s, small.delay_s, small.slowdown) == pytest.approx((4e6, 0.0025, 10))


def test_cpu_time_of_a_shared_process_counts_once():
    def read_usage(cpu_s, byte_count):
        return {index: Usage({"bytes_sent": byte_count}, False, 7, cpu_s, 0) for index in range(3)}

    interval = UsageInterval(read_usage(1.0, 100), read_usage(3.0, 500), round_count=4)
    assert interval.compute_cpu_s() == 2.0
    assert interval.compute_mean_per_round("bytes_sent") == 100
