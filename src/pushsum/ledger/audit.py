"""The weight audit of a set of disks.

Departed weight is derived from the audited disks' records of everyone else: the joins of the others, plus debits
to them, less credits from them. Weight between two audited disks must be explained by unacknowledged shares. The
sum can therefore fail to match the joined weight, which is what makes it a check.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from pushsum.ledger.channel_summaries import compute_deliverable_weights, summarize_channels
from pushsum.ledger.shares import ChannelSummary
from pushsum.ledger.state import PeerState
from pushsum.ledger.weights import to_float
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
    is_connected: bool = False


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
    # (own incarnation, counterparty incarnation, debited, credited, unacknowledged)
    accounts: tuple[tuple[int, int, int, int, int], ...]
    joins: dict[str, int]
    # Receiver incarnation -> the number of committed shares that it has not acknowledged.
    open_share_counts: dict[int, int]
    channels: tuple[ChannelSummary, ...] = ()


LEDGER_REPORT_SERIALIZER: Serializer[LedgerReport] = Serializer(LedgerReport)


def format_peer_id(peer_id: int) -> str:
    return f"{peer_id:016x}"


def build_ledger_report(
    state: PeerState, address: str | None = None, contacts: tuple[ContactReport, ...] = ()
) -> LedgerReport:
    ledger = state.ledger
    joins = {peer_id: each.joined_weight for peer_id, each in ledger.observations.items()} | ledger.joins
    open_share_counts: Counter[int] = Counter()
    for (_, receiver), outbox in state.outboxes.items():
        open_share_counts[receiver] += outbox.count_open_shares()
    report = LedgerReport(
        # A disk that crashed before its first start has no id, and nobody has a record of it.
        peer_id=format_peer_id(ledger.peer_id) if ledger.chain else "",
        address=address,
        contacts=contacts,
        joined_weight=ledger.joined_weight,
        held_weight=state.holding.weight,
        owed_weight=max(0, -state.holding.weight),
        retired_outflow=ledger.retired_outflow,
        incarnations=ledger.list_audited_incarnations() if ledger.chain else (),
        accounts=tuple(
            (*key, each.debited, each.credited, each.unacknowledged) for key, each in ledger.accounts.items()
        ),
        joins={format_peer_id(peer_id): weight for peer_id, weight in joins.items() if weight},
        open_share_counts=dict(+open_share_counts),
        channels=tuple(summarize_channels(state.outboxes, ledger.inboxes)),
    )
    if not state.has_left:
        return report
    # A successor credits shares for a leaver, whose own accounts therefore end too early. Others' accounts explain it.
    own_join = {report.peer_id: report.joined_weight} if report.joined_weight else {}
    return LedgerReport("", None, contacts, 0, 0, 0, 0, (), (), report.joins | own_join, {})


class _Totals:
    """Debits and credits of one pass, by directed edge."""

    def __init__(self, reports: Sequence[LedgerReport]) -> None:
        self.debited: dict[_Edge, int] = {}
        self.credited: dict[_Edge, int] = {}
        self.unacknowledged: dict[_Edge, int] = {}
        self.incarnations = {incarnation for report in reports for incarnation in report.incarnations}
        for report in reports:
            for own, other, debited, credited, unacknowledged in report.accounts:
                if debited:
                    self.debited[own, other], self.unacknowledged[own, other] = debited, unacknowledged
                if credited:
                    self.credited[other, own] = credited
        self.deliverable = compute_deliverable_weights([each for report in reports for each in report.channels])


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
    later = totals if later_reports is None else _Totals(later_reports)
    in_flight, undeliverable = _explain_edges(totals, later, mismatches)
    audited_ids = {report.peer_id for report in reports}
    joins = {peer_id: weight for report in reports for peer_id, weight in report.joins.items()}
    outside_joined = sum(weight for peer_id, weight in joins.items() if peer_id not in audited_ids)
    own_joins = {report.peer_id or str(index): report.joined_weight for index, report in enumerate(reports)}
    joined = outside_joined + sum(own_joins.values())
    departed = outside_joined + sum(report.retired_outflow for report in reports)
    departed += sum(total for (_, receiver), total in totals.debited.items() if receiver not in totals.incarnations)
    departed -= sum(total for (sender, _), total in totals.credited.items() if sender not in totals.incarnations)
    # The accounts place a share from or to a leaver outside, although a successor answers for that end.
    inherited = sum(weight for edge, weight in totals.deliverable.items() if not totals.incarnations.issuperset(edge))
    departed += undeliverable - inherited
    in_flight += inherited
    if departed < 0:
        mismatches.append(f"the audited peers hold {to_float(-departed):g} more weight than is known to have joined")
    live = sum(report.held_weight for report in reports) + in_flight
    open_counts = [item for report in reports for item in report.open_share_counts.items()]
    absent_receivers = {receiver for receiver, _ in open_counts} - totals.incarnations
    in_doubt = sum(weight for (_, receiver), weight in totals.unacknowledged.items() if receiver in absent_receivers)
    # A leaver that is read after its successor has handed over weight that only the later pass shows.
    has_arrivals = any(
        edge[0] not in totals.incarnations and total > totals.credited.get(edge, 0)
        for edge, total in later.credited.items()
    )
    return AuditReport(
        peer_count=len(reports),
        joined_weight=to_float(joined),
        live_weight=to_float(live),
        departed_weight=to_float(departed),
        in_flight_weight=to_float(max(in_flight, 0)),
        in_flight_share_count=sum(count for receiver, count in open_counts if receiver in totals.incarnations),
        in_doubt_weight=to_float(in_doubt),
        in_doubt_share_count=sum(count for receiver, count in open_counts if receiver not in totals.incarnations),
        owed_weight=to_float(sum(report.owed_weight for report in reports)),
        weight_error=to_float(abs(joined - live - departed)),
        mismatches=tuple(mismatches),
        unreachable=tuple(unreachable),
        is_provisional=is_provisional or has_arrivals,
    )


def _find_disk_mismatches(reports: Sequence[LedgerReport]) -> list[str]:
    mismatches = []
    seen_ids = set()
    for report in reports:
        inflow = sum(credited - debited for _, _, debited, credited, _ in report.accounts)
        if excess := report.held_weight - (report.joined_weight + inflow - report.retired_outflow):
            mismatches.append(f"peer {report.peer_id} holds {to_float(excess):+g} more than its accounts explain")
        if report.peer_id and report.peer_id in seen_ids:
            mismatches.append(f"peer {report.peer_id} is on more than one disk")
        seen_ids.add(report.peer_id)
    return mismatches


def _explain_edges(first: _Totals, later: _Totals, mismatches: list[str]) -> tuple[int, int]:
    """Return the weight between audited disks that is in flight and that is undeliverable. The rest are `mismatches`.

    Totals only grow. If one end of an edge was read after the other, the skew is at most that end's growth between
    the two passes.
    """
    in_flight = undeliverable = 0
    for edge in first.debited.keys() | first.credited.keys():
        debited, credited = first.debited.get(edge, 0), first.credited.get(edge, 0)
        if debited == credited or not first.incarnations.issuperset(edge):
            continue
        lowest = debited - later.debited.get(edge, debited)
        credit_growth = later.credited.get(edge, credited) - credited
        highest = first.unacknowledged.get(edge, 0) + credit_growth
        explained = min(max(debited - credited, lowest), highest)
        if explained != debited - credited:
            mismatches.append(
                f"incarnation {format_peer_id(edge[0])} debited {to_float(debited):g} to "
                f"{format_peer_id(edge[1])}, which credited {to_float(credited):g}"
            )
        # The outbox or the inbox has expired or is not audited, or a successor has credited the weight.
        lost = max(0, explained - credit_growth - first.deliverable[edge])
        in_flight += explained - lost
        undeliverable += lost
    return in_flight, undeliverable
