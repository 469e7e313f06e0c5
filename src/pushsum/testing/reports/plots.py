"""Renders a timeline as SVG plots that share one time axis."""

from collections import defaultdict

from matplotlib.axes import Axes

from pushsum.reports.figures import PlotSpec, render_figure, render_series
from pushsum.testing.reports.timeline import Timeline

_MAX_ROW_LABEL_LENGTH = 12
_X_LABEL = "time (s)"
PLOTS = (
    PlotSpec(
        "Relative error of the worst peer",
        {"error": "whole model", "tensor_error": "worst tensor"},
        is_logarithmic=True,
        starts_at_zero=False,
    ),
    PlotSpec("Held-out loss", {"loss": "median peer", "worst_loss": "worst peer"}, starts_at_zero=False),
    PlotSpec("Weight ledger", {"joined_weight": "joined", "live_weight": "live", "departed_weight": "departed"}),
    PlotSpec("Bytes sent", {"bytes_sent": "total"}, unit="B"),
    PlotSpec("Running peers", {"peer_count": "peers"}),
    PlotSpec("Memory and disk use", {"memory_bytes": "largest process", "disk_bytes": "largest directory"}, unit="B"),
    PlotSpec("Open file descriptors", {"descriptor_count": "largest process"}),
    PlotSpec("Mass drift", {"mass_drift": "worst tensor"}, is_logarithmic=True, starts_at_zero=False),
)


def render_plots(timeline: Timeline) -> dict[str, str]:
    """Return an SVG document by title, for each plot that has data."""
    times = [time_s for points in timeline.series.values() for time_s, _ in points]
    end_s = max([*times, *(time_s for time_s, _ in timeline.events)], default=0.0) or 1.0
    limits = 0.0, end_s * 1.01
    documents = {
        spec.title: render_series(spec, timeline.series, _X_LABEL, limits)
        for spec in PLOTS
        if spec.labels.keys() & timeline.series.keys()
    }
    if timeline.events:
        times_by_kind: dict[str, list[float]] = defaultdict(list)
        for time_s, label in timeline.events:
            times_by_kind[label.partition(" ")[0][:_MAX_ROW_LABEL_LENGTH]].append(time_s)
        documents["Faults and events"] = render_figure(
            lambda axes: _draw_events(axes, times_by_kind), 0.8 + 0.22 * len(times_by_kind), _X_LABEL, limits
        )
    return documents


def _draw_events(axes: Axes, times_by_kind: dict[str, list[float]]) -> None:
    for row_index, times in enumerate(times_by_kind.values()):
        axes.vlines(times, row_index - 0.35, row_index + 0.35, color=f"C{row_index}")
    axes.set_yticks(range(len(times_by_kind)), labels=list(times_by_kind))
    axes.set_ylim(len(times_by_kind) - 0.5, -0.5)
