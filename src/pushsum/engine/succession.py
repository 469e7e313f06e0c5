"""What a leaver gives to the peers that stay, once its updates are published and its accounts have another owner.

| State of the leaver | Before `leave` returns |
|---|---|
| Its rounding remainders | Neighbors have saved them; see `remainder_handover.py`. |
| Its replica | Two neighbors have reported it, or the only one. One of them is the *successor*. |
| Blocks that it has fetched since | A neighbor has reported them. |
| Its entries that are not final | The successor has saved them. With `hold`, none of them has an update. |
| The fork points of its accounts | The successor has saved them. |
| Its map of joins | The successor has saved the rows that it lacked, and the departure. |

The leaver first marks its own entries as in doubt for good, so that at most one of the two disks can make them final,
even if the leave is interrupted.
"""

import math
from collections import defaultdict
from dataclasses import replace

from pushsum.accounts.forks import ForkPoint
from pushsum.accounts.joins import JoinMap, encode_joins
from pushsum.accounts.records import EntryAdded, ForkPointsInherited, SlotsAdded
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID
from pushsum.accounts.version import Version
from pushsum.engine.remainder_handover import RemainderHandover
from pushsum.engine.share_sender import ShareSender
from pushsum.engine.stripe import StripeInstance
from pushsum.errors import ProtocolError
from pushsum.replication.replica import LEAVER_COPY_COUNT
from pushsum.roster.context import Context
from pushsum.roster.join_gossip import JoinGossip
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.handover import Confirmation, SuccessorRequest
from pushsum.wire.messages.shares import CallBody


class Succession:
    """The state of one call to `leave`."""

    def __init__(
        self,
        context: Context,
        neighbors: Neighbors,
        joins: JoinGossip,
        stripes: list[StripeInstance],
        sender: ShareSender,
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._joins = joins
        self._stripes = stripes
        self._remainders = RemainderHandover(context, neighbors, sender)
        # The request for the digests of the successor's joins, and then the `SuccessorRequest`.
        self._digest_call: Call[CallBody] | None = None
        self._call: Call[CallBody] | None = None
        # By stripe, what the holders must have. It does not follow later blocks, which could outrun a slow neighbor.
        self._required_versions: list[Version] = []
        # By stripe index, what the successor has reported. It may stop as soon as it has confirmed.
        self._successor_versions: dict[int, Version] = {}
        # `ReplicaState.fork_points` at the start of `_call`.
        self._sent_points: dict[int, tuple[ForkPoint, ...]] = {}
        self._retry_at = -math.inf

    def cancel(self) -> None:
        self._remainders.cancel()
        for call in filter(None, (self._digest_call, self._call)):
            call.cancel()

    def advance(self, *, is_ready: bool) -> None:
        """`is_ready` is whether the peer's updates are published, and it owns no account."""
        clock = self._context.clock
        self._remainders.advance(is_ready=is_ready)
        if any(each and each.is_finished and each.reply is None for each in (self._digest_call, self._call)):
            self._digest_call, self._call, self._retry_at = None, None, clock.now + clock.failure_retry_s
        # The leaver has resumed the accounts of an earlier run since its request.
        if self._call is not None and self._call.is_finished and self._sent_points != self._context.state.fork_points:
            self._call = None
        if self._call is not None or not (is_ready and clock.is_due(self._retry_at)):
            self._required_versions = []
            return
        self._update_required_versions()
        if self._remainders.is_waiting or not (candidates := self._list_candidates()):
            return
        if self._digest_call is None:
            self._choose_successor(candidates)
        elif self._digest_call.is_finished:
            self._handle_digests(self._digest_call, candidates)

    def find_blocker(self) -> str | None:
        if self._remainders.is_waiting and self._neighbors.list_available():
            return "too few running peers have saved its rounding remainders"
        if self._call is None or self._call.reply is None:
            if self._required_versions and self._neighbors.list_available() and not self._list_candidates():
                return "too few running peers have saved all blocks that it has"
            return "no running peer has agreed to be its successor"
        for index, stripe in enumerate(self._stripes):
            version, handed = stripe.replica.version, self._successor_versions.get(index, Version())
            if not (handed.has_reached(version) or self._neighbors.has_copy(index, version)):
                return f"no running peer has saved the last block that it has of stripe {index}"
        return None

    def _update_required_versions(self) -> None:
        """Require the present versions at first, and again when an account or a chain appears or is replaced."""
        versions = [each.replica.version for each in self._stripes]
        if _list_ids(versions) != _list_ids(self._required_versions):
            self._required_versions = versions

    def _list_candidates(self) -> list[Neighbor]:
        """Return the neighbors that can be the successor, or none until enough disks have the required versions."""
        available = self._neighbors.list_available()
        holders = [
            each
            for each in self._neighbors.list_reporting()
            if all(each.has_copy(index, version) for index, version in enumerate(self._required_versions))
        ]
        has_enough_holders = len(holders) >= min(LEAVER_COPY_COUNT, len(available))
        return [each for each in available if each in holders] if has_enough_holders else []

    def _choose_successor(self, candidates: list[Neighbor]) -> None:
        context = self._context
        successor = context.rng.choice(candidates)
        if successor.report is not None and successor.report.joins_digest == self._joins.digest:
            self._request_succession(successor, JoinMap())
        else:
            self._digest_call = context.calls.start_call(successor.contact, self._joins.build_digests_request())

    def _handle_digests(self, call: Call[CallBody], candidates: list[Neighbor]) -> None:
        self._digest_call = None
        if (successor := next((each for each in candidates if each.contact == call.contact), None)) is None:
            self._choose_successor(candidates)
            return
        try:
            self._request_succession(successor, self._joins.select_differing_joins(b"".join(call.payloads)))
        except ProtocolError as error:
            self._context.refuse_peer(call.contact, error)

    def _request_succession(self, successor: Neighbor, joins: JoinMap) -> None:
        context, state = self._context, self._context.state
        entries = [(index, entry) for index, log in enumerate(state.logs) for entry in log.entries]
        for index, log in enumerate(state.logs):
            if log.entries:
                context.save_record(SlotsAdded(index, log.list_entry_ids(), {UNKNOWN_ACCOUNT_ID: 1}))
        context.counters["exposed_uploads"] += len({index for index, entry in entries if entry.has_update})
        departure = JoinMap.from_mapping({state.join_id: state.joins[state.join_id].mark_left(has_left=True)})
        headers = tuple((index, replace(entry, data=b"")) for index, entry in entries)
        points = _list_public_points(state)
        point_headers = tuple((index, replace(each, mass_data=b"", model_mass_data=b"")) for index, each in points)
        request = SuccessorRequest(headers, encode_joins(joins.replace_rows(departure)), point_headers)
        payloads = [entry.data for _, entry in entries]
        payloads += [data for _, each in points for data in (each.mass_data, each.model_mass_data)]
        self._successor_versions, self._sent_points = dict(successor.versions), dict(state.fork_points)
        self._call = context.calls.start_call(successor.contact, request, payloads)


def accept_succession(context: Context, joins: JoinGossip, request: Request[CallBody], body: SuccessorRequest) -> None:
    """Save what `body` hands over and confirm it, or raise ProtocolError."""
    entry_data, point_data = request.payloads[: len(body.entries)], request.payloads[len(body.entries) :]
    if len(entry_data) != len(body.entries) or not all(entry_data):
        raise ProtocolError(f"a SuccessorRequest must have {len(body.entries)} payloads that are not empty")
    if len(point_data) != 2 * len(body.fork_points):
        raise ProtocolError(f"{len(body.fork_points)} fork_points must have 2 payloads each, got {len(point_data)}")
    for (stripe_index, entry), data in zip(body.entries, entry_data, strict=True):
        context.save_record(EntryAdded(stripe_index, replace(entry, data=data, update_indexes=None)))
    points: defaultdict[int, list[ForkPoint]] = defaultdict(list)
    for (stripe_index, point), data, model_data in zip(
        body.fork_points, point_data[::2], point_data[1::2], strict=True
    ):
        points[stripe_index].append(replace(point, mass_data=data, model_mass_data=model_data))
    for stripe_index, each in points.items():
        context.save_record(ForkPointsInherited(stripe_index, tuple(each)))
    joins.save_leaver_joins(request.sender, body.joins)
    request.send_reply(Confirmation())


def _list_public_points(state: ReplicaState) -> list[tuple[int, ForkPoint]]:
    """Return, with their stripe indexes, the points of this disk's accounts, or else those that it has inherited."""
    points = state.inherited_points | state.fork_points
    return [
        # A rival has no joined models once the swarm has trained.
        (index, replace(each, model_mass_data=b"") if state.progress[index].branches else each)
        for index in sorted(points)
        for each in points[index]
        if not each.is_private
    ]


def _list_ids(versions: list[Version]) -> list[set[int]]:
    return [{*each.heights, *each.heads} for each in versions]
