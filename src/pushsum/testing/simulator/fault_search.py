"""Runs seeds: each draws a swarm, injects random faults, heals it, and checks every promise."""

import functools
import logging
import math
import multiprocessing
import random
import traceback
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, replace

from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.faults import FAULTS, FaultSchedule
from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.settled_faults import SETTLED_FAULTS, has_joined_weight
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import (
    accept_own_average,
    check_audit,
    complete_handover,
    compute_broadcast_rounds,
    wait_for_convergence,
    wait_for_publication,
)
from pushsum.testing.simulator.topology import assign_address_families, block_random_pairs

# These remove routes between hosts, and last until a later phase removes the first seed.
_ROUTE_FAULT_NAMES = ("address_families", "blocked_pairs")
FAULT_NAMES = (*FAULTS, *_ROUTE_FAULT_NAMES, *SETTLED_FAULTS)
_ROUTE_FAULT_PROBABILITY = 0.1
_PROTOCOL_LOGGER = logging.getLogger("pushsum")
_FAULT_WEIGHTS = {
    "update": 6,
    "crash": 5,
    "power_loss": 2,
    "role_failure": 3,
    "uninstall": 0.5,
    "lost_disk": 0.5,
    "generation": 0.5,
}
_FAULT_WEIGHTS |= {"swarm_restart": 0.3, "mass_suspend": 0.5, "training": 0.5}
_FIRST_SEED_NAME = "host0"
_LINK_BYTES_PER_ROUND = 25e6
_SHORTEST_MAPPING_LIFETIME_S = 30.0
# More hosts than a view holds. Such a seed costs as much as dozens of others.
_LARGE_PEER_COUNT, _LARGE_SWARM_PROBABILITY = 38, 0.005
# Longer than the faults last, so that weight counts as departed only if it is.
_DEPARTURE_TIMEOUT_ROUNDS = 60
# What a slow phone needs to send one float64 stripe of 5M parameters to a group of 32.
_MAX_BROADCAST_ROUNDS = 16


@dataclass(frozen=True, slots=True)
class SeedResult:
    seed: int
    # The details of each failed check, or of an unexpected exception under its type's name. Empty if the seed passed.
    failures: dict[str, str]
    # How often each fault was injected and each kind of record was logged, and the run's length.
    counters: dict[str, int]


def run_seed(
    seed: int, fault_names: Collection[str] = FAULT_NAMES, trace: Callable[[str], None] | None = None
) -> SeedResult:
    """Simulate one seed with a random subset of `fault_names`. Equal arguments give an identical run."""
    swarm = _draw_swarm(seed, Scheduler(trace))
    failures: dict[str, str] = {}
    schedule, swarm.oracle.violations = FaultSchedule(swarm), failures
    # Simulated peers warn of the faults that the search itself injects.
    previous_level = _PROTOCOL_LOGGER.level
    _PROTOCOL_LOGGER.setLevel(logging.CRITICAL)
    try:
        _schedule_route_faults(swarm, schedule.counts, fault_names)
        _add_peers(swarm)
        _inject_faults(swarm, schedule, fault_names)
        schedule.heal_swarm()
        _limit_model_scale(swarm)
        _check_healed_swarm(swarm, schedule.counts)
        _run_settled_faults(swarm, schedule.counts, fault_names)
    except PromiseViolationError as violation:
        swarm.oracle.report_violation(violation)
    except Exception as error:
        failures[type(error).__name__] = "".join(traceback.format_exception(error, limit=-4))
    finally:
        _PROTOCOL_LOGGER.setLevel(previous_level)
    counters = {**schedule.counts, **swarm.oracle.record_counts, "events": swarm.scheduler.event_count}
    return SeedResult(seed, failures, counters)


def run_seeds(seeds: range, job_count: int, fault_names: Collection[str] = FAULT_NAMES) -> Iterator[SeedResult]:
    """Yield the result of each seed, in order, from `job_count` processes."""
    with multiprocessing.get_context("spawn").Pool(job_count) as pool:
        yield from pool.imap(functools.partial(run_seed, fault_names=fault_names), seeds)


def _draw_swarm(seed: int, scheduler: Scheduler) -> Swarm:
    rng = random.Random(seed)
    period_s, stripe_count = rng.choice((0.5, 10.0, 10.0)), rng.choice((1, 1, 2, 2, 3, 5))
    settings = SwarmSettings(
        round_period_s=period_s,
        staleness_limit_rounds=rng.choice((6, 6, 12, 40, 40)),
        departure_timeout_s=_DEPARTURE_TIMEOUT_ROUNDS * period_s,
        agreement_tolerance=rng.choice((SwarmSettings().agreement_tolerance,) * 3 + (1e-5, 1e-9)),
        budget_bytes_per_parameter=rng.choice((1.0, 100.0)),
        share_encoding=rng.choice(("lattice",) * 5 + ("float32",)),
        mixing=rng.choice(("groups",) * 7 + ("pairs",)),
        group_size=rng.choice((3, 3, 4, 5, 48)),
        upload_mode="masked" if seed % 4 else "plain",
        min_aggregation_count=3 if seed % 3 else 8,
    )
    # Tensors of up to 64 values are exact, and segments of over 1,024 are rounded coarsely. 9,000 need parity coding.
    sizes = {f"tensor{index}": rng.choice((1, 3, 16, 70, 300, 300)) for index in range(rng.randint(1, 2))}
    if rng.random() < 0.35:
        sizes["large"] = rng.choice((1200,) * 9 + (9000,)) * stripe_count
    workload = MarkedWorkload(sizes, rng.choice(("float32", "float64")), rng.choice((1, 10, 1000)), seed)
    # The uncompressed model takes this many rounds on a fast link.
    model_scale = rng.choice((0.001, 0.05, 0.5)) * _LINK_BYTES_PER_ROUND / (8 * workload.parameter_count)
    round_trip_s = period_s * rng.choice((0.005, 0.005, 0.03))
    links = LinkModel(_LINK_BYTES_PER_ROUND / period_s, round_trip_s, 0.1 * period_s, max(1.0, model_scale))
    policy = SnapshotPolicy(rng.choice((0.5, 2.0, 8.0)), min_log_bytes=0)
    max_batch_delay_s = rng.choice((0.0, 0.003, 0.01)) * period_s
    links = replace(links, mapping_lifetime_s=rng.choice((_SHORTEST_MAPPING_LIFETIME_S, math.inf)))
    config = SwarmConfig(settings, links, stripe_count, policy, max_batch_delay_s)
    return Swarm(config, workload, scheduler)


def _add_peers(swarm: Swarm) -> None:
    """The first host is always public, and is a seed of all others."""
    rng = swarm.rng
    is_large = rng.random() < _LARGE_SWARM_PROBABILITY
    peer_count = _LARGE_PEER_COUNT if is_large else rng.choice((1, 2, 2, 3, 3, 4, 4, 5, 6, 8))
    # The staleness limit must span several periods of the slowest peer.
    slow_fraction = rng.choice((0, 0.3, 0.3, 1)) if swarm.config.settings.staleness_limit_rounds >= 40 else 0
    dial_only_fraction = rng.choice((0, 0, 0.5))
    nat_kinds = rng.choice((["none"], ["none"], ["none", "home", "home", "symmetric"], ["home"], ["symmetric"]))
    swarm.traversal.punch_failure_fraction = rng.choice((0, 0.3))
    names = [f"host{index}" for index in range(peer_count + 2)]
    for index, name in enumerate(names):
        swarm.add_host(
            name,
            [_FIRST_SEED_NAME, rng.choice(names)] if index or rng.random() < 0.5 else [],
            is_dial_only=index > 0 and rng.random() < dial_only_fraction,
            slowdown=10.0 if rng.random() < slow_fraction else 1.0,
            nat_kind=rng.choice(nat_kinds) if index else "none",
        )
    for name in names[:peer_count]:
        swarm.add_peer(name)
    swarm.run_rounds(rng.choice((0, 3)))


def _schedule_route_faults(swarm: Swarm, counts: Counter[str], fault_names: Collection[str]) -> None:
    """Remove routes at the start or during the other faults. The first seed stays a neighbor of every host."""
    # A separate stream, so that a seed without these faults is the same with and without them in `fault_names`.
    rng = random.Random(f"routes {swarm.workload.seed}")

    def remove_routes(name: str) -> None:
        counts[name] += 1
        if name == "address_families":
            assign_address_families(swarm.network, rng, [_FIRST_SEED_NAME])
        else:
            block_random_pairs(swarm.network, rng, rng.choice((0.2, 0.5, 1.0)), [_FIRST_SEED_NAME])
        versions = {each.name: sorted(each.ip_versions) for each in swarm.network.hosts.values()}
        swarm.scheduler.log_event("swarm", "inject", name, versions)

    probability = _ROUTE_FAULT_PROBABILITY if set(fault_names) >= set(FAULT_NAMES) else 1.0
    for name in _ROUTE_FAULT_NAMES:
        if name in fault_names and rng.random() < probability:
            swarm.scheduler.call_later(rng.choice((0, 4)) * rng.random() * swarm.period_s, remove_routes, name)


def _inject_faults(swarm: Swarm, schedule: FaultSchedule, fault_names: Collection[str]) -> None:
    rng = swarm.rng
    # Leaving faults out lets the others reach states that a mixture of all would cut short.
    allowed = [name for name in FAULTS if name in fault_names] or ["update"]
    names = [name for name in allowed if rng.random() < 0.5] or sorted(allowed)
    swarm.scheduler.log_event("swarm", "faults", names)
    if "message_faults" in names:
        schedule.inject_message_faults()
    scale = rng.choice((0.7, 2, 5)) / sum(_FAULT_WEIGHTS.get(name, 1) for name in names)
    for _ in range(rng.randint(4, 20)):
        schedule.run_faults({name: scale * _FAULT_WEIGHTS.get(name, 1) for name in names}, 1)
        try:
            # Until a copy of a disk has been detected, the audit cannot be right.
            if not swarm.oracle.copy_count:
                check_audit(swarm)
        except PromiseViolationError as violation:
            swarm.oracle.report_violation(PromiseViolationError("audit during faults", str(violation)))


def _limit_model_scale(swarm: Swarm) -> None:
    """With few stripes and only slow owners, one publish could otherwise take most of the convergence limit."""
    stripe_rounds, links = compute_broadcast_rounds(swarm) / swarm.config.stripe_count, swarm.network.links
    swarm.network.links = replace(links, model_scale=links.model_scale * min(1, _MAX_BROADCAST_ROUNDS / stripe_rounds))


def _check_healed_swarm(swarm: Swarm, counts: Counter[str]) -> None:
    def repair_swarm() -> None:
        # Without it, the peers may have no address in common.
        if _FIRST_SEED_NAME not in swarm.devices:
            swarm.add_peer(_FIRST_SEED_NAME)
        # The operator repeats a publish whose model has reached no surviving disk.
        if all(
            each.current.held.generation_number < len(swarm.oracle.generations) for each in swarm.oracle.list_live()
        ):
            swarm.install_generation(_FIRST_SEED_NAME)

    counts["healing_rounds"] = wait_for_convergence(swarm, before_round=repair_swarm)
    wait_for_publication(swarm)
    rng, names = swarm.rng, list(swarm.devices)
    listeners = {name for name in names if swarm.hosts[name].is_public}
    epilogue = rng.choice(("long_partition", "final_suspend", "final_leave", None))
    if epilogue is None or len(names) < 2 or swarm.oracle.compute_total(swarm.oracle.list_live()).weight <= 0:
        return
    rng.shuffle(names)
    if epilogue == "long_partition" or _FIRST_SEED_NAME in names[:2]:
        # That may take the only common neighbor from the peers that are checked.
        swarm.network.restore_routes()
    counts[epilogue] += 1
    swarm.scheduler.log_event("swarm", epilogue, names)
    if epilogue == "long_partition":
        count = rng.randrange(1, len(names))
        _check_long_partition(swarm, [names[:count], names[count:]], listeners)
    else:
        if len(listeners - {names[0], names[1]}) > 0 and rng.random() < 0.5:
            swarm.submit_update(names[1])
            swarm.run_rounds(rng.random())
            swarm.destroy_disk(names[1])
        # An update may have to wait for the departure timeout if weight is missing.
        if has_joined_weight(swarm):
            swarm.submit_update(names[0])
        complete_handover(swarm, names[0], is_permanent=epilogue == "final_leave")
    wait_for_convergence(swarm, before_round=repair_swarm)


def _run_settled_faults(swarm: Swarm, counts: Counter[str], fault_names: Collection[str]) -> None:
    """Each has its own random stream. It always runs if `fault_names` is a subset that includes it."""
    for name, (run_fault, probability) in SETTLED_FAULTS.items():
        rng = random.Random(f"{name} {swarm.workload.seed}")
        if name in fault_names and (rng.random() < probability or set(fault_names) < set(FAULT_NAMES)):
            swarm.scheduler.log_event("swarm", "inject", name)
            counts[name if run_fault(swarm, rng) else f"{name}_skipped"] += 1


def _check_long_partition(swarm: Swarm, sides: list[list[str]], listeners: set[str]) -> None:
    def accept_averages() -> None:
        for side in () if is_healed else sides:
            accept_own_average(swarm, side)

    is_healed = False
    swarm.network.set_partition(sides[0])
    # The timeout of one side also runs while the other is being checked.
    swarm.scheduler.call_later(swarm.config.settings.departure_timeout_s - swarm.period_s, accept_averages)
    for side in sides:
        swarm.submit_update(side[0])
        if listeners.intersection(side):
            wait_for_convergence(swarm, side)
    is_healed = True
    swarm.network.heal()
