"""A peer's status and the fleet's metrics as Prometheus text, with the names that `promtool check metrics` expects."""

import dataclasses
import re

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from pushsum.fleet.metrics_results import FleetMetrics
from pushsum.results import Status

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# Entries of `Status.counters` with this suffix are durations in microseconds, not totals.
_DURATION_SUFFIX = "_us"
# The HELP text of any other field or counter is made from its name.
_DESCRIPTIONS = {
    "aggregated_uploads": "Stripes with an update that went up in a sum of at least min_aggregation_count.",
    "budget_remaining_disk_bytes": "Bytes that the peer may still write, its reserve included.",
    "budget_remaining_network_bytes": "Bytes that the peer may still send, its reserve included.",
    "budget_remaining_s": "What remains of the time over which the budget is spread.",
    "bytes_received": "TCP payload received, TLS included.",
    "bytes_sent": "TCP payload sent, TLS included.",
    "certificate_expiry_timestamp_s": "Unix time at which the peer's certificate expires.",
    "connection_count": "Open connections.",
    "connections_incompatible": "Connections closed for another protocol version, or for a missing required feature.",
    "connections_punched": "Connections made by hole punching.",
    "connections_refused": "Connections closed for another swarm, model or version, or for a malformed message.",
    "connections_relayed": "Connections made through a relay.",
    "contact_count": "Known peers.",
    "dials": "Outbound connection attempts.",
    "dials_failed": "Outbound connection attempts that reached no peer.",
    "disk_bytes_written": "Bytes written to the data directory.",
    "exchange_p50": "Median time from a recent delivery to its acknowledgment.",
    "exchange_p99": "99th percentile of the time from a recent delivery to its acknowledgment.",
    "exchanges_broken": "Requests that a closed connection cut. They cost time, never mass.",
    "unmasked_join_uploads": "Stripes on which the joined model differed from its first group's.",
    "unmasked_metric_shares": "Windows of fleet metrics in which a neighbor received this peer's values.",
    "exposed_uploads": "Stripes that went up alone or in a smaller sum despite masks, and unmasked metric shares.",
    "generation": "The model generation that the peer is in.",
    "generation_bytes_sent": "Pieces of a generation's model sent to peers that download it.",
    "gossip_bytes_sent": "Payload sent to the owners of other groups.",
    "gossip_exchanges": "Exchanges with the owners of other groups.",
    "group_size": "Members of the peer's group, itself included.",
    "groups_joined": "Times that the peer entered another group.",
    "handover_bytes_sent": "Payload sent with weight, or to return pending mass.",
    "handshakes": "Completed TLS handshakes.",
    "incompatible_contact_count": "Addresses that are not dialed, because a peer with another protocol answered there.",
    "incompatible_version": "The highest protocol version of recently met incompatible peers. Absent if there is none.",
    "in_doubt_update_count": "Updates of which an absent peer may hold a part.",
    "is_budget_spent": "1 if the budget allows no more updates, else 0.",
    "is_current": "1 if the estimate is fit to use, else 0.",
    "is_leaf": "1 if the peer is slow, and so takes part less often, else 0.",
    "is_stale": "1 if the last publish is older than the staleness limit, else 0.",
    "is_throttled": "1 if the budget allows no updates for now, else 0.",
    "is_waiting_for_weight": "1 if updates stay pending because the group has too little weight, else 0.",
    "is_withholding_mass": "1 if a share or a publish waits for absent weight, else 0.",
    "join_copy_count": "Other peers that have recorded this peer's join.",
    "joined_weight": "The weight that the peer joined with.",
    "mean_partner_weight": "The mean weight that the members of the peer's group hold.",
    "metrics_bytes_sent": "Bytes sent to aggregate fleet metrics, TLS included.",
    "mixed_update_index": "The index of the last update of which every stripe is published.",
    "owed_weight": "The debt that remains from resuming an old copy of the data directory.",
    "owned_stripe_count": "Stripes that the peer sums and publishes for its group.",
    "parameter_count": "Values in the model.",
    "payload_bytes_sent": "Coded model values sent, without headers or TLS.",
    "pending_generation": "The generation that the peer is downloading. Absent if there is none.",
    "protocol_version": "The version of the wire protocol that the peer uses.",
    "publish_bytes_sent": "Payload published to the group as an owner.",
    "punches_failed": "Hole punches that reached no peer.",
    "relay_bytes_sent": "Bytes forwarded for other peers as their relay.",
    "relay_count": "Connections between other peers that this peer relays.",
    "relayed_connection_count": "Open connections that go through a relay.",
    "revocation_list_number": "The newest revocation list that the peer has.",
    "rollback_count": "Times that the data directory turned out to be an old copy.",
    "round_index": "The peer's round counter.",
    "round_period_s": "The duration of a round.",
    "rounds_completed": "Rounds in which every stripe of the estimate mixed.",
    "rounds_since_mix": "Rounds since the estimate last mixed.",
    "settings_version": "The version of the signed settings that the peer uses.",
    "settled_update_index": "The index up to which each update is published or in doubt.",
    "shares_compensated": "Parts of a lost owner's sums, and shares with it, that this peer has compensated.",
    "shares_received": "Shares credited.",
    "shares_sent": "Shares sent, repetitions included.",
    "snapshots": "Snapshots of the state written.",
    "staged_share_count": "Uploads that the peer has credited as an owner, and not yet published.",
    "stale_shares_limited": "Times that stale mass was uploaded at a limited rate.",
    "stale_updates_refused": "Updates refused because their base was older than the staleness limit.",
    "staleness_limit_rounds": "The age above which an estimate is stale.",
    "swarm_round_index": "The round counter that all connected peers share.",
    "sync_bytes_sent": "Payload sent to members whose estimate differed from the group's.",
    "syncs": "Syncs of a file or of the data directory.",
    "timeouts": "Connections closed because the other end was silent.",
    "unacknowledged_rebase_count": "Updates from rebases that the trainer has not read.",
    "unacknowledged_share_count": "Committed shares that their receivers have not acknowledged.",
    "unknown_messages": "Messages of a later release that were ignored.",
    "update_count": "Updates saved since the join.",
    "upload_bytes_sent": "Payload uploaded to the group's owners.",
    "uploads_refunded": "Masked uploads and compensations that their owner has refused, and are pending again.",
    "is_waiting_for_batch": "1 while an update is pending until an owner has enough offers for a masked batch.",
    "wait_remaining_s": "The timeout that remains of the wait in `wait_reason`. Absent if there is none.",
    "weight": "The weight that the peer holds now.",
}


@dataclasses.dataclass(frozen=True)
class _FixedCollector:
    families: list[Metric]

    def collect(self) -> list[Metric]:
        return [family for family in self.families if family.samples]


def format_metrics(status: Status, other_gauges: dict[str, float]) -> str:
    """Return the numeric fields of `status` and `other_gauges` as gauges, and `status.counters` as counters."""
    info = GaugeMetricFamily("pushsum_info", "The peer's id and phase. Always 1.", labels=["peer_id", "phase"])
    info.add_metric([status.peer_id, status.phase], 1)
    families: list[Metric] = [info]
    for name, value in (dataclasses.asdict(status) | other_gauges).items():
        if isinstance(value, int | float):
            description = _describe_metric(name, "from the peer's status")
            families.append(GaugeMetricFamily(f"pushsum_{_convert_name(name)}", description, value))
    for name, count in sorted(status.counters.items()):
        if name.endswith(_DURATION_SUFFIX):
            stem = name.removesuffix(_DURATION_SUFFIX)
            description = _describe_metric(stem, "a recent duration")
            families.append(GaugeMetricFamily(f"pushsum_{_convert_name(stem)}_seconds", description, count / 1e6))
        else:
            description = _describe_metric(name, "in total since the peer was opened")
            families.append(CounterMetricFamily(f"pushsum_{_convert_name(name)}", description, count))
    return generate_latest(_FixedCollector(families)).decode()


def format_fleet_metrics(metrics: FleetMetrics) -> str:
    """Return the latest window as gauges, or "" if there is none."""
    if (window := metrics.latest_window) is None:
        return ""
    gauges: list[tuple[str, str, float]] = [
        ("peers", "Connected peers at the end of the latest window.", window.peer_count),
        ("current_ratio", "The fraction of those peers whose estimate was current.", window.current_fraction),
        ("split_ratio", "The fraction of those peers that recently met an incompatible peer.", window.split_fraction),
        ("round_sent_bytes", "What the mean peer sent in a round.", window.bytes_sent_per_round),
        ("window_age_seconds", "Time since the end of the latest window.", metrics.get_age_s(window)),
        ("mixing_error", "Standard error of the means, over the standard deviation among peers.", window.mixing_error),
        ("has_omitted_names", "1 if a recorded metric is missing, else 0.", int(window.has_omitted_names)),
    ]
    families = [GaugeMetricFamily(f"pushsum_fleet_{name}", description, value) for name, description, value in gauges]
    means = GaugeMetricFamily(
        "pushsum_fleet_metric_mean", "The mean of a recorded metric, weighted by examples.", labels=["name"]
    )
    example_counts = GaugeMetricFamily(
        "pushsum_fleet_metric_examples", "The examples that the mean of a recorded metric covers.", labels=["name"]
    )
    for name, value in window.metrics.items():
        means.add_metric([name], value.mean)
        example_counts.add_metric([name], value.example_count)
    return generate_latest(_FixedCollector([*families, means, example_counts])).decode()


def _convert_name(name: str) -> str:
    """Spell out seconds, and replace the suffix `_count`, which Prometheus reserves for histograms, by a plural."""
    name = re.sub("_s$", "_seconds", re.sub("[^a-z0-9]", "_", name.lower()))
    name = re.sub("(?<=[^aeiou])y_count$", "ies", name)
    name = re.sub("(s|x|ch|sh)_count$", r"\1es", name)
    return re.sub("_count$", "s", name)


def _describe_metric(name: str, source: str) -> str:
    return _DESCRIPTIONS.get(name, f"{_convert_name(name).replace('_', ' ').capitalize()}, {source}.")
