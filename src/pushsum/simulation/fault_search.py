"""Runs seeds: each injects random faults into a small swarm, heals it, and checks every promise."""

import functools
import logging
import multiprocessing
import traceback
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass

from pushsum.simulation.checker import PromiseViolationError
from pushsum.simulation.final_checks import check_departed_weight, check_healed_swarm
from pushsum.simulation.scheduler import Scheduler
from pushsum.simulation.swarm import FAULTS, Swarm

# Every final check must pass within this many rounds of the fastest listener, since dial-only peers depend on it.
MAX_HEALING_ROUND_COUNT = 400
_CHECK_INTERVAL_ROUNDS = 3
_PROTOCOL_LOGGER = logging.getLogger("pushsum.protocol")
_FAULT_WEIGHTS = {"update": 6, "crash": 6, "power_loss": 2, "swarm_restart": 0.3, "lost_disk": 0.5}


@dataclass(frozen=True, slots=True)
class SeedResult:
    seed: int
    # The broken promise, or the type of an unexpected exception; None if the seed passed.
    failure: str | None
    details: str
    # How often each fault was injected and each kind of record was logged, and the run's length.
    counters: dict[str, int]


def run_seed(
    seed: int, fault_names: Collection[str] = tuple(FAULTS), trace: Callable[[str], None] | None = None
) -> SeedResult:
    """Simulate one seed with a random subset of `fault_names`. Equal arguments give an identical run."""
    scheduler = Scheduler(trace)
    counters: Counter[str] = Counter()
    failure, details = None, ""
    # Simulated peers warn of the faults that the search itself injects.
    previous_level = _PROTOCOL_LOGGER.level
    _PROTOCOL_LOGGER.setLevel(logging.CRITICAL)
    try:
        swarm = Swarm(seed, scheduler)
        _inject_faults(swarm, fault_names, counters)
        counters["healing_rounds"] = _heal_swarm(swarm)
        counters.update(swarm.checker.record_counts)
    except PromiseViolationError as violation:
        failure, details = violation.promise, str(violation)
    except Exception as error:
        failure, details = type(error).__name__, "".join(traceback.format_exception(error, limit=-4))
    finally:
        _PROTOCOL_LOGGER.setLevel(previous_level)
    counters["events"] = scheduler.event_count
    return SeedResult(seed, failure, details, dict(counters))


def run_seeds(seeds: range, job_count: int, fault_names: Collection[str] = tuple(FAULTS)) -> Iterator[SeedResult]:
    """Yield the result of each seed, in order, from `job_count` processes."""
    with multiprocessing.get_context("spawn").Pool(job_count) as pool:
        yield from pool.imap(functools.partial(run_seed, fault_names=fault_names), seeds)


def _inject_faults(swarm: Swarm, fault_names: Collection[str], counters: Counter[str]) -> None:
    rng, period_s = swarm.rng, swarm.settings.round_period_s
    # Leaving faults out lets the others reach states that a mixture of all would cut short.
    names = [name for name in FAULTS if name in fault_names and rng.random() < 0.5] or sorted(fault_names)
    weights = [_FAULT_WEIGHTS.get(name, 1) for name in names]
    swarm.scheduler.log_event("swarm", "faults", names)
    if "message_faults" in names:
        swarm.inject_message_faults()
    mean_gap_s = rng.choice((0.2, 0.5, 1.5)) * period_s
    end = rng.uniform(4, 20) * period_s
    while swarm.scheduler.now < end:
        swarm.scheduler.run_for(rng.expovariate(1 / mean_gap_s))
        name = rng.choices(names, weights)[0]
        swarm.scheduler.log_event("swarm", "inject", name)
        counters[name] += 1
        FAULTS[name](swarm)


def _heal_swarm(swarm: Swarm) -> int:
    """Return the number of rounds until the final checks passed twice in a row."""
    swarm.scheduler.log_event("swarm", "heal")
    swarm.heal()
    round_count, has_passed = 0, False
    while True:
        due_share_ids = swarm.checker.get_committed_ids()
        swarm.scheduler.run_for(_CHECK_INTERVAL_ROUNDS * swarm.settings.round_period_s)
        round_count += _CHECK_INTERVAL_ROUNDS
        swarm.replace_first_seed()
        check_departed_weight(swarm)
        try:
            check_healed_swarm(swarm, due_share_ids)
        except PromiseViolationError:
            slowdown = min(
                device.config.slowdown for device in swarm.devices.values() if not device.config.is_dial_only
            )
            if round_count >= MAX_HEALING_ROUND_COUNT * slowdown:
                for device in swarm.devices.values():
                    swarm.scheduler.log_event(device.history.name, "final state", device.describe_state())
                raise
            has_passed = False
        else:
            if has_passed:
                break
            has_passed = True
    # Stopping replays each log once more, including what healing added to it.
    for device in list(swarm.devices.values()):
        device.stop()
    return round_count
