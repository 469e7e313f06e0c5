"""`pushsum simulate`: the fault search, and convergence at scale."""

import dataclasses
from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar

import click
import numpy as np
from click.core import ParameterSource
from rich.console import Console
from rich.progress import track

from pushsum.base.threads import count_usable_cores
from pushsum.base.toml_files import parse_settings
from pushsum.cli.options import parse_assignments
from pushsum.cli.output import format_fields, json_option, print_result
from pushsum.testing.simulator.convergence import ConvergenceConfig, simulate_convergence
from pushsum.testing.simulator.fault_search import FAULT_NAMES, run_seed, run_seeds
from pushsum.testing.workloads import WORKLOAD_NAMES

_Function = TypeVar("_Function", bound=Callable[..., Any])
_SEARCH_PARAMETERS = {"search_seed_count", "first_seed", "job_count", "fault_names", "mixing", "is_traced"}
_MAX_LISTED_FAILURE_COUNT = 100
_DEFAULTS = ConvergenceConfig(peer_count=2)


def _add_convergence_option(flag: str, name: str, description: str, **options: Any) -> Callable[[_Function], _Function]:
    return click.option(flag, name, default=getattr(_DEFAULTS, name), help=f"With --peers: {description}", **options)


@click.command()
@click.option("--seeds", "search_seed_count", type=click.IntRange(1), default=100, help="Seeds to search for faults.")
@click.option("--first-seed", type=click.IntRange(0), default=0, help="The first seed of the search.")
@click.option("--seed", type=click.IntRange(0), help="Replay one seed of the search; with --peers, the run's seed.")
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes for the search.  [default: all cores]")
@click.option("--fault", "fault_names", type=click.Choice(FAULT_NAMES), multiple=True, help="Inject only these.")
@click.option("--mixing", type=click.Choice(("auto", "pairs")), default="auto", help="The mixing mode of the search.")
@click.option("--trace", "is_traced", is_flag=True, help="With --seed: print every event on standard error.")
@click.option("--peers", "peer_count", type=click.IntRange(1, 1_000_000), help="Measure convergence at this size.")
@_add_convergence_option(
    "--parameters",
    "parameter_count",
    "the size of the simulated model.  [default: up to 65,536]",
    type=int,
)
@_add_convergence_option("--full-parameters", "full_parameter_count", "the model size that links and bytes assume.")
@_add_convergence_option("--workload", "workload", "models, weights and updates.", type=click.Choice(WORKLOAD_NAMES))
@_add_convergence_option("--slow-fraction", "slow_fraction", "the fraction of slow peers.")
@_add_convergence_option("--slowdown", "slowdown", "how much slower they are.")
@_add_convergence_option("--dial-only-fraction", "dial_only_fraction", "the fraction that accepts no connections.")
@_add_convergence_option("--churn-per-hour", "churn_per_hour", "the fraction replaced each hour.")
@_add_convergence_option("--churn-rounds", "churn_rounds", "how long churn lasts before the updates.")
@_add_convergence_option("--seeds-per-peer", "seeds_per_peer", "random contacts at the join; 0 means the first peer.")
@_add_convergence_option("--warmup-rounds", "warmup_rounds", "rounds between the joins and the updates.")
@_add_convergence_option("--tracking-rounds", "tracking_rounds", "rounds of continuous updates after convergence.")
@_add_convergence_option("--switch-generation", "switch_generation", "then publish a new generation.", is_flag=True)
@_add_convergence_option("--max-rounds", "max_rounds", "rounds after which the run fails.")
@_add_convergence_option("--target-error", "target_error", "the error to reach.")
@_add_convergence_option("--link-bits-per-s", "link_bits_per_s", "a fast peer's bandwidth each way.")
@_add_convergence_option("--round-trip-s", "round_trip_s", "the round-trip time.")
@click.option("--set", "assignments", metavar="NAME=VALUE", multiple=True, help="With --peers: a swarm setting.")
@json_option
def command(seed: int | None, **options: Any) -> None:
    """Run the production protocol and storage code on a simulated network and disk.

    Without --peers, search seeds for a broken promise under random faults. With --peers, measure convergence.
    Exits with code 1 if a seed fails or the swarm does not converge.
    """
    search_options = {name: options.pop(name) for name in _SEARCH_PARAMETERS}
    if options["peer_count"] is None:
        _refuse_options(set(options), "needs --peers")
        is_successful = _search_seeds(seed, **search_options)
    else:
        _refuse_options(_SEARCH_PARAMETERS, "cannot be combined with --peers")
        settings = parse_settings(parse_assignments(options.pop("assignments")), "--set")
        is_successful = _measure_convergence(ConvergenceConfig(seed=seed or 0, settings=settings, **options))
    if not is_successful:
        raise SystemExit(1)


def _refuse_options(names: set[str], reason: str) -> None:
    context = click.get_current_context()
    for parameter in context.command.params:
        if parameter.name in names and context.get_parameter_source(parameter.name) is ParameterSource.COMMANDLINE:
            raise click.UsageError(f"{parameter.opts[0]} {reason}")


def _search_seeds(
    seed: int | None,
    search_seed_count: int,
    first_seed: int,
    job_count: int | None,
    fault_names: tuple[str, ...],
    mixing: str,
    is_traced: bool,
) -> bool:
    fault_names = fault_names or FAULT_NAMES
    if seed is None:
        _refuse_options({"is_traced"}, "needs --seed")
        seeds = range(first_seed, first_seed + search_seed_count)
        results = run_seeds(seeds, min(job_count or count_usable_cores(), len(seeds)), fault_names, mixing)
    else:
        _refuse_options({"search_seed_count", "first_seed"}, "cannot be combined with --seed")
        seeds = range(seed, seed + 1)
        with np.printoptions(threshold=4, edgeitems=1, precision=4):
            results = iter([run_seed(seed, fault_names, _print_progress if is_traced else None, mixing)])
    console = Console(stderr=True)
    counters: Counter[str] = Counter()
    failure_counts: Counter[str] = Counter()
    failed_seeds = []
    for result in track(results, "Seeds", len(seeds), console=console, transient=True, disable=not console.is_terminal):
        counters.update(result.counters)
        failure_counts.update(result.failures.keys())
        if result.failures:
            failed_seeds.append(result.seed)
        for details in result.failures.values():
            console.out(f"seed {result.seed} failed: {details}", highlight=False)
    print_result(
        {
            "seed_count": len(seeds),
            "failure_count": len(failed_seeds),
            "failed_seeds": failed_seeds[:_MAX_LISTED_FAILURE_COUNT],
            "failures_by_check": dict(failure_counts.most_common()),
            "counters": dict(sorted(counters.items())),
        }
    )
    return not failed_seeds


def _measure_convergence(config: ConvergenceConfig) -> bool:
    result = simulate_convergence(config, lambda index, error: _print_progress(f"round {index}: error {error:.3g}"))
    print_result(result, format_fields({**dataclasses.asdict(result), "errors": f"{result.errors[-1]:.3g} at the end"}))
    return result.rounds is not None and result.worst_tensor_rounds is not None


def _print_progress(line: str) -> None:
    click.echo(line, err=True)
