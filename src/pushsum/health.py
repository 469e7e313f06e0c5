"""A peer's status in a few phrases, for `pushsum status` and for an app's own diagnostics."""

from dataclasses import dataclass

from pushsum.results import Status


@dataclass(frozen=True, slots=True)
class Health:
    """Text for people. Programs should read the fields of `Status`."""

    # "current", or "not current: " and the cause.
    estimate: str
    network: str
    swarm: str
    last_publish: str
    # None if the peer has no budget.
    budget: str | None


def describe_health(status: Status) -> Health:
    """Return the lines that `pushsum status` opens with."""
    network = f"{status.reachability}, {status.address or 'dial-only'}; "
    network += f"{format_count(status.connection_count, 'connection')}, {status.relayed_connection_count} relayed"
    if status.incompatible_version is not None:
        network += f"; the fleet is split: {_describe_split(status.protocol_version, status.incompatible_version)}"
    estimate = _describe_estimate(status)
    if status.generation or status.pending_generation:
        estimate += f"; generation {status.generation}"
    if status.pending_generation:
        estimate += f", downloading {status.pending_generation}"
    return Health(estimate, network, _describe_swarm(status), _describe_publish(status), _describe_budget(status))


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def _describe_estimate(status: Status) -> str:
    if status.credentials_error:
        return f"not mixing: {status.credentials_error}"
    if status.is_current:
        return "current" if status.connection_count else "current, as the only peer that it knows of"
    if status.phase == "dormant":
        return "not current: dormant to stay within the budget"
    if status.connection_count == 0:
        refusal = f"; last refusal: {status.last_refusal}" if status.last_refusal else ""
        return f"not current: no other peer is reachable{refusal}"
    if status.phase == "joining":
        return "not current: waiting for an estimate to adopt"
    if status.pending_generation:
        return "not current: the model has been replaced"
    if status.is_stale:
        return f"not current: no publish within {status.staleness_limit_rounds} rounds"
    return "not current: catching up with the swarm, or waiting for its join to be published"


def _describe_swarm(status: Status) -> str:
    swarm = format_count(status.member_count, "member")
    if status.trainer_count:
        swarm += f", {format_count(status.trainer_count, 'trainer')}"
    return f"{swarm}; this peer owns {format_count(status.owned_stripe_count, 'stripe')}"


def _describe_split(version: int, other_version: int) -> str:
    if other_version == version:
        return "some peers lack a protocol feature that others require"
    age = "newer" if other_version > version else "older"
    return f"this peer uses protocol version {version}, and others the {age} version {other_version}"


def _describe_publish(status: Status) -> str:
    # Before the first publish, `rounds_since_mix` counts from the join, as `round_index` does.
    has_published = status.is_current or status.is_stale or int(status.rounds_since_mix) < status.round_index
    publish = f"{status.rounds_since_mix * status.round_period_s:.1f} s ago" if has_published else "none yet"
    if status.phase == "active" and (pending_count := status.update_count - status.mixed_update_index):
        publish += f"; {format_count(pending_count, 'update')} not known to be published"
    if status.is_waiting_for_batch:
        publish += "; waiting for enough updates to mask"
    return publish


def _describe_budget(status: Status) -> str | None:
    if status.budget_remaining_s is None:
        return None
    remaining_bytes = {
        "send": status.budget_remaining_network_bytes,
        "receive": status.budget_remaining_download_bytes,
        "write": status.budget_remaining_disk_bytes,
    }
    parts = [f"{count / 1e6:.1f} MB to {verb}" for verb, count in remaining_bytes.items() if count is not None]
    state = "spent; " if status.is_budget_spent else "throttled; " if status.is_throttled else ""
    return f"{state}{', '.join(parts)} and {status.budget_remaining_s:.0f} s remain"
