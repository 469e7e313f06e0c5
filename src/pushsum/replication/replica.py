"""Keeps one stripe's accounts and progress up to date. `replica_server.py` has the other end.

    neighbor -- report: its version --> peer -- CatchUpRequest --> neighbor -- recent blocks, or whole states --> peer

A new block, a night's backlog and the other side of a partition all arrive this way, from any neighbor that is ahead.
"""

import logging
import math
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import islice
from weakref import ref

from pushsum.accounts.account import AccountForkError, AccountHeader, AccountSet, Block, Head
from pushsum.accounts.branches import BranchHead, BranchHeader, ChainTotal, Progress, StepBlock
from pushsum.accounts.first_blocks import add_sketches
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.records import (
    AccountInstalled,
    AccountRenamed,
    BlockApplied,
    BlockReplicated,
    BranchInstalled,
    RivalInstalled,
    StepBlockApplied,
    StepBlockReplicated,
)
from pushsum.accounts.sums import Lane, compute_model_digest, encode_values
from pushsum.accounts.value_grid import ValueGrid, choose_grids
from pushsum.accounts.version import Version
from pushsum.base.arrays import Float64Array
from pushsum.errors import ProtocolError
from pushsum.replication.first_download import FirstDownload
from pushsum.replication.link import Link
from pushsum.replication.recency import Recency
from pushsum.replication.recent_blocks import drop_joined_models
from pushsum.replication.replica_server import ReplicaServer
from pushsum.replication.rescuer import Rescuer
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.rpc.calls import Call, CallState, Request
from pushsum.wire.messages.calls import PayloadReference
from pushsum.wire.messages.catch_up import CatchUpReply, CatchUpRequest, Origin
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.reports import Heartbeat
from pushsum.wire.messages.shares import CallBody

# The first and the longest pause before asking a busy neighbor again.
_MIN_RETRY_ROUNDS, _MAX_RETRY_ROUNDS = 0.03, 0.25
# A fast peer waits this long for a fast source that is busy, before it asks a slow one.
_MAX_BUSY_WAIT_ROUNDS = 1
_MAX_RELAY_DELAY_ROUNDS = 1.5
_EMPTY_VERSION = Version()
# The copies that a leaver waits for. It may be the second disk of a final update, whose first disk is one of these.
LEAVER_COPY_COUNT = 2
_logger = logging.getLogger(__name__)


class Replica:
    def __init__(self, context: Context, neighbors: Neighbors, link: Link, stripe_index: int) -> None:
        self._context = context
        self._neighbors = neighbors
        self._stripe = context.state.stripes[stripe_index]
        self._server = ReplicaServer(context, link, stripe_index)
        self._rescuer = Rescuer(context, stripe_index)
        self._downlink, self._slow_sources = link.downlink, link.slow_sources
        self._origin_switch = link.origin_switch
        self._first_download = FirstDownload(context, neighbors, stripe_index)
        self._call: Call[CallBody] | None = None
        # The neighbors that are ahead, and the replica and the neighbors' revision for which that was computed.
        self._sources: list[Neighbor] = []
        self._compared: tuple[ref[AccountSet], ref[Progress], int] | None = None
        # By peer id, those that have refused since the last download: when to ask again, and the pause until then.
        self._busy: dict[int, tuple[float, float]] = {}
        # While this replica is behind, the time from which it downloads large replies through a relay.
        self._relay_deadline: float | None = None
        self._cached_models: list[PayloadReference] = []
        # What the callee had reported.
        self._requested = Version()
        # When the open download is next compared with other sources, and when the first of `_busy` refused.
        self._review_at = self._requested_at = self._refused_at = -math.inf
        # Whether the next request asks for whole accounts, because this peer's blocks are another branch.
        self._has_fork = False
        # The last result of `version`.
        self._version = Version()
        self.recency = Recency(context.clock, neighbors, stripe_index, self._find_unreached)
        # `Witnesses` sets the next four. The heights at this run's start, of accounts that may have grown unseen.
        self.unconfirmed_heights = self.accounts.heights
        # Whether those become usable within about a round.
        self.is_release_pending = False
        # Whether those are used only because the wait for a confirmation has expired.
        self.is_overdue = False
        # A swarm round after which this replica has caught up with its neighbors.
        self.witnessed_round = 0

    @property
    def accounts(self) -> AccountSet:
        return self._context.state.accounts[self._stripe.index]

    @property
    def progress(self) -> Progress:
        return self._context.state.progress[self._stripe.index]

    @property
    def version(self) -> Version:
        state, index, version = self._context.state, self._stripe.index, self._version
        heights, heads, rivals = state.accounts[index].heights, state.progress[index].heads, state.rivals.get(index, ())
        if heights is not version.heights or heads is not version.heads or rivals or version.rival_ids:
            version = self._version = Version(heights, heads, tuple(sorted(rivals)))
        return version

    @property
    def unreplicated(self) -> Version:
        """The blocks of this peer that have its own entries, and are on no other disk yet."""
        state, index = self._context.state, self._stripe.index
        return Version(state.logs[index].unreplicated, state.step_logs[index].unreplicated)

    @property
    def is_catching_up(self) -> bool:
        return self._call is not None or bool(self._sources)

    @property
    def synced_at(self) -> float | None:
        return self.recency.synced_at

    def record_replicas(self, neighbor: Neighbor) -> None:
        """Note which of this peer's blocks `neighbor` has reported. It may stop right after saying so."""
        state, index = self._context.state, self._stripe.index
        if not (state.logs[index].unreplicated or state.step_logs[index].unreplicated):
            return
        unreplicated = self.unreplicated
        for key, height in unreplicated.heights.items():
            if neighbor.has_copy(index, Version({key: height})):
                self._context.write(BlockReplicated(index, key), False)
        if unreplicated.heads and any(
            neighbor.has_copy(index, Version(heads=each)) for each in (unreplicated.heads, self.progress.heads)
        ):
            self._context.write(StepBlockReplicated(index), False)

    def check_heartbeat(self, heartbeat: Heartbeat) -> None:
        """If `heartbeat` names another block at this replica's height, rename the account so both sides spread."""
        if (account := self.accounts.by_id.get(heartbeat.account_id)) is None or not heartbeat.checksum:
            return
        if (head := account.head).height == heartbeat.height and head.checksum != heartbeat.checksum:
            self._rename_account(head, head.account_id)
            self._report_fork(f"account {head.account_id:x} has two blocks of height {head.height}")

    def decide_tentative_sums(
        self, account_id: int, decided_ids: Iterable[int] = ()
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """A resumed entry stays in doubt only while some account is not absorbed, which its original may have used."""
        has_one_account = len(self.accounts.by_id) == 1 and not self.is_catching_up
        witnessed_round = math.inf if has_one_account else self.witnessed_round
        return self.accounts.decide_tentative_sums(account_id, witnessed_round, decided_ids)

    def save_own_block(self, block: Block, data: bytes) -> None:
        previous = self.accounts.by_id.get(block.head.account_id)
        owner_ids = {self.accounts.by_id[key].head.owner_id for key in block.absorbed}
        owner_ids |= {previous.head.owner_id} if previous else set()
        state = self._context.state
        assert owner_ids <= {state.peer_id, state.move and state.move.former_id}, "only its owner may change an account"
        self._save_block(self.accounts.compress_block(block), data, is_own=True)
        self._context.counters["blocks_settled"] += 1

    def save_own_step_block(self, block: StepBlock, data: bytes) -> None:
        assert block.parents == self.progress.heads, "an owner's step block merges all branches"
        if not self.progress.manifest:
            block = add_sketches(self._context.state, self._stripe.index, block)
        self._save_step_block(block.compress_manifest(self.progress.manifest), data, is_own=True)
        self._context.counters["step_blocks_settled"] += 1

    def find_own_head(self) -> BranchHead | None:
        """Return the head of the chain that this run may extend."""
        heads = (branch.header.head for branch in self.progress.branches.values())
        own_heads = (each for each in heads if each.writer_id == self._context.incarnation)
        return next((each for each in own_heads if each.chain_id not in self._origin_switch.dropped_chain_ids), None)

    def open_branch(self) -> None:
        """Fix the model from which the swarm trains. It has no step weight, so any trained branch outweighs it."""
        context = self._context
        self._save_origin(Origin(context.rng.getrandbits(63), context.incarnation, self._compute_origin_digest()))

    def choose_grids(self, mass: Float64Array, divisor: float) -> tuple[ValueGrid, ...]:
        """Return the grids for this peer's next step block, which adds `mass / divisor`."""
        branch, context = self.progress.merged, self._context
        assert branch is not None, "a step block follows `open_branch`"
        tolerance = context.settings.agreement_tolerance
        return choose_grids(context.state.schema, self._stripe, branch.values, mass, divisor, tolerance)

    def handle_request(self, request: Request[CallBody], body: CatchUpRequest, *, is_on_reserve: bool) -> None:
        """A peer that `is_on_reserve` has only the bytes for its handover, and sends only what that needs."""
        if is_on_reserve and self._has_enough_copies():
            body = replace(body, needs_small_reply=True)
        self._server.handle_request(request, body)

    def advance(self) -> None:
        self._server.advance()
        if (call := self._call) is not None and call.is_finished:
            self._end_call()
            self._handle_reply(call)
            self.recency.check_goals()
        self.recency.advance()
        self._rescuer.advance()
        if self._call is not None and self._context.clock.is_due(self._review_at):
            self._review_source(self._call)
        if self._call is None:
            inputs = ref(self.accounts), ref(self.progress), self._neighbors.revisions[self._stripe.index]
            if self._compared != inputs:
                self._compared, self._sources = inputs, self._list_sources()
            if (source := self._choose_source()) is None:
                self._downlink.release(self._stripe.index)
            elif self._downlink.try_start(self._stripe.index, source.contact.peer_id):
                self._request_blocks(source)

    def _has_enough_copies(self) -> bool:
        """Return whether as many neighbors have this replica as a `leave` requires. Stopping ones may not serve it."""
        index, version = self._stripe.index, self.version
        sources = (each for each in self._neighbors.list_reporting() if each.capability is not Capability.UNAVAILABLE)
        copy_count = sum(each.has_copy(index, version) for each in sources)
        return copy_count >= max(1, min(LEAVER_COPY_COUNT, len(self._neighbors.list_available())))

    def _choose_source(self) -> Neighbor | None:
        if not self._sources:
            self._relay_deadline = None
            return None
        clock, get_connection = self._context.clock, self._context.connections.get_by_peer_id
        self._sources = [each for each in self._sources if get_connection(each.contact.peer_id) is each.connection]
        sources = self._first_download.select_sources(self._sources)
        fast = [each for each in sources if not self._slow_sources.is_slow(each)]
        if fast and self._busy and not self._downlink.is_slow():
            sources = sources if clock.is_due(self._refused_at + _MAX_BUSY_WAIT_ROUNDS * clock.period_s) else fast
        ready = [each for each in sources if clock.is_due(self._busy.get(each.contact.peer_id, (-math.inf,))[0])]
        return max(ready, key=self._rank_source, default=None)

    def _list_sources(self) -> list[Neighbor]:
        index, own = self._stripe.index, self.version
        versions = ((each, each.versions.get(index, own)) for each in self._neighbors.list_reporting())
        return [each for each, version in versions if self._find_unreached(version)]

    def _review_source(self, call: Call[CallBody]) -> None:
        """End a slow download if a fast neighbor is ahead too. The next one resumes where it was."""
        clock, slow_sources, peer_id = self._context.clock, self._slow_sources, call.contact.peer_id
        self._review_at = clock.now + slow_sources.review_interval_s
        clock.schedule(self._review_at)
        sources = self._list_sources()
        # One that has refused would refuse again, and the download would only move between slow sources.
        excluded_ids = {peer_id, *self._busy}
        others = [
            each for each in self._first_download.select_sources(sources) if each.contact.peer_id not in excluded_ids
        ]
        if not any(slow_sources.can_replace(call, each) for each in others):
            return
        has_reported_slow = any(
            each.contact.peer_id == peer_id and each.capability is Capability.SLOW for each in sources
        )
        if slow_sources.should_replace(call, has_reported_slow=has_reported_slow):
            call.cancel()
            self._end_call()
            self._context.counters["sources_replaced"] += 1

    def _end_call(self) -> None:
        self._call = self._compared = None
        self._downlink.release(self._stripe.index)
        self._origin_switch.release_download(self._stripe.index)

    def _find_unreached(self, version: Version) -> Version:
        if not version.rival_ids and self.version.has_reached(version):
            return _EMPTY_VERSION
        rivals = self._context.state.rivals.get(self._stripe.index, {})
        return Version(
            self.accounts.find_unreached(version.heights),
            self._origin_switch.remove_ignored(self.progress.find_unreached(version.heads)),
            tuple(key for key in version.rival_ids if key not in rivals),
        )

    def _rank_source(self, neighbor: Neighbor) -> tuple[bool, bool, int, float]:
        is_fast = not self._slow_sources.is_slow(neighbor)
        download_count = self._downlink.count_downloads(neighbor.contact.peer_id)
        return is_fast, not neighbor.connection.is_relayed, -download_count, self._context.rng.random()

    def _request_blocks(self, source: Neighbor) -> None:
        self._requested_at = self._context.clock.now
        self._review_at = self._context.clock.now + self._slow_sources.review_interval_s
        self._context.clock.schedule(self._review_at)
        self._requested = source.versions[self._stripe.index]
        missing = self._find_unreached(self._requested)
        if not self._requested.heads:
            self._cache_shared_models()
        digest = self._compute_origin_digest() if missing.heads and not self.progress.branches else 0
        is_slow, needs_small_reply = self._downlink.is_slow(), self._expects_direct_source(source)
        request = CatchUpRequest(
            self._stripe.index, self.version, missing, self._has_fork, digest, is_slow, needs_small_reply
        )
        if (claim := self._origin_switch.build_request_claim(self._stripe.index, source.versions)) is not None:
            accepts_model = self._origin_switch.try_reserve_download(self._stripe.index)
            request = replace(request, claim=claim, accepts_model=accepts_model)
        self._call, self._has_fork = self._context.calls.start_call(source.contact, request), False

    def _expects_direct_source(self, source: Neighbor) -> bool:
        """Return whether to spare the relay of `source`, since a direct neighbor will probably have its blocks soon."""
        clock = self._context.clock
        if not source.connection.is_relayed or source.capability is Capability.UNAVAILABLE:
            return False
        self._relay_deadline = self._relay_deadline or clock.now + _MAX_RELAY_DELAY_ROUNDS * clock.period_s
        return clock.now < self._relay_deadline and any(
            each.capability > Capability.SLOW and not each.connection.is_relayed for each in self._neighbors.linked
        )

    def _cache_shared_models(self) -> None:
        """Spare the download of the values that this peer has, if they come with a whole account or its first block."""
        payloads = [each.data for each in self._context.state.logs[self._stripe.index].entries if each.model_digest]
        models = (account.final.shared_model for account in self.accounts.by_id.values())
        payloads += [encode_values(each.values) for each in models if each]
        self._cached_models = [
            self._context.calls.cache_payload(self._server.packer.pack_model(each)) for each in payloads
        ]

    def _release_joined_models(self) -> None:
        """Free their memory, since they no longer count once the stripe has a branch."""
        drop_joined_models(self._server.recent_blocks)
        self._server.packer.clear()
        while self._cached_models:
            self._context.calls.evict_payload(self._cached_models.pop())

    def _handle_reply(self, call: Call[CallBody]) -> None:
        if call.state is CallState.REFUSED:
            clock, (_, pause_rounds) = self._context.clock, self._busy.get(call.contact.peer_id, (0.0, 0.0))
            pause_rounds = min(max(_MIN_RETRY_ROUNDS, 1.5 * pause_rounds), _MAX_RETRY_ROUNDS)
            pause_s = pause_rounds * clock.period_s * self._context.rng.uniform(0.5, 1.5)
            self._refused_at = self._refused_at if self._busy else clock.now
            self._busy[call.contact.peer_id] = clock.now + pause_s, pause_rounds
            return
        self._busy.clear()
        previous = self.version
        try:
            if isinstance(call.reply, CatchUpReply):
                self._first_download.finish()
                self._slow_sources.record_download(self._context.clock.now - self._requested_at)
                self._install_reply(call.reply, call.payloads)
                if self.accounts.heights != previous.heights and self.accounts.has_duplicate_entry():
                    self._report_fork("an entry of that directory is final in two accounts, and counts twice")
        except AccountForkError as error:
            self._report_fork(str(error))
            self._has_fork = True
        except ProtocolError as error:
            self._context.refuse_peer(call.contact, error)
        # Ignored heads stay on record, so that the requests of all stripes have a claim.
        if self.version == previous and self._find_unreached(self._requested):
            self._neighbors.discard_version(call.contact.peer_id, self._stripe.index, self._requested)

    def _report_fork(self, evidence: str) -> None:
        if not self._context.counters["account_forks"]:
            _logger.error("A copied data directory has forked stripe %d: %s", self._stripe.index, evidence)
        self._context.counters["account_forks"] += 1

    def _install_reply(self, reply: CatchUpReply, payloads: list[bytes]) -> None:
        if reply.claim is not None:
            self._origin_switch.install_model(self._stripe.index, reply.claim, reply.model_branches, payloads)
            return
        self._origin_switch.ignore_heads(reply.outranked_heads)
        if any(self._origin_switch.is_conflict(self._stripe.index, each) for each in reply.branches):
            return
        expected_count = len(reply.step_blocks) + len(reply.branches) + len(reply.blocks)
        expected_count += sum(each.payload_count for each in reply.accounts)
        if len(payloads) != expected_count:
            raise ProtocolError(f"a CatchUpReply must have {expected_count} payloads, got {len(payloads)}")
        if reply.origin is not None:
            # The accounts in the reply lack the joined models, so nothing of it may be installed without a branch.
            if self.progress.branches or reply.origin.digest != self._compute_origin_digest():
                return
            self._save_origin(reply.origin)
        remaining: Iterator[bytes] = iter(payloads)
        unpack_model = self._server.packer.unpack_model
        for step_block in reply.step_blocks:
            data = next(remaining)
            if self.progress.can_apply(step_block):
                self._save_step_block(step_block, data)
                self._context.counters["step_blocks_received"] += 1
        for branch in reply.branches:
            data = next(remaining)
            if self.progress.find_unreached({branch.head.chain_id: branch.head.height}):
                self._context.save_record(BranchInstalled(self._stripe.index, branch, data))
                self._release_joined_models()
                self._context.counters["branches_received"] += 1
        for block in reply.blocks:
            data = next(remaining)
            self.accounts.check_absorbed_accounts(block)
            if self.accounts.can_apply(block):
                self._save_block(block, unpack_model(data) if block.lane is Lane.SHARED_MODEL else data)
                self._context.counters["blocks_received"] += 1
        for header in reply.accounts:
            masses = unpack_model(next(remaining)), *islice(remaining, header.payload_count - 1)
            if reply.has_rivals:
                self._context.save_record(RivalInstalled(self._stripe.index, header, masses))
            else:
                self._install_account(header, masses)

    def _install_account(self, header: AccountHeader, masses: tuple[bytes, ...]) -> None:
        head, index, previous = header.head, self._stripe.index, self.accounts.final_header.manifest
        if not self.accounts.find_unreached({head.account_id: head.height}):
            return
        evidence = f"height {head.height} of account {head.account_id:x} lacks final entries"
        if (account := self.accounts.find_containing_account(header)) is not None:
            self._rename_account(account.head, head.account_id)
            self._report_fork(f"{evidence}, so this peer's side is kept")
            return
        self._context.save_record(AccountInstalled(index, header, masses))
        if (manifest := self.accounts.final_header.manifest) | previous != manifest:
            self._report_fork(evidence)
        self._context.counters["accounts_received"] += 1

    def _rename_account(self, head: Head, other_id: int) -> None:
        """Give the account an id that wins a tie with `other_id`. All peers with the same block choose the same one."""
        new_id = 1 + head.block_id % max(1, min(head.account_id, other_id) - 1)
        self._context.save_record(AccountRenamed(self._stripe.index, head.account_id, new_id))

    def _compute_origin_digest(self) -> int:
        return compute_model_digest(self._context.state.compute_origin(self._stripe.index).data)

    def _save_origin(self, origin: Origin) -> None:
        head = BranchHead(origin.chain_id, 1, origin.writer_id)
        header = BranchHeader(head, {head.chain_id: ChainTotal(1)}, Manifest())
        self._context.save_record(BranchInstalled(self._stripe.index, header, b""))
        self._server.origin = origin

    def _save_block(self, block: Block, data: bytes, *, is_own: bool = False) -> None:
        self._context.save_record(BlockApplied(self._stripe.index, block, data, is_own))
        self._server.recent_blocks.add_block((block.head.account_id, block.head.height), block, data)

    def _save_step_block(self, block: StepBlock, data: bytes, *, is_own: bool = False) -> None:
        self._context.save_record(StepBlockApplied(self._stripe.index, block, data, is_own))
        self._server.recent_step_blocks.add_block((block.head.chain_id, block.head.height), block, data)
        self._release_joined_models()
