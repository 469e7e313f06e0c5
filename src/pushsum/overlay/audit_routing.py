"""Passing an auditor's requests along connections, so that it reaches peers that it cannot dial. No state is kept."""

from collections.abc import Callable

from pushsum.ledger.audit import LEDGER_REPORT_SERIALIZER, LedgerReport
from pushsum.overlay.connections import Connection, Connections
from pushsum.wire.messages import AuditReply, AuditRequest

MAX_ROUTE_LENGTH = 16


def route_audit_message(
    connections: Connections,
    source: Connection,
    message: AuditRequest | AuditReply,
    build_report: Callable[[], LedgerReport],
) -> None:
    connections.record_message(source)
    path = message.return_path
    if isinstance(message, AuditReply):
        if 0 < len(path) <= MAX_ROUTE_LENGTH and (previous := connections.get(path[-1])) is not None:
            connections.send(previous, AuditReply(message.report, path[:-1]))
    elif not message.route:
        connections.send(source, AuditReply(b"".join(LEDGER_REPORT_SERIALIZER.encode(build_report())), path))
    elif len(path) < MAX_ROUTE_LENGTH and (following := connections.get_by_peer_id(message.route[0])) is not None:
        connections.send(following, AuditRequest(message.route[1:], (*path, source.connection_id)))
    else:
        connections.send(source, AuditReply(b"", path))
