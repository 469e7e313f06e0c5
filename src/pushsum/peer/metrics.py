"""A peer's status in the Prometheus text format."""

import dataclasses

from pushsum.results import Status

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


def format_metrics(status: Status, other_gauges: dict[str, float]) -> str:
    """Return the numeric fields of `status` and `other_gauges` as gauges, and `status.counters` as counters."""
    lines = ["# TYPE pushsum_info gauge", f'pushsum_info{{peer_id="{status.peer_id}",phase="{status.phase}"}} 1']
    for field_name, value in (dataclasses.asdict(status) | other_gauges).items():
        if isinstance(value, int | float):
            # Prometheus naming: units are spelled out, and the suffix _count is reserved for summaries.
            name = f"pushsum_{field_name}".replace("_count", "s")
            name = f"{name}econds" if name.endswith("_s") else name
            lines += [f"# TYPE {name} gauge", f"{name} {float(value)!r}"]
    for counter_name, count in sorted(status.counters.items()):
        lines += [f"# TYPE pushsum_{counter_name}_total counter", f"pushsum_{counter_name}_total {count}"]
    return "\n".join(lines) + "\n"
