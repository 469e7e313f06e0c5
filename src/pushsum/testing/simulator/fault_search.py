"""Runs seeds: each draws a swarm, injects faults, heals it, and checks every promise."""

import functools
import logging
import math
import multiprocessing
import random
import traceback
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, replace

from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.faults import FAULTS, FaultSchedule
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scaling import override_globals
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.schedules import FIRST_SEED_NAME, SCHEDULES
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import (
    MAX_CONVERGENCE_ROUNDS,
    NotConvergedError,
    check_audit,
    complete_handover,
    complete_held_handover,
    wait_for_convergence,
    wait_for_held_updates,
)
from pushsum.testing.simulator.thresholds import draw_thresholds, list_privacy_overrides
from pushsum.testing.simulator.topology import assign_address_families, block_random_pairs
from pushsum.testing.simulator.training_jobs import TrainingJobs, draw_profile
from pushsum.testing.simulator.violations import PromiseViolationError, require
from pushsum.wire.messages.calls import CHUNK_SIZE_BYTES

# These remove routes between hosts, and last until a later phase stops the first seed or splits the swarm.
_ROUTE_FAULT_NAMES = ("address_families", "blocked_pairs")
BASIC_FAULT_NAMES = (*FAULTS, *_ROUTE_FAULT_NAMES, *SCHEDULES)
# These change the swarm in which the faults strike. Each applies to half of the seeds, or to all if it is named.
_VARIANT_NAMES = ("steps", "size_thresholds", "slow_links")
FAULT_NAMES = (*BASIC_FAULT_NAMES, *_VARIANT_NAMES)
_ROUTE_FAULT_PROBABILITY = 0.1
_PROTOCOL_LOGGER = logging.getLogger("pushsum")
_FAULT_WEIGHTS = {
    "update": 8,
    "crash": 4,
    "role_failure": 4,
    "partition": 2,
    "uninstall": 0.5,
    "lost_disk": 0.5,
    "generation": 0.5,
    "swarm_restart": 0.3,
    "mass_suspend": 0.5,
}
# The fraction of the seeds with random faults that have this one, if it is not a half.
_FAULT_PROBABILITIES = {"update": 1.0, "generation": 0.15, "snapshot_restore": 0.1}
# If fewer faults are chosen, each seed injects each at least once, and at equal rates.
_MIN_MIXTURE_COUNT = 4
_LINK_BYTES_PER_ROUND = 25e6
_SHORTEST_MAPPING_LIFETIME_S = 30.0
# With batches of 3, the last two have several holders.
_PEER_COUNTS = (1, 2, 2, 3, 3, 3, 4, 4, 5, 5, 6, 8, 13)
# More hosts than a view holds. Such a seed costs as much as dozens of others.
_LARGE_PEER_COUNT, _LARGE_SWARM_PROBABILITY = 38, 0.005
_MARKER_COUNT = 128
# The markers of a seed that trains, and how many of them it uses before healing. Full batches need the rest.
_STEP_MARKER_COUNT, _MAX_USED_STEP_MARKER_COUNT = 320, 160
_TRAINER_COUNTS = (2, 3, 4, 4, 5, 6, 6, 8, 10)
# From 32 trainers on, steps need a full batch, which the survivors of a schedule may lack.
_MAX_SCHEDULED_TRAINER_COUNT = 20
# That of a fleet in which most members sleep.
_FLEET_PEER_COUNT, _FLEET_PROBABILITY = 16, 0.12
# At this scale, a model with the large tensor occupies a link as one of 2M parameters does.
_MODEL_SCALE, _LARGE_TENSOR_SIZE = 128, 16_000
# The time in which the fastest public peer can send one stripe, as float64, to every other host.
_MAX_BROADCAST_ROUNDS = 16


@dataclass(frozen=True, slots=True)
class SeedResult:
    seed: int
    # The details of the failed check, or of an unexpected exception under its type's name. Empty if the seed passed.
    failures: dict[str, str]
    # How often each fault was injected and each known limit occurred, and the run's length.
    counters: dict[str, int]


def run_seed(
    seed: int,
    fault_names: Collection[str] = FAULT_NAMES,
    trace: Callable[[str], None] | None = None,
    mixing: str = "auto",
) -> SeedResult:
    """Simulate one seed with one schedule or a random subset of `fault_names`. Equal arguments give an equal run."""
    rng = random.Random(seed)
    # A separate stream, so that a seed without a variant is the same with and without those in `fault_names`.
    variant_rng, probability = random.Random(f"variants {seed}"), 0.5 if set(fault_names) >= set(FAULT_NAMES) else 1.0
    has_steps = variant_rng.random() < probability and "steps" in fault_names
    has_thresholds = variant_rng.random() < probability and "size_thresholds" in fault_names
    has_slow_links = random.Random(f"slow links {seed}").random() < probability and "slow_links" in fault_names
    overrides = draw_thresholds(variant_rng) if has_thresholds else []
    schedule_name = _draw_schedule_name(rng, fault_names)
    may_hold = schedule_name is None and not has_steps
    config, create_workload = _draw_config(seed, rng, mixing, may_hold=may_hold, has_steps=has_steps)
    holds_updates = config.settings.small_batch_policy == "hold"
    step_fraction = rng.choice((0.5, 1) if has_steps else (0, 0, 0, 0, 0 if holds_updates else 0.5))
    is_large = schedule_name is None and not has_steps and rng.random() < _LARGE_SWARM_PROBABILITY
    marker_count = _STEP_MARKER_COUNT if has_steps else _MARKER_COUNT
    if holds_updates:
        # The updates that fill held batches need one for each host in each round until the deadline.
        marker_count += ((_LARGE_PEER_COUNT if is_large else max(_PEER_COUNTS)) + 2) * MAX_CONVERGENCE_ROUNDS
    swarm = Swarm(config, create_workload(marker_count=marker_count), Scheduler(trace))
    if has_steps:
        faults = FaultSchedule(swarm, step_fraction, _MAX_USED_STEP_MARKER_COUNT)
    else:
        faults = FaultSchedule(swarm, step_fraction)
    is_masked = swarm.config.settings.upload_mode == "masked" and mixing != "pairs"
    has_full_batches = has_steps and schedule_name is None and is_masked and rng.random() < 0.6
    overrides += list_privacy_overrides(0) if has_full_batches else []
    # The survivors of a large swarm must publish their steps in the end, although they may be too few for a batch.
    recovery_overrides = [] if has_full_batches else list_privacy_overrides(math.inf)
    faults.counts.update(steps=int(has_steps), size_thresholds=int(has_thresholds), full_batches=int(has_full_batches))
    faults.counts["slow_links"] += has_slow_links
    swarm.scheduler.log_event("swarm", "thresholds", {name: value for _, name, value in overrides})
    failures: dict[str, str] = {}
    # Simulated peers warn of the faults that the search itself injects.
    previous_level = _PROTOCOL_LOGGER.level
    _PROTOCOL_LOGGER.setLevel(logging.CRITICAL)
    try:
        with override_globals(overrides):
            if schedule_name is not None:
                swarm.scheduler.log_event("swarm", "schedule", schedule_name)
                faults.counts[schedule_name] += 1
                peer_count = rng.choice(SCHEDULES[schedule_name].peer_counts)
                peer_count = min(peer_count, _MAX_SCHEDULED_TRAINER_COUNT) if has_steps else peer_count
                _add_peers(swarm, peer_count, faults.counts)
                with override_globals(recovery_overrides):
                    SCHEDULES[schedule_name].run(swarm, faults)
            elif has_steps:
                _run_training(swarm, faults, rng, fault_names, has_full_batches=has_full_batches)
            else:
                _run_random_faults(swarm, faults, rng, fault_names, is_large=is_large)
            with override_globals(recovery_overrides):
                _check_recovery_from_faults(swarm, faults)
    except PromiseViolationError as violation:
        swarm.scheduler.log_event("VIOLATION", violation)
        if _is_caused_by_fork(swarm, faults, violation):
            faults.counts["limit_account_forked_by_snapshot_restore"] += 1
        else:
            failures[violation.promise] = f"at {swarm.scheduler.now:.4f} s: {violation}"
    except Exception as error:
        failures[type(error).__name__] = "".join(traceback.format_exception(error, limit=-4))
    finally:
        _PROTOCOL_LOGGER.setLevel(previous_level)
    oracle_counts = sum((each.counts for each in (swarm.oracle, swarm.step_oracle) if each), Counter[str]())
    return SeedResult(seed, failures, {**+faults.counts, **oracle_counts, "events": swarm.scheduler.event_count})


def run_seeds(
    seeds: range, job_count: int, fault_names: Collection[str] = FAULT_NAMES, mixing: str = "auto"
) -> Iterator[SeedResult]:
    """Yield the result of each seed, in order, from `job_count` processes."""
    with multiprocessing.get_context("spawn").Pool(job_count) as pool:
        yield from pool.imap(functools.partial(run_seed, fault_names=fault_names, mixing=mixing), seeds)


def _run_random_faults(
    swarm: Swarm, faults: FaultSchedule, rng: random.Random, fault_names: Collection[str], *, is_large: bool
) -> None:
    _schedule_route_faults(swarm, faults.counts, fault_names)
    _add_peers(swarm, _LARGE_PEER_COUNT if is_large else rng.choice(_PEER_COUNTS), faults.counts)
    # The oracle reads exact coefficients of updates in a trained swarm only if all joins precede the first step.
    if faults.step_fraction and rng.random() < 0.6:
        wait_for_convergence(swarm)
    _inject_random_faults(swarm, faults, fault_names)


def _run_training(
    swarm: Swarm, faults: FaultSchedule, rng: random.Random, fault_names: Collection[str], *, has_full_batches: bool
) -> None:
    """Train before, during and after the random faults. Afterwards, steps need no full batch."""
    is_fleet = rng.random() < _FLEET_PROBABILITY
    faults.counts["sleeping_fleets"] += is_fleet
    _schedule_route_faults(swarm, faults.counts, fault_names)
    _add_peers(swarm, _FLEET_PEER_COUNT if is_fleet else rng.choice(_TRAINER_COUNTS), faults.counts)
    if rng.random() < 0.85:
        wait_for_convergence(swarm)
    jobs = TrainingJobs(swarm, faults, draw_profile(rng, is_mostly_asleep=is_fleet), _MAX_USED_STEP_MARKER_COUNT)
    jobs.start()
    swarm.run_rounds(rng.uniform(0, 12))
    if rng.random() < 0.75 and FAULTS.keys() & set(fault_names):
        _inject_random_faults(swarm, faults, fault_names, rates=(0.2, 0.5, 1, 2.5))
    swarm.run_rounds(rng.uniform(2, 12))
    jobs.stop()
    if has_full_batches:
        faults.end_faults()
        for device in list(swarm.devices.values()):
            if rng.random() < 0.5:
                faults.restart_device(device)
        _start_enough_members(swarm, faults, swarm.config.settings.min_aggregation_count)
        jobs.check_full_batches(functools.partial(_repeat_lost_generation, swarm))
        jobs.change_settings(FIRST_SEED_NAME, upload_mode="plain")


def _draw_schedule_name(rng: random.Random, fault_names: Collection[str]) -> str | None:
    """Return None for random faults."""
    weights: dict[str | None, float] = {key: each.probability for key, each in SCHEDULES.items() if key in fault_names}
    if set(fault_names) - SCHEDULES.keys():
        weights[None] = 1 - sum(weights.values())
    return rng.choices(list(weights), list(weights.values()))[0]


def _draw_config(
    seed: int, rng: random.Random, mixing: str, *, may_hold: bool, has_steps: bool
) -> tuple[SwarmConfig, Callable[..., MarkedWorkload]]:
    """Return the swarm's config, and a function that creates its workload from a `marker_count`."""
    period_s = rng.choice((0.5, 10.0, 10.0))
    stripe_count = rng.choice((1, 2, 2, 2, 3, 3, 8) if has_steps else (1, 1, 1, 2, 2, 3))
    is_masked = rng.random() < 0.6
    holds_updates = rng.random() < 0.2 and may_hold and is_masked and mixing != "pairs"
    settings = SwarmSettings(
        round_period_s=period_s,
        staleness_limit_rounds=rng.choice((6, 12, 40, 40)),
        agreement_tolerance=rng.choice((SwarmSettings().agreement_tolerance,) * 3 + (1e-5,)),
        mixing=mixing,
        upload_mode="masked" if is_masked else "plain",
        min_aggregation_count=rng.choice((3, 3, 3 if holds_updates else 8)),
        small_batch_policy="hold" if holds_updates else "upload",
    )
    if has_steps:
        settings = replace(settings, min_cohort_count=rng.choice((1, 1, 4, 16)))
    # Tensors of up to 64 values are nearly exact, and larger ones are rounded.
    sizes = {f"tensor{index}": rng.choice((1, 3, 70, 300, 1200)) for index in range(rng.randint(1, 2))}
    if is_large := rng.random() < 0.08:
        sizes["large"] = _LARGE_TENSOR_SIZE // max(1, stripe_count - 1)
    dtype, weight_ratio = rng.choice(("float32", "float64")), rng.choice((1, 10, 10 if holds_updates else 1000))
    create_workload = functools.partial(MarkedWorkload, sizes, dtype, weight_ratio, seed, stripe_count=stripe_count)
    model_scale = _MODEL_SCALE if is_large or rng.random() < 0.4 else 1
    links = LinkModel(
        _LINK_BYTES_PER_ROUND / period_s,
        round_trip_s=period_s * rng.choice((0.005, 0.005, 0.03)),
        progress_interval_s=0.1 * period_s,
        model_scale=model_scale,
        mapping_lifetime_s=rng.choice((_SHORTEST_MAPPING_LIFETIME_S, math.inf)),
    )
    policy = SnapshotPolicy(rng.choice((0.5, 2.0)), min_log_bytes=0)
    max_batch_delay_s = rng.choice((0.0, 0.003, 0.01)) * period_s
    config = SwarmConfig(settings, links, stripe_count, policy, max_batch_delay_s, CHUNK_SIZE_BYTES // model_scale)
    return replace(config, checks_steps=mixing != "pairs"), create_workload


def _add_peers(swarm: Swarm, peer_count: int, counts: Counter[str]) -> None:
    """Add two more hosts than peers. In a fifth of the seeds, one peer has most of the weight."""
    rng = swarm.rng
    # The staleness limit must span several periods of the slowest peer.
    slow_fraction = rng.choice((0, 0.3, 0.3, 1)) if swarm.config.settings.staleness_limit_rounds >= 40 else 0
    dial_only_fraction = rng.choice((0, 0, 0.5))
    nat_kinds = rng.choice((["none"], ["none"], ["none", "home", "home", "symmetric"], ["home"], ["symmetric"]))
    swarm.traversal.punch_failure_fraction = rng.choice((0, 0.3))
    names = [f"host{index}" for index in range(peer_count + 2)]
    for index, name in enumerate(names):
        seed_names = [FIRST_SEED_NAME, rng.choice(names)] if index or rng.random() < 0.5 else []
        is_dial_only = index > 0 and rng.random() < dial_only_fraction
        factor = 10.0 if rng.random() < slow_fraction else 1.0
        swarm.add_host(
            name,
            seed_names,
            is_dial_only=is_dial_only,
            slowdown=1.0 if counts["slow_links"] else factor,
            link_slowdown=factor if counts["slow_links"] else 1.0,
            nat_kind=rng.choice(nat_kinds) if index else "none",
        )
    weights = [swarm.workload.get_weight(index) for index in range(peer_count)]
    if rng.random() < 0.2 and not _holds_updates(swarm):
        weights[rng.randrange(peer_count)] = rng.choice((2, 19)) * sum(weights)
    for name, weight in zip(names, weights, strict=False):
        swarm.add_peer(name, weight=weight)
    _limit_model_scale(swarm)
    swarm.run_rounds(rng.choice((0, 3, 6)))


def _limit_model_scale(swarm: Swarm) -> None:
    """If all public peers are slow, relaying one block could otherwise take most of the convergence limit."""
    links, slowdown = (
        swarm.network.links,
        min(each.config.total_slowdown for each in swarm.devices.values() if each.config.is_public),
    )
    stripe_bytes = 8 * swarm.schema.size * links.model_scale / swarm.config.stripe_count
    round_count = stripe_bytes * (len(swarm.hosts) - 1) * slowdown / _LINK_BYTES_PER_ROUND
    swarm.network.links = replace(links, model_scale=links.model_scale * min(1, _MAX_BROADCAST_ROUNDS / round_count))


def _schedule_route_faults(swarm: Swarm, counts: Counter[str], fault_names: Collection[str]) -> None:
    """Remove routes at the start or during the other faults. The first seed stays a neighbor of every host."""
    # A separate stream, so that a seed without these faults is the same with and without them in `fault_names`.
    rng = random.Random(f"routes {swarm.workload.seed}")

    def remove_routes(name: str) -> None:
        counts[name] += 1
        if name == "address_families":
            assign_address_families(swarm.network, rng, [FIRST_SEED_NAME])
        else:
            block_random_pairs(swarm.network, rng, rng.choice((0.2, 0.5, 1.0)), [FIRST_SEED_NAME])
        versions = {each.name: sorted(each.ip_versions) for each in swarm.network.hosts.values()}
        swarm.scheduler.log_event("swarm", "inject", name, versions)

    probability = _ROUTE_FAULT_PROBABILITY if set(fault_names) >= set(BASIC_FAULT_NAMES) else 1.0
    for name in _ROUTE_FAULT_NAMES:
        if name in fault_names and rng.random() < probability:
            swarm.scheduler.call_later(rng.choice((0, 4)) * rng.random() * swarm.period_s, remove_routes, name)


def _inject_random_faults(
    swarm: Swarm, faults: FaultSchedule, fault_names: Collection[str], rates: Sequence[float] = (1, 2.5, 6)
) -> None:
    """The seed draws one of `rates`, in faults per round."""
    rng = swarm.rng
    # Leaving faults out lets the others reach states that a mixture of all would cut short.
    allowed = [name for name in FAULTS if name in fault_names] or ["update"]
    names = (
        allowed
        if len(allowed) < _MIN_MIXTURE_COUNT
        else [name for name in allowed if rng.random() < _FAULT_PROBABILITIES.get(name, 0.5)]
    )
    names = names or allowed
    swarm.scheduler.log_event("swarm", "faults", names)
    if "message_faults" in names:
        faults.inject_message_faults()
    weights = {name: _FAULT_WEIGHTS.get(name, 1) if len(allowed) >= _MIN_MIXTURE_COUNT else 1 for name in names}
    scale = rng.choice(rates) / sum(weights.values())
    for _ in range(rng.randint(4, 20)):
        faults.run_faults({name: scale * weight for name, weight in weights.items()}, 1)
        check_audit(swarm)
        _check_held_updates(swarm)
        for name in names if len(allowed) < _MIN_MIXTURE_COUNT else ():
            if not faults.counts[name]:
                faults.apply_fault(name)


def _holds_updates(swarm: Swarm) -> bool:
    return swarm.config.settings.small_batch_policy == "hold"


def _check_held_updates(swarm: Swarm) -> None:
    for device in swarm.list_running() if _holds_updates(swarm) else ():
        is_exposed = (status := device.get_status()) and status.counters.get("exposed_uploads")
        require(not is_exposed, "hold", f"{device.history.name} has exposed an update")


def _check_recovery_from_faults(swarm: Swarm, faults: FaultSchedule) -> None:
    """Converge without the stopped peers in half of the seeds, then with them, and then after one last fault."""
    rng = swarm.rng
    faults.end_faults()
    if rng.random() < 0.5:
        _wait_for_healed_swarm(swarm, faults)
    faults.heal_swarm()
    faults.counts["healing_rounds"] = _wait_for_healed_swarm(swarm, faults)
    names = list(swarm.devices)
    epilogue = rng.choice(("long_partition", "final_suspend", "final_leave", None))
    # With "hold", a side may have too few peers for a batch.
    if epilogue == "long_partition" and _holds_updates(swarm):
        return
    if epilogue is None or len({each.history.client for each in swarm.devices.values()}) < 2:
        return
    rng.shuffle(names)
    faults.counts[epilogue] += 1
    swarm.scheduler.log_event("swarm", epilogue, names)
    if epilogue == "long_partition" or FIRST_SEED_NAME in names[:2]:
        # That may take the only common neighbor from the peers that are checked.
        swarm.network.restore_routes()
    listeners = {name for name in names if swarm.hosts[name].is_public}
    if epilogue == "long_partition":
        count = rng.randrange(1, len(names))
        _check_long_partition(swarm, [names[:count], names[count:]], listeners)
    elif _holds_updates(swarm):
        faults.counts["held_handovers"] += 1
        device = swarm.devices[names[0]]
        # `leave` waits for finality, which an update that was retried past a destroyed owner never reaches.
        is_final = all(each and each.is_final for each in map(device.get_receipt, device.history.receipts))
        complete_held_handover(swarm, names[0], is_permanent=epilogue == "final_leave" and is_final)
    else:
        if listeners - {names[0], names[1]} and rng.random() < 0.5:
            swarm.submit_update(names[1])
            swarm.run_rounds(rng.random())
            swarm.destroy_disk(names[1])
        swarm.submit_update(names[0])
        # Copies of one disk are one member, and the last member cannot leave.
        has_successor = len({each.history.client for each in swarm.devices.values()}) > 1
        complete_handover(swarm, names[0], is_permanent=epilogue == "final_leave" and has_successor)
    _wait_for_healed_swarm(swarm, faults)


def _wait_for_healed_swarm(swarm: Swarm, faults: FaultSchedule) -> int:
    """Do what an operator would, and return the rounds until all running peers have converged."""
    holds_updates = _holds_updates(swarm)
    _start_enough_members(swarm, faults, swarm.config.settings.min_aggregation_count if holds_updates else 1)
    wait = wait_for_held_updates if holds_updates else wait_for_convergence
    round_count = wait(swarm, before_round=functools.partial(_repeat_lost_generation, swarm))
    _check_held_updates(swarm)
    return round_count


def _start_enough_members(swarm: Swarm, faults: FaultSchedule, min_member_count: int) -> None:
    """Start the first seed, and add peers until `min_member_count` run that are not copies of one disk."""
    # Without it, the peers may have no address in common.
    if FIRST_SEED_NAME in swarm.devices:
        faults.restart_device(swarm.devices[FIRST_SEED_NAME])
    else:
        swarm.add_peer(FIRST_SEED_NAME)
    # A stale member serves no adopter until it has met another.
    if any(not each.history.has_joined for each in swarm.list_running()):
        min_member_count = max(min_member_count, 2)
    while len({each.history.client for each in swarm.list_running() if each.history.has_joined}) < min_member_count:
        swarm.add_host(name := f"host{len(swarm.hosts)}", [FIRST_SEED_NAME])
        swarm.add_peer(name)


def _repeat_lost_generation(swarm: Swarm) -> None:
    """Publish the last generation again if its model has reached no running peer."""
    if all(each.state and each.state.generation_number < swarm.generation_number for each in swarm.list_running()):
        swarm.install_generation(FIRST_SEED_NAME)


def _check_long_partition(swarm: Swarm, sides: list[list[str]], listeners: set[str]) -> None:
    """Each side takes an update and converges, if it has a public peer. An author may then be uninstalled."""
    swarm.network.set_partition(sides[0])
    for side in sides:
        swarm.submit_update(side[0])
    for side in sides:
        if listeners.intersection(side):
            wait_for_convergence(swarm, side)
            if len(side) > 1 and swarm.rng.random() < 0.3:
                swarm.destroy_disk(side[0])
    swarm.network.heal()


def _is_caused_by_fork(swarm: Swarm, faults: FaultSchedule, violation: PromiseViolationError) -> bool:
    """Return whether replicas have diverged after an undetectable restore has made an owner rewrite its account."""
    has_diverged = isinstance(violation, NotConvergedError) or violation.promise in ("staleness", "final")
    return bool(has_diverged and faults.counts["snapshot_restore"] and swarm.oracle and swarm.oracle.has_forked_account)
