"""A peer's status in the Prometheus text format, with the names that `promtool check metrics` expects."""

import dataclasses
import re

from pushsum.results import Status

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# Entries of `Status.counters` with this suffix are durations in microseconds, not totals.
_DURATION_SUFFIX = "_us"
# The HELP text of any other field or counter is made from its name.
_DESCRIPTIONS = {
    "bytes_received": "TCP payload received, TLS included.",
    "bytes_sent": "TCP payload sent, TLS included.",
    "certificate_expiry_timestamp_s": "Unix time at which the peer's certificate expires.",
    "connection_count": "Open connections.",
    "contact_count": "Known peers.",
    "is_current": "1 if the estimate is fit to use, else 0.",
    "join_copy_count": "Other peers that have recorded this peer's join.",
    "joined_weight": "The weight that the peer joined with.",
    "owed_weight": "The debt that remains from resuming an old copy of the data directory.",
    "revocation_list_number": "The newest revocation list that the peer has.",
    "rollback_count": "Times that the data directory turned out to be an old copy.",
    "round_index": "The peer's round counter.",
    "update_count": "Updates saved since the join.",
    "weight": "The weight that the peer holds now.",
}


def format_metrics(status: Status, other_gauges: dict[str, float]) -> str:
    """Return the numeric fields of `status` and `other_gauges` as gauges, and `status.counters` as counters."""
    labels = f'{{peer_id="{status.peer_id}",phase="{status.phase}"}}'
    metrics = [_format_metric("info", "gauge", "The peer's id and phase. Always 1.", 1, labels)]
    for name, value in (dataclasses.asdict(status) | other_gauges).items():
        if isinstance(value, int | float):
            description = _describe_metric(name, "from the peer's status")
            metrics.append(_format_metric(_convert_name(name), "gauge", description, float(value)))
    for name, count in sorted(status.counters.items()):
        if name.endswith(_DURATION_SUFFIX):
            stem = name.removesuffix(_DURATION_SUFFIX)
            description = _describe_metric(stem, "a recent duration")
            metrics.append(_format_metric(f"{_convert_name(stem)}_seconds", "gauge", description, count / 1e6))
        else:
            description = _describe_metric(name, "in total since the peer was opened")
            metrics.append(_format_metric(f"{_convert_name(name)}_total", "counter", description, count))
    return "".join(metrics)


def _convert_name(name: str) -> str:
    """Spell out seconds, and replace the suffix `_count`, which Prometheus reserves for histograms, by a plural."""
    name = re.sub("_s$", "_seconds", re.sub("[^a-z0-9]", "_", name.lower()))
    name = re.sub("(?<=[^aeiou])y_count$", "ies", name)
    name = re.sub("(s|x|ch|sh)_count$", r"\1es", name)
    return re.sub("_count$", "s", name)


def _describe_metric(name: str, source: str) -> str:
    return _DESCRIPTIONS.get(name, f"{_convert_name(name).replace('_', ' ').capitalize()}, {source}.")


def _format_metric(name: str, kind: str, description: str, value: float, labels: str = "") -> str:
    name = f"pushsum_{name}"
    return f"# HELP {name} {description}\n# TYPE {name} {kind}\n{name}{labels} {value!r}\n"
