"""Passing an auditor's requests along connections, so that it reaches peers that it cannot dial. No state is kept."""

from collections.abc import Callable
from dataclasses import replace

from pushsum.base.arrays import Buffer
from pushsum.overlay.connections import Connection, Connections
from pushsum.wire.messages import AuditReply, AuditRequest

MAX_ROUTE_LENGTH = 16


def route_audit_message(
    connections: Connections,
    source: Connection,
    message: AuditRequest | AuditReply,
    encode_report: Callable[[AuditRequest], list[Buffer]],
) -> None:
    connections.record_message(source)
    path = message.return_path
    if isinstance(message, AuditReply):
        if 0 < len(path) <= MAX_ROUTE_LENGTH and (previous := connections.get(path[-1])) is not None:
            connections.send(previous, AuditReply(message.report, path[:-1]))
    elif not message.route:
        connections.send(source, AuditReply(b"".join(encode_report(message)), path))
    elif len(path) < MAX_ROUTE_LENGTH and (following := connections.get_by_peer_id(message.route[0])) is not None:
        request = replace(message, route=message.route[1:], return_path=(*path, source.connection_id))
        connections.send(following, request)
    else:
        connections.send(source, AuditReply(b"", path))
