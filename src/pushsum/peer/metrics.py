"""A peer's status and the fleet's metrics as Prometheus text, with the names that `promtool check metrics` expects."""

import dataclasses
import re

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from pushsum.metrics.results import FleetMetrics
from pushsum.results import Status

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# The HELP text of any other field or counter is made from its name.
_DESCRIPTIONS = {
    "account_forks": "Times that two copies of a data directory were found to have changed one account.",
    "forks_rescued": "Losing sides of forked accounts whose entries this peer has added again.",
    "accounts_opened": "Accounts opened because no owner of a stripe was reachable.",
    "accounts_received": "Whole accounts downloaded to catch up.",
    "silent_owners_replaced": "Owners that this peer, as their deputy, has found silent.",
    "accounts_transferred": "Accounts passed to another owner.",
    "aggregated_uploads": "Stripes with an update that went up in a sum of at least min_aggregation_count.",
    "batches_refined": "Times that this peer asked a batch for more bits, because its masked sum had wrapped.",
    "batches_failed": "Batches that this peer repeated or dropped because a member failed.",
    "batches_summed": "Batches of uploads that this peer added.",
    "blocks_received": "Blocks of other owners that this peer applied.",
    "blocks_settled": "Blocks that this peer saved as an owner.",
    "branches_merged": "Concurrent branches of training progress that this peer averaged as an owner.",
    "branches_received": "Whole branches of training progress downloaded to catch up.",
    "budget_remaining_disk_bytes": "Bytes that the peer may still write, its reserve included.",
    "budget_remaining_download_bytes": "Bytes that the peer may still receive, its reserve included.",
    "budget_remaining_network_bytes": "Bytes that the peer may still send, its reserve included.",
    "budget_remaining_s": "What remains of the time over which the budget is spread.",
    "bytes_received": "TCP payload received, TLS included.",
    "bytes_sent": "TCP payload sent, TLS included.",
    "calls_failed": "Requests to other peers that got no reply.",
    "calls_refused": "Requests that another peer refused, mostly because its uplink was busy.",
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
    "epochs_bypassed": "In pairs, collections that this peer ran as a tree, because their authors were stopping.",
    "epochs_settled": "In pairs, epochs whose share this peer settled as an owner.",
    "excessive_updates_refused": "Updates refused for max_update_norm, or for a limit in the certificate.",
    "exposed_steps": "Steps of which any stripe counts in exposed_uploads.",
    "exposed_uploads": "Stripes that went up alone or in a smaller sum despite masks, and unmasked metric shares.",
    "generation": "The model generation that the peer is in.",
    "generation_bytes_sent": "Pieces of a generation's model sent to peers that download it.",
    "halves_lost": "In pairs, halves dropped after a failed exchange. Their authors offer that part again.",
    "halves_sent": "Halves of mass and weight sent in push-sum.",
    "handshakes": "Completed TLS handshakes.",
    "has_trained": "1 if the estimate has a published training step of this generation, else 0.",
    "incompatible_contact_count": "Addresses that are not dialed, because a peer with another protocol answered there.",
    "incompatible_version": "The highest protocol version of recently met incompatible peers. Absent if there is none.",
    "is_budget_spent": "1 if the budget allows no more updates, else 0.",
    "is_current": "1 if the estimate is fit to use, else 0.",
    "is_leaf": "1 if the peer is slow, and so takes part less often, else 0.",
    "is_stale": "1 if the last publish is older than the staleness limit, else 0.",
    "is_steps_only": "1 if the certificate forbids plain updates, else 0.",
    "is_throttled": "1 if the budget allows no updates for now, else 0.",
    "is_waiting_for_batch": "1 while an update is pending until enough peers offer one for a masked batch.",
    "join_copy_count": "Other peers to which this run has sent the peer's join.",
    "joined_weight": "The weight that the peer joined with.",
    "mean_partner_weight": "The mean weight of all joins that the peer knows of.",
    "member_count": "Peers that have joined and have not left, online or not.",
    "mixed_update_index": "The index of the last update of which every stripe is published.",
    "overlapping_sums_refused": "Sums dropped because they overlap one that counts. Their authors send again.",
    "owned_stripe_count": "Stripes whose account the peer owns.",
    "pair_exchanges": "In pairs, completed exchanges that this peer started.",
    "parameter_count": "Values in the model.",
    "payload_bytes_sent": "Coded model values sent, without headers or TLS.",
    "pending_generation": "The generation that the peer is downloading. Absent if there is none.",
    "protocol_version": "The version of the wire protocol that the peer uses.",
    "proxied_uploads": "In pairs, uploads that another peer mixed in place of their author.",
    "punches_failed": "Hole punches that reached no peer.",
    "relay_bytes_sent": "Bytes forwarded for other peers as their relay.",
    "relay_count": "Connections between other peers that this peer relays.",
    "relayed_connection_count": "Open connections that go through a relay.",
    "remainders_sealed": "Rounding remainders that were large enough to be sent by themselves.",
    "minimal_batch_uploads": "Uploads in a sum of just min_aggregation_count, whose authors see one update fewer.",
    "repeated_uploads": "Uploads with an update that had been sent before.",
    "revocation_list_number": "The newest revocation list that the peer has.",
    "rollback_count": "Times that the data directory turned out to be an old copy.",
    "round_index": "The peer's round counter.",
    "round_period_s": "The duration of a round.",
    "rounds_completed": "Rounds in which every stripe of the estimate mixed.",
    "rounds_since_mix": "Rounds since the estimate last mixed.",
    "settings_version": "The version of the signed settings that the peer uses.",
    "max_weight": "The greatest weight that the certificate allows. Absent if there is no limit.",
    "origin_change_count": "How often a model with another initial model has replaced a stripe of the estimate.",
    "lent_update_index": "The last update for which the next step need not wait, if that is unpublished.",
    "settled_update_index": "Equal to mixed_update_index.",
    "shares_received": "Shares added.",
    "shares_refused": "Malformed shares and requests.",
    "shares_sent": "Shares sent, repetitions included.",
    "sources_replaced": "Downloads that were slow, and continued from another neighbor.",
    "snapshots": "Snapshots of the state written.",
    "stale_steps_dropped": "Steps dropped because more step blocks than the staleness limit followed their base.",
    "stale_updates_refused": "Updates refused because their base was older than the staleness limit.",
    "staleness_limit_rounds": "The age above which an estimate is stale.",
    "step_blocks_received": "Step blocks of other owners that this peer applied.",
    "step_blocks_settled": "Step blocks that this peer saved as an owner.",
    "step_publish_milliseconds": "The total time for which the steps in steps_published were pending in this run.",
    "steps_published": "This peer's steps that this run has seen published.",
    "swarm_round_index": "The round counter that all connected peers share.",
    "syncs": "Syncs of a file or of the data directory.",
    "timeouts": "Connections closed because the other end was silent.",
    "trainer_count": "Peers that have ever saved a step and have not left.",
    "unknown_messages": "Messages of a later release that were ignored.",
    "unconnected_uploads": "Stripes with an update that this peer settled alone, and that later spread unmasked.",
    "unmasked_join_uploads": "Stripes of the joined model that went up with under min_aggregation_count models.",
    "unmasked_metric_shares": "Windows of fleet metrics in which a neighbor received this peer's values.",
    "update_count": "Updates saved since the join.",
    "uploads": "Stripes of this peer's join and updates that it sent, repetitions included.",
    "weight": "The joined weight from the join until the peer leaves, else 0.",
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
        ("published_steps", "Steps published in the latest window.", window.published_step_count),
        ("refused_steps", "Steps and updates refused or dropped in the latest window.", window.refused_step_count),
        ("exposed_steps", "Steps that masks did not hide in the latest window.", window.exposed_step_count),
    ]
    if window.publish_latency_s is not None:
        gauges.append(
            ("publish_latency_seconds", "Mean time from saving a step to its publish.", window.publish_latency_s)
        )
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
