"""Searches for magnified updates where they are most likely: small groups, one dominant peer, and frequent faults."""

import itertools
import logging
import multiprocessing
import random
import statistics

import click

from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.history import PromiseViolationError, require
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import start_stability_check, wait_for_convergence

FAULT_NAMES = ["crash", "power_loss", "pause", "partition", "cut", "suspend", "sleep", "power_loss", "pause"]


def create_swarm(seed: int, rng: random.Random) -> Swarm:
    period_s = rng.choice((0.5, 10.0))
    settings = SwarmSettings(
        round_period_s=period_s,
        staleness_limit_rounds=rng.choice((12, 40)),
        group_size=rng.choice((3, 4, 4, 48)),
        departure_timeout_s=60 * period_s,
        upload_mode=("masked", "plain")[seed % 2],
    )
    links = LinkModel(25e6 / period_s, period_s * rng.choice((0.005, 0.03)), 0.1 * period_s)
    config = SwarmConfig(settings, links, rng.choice((1, 2, 4)), SnapshotPolicy(), 0.003 * period_s)
    swarm = Swarm(config, MarkedWorkload({"w": 8}, "float64", 1000, seed), Scheduler())
    # None draws a weight from a range of 1,000x.
    weights = rng.choice(([1000, 1, 1, 3, 10, 1, 2, 30], [None] * 8))
    rng.shuffle(weights)
    for index, weight in enumerate(weights):
        swarm.add_host(f"h{index}", ["h0", "h1"][:index])
        swarm.add_peer(f"h{index}", weight=weight)
    return swarm


def run_seed(seed: int, is_settled: bool = False) -> int | str:
    """Return the rounds from the last fault to convergence, or the violation.

    With `is_settled`, the faults start once the swarm has settled, and the stability check applies.
    """
    logging.disable()
    rng = random.Random(seed)
    swarm = create_swarm(seed, rng)
    schedule = FaultSchedule(swarm)
    heaviest = max(swarm.devices.values(), key=lambda device: device.history.client.weight)
    rates = {"update": 1, "training": 0.15} | dict.fromkeys(rng.sample(FAULT_NAMES, 3), 0.25)
    try:
        swarm.run_rounds(4)
        if is_settled:
            wait_for_convergence(swarm)
            require(start_stability_check(swarm), "stability", "a swarm without faults did not settle")
        for _ in range(24):
            if heaviest.node:
                swarm.submit_update(heaviest.name)
            schedule.run_faults(rates, 1)
        schedule.heal_swarm()
        return wait_for_convergence(swarm)
    except PromiseViolationError as violation:
        return f"seed {seed} (is_settled={is_settled}): {violation}"


@click.command(help=__doc__)
@click.option("--seeds", "seed_count", default=200, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes.  [default: all cores]")
def main(seed_count: int, first_seed: int, job_count: int | None) -> None:
    runs = list(itertools.product(range(first_seed, first_seed + seed_count), (False, True)))
    with multiprocessing.Pool(job_count) as pool:
        results = pool.starmap(run_seed, runs, chunksize=1)
    violations = [result for result in results if isinstance(result, str)]
    mean_rounds = statistics.mean(result for result in results if isinstance(result, int))
    click.echo("\n".join([*violations, f"{len(violations)} of {len(runs)} runs failed; {mean_rounds:.1f} rounds"]))
    raise SystemExit(bool(violations))


if __name__ == "__main__":
    main()
