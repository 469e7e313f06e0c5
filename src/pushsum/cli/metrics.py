"""`pushsum metrics`."""

from collections.abc import Sequence
from pathlib import Path

import click
from rich.console import Console, Group, RenderableType
from rich.filesize import decimal
from rich.table import Column, Table
from rich.text import Text

import pushsum
from pushsum.base.escaping import escape_controls
from pushsum.cli.options import PATH_TYPE, check_peer_source, credentials_option, seeds_option
from pushsum.cli.output import is_json_mode, json_option, print_result
from pushsum.cli.watching import check_interval, watch_results
from pushsum.errors import InvalidInputError
from pushsum.metrics.recorder import OMITTED_NAMES_WARNING
from pushsum.metrics.results import MAX_WINDOW_COUNT, NO_WINDOW_NOTICE, SPLIT_WARNING, FleetMetrics
from pushsum.peer.client import Client
from pushsum.peer.metrics import format_fleet_metrics

_TREND_LENGTH = 24
_TREND_BARS = "▁▂▃▄▅▆▇█"
_ASCII_TREND_BARS = "_.:-=+*#"
# A smaller range, relative to the values, is within the aggregation's error and must not fill the bars.
_MIN_TREND_RANGE = 0.01


@click.command()
@click.argument("socket_paths", metavar="[SOCKET]", nargs=-1, type=PATH_TYPE)
@credentials_option
@seeds_option
@click.option("--watch", is_flag=True, help="Refresh until Ctrl-C, also across restarts of the peer.")
@click.option("--interval-s", default=5.0, help="The refresh period of --watch.")
@click.option("--prometheus", is_flag=True, help="Print the latest window as Prometheus text.")
@click.option("--report", "report_path", type=PATH_TYPE, help="Write an HTML report with each metric's curve.")
@json_option
def command(
    socket_paths: tuple[Path, ...],
    credentials_path: Path | None,
    seeds: tuple[str, ...],
    watch: bool,
    interval_s: float,
    prometheus: bool,
    report_path: Path | None,
) -> None:
    """Show the whole fleet's recorded metrics, live peers, current fraction and traffic.

    It reads the peer on SOCKET or, without joining the swarm, the first --seed that answers.
    """
    check_peer_source(socket_paths, credentials_path, seeds)
    check_interval(interval_s)
    if watch + prometheus + bool(report_path) > 1 or (prometheus and is_json_mode()):
        raise click.UsageError("pass only one of --watch, --prometheus and --report, and no --json with --prometheus")
    window_count = _TREND_LENGTH if watch else 1 if prometheus else MAX_WINDOW_COUNT

    def read_metrics() -> FleetMetrics:
        if credentials_path is None:
            return Client(socket_paths[0]).get_fleet_metrics(window_count)
        return pushsum.fetch_fleet_metrics(credentials=credentials_path, seeds=seeds, window_count=window_count)

    if watch:
        watch_results(read_metrics, interval_s, _print_metrics, build_view)
    elif prometheus:
        click.echo(format_fleet_metrics(read_metrics()).encode(), nl=False)
    elif report_path:
        # Phones have no plotting packages.
        from pushsum.reports.fleet import write_fleet_report

        _check_report_path(report_path)
        write_fleet_report(report_path, metrics := read_metrics())
        print_result({"path": report_path, "window_count": len(metrics.windows)})
    else:
        _print_metrics(read_metrics())


def build_view(metrics: FleetMetrics) -> RenderableType:
    """Lay out each series' last value and trend. With up to 16 short names, it fits 80 by 24 characters."""
    if (latest := metrics.latest_window) is None:
        return Text(NO_WINDOW_NOTICE)
    windows = metrics.windows[-_TREND_LENGTH:]
    table = Table(
        Column("Metric", overflow="fold"),
        Column("Mean", justify="right", no_wrap=True),
        Column("Examples", justify="right", no_wrap=True),
        Column("Trend", style="cyan", no_wrap=True),
        box=None,
        pad_edge=False,
    )
    for label, text, values in (
        ("Live peers", f"{latest.peer_count:,}", [float(each.peer_count) for each in windows]),
        ("Current", f"{latest.current_fraction:.1%}", [each.current_fraction for each in windows]),
        ("Sent a round", decimal(round(latest.bytes_sent_per_round)), [each.bytes_sent_per_round for each in windows]),
    ):
        table.add_row(label, text, "", _format_trend(values))
    for name in sorted({name for window in windows for name in window.metrics}):
        *_, last = recent = [window for window in windows if name in window.metrics]
        age = "" if last is latest else f" ({metrics.get_age_s(last):.0f} s ago)"
        value, trend = last.metrics[name], _format_trend([window.metrics[name].mean for window in recent])
        table.add_row(Text(escape_controls(name) + age), f"{value.mean:.5g}", f"{value.example_count:,.0f}", trend)
    title = f"Window of {latest.round_count} rounds, ended {metrics.get_age_s(latest):.0f} s ago"
    warnings = [Text(OMITTED_NAMES_WARNING, style="yellow")] if latest.has_omitted_names else []
    if latest.split_fraction:
        warnings.append(Text(SPLIT_WARNING.format(latest.split_fraction), style="yellow"))
    return Group(Text(f"{title} at swarm round {latest.end_round_index}"), table, *warnings)


def _format_trend(values: Sequence[float]) -> str:
    minimum = min(values)
    span = max(max(values) - minimum, _MIN_TREND_RANGE * abs(minimum)) or 1.0
    bars = _ASCII_TREND_BARS if Console().options.ascii_only else _TREND_BARS
    return "".join(bars[round((value - minimum) / span * (len(bars) - 1))] for value in values)


def _check_report_path(path: Path) -> None:
    if path.exists() and path.suffix.lower() not in (".html", ".htm"):
        raise InvalidInputError(f"{path} already exists; --report replaces only a file whose name ends in .html")


def _print_metrics(metrics: FleetMetrics) -> None:
    if is_json_mode():
        print_result(metrics)
    else:
        Console().print(build_view(metrics))
