from pushsum import FleetMetrics, MetricsWindow, MetricValue

# Each is markup for rich, HTML, Prometheus, matplotlib or jinja2.
MARKUP_NAMES = ("[/bold]:smile:", '"><script>x</script>', 'a\\n"} 1', r"$\frac$ {{ 1 }}", "_损失")


def create_fleet_metrics(names, window_count=4):
    windows = (
        MetricsWindow(6 * number, 6, 1000, 0.99, 2e6, dict.fromkeys(names, MetricValue(1 / number, 1e7)), 0.0, False)
        for number in range(1, window_count + 1)
    )
    return FleetMetrics(6.0 * window_count + 12, 10.0, tuple(windows))
