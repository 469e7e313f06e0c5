"""Train the Gemline model in short jobs under a nightly budget, with one process for each phone and two seeds.

Each night prints one line of JSON. Times in the options are those of a swarm with 10 s rounds, and shrink with
--round-period-s. Running it again on the same DIRECTORY continues with the next night.
"""

import json
import math
import multiprocessing
import sys
import time
from collections import Counter
from pathlib import Path

import click
import numpy as np

import pushsum
from pushsum.cluster import Cluster
from pushsum.cluster.swarm_directory import issue_credentials

sys.path.insert(0, str(Path(__file__).parents[1] / "examples" / "gemline"))
from tasks import TASKS

SEED_COUNT = 2
DEADLINE_S, START_DELAY_S, SUSPEND_TIMEOUT_S = 540, 180, 20
# Shorter than the default, so that the run does not idle between slots.
SLOT_PERIOD_S = 720
# Set before the phones' processes are forked.
task = None


def run_night(directory, phone_index, first_wake_time, end_time, max_lateness_s, learning_rate, job_options):
    """Run jobs as a phone's scheduler would, and return the phone's totals."""
    rng, totals, wake_time = np.random.default_rng(), Counter(), first_wake_time
    model, task.learning_rate = task.create_model(task.initial_tensors), learning_rate

    def train_round(model, context):
        for _ in task.iterate_steps(model, phone_index, 0.0, rng, {}):
            if context.is_interrupted:
                break
        return len(task.dataset.training_sets[phone_index])

    while wake_time < end_time:
        time.sleep(max(0.0, wake_time + rng.uniform(0, max_lateness_s) - time.time()))
        start_time, path = time.monotonic(), directory / f"phone{phone_index}"
        result = pushsum.run_training_job(path, model, train_round, credentials=f"{path}.credentials", **job_options)
        totals["late_jobs"] += time.monotonic() - start_time > job_options["deadline_s"]
        totals.update(result.counters + result.peer_counters + Counter([f"end_{result.end_reason}"]))
        totals["unpublished"], wake_time = not result.is_published, result.next_wake_time
    totals["published_updates"] = max(0, totals["updates"] - totals["stale_updates"] - totals["unpublished"])
    return totals


def summarize_night(phones):
    total = sum(phones, Counter())
    summary = {"published_updates": sorted(each["published_updates"] for each in phones)}
    for name in ("bytes_sent", "bytes_received", "disk_bytes_written"):
        summary[f"{name}_min_median_max_mb"] = (
            np.percentile([each[name] / 1e6 for each in phones], (0, 50, 100)).round(1).tolist()
        )
    names = ("exposed_uploads", "aggregated_uploads", "stale_updates", "late_jobs", "unpublished")
    return summary | {name: total[name] for name in (*names, *sorted(each for each in total if each[:4] == "end_"))}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--task", "task_name", type=click.Choice(list(TASKS)), default="gemline")
@click.option("--phone-count", default=16)
@click.option("--night-count", default=3)
@click.option("--slot-count", default=1, help="The slots of one night.")
@click.option("--cohort-count", default=1, help="Phone i is plugged in before slot i modulo this count.")
@click.option("--max-lateness-s", default=180.0, help="Each job starts uniformly up to this late.")
@click.option("--budget-bytes", default=50e6, help="The limit for each direction.")
@click.option("--round-period-s", default=3.0)
@click.option("--step-rows", type=click.Choice(["all", "sparse"]), default="all")
@click.option("--learning-rate-decay", default=1.0, help="The factor from one night of this run to the next.")
def main(directory, task_name, phone_count, night_count, round_period_s, step_rows, learning_rate_decay, **options):
    global task
    task = TASKS[task_name](phone_count, 0, "test")
    with (
        multiprocessing.get_context("fork").Pool(phone_count) as pool,
        Cluster(directory, round_period_s=round_period_s, step_rows=step_rows) as cluster,
    ):
        for index in range(SEED_COUNT):
            cluster.start_peer(index, model=task.initial_tensors)
        for index in range(phone_count):
            issue_credentials(cluster.swarm_directory, f"phone{index}", directory / f"phone{index}.credentials")
        for night_index in range(night_count):
            learning_rate = task.learning_rate * learning_rate_decay**night_index
            print(json.dumps(measure_night(cluster, pool, phone_count, learning_rate, **options)), flush=True)


def measure_night(cluster, pool, phone_count, learning_rate, slot_count, cohort_count, max_lateness_s, budget_bytes):
    def compute_perplexity():
        return round(math.exp(task.compute_loss(cluster.get_client(0).wait_for_estimate().tensors)), 1)

    initial_perplexity, start_time = compute_perplexity(), time.time()
    scale = cluster.settings.round_period_s / 10
    period_s = SLOT_PERIOD_S * scale
    # A limit that differs from the last night's by a few bytes starts a new budget, without waiting for its end.
    limit_bytes = budget_bytes - start_time % 1000
    job_options = {
        "seeds": [cluster.get_address(index) for index in range(SEED_COUNT)],
        "listen": None,
        "deadline_s": DEADLINE_S * scale,
        "suspend_timeout_s": SUSPEND_TIMEOUT_S * scale,
        "schedule": pushsum.WakeSchedule(
            period_s=period_s, offset_s=start_time % period_s, start_delay_s=START_DELAY_S * scale
        ),
        "budget": pushsum.Budget(duration_s=20 * 3600, network_bytes=limit_bytes, download_bytes=limit_bytes),
    }
    night = start_time + (slot_count - 0.5) * period_s, max_lateness_s * scale, learning_rate, job_options
    arguments = [(cluster.directory, i, start_time + i % cohort_count * period_s, *night) for i in range(phone_count)]
    summary = summarize_night(pool.starmap(run_night, arguments, chunksize=1))
    return {"perplexity_before_after": [initial_perplexity, compute_perplexity()]} | summary


if __name__ == "__main__":
    main()
