"""Read-only reports on a running peer: its status, and its part of an audit."""

from pushsum.ledger import audit
from pushsum.ledger.weights import to_float
from pushsum.mixing.interface import MixerStatus
from pushsum.node.protocol_node import ProtocolNode
from pushsum.results import Status
from pushsum.wire.versions import PROTOCOL_VERSION


def build_ledger_report(protocol: ProtocolNode) -> audit.LedgerReport:
    contacts = tuple(
        audit.ContactReport(
            audit.format_peer_id(key),
            each.address,
            min(protocol.clock.local_time - each.seen_at, protocol.connections.get_silence_s(key)),
            each.has_left,
            protocol.connections.get_by_peer_id(key) is not None,
        )
        for key, each in protocol.state.ledger.observations.items()
    )
    return audit.build_ledger_report(protocol.state, protocol.address, contacts)


def build_status(protocol: ProtocolNode) -> Status:
    state, clock = protocol.state, protocol.clock
    mixing = protocol.mixer.get_status() if protocol.mixer else MixerStatus(to_float(state.joined_weight))
    uses_batches = protocol.settings.upload_mode == "masked" and mixing.group_size > 1
    return Status(
        peer_id=audit.format_peer_id(state.ledger.peer_id),
        address=protocol.address,
        phase=protocol.life_cycle.phase,
        round_index=clock.round_index,
        round_period_s=clock.period_s,
        staleness_limit_rounds=protocol.settings.staleness_limit_rounds,
        is_current=protocol.is_current,
        is_stale=clock.is_stale,
        is_leaf=mixing.is_leaf,
        parameter_count=state.schema.size,
        joined_weight=to_float(state.joined_weight),
        weight=to_float(max(0, state.holding.weight)),
        owed_weight=to_float(max(0, -state.holding.weight)),
        mean_partner_weight=mixing.mean_partner_weight,
        join_copy_count=len(state.ledger.join_holders),
        update_count=state.receipts.count,
        mixed_update_index=mixing.mixed_update_index,
        settled_update_index=mixing.settled_update_index,
        in_doubt_update_count=sum(end - start for start, end in state.list_updates_in_doubt()),
        rounds_since_mix=(clock.local_time - (clock.mixed_at or 0.0)) / clock.period_s,
        rollback_count=state.ledger.rollback_count,
        staged_share_count=mixing.staged_share_count,
        unacknowledged_share_count=sum(outbox.count_open_shares() for outbox in state.outboxes.values()),
        contact_count=protocol.membership.contact_count,
        connection_count=len(protocol.connections),
        last_refusal=protocol.handshake.last_refusal,
        counters=_build_counters(protocol),
        reachability=_describe_reachability(protocol),
        relayed_connection_count=sum(each.is_relayed for each in protocol.connections),
        relay_count=protocol.connections.relay_count,
        swarm_round_index=clock.swarm_round,
        group_id=None if mixing.group_id is None else audit.format_peer_id(mixing.group_id),
        group_size=mixing.group_size,
        owned_stripe_count=mixing.owned_stripe_count,
        is_waiting_for_weight=mixing.is_waiting_for_weight,
        is_withholding_mass=mixing.is_withholding_mass,
        is_waiting_for_batch=uses_batches and bool(state.holding.private_stripe_bits),
        wait_reason=mixing.wait_reason,
        wait_remaining_s=mixing.wait_remaining_s,
        unacknowledged_rebase_count=len(state.rebases.list_unacknowledged()),
        generation=state.generation_number,
        pending_generation=state.download.generation.number if state.download else None,
        settings_version=protocol.settings_version,
        protocol_version=PROTOCOL_VERSION,
        incompatible_version=protocol.connections.incompatible.get_recent_version(),
        incompatible_contact_count=len(protocol.connections.incompatible.list_addresses()),
    )


def _build_counters(protocol: ProtocolNode) -> dict[str, int]:
    counters = dict(+protocol.counters)
    if durations_s := sorted(protocol.transfers.durations_s):
        for percentile in (50, 99):
            counters[f"exchange_p{percentile}_us"] = round(durations_s[len(durations_s) * percentile // 100] * 1e6)
    return counters


def _describe_reachability(protocol: ProtocolNode) -> str:
    if protocol.reachability.is_public:
        return "public"
    return "punchable" if protocol.is_reachable else "outbound"
