"""The weight audit of a set of disks.

Departed weight is derived from the audited disks' records of everyone else: the joins of the others, plus debits
to them, less credits from them. Weight between two audited disks must be explained by unacknowledged shares. The
sum can therefore fail to match the joined weight, which is what makes it a check.

Running peers cannot be read at one instant, so they are read twice. The figures come from the first pass. The second
shows what changed meanwhile, and a difference is excused only up to that change (journal/running-audit.md).
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TypeVar

from pushsum.ledger.channel_summaries import compute_deliverable_weights, list_inboxes, summarize_channels
from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import ChannelSummary
from pushsum.ledger.state import PeerState
from pushsum.ledger.weights import to_float
from pushsum.results import AuditReport
from pushsum.serialization import Serializer

K = TypeVar("K")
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
    has_left: bool = False


LEDGER_REPORT_SERIALIZER: Serializer[LedgerReport] = Serializer(LedgerReport, max_header_size_bytes=16 * 2**20)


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
    return LedgerReport(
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
        has_left=state.has_left,
    )


def compute_audit(reports: Sequence[LedgerReport]) -> AuditReport:
    """Audit disks that do not change while they are read."""
    only_pass = _Pass([_reduce_to_joins(report) if report.has_left else report for report in reports])
    return _compare_passes(only_pass, only_pass)


def compute_running_audit(reports: Mapping[K, LedgerReport], later_reports: Mapping[K, LedgerReport]) -> AuditReport:
    """Audit running peers. Each of `later_reports` was read after all of `reports`, from the peer with the same key.

    A peer is outside the audit if nothing bounds what it moved after its first report: it has no later one, or it has
    compacted accounts since.
    """
    first, later, is_incomplete = [], [], False
    for key, report in reports.items():
        is_bounded = key in later_reports and set(report.incarnations) <= set(later_reports[key].incarnations)
        is_audited = is_bounded and not report.has_left
        first.append(_add_new_incarnations(report, later_reports[key]) if is_audited else _reduce_to_joins(report))
        later.append(later_reports[key] if is_audited else first[-1])
        is_incomplete |= not is_bounded and not report.has_left
    audit = _compare_passes(_Pass(first), _Pass(later))
    peer_count = len(reports.keys() & later_reports.keys())
    return replace(audit, peer_count=peer_count, is_provisional=audit.is_provisional or is_incomplete)


def _reduce_to_joins(report: LedgerReport) -> LedgerReport:
    """Place a disk outside the audit, where the accounts of the others explain it.

    A leaver belongs there: its successor credits shares for it, so its own accounts end too early.
    """
    own_join = {report.peer_id: report.joined_weight} if report.peer_id and report.joined_weight else {}
    return LedgerReport("", None, (), 0, 0, 0, 0, (), (), report.joins | own_join, {})


def _add_new_incarnations(report: LedgerReport, later: LedgerReport) -> LedgerReport:
    """Add the incarnations that started between the two reports, with no accounts and with empty inboxes.

    An inbox that `later` no longer has is omitted, since the first pass may show a successor's credits from it.
    """
    new_incarnations = sorted(set(later.incarnations).difference(report.incarnations))
    inboxes = ChannelSummary(None, {}, {each: {} for each in new_incarnations if each in list_inboxes(later.channels)})
    return replace(report, incarnations=(*report.incarnations, *new_incarnations), channels=(*report.channels, inboxes))


class _Pass:
    """One report of each disk, and their totals by directed edge."""

    def __init__(self, reports: Sequence[LedgerReport]) -> None:
        self.reports = reports
        self.debited: Counter[_Edge] = Counter()
        self.credited: Counter[_Edge] = Counter()
        self.unacknowledged: Counter[_Edge] = Counter()
        self.incarnations = {incarnation for report in reports for incarnation in report.incarnations}
        for report in reports:
            for own, other, debited, credited, unacknowledged in report.accounts:
                if debited:
                    self.debited[own, other], self.unacknowledged[own, other] = debited, unacknowledged
                if credited:
                    self.credited[other, own] = credited
        self.deliverable = compute_deliverable_weights([each for report in reports for each in report.channels])
        self.joins = {peer_id: weight for report in reports for peer_id, weight in report.joins.items()}

    def list_departed_terms(self, incarnations: set[int], peer_ids: set[str]) -> Counter[object]:
        """Return the signed terms of the weight that is outside the disks with `incarnations` and `peer_ids`."""
        terms: Counter[object] = Counter({key: weight for key, weight in self.joins.items() if key not in peer_ids})
        terms.update({index: report.retired_outflow for index, report in enumerate(self.reports)})
        terms.update({("debit", edge): total for edge, total in self.debited.items() if edge[1] not in incarnations})
        terms.subtract(
            {("credit", edge): total for edge, total in self.credited.items() if edge[0] not in incarnations}
        )
        terms.subtract(self.find_inherited(incarnations))
        return terms

    def find_inherited(self, incarnations: set[int]) -> dict[object, int]:
        """Return the deliverable weight of each channel that has an end outside `incarnations`.

        The accounts count a share from or to a leaver as outside, although a successor answers for that end.
        """
        return {edge: weight for edge, weight in self.deliverable.items() if not incarnations.issuperset(edge)}


def _compare_passes(first: _Pass, later: _Pass) -> AuditReport:
    reports, incarnations = first.reports, first.incarnations
    mismatches = _find_disk_mismatches(reports)
    in_flight, undeliverable = _explain_edges(first, later, mismatches)
    in_flight += sum(first.find_inherited(incarnations).values())
    peer_ids = {report.peer_id for report in (*reports, *later.reports)}
    own_joins = {report.peer_id or str(index): report.joined_weight for index, report in enumerate(reports)}
    joined = sum(own_joins.values()) + sum(weight for key, weight in first.joins.items() if key not in peer_ids)
    terms, later_terms = (each.list_departed_terms(incarnations, peer_ids) for each in (first, later))
    departed = terms.total() + undeliverable
    # Weight can be read twice: on a disk before it passes to a leaver, and on the leaver's successor.
    departed_growth = (later_terms - terms).total() + _sum_redirected_debits(first, later)
    counted_twice = min(max(0, -departed), departed_growth)
    departed, in_flight = departed + counted_twice, in_flight - counted_twice
    if departed < 0:
        mismatches.append(
            f"the audited peers hold {to_float(-departed):g} more weight than is known to have joined: "
            "either a disk was copied, or only stopped peers know a join and the audit needs their directories"
        )
    live = sum(report.held_weight for report in reports) + in_flight
    open_counts = [item for report in reports for item in report.open_share_counts.items()]
    absent_receivers = {receiver for receiver, _ in open_counts} - incarnations
    in_doubt = sum(weight for (_, receiver), weight in first.unacknowledged.items() if receiver in absent_receivers)
    is_unsettled = terms != later_terms or departed_growth > 0
    return AuditReport(
        peer_count=len(reports),
        joined_weight=to_float(joined),
        live_weight=to_float(live),
        departed_weight=to_float(departed),
        in_flight_weight=to_float(max(in_flight, 0)),
        in_flight_share_count=sum(count for receiver, count in open_counts if receiver in incarnations),
        in_doubt_weight=to_float(in_doubt),
        in_doubt_share_count=sum(count for receiver, count in open_counts if receiver not in incarnations),
        owed_weight=to_float(sum(report.owed_weight for report in reports)),
        weight_error=to_float(abs(joined - live - departed)),
        mismatches=tuple(mismatches),
        unreachable=(),
        is_provisional=is_unsettled or (departed > 0 and _have_records_moved(first, later)),
    )


def _have_records_moved(first: _Pass, later: _Pass) -> bool:
    """Return whether an inbox or an outbox may have changed disks, so that the first pass has seen it on neither."""
    return any(
        not _list_inherited(later_report) <= _list_inherited(report)
        or list_inboxes(later_report.channels) != list_inboxes(report.channels)
        for report, later_report in zip(first.reports, later.reports, strict=True)
    )


def _list_inherited(report: LedgerReport) -> set[object]:
    """Return the inboxes and the shares on this disk that belong to another disk's incarnations."""
    share_ids = {share_id for summary in report.channels for share_id in summary.weights}
    inboxes = list_inboxes(report.channels).difference(report.incarnations)
    return {
        *inboxes,
        *((channel, number) for channel, number in share_ids if channel.sender not in report.incarnations),
    }


def _sum_redirected_debits(first: _Pass, later: _Pass) -> int:
    """Return the debits between the passes to audited incarnations whose inboxes have passed to a successor.

    The successor's credit of such a share counts as weight from outside.
    """
    redirected = {each for report in later.reports for each in set(report.incarnations) - list_inboxes(report.channels)}
    return sum(growth for (_, receiver), growth in (later.debited - first.debited).items() if receiver in redirected)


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


def _explain_edges(first: _Pass, later: _Pass, mismatches: list[str]) -> tuple[int, int]:
    """Return the weight between audited disks that is in flight and that is undeliverable. The rest are `mismatches`.

    Totals only grow. If one end of an edge was read after the other, the skew is at most that end's growth between
    the two passes.
    """
    in_flight = undeliverable = 0
    for edge in first.debited.keys() | first.credited.keys():
        debited, credited = first.debited[edge], first.credited[edge]
        if debited == credited or not first.incarnations.issuperset(edge):
            continue
        lowest = min(0, debited - later.debited[edge])
        credit_growth = max(0, later.credited[edge] - credited)
        highest = first.unacknowledged[edge] + credit_growth
        explained = min(max(debited - credited, lowest), highest)
        if explained != debited - credited:
            mismatches.append(
                f"incarnation {format_peer_id(edge[0])} debited {to_float(debited):g} to "
                f"{format_peer_id(edge[1])}, which credited {to_float(credited):g}"
            )
        # The outbox or the inbox has expired or is not audited, or a successor has credited the weight.
        lost = max(0, explained - credit_growth - first.deliverable[Channel(*edge)])
        in_flight += explained - lost
        undeliverable += lost
    return in_flight, undeliverable
