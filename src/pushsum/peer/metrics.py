"""A peer's status in the Prometheus text format."""

import dataclasses
import re

from pushsum.results import Status

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# Entries of `Status.counters` with this suffix are durations in microseconds, not totals.
_DURATION_SUFFIX = "_us"


def format_metrics(status: Status, other_gauges: dict[str, float]) -> str:
    """Return the numeric fields of `status` and `other_gauges` as gauges, and `status.counters` as counters."""
    samples = [
        (re.sub("_s$", "_seconds", name), "gauge", float(value))
        for name, value in (dataclasses.asdict(status) | other_gauges).items()
        if isinstance(value, int | float)
    ]
    for name, count in sorted(status.counters.items()):
        if name.endswith(_DURATION_SUFFIX):
            samples.append((f"{name.removesuffix(_DURATION_SUFFIX)}_seconds", "gauge", count / 1e6))
        else:
            samples.append((f"{name}_total", "counter", count))
    info = f'# TYPE pushsum_info gauge\npushsum_info{{peer_id="{status.peer_id}",phase="{status.phase}"}} 1\n'
    return info + "".join(f"# TYPE pushsum_{name} {kind}\npushsum_{name} {value!r}\n" for name, kind, value in samples)
