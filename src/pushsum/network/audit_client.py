"""The weight audit of a running swarm, over the network.

An auditor needs any enrolled credentials. It finds peers through the contacts in their reports, and reads each one
twice, because the weight that moves while it reads can only be bounded by a second pass.
"""

import asyncio
import itertools
import math
from collections.abc import Iterable, Sequence

from pushsum.errors import PeerUnavailableError
from pushsum.identity.credentials import Credentials
from pushsum.ledger.audit import ContactReport, LedgerReport, compute_audit
from pushsum.network.addresses import parse_address
from pushsum.network.events import Disconnected, FrameReceived
from pushsum.network.transport import Transport
from pushsum.protocol.messages import AUDITOR_SERIALIZER, MAX_SCALAR_MESSAGE_SIZE_BYTES, AuditReply, AuditRequest
from pushsum.results import AuditReport
from pushsum.serialization import DecodeError

DEFAULT_REQUEST_TIMEOUT_S = 10.0
_MAX_CONCURRENT_REQUEST_COUNT = 64
_MAX_PEER_COUNT = 1_000_000


def audit_swarm(
    credentials: Credentials,
    seeds: Sequence[str],
    *,
    stopped_reports: Sequence[LedgerReport] = (),
    timeout_s: float = DEFAULT_REQUEST_TIMEOUT_S,
) -> AuditReport:
    """Audit every peer that can be reached from `seeds`, waiting up to `timeout_s` for each.

    `stopped_reports`, from `read_ledger_report`, add stopped peers. A report whose peer answers is ignored.
    Raises PeerUnavailableError if no seed answers.
    """
    for seed in seeds:
        parse_address(seed)
    return asyncio.run(_audit_swarm(credentials, seeds, stopped_reports, timeout_s))


async def _audit_swarm(
    credentials: Credentials, seeds: Sequence[str], stopped_reports: Sequence[LedgerReport], timeout_s: float
) -> AuditReport:
    reader = _ReportReader(credentials, timeout_s)
    try:
        first_pass = await reader.read_reports(seeds, follow_contacts=True)
        # One peer may answer at several addresses. Clones share a peer id but not an incarnation, so both are kept.
        addresses = {(report.peer_id, report.incarnations): address for address, report in first_pass.items()}
        second_pass = await reader.read_reports(addresses.values(), follow_contacts=False)
    finally:
        await reader.close()
    # A peer that stopped between the passes is left out, since nothing bounds what it moved after the first.
    stable = [address for address, later in second_pass.items() if later.peer_id == first_pass[address].peer_id]
    if not stable:
        failures = "; ".join(f"{address}: {reason}" for address, reason in reader.failures.items())
        raise PeerUnavailableError(f"no peer answered the audit: {failures or 'no seed was given'}")
    running_ids = {first_pass[address].peer_id for address in stable}
    stopped = [report for report in stopped_reports if report.peer_id not in running_ids]
    absent = _find_absent_contacts(first_pass, running_ids | {report.peer_id for report in stopped})
    unreachable = {contact.address or f"{contact.peer_id} (dial-only)" for contact in absent}
    return compute_audit(
        [first_pass[address] for address in stable] + stopped,
        [second_pass[address] for address in stable] + stopped,
        unreachable=sorted(unreachable | (reader.failures.keys() & seeds)),
        is_provisional=any(contact.silence_s < credentials.settings.departure_timeout_s for contact in absent),
    )


def _find_absent_contacts(reports: dict[str, LedgerReport], audited_ids: set[str]) -> list[ContactReport]:
    """Return the most recent record of each known peer that is not part of the audit and has not left."""
    contacts = [contact for report in reports.values() for contact in report.contacts]
    contacts += [ContactReport(report.peer_id, address, 0.0) for address, report in reports.items()]
    contacts.sort(key=lambda contact: -contact.silence_s)
    # Only a leaver's heir knows that it has left; everyone else still lists it.
    excluded_ids = audited_ids | {contact.peer_id for contact in contacts if contact.has_left}
    return list({contact.peer_id: contact for contact in contacts if contact.peer_id not in excluded_ids}.values())


class _ReportReader:
    """Requests ledger reports, one connection each."""

    def __init__(self, credentials: Credentials, timeout_s: float) -> None:
        # Why each address did not answer.
        self.failures: dict[str, str] = {}
        self._timeout_s = timeout_s
        self._transport = Transport(
            credentials,
            max_frame_size_bytes=MAX_SCALAR_MESSAGE_SIZE_BYTES,
            max_first_frame_size_bytes=MAX_SCALAR_MESSAGE_SIZE_BYTES,
            on_event=self._dispatch_events,
            progress_period_s=math.inf,
        )
        self._connection_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Queue[FrameReceived | Disconnected]] = {}
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_REQUEST_COUNT)

    async def read_reports(self, addresses: Iterable[str], *, follow_contacts: bool) -> dict[str, LedgerReport]:
        reports: dict[str, LedgerReport] = {}
        visited: set[str] = set()

        def visit(new_addresses: Iterable[str | None]) -> None:
            for address in new_addresses:
                if address is not None and address not in visited and len(visited) < _MAX_PEER_COUNT:
                    visited.add(address)
                    tasks.create_task(read(address))

        async def read(address: str) -> None:
            try:
                async with self._slots:
                    reports[address] = await self._request_report(address)
            except PeerUnavailableError as error:
                self.failures[address] = str(error)
                return
            if follow_contacts:
                visit(contact.address for contact in reports[address].contacts if not contact.has_left)

        async with asyncio.TaskGroup() as tasks:
            visit(addresses)
        return reports

    async def close(self) -> None:
        await self._transport.close()

    async def _request_report(self, address: str) -> LedgerReport:
        connection_id = next(self._connection_ids)
        replies = self._replies[connection_id] = asyncio.Queue()
        self._transport.dial(connection_id, address)
        self._transport.send_frames([(connection_id, AUDITOR_SERIALIZER.encode(AuditRequest()))])
        try:
            async with asyncio.timeout(self._timeout_s):
                while isinstance(event := await replies.get(), FrameReceived):
                    if isinstance(message := AUDITOR_SERIALIZER.decode(event.frame), AuditReply):
                        return message.report
        except TimeoutError:
            raise PeerUnavailableError(f"no answer within {self._timeout_s:g} s") from None
        except DecodeError as error:
            raise PeerUnavailableError(str(error)) from None
        finally:
            del self._replies[connection_id]
            self._transport.close_connection(connection_id)
        raise PeerUnavailableError(event.refusal or event.failure or "the connection failed")

    def _dispatch_events(self) -> None:
        for event in self._transport.take_events():
            if isinstance(event, FrameReceived | Disconnected) and event.connection_id in self._replies:
                self._replies[event.connection_id].put_nowait(event)
