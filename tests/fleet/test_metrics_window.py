"""A peer reports a window only if its mass has mixed."""

from pushsum.fleet.metrics_results import MetricValue
from pushsum.fleet.metrics_window import WindowMass


def test_mass_that_has_drained_is_not_reported():
    mass = WindowMass(6, 6, MetricValue(1.0, 2.0), markers={1: 1.0, 2: 1.0})
    assert mass.estimate_window({}).peer_count == 2
    for _ in range(12):
        mass.halve_mass()
    assert mass.estimate_window({}) is None
