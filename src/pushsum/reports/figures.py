"""Renders line plots as SVG."""

import io
import math
import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

# Fixed margins keep the time axes of stacked plots aligned.
_MARGINS = {"left": 0.11, "right": 0.985}
_FIGURE_WIDTH_INCHES = 9.0
# Distinct line styles keep coinciding series, such as joined and live weight, visible.
_LINE_STYLES = ("-", "--", ":")
# (x, y) points by series name.
Series = Mapping[str, Sequence[tuple[float, float]]]


@dataclass(frozen=True, slots=True)
class PlotSpec:
    title: str
    # Legend label by series name.
    labels: dict[str, str]
    is_logarithmic: bool = False
    starts_at_zero: bool = True
    unit: str = ""


def render_series(spec: PlotSpec, series: Series, x_label: str, x_limits: tuple[float, float]) -> str:
    return render_figure(lambda axes: draw_series(axes, spec, series), 2.5, x_label, x_limits)


def render_figure(
    draw: Callable[[Axes], None], height_inches: float, x_label: str, x_limits: tuple[float, float]
) -> str:
    """Return the SVG document of the axes that `draw` fills."""
    output = io.StringIO()
    # Labels are plain text, and the browser's fonts cover more scripts than matplotlib's.
    with rc_context({"text.parse_math": False, "svg.fonttype": "none", "font.size": 9}), warnings.catch_warnings():
        warnings.filterwarnings("ignore", message="Glyph .* missing")
        figure = Figure(figsize=(_FIGURE_WIDTH_INCHES, height_inches))
        figure.subplots_adjust(bottom=0.45 / height_inches, top=1 - 0.12 / height_inches, **_MARGINS)
        axes = figure.add_subplot(xlabel=x_label, xlim=x_limits)
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(alpha=0.25)
        axes.ticklabel_format(useOffset=False)
        draw(axes)
        figure.savefig(output, format="svg", metadata={"Date": None, "Creator": None})
    return output.getvalue()


def draw_series(axes: Axes, spec: PlotSpec, series: Series) -> None:
    minimum = 0.0 if spec.is_logarithmic else -math.inf
    for (name, label), line_style in zip(spec.labels.items(), _LINE_STYLES, strict=False):
        if points := sorted(series.get(name, ())):
            values = [value if minimum < value < math.inf else math.nan for _, value in points]
            # A value between two gaps has no line.
            is_drawn = [False, *(not math.isnan(value) for value in values), False]
            is_marked = [
                len(values) < 30 or not (left or right) for left, right in zip(is_drawn, is_drawn[2:], strict=False)
            ]
            axes.plot(
                [time_s for time_s, _ in points], values, line_style, marker=".", markevery=is_marked, label=label
            )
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
