"""The serialized ledger reports in a history or a summary, which are the input of the audit under test."""

import dataclasses
from collections.abc import Iterable

from pushsum.errors import InvalidInputError
from pushsum.protocol.audit import LEDGER_REPORT_SERIALIZER, LedgerReport
from pushsum.serialization import DecodeError


def encode_report(report: LedgerReport) -> bytes:
    return b"".join(LEDGER_REPORT_SERIALIZER.encode(report))


def decode_report(data: bytes) -> LedgerReport:
    try:
        return LEDGER_REPORT_SERIALIZER.decode(data)
    except DecodeError as error:
        raise InvalidInputError(f"a ledger report is damaged, or from another version of pushsum: {error}") from error


def remove_repeated_joins(encoded_reports: Iterable[bytes]) -> list[bytes]:
    """Keep each join record only in the first report that lists it. The audit uses only their union.

    In a large swarm this halves a summary, and the memory of `pushsum check`.
    """
    known_joins: dict[str, int] = {}
    results = []
    for report in map(decode_report, encoded_reports):
        joins = {peer_id: weight for peer_id, weight in report.joins.items() if known_joins.get(peer_id) != weight}
        known_joins |= joins
        results.append(encode_report(dataclasses.replace(report, joins=joins)))
    return results
