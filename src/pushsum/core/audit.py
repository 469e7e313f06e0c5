"""The weight audit. Every peer replicates the map of joins, so no weight is ever in flight.

Joined weight is that of the union of the audited maps. Live weight is what the audited peers say of themselves, once
for all copies of a directory. Departed weight is what the maps record for the other joins, which have left or were not
reached. The accounts are a second record: a stripe with more weight than has joined counts some weight twice.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import TypeVar

import xxhash

from pushsum.accounts.joins import list_weight_units
from pushsum.accounts.manifest import view_rows
from pushsum.accounts.state import ReplicaState
from pushsum.base.contacts import ContactReport, format_peer_id
from pushsum.base.weights import to_float
from pushsum.core.state import ShareState
from pushsum.results import AuditReport
from pushsum.serialization import Serializer

K = TypeVar("K")


@dataclass(frozen=True, slots=True)
class DeviceReport:
    """One join, as one peer knows it."""

    join_id: str
    # None until a neighbor of the device has recorded the name in its certificate.
    name: str | None
    weight: float
    # Within a factor of 4 of the weight of its last step, or 0 if it has never saved one.
    step_weight: float
    has_left: bool
    is_revoked: bool
    # The end of its published labels in this generation, or 0.
    label_stop: int
    # Plain updates and steps have separate labels. This is the lesser of their two ends, and `label_stop` the greater.
    min_label_stop: int = 0


@dataclass(frozen=True, slots=True)
class JoinReport:
    """One disk's part of an audit. Weights are in units."""

    peer_id: str
    address: str | None
    contacts: tuple[ContactReport, ...]
    # Equal for all copies of a directory.
    join_id: str
    # Zero while the peer waits for an estimate to adopt, and for a migrated copy that does not know its original.
    joined_weight: int
    # By join id, the peer's own included. Reports share equal maps, so it must not be modified.
    joins: dict[str, int]
    has_left: bool
    # By stripe index, the weight in the accounts and in the joins of earlier generations.
    stripe_weights: tuple[int, ...] = ()
    # The authors that may have a join in its accounts, and that `joins` lacks.
    unknown_author_ids: tuple[str, ...] = ()
    # Identifies `joins`, also once `omit_known_joins` has emptied it.
    joins_digest: int = 0
    # Whether the swarm has directories of an earlier format, which lend weight to the accounts until all have upgraded.
    has_upgraded: bool = False
    # A dedicated seed reports only its `contacts`, and is no part of the audit.
    is_seed: bool = False
    # Empty unless the request has `should_list_devices`, and the peer is current.
    devices: tuple[DeviceReport, ...] = ()
    # The joins that have not left.
    member_count: int = 0
    # None for a stopped peer. A running one knows of no contact before its start.
    uptime_s: float | None = None


JOIN_REPORT_SERIALIZER: Serializer[JoinReport] = Serializer(JoinReport, max_header_size_bytes=16 * 2**20)


def build_join_report(
    state: ShareState, address: str | None = None, contacts: tuple[ContactReport, ...] = ()
) -> JoinReport:
    replica = state.replica
    earlier_units = replica.join_totals.sum_earlier_weight(replica.generation_number)
    joins, joins_digest = _format_joins(tuple(list_weight_units(replica.joins)))
    return JoinReport(
        peer_id=format_peer_id(replica.peer_id),
        address=address,
        contacts=contacts,
        join_id=format_peer_id(replica.join_id),
        joined_weight=replica.joins[replica.join_id].weight_units if replica.has_joined else 0,
        joins=joins,
        has_left=state.has_left,
        stripe_weights=tuple(earlier_units + accounts.total.weight_units for accounts in replica.accounts),
        unknown_author_ids=tuple(map(format_peer_id, _list_unknown_authors(replica))),
        joins_digest=joins_digest,
        has_upgraded=bool(state.upgrade.directory or state.upgrade.weights),
        member_count=replica.join_totals.member_count,
    )


def _list_unknown_authors(replica: ReplicaState) -> list[int]:
    """A join has the label 0. So has an account's first remainder, which has no weight."""
    author_ids: set[int] = set()
    for manifest in {accounts.total.manifest for accounts in replica.accounts}:
        rows = view_rows(manifest.touched.data)
        author_ids.update(rows[rows[:, 1] == 0, 0].tolist())
    account_ids = (key for accounts in replica.accounts for key in (*accounts.by_id, *accounts.absorbed_ids))
    return sorted(author_ids.difference(replica.joins, replica.joins.list_peer_ids(), account_ids))


@lru_cache(maxsize=4)
def _format_joins(weights: tuple[tuple[int, int], ...]) -> tuple[dict[str, int], int]:
    """Return the map and the digest of the sorted (join id, weight) pairs `weights`."""
    joins = {format_peer_id(join_id): units for join_id, units in weights}
    return joins, xxhash.xxh3_64_intdigest(repr(weights).encode()) >> 1


def omit_known_joins(report: JoinReport, known_digests: Collection[int]) -> JoinReport:
    """Return `report` without its joins if the auditor has them. An audit's size would otherwise be quadratic."""
    return replace(report, joins={}) if report.joins_digest in known_digests else report


def compute_running_audit(reports: Mapping[K, JoinReport], later_reports: Mapping[K, JoinReport]) -> AuditReport:
    """Audit the peers that have one of `reports` and, with the same key, one of `later_reports`."""
    audited = [report for key, report in reports.items() if key in later_reports]
    joins: dict[str, int] = {}
    mismatches: dict[str, str] = {}
    distinct_maps = {id(each.joins): each.joins for each in reports.values()}.values()
    own_joins = ({each.join_id: each.joined_weight} for each in reports.values() if each.joined_weight)
    for join_map in (*distinct_maps, *own_joins):
        for join_id, units in join_map.items():
            if (known_units := joins.setdefault(join_id, units)) != units:
                mismatches[join_id] = (
                    f"join {join_id} has the weights {to_float(known_units)!r} and {to_float(units)!r}"
                )
    live = {each.join_id: each.joined_weight for each in audited if each.joined_weight and not each.has_left}
    joined_units, live_units = sum(joins.values()), sum(live.values())
    departed_units = sum(units for join_id, units in joins.items() if join_id not in live)
    unrecorded_units = _measure_unrecorded_weight(reports.values(), joins)
    joined_units, departed_units = joined_units + unrecorded_units, departed_units + unrecorded_units
    averaged_units = max((min(each.stripe_weights, default=0) for each in audited), default=0)
    has_stopped_peer = any(key not in later_reports and not report.has_left for key, report in reports.items())
    return AuditReport(
        peer_count=len(audited),
        joined_weight=to_float(joined_units),
        live_weight=to_float(live_units),
        departed_weight=to_float(departed_units),
        averaged_weight=to_float(averaged_units),
        weight_error=to_float(abs(joined_units - live_units - departed_units)),
        mismatches=(*mismatches.values(), *_list_excess_weights(reports.values(), joins)),
        unreachable=(),
        is_provisional=has_stopped_peer or unrecorded_units > 0,
    )


def may_have_forgotten_member(reports: Collection[JoinReport], departure_timeout_s: float) -> bool:
    """Return whether `reports` lack a member, which one of their peers may have heard from just before its start."""
    newest = max(reports, key=lambda each: (len(each.joins), -each.member_count))
    live_ids = {each.join_id for each in reports if each.joined_weight and not each.has_left}
    has_new_run = any(each.uptime_s is not None and each.uptime_s < departure_timeout_s for each in reports)
    return has_new_run and newest.member_count > len(live_ids)


def _measure_unrecorded_weight(reports: Collection[JoinReport], joins: Mapping[str, int]) -> int:
    """Return the weight of the joins that an account has, and whose authors have stopped before any map had them."""
    if any(each.has_upgraded for each in reports):
        return 0
    known_ids = joins.keys() | {each.peer_id for each in reports}
    weights = (
        units for each in reports if not known_ids >= set(each.unknown_author_ids) for units in each.stripe_weights
    )
    return max(0, max(weights, default=0) - sum(joins.values()))


def _list_excess_weights(reports: Collection[JoinReport], joins: Mapping[str, int]) -> list[str]:
    """Describe each report that has a stripe with more weight than `joins`, although all its authors are known."""
    joined_units, known_ids = sum(joins.values()), joins.keys() | {each.peer_id for each in reports}
    return [
        f"peer {each.peer_id} averages over the weight {to_float(units)!r}, but {to_float(joined_units)!r} has joined"
        for each in reports
        if (units := max(each.stripe_weights, default=0)) > joined_units and known_ids >= set(each.unknown_author_ids)
    ]
