"""Transfers the peers' parts of an audit, and audits stopped peers."""

import re
from collections.abc import Sequence
from dataclasses import replace

from pushsum.base.arrays import Buffer
from pushsum.core.audit import JOIN_REPORT_SERIALIZER, JoinReport, compute_running_audit
from pushsum.results import AuditReport
from pushsum.serialization import DecodeError

MAX_KNOWN_DIGEST_COUNT = 64
_PEER_ID_PATTERN = re.compile("[0-9a-f]{16}")
# Far above any weight, and any sum of such numbers is a finite float.
_MAX_NUMBER_BITS = 512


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
    """Return the report in `data`, or raise DecodeError if it is malformed or has a value that no peer reports."""
    report = JOIN_REPORT_SERIALIZER.decode(data)
    for contact in report.contacts:
        if not _PEER_ID_PATTERN.fullmatch(contact.peer_id):
            raise DecodeError(f"a contact's peer_id must have 16 hexadecimal digits, got {contact.peer_id!r:.80}")
    numbers = (report.joined_weight, *report.joins.values(), *report.stripe_weights)
    for number in (*numbers, *(each.label_stop for each in report.devices)):
        if number.bit_length() > _MAX_NUMBER_BITS:
            raise DecodeError(f"a weight or label must have at most {_MAX_NUMBER_BITS} bits, got {number.bit_length()}")
    return report


def compute_audit(reports: Sequence[JoinReport]) -> AuditReport:
    """Audit disks that do not change while they are read."""
    return compute_running_audit(dict(enumerate(reports)), dict(enumerate(reports)))
