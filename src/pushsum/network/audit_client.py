"""The weight audit of a running swarm, over the network.

An auditor needs any enrolled credentials. It finds peers through the contacts in their reports, and reaches those
behind NAT through their neighbors. It reads each one twice, to tell which peers stopped or left during the audit.
"""

import asyncio
import itertools
import random
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace

from pushsum.base.contacts import ContactReport
from pushsum.core.audit import JoinReport, compute_running_audit, may_have_forgotten_member
from pushsum.errors import PeerUnavailableError
from pushsum.identity.credentials import Credentials
from pushsum.network.addresses import parse_address
from pushsum.network.audit_reports import KnownJoins, decode_report
from pushsum.network.request_client import DEFAULT_REQUEST_TIMEOUT_S, RequestClient, run_requests
from pushsum.results import AuditReport
from pushsum.serialization import DecodeError
from pushsum.wire.messages import AuditReply, AuditRequest

_MAX_CONCURRENT_REQUEST_COUNT = 64
_MAX_ROUTE_COUNT = 3
_MAX_PEER_COUNT = 1_000_000
# An address to dial, and the ids of the peers along which a request goes from there.
_Route = tuple[str, tuple[int, ...]]


def audit_swarm(
    credentials: Credentials,
    seeds: Sequence[str],
    *,
    stopped_reports: Sequence[JoinReport] = (),
    timeout_s: float = DEFAULT_REQUEST_TIMEOUT_S,
) -> AuditReport:
    """Audit every peer that can be reached from `seeds`, waiting up to `timeout_s` for each.

    `stopped_reports`, from `read_ledger_report`, add stopped peers. A report whose peer answers is ignored.
    Raises PeerUnavailableError if no seed answers.
    """
    for seed in seeds:
        parse_address(seed)
    return run_requests(lambda client: _audit_swarm(client, seeds, stopped_reports), credentials, timeout_s)


async def _audit_swarm(
    client: RequestClient, seeds: Sequence[str], stopped_reports: Sequence[JoinReport]
) -> AuditReport:
    reader = _ReportReader(client)
    discovered = await reader.discover_reports(seeds)
    first_pass = {route: report for route, report in discovered.items() if not report.is_seed}
    if not first_pass:
        reader.failures |= {address: "it is a dedicated seed, and no peer is connected" for address, _ in discovered}
    routes = _choose_distinct_routes(first_pass)
    second_pass = await reader.read_reports(routes)
    # A peer that restarted during the first pass may have had two ids there.
    duplicates = second_pass.keys() - _choose_distinct_routes(second_pass)
    reports = {route: first_pass[route] for route in routes if route not in duplicates}
    # Another peer may have taken over an address between the passes.
    stable = {
        route: later
        for route, later in second_pass.items()
        if route in reports and later.peer_id == reports[route].peer_id
    }
    if not stable:
        failures = "; ".join(f"{address}: {reason}" for address, reason in reader.failures.items())
        raise PeerUnavailableError(f"no peer answered the audit: {failures or 'no seed was given'}")
    answered_ids = {report.peer_id for report in first_pass.values()}
    stopped: dict[object, JoinReport] = {
        index: report for index, report in enumerate(stopped_reports) if report.peer_id not in answered_ids
    }
    audit = compute_running_audit(stopped | reports, stopped | stable)
    # A saved contact has the join id of a directory that has since been migrated or moved.
    audited_ids = {each for report in (stopped | stable).values() for each in (report.peer_id, report.join_id)}
    absent = _find_absent_contacts(first_pass, audited_ids)
    unreachable = {contact.address or f"{contact.peer_id} (not public)" for contact in absent}
    departure_timeout_s = client.get_settings().departure_timeout_s
    may_return = any(contact.silence_s < departure_timeout_s for contact in absent)
    may_return |= may_have_forgotten_member((stopped | stable).values(), departure_timeout_s)
    return replace(
        audit,
        unreachable=tuple(sorted(unreachable | (reader.failures.keys() & seeds))),
        is_provisional=audit.is_provisional or may_return,
    )


def _choose_distinct_routes(reports: dict[_Route, JoinReport]) -> list[_Route]:
    """One peer may answer on several routes. A clone has its own `peer_id`, and is kept."""
    return list({report.peer_id: route for route, report in reports.items()}.values())


def _find_absent_contacts(reports: dict[_Route, JoinReport], audited_ids: set[str]) -> list[ContactReport]:
    """Return the most recent record of each known peer that is not part of the audit and has not left."""
    contacts = [contact for report in reports.values() for contact in report.contacts]
    contacts += [
        ContactReport(report.peer_id, None if hops else address, 0.0) for (address, hops), report in reports.items()
    ]
    contacts.sort(key=lambda contact: -contact.silence_s)
    # A peer that has yet to learn of a leave still lists the leaver.
    excluded_ids = audited_ids | {contact.peer_id for contact in contacts if contact.has_left}
    return list({contact.peer_id: contact for contact in contacts if contact.peer_id not in excluded_ids}.values())


class _ReportReader:
    """Requests ledger reports, one connection each."""

    def __init__(self, client: RequestClient) -> None:
        # Why each address did not answer.
        self.failures: dict[str, str] = {}
        self._client = client
        self._known_joins = KnownJoins()
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_REQUEST_COUNT)

    async def discover_reports(self, seeds: Sequence[str]) -> dict[_Route, JoinReport]:
        """Read every public peer, and then the others, each through a random neighbor that has been read."""
        reports: dict[_Route, JoinReport] = {}
        tried: set[_Route] = set()
        routes: list[_Route] = [(seed, ()) for seed in dict.fromkeys(seeds)]
        while routes and len(tried) < _MAX_PEER_COUNT:
            tried.update(routes)
            reports |= await self.read_reports(routes)
            read_ids = {report.peer_id for report in reports.values()}
            contacts = [
                (route, each) for route, report in reports.items() for each in report.contacts if not each.has_left
            ]
            random.Random().shuffle(contacts)
            attempt_counts = Counter(hops[-1] for _, hops in tried if hops)
            indirect = {
                each.peer_id: route
                for (address, hops), each in contacts
                if each.is_connected
                and each.peer_id not in read_ids
                and attempt_counts[peer_id := int(each.peer_id, 16)] < _MAX_ROUTE_COUNT
                and (route := (address, (*hops, peer_id))) not in tried
            }
            direct: set[_Route] = {(each.address, ()) for _, each in contacts if each.address}
            routes = list(direct - tried or indirect.values())
        return reports

    async def read_reports(self, routes: Iterable[_Route]) -> dict[_Route, JoinReport]:
        reports: dict[_Route, JoinReport] = {}

        async def read_report(address: str, hops: tuple[int, ...]) -> None:
            try:
                async with self._slots:
                    request = AuditRequest(hops, known_digests=self._known_joins.list_digests())
                    reply = await self._client.fetch_reply(address, request, AuditReply)
                reports[address, hops] = self._known_joins.complete_report(decode_report(reply.report))
            except (PeerUnavailableError, DecodeError) as error:
                if not hops:
                    self.failures[address] = str(error)

        await asyncio.gather(*itertools.starmap(read_report, routes))
        return reports
