"""Read-only reports on a running peer: its status, and its part of an audit."""

from dataclasses import replace

from pushsum.accounts.labels import to_clock_label
from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.base.contacts import ContactReport, format_peer_id
from pushsum.base.weights import to_float
from pushsum.core.audit import DeviceReport, JoinReport, build_join_report
from pushsum.core.node import ShareNode
from pushsum.results import Status
from pushsum.wire.versions import PROTOCOL_VERSION


def build_running_report(node: ShareNode) -> JoinReport:
    connections = node.overlay.connections
    known = (
        *node.peers.list_former_contacts(),
        *node.overlay.membership.list_contacts(),
        *node.peers.list_partners(),
        *(each.contact for each in connections),
    )

    def resolve_id(peer_id: int) -> int:
        """An auditor knows only the first and the last id of a directory, and routes its requests by connected ids."""
        is_connected = connections.get_by_peer_id(peer_id) is not None
        return peer_id if is_connected else node.state.replica.former_join_ids.get(peer_id, peer_id)

    contacts = tuple(
        ContactReport(
            format_peer_id(resolve_id(peer_id)),
            address,
            connections.get_silence_s(peer_id),
            node.peers.has_peer_left(resolve_id(peer_id)),
            connections.get_by_peer_id(peer_id) is not None,
        )
        for peer_id, address in {each.peer_id: each.address for each in known}.items()
    )
    return replace(build_join_report(node.state, node.overlay.address, contacts), uptime_s=connections.run_time_s)


def list_devices(node: ShareNode) -> tuple[DeviceReport, ...]:
    replica = node.state.replica
    stops_by_kind = [
        _find_label_stops({each.total.manifest for each in replica.accounts}),
        _find_label_stops({each.manifest for each in replica.progress}),
    ]
    return tuple(
        DeviceReport(
            format_peer_id(join_id),
            join.name or None,
            to_float(join.weight_units),
            float(join.step_weight),
            join.has_left,
            node.documents.is_name_revoked(join.name),
            # The labels of a later id start at 1.
            *sorted((max(each.get(join_id, 0), each.get(join.peer_id, 0) - 1) for each in stops_by_kind), reverse=True),
        )
        for join_id, join in replica.joins.items()
    )


def _find_label_stops(manifests: set[Manifest]) -> dict[int, int]:
    """Return the end of each author's labels in `manifests`, as a clock label."""
    label_stops: dict[int, int] = {}
    for manifest in manifests:
        for author_id, _, stop in view_rows(manifest.data).tolist():
            label_stops[author_id] = max(to_clock_label(stop), label_stops.get(author_id, 0))
    return label_stops


def build_status(node: ShareNode) -> Status:
    state, clock, engine, overlay = node.state, node.clock, node.engine, node.overlay
    connections, weight = overlay.connections, to_float(state.joined_weight)
    totals, join_count = state.replica.join_totals, len(state.replica.joins)
    joined_weight = to_float(sum(totals.weight_units_by_generation.values()))
    update_count = node.upgrade.count_passed_updates()
    published_index = min(update_count, engine.find_published_index(update_count))
    released_index = min(update_count, engine.steps.find_released_index(update_count))
    return Status(
        peer_id=format_peer_id(state.replica.peer_id),
        address=overlay.address,
        phase=node.phase.value,
        round_index=clock.round_index,
        round_period_s=clock.period_s,
        staleness_limit_rounds=node.settings.staleness_limit_rounds,
        is_current=node.is_current,
        is_stale=clock.is_stale,
        is_leaf=engine.is_leaf,
        parameter_count=state.schema.size,
        joined_weight=weight,
        weight=weight if state.replica.has_joined and not state.has_left else 0.0,
        mean_partner_weight=joined_weight / join_count if join_count else weight,
        join_copy_count=engine.join_copy_count,
        update_count=state.receipts.count,
        mixed_update_index=published_index,
        settled_update_index=published_index,
        lent_update_index=released_index if released_index > published_index else 0,
        rounds_since_mix=(clock.local_time - (clock.mixed_at or 0.0)) / clock.period_s,
        rollback_count=state.rollback_count,
        contact_count=overlay.membership.contact_count,
        connection_count=len(connections),
        last_refusal=overlay.handshake.last_refusal,
        counters=dict(+node.counters),
        reachability=overlay.describe_reachability(),
        relayed_connection_count=sum(each.is_relayed for each in connections),
        relay_count=connections.relay_count,
        swarm_round_index=clock.swarm_round,
        member_count=totals.member_count,
        owned_stripe_count=engine.owned_stripe_count,
        is_waiting_for_batch=engine.is_waiting_for_batch,
        trainer_count=engine.trainer_count,
        has_trained=engine.has_trained,
        origin_change_count=engine.steps.origin_change_count,
        max_weight=node.limits.max_weight,
        is_steps_only=node.limits.is_steps_only,
        generation=state.generation_number,
        pending_generation=node.pending_generation_number,
        settings_version=overlay.handshake.settings_version,
        protocol_version=PROTOCOL_VERSION,
        incompatible_version=connections.incompatible.get_recent_version(),
        incompatible_contact_count=len(connections.incompatible.list_addresses()),
    )
