"""`pushsum check`: the result of a scenario that ran on one machine or several."""

import dataclasses
from collections.abc import Sequence
from pathlib import Path

import click

from pushsum.cli.output import json_option, print_result
from pushsum.testing.oracle.checker import check_summaries
from pushsum.testing.oracle.summary import MachineSummary, read_summary
from pushsum.testing.reports.timeline import Timeline


def _check_report_path(_context: click.Context, _parameter: click.Parameter, path: Path | None) -> Path | None:
    # Found now, not after a long run.
    if path and not path.parent.is_dir():
        raise click.BadParameter(f"the directory {path.parent} does not exist")
    return path


report_option = click.option(
    "--report",
    "report_path",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    callback=_check_report_path,
    help="Write an HTML report to this file.",
)


@click.command()
@click.argument("summary_paths", metavar="SUMMARY...", nargs=-1, required=True, type=click.Path(path_type=Path))
@report_option
@json_option
def command(summary_paths: tuple[Path, ...], report_path: Path | None) -> None:
    """Check the summary.json.gz files that `pushsum run` wrote, one per machine, as that command does."""
    report_check_result([read_summary(path) for path in summary_paths], report_path)


def report_check_result(summaries: Sequence[MachineSummary], report_path: Path | None) -> None:
    """Print the result, write the report if asked to, and exit with code 1 if a promise was broken."""
    check_result, timeline = check_summaries(summaries)
    print_result(check_result)
    save_report(report_path, f"pushsum run: {check_result.name}", dataclasses.asdict(check_result), timeline)
    if not check_result.passed:
        raise SystemExit(1)


def save_report(path: Path | None, title: str, fields: dict[str, object], timeline: Timeline) -> None:
    if path:
        # Importing matplotlib takes about a second.
        from pushsum.testing.reports.html import write_report

        write_report(path, title, fields, timeline)
