"""`pushsum bench`. The flags are stable, so that one command measures any commit."""

import dataclasses
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from pushsum.cli.options import parse_assignments
from pushsum.cli.output import format_fields, json_option, print_result
from pushsum.cli.run import configure_runner_process
from pushsum.testing.benchmark.config import LINKS, OPTIONAL_PHASES, BenchmarkConfig
from pushsum.testing.benchmark.machine import describe_machine
from pushsum.testing.benchmark.runner import run_benchmark, summarize_runs
from pushsum.testing.nat_lab.presets import PRESETS
from pushsum.testing.workloads import WORKLOAD_NAMES

F = TypeVar("F", bound=Callable[..., Any])


def _add_config_option(flag: str, field_name: str, description: str, **options: Any) -> Callable[[F], F]:
    default = getattr(BenchmarkConfig(), field_name)
    return click.option(flag, field_name, default=default, help=description, **options)


@click.command()
@_add_config_option("--peers", "peer_count", "Number of peers.")
@_add_config_option("--parameters", "parameter_count", "Number of model parameters.")
@_add_config_option("--workload", "workload", "Models, weights and updates.", type=click.Choice(WORKLOAD_NAMES))
@_add_config_option("--seed", "seed", "Seed of the first run's data; each repeat adds 1.")
@_add_config_option("--round-period", "round_period_s", "Seconds in a round.")
@_add_config_option(
    "--link",
    "link",
    "phone is 20 Mbit/s and a 50 ms round trip at 5M parameters and 10 s rounds, scaled to this model and round.",
    type=click.Choice(LINKS),
)
@_add_config_option("--slow-fraction", "slow_fraction", "Fraction of peers that are 10 times slower.")
@_add_config_option("--dial-only-fraction", "dial_only_fraction", "Fraction of peers that accept no connections.")
@_add_config_option(
    "--churn-per-hour", "churn_per_hour", "Fraction of peers replaced per 360 rounds, in a phase before the updates."
)
@_add_config_option("--nat", "nat", "Run the peers behind real NAT, in this mix.", type=click.Choice(list(PRESETS)))
@_add_config_option("--punch-failure-fraction", "punch_failure_fraction", "Fraction of pairs whose hole punches fail.")
@_add_config_option("--peers-per-process", "peers_per_process", "Peers in each process, for over 1,000 peers.")
@_add_config_option("--warmup-rounds", "warmup_rounds", "Rounds between the last join and the first update.")
@_add_config_option("--phase-rounds", "phase_rounds", "Rounds that a phase observes.")
@_add_config_option("--max-rounds", "max_rounds", "Rounds after which a swarm that has not converged fails.")
@_add_config_option(
    "--phase",
    "phases",
    "A further phase, on a fresh swarm; repeatable.",
    multiple=True,
    type=click.Choice(OPTIONAL_PHASES),
)
@_add_config_option("--convergence/--no-convergence", "has_convergence_phase", "Run the convergence phase.")
@click.option("--set", "settings", multiple=True, metavar="NAME=VALUE", help="A swarm setting; repeatable.")
@click.option("--repeats", default=1, type=click.IntRange(min=1), help="Number of runs, each on a fresh swarm.")
@click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False, writable=True, path_type=Path),
    help="Where to put the temporary data directories. The default, TMPDIR, must be a real disk for disk figures.",
)
@json_option
def command(repeats: int, directory: Path | None, settings: tuple[str, ...], **options: Any) -> None:
    """Measure a swarm of real processes, and check its answer against receipts.

    Peers start equal, each saves one update, and the count runs until the worst peer is within 1e-3 of the target.
    The exit code is 1 if a check fails.
    """
    config = BenchmarkConfig(settings=parse_assignments(settings), **options)
    configure_runner_process(config.peer_count)
    results = [
        run_benchmark(
            dataclasses.replace(config, seed=config.seed + repeat_index),
            directory,
            functools.partial(_report_phase, f"run {repeat_index + 1} of {repeats}"),
        )
        for repeat_index in range(repeats)
    ]
    summary = summarize_runs(results)
    failures = [f"seed {result.seed}: {failure}" for result in results for failure in result.failures]
    context = {"config": config, "machine": describe_machine()}
    text_figures = {
        phase: {name: _format_statistics(values, repeats) for name, values in figures.items()}
        for phase, figures in summary.items()
    }
    print_result(
        context | {"runs": results, "summary": summary, "is_correct": not failures},
        format_fields(context | text_figures | {"is_correct": not failures, "failures": failures}),
    )
    if failures:
        raise click.exceptions.Exit(1)


def _report_phase(run_label: str, phase: str) -> None:
    click.echo(f"{run_label}: {phase}", err=True)


def _format_statistics(values: dict[str, float], run_count: int) -> str:
    median, minimum, maximum = (f"{value:,.0f}" if value >= 1000 else f"{value:.3g}" for value in values.values())
    return median if run_count == 1 else f"{median}  ({minimum} to {maximum})"
