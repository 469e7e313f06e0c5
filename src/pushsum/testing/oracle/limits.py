"""Checks a run's resource use and held-out loss against the scenario's `max_values` and `max_growth`.

The promises say nothing about either: a peer that leaks memory, or whose training diverges, keeps them all.
"""

import statistics
from dataclasses import dataclass
from typing import get_args

from pushsum.testing.scenarios.definition import Checks, Series

# (time_s, series name) -> value
Measurements = dict[tuple[float, str], float]
# The length of the first and of the last window, as a fraction of `duration_s`. The first is also the warm-up.
_WINDOW_FRACTION = 1 / 6


@dataclass(frozen=True, slots=True)
class Trend:
    """One series of a run. Medians ignore the sawtooth of a log that snapshots replace."""

    first_median: float
    last_median: float
    # Over everything after the first window.
    maximum: float


def compute_trends(measurements: Measurements, duration_s: float) -> dict[str, Trend]:
    """Return the trend of each series that was measured in both windows."""
    window_s = _WINDOW_FRACTION * duration_s
    trends = {}
    for name in get_args(Series):
        points = [(time_s, value) for (time_s, other_name), value in measurements.items() if other_name == name]
        first = [value for time_s, value in points if time_s <= window_s]
        last = [value for time_s, value in points if duration_s - window_s < time_s <= duration_s]
        if first and last:
            maximum = max(value for time_s, value in points if time_s > window_s)
            trends[name] = Trend(statistics.median(first), statistics.median(last), maximum)
    return trends


def list_violations(trends: dict[str, Trend], checks: Checks) -> list[str]:
    """Return the exceeded limits. A limit on a series that has no trend counts as exceeded."""
    violations = [
        f"{name} has a limit, but was not measured in both the first and the last sixth of duration_s"
        for name in checks.max_values | checks.max_growth
        if name not in trends
    ]
    for name, limit in checks.max_values.items():
        if (trend := trends.get(name)) and not trend.maximum <= limit:
            violations.append(f"{name} reached {trend.maximum:g}; max_values.{name} is {limit:g}")
    for name, limit in checks.max_growth.items():
        if (trend := trends.get(name)) and not trend.last_median - trend.first_median <= limit:
            violations.append(
                f"{name} grew from {trend.first_median:g} to {trend.last_median:g}; max_growth.{name} is {limit:g}"
            )
    return violations
