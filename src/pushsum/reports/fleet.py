"""The HTML report of a fleet's metrics."""

import os
from datetime import UTC, datetime

from pushsum.metrics.recorder import OMITTED_NAMES_WARNING
from pushsum.metrics.results import NO_WINDOW_NOTICE, SPLIT_WARNING, FleetMetrics
from pushsum.reports.figures import PlotSpec, render_series
from pushsum.reports.page import write_page

_TITLE = "Fleet metrics"
_X_LABEL = "swarm round"
# Each series is named after a field of MetricsWindow.
_BUILT_IN_PLOTS = (
    PlotSpec("Live peers", {"peer_count": "peers"}),
    PlotSpec("Current estimates", {"current_fraction": "fraction of live peers"}),
    PlotSpec("Bytes sent a round", {"bytes_sent_per_round": "mean peer"}, unit="B"),
)


def write_fleet_report(path: str | os.PathLike[str], metrics: FleetMetrics) -> None:
    """Write the latest window and the curve of every metric as one self-contained HTML file."""
    if (latest := metrics.latest_window) is None:
        write_page(path, _TITLE, {"notes": [NO_WINDOW_NOTICE]}, {})
        return
    limits = metrics.windows[0].end_round_index - latest.round_count, latest.end_round_index + latest.round_count
    plots = {}
    for name, points in metrics.list_curves().items():
        spec = PlotSpec(f"Mean of {name}: {points[-1][1]:.5g}", {name: "weighted by examples"}, starts_at_zero=False)
        plots[spec.title] = render_series(spec, {name: points}, _X_LABEL, limits)
    for spec in _BUILT_IN_PLOTS:
        series = {key: [(each.end_round_index, getattr(each, key)) for each in metrics.windows] for key in spec.labels}
        plots[spec.title] = render_series(spec, series, _X_LABEL, limits)
    notes = [OMITTED_NAMES_WARNING] if latest.has_omitted_names else []
    if latest.split_fraction:
        notes.append(SPLIT_WARNING.format(latest.split_fraction))
    summary = {
        "live_peers": latest.peer_count,
        "current": f"{latest.current_fraction:.1%}",
        "bytes_sent_a_round": round(latest.bytes_sent_per_round),
        "latest_window": f"{metrics.get_age_s(latest):.0f} s earlier",
        "read_at": f"{datetime.now(UTC):%Y-%m-%d %H:%M} UTC",
        "round_period": f"{metrics.round_period_s:g} s",
        "notes": notes,
    }
    write_page(path, _TITLE, summary, plots)
