"""`pushsum run`: one machine's part of a fault scenario."""

import contextlib
import logging
import signal
import socket
import sys
import tempfile
import time
from pathlib import Path

import click

from pushsum.cli.check import report_check_result, report_option
from pushsum.cli.output import json_option, print_result
from pushsum.errors import InvalidInputError
from pushsum.testing.oracle.summary import write_summary
from pushsum.testing.scenarios.definition import load_scenario
from pushsum.testing.scenarios.runner import Machine, run_scenario
from pushsum.testing.scenarios.schedule import assign_device_options, build_schedule

_DIRECTORY = click.Path(file_okay=False, path_type=Path)
_DEFAULT_BASE_PORT = 7400
_MAX_START_DELAY_S = 365 * 86400


@click.command()
@click.argument("scenario_path", metavar="SCENARIO.toml", type=click.Path(path_type=Path))
@click.option(
    "--output-directory",
    type=_DIRECTORY,
    help="Keep the history and the summary here. An interrupted run resumes from it.  [default: temporary]",
)
@click.option(
    "--data-directory", type=_DIRECTORY, help="The peers' disks and logs.  [default: in the output directory]"
)
@click.option("--dry-run", is_flag=True, help="Validate the scenario and print its schedule; start nothing.")
@click.option("--machine-count", type=click.IntRange(min=1), default=1, help="The machines that share the peers.")
@click.option("--machine-index", type=click.IntRange(min=0), default=0, help="This machine, counted from 0.")
@click.option("--swarm", "swarm_directory", type=_DIRECTORY, help="A copy of the directory from `pushsum init`.")
@click.option("--seed", "seeds", multiple=True, metavar="HOST:PORT", help="A peer on another machine; repeatable.")
@click.option("--start-time", type=click.FloatRange(min=1), help="The Unix time of second 0, equal on all machines.")
@click.option("--host", help="The name under which other machines reach this one.  [default: the host name]")
@click.option(
    "--base-port",
    type=click.IntRange(1, 65535),
    help=f"This machine's peers listen on consecutive ports from it.  [default: {_DEFAULT_BASE_PORT}]",
)
@click.option("--abandon", is_flag=True, help="Do not resume an interrupted run: summarize its disks as lost.")
@report_option
@json_option
def command(
    scenario_path: Path,
    output_directory: Path | None,
    data_directory: Path | None,
    dry_run: bool,
    machine_count: int,
    machine_index: int,
    swarm_directory: Path | None,
    seeds: tuple[str, ...],
    start_time: float | None,
    host: str | None,
    base_port: int | None,
    abandon: bool,
    report_path: Path | None,
) -> None:
    """Run a fault scenario on real processes and check the promises that clients can observe.

    The exit code is 1 if a promise was broken. With several machines, run it on each, and pass the summaries to
    `pushsum check`.
    """
    scenario = load_scenario(scenario_path)
    if dry_run:
        assign_device_options(scenario, scenario.peer_count)
        events = build_schedule(scenario, machine_count)
        lines = [f"{event.time_s:10.2f} s  {event.action} {' '.join(map(str, event.peers))}" for event in events]
        print_result({"scenario": scenario.model_dump(), "events": events}, "\n".join(lines) or "no events")
        return
    if machine_index >= machine_count:
        raise InvalidInputError(f"--machine-index must be below --machine-count {machine_count}, got {machine_index}")
    if start_time is not None and not start_time <= time.time() + _MAX_START_DELAY_S:
        raise InvalidInputError(f"--start-time must be a Unix time in seconds, within a year, got {start_time:g}")
    if machine_count > 1:
        if None in (output_directory, swarm_directory, start_time) or not seeds or report_path:
            raise InvalidInputError(
                "--machine-count above 1 needs --output-directory, --swarm, --seed and --start-time, "
                "and leaves --report to `pushsum check`"
            )
        host, base_port = host or socket.gethostname(), base_port or _DEFAULT_BASE_PORT
    machine = Machine(machine_index, machine_count, swarm_directory, host, base_port, seeds, start_time)
    logging.basicConfig(format="%(message)s")
    logging.getLogger("pushsum.testing.scenarios").setLevel(logging.INFO)
    configure_runner_process(scenario.peer_count // machine_count)
    with contextlib.ExitStack() as stack:
        directory = output_directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pushsum-run-")))
        summary = run_scenario(scenario, directory, machine, data_directory=data_directory, abandon=abandon)
        write_summary(summary_path := directory / "summary.json.gz", summary)
    if machine_count == 1:
        report_check_result([summary], report_path)
    else:
        print_result({"summary_path": summary_path, "peer_count": len(summary.running_peers)})


def configure_runner_process(local_peer_count: int) -> None:
    """Set the process-wide state that every command which runs a scenario needs."""
    # The trainer warns about every injected kill.
    logging.getLogger("pushsum.training").setLevel(logging.ERROR)
    # Unwinding deletes temporary data directories, which can take tens of gigabytes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # Every client is a thread, and each system call would wait out the default 5 ms behind a busy one. But
    # every waiting thread wakes once in each interval, so more threads need a longer one.
    sys.setswitchinterval(max(2e-4, 5e-5 * local_peer_count))
