"""Renders a timeline as SVG plots that share one time axis."""

import io
import math
import warnings
from collections import defaultdict
from dataclasses import dataclass

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

from pushsum.testing.reports.timeline import Timeline

# Fixed margins keep the time axes of stacked plots aligned.
_MARGINS = {"left": 0.11, "right": 0.985}
_FIGURE_WIDTH_INCHES = 9.0
_MAX_ROW_LABEL_LENGTH = 12
# Distinct line styles keep coinciding series, such as joined and live weight, visible.
_LINE_STYLES = ("-", "--", ":")


@dataclass(frozen=True, slots=True)
class PlotSpec:
    title: str
    # Legend label by series name.
    labels: dict[str, str]
    is_logarithmic: bool = False
    starts_at_zero: bool = True
    unit: str = ""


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
    documents = {}
    # Event labels are plain text, and the browser's fonts cover more scripts than matplotlib's.
    with rc_context({"text.parse_math": False, "svg.fonttype": "none", "font.size": 9}), warnings.catch_warnings():
        warnings.filterwarnings("ignore", message="Glyph .* missing")
        for spec in PLOTS:
            if spec.labels.keys() & timeline.series.keys():
                figure, axes = _create_axes(2.5, end_s)
                _draw_series(axes, spec, timeline)
                documents[spec.title] = _render_svg(figure)
        if timeline.events:
            times_by_kind: dict[str, list[float]] = defaultdict(list)
            for time_s, label in timeline.events:
                times_by_kind[label.partition(" ")[0][:_MAX_ROW_LABEL_LENGTH]].append(time_s)
            figure, axes = _create_axes(0.8 + 0.22 * len(times_by_kind), end_s)
            _draw_events(axes, times_by_kind)
            documents["Faults and events"] = _render_svg(figure)
    return documents


def _create_axes(height_inches: float, end_s: float) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(_FIGURE_WIDTH_INCHES, height_inches))
    figure.subplots_adjust(bottom=0.45 / height_inches, top=1 - 0.12 / height_inches, **_MARGINS)
    axes = figure.add_subplot(xlabel="time (s)", xlim=(0, end_s * 1.01))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    return figure, axes


def _draw_series(axes: Axes, spec: PlotSpec, timeline: Timeline) -> None:
    minimum = 0.0 if spec.is_logarithmic else -math.inf
    for (name, label), line_style in zip(spec.labels.items(), _LINE_STYLES, strict=False):
        if points := sorted(timeline.series.get(name, ())):
            values = [value if minimum < value < math.inf else math.nan for _, value in points]
            marker = "." if len(points) < 30 else None
            axes.plot([time_s for time_s, _ in points], values, line_style, marker=marker, label=label)
    if spec.is_logarithmic:
        axes.set_yscale("log")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.yaxis.set_minor_formatter("")
    if spec.starts_at_zero:
        top = axes.get_ylim()[1] * 1.05
        axes.set_ylim(-0.03 * top, top)
    if spec.unit:
        axes.yaxis.set_major_formatter(EngFormatter(spec.unit))
    axes.legend(frameon=False)


def _draw_events(axes: Axes, times_by_kind: dict[str, list[float]]) -> None:
    for row_index, times in enumerate(times_by_kind.values()):
        axes.vlines(times, row_index - 0.35, row_index + 0.35, color=f"C{row_index}")
    axes.set_yticks(range(len(times_by_kind)), labels=list(times_by_kind))
    axes.set_ylim(len(times_by_kind) - 0.5, -0.5)


def _render_svg(figure: Figure) -> str:
    output = io.StringIO()
    figure.savefig(output, format="svg", metadata={"Date": None, "Creator": None})
    return output.getvalue()
