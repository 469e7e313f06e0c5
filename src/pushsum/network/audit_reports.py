"""Transfers the peers' parts of an audit, and audits stopped peers."""

from collections.abc import Sequence
from dataclasses import replace

from pushsum.base.arrays import Buffer
from pushsum.core.audit import JOIN_REPORT_SERIALIZER, JoinReport, compute_running_audit
from pushsum.results import AuditReport

MAX_KNOWN_DIGEST_COUNT = 64


class KnownJoins:
    """The distinct maps of joins that an auditor has received, which further peers need not send. Thread-safe."""

    def __init__(self) -> None:
        self._maps: dict[int, dict[str, int]] = {}

    def list_digests(self) -> tuple[int, ...]:
        """Return the digests of the latest maps, for `omit_known_joins`."""
        return tuple(self._maps)[-MAX_KNOWN_DIGEST_COUNT:]

    def complete_report(self, report: JoinReport) -> JoinReport:
        """Return `report` with the map of its digest, which is its own if that digest is new."""
        return replace(report, joins=self._maps.setdefault(report.joins_digest, report.joins))


def encode_report(report: JoinReport) -> list[Buffer]:
    return JOIN_REPORT_SERIALIZER.encode(report)


def decode_report(data: Buffer) -> JoinReport:
    return JOIN_REPORT_SERIALIZER.decode(data)


def compute_audit(reports: Sequence[JoinReport]) -> AuditReport:
    """Audit disks that do not change while they are read."""
    return compute_running_audit(dict(enumerate(reports)), dict(enumerate(reports)))
