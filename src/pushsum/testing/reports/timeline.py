"""Measurements and events of one run, indexed by seconds since its start."""

from dataclasses import dataclass, field


@dataclass(slots=True)
class Timeline:
    """Named time series and labelled events. Series need not share sample times."""

    series: dict[str, list[tuple[float, float]]] = field(default_factory=dict)
    events: list[tuple[float, str]] = field(default_factory=list)

    def add_sample(self, time_s: float, **series: float) -> None:
        """Append one point to each named series. `plots.PLOTS` lists the names that are plotted."""
        for name, value in series.items():
            self.series.setdefault(name, []).append((time_s, float(value)))

    def add_event(self, time_s: float, label: str) -> None:
        """Record a fault or a change of phase. The first word of `label` selects its row in the event plot."""
        self.events.append((time_s, label))
