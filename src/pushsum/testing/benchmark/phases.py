"""The scenario of each benchmark phase, and which figures to take from its run. Times here are in rounds."""

import math
from collections.abc import Callable
from typing import Any

from pushsum.testing.benchmark.config import ERROR_THRESHOLD, ROUNDS_PER_HOUR, BenchmarkConfig
from pushsum.testing.benchmark.figures import Figures, RunRecords
from pushsum.testing.scenarios.definition import Action, Checks, Churn, Fault, Load, Scenario

_FAULT_FRACTION = 0.1
# Rounds of updates before a fault, and the length of that fault.
_RAMP_UP_ROUNDS = 4
_OUTAGE_ROUNDS = 8
# Rounds for a swarm to go from the error threshold to the state in which no payload moves.
_SETTLING_ROUNDS = 20
# Errors then have a standard deviation of 2%.
_PRECISE_PROJECTION_SIZE = 1024

Phase = tuple[Scenario, Callable[[RunRecords], Figures]]


def create_phases(config: BenchmarkConfig) -> dict[str, Phase]:
    """Return the scenarios by name. Up to its first underscore, a name is that of the phase which selects it."""
    period_s, length = config.round_period_s, config.phase_rounds
    phases: dict[str, Phase] = {}

    def convert_to_s(round_count: float) -> float:
        return (config.warmup_rounds + round_count) * period_s

    def add_phase(
        name: str,
        round_count: float,
        compute_figures: Callable[[RunRecords], Figures],
        load: dict[str, Any],
        checks: dict[str, Any],
        **fields: Any,
    ) -> None:
        if name.partition("_")[0] not in (*config.phases, "convergence" if config.has_convergence_phase else None):
            return
        checks = {"convergence_rounds": config.max_rounds, "stable_rounds": 3, "running_audit": False} | checks
        load = {"start_s": convert_to_s(0)} | load
        scenario = Scenario(
            name=name,
            seed=config.seed,
            nat=config.nat,
            peer_count=config.peer_count,
            peers_per_process=config.peers_per_process,
            duration_s=convert_to_s(round_count),
            swarm=config.settings | {"round_period_s": period_s},
            load=Load(workload=config.workload, parameter_count=config.parameter_count, **load),
            checks=Checks(target_error=ERROR_THRESHOLD, **checks),
            peer_groups=config.create_peer_groups(),
            **fields,
        )
        phases[name] = scenario, compute_figures

    def add_fault_phase(name: str, action: Action, start_round: float, round_count: float, *arguments: Any) -> None:
        fault = Fault(
            action=action,
            at_s=convert_to_s(start_round),
            duration_s=round_count * period_s,
            count=math.ceil(_FAULT_FRACTION * config.peer_count),
            during_transfer=action != "suspend",
        )
        # The margin keeps the rounded end of the fault within `duration_s`.
        add_phase(name, start_round + round_count + 0.01, *arguments, faults=[fault])

    every_round = {"update_period_s": period_s}
    lazy = {"lazy_sampling": True}
    precise = lazy | {"sample_period_rounds": 0.1, "projection_size": _PRECISE_PROJECTION_SIZE}
    if config.churn_per_hour:
        churn = Churn(
            fraction_per_hour=config.churn_per_hour * 3600 / ROUNDS_PER_HOUR / period_s, destroyed_fraction=0.5
        )
        load = {"start_s": convert_to_s(length)}
        add_phase("convergence", length, lambda run: run.summarize_churn(-length), load, {}, churn=churn)
    else:
        add_phase("convergence", 0, lambda run: run.result.convergence, {}, precise)
    # The median omits the first third.
    end = math.ceil(1.5 * length)
    add_phase("tracking", end, lambda run: run.result.tracking | run.summarize_costs(0, end), {"tracking": True}, {})
    add_phase(
        "throughput",
        length,
        RunRecords.summarize_throughput,
        every_round | {"in_process": True},
        lazy | {"projection_size": 64},
    )
    add_fault_phase("load", "kill", length, length, lambda run: run.summarize_load(length), every_round, {})
    actions: tuple[Action, ...] = ("kill", "pause")
    for action in actions:
        add_fault_phase(f"faults_{action}", action, 1, _OUTAGE_ROUNDS, RunRecords.summarize_recovery, {}, precise)
        arguments = RunRecords.summarize_publish_gaps, every_round, {"sample_period_rounds": 0.2}
        add_fault_phase(f"outage_{action}", action, _RAMP_UP_ROUNDS, _OUTAGE_ROUNDS, *arguments)
    add_fault_phase("suspend", "suspend", length, 3, RunRecords.summarize_suspends, {}, lazy)
    add_fault_phase(
        "suspend_after_update", "suspend", _RAMP_UP_ROUNDS + 0.25, 3, RunRecords.summarize_suspends, every_round, {}
    )
    idle_checks = lazy | {"stable_rounds": _SETTLING_ROUNDS + length, "sample_period_rounds": length / 4}
    add_phase("idle", 0, lambda run: run.summarize_costs(run.end_round - length, math.inf), {}, idle_checks)
    return phases
