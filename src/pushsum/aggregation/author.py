"""The author's side of one stripe's accounts: it offers the entries that its replica does not count.

It seals its updates when an aggregator invites it, and saves the slot before it uploads them. It learns the outcome
only from its replica, and repeats its offer until the entries count.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from weakref import ref

import numpy as np

from pushsum.accounts.account import AccountSet
from pushsum.accounts.author_log import AuthorLog, Entry, EntryId, IndexRange
from pushsum.accounts.branches import Progress
from pushsum.accounts.grid import (
    compute_part_steps,
    compute_steps,
    find_updated_segments,
    has_excess_remainder,
    round_update,
)
from pushsum.accounts.joins import JoinId
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.records import (
    EntriesCounted,
    EntrySealed,
    JoinAdopted,
    JoinRounded,
    SlotsAdded,
)
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import (
    RESUMED_ACCOUNT_ID,
    Heights,
    Lane,
    SharedModel,
    Sum,
    SumHeader,
    Term,
    add_masses,
    create_zero_mass,
    merge_heights,
)
from pushsum.aggregation.offer_repeats import OfferRepeats
from pushsum.aggregation.uploader import Upload
from pushsum.base.arrays import Float64Array
from pushsum.base.weights import to_float
from pushsum.codec.exact import decode_fixed_point, encode_exact, encode_fixed_point, round_to_grid
from pushsum.replication.replica import Replica
from pushsum.replication.witnesses import compute_doubt_end_round
from pushsum.roster.context import Context
from pushsum.roster.owners import OwnerTracker
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.offers import EntryOffer, Offerer
from pushsum.wire.messages.reports import Heartbeat

# With this many entries that do not count, later updates stay in the unsealed mass, which bounds the log.
_MAX_UNCOUNTED_COUNT = 3
# A shared model waits this long for a silent account to be absorbed. As a retry, it would be a mass of full precision.
_SHARED_DOUBT_ROUNDS = 4


@dataclass(frozen=True, slots=True)
class _Selection:
    """What goes into the next upload."""

    kind: UploadKind
    entries: tuple[Entry, ...]
    doubts: Heights
    # Whether the unsealed updates go too. `manifest` includes them.
    has_unsealed: bool
    manifest: Manifest

    @property
    def has_update(self) -> bool:
        return self.has_unsealed or any(entry.has_update for entry in self.entries)


def seal_entry(context: Context, stripe_index: int, lane: Lane = Lane.UPDATE, weight_units: int = 0) -> None:
    """Round the stripe's unsealed mass, and log it as an entry. The record of its first slot syncs it."""
    data = round_mass(context, stripe_index, context.state.logs[stripe_index].unsealed_mass)
    context.write(EntrySealed(stripe_index, data, lane, weight_units), False)


def seal_updates(context: Context) -> None:
    """Seal each stripe that has an unsealed update or adoption."""
    for index, log in enumerate(context.state.logs):
        if log.unsealed_indexes is not None:
            seal_entry(context, index)


def compute_adoption(state: ReplicaState, stripe_index: int) -> tuple[Lane, Float64Array]:
    """Return the lane and the values of a join that leaves the stripe's estimate as it is. Empty stands for zeros."""
    total = state.accounts[stripe_index].compute_total()
    if not (state.progress[stripe_index].branches or state.generation_number):
        return Lane.MODEL, state.compute_average(stripe_index, total)
    if len(total.model_mass):
        return Lane.MODEL, state.divide_mass(stripe_index, total, add_masses(total.model_mass, total.mass))
    return Lane.UPDATE if len(total.mass) else Lane.MODEL, state.divide_updates(stripe_index, total)


def is_outdated_join(state: ReplicaState, stripe_index: int, lane: Lane, total: Sum) -> bool:
    """Return whether `total` has joined models of which only the weight would count, and dilute the updates.

    An owner drops such a sum, which was uploaded before the first step. Its authors then adopt the updates instead.
    """
    if not (state.progress[stripe_index].branches and lane in (Lane.MODEL, Lane.SHARED_MODEL)):
        return False
    has_model = lane is Lane.SHARED_MODEL or bool(total.mass.any())
    return has_model and len(state.accounts[stripe_index].compute_narrow_total().mass) > 0


def round_mass(context: Context, stripe_index: int, mass: Float64Array) -> bytes:
    stripe = context.state.stripes[stripe_index]
    if not len(mass):
        return encode_exact(np.zeros(stripe.size), stripe.bounds)
    rounded = round_update(context.state, stripe_index, context.settings.agreement_tolerance, mass, context.rng)
    return encode_fixed_point(rounded, stripe.bounds)


def _merge_kinds(first: UploadKind, second: UploadKind) -> UploadKind | None:
    """Return the kind of one upload with entries of both kinds, if they may share one.

    Held entries do whatever they doubt, since other authors may need the later ones to hide theirs.
    """
    if not (first.needs_full_batch and second.needs_full_batch):
        return first if first == second else None
    doubted_ids = tuple(sorted({*first.doubted_ids, *second.doubted_ids}))
    return replace(first, doubted_ids=doubted_ids, is_replacement=first.is_replacement or second.is_replacement)


class Author:
    def __init__(self, context: Context, tracker: OwnerTracker, replica: Replica, stripe_index: int) -> None:
        self._context = context
        self._tracker = tracker
        self._replica = replica
        self._stripe = context.state.stripes[stripe_index]
        # Of the last offer: the manifest, the kind, and whether this peer was slow or stopping.
        self._offered: tuple[Manifest, UploadKind, bool, bool] | None = None
        self._offered_accounts = ref(replica.accounts)
        self._repeats = OfferRepeats(context)
        # The replica against which the rounding remainder was last checked.
        self._checked_accounts: AccountSet | None = None
        self._checked_progress: ref[Progress] | None = None
        self._resumed_ids, self._resumed_account_ids = self.log.list_entry_ids(), set(replica.accounts.by_id)
        # When the joined model was last not in doubt about a silent account.
        self._undoubted_at = context.clock.now

    @property
    def log(self) -> AuthorLog:
        return self._context.state.logs[self._stripe.index]

    @property
    def has_regressed(self) -> bool:
        """Whether an entry has dropped out of the estimate, because its tentative sum no longer counts."""
        return any(each in self.log.list_entry_ids() and not self._is_published(each) for each in self.log.counted_ids)

    @property
    def has_uncounted_mass(self) -> bool:
        """Whether an update is unsealed, or the replica lacks more of an entry than the tolerance."""
        return self.log.unsealed_indexes is not None or not all(map(self._is_published, self.log.list_entry_ids()))

    @property
    def divisor_units(self) -> int:
        """The least divisor with which an owner may add this peer's updates."""
        state = self._context.state
        return min(state.weight_units, state.get_weight_units(self._stripe.index))

    def list_unpublished_indexes(self) -> list[IndexRange]:
        tolerance = self._context.settings.agreement_tolerance
        return self.log.list_missing_indexes(self._replica.accounts.total.manifest, tolerance)

    def take_offer(self, offerer: Offerer) -> EntryOffer | None:
        """Return the offer to send now, if any."""
        route, accounts = self._tracker.route, self._replica.accounts
        self._save_counted_entries()
        if route is None or self._replica.synced_at is None or self._context.state.is_forked:
            return None
        if accounts is not self._checked_accounts:
            self._check_replica(accounts)
        elif ref(self._replica.progress) != self._checked_progress:
            self._adopt_trained_model()
            self._check_remainder()
        if self._may_be_sent_elsewhere(route.heartbeat.account_id):
            if self._replica.is_release_pending:
                return None
            self._doubt_resumed_entries()
        if route.heartbeat.account_id in accounts.by_id:
            self._round_unshared_model(route.heartbeat.account_id)
        if (selection := self._select_entries(route.heartbeat.account_id)) is None:
            return None
        content = selection.manifest, selection.kind, offerer.is_slow, offerer.is_stopping
        if (is_repeat := self._offered == content) and not self._is_repeat_due(offerer, route.heartbeat):
            return None
        self._offered, self._offered_accounts = content, ref(accounts)
        self._repeats.record_offer(route.heartbeat, accounts.heights, is_repeat=is_repeat)
        return self._create_offer(offerer, selection)

    def list_offers(self, offerer: Offerer, account_id: int) -> list[EntryOffer]:
        """Return an offer for each kind of entry. Pairs mixes them all at once, since each takes long to complete."""
        return [self._create_offer(offerer, each) for each in self._list_selections(account_id)]

    def prepare_upload(self, collection: Collection) -> Upload | None:
        self._repeats.record_invitation(self._replica.accounts.heights)
        selection = None if self._context.state.is_forked else self._select_upload(collection)
        if selection is not None and selection.has_unsealed:
            seal_entry(self._context, self._stripe.index)
            selection = self._select_upload(collection)
        if selection is None:
            return None
        has_own_update = any(entry.has_update and entry.update_indexes for entry in selection.entries)
        author_units = self._context.state.weight_units * has_own_update
        open_joins = self._find_open_join() if has_own_update else {}
        total = Sum(SumHeader(doubts=selection.doubts, author_weight_units=author_units, open_joins=open_joins))
        counted, bounds = self._replica.accounts.total.manifest, self._stripe.bounds
        terms = tuple(term for entry in selection.entries for term in entry.list_missing_terms(counted, bounds))
        for term in terms:
            total += Sum(term.header, term.mass if term.part.is_whole else self._round_part(term))
        commit = partial(self._save_slot, collection, selection.entries)
        if not selection.has_update:
            # Only a joined model hides another. A batch counts them as it counts the updates of a segment.
            has_model = selection.kind.lane is Lane.MODEL and bool(total.mass.any())
            return Upload(selection.kind, total.header, total.mass, False, commit, terms, b"\1" * has_model)
        context = self._context
        steps = compute_steps(context.state, self._stripe.index, context.settings.agreement_tolerance, total.mass)
        segments = find_updated_segments(self._stripe, total.mass, steps)
        data = (
            selection.entries[0].data if len(selection.entries) == len(terms) == 1 and terms[0].part.is_whole else b""
        )
        integers = decode_fixed_point(data, bounds) if data else None
        return Upload(selection.kind, total.header, total.mass, True, commit, terms, segments, integers=integers)

    def _is_repeat_due(self, offerer: Offerer, heartbeat: Heartbeat) -> bool:
        # A block's heartbeat arrives before the block, which probably has these entries.
        if self._replica.is_catching_up and self._replica.accounts is self._offered_accounts():
            return False
        return self._repeats.is_repeat_due(offerer, heartbeat, self._replica.accounts.heights)

    def _find_open_join(self) -> dict[int, int]:
        """Return this peer's weight by its join id, unless its join is final. A fork can also drop a final one."""
        state = self._context.state
        entry_id, join = EntryId(state.join_id, 0, 1), state.joins.get(state.join_id)
        units = sum(each.weight_units for each in self.log.entries if each.entry_id == entry_id)
        # The weight of a migrated directory, which has a new peer id, is in other entries.
        has_entry = state.peer_id == state.join_id or state.has_join_entry
        if not units and join and join.generation_number == state.generation_number and has_entry:
            units = 0 if entry_id.is_in(self._replica.accounts.final_header.manifest) else join.weight_units
        return {state.join_id: units} if units > 0 else {}

    def _round_part(self, term: Term) -> Float64Array:
        """Return the mass of `term` on a grid, which masks need."""
        steps = compute_part_steps(self._context.state, self._stripe.index, term.mass)
        return round_to_grid(term.compute_mass(), self._stripe.bounds, steps, self._context.rng)

    def _round_unshared_model(self, account_id: int) -> None:
        """Turn a joined model into mass, unless it can join the shared model of `account_id`, now or soon."""
        for entry in self.log.entries:
            if entry.lane is Lane.SHARED_MODEL and not self._may_become_shared(entry, account_id):
                shared = SharedModel.from_bytes(entry.data, self._stripe.size, entry.weight_units)
                mass, index = shared.compute_mass(), self._stripe.index
                # If an earlier upload may count, it has the exact mass, and a remainder would be in excess.
                data = (
                    encode_exact(mass, self._stripe.bounds) if entry.slots else round_mass(self._context, index, mass)
                )
                self._context.write(JoinRounded(self._stripe.index, entry.entry_id, data), False)

    def _is_shared(self, entry: Entry, account_id: int) -> bool:
        shared = self._replica.accounts.find_shared_model(account_id, entry.model_digest)
        return shared is not None and not self._find_doubts(entry, entry.entry_id.manifest, account_id)

    def _may_become_shared(self, entry: Entry, account_id: int) -> bool:
        if self._replica.accounts.find_shared_model(account_id, entry.model_digest) is None:
            return False
        clock = self._context.clock
        if all(map(self._tracker.is_alive, self._find_doubts(entry, entry.entry_id.manifest, account_id))):
            self._undoubted_at = clock.now
        return clock.now < self._undoubted_at + _SHARED_DOUBT_ROUNDS * clock.period_s

    def _may_be_sent_elsewhere(self, account_id: int) -> bool:
        """Return whether the original of a restored disk may have sent its entries to an account that nobody here has.

        It would have used `account_id` as well, if the disk had that at the start of this run. An overdue peer may be
        apart from all that the original has met, so the original may also have used any other account of the disk.
        """
        if self._replica.is_overdue:
            return bool(self._resumed_ids and self._resumed_account_ids - {account_id})
        heights = self._replica.unconfirmed_heights
        return bool(self._resumed_ids and heights and account_id not in heights)

    def _doubt_resumed_entries(self) -> None:
        slots = {RESUMED_ACCOUNT_ID: compute_doubt_end_round(self._context.clock.swarm_round)}
        self._context.save_record(SlotsAdded(self._stripe.index, self._resumed_ids, slots))
        self._resumed_ids = ()

    def _save_slot(self, collection: Collection, entries: tuple[Entry, ...]) -> bool:
        # An entry that has changed since the MemberReply may have a doubt that the sum would lack.
        if is_unchanged := all(entry in self.log.entries for entry in entries):
            entry_ids, slot = (
                tuple(entry.entry_id for entry in entries),
                {collection.account_id: collection.last_height},
            )
            self._context.counters["repeated_uploads"] += any(entry.has_update and entry.slots for entry in entries)
            self._context.save_record(SlotsAdded(self._stripe.index, entry_ids, slot))
        return is_unchanged

    def _adopt_trained_model(self) -> None:
        """Replace a joined model that does not count yet, of which only the weight would, and dilute the updates.

        An entry of an upgraded directory is no join. Its weight was in the swarm before the updates, so it adopts none.
        """
        context, index = self._context, self._stripe.index
        for entry in self.log.entries if self._replica.progress.branches else ():
            is_uncounted = not entry.entry_id.is_in(self._replica.accounts.total.manifest)
            if entry.lane is Lane.SHARED_MODEL or (entry.lane is Lane.MODEL and is_uncounted):
                author_id = entry.entry_id.author_id
                is_join = author_id == context.state.peer_id or JoinId(author_id) in context.state.joins
                lane, values = compute_adoption(context.state, index) if is_join else (Lane.MODEL, create_zero_mass())
                data = round_mass(context, index, values * to_float(entry.weight_units))
                if (lane, data) != (entry.lane, entry.data):
                    context.write(JoinAdopted(index, entry.entry_id, lane, data), False)

    def _save_counted_entries(self) -> None:
        """The record is in the batch of the block that counts them, which is synced."""
        known_ids = self.log.counted_ids
        entry_ids = tuple(each for each in self.log.list_entry_ids() if each in known_ids or self._is_published(each))
        if not set(entry_ids) <= set(known_ids):
            self._context.write(EntriesCounted(self._stripe.index, entry_ids), False)

    def _check_replica(self, accounts: AccountSet) -> None:
        """Seal what `accounts` has made due, such as a remainder that is too large for their model."""
        context, self._checked_accounts = self._context, accounts
        self._adopt_trained_model()
        if (
            self.log.unsealed_indexes
            and accounts.total.manifest.get_stop(context.state.peer_id) > self.log.sealed_label
        ):
            # A copy of this disk has sent some of them. Only an entry can be found in its sum, or replace that.
            seal_entry(context, self._stripe.index)
        self._check_remainder()

    def _check_remainder(self) -> None:
        """Seal the rounding remainder if updates or steps have shrunk a tensor so far that it is too large."""
        context, self._checked_progress = self._context, ref(self._replica.progress)
        tolerance = context.settings.agreement_tolerance
        if not self.has_uncounted_mass and has_excess_remainder(context.state, self._stripe.index, tolerance):
            context.counters["remainders_sealed"] += 1
            seal_entry(self._context, self._stripe.index)

    def _list_uncounted(self) -> list[Entry]:
        manifest = self._replica.accounts.total.manifest
        return [entry for entry in self.log.entries if not entry.entry_id.is_in(manifest)]

    def _is_published(self, entry_id: EntryId) -> bool:
        return entry_id.is_in(self._replica.accounts.total.manifest, self._context.settings.agreement_tolerance)

    def _create_offer(self, offerer: Offerer, selection: _Selection) -> EntryOffer:
        index, has_update = self._stripe.index, selection.has_update
        offer = offerer.create_offer(index, selection.manifest, selection.kind, has_update=has_update)
        return replace(offer, divisor_units=self.divisor_units) if has_update else offer

    def _select_upload(self, collection: Collection) -> _Selection | None:
        if self._context.settings.mixing != "pairs":
            return self._select_entries(collection.account_id)
        return next(
            (each for each in self._list_selections(collection.account_id) if each.kind == collection.kind), None
        )

    def _list_selections(self, account_id: int) -> list[_Selection]:
        selections: list[_Selection] = []
        while (selection := self._select_entries(account_id, [each.kind for each in selections])) is not None:
            selections.append(selection)
            # Until its weight counts, this peer's updates would be magnified.
            if any(each.weight_units and not self._is_published(each.entry_id) for each in selection.entries):
                break
        return selections

    def _select_entries(self, account_id: int, skipped_kinds: Sequence[UploadKind] = ()) -> _Selection | None:
        """Return the oldest entry that does not count, with all others of its kind, for the account `account_id`."""
        log, uncounted = self.log, self._list_uncounted()
        selection: _Selection | None = None
        for entry in uncounted:
            manifest = entry.entry_id.find_missing(self._replica.accounts.total.manifest)
            doubts = self._find_doubts(entry, manifest, account_id)
            # An owner that is alive soon decides the doubt, or hands its account over.
            if any(key != account_id and self._tracker.is_alive(key) for key in doubts):
                return selection
            if entry.lane is Lane.SHARED_MODEL and not self._is_shared(entry, account_id):
                return selection
            is_replacement = entry.entry_id.conflicts_with(self._replica.accounts.total.manifest)
            kind = UploadKind(
                entry.lane,
                tuple(sorted(doubts)),
                is_replacement,
                entry.has_update and self._holds_updates,
                entry.model_digest,
            )
            if kind in skipped_kinds:
                continue
            if selection is None:
                selection = _Selection(kind, (entry,), doubts, False, manifest)
            elif (merged := _merge_kinds(selection.kind, kind)) and not manifest.overlaps(selection.manifest):
                doubts = merge_heights(selection.doubts, doubts)
                selection = _Selection(
                    merged, (*selection.entries, entry), doubts, False, selection.manifest | manifest
                )
        if log.unsealed_indexes is None:
            return selection
        kind = UploadKind(Lane.UPDATE, needs_full_batch=self._holds_updates)
        if (
            kind in skipped_kinds
            or sum(not self._is_published(each.entry_id) for each in uncounted) >= _MAX_UNCOUNTED_COUNT
        ):
            return selection
        selection = selection or _Selection(kind, (), {}, False, Manifest())
        if _merge_kinds(selection.kind, kind) is None:
            return selection
        manifest = Manifest.from_range(self._context.state.peer_id, log.sealed_label, log.next_label)
        return replace(selection, has_unsealed=True, manifest=selection.manifest | manifest)

    @property
    def _holds_updates(self) -> bool:
        return self._context.settings.small_batch_policy == "hold"

    def _find_doubts(self, entry: Entry, manifest: Manifest, account_id: int) -> Heights:
        """Return the slots that may have the units `manifest` of `entry`. The owner of `account_id` checks its own."""
        accounts = self._replica.accounts
        undecided = {key: height for key, height in accounts.find_unreached(entry.slots).items() if key != account_id}
        return merge_heights(undecided, accounts.find_tentative_holders(manifest))
