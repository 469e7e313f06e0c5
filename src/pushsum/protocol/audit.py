"""The weight audit of a set of disks.

Departed weight is derived from the audited disks' records of everyone else: the joins of the others, plus debits
to them, less credits from them. Weight between two audited disks must be explained by shares that both list. The
sum can therefore fail to match the joined weight, which is what makes it a check.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from pushsum.protocol.shares import ShareId
from pushsum.protocol.state import PeerState
from pushsum.protocol.weights import to_float
from pushsum.results import AuditReport
from pushsum.serialization import Serializer

# (sender incarnation, receiver incarnation)
_Edge = tuple[int, int]


@dataclass(frozen=True, slots=True)
class ContactReport:
    peer_id: str
    address: str | None
    silence_s: float
    has_left: bool = False


@dataclass(frozen=True, slots=True)
class OpenShare:
    share_id: ShareId
    receiver_incarnation: int
    weight: int


@dataclass(frozen=True, slots=True)
class LedgerReport:
    """One disk's scalar records. Weights are in units."""

    peer_id: str
    address: str | None
    contacts: tuple[ContactReport, ...]
    joined_weight: int
    held_weight: int
    owed_weight: int
    retired_outflow: int
    incarnations: tuple[int, ...]
    # (own incarnation, counterparty incarnation, debited, credited)
    accounts: tuple[tuple[int, int, int, int], ...]
    joins: dict[str, int]
    committed: tuple[OpenShare, ...]
    staged: tuple[OpenShare, ...]


LEDGER_REPORT_SERIALIZER: Serializer[LedgerReport] = Serializer(LedgerReport)


def format_peer_id(peer_id: int) -> str:
    return f"{peer_id:016x}"


def build_ledger_report(
    state: PeerState, address: str | None = None, contacts: tuple[ContactReport, ...] = ()
) -> LedgerReport:
    ledger = state.ledger
    joins = {peer_id: sighting.joined_weight for peer_id, sighting in ledger.sightings.items()} | ledger.joins
    return LedgerReport(
        # A disk that crashed before its first start has no id, and nobody has a record of it.
        peer_id=format_peer_id(ledger.peer_id) if ledger.chain else "",
        address=address,
        contacts=contacts,
        joined_weight=ledger.joined_weight,
        held_weight=state.compute_weight(),
        owed_weight=state.compute_owed_weight(),
        retired_outflow=ledger.retired_outflow,
        incarnations=ledger.list_audited_incarnations() if ledger.chain else (),
        accounts=tuple((*key, account.debited, account.credited) for key, account in ledger.accounts.items()),
        joins={format_peer_id(peer_id): weight for peer_id, weight in joins.items() if weight},
        # Dormant shares are included: another copy of the other end may still have them open.
        committed=tuple(
            OpenShare(share_id, share.receiver.incarnation, share.weight)
            for share_id, share in state.outgoing.items()
            if share.is_committed
        ),
        staged=tuple(
            OpenShare(share_id, share.receiver_incarnation, share.weight)
            for share_id, share in state.incoming.items()
            if share.mass is not None
        ),
    )


class _Totals:
    """Debits and credits of one pass, by directed edge."""

    def __init__(self, reports: Sequence[LedgerReport]) -> None:
        self.debited: dict[_Edge, int] = {}
        self.credited: dict[_Edge, int] = {}
        self.incarnations = {incarnation for report in reports for incarnation in report.incarnations}
        self.committed = {share for report in reports for share in report.committed}
        self.staged = {share for report in reports for share in report.staged}
        for report in reports:
            for own, other, debited, credited in report.accounts:
                if debited:
                    self.debited[own, other] = debited
                if credited:
                    self.credited[other, own] = credited


def compute_audit(
    reports: Sequence[LedgerReport],
    later_reports: Sequence[LedgerReport] | None = None,
    *,
    unreachable: Sequence[str] = (),
    is_provisional: bool = False,
) -> AuditReport:
    """Audit `reports`. For running peers, `later_reports` are the same peers, all read after all of `reports`."""
    totals = _Totals(reports)
    mismatches = _find_disk_mismatches(reports)
    in_flight = _compute_in_flight(totals, totals if later_reports is None else _Totals(later_reports), mismatches)
    audited_ids = {report.peer_id for report in reports}
    joins = {peer_id: weight for report in reports for peer_id, weight in report.joins.items()}
    outside_joined = sum(weight for peer_id, weight in joins.items() if peer_id not in audited_ids)
    own_joins = {report.peer_id or str(index): report.joined_weight for index, report in enumerate(reports)}
    joined = outside_joined + sum(own_joins.values())
    departed = outside_joined + sum(report.retired_outflow for report in reports)
    departed += sum(total for (_, receiver), total in totals.debited.items() if receiver not in totals.incarnations)
    departed -= sum(total for (sender, _), total in totals.credited.items() if sender not in totals.incarnations)
    live = sum(report.held_weight for report in reports) + in_flight
    in_doubt = [
        share
        for share in totals.committed | totals.staged
        if not {share.share_id[0], share.receiver_incarnation} <= totals.incarnations
    ]
    return AuditReport(
        peer_count=len(reports),
        joined_weight=to_float(joined),
        live_weight=to_float(live),
        departed_weight=to_float(departed),
        in_flight_weight=to_float(max(in_flight, 0)),
        in_flight_share_count=len(totals.committed & totals.staged),
        in_doubt_weight=to_float(sum(share.weight for share in in_doubt)),
        in_doubt_share_count=len(in_doubt),
        owed_weight=to_float(sum(report.owed_weight for report in reports)),
        weight_error=to_float(abs(joined - live - departed)),
        mismatches=tuple(mismatches),
        unreachable=tuple(unreachable),
        is_provisional=is_provisional,
    )


def _find_disk_mismatches(reports: Sequence[LedgerReport]) -> list[str]:
    mismatches = []
    seen_ids = set()
    for report in reports:
        inflow = sum(credited - debited for _, _, debited, credited in report.accounts)
        if excess := report.held_weight - (report.joined_weight + inflow - report.retired_outflow):
            mismatches.append(f"peer {report.peer_id} holds {to_float(excess):+g} more than its accounts explain")
        if report.peer_id and report.peer_id in seen_ids:
            mismatches.append(f"peer {report.peer_id} is on more than one disk")
        seen_ids.add(report.peer_id)
    return mismatches


def _compute_in_flight(first: _Totals, later: _Totals, mismatches: list[str]) -> int:
    """Return the explained weight between audited disks, and add what is unexplained to `mismatches`.

    Totals only grow. If one end of an edge was read after the other, the skew is at most that end's growth between
    the two passes.
    """
    open_weight: dict[_Edge, int] = defaultdict(int)
    for share in first.committed:
        if share in later.staged or share.receiver_incarnation not in later.incarnations:
            open_weight[share.share_id[0], share.receiver_incarnation] += share.weight
    in_flight = 0
    for edge in first.debited.keys() | first.credited.keys():
        debited, credited = first.debited.get(edge, 0), first.credited.get(edge, 0)
        if debited == credited or not first.incarnations.issuperset(edge):
            continue
        lowest = debited - later.debited.get(edge, debited)
        highest = open_weight[edge] + later.credited.get(edge, credited) - credited
        explained = min(max(debited - credited, lowest), highest)
        if explained != debited - credited:
            mismatches.append(
                f"incarnation {format_peer_id(edge[0])} debited {to_float(debited):g} to "
                f"{format_peer_id(edge[1])}, which credited {to_float(credited):g}"
            )
        in_flight += explained
    return in_flight
