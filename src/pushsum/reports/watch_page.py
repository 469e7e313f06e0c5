"""The HTML page of `pushsum watch`."""

import math
from collections.abc import Sequence
from datetime import UTC, datetime
from itertools import pairwise
from statistics import median

from matplotlib.axes import Axes
from matplotlib.dates import AutoDateLocator, ConciseDateFormatter
from matplotlib.ticker import MaxNLocator

from pushsum.reports.figures import PlotSpec, draw_series, render_figure
from pushsum.reports.page import write_page
from pushsum.reports.watch_directory import Sample, WatchDirectory, WindowSample

# matplotlib's dates are days since the Unix epoch.
_DAY_S = 86400
_MAX_LISTED_ERROR_COUNT = 5
_MAX_METRIC_PLOT_COUNT = 32
# A larger ratio of the highest loss to the lowest gets a logarithmic axis.
_MAX_LINEAR_RATIO = 100
# A line is interrupted where the time between two points is this many times the median.
_MAX_GAP_RATIO = 5
_NOTES = (
    "Dotted vertical lines mark new generations, and gaps mark failed or missing samples.",
    "Refused steps were stale, over a limit, or trained from another model. Exposed steps went up in too small a sum.",
    "A phone that stops within a window of fleet metrics reports its steps only if it has called record_metric in it.",
)
# Each series is named after a field of Sample or of WindowSample.
_PEER_PLOTS = (
    PlotSpec("Online peers", {"peer_count": "online", "current_count": "with a current estimate"}),
    PlotSpec("Training peers", {"training_count": "published since the previous sample", "member_count": "members"}),
)
_STEP_PLOTS = (
    PlotSpec("Published steps", {"published_step_count": "in each window"}),
    PlotSpec(
        "Refused and exposed steps", {"refused_step_count": "refused in each window", "exposed_step_count": "exposed"}
    ),
)
_COST_PLOTS = (
    PlotSpec("Publish latency", {"publish_latency_s": "mean time from saving a step until the model has it"}, unit="s"),
    PlotSpec("Bytes sent a round", {"bytes_sent_per_round": "mean online peer"}, unit="B"),
    PlotSpec("Read latency", {"download_s": "until this watcher has a current model"}, unit="s"),
)
_Points = list[tuple[float, float | None]]


def write_watch_page(directory: WatchDirectory) -> None:
    """Write the page of `directory`, which must have a sample."""
    samples, best, latest = directory.samples, directory.best, directory.samples[-1]
    failures = [each for each in samples if each.errors]
    summary = {
        "latest_loss": latest.loss,
        "best_loss": best.loss if best else None,
        "generation": latest.generation,
        "sampled_at": _format_time(latest.time_s),
        "best_at": _format_time(best.time_s) if best else None,
        "best_generation": best.generation if best else None,
        "members": latest.member_count,
        "samples": len(samples),
        "samples_with_errors": len(failures),
        "last_errors": [
            f"{_format_time(each.time_s)}, {each.errors[0]}" for each in failures[::-1][:_MAX_LISTED_ERROR_COUNT]
        ],
        "notes": _NOTES,
    }
    title = f"Model watch: {directory.source['evaluate']}"
    write_page(directory.report_path, title, summary, _render_plots(directory), is_live=True)


def _render_plots(directory: WatchDirectory) -> dict[str, str]:
    samples, windows, best = list(directory.samples), directory.list_windows(), directory.best
    records: list[Sample | WindowSample] = [*samples, *windows]
    start_s, stop_s = min(each.time_s for each in records), max(each.time_s for each in records)
    margin_s = max(3.0, (stop_s - start_s) / 50)
    known = [each for each in samples if each.generation is not None]
    switch_times = [later.time_s for earlier, later in pairwise(known) if later.generation != earlier.generation]

    def render_plot(spec: PlotSpec, series: dict[str, _Points]) -> str:
        def draw_plot(axes: Axes) -> None:
            locator = AutoDateLocator(UTC, minticks=3, maxticks=9)  # type: ignore[no-untyped-call]
            axes.xaxis.set_major_locator(locator)
            axes.xaxis.set_major_formatter(ConciseDateFormatter(locator, UTC))  # type: ignore[no-untyped-call]
            for time_s in switch_times:
                axes.axvline(time_s / _DAY_S, color="gray", linestyle=":")
            if spec is loss_spec and best:
                axes.axhline(best.loss, color="tab:green", linewidth=0.8, label=f"best checkpoint: {best.loss:.5g}")
            if spec in _PEER_PLOTS + _STEP_PLOTS:
                axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))
            draw_series(axes, spec, {name: _convert_points(points) for name, points in series.items()})
            # Above the axes, where the legend covers no point.
            axes.figure.subplots_adjust(top=0.88)
            axes.legend(frameon=False, ncols=2, loc="lower left", bbox_to_anchor=(0, 1), borderaxespad=0)

        return render_figure(draw_plot, 2.5, "UTC", ((start_s - margin_s) / _DAY_S, (stop_s + margin_s) / _DAY_S))

    losses = [each.loss for each in samples if each.loss is not None]
    is_logarithmic = bool(losses) and 0 < min(losses) * _MAX_LINEAR_RATIO < max(losses)
    loss_spec = PlotSpec("Held-out loss", {"loss": "each sample"}, is_logarithmic, starts_at_zero=False)
    plots = {}
    for spec in (loss_spec, *_PEER_PLOTS, *_STEP_PLOTS, *_COST_PLOTS):
        series = {
            name: [(each.time_s, getattr(each, name)) for each in records if hasattr(each, name)]
            for name in spec.labels
        }
        if any(value is not None for points in series.values() for _, value in points):
            plots[spec.title] = render_plot(spec, series)
    recent_names = list(dict.fromkeys(name for each in reversed(windows) for name in each.means))
    for name in sorted(recent_names[:_MAX_METRIC_PLOT_COUNT]):
        spec = PlotSpec(f"Fleet mean of {name}", {name: "weighted by examples"}, starts_at_zero=False)
        plots[spec.title] = render_plot(spec, {name: [(each.time_s, each.means.get(name)) for each in windows]})
    return plots


def _convert_points(points: _Points) -> Sequence[tuple[float, float]]:
    """Return `points` with times in days, and with NaN for each missing value and in each long gap."""
    intervals = list(pairwise(time_s for time_s, _ in points))
    max_gap_s = _MAX_GAP_RATIO * median(stop - start for start, stop in intervals) if intervals else 0.0
    gaps = [((start + stop) / 2, None) for start, stop in intervals if stop - start > max_gap_s]
    return [(time_s / _DAY_S, math.nan if value is None else value) for time_s, value in (*points, *gaps)]


def _format_time(time_s: float) -> str:
    return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%d %H:%M} UTC"
