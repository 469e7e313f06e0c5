"""A member's side of the batches of fleet metrics: it offers its closed windows, and answers aggregators.

For an owner it uploads a copy of its entry, as often as it is asked. As cover for a stopping neighbor it gives away a
secret fraction of its examples. The rest stays in its entry, so a window never needs to know which cover has arrived.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane, SumHeader
from pushsum.base.arrays import Float64Array
from pushsum.base.limits import BoundedDict
from pushsum.codec.exact import encode_exact
from pushsum.codec.masked_sums import mask_values
from pushsum.codec.masking import MaskKeys
from pushsum.metrics.state import MaskedUpload, MetricsState
from pushsum.metrics.totals import VECTOR_EXTENT, encode_vector, hash_name, scale_totals
from pushsum.roster.context import Context
from pushsum.rpc.calls import Request
from pushsum.wire.messages.batches import MassRequest, MemberReply
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.metrics import (
    MAX_NAME_COUNT,
    MIN_CONTRIBUTOR_COUNT,
    Census,
    MetricLayout,
    MetricSum,
    MetricTotal,
    OfferedWindow,
)
from pushsum.wire.messages.offers import EntryOffer, Offerer
from pushsum.wire.messages.shares import CallBody

METRIC_KIND = UploadKind(Lane.METRIC)
# An offer can be lost on its way, so it is repeated until an aggregator takes the upload.
_OFFER_INTERVAL_ROUNDS = 2
_MAX_OFFERS_PER_OWNER = 4
_COVER_FRACTIONS = (0.1, 0.5)
_MAX_COVER_COUNT = 64 * MAX_NAME_COUNT
PROMISE_TIMEOUT_S = 0.5


@dataclass(slots=True)
class _Offering:
    owner_incarnation: int
    remaining_count: int = _MAX_OFFERS_PER_OWNER
    due_at: float = -math.inf


class MetricAuthor:
    def __init__(self, context: Context, state: MetricsState, get_keys: Callable[[], MaskKeys]) -> None:
        self._context = context
        self._state = state
        self._get_keys = get_keys
        # By `end_round_index`.
        self._offerings: dict[int, _Offering] = {}
        # These two are by collection id: the entries of this peer's own stop, and the window and totals of its cover.
        self.stopping_entries: dict[int, MetricSum] = {}
        self._covers = BoundedDict[int, tuple[int, dict[str, MetricTotal]]](_MAX_COVER_COUNT)
        # By collection id, the time until which a request for a promised upload is expected.
        self._promises = BoundedDict[int, float](_MAX_COVER_COUNT)

    @property
    def promised_until(self) -> float:
        """A stop should not take the peer's values before this time, or it would make another's batch fail."""
        return max(self._promises.values(), default=-math.inf)

    def promise_upload(self, collection_id: int) -> None:
        self._promises.put(collection_id, self._context.clock.now + PROMISE_TIMEOUT_S)

    def take_offers(self, offerer: Offerer, owner_incarnation: int) -> list[EntryOffer]:
        """Return the offers to send now. Each new owner gets them again, since it may lack the sums of the last."""
        clock, offers, previous, self._offerings = self._context.clock, [], self._offerings, {}
        for end_round in sorted(self._state.active_end_rounds & self._state.entries.keys()):
            offering = previous.get(end_round)
            if offering is None or offering.owner_incarnation != owner_incarnation:
                offering = _Offering(owner_incarnation)
            self._offerings[end_round] = offering
            if offering.remaining_count and clock.is_due(offering.due_at):
                offering.remaining_count -= 1
                offering.due_at = clock.now + _OFFER_INTERVAL_ROUNDS * clock.period_s
                content = self._state.entries[end_round].content
                offer = offerer.create_offer(0, content.manifest, METRIC_KIND, has_update=bool(content.totals))
                window = OfferedWindow(end_round, content.round_count, "\n".join(content.totals).encode())
                offers.append(replace(offer, metrics=window))
        return offers

    def take_back_cover(self, collection_id: int) -> None:
        """Return the cover to its entry. If that has left this peer or can no longer change, make it a sum."""
        if (cover := self._covers.pop(collection_id, None)) is None:
            return
        state, (end_round, totals) = self._state, cover
        if totals.keys() <= state.find_divisible_totals(end_round).keys():
            state.adjust_totals(end_round, totals, 1)
        else:
            self.count_exposure()
            manifest = state.create_manifest()
            state.hold_sum(MetricSum(end_round, state.schedule.window_rounds, manifest, totals=totals))

    def handle_member_request(self, request: Request[CallBody], collection: Collection, layout: MetricLayout) -> None:
        # A second invitation shows that the first attempt has failed.
        self.take_back_cover(collection.collection_id)
        if (entry := self._state.entries.get(layout.end_round_index)) is not None:
            entry.collection_ids.discard(collection.collection_id)
            entry.unconfirmed_upload = entry.unconfirmed_upload if entry.collection_ids else None
        if (content := self._find_entry(collection, layout)) is not None:
            manifest, has_values = content.manifest, bool(_select_totals(content.totals, layout))
        elif self._find_cover_totals(layout):
            # It tells the stopping peer whose cover its sum has.
            manifest, has_values = Manifest.from_range(self._context.state.peer_id, 0, 1), True
        else:
            request.refuse()
            return
        if collection.collection_id not in self.stopping_entries:
            self.promise_upload(collection.collection_id)
        request.send_reply(MemberReply(SumHeader(manifest), has_values, self._get_keys().public_key, VECTOR_EXTENT))

    def handle_mass_request(self, request: Request[CallBody], body: MassRequest, layout: MetricLayout) -> None:
        masks, bounds = body.masks, self._context.get_bounds(body.collection)
        self._promises.pop(body.collection.collection_id, None)
        is_hidden = masks is not None and body.update_count >= MIN_CONTRIBUTOR_COUNT
        if (vector := self._take_vector(body.collection, layout, is_hidden=is_hidden)) is None:
            request.refuse()
        elif masks is None:
            request.send_reply(Confirmation(), [encode_exact(vector, bounds)])
        else:
            seeds = self._get_keys().derive_seeds(masks.batch_id, masks.previous_key, masks.next_key)
            request.send_reply(Confirmation(), [mask_values(vector, bounds, masks.batch_format, seeds)])
            if not layout.is_cover and (entry := self._state.entries[layout.end_round_index]).content.totals:
                collection_id, now = body.collection.collection_id, self._context.clock.now
                entry.unconfirmed_upload = MaskedUpload(request.sender, collection_id, masks.batch_id, now)

    def count_exposure(self) -> None:
        """Count that this peer's values have left it in a sum of fewer than MIN_CONTRIBUTOR_COUNT peers' values."""
        if self._context.settings.upload_mode == "masked" and self._context.connections:
            self._context.counters.update(("unmasked_metric_shares", "exposed_uploads"))

    def _take_vector(self, collection: Collection, layout: MetricLayout, *, is_hidden: bool) -> Float64Array | None:
        state, end_round = self._state, layout.end_round_index
        if (content := self._find_entry(collection, layout)) is not None:
            if not layout.is_cover:
                state.entries[end_round].collection_ids.add(collection.collection_id)
                state.recorder.mark_taken_values_sent()
                if (offering := self._offerings.get(end_round)) is not None:
                    offering.remaining_count = 0
                if not is_hidden and _select_totals(content.totals, layout):
                    self.count_exposure()
            return encode_vector(layout, content.census, content.totals)
        if not (is_hidden and (totals := self._find_cover_totals(layout))):
            return None
        cover = scale_totals(totals, Fraction(self._context.rng.uniform(*_COVER_FRACTIONS)))
        self._covers.put(collection.collection_id, (end_round, cover))
        state.adjust_totals(end_round, cover, -1)
        return encode_vector(layout, Census(), cover)

    def _find_entry(self, collection: Collection, layout: MetricLayout) -> MetricSum | None:
        if layout.is_cover:
            return self.stopping_entries.get(collection.collection_id)
        entry = self._state.entries.get(layout.end_round_index)
        return None if entry is None else entry.content

    def _find_cover_totals(self, layout: MetricLayout) -> dict[str, MetricTotal]:
        totals = _select_totals(self._state.find_divisible_totals(layout.end_round_index), layout)
        return totals if layout.is_cover else {}


def _select_totals(totals: dict[str, MetricTotal], layout: MetricLayout) -> dict[str, MetricTotal]:
    return {name: total for name, total in totals.items() if hash_name(name) in layout.name_hashes}
