"""The averaging protocol of one peer. It is pure: it takes messages, time and randomness, and does no I/O.

`advance` runs the components in the order in which information flows: who is there, what they have settled, the
requests of other peers, this peer's offers, its role as an owner, and last the reports of all that has changed.
"""

import enum
import math
import random
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import cache

import numpy as np

from pushsum.accounts.author_log import Entry, EntryId, IndexRange
from pushsum.accounts.joins import Join, JoinId, decode_joins, encode_joins
from pushsum.accounts.labels import choose_step_label, draw_resumed_label, get_clock_label
from pushsum.accounts.lone_updates import build_update_records
from pushsum.accounts.records import (
    ContributionAdded,
    EntryAdded,
    EntrySealed,
    JoinSharingChanged,
    JoinsMerged,
    JoinUnsettled,
    PeerIdReplaced,
    ReplicaRecord,
)
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID, Lane, compact_mass, create_zero_mass, decode_mass, encode_values
from pushsum.aggregation.author import compute_adoption, round_mass, seal_entry, seal_updates
from pushsum.aggregation.tasks import Tasks
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.base.saved_link import SavedLink
from pushsum.base.weights import to_float
from pushsum.codec.masking import MaskKeys
from pushsum.engine.bodies import create_calls
from pushsum.engine.handover import Goal, Handover
from pushsum.engine.moves import MoveCheck
from pushsum.engine.offers import OfferRouter
from pushsum.engine.ownership import Situation
from pushsum.engine.pace import Pace
from pushsum.engine.poll_filter import PollFilter
from pushsum.engine.steps import Steps
from pushsum.engine.stripe import StripeInstance
from pushsum.errors import ProtocolError
from pushsum.metrics.exchange import MetricsExchange
from pushsum.metrics.state import MetricsState
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.pairs.epochs import Epochs
from pushsum.pairs.mixer import Mixer
from pushsum.progress.activity import Activity
from pushsum.replication.link import Link
from pushsum.replication.reporter import Reporter
from pushsum.replication.witnesses import Witnesses
from pushsum.roster.context import Context
from pushsum.roster.isolation import Isolation
from pushsum.roster.join_gossip import JoinGossip
from pushsum.roster.limit_checks import check_joins
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Request
from pushsum.settings import SwarmSettings
from pushsum.tensors.arithmetic import convert_to_estimate
from pushsum.wire.messages.batches import MassRequest, MemberRequest
from pushsum.wire.messages.catch_up import CatchUpRequest
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.handover import OwnershipRequest, RemainderCopy, RemainderShare, SuccessorRequest
from pushsum.wire.messages.offers import Offerer, OfferList, TrainerList
from pushsum.wire.messages.pairs import PairHalves, PairInvitation, ProxyRequest
from pushsum.wire.messages.reports import (
    JoinDigestsRequest,
    JoinList,
    JoinsRequest,
    NeighborReport,
    Profile,
    Renewal,
    SeedStatement,
)
from pushsum.wire.messages.shares import CallBody, ShareMessage
from pushsum.wire.messages.trees import HalfRequest, HolderRequest, SumRequest

# A lone peer's epoch needs no message, and ends in two further passes. A read then has its updates in both mixings.
_MAX_LONE_PASS_COUNT = 8
# A peer takes a new id once its neighbors have reported another process with its id for this long.
_ID_CONFLICT_ROUNDS = 4
_MAX_CONFLICT_COUNT = 256


class _FirstContact(enum.Enum):
    """Whether another peer may have the accounts that this one has opened before it knew any."""

    # It has connected, but has neither received a report nor answered a request for a block.
    OPEN = enum.auto()
    # That first report was of a trained swarm, and it has still answered no such request.
    TRAINED = enum.auto()
    # The same, but its sender had an update of this peer, which only a copy of this directory can have sent.
    COPIED = enum.auto()
    PAST = enum.auto()


class Engine:
    def __init__(
        self,
        state: ReplicaState,
        settings: SwarmSettings,
        *,
        write: Callable[[ReplicaRecord, bool], None],
        clock: Clock,
        connections: Connections,
        counters: Counter[str],
        rng: random.Random,
        list_contacts: Callable[[], Sequence[Contact]],
        is_alone: Callable[[], bool],
        incarnation: int,
        wall_time: float,
        is_copy: bool,
        may_be_moved: bool = False,
        is_confirmed: bool = False,
        activity: Activity,
        saved_link: SavedLink = SavedLink(),  # noqa: B008
        metrics: MetricsState | None = None,
        is_name_revoked: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """Resume `state`. If it `is_copy` of another disk, it gets a new `peer_id`.

        A copy `may_be_moved` if that disk had stopped cleanly. See `Witnesses` for `is_confirmed`.
        `is_alone` returns whether the overlay knows of no address of another peer.
        """
        peer_id = rng.getrandbits(63) if is_copy or state.is_forked else state.peer_id
        calls = create_calls(state, peer_id, clock, connections, counters, rng)
        self._write, self._record_count = write, 0
        context = Context(
            state, settings, self._write_record, clock, connections, calls, counters, rng, incarnation, clock.now
        )
        # No entry spans two runs, so the entries of two copies of a disk are equal, or one is a prefix of the other.
        if not state.is_forked:
            seal_updates(context)
        # No other disk can have issued labels of an id that this run has drawn.
        self._needs_gap = peer_id == state.peer_id
        if peer_id != state.peer_id:
            move_account_id = 1 + rng.getrandbits(40) if may_be_moved and not state.is_forked else 0
            context.save_record(
                PeerIdReplaced(
                    peer_id, drops_remainder=True, move_account_id=move_account_id, first_label=int(state.has_joined)
                )
            )
        self._context = context
        self._has_id_conflict = False
        # By the incarnation of another process with this peer's id, the time of its first conflict.
        self._first_conflict_times = BoundedDict[int, float](_MAX_CONFLICT_COUNT)
        self._has_no_contacts = is_alone
        self._min_label = get_clock_label(wall_time)
        self._has_adopted, self._model_digest = False, state.compute_joined_digest()
        self._counted_sync_at = -math.inf
        self._first_contact = _FirstContact.PAST
        self._pace = Pace(context, saved_link)
        self._neighbors = neighbors = Neighbors(context, list_contacts)
        self._joins = JoinGossip(context, neighbors, is_name_revoked)
        epochs = Epochs(context) if settings.mixing == "pairs" else None
        self._isolation = Isolation(context, neighbors)
        self._tasks = Tasks(context, epochs)
        self._activity = activity
        activity.follow_state(state, clock)
        get_keys, link = cache(MaskKeys), Link(context, lambda: self.is_leaf)
        self._stripes = [
            StripeInstance(context, neighbors, link, self._tasks, get_keys, self._activity, each.index)
            for each in state.stripes
        ]
        self._offer_filters = [PollFilter(clock) for _ in state.stripes]
        trackers, replicas = [each.tracker for each in self._stripes], [each.replica for each in self._stripes]
        self._witnesses = Witnesses(context, neighbors, replicas, is_confirmed=is_confirmed)
        self._move_check = MoveCheck(context, neighbors, self._stripes)
        self._reporter = Reporter(context, neighbors, trackers, replicas)
        self._mixer: Mixer | None = None
        if epochs is not None:
            self._mixer = Mixer(
                context, neighbors, list_contacts, epochs, self._stripes, has_budget=activity.has_budget
            )
        metrics = metrics or MetricsState(clock, connections, rng, settings.metrics_window_s, counters)
        self.metrics = MetricsExchange(context, metrics, neighbors, trackers[0], self._tasks, get_keys, list_contacts)
        self._offers = OfferRouter(context, self._stripes, self.metrics.collector)
        self.steps = Steps(
            context, self._stripes, self._joins, self._activity, choose_step_label(state, wall_time, rng)
        )
        self._handover = Handover(context, neighbors, self._joins, self._stripes)

    @property
    def is_confirmed(self) -> bool:
        return self._witnesses.is_confirmed

    @property
    def needs_new_id(self) -> bool:
        return self._context.state.is_forked or self._has_id_conflict

    @property
    def progressed_at(self) -> float:
        return self._context.calls.progressed_at

    @property
    def owned_stripe_count(self) -> int:
        return sum(each.ownership.term is not None for each in self._stripes)

    @property
    def has_trained(self) -> bool:
        return any(each.branches for each in self._context.state.progress)

    @property
    def trainer_count(self) -> int:
        return self._context.state.join_totals.trainer_count

    @property
    def online_peer_count(self) -> int:
        """This peer and its neighbors."""
        return 1 + len(self._neighbors.linked)

    @property
    def is_slow(self) -> bool:
        return self._pace.is_slow or (self._mixer is not None and self._mixer.has_slow_link)

    @property
    def is_leaf(self) -> bool:
        return self._pace.is_leaf or self.is_slow

    @property
    def saved_link(self) -> SavedLink:
        return self._pace.saved_link

    @property
    def join_copy_count(self) -> int:
        return self._joins.copy_count

    @property
    def lacks_joins(self) -> bool:
        return self._joins.is_behind

    @property
    def is_alone(self) -> bool:
        """Whether every other peer that this one knows of has left."""
        state = self._context.state
        own_join = state.joins.get(state.join_id) if state.join_totals.member_count < 2 else None
        if own_join is None or state.join_totals.member_count > (not own_join.has_left):
            return False
        return len(state.joins) > 1 or self._has_no_contacts()

    @property
    def is_waiting_for_batch(self) -> bool:
        is_masked = self._context.has_masked_batches
        return is_masked and any(each.tracker.route and each.find_first_unpublished() for each in self._stripes)

    @property
    def is_current(self) -> bool:
        """Whether every stripe has caught up in this run and within K rounds, and has the peer's join and entries."""
        clock, synced_at = self._context.clock, self._find_sync_time()
        if synced_at is None or clock.now - synced_at > clock.staleness_limit_s:
            return False
        if not self._isolation.is_connected(is_alone=self.is_alone):
            return False
        return all(
            self._context.state.get_weight_units(each.layout.index)
            and not each.author.has_regressed
            and (self._has_adopted or each.find_first_unpublished() != 0)
            for each in self._stripes
        )

    def list_punch_candidates(self) -> list[Contact]:
        return list(self._neighbors.punch_candidates.values())

    def find_reported_seed_statement(self) -> SeedStatement:
        reports = (each.report for each in self._neighbors.list_reporting())
        return max((each.profile.seed_statement for each in reports if each), default=SeedStatement.NONE)

    def find_published_index(self, update_count: int) -> int:
        """Return the index up to which all of this disk's `update_count` updates count in every stripe.

        An update that counts only in a block of this peer is not published until a neighbor has that block.
        """
        indexes = [each.find_first_unpublished() for each in self._stripes]
        indexes += [each.ownership.own_blocks.find_first_unreplicated() for each in self._stripes]
        return min((max(0, each - 1) for each in indexes if each is not None), default=update_count)

    def is_update_published(self, update_index: int, *, is_step: bool = False) -> bool:
        return all(each.is_update_published(update_index, is_step=is_step) for each in self._stripes)

    def is_update_final(self, update_index: int, *, is_step: bool = False) -> bool:
        """Return whether the update is in a final sum of every stripe, and another disk has that sum.

        The index range of an entry of plain updates also spans the steps between those.
        """
        for stripe in self._stripes:
            ranges = stripe.step_author.log.list_unfinished_indexes()
            ranges += [] if is_step else stripe.author.log.list_unfinished_indexes()
            if any(first <= update_index <= last for first, last in ranges):
                return False
        return True

    def save_join(self, model: Array | None) -> None:
        """Join with the flat `model`, or adopt the estimate if that is None. After generation 0, no model counts."""
        state = self._context.state
        # Its pages take no memory until they are written.
        lanes, values = [Lane.MODEL] * len(self._stripes), np.zeros(state.schema.size, state.schema.estimate_dtype)
        for stripe in state.stripes if model is None else ():
            lanes[stripe.index], adopted = compute_adoption(state, stripe.index)
            if len(adopted):
                stripe.select(values)[:] = convert_to_estimate(adopted, stripe.size, values.dtype)
        model = values if model is None or state.generation_number else model
        self._has_adopted = self.is_current
        if not (state.joins or any(each.can_mix for each in self._context.connections)):
            self._context.write(JoinSharingChanged(False), False)
        is_shared = bool(model.any()) and not (self.has_trained or state.generation_number)
        mass = create_zero_mass() if is_shared else compact_mass(model)
        self._context.save_record(ContributionAdded(mass, to_float(state.weight_units), (0, 0)))
        for stripe, lane in zip(state.stripes, lanes, strict=True):
            if is_shared:
                data = encode_values(stripe.select(model).astype(state.schema.estimate_dtype, copy=False))
                self._context.save_record(EntrySealed(stripe.index, data, Lane.SHARED_MODEL, state.weight_units))
            else:
                seal_entry(self._context, stripe.index, lane, state.weight_units)
        self._model_digest = state.compute_joined_digest()
        self._joins.recompute_digest()
        self._context.clock.schedule(self._context.clock.now)

    def try_unsettle_join(self, update_count: int) -> tuple[Array, list[ContributionAdded]] | None:
        """If this peer has settled its join alone, and has just met a trained swarm, undo that and return its model.

        Only its weight would count there, and dilute the updates. The second value has its `update_count` updates.
        The caller must pass both to `repeat_join` of a new engine.
        """
        if (contact := self._first_contact) not in (_FirstContact.TRAINED, _FirstContact.COPIED):
            return None
        self._first_contact = _FirstContact.PAST
        # The copy may have published only the first updates, which cannot be removed from one entry with all of them.
        if contact is _FirstContact.COPIED and update_count > 1:
            return None
        state = self._context.state
        if self.has_trained or not any(each.by_id for each in state.accounts):
            return None
        if (records := build_update_records(state, update_count)) is None:
            return None
        totals = map(state.find_provisional_total, range(len(state.stripes)))
        model = np.concatenate([state.compute_origin(index, total) for index, total in enumerate(totals)])
        self._context.save_record(JoinUnsettled())
        return model, records

    def repeat_join(self, model: Array, records: Sequence[ContributionAdded]) -> None:
        self.save_join(model)
        for record in records:
            if record.leaves_gap:
                seal_updates(self._context)
            self._context.save_record(record)
        # A copy of the disk may have published these labels. Unsealed mass would then get new ones, and count twice.
        seal_updates(self._context)

    def renew_unshared_join(self) -> None:
        """After a switch of generation, join again if no other peer has this peer's join.

        An earlier generation's weight counts without mass, and would dilute the updates that the swarm already has.
        """
        state = self._context.state
        if not state.is_join_shared:
            join = replace(state.joins[state.join_id], generation_number=state.generation_number)
            self._context.save_record(JoinsMerged(encode_joins({state.join_id: join})))
            self.save_join(state.base)

    def save_mass(
        self,
        mass: Float64Array,
        weight_units: int,
        lane: Lane,
        entry_id: EntryId,
        update_indexes: IndexRange | None = None,
        *,
        is_in_doubt: bool = False,
    ) -> None:
        """Add the flat `mass`, relative to the generation's model, as the entry `entry_id` of every stripe.

        It takes the place of a join. It `is_in_doubt` if another disk may add the same entry.
        """
        context, slots = self._context, {UNKNOWN_ACCOUNT_ID: 1} if is_in_doubt else {}
        for stripe in context.state.stripes:
            if (values := stripe.select(mass)).any() or weight_units or update_indexes:
                # The owner of a trained stripe drops a sum with model mass, whose remainder would count as an update.
                if lane is not Lane.UPDATE and context.state.progress[stripe.index].branches:
                    values = np.zeros(stripe.size)
                data = round_mass(context, stripe.index, values)
                entry = Entry(entry_id, lane, weight_units, lane is Lane.UPDATE, data, slots, update_indexes)
                remainder = compact_mass(values - decode_mass(data, stripe.bounds))
                context.save_record(EntryAdded(stripe.index, entry, remainder))
        self._joins.recompute_digest()
        context.clock.schedule(context.clock.now)

    def merge_joins(self, joins: dict[JoinId, Join]) -> None:
        self._joins.merge_joins(joins)

    def record_id_conflict(self, incarnation: int) -> None:
        """Note that `incarnation` runs with this peer's id. An outdated snapshot gives it up after one download."""
        clock = self._context.clock
        first_at = self._first_conflict_times.get(incarnation, clock.now)
        self._first_conflict_times.put(incarnation, first_at)
        self._has_id_conflict |= clock.now >= first_at + _ID_CONFLICT_ROUNDS * clock.period_s

    def mark_revoked_joins(self) -> None:
        self._joins.mark_revoked_joins()

    def save_update(self, delta: Array, update_index: int, batch_update_count: int = 1) -> None:
        context, indexes = self._context, (update_index, update_index)
        assert context.state.has_joined and update_index > 0, "an update follows the join, which has index 0"
        leaves_gap, self._needs_gap = self._needs_gap, False
        if leaves_gap:
            self._min_label = draw_resumed_label(context.state, self._min_label, context.rng)
            # An adoption may be unsealed, and its entry would cover the gap.
            seal_updates(context)
        weight = to_float(context.state.weight_units)
        context.save_record(ContributionAdded(delta, weight, indexes, self._min_label, leaves_gap, batch_update_count))
        context.clock.schedule(context.clock.now)

    def get_estimate(self) -> Array:
        return np.concatenate(list(self.iterate_estimate()))

    def iterate_estimate(self) -> Iterator[Array]:
        """Yield the estimate of each stripe, which the caller must not modify."""
        dtype = self._context.state.schema.estimate_dtype
        for stripe in self._stripes:
            values = stripe.compute_average()
            if not len(values) or values.dtype != dtype:
                values = convert_to_estimate(values, stripe.layout.size, dtype)
            yield values

    def begin_handover(self, is_permanent: bool) -> None:
        self._handover.set_goal(Goal.LEAVE if is_permanent else Goal.SUSPEND)
        if is_permanent:
            self.steps.announce_training(0.0)
        self._context.clock.schedule(self._context.clock.now)

    def cancel_handover(self) -> None:
        self._handover.set_goal(Goal.RUN)
        self._context.clock.schedule(self._context.clock.now)

    def find_handover_blocker(self) -> str | None:
        if self._handover.goal is Goal.LEAVE and self._witnesses.is_release_pending:
            return "it has yet to pass on the accounts of its earlier runs"
        return self._handover.find_blocker(is_alone=self.is_alone)

    def handle_connected(self, connection: Connection) -> None:
        context = self._context
        if not context.state.is_join_shared:
            # Newcomers that are downloading the swarm's generation must not exchange joins of an earlier one.
            if any(each.generation_number > context.state.generation_number for each in context.connections):
                connection.can_mix = False
                return
            context.save_record(JoinSharingChanged(True))
            self._first_contact = _FirstContact.OPEN
        if len(self._neighbors.linked) < 2:
            self._neighbors.handle_connected()
        if connection.is_outbound:
            self._reporter.request_probe(connection.contact.peer_id)

    def handle_message(self, connection: Connection, message: ShareMessage) -> bool:
        """Take in `message`, and return whether `advance_transfers` is all that must follow.

        The caller has checked its ranges. Raise ProtocolError if it is invalid.
        """
        match message:
            case NeighborReport() if self._first_contact is _FirstContact.OPEN and message.stripes:
                has_trained = any(each.version.heads for each in message.stripes)
                trained = _FirstContact.COPIED if message.has_receiver_update else _FirstContact.TRAINED
                self._first_contact = trained if has_trained else _FirstContact.PAST
                self._reporter.handle_report(connection, message)
            case NeighborReport():
                return self._reporter.handle_report(connection, message)
            case Renewal():
                return self._reporter.handle_renewal(connection, message)
            case JoinList():
                check_joins(connection, joins := decode_joins(message.data))
                self._joins.merge_joins(joins, connection.contact.peer_id)
            case OfferList():
                return self._offers.handle_list(connection, message)
            case _:
                return self._context.calls.handle_message(connection, message)
        return False

    def advance_transfers(self) -> None:
        """Take the steps of `advance` that forward offers and request chunks."""
        self._offers.send_offers()
        self._context.calls.advance()

    def start_round(self) -> None:
        self._pace.start_round()

    def advance(
        self, is_reachable: bool, has_swarm_trained: bool = False, seed_statement: SeedStatement = SeedStatement.NONE
    ) -> None:
        """Take every step that has become possible. `is_reachable` is whether most peers can connect directly.

        `has_swarm_trained` is whether a seed has said so. The reports pass `seed_statement` on.
        """
        context, clock, calls = self._context, self._context.clock, self._context.calls
        self._pace.advance()
        self._neighbors.advance()
        self._joins.advance()
        failure_s, is_alone = context.connections.timeouts.failure_s, self.is_alone
        for stripe in self._stripes:
            stripe.replica.advance()
            stripe.tracker.advance(failure_s)
            stripe.uploader.remove_expired_uploads()
        self._joins.mark_branch_authors()
        self._witnesses.advance(is_alone=is_alone, is_leaving=self._handover.goal is Goal.LEAVE)
        if self.needs_new_id:
            return
        self._move_check.advance(self._joins.digest)
        capability = self._find_capability(is_reachable)
        owned_indexes = tuple(each.layout.index for each in self._stripes if each.ownership.term)
        has_stalled = self._pace.is_throttled or any(each.ownership.has_stalled for each in self._stripes)
        member_count = context.state.join_totals.member_count
        # A later generation has one model, from which every branch starts.
        awaits_model = has_swarm_trained and not context.state.generation_number
        rank_fraction, digest = self._offers.rank_fraction, self._model_digest
        situation = Situation(
            capability, is_alone, member_count, owned_indexes, rank_fraction, has_stalled, awaits_model, digest
        )
        self._advance_round(situation)
        while calls.take_has_local_progress():
            self._advance_round(situation)
        for _ in range(_MAX_LONE_PASS_COUNT if is_alone else 0):
            if self._mixer is not None and self._mixer.is_leading:
                self._advance_round(situation)
        is_alone = self.is_alone
        for stripe in self._stripes:
            stripe.ownership.own_blocks.advance(is_alone=is_alone)
        self._offers.send_offers()
        self._handover.advance(is_alone=situation.is_alone)
        self._isolation.advance(is_alone=situation.is_alone)
        profile = Profile(
            capability,
            self._neighbors.is_full,
            self.owned_stripe_count,
            self._isolation.is_searching,
            self._witnesses.is_confirmed,
            has_stalled,
            self._model_digest,
            self._witnesses.is_overdue,
            is_leaving=self._handover.goal is Goal.LEAVE,
            seed_statement=seed_statement,
        )
        self._reporter.advance(profile, self._joins.digest)
        calls.advance()
        synced_at = self._find_sync_time()
        if synced_at is not None and self._isolation.is_connected(is_alone=situation.is_alone):
            clock.record_mix(clock.local_time - (clock.now - synced_at))
            if synced_at > self._counted_sync_at + clock.period_s / 2:
                self._counted_sync_at = synced_at
                context.counters["rounds_completed"] += 1

    def _advance_round(self, situation: Situation) -> None:
        for request in self._context.calls.take_requests():
            try:
                if not self.metrics.handle_request(request):
                    self._handle_request(request)
            except ProtocolError as error:
                request.refuse()
                self._context.refuse_peer(request.sender, error)
        self._tasks.advance()
        for proxied in self._mixer.advance(is_slow=self.is_slow) if self._mixer is not None else ():
            self._offers.route_offer(proxied, 0)
        offerer = Offerer(self._context.contact, situation.capability, self._offers.position, self._pace.is_slow)
        announced = self._activity.get_next_weight(self._context.clock.now), self._activity.is_explicit
        for stripe, poll_filter in zip(self._stripes, self._offer_filters, strict=True):
            self._advance_ownership(stripe, situation)
            # Beside the saved state, this is all that an author's offer depends on.
            replica = stripe.replica
            replica_inputs = replica.synced_at, replica.is_catching_up, replica.is_release_pending
            mixed_at = self._context.clock.mixed_at if stripe.step_author.log.entries else None
            inputs = offerer, announced, stripe.tracker.route, replica_inputs, mixed_at
            poll_filter.poll_if_changed((self._record_count, inputs), self._route_offers, stripe, offerer, situation)
        is_ready_to_stop = self._handover.goal is not Goal.RUN and self.find_handover_blocker() is None
        for offer in self.metrics.advance(offerer, is_alone=situation.is_alone, is_ready_to_stop=is_ready_to_stop):
            self._offers.route_offer(offer, 0)

    def _route_offers(self, stripe: StripeInstance, offerer: Offerer, situation: Situation) -> None:
        for take_offer in (stripe.author.take_offer, stripe.take_step_offer):
            if (due := take_offer(offerer)) is None:
                continue
            for offer in self._mixer.list_offers(due, offerer, is_slow=self.is_slow) if self._mixer else [due]:
                self._offers.route_own_offer(offer)
                self._advance_ownership(stripe, situation)

    def _write_record(self, record: ReplicaRecord, must_sync: bool) -> None:
        self._record_count += 1
        self._write(record, must_sync)

    def _advance_ownership(self, stripe: StripeInstance, situation: Situation) -> None:
        for holder in stripe.ownership.advance(situation):
            self._reporter.request_probe(holder.peer_id)

    def _handle_request(self, request: Request[CallBody]) -> None:
        if not isinstance(request.body, JoinsRequest):
            self._first_contact = _FirstContact.PAST
        match body := request.body:
            case CatchUpRequest():
                is_on_reserve = self._activity.has_budget and self._handover.goal is not Goal.RUN
                self._stripes[body.stripe_index].replica.handle_request(request, body, is_on_reserve=is_on_reserve)
            case JoinsRequest() if body.data and self._handover.goal is Goal.LEAVE:
                request.refuse()
            case JoinsRequest():
                self._joins.handle_request(request, body)
            case JoinDigestsRequest():
                self._joins.handle_digests_request(request, body)
            case SumRequest() | HolderRequest() | HalfRequest():
                self._tasks.handle_request(request, body)
            case MemberRequest():
                self._stripes[body.collection.stripe_index].uploader.handle_member_request(request, body.collection)
            case MassRequest():
                if self._stripes[body.collection.stripe_index].uploader.handle_mass_request(request, body):
                    self._offers.record_upload()
            case PairInvitation() | PairHalves() | ProxyRequest():
                if self._mixer is None:
                    request.refuse()
                else:
                    self._mixer.handle_request(request, body, is_slow=self.is_slow)
            case RemainderCopy() if self._handover.goal is Goal.LEAVE:
                request.refuse()
            case RemainderCopy():
                self._stripes[body.stripe_index].ownership.remainders.handle_request(request, body)
            case TrainerList():
                self._stripes[body.stripe_index].ownership.handle_trainer_list(request, body)
            case OwnershipRequest():
                self._handover.handle_ownership_request(request, body.stripe_index)
            case SuccessorRequest() | RemainderShare():
                self._handover.handle_leaver_request(request, body)
            case _:
                raise ProtocolError(f"{type(body).__name__} is not a request")

    def _find_capability(self, is_reachable: bool) -> Capability:
        if self._handover.goal is not Goal.RUN or not self._context.state.has_joined:
            return Capability.UNAVAILABLE
        if self.is_leaf:
            return Capability.SLOW
        if not is_reachable:
            return Capability.RELAYED
        return Capability.BUDGETED if self._activity.has_budget else Capability.REACHABLE

    def _find_sync_time(self) -> float | None:
        """Return the time up to which every stripe has what the swarm had settled, or None if that is unknown."""
        times = [each.replica.synced_at for each in self._stripes if not each.replica.recency.is_behind]
        known = [each for each in times if each is not None and each > -math.inf]
        return min(known) if len(known) == len(self._stripes) else None
