"""The role of owner for one stripe: opening an account, settling sums into it, and passing it on.

The role follows from the replica and from the preferred owner that is alive:

| Preferred account | This peer |
|---|---|
| None | Opens an account after a random delay, or at once as a deputy, or resumes one that it owns |
| Its own | Absorbs its other accounts, settles sums, sends heartbeats, and in time transfers it to a neighbor |
| Another peer's | Transfers each account that it owns to that peer |

Nobody takes over the account of a silent owner. A transfer is a block, so it is saved before anyone learns of it.
"""

import math
from dataclasses import dataclass, replace
from weakref import ref

from pushsum.accounts.account import AccountSet, Block, Head
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import RESUMED_ACCOUNT_ID, UNKNOWN_ACCOUNT_ID, Heights, Lane, Sum, encode_mass, encode_values
from pushsum.accounts.version import Version
from pushsum.aggregation.author import is_outdated_join
from pushsum.aggregation.collector import Collector
from pushsum.aggregation.drafts import OpenCollection
from pushsum.aggregation.tasks import Tasks
from pushsum.base import tuning
from pushsum.base.contacts import Contact
from pushsum.engine.own_blocks import OwnBlocks
from pushsum.engine.remainders import RemainderKeeper
from pushsum.progress.step_writer import StepWriter
from pushsum.progress.trainer_table import TrainerTable
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.deputies import Deputy, choose_deputy_tags
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.roster.owners import OwnerRoute, OwnerTracker
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.collections import Capability, Collection
from pushsum.wire.messages.handover import Confirmation, OwnershipRequest
from pushsum.wire.messages.offers import EntryOffer, TrainerList
from pushsum.wire.messages.reports import MAX_LOAN_COUNT, Heartbeat
from pushsum.wire.messages.shares import CallBody

# After this many heartbeats without a block, those of all stripes move to the start of a round, and share renewals.
_IDLE_HEARTBEAT_COUNT = 8
# A failover knows only the last heartbeat's trainers. If new ones add this fraction, the next follows it this soon.
_NEW_WEIGHT_FRACTION, _NEW_WEIGHT_ROUNDS = 1 / 8, 0.1
# An owner has deputies for this long after a step offer or block. An epoch in pairs outlasts any failover.
_WATCH_ROUNDS = 4
# The rounds with offers after which an owner passes the role on.
_TERM_ROUND_COUNT = 16
# No owner passes the role on sooner, unless it is stopping. Reports of the load are stale until then.
_MIN_TERM_ROUNDS = 2
_TRANSFER_ROUNDS, _CONSENT_ROUNDS = 3, 0.5
# An owner whose collection of fast authors takes this long may have a slow link, and avoids the role for a while.
_STALL_ROUNDS, _AVOIDANCE_ROUNDS = 4, 360
# A successor has run for this long, or for half as long as the owner. That excludes a peer in a crash loop.
_MIN_UPTIME_ROUNDS = 12
# The number of peers that open an account doubles in each step, until a heartbeat stops them. A step is the shorter of
# these rounds and this fraction of the timeout, which grows with the round trips.
_FAILOVER_STEP_ROUNDS, _FAILOVER_STEP_TIMEOUTS = 0.4, 0.25
# If more peers start together with different models, several open accounts, and all would download each unrounded one.
_MAX_FOUNDER_COUNT = 4
# An account id is the swarm round of its opening above this many random bits, so that the oldest is preferred.
_RANDOM_ID_BIT_COUNT = 40


@dataclass(frozen=True, slots=True)
class Situation:
    """What all stripes of one peer have in common."""

    capability: Capability
    is_alone: bool
    member_count: int
    owned_stripe_indexes: tuple[int, ...]
    # The peer's rank for a failover, as a fraction of `member_count`.
    rank_fraction: float
    # Whether any stripe has `Ownership.has_stalled`.
    has_stalled: bool = False
    # Whether each stripe without a branch must wait for that of the trained swarm. A first branch would mix this peer's
    # model into it. A joined model would count only with its weight, and dilute that swarm's plain updates.
    awaits_model: bool = False
    # `Profile.model_digest`.
    model_digest: int = 0


@dataclass(frozen=True, slots=True)
class Term:
    """What exists while this peer owns the preferred account."""

    account_id: int
    started_at: float
    collector: Collector
    step_writer: StepWriter

    @property
    def collectors(self) -> tuple[Collector, ...]:
        return self.collector, self.step_writer


class Ownership:
    def __init__(
        self,
        context: Context,
        neighbors: Neighbors,
        tracker: OwnerTracker,
        replica: Replica,
        tasks: Tasks,
        trainers: TrainerTable,
        stripe_index: int,
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._tracker = tracker
        self._replica = replica
        self._tasks = tasks
        self._trainers = trainers
        self._stripe = context.state.stripes[stripe_index]
        self.remainders = RemainderKeeper(context, neighbors, tracker, stripe_index)
        self.own_blocks = OwnBlocks(context, neighbors, stripe_index)
        self.term: Term | None = None
        self._deputy = Deputy(context, neighbors)
        self._ownerless_since: float | None = None
        # The last `Situation.awaits_model`, unless this stripe had a branch.
        self._awaits_model = False
        # The replica's number of step blocks, and the time of the last new one or of the last step offer.
        self._step_block_count, self._trained_at = replica.progress.step_block_count, -math.inf
        # When this peer last opened or resumed an account, with no table of trainers from its previous owner.
        self._failover_at = -math.inf
        # `StepWriter.late_collected_at` for the next term.
        self._late_collected_at = -math.inf
        self._transfer: Call[CallBody] | None = None
        self._transfer_at = self._stalled_at = -math.inf
        # Since when there has been a successor. Only steps that were offered before that postpone the transfer.
        self._transfer_due_at = math.inf
        # When the next heartbeat is due, and how many in a row have had no new block.
        self._heartbeat_at, self._repeat_count = -math.inf, 0
        # The last neighbor that has not answered a transfer in time, and until when it is no successor.
        self._silent: tuple[int, float] = 0, -math.inf
        # The replica whose tentative sums were last decided, and what else that decision depends on.
        self._decided_accounts: ref[AccountSet] | None = None
        self._decided_inputs: tuple[int, bool] | None = None
        # The accounts and heights of the last transfer, and the time until which a stop waits for it to spread.
        self._transferred: tuple[Heights, float] = {}, -math.inf

    @property
    def owned_ids(self) -> list[int]:
        """Without the accounts of an earlier run that may have grown since, which this peer would fork."""
        owned_ids = self._replica.accounts.list_owned_ids(self._context.state.peer_id)
        return [each for each in owned_ids if each not in self._replica.unconfirmed_heights]

    @property
    def has_stalled(self) -> bool:
        clock = self._context.clock
        return clock.now < self._stalled_at + _AVOIDANCE_ROUNDS * clock.period_s

    @property
    def is_transfer_spreading(self) -> bool:
        """Whether no neighbor has the last transfer yet. If this peer stopped now, nobody would own the account."""
        (heights, until), index = self._transferred, self._stripe.index
        if not heights or self._context.clock.is_due(until):
            return False
        known_ids = self._replica.accounts.heights.keys() & heights
        return not all(self._neighbors.has_copy(index, Version({key: heights[key]})) for key in known_ids)

    def handle_offer(self, term: Term, offer: EntryOffer) -> None:
        if offer.kind.lane is not Lane.STEP:
            if offer.kind.lane is Lane.UPDATE or not self._awaits_model:
                term.collector.handle_offer(offer)
            return
        self._trained_at = self._context.clock.now
        # The first step block fixes the model from which the swarm trains. Until this peer has the author's model, the
        # offer only shows that the author is training.
        heights, replica = offer.base_heights, self._replica
        has_base = replica.progress.branches or (heights is not None and not replica.accounts.find_unreached(heights))
        term.step_writer.handle_offer(offer if has_base else replace(offer, manifest=Manifest()))

    def expect_transfer(self, body: OwnershipRequest) -> None:
        if body.late_age_s is not None:
            self._late_collected_at = self._context.clock.now - body.late_age_s

    def handle_trainer_list(self, request: Request[CallBody], body: TrainerList) -> None:
        self._trainers.merge_pending(body.data, self._context.connections.timeouts.request_s)
        request.send_reply(Confirmation())

    def advance(self, situation: Situation) -> list[Contact]:
        """Take every step that is possible. Return the holders that probably have the mass of a new block."""
        self._awaits_model = situation.awaits_model and not self._replica.progress.branches
        if self.term is not None and situation.capability > Capability.SLOW:
            self._cancel_late_transfer()
        self._finish_transfer(is_slow=situation.capability is Capability.SLOW)
        self._record_step_blocks()
        if self._tracker.route is None:
            self._advance_failover(situation)
        else:
            self._ownerless_since = None
            self._watch_owner(self._tracker.route, situation)
        self._update_term(situation)
        if (term := self.term) is None:
            self.remainders.advance()
            route = self._tracker.route
            if route and self.owned_ids and not self._replica.is_catching_up:
                successors = self._list_restart_successors(route, situation)
                contact = self._context.rng.choice(successors).contact if successors else route.heartbeat.owner
                self._start_transfer(contact)
            return []
        holders: list[Contact] = []
        for finished, total in term.collector.take_finished():
            self._settle_sum(finished.collection, total)
            holders += finished.holders[1:]
            self._record_duration(finished)
        # The first block from a base must count all trainers, which announce themselves at a new owner's heartbeat.
        announced_at = self._failover_at + self._context.connections.timeouts.request_s
        has_trainers = situation.is_alone or self._context.clock.is_due(announced_at)
        for finished, total in term.step_writer.take_finished() if has_trainers else ():
            term.step_writer.settle_sum(finished.collection, total)
            holders += finished.holders[1:]
            self._record_duration(finished)
        term.step_writer.merge_branches()
        self._tidy_account(term.account_id)
        self.remainders.advance()
        self._send_heartbeat(term.account_id, situation)
        successor = (relief := self._choose_relief(situation, term)) or self._choose_successor(situation, term)
        # A slow owner's collections could take longer than their retries.
        is_urgent = successor is not None and situation.capability <= Capability.SLOW < successor.capability
        is_urgent |= situation.capability is Capability.UNAVAILABLE
        is_urgent |= relief is not None and all(each.is_mostly_pending for each in term.collectors)
        self._transfer_due_at = min(self._transfer_due_at, self._context.clock.now) if successor else math.inf
        if successor and not (relief or is_urgent) and term.step_writer.is_awaiting_updates(self._transfer_due_at):
            # A successor would start that wait again.
            successor = None
        if successor is not None and (is_urgent or not any(each.is_collecting for each in term.collectors)):
            self._start_transfer(successor.contact)
        # A block of an isolated peer would show its own updates to everyone.
        if situation.is_alone or self._neighbors.linked:
            is_draining = successor is not None or self._transfer is not None
            term.collector.start_due_collections(is_alone=situation.is_alone, is_draining=is_draining)
            # The first step block needs a join. In pairs, it can also have steps whose offers this peer has not seen.
            has_base = self._replica.progress.branches or not (self._replica.is_catching_up or situation.awaits_model)
            if has_base and self._context.state.get_weight_units(self._stripe.index):
                # A collection of joins or updates can take many rounds, in which training must go on.
                is_draining = self._transfer is not None or (is_draining and not term.collector.is_collecting)
                term.step_writer.start_due_collections(is_alone=situation.is_alone, is_draining=is_draining)
        return holders

    def take_accounts(self, account_ids: list[int]) -> None:
        """Become the owner of `account_ids`, which are new or those of the directory from which this one was moved."""
        for account_id in account_ids:
            self._write_block(account_id)

    def _record_duration(self, finished: OpenCollection) -> None:
        """An epoch in pairs is long whatever its owner's link."""
        clock = self._context.clock
        is_late = clock.now > finished.started_at + _STALL_ROUNDS * clock.period_s
        if is_late and not finished.is_slow and self._tasks.epochs is None:
            self._stalled_at = clock.now

    def _record_step_blocks(self) -> None:
        if (count := self._replica.progress.step_block_count) != self._step_block_count:
            self._step_block_count, self._trained_at = count, self._context.clock.now

    def _watch_owner(self, route: OwnerRoute, situation: Situation) -> None:
        is_silent = route.next_hop_id != self._context.state.peer_id and self._deputy.detect_silence(route)
        if is_silent and situation.capability > Capability.SLOW and not self._must_catch_up(situation):
            self._context.counters["silent_owners_replaced"] += 1
            self._deputy.record_takeover(route)
            self._tracker.record_silence(route.heartbeat)
            if self._tracker.route is None:
                self._take_role(situation)

    def _must_catch_up(self, situation: Situation) -> bool:
        """Return whether the role must wait for a download. Blocks that only slow peers have can take many rounds.

        A peer that has synced in this run goes on without those, as it would in a partition.
        """
        replica, index = self._replica, self._stripe.index
        if not replica.is_catching_up:
            return False
        if replica.synced_at in (None, -math.inf) or situation.capability <= Capability.SLOW:
            return True
        version, reporting = replica.version, self._neighbors.list_reporting()
        ahead = {each.capability for each in reporting if not version.has_reached(each.versions.get(index, version))}
        return ahead != {Capability.SLOW}

    def _update_term(self, situation: Situation) -> None:
        route, account_id = self._tracker.route, None
        if route is not None and route.heartbeat.account_id in self.owned_ids:
            # A restored disk may own the account only at an old height.
            is_behind = self._replica.accounts.heights[route.heartbeat.account_id] < route.heartbeat.height
            has_successor = self.term is None and bool(self._list_restart_successors(route, situation))
            account_id = None if is_behind or has_successor else route.heartbeat.account_id
            owner, context = route.heartbeat.owner, self._context
            if owner.peer_id == context.state.peer_id and owner.incarnation != context.incarnation:
                # This peer resumes the role of its last run without a failover, and has lost that run's table.
                weight = route.heartbeat.training_weight
                self._trainers.reserve_lost_weight(weight, route.sent_at, self._replica.progress)
        if self.term is not None and self.term.account_id != account_id:
            for collector in self.term.collectors:
                collector.cancel()
            self.term = None
        if self.term is None and account_id is not None and not self._must_catch_up(situation):
            context, index = self._context, self._stripe.index
            step_writer = StepWriter(context, self._tasks, self._replica, self._trainers, index, account_id)
            step_writer.late_collected_at = self._late_collected_at
            self.term = Term(
                account_id, context.clock.now, Collector(context, self._tasks, index, account_id), step_writer
            )

    def _list_restart_successors(self, route: OwnerRoute, situation: Situation) -> list[Neighbor]:
        """Return the neighbors that may take the role before this peer renews the heartbeat of its earlier run.

        In a crash loop, each run would renew it, which prevents a failover, and end before any collection does.
        """
        context, heartbeat = self._context, route.heartbeat
        if heartbeat.owner.peer_id != context.state.peer_id or heartbeat.owner.incarnation == context.incarnation:
            return []
        account_id = heartbeat.account_id
        if account_id not in self.owned_ids or self._replica.accounts.heights[account_id] < heartbeat.height:
            return []
        return [
            each
            for each in self._neighbors.list_reporting()
            if each.capability >= max(situation.capability, Capability.BUDGETED)
            and each.report
            and each.report.uptime_s >= _MIN_UPTIME_ROUNDS * context.clock.period_s
            and not (each.report.profile.has_stalled or each.connection.is_crowded)
        ]

    def _advance_failover(self, situation: Situation) -> None:
        context, clock = self._context, self._context.clock
        if not context.state.has_joined or not (situation.is_alone or self._neighbors.list_reporting()):
            self._ownerless_since = None
            return
        if self._ownerless_since is None:
            self._ownerless_since = clock.now
        owned_ids, step_count = self.owned_ids, 1.0
        if not owned_ids:
            step_count += math.log2(1 + situation.rank_fraction * situation.member_count)
            step_count += 3 * (situation.capability < Capability.BUDGETED)
        failure_s = context.connections.timeouts.failure_s
        step_s = min(_FAILOVER_STEP_ROUNDS * clock.period_s, _FAILOVER_STEP_TIMEOUTS * failure_s)
        step_s *= context.connections.requests.overload_factor
        is_due = situation.is_alone or clock.is_due(self._ownerless_since + step_count * step_s)
        # A peer that is cut off misses the heartbeats before its connections time out.
        heard_after = self._ownerless_since - failure_s
        if not is_due or self._must_catch_up(situation):
            return
        if not (
            situation.is_alone
            or any(each.connection.heard_at > heard_after for each in self._neighbors.list_reporting())
        ):
            return
        # Heartbeats reach a slow peer late, and a faster neighbor opens an account if they have really stopped.
        has_faster_neighbor = any(each.capability > Capability.SLOW for each in self._neighbors.linked)
        if situation.capability is Capability.SLOW and has_faster_neighbor and not owned_ids:
            return
        self._take_role(situation)

    def _take_role(self, situation: Situation) -> None:
        context, clock = self._context, self._context.clock
        self._failover_at = clock.now
        sent_at, weight = self._tracker.find_training_weight(skips_own=True)
        self._trainers.reserve_lost_weight(weight, sent_at, self._replica.progress)
        if not (owned_ids := self.owned_ids):
            # A crash can set the swarm round back.
            known_rank = max(self._replica.accounts.by_id, default=0) >> _RANDOM_ID_BIT_COUNT
            age_rank = min(max(known_rank + 1, clock.swarm_round), 2 ** (63 - _RANDOM_ID_BIT_COUNT) - 1)
            self._open_account(
                age_rank << _RANDOM_ID_BIT_COUNT | context.rng.getrandbits(_RANDOM_ID_BIT_COUNT), situation
            )
            context.counters["accounts_opened"] += 1
        else:
            # A new height orders the next heartbeat after those of an earlier run, whatever the swarm time is now.
            self._write_block(owned_ids[0])
        self._send_heartbeat(self.owned_ids[0], situation)

    def _open_account(self, account_id: int, situation: Situation) -> None:
        """The first account of a stripe starts with this peer's model, which equal joins then need not send."""
        entries = self._context.state.logs[self._stripe.index].entries
        entry = next((each for each in entries if each.lane is Lane.SHARED_MODEL and not each.slots), None)
        reports = (each.report for each in self._neighbors.list_reporting())
        digests = [each.profile.model_digest for each in reports if each and each.profile.model_digest]
        is_common = 0 < len(digests) <= 2 * digests.count(situation.model_digest)
        is_useful = (is_common or situation.member_count <= _MAX_FOUNDER_COUNT) and not self._awaits_model
        if entry is None or self._replica.accounts.total.manifest or not is_useful:
            self._write_block(account_id)
        else:
            self._write_block(account_id, added=Sum(entry.header), lane=entry.lane, data=entry.data)

    def _send_heartbeat(self, account_id: int, situation: Situation) -> None:
        """Give the tracker a new heartbeat, once a round, for each block or change of an epoch, and for a void one."""
        context, clock, heights = self._context, self._context.clock, self._replica.accounts.heights
        route = self._tracker.route
        is_own = route is not None and route.next_hop_id == context.state.peer_id
        epochs = self._tasks.epochs.list_epochs(self._stripe.index) if self._tasks.epochs is not None else ()
        is_latest = route is not None and is_own and route.heartbeat.height == heights[account_id]
        swarm_time = clock.swarm_time
        if (
            route is not None
            and is_latest
            and (route.heartbeat.epochs != epochs or self._tracker.is_void(route.heartbeat))
        ):
            is_latest, swarm_time = False, max(swarm_time, math.nextafter(route.heartbeat.swarm_time, math.inf))
        if route is not None and self._trainers.new_weight > _NEW_WEIGHT_FRACTION * route.heartbeat.training_weight:
            self._heartbeat_at = min(self._heartbeat_at, route.sent_at + _NEW_WEIGHT_ROUNDS * clock.period_s)
        if route is not None and is_latest and not clock.is_due(self._heartbeat_at):
            return
        self._repeat_count = self._repeat_count + 1 if is_latest else 0
        is_idle = self._repeat_count >= _IDLE_HEARTBEAT_COUNT
        self._heartbeat_at = clock.get_time(clock.swarm_round + 1) if is_idle else clock.now + clock.period_s
        head = self._replica.accounts.by_id[account_id].head
        is_watched = self._tasks.epochs is None and clock.now < self._trained_at + _WATCH_ROUNDS * clock.period_s
        tags = choose_deputy_tags(context, self._neighbors, self._stripe.index) if is_watched else ()
        silent_owners = self._tracker.list_silent_owners()
        heartbeat = Heartbeat(
            account_id, head.height, swarm_time, context.contact, epochs, head.checksum, tags, silent_owners
        )
        loan_ids = self.term.step_writer.list_loan_ids()[:MAX_LOAN_COUNT] if self.term else ()
        weight = self._trainers.take_pending_weight(self._replica.progress)
        heartbeat = replace(heartbeat, training_weight=weight, loan_ids=loan_ids)
        self._tracker.record_heartbeat(heartbeat, 0.0, context.state.peer_id)
        if not self._replica.is_catching_up:
            self._replica.recency.record_own_heartbeat(is_alone=situation.is_alone)
        clock.schedule(self._heartbeat_at)

    def _settle_sum(self, collection: Collection, total: Sum) -> None:
        accounts, rng = self._replica.accounts, self._context.rng
        if not total.manifest or accounts.heights[collection.account_id] >= collection.last_height:
            return
        if is_outdated_join(self._context.state, self._stripe.index, collection.kind.lane, total):
            return
        data = None
        if collection.kind.lane is Lane.SHARED_MODEL:
            shared = accounts.find_shared_model(collection.account_id, collection.kind.model_digest)
            if shared is None or total.header.doubts or total.header.weight_units < 0:
                return
            has_values = shared is accounts.by_id[collection.account_id].final.shared_model
            total, data = Sum(total.header), b"" if has_values else encode_values(shared.values)
        # Retries share a sum only if they doubt the same accounts, since they are then decided together.
        doubted_ids, own_sums = total.header.doubts.keys(), accounts.by_id[collection.account_id].tentative
        dropped_keys, promoted_keys = self._replica.decide_tentative_sums(collection.account_id)
        keys = [key for key, each in own_sums.items() if each.header.doubts.keys() == doubted_ids]
        # A later end of the doubt about resumed entries must not postpone an earlier one. A rescued sum takes no entry.
        for doubted_id in (RESUMED_ACCOUNT_ID, UNKNOWN_ACCOUNT_ID):
            height = total.header.doubts.get(doubted_id)
            keys = [each for each in keys if own_sums[each].header.doubts.get(doubted_id) == height]
        # Joins share none with updates, whose replacement would take their weight out of the divisor.
        keys = [each for each in keys if bool(own_sums[each].header.weight_units) == bool(total.header.weight_units)]
        # A held batch has members without doubts, which a void or a replacement of another batch must not affect.
        keys = [] if collection.kind.needs_full_batch else keys
        key = next((each for each in keys if each not in dropped_keys + promoted_keys), rng.getrandbits(62))
        if total.manifest.overlaps(accounts.total.manifest):
            may_replace = collection.kind.is_replacement and doubted_ids
            if not may_replace or total.manifest.overlaps(accounts.final_header.manifest):
                self._context.counters["overlapping_sums_refused"] += 1
                return
            key = accounts.counted_keys[0] - 1 - rng.getrandbits(32)
        self._write_block(collection.account_id, added=total, tentative_key=key, lane=collection.kind.lane, data=data)

    def _tidy_account(self, account_id: int) -> None:
        """Write a block if there are accounts to absorb, tentative sums to decide, or a remainder to return."""
        if self.remainders.must_return(account_id, has_changed=ref(self._replica.accounts) != self._decided_accounts):
            self._write_block(account_id)
        replica = self._replica
        if len(owned_ids := self.owned_ids) > 1:
            self._write_block(account_id, absorbed_ids=[each for each in owned_ids if each != account_id])
        inputs = replica.witnessed_round, replica.is_catching_up
        while (ref(replica.accounts), inputs) != (self._decided_accounts, self._decided_inputs):
            self._decided_accounts, self._decided_inputs = ref(replica.accounts), inputs
            if any(replica.decide_tentative_sums(account_id)):
                self._write_block(account_id)

    def _write_block(
        self,
        account_id: int,
        *,
        owner_id: int | None = None,
        absorbed_ids: list[int] | None = None,
        added: Sum | None = None,
        tentative_key: int = 0,
        lane: Lane = Lane.UPDATE,
        data: bytes | None = None,
    ) -> None:
        """Save the next block of `account_id`, which also decides the account's tentative sums."""
        context, accounts, added = self._context, self._replica.accounts, added or Sum()
        previous = accounts.by_id.get(account_id)
        height, parent_id = (previous.head.height, previous.head.block_id) if previous else (0, 0)
        owner_id = context.state.peer_id if owner_id is None else owner_id
        carried_units = context.state.get_carried_weight_units(self._stripe.index)
        absorbed = {key: accounts.heights[key] for key in absorbed_ids or ()}
        heads = (accounts.by_id[key].head for key in (*absorbed, account_id) if key in accounts.by_id)
        remainders = {key: each for head in heads for key, each in head.remainders.items()}
        head = Head(account_id, owner_id, height + 1, context.rng.getrandbits(63), carried_units, remainders)
        if lane is Lane.UPDATE and not added.header.doubts:
            head, header, data = self.remainders.encode_block(head, added)
        else:
            header, data = added.header, encode_mass(added.mass, self._stripe.bounds) if data is None else data
        dropped_keys, promoted_keys = self._replica.decide_tentative_sums(account_id) if previous else ((), ())
        block = Block(head, parent_id, absorbed, dropped_keys, promoted_keys, header, tentative_key, lane)
        block = replace(block, absorbed_block_ids=tuple(accounts.by_id[key].head.block_id for key in absorbed))
        first_index = self.own_blocks.find_first_uncounted()
        self._replica.save_own_block(block, data)
        self.own_blocks.add_block(account_id, head.height, first_index)

    def _choose_relief(self, situation: Situation, term: Term) -> Neighbor | None:
        """Return a neighbor without a stripe, if this peer is crowded or has several other stripes."""
        context, index = self._context, self._stripe.index
        # `_choose_successor` passes on one stripe in a term, which suffices for an owner of two.
        is_surplus = len(situation.owned_stripe_indexes) > 2 and index in situation.owned_stripe_indexes[1:]
        if not (is_surplus or len(context.connections) > tuning.CROWDED_CONNECTION_COUNT):
            return None
        if context.clock.now < max(self._transfer_at, term.started_at + context.clock.period_s):
            return None
        candidates = [
            each
            for each in self._neighbors.linked
            if each.capability >= max(situation.capability, Capability.BUDGETED)
            and (profile := each.report and each.report.profile)
            and not (profile.is_full or profile.owned_stripe_count or profile.has_stalled or each.connection.is_crowded)
        ]
        # The stripes choose at the same time.
        return candidates[index % len(candidates)] if candidates else None

    def _choose_successor(self, situation: Situation, term: Term) -> Neighbor | None:
        """Return a random neighbor that should take the role now, if there is one."""
        context, clock = self._context, self._context.clock
        is_early = clock.now < max(self._transfer_at, term.started_at + _MIN_TERM_ROUNDS * clock.period_s)
        if is_early and situation.capability is not Capability.UNAVAILABLE:
            return None
        round_count, owned_indexes = max(each.round_count for each in term.collectors), situation.owned_stripe_indexes
        # If all stripes balanced the load at once, they would only move it.
        may_balance = round_count >= _TERM_ROUND_COUNT or owned_indexes[-1:] == (self._stripe.index,)
        min_uptime_s = min(_MIN_UPTIME_ROUNDS * clock.period_s, max(context.uptime_s / 2, clock.period_s))
        scores: dict[Neighbor, tuple[Capability, bool]] = {}
        for neighbor in self._neighbors.linked:
            if (report := neighbor.report) is None or neighbor.capability is Capability.UNAVAILABLE:
                continue
            is_silent = neighbor.contact.peer_id == self._silent[0] and clock.now < self._silent[1]
            if is_silent and situation.capability > Capability.SLOW:
                continue
            is_stable = report.uptime_s >= min_uptime_s
            load_difference = len(owned_indexes) - report.profile.owned_stripe_count
            has_restarted = context.uptime_s < clock.period_s * _MIN_UPTIME_ROUNDS / 2 <= report.uptime_s / 2
            is_due = (may_balance and load_difference > (round_count < _TERM_ROUND_COUNT)) or has_restarted
            is_overdue = round_count >= 2 * _TERM_ROUND_COUNT
            is_peer = neighbor.capability is situation.capability and is_stable and (is_due or is_overdue)
            is_peer &= not neighbor.connection.is_crowded
            if situation.has_stalled != report.profile.has_stalled:
                is_peer = situation.has_stalled and neighbor.capability is situation.capability
            if is_peer or neighbor.capability > situation.capability:
                scores[neighbor] = neighbor.capability, is_stable
        best = [neighbor for neighbor, score in scores.items() if score == max(scores.values())]
        return context.rng.choice(best) if best else None

    def _start_transfer(self, contact: Contact) -> None:
        context = self._context
        is_other_peer = contact.peer_id != context.state.peer_id
        if self._transfer is None and is_other_peer and context.clock.is_due(self._transfer_at):
            age_s = context.clock.now - self.term.step_writer.late_collected_at if self.term else math.inf
            request = OwnershipRequest(self._stripe.index, age_s if age_s < math.inf else None)
            self._transfer = context.calls.start_call(contact, request)
            self._transfer_at = context.clock.now

    def _cancel_late_transfer(self) -> None:
        """No collection starts during a transfer, and a neighbor with a full link can delay its reply for minutes."""
        clock, call = self._context.clock, self._transfer
        timeout_s = max(clock.period_s, self._context.connections.timeouts.base_s)
        if call is not None and not call.is_finished and clock.is_due(self._transfer_at + timeout_s):
            call.cancel()
            self._transfer, self._silent = None, (call.contact.peer_id, clock.now + _TERM_ROUND_COUNT * clock.period_s)

    def _finish_transfer(self, *, is_slow: bool) -> None:
        clock, call = self._context.clock, self._transfer
        if call is None:
            return
        # On a slow link, the reply can wait behind downloads for many rounds. A transfer is safe without consent.
        is_overdue = (
            is_slow and not call.is_finished and clock.is_due(self._transfer_at + _CONSENT_ROUNDS * clock.period_s)
        )
        if is_overdue:
            call.cancel()
        elif not call.is_finished:
            return
        self._transfer, self._transfer_at = None, clock.now + clock.failure_retry_s
        if call.reply is not None or is_overdue:
            if self.term is not None:
                self.term.step_writer.transfer_chain(call.contact)
            heights = {key: self._replica.accounts.heights[key] + 1 for key in self.owned_ids}
            self._transferred = heights, clock.now + _TRANSFER_ROUNDS * clock.period_s
            for account_id in self.owned_ids:
                self._write_block(account_id, owner_id=call.contact.peer_id)
                self._context.counters["accounts_transferred"] += 1
            if trainers := self._trainers.encode_pending(self._replica.progress):
                self._context.calls.start_call(call.contact, TrainerList(self._stripe.index, trainers))
            self._trainers.clear()
            self._neighbors.add_partner(call.contact)
