"""Compare held-out perplexity on real peers with central FedAvg and with training alone, at equal rounds."""

import os

# Every phone is one thread. This must be set before NumPy loads.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import json
import logging
import tempfile

import baselines
import click
import numpy as np
from model import SPLITS
from swarm import ARRIVAL_FRACTION, SAMPLE_COUNT, SCENARIOS, Swarm
from tasks import TASKS

import pushsum
from pushsum.cluster import Cluster


def parse_assignments(_context, _parameter, assignments):
    """Turn NAME=VALUE strings into a dict. Values are JSON, or else strings."""
    values = {}
    for name, _, text in (assignment.partition("=") for assignment in assignments):
        try:
            values[name] = json.loads(text)
        except ValueError:
            values[name] = text
    return values


def summarize_losses(losses):
    # Bounded, so that a diverged model still has a finite perplexity.
    perplexities = np.exp(np.minimum(losses, 100))
    return {"median": round(float(np.median(perplexities)), 2), "worst": round(float(perplexities.max()), 2)}


def summarize_sample(round_index, counters, scores, peer_count):
    # A peer that has just resumed says that its estimate is not current, and an app keeps its previous model.
    current_scores = [score for score in scores if score["is_current"]]
    return {
        "round": round_index,
        "bytes_per_peer": counters["bytes_sent"] // peer_count,
        "disk_bytes_per_peer": counters["disk_bytes_written"] // peer_count,
        "peer_count": len(scores),
        "current_count": len(current_scores),
        **summarize_losses([score["loss"] for score in current_scores or scores]),
        "worst_fast": summarize_losses([score["loss"] for score in scores if not score["is_slow"]])["worst"],
        "worst_of_all": summarize_losses([score["loss"] for score in scores])["worst"],
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--task", "task_name", type=click.Choice(list(TASKS)), default="gemline")
@click.option("--peers", "peer_count", default=32)
@click.option("--rounds", default=60)
@click.option("--round-period-s", default=4.0, help="Raise it if the machine cannot keep up.")
@click.option("--scenario", type=click.Choice(SCENARIOS), default="churn")
@click.option("--slow-fraction", default=0.1)
@click.option("--hosts", "host_count", default=0, help="Extra peers that never train and have no budget.")
@click.option(
    "--budget",
    "budget_limits",
    multiple=True,
    callback=parse_assignments,
    metavar="NAME=VALUE",
    help="Such as network_bytes=200e6.",
)
@click.option("--budget-fraction", default=1.0, help="The fraction of the phones that have that budget.")
@click.option("--jobs", "job_count", default=9, help="Processes that train.")
@click.option("--seed", default=0)
@click.option("--split", type=click.Choice(SPLITS), default="test", help="Tune on validation, and report test.")
@click.option("--learning-rate", type=float, help="Replaces the task's, for FedAvg too.")
@click.option("--swarm", "swarm_settings", multiple=True, callback=parse_assignments, metavar="NAME=VALUE")
@click.option("--trainer", "trainer_settings", multiple=True, callback=parse_assignments, metavar="NAME=VALUE")
@click.option("--alone/--no-alone", default=True, help="Also train every author alone.")
def main(task_name, peer_count, rounds, round_period_s, job_count, swarm_settings, trainer_settings, alone, **options):
    logging.getLogger("pushsum.training").setLevel(logging.ERROR)
    task = TASKS[task_name](peer_count, options["seed"], options.pop("split"))
    task.learning_rate = options.pop("learning_rate") or task.learning_rate
    task.steps_per_update = trainer_settings.setdefault("steps_per_update", task.steps_per_update)
    settings = pushsum.TrainerSettings(**trainer_settings)
    duration_s = rounds * round_period_s * (1 - ARRIVAL_FRACTION * (options["scenario"] == "night"))
    limits = options.pop("budget_limits")
    options["budget"] = pushsum.Budget(**{"duration_s": duration_s} | limits) if limits else None
    with baselines.create_pool(task, job_count) as pool:
        swarm = Swarm(task, settings, rounds=rounds, worker_count=job_count, **options)
        with (
            tempfile.TemporaryDirectory(prefix="gemline-") as directory,
            Cluster(directory, round_period_s=round_period_s, **swarm_settings) as cluster,
        ):
            run = swarm.train(cluster)
        fedavg_rounds = baselines.plan_rounds(run.intervals, peer_count, swarm.slow_authors, rounds)
        fedavg_samples = baselines.run_fedavg(pool, job_count, fedavg_rounds, SAMPLE_COUNT)
        alone_losses = baselines.run_alone(pool, fedavg_rounds) if alone else None
    samples = [
        summarize_sample(index, run.peer_counters[index], run.scores[index], peer_count) for index in sorted(run.scores)
    ]
    settled = summarize_losses(run.settled_losses)
    fedavg = [
        {"bytes_per_peer": total_bytes // peer_count, "perplexity": round(float(np.exp(loss)), 2)}
        for total_bytes, loss in fedavg_samples
    ]
    authors = [author for time_s, author in run.intervals if time_s <= rounds * round_period_s]
    interval_counts = [authors.count(author) for author in range(peer_count) if author not in swarm.slow_authors]
    # Only the swarm has a sample at round 0.
    halfway, halfway_fedavg = samples[len(fedavg) // 2], fedavg[len(fedavg) // 2 - 1]["perplexity"]
    totals = run.peer_counters[rounds] - run.peer_counters[0]
    summary = {
        "peer_count": peer_count,
        "median_over_fedavg": round(samples[-1]["median"] / fedavg[-1]["perplexity"], 4),
        "worst_over_fedavg": round(samples[-1]["worst"] / fedavg[-1]["perplexity"], 4),
        "halfway_median_over_fedavg": round(halfway["median"] / halfway_fedavg, 4),
        "halfway_worst_over_fedavg": round(halfway["worst"] / halfway_fedavg, 4),
        "fast_updates_per_round": round(float(np.median(interval_counts)) / rounds, 3),
        "bytes_per_peer_round": (samples[-1]["bytes_per_peer"] - samples[0]["bytes_per_peer"]) // rounds,
        "disk_bytes_per_peer_round": (samples[-1]["disk_bytes_per_peer"] - samples[0]["disk_bytes_per_peer"]) // rounds,
        "bytes_per_update": totals["bytes_sent"] // len(authors),
        "disk_bytes_per_update": totals["disk_bytes_written"] // len(authors),
        "max_bytes_per_run": run.max_peer_counters["bytes_sent"],
        "max_disk_bytes_per_run": run.max_peer_counters["disk_bytes_written"],
        "local_step_count": len(authors) * task.steps_per_update,
        "fedavg_local_step_count": sum(map(len, fedavg_rounds)) * task.steps_per_update,
        "counters": run.counters,
        "peer_counters": totals,
        "alone": alone_losses and summarize_losses(alone_losses),
    }
    click.echo(json.dumps(summary | {"settled": settled, "swarm": samples, "fedavg": fedavg}))


if __name__ == "__main__":
    main()
