"""The values that `get_fleet_metrics` and `fetch_fleet_metrics` return."""

from dataclasses import dataclass

from pushsum.errors import InvalidInputError

# Twelve hours by default. With the longest names, that still fits one message.
MAX_WINDOW_COUNT = 720
NO_WINDOW_NOTICE = "No window has finished yet. One follows the first value or read within 2 minutes by default."
SPLIT_WARNING = "The fleet is split: {:.1%} of these peers meet peers with another protocol."


@dataclass(frozen=True, slots=True)
class MetricValue:
    """The mean of recorded values, weighted by their `example_count`, and the sum of those counts."""

    mean: float
    example_count: float


@dataclass(frozen=True, slots=True)
class MetricsWindow:
    """What all connected peers recorded in the `round_count` swarm rounds before `end_round_index`."""

    end_round_index: int
    round_count: int
    # The peers that ran at the end of the window, and the fraction of them whose estimate was current.
    peer_count: int
    current_fraction: float
    # The mean over those peers.
    bytes_sent_per_round: float
    metrics: dict[str, MetricValue]
    # Always 0, since the sums are exact.
    mixing_error: float
    # True if `metrics` lacks a name, usually because it has too few contributors or exceeds the limit on names.
    has_omitted_names: bool
    # The fraction of the peers that had recently met a peer with an incompatible protocol, which no field counts.
    split_fraction: float = 0.0
    # The steps that were saved and published in one run, and the mean time from the one to the other, if there are any.
    published_step_count: int = 0
    publish_latency_s: float | None = None
    # Steps and updates that a peer has refused, or dropped after saving them.
    refused_step_count: int = 0
    # Steps of which any stripe went up in a sum of fewer than `min_aggregation_count`, or in pairs.
    exposed_step_count: int = 0


@dataclass(frozen=True, slots=True)
class FleetMetrics:
    """The finished windows that one peer knows, oldest first, and the swarm's round counter at the read."""

    swarm_round: float
    round_period_s: float
    windows: tuple[MetricsWindow, ...]

    @property
    def latest_window(self) -> MetricsWindow | None:
        return self.windows[-1] if self.windows else None

    def list_curves(self) -> dict[str, list[tuple[int, float]]]:
        """Return, by sorted name, the `end_round_index` and the mean of each window that has the metric."""
        curves: dict[str, list[tuple[int, float]]] = {}
        for window in self.windows:
            for name, value in window.metrics.items():
                curves.setdefault(name, []).append((window.end_round_index, value.mean))
        return dict(sorted(curves.items()))

    def get_age_s(self, window: MetricsWindow) -> float:
        """Return the time from the end of `window` to the read, at the present round period."""
        return (self.swarm_round - window.end_round_index) * self.round_period_s


def check_window_count(window_count: int) -> None:
    if isinstance(window_count, bool) or not isinstance(window_count, int) or not 0 < window_count <= MAX_WINDOW_COUNT:
        raise InvalidInputError(
            f"window_count must be an integer from 1 to {MAX_WINDOW_COUNT}, got {window_count!r:.40}"
        )
