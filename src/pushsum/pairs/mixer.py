"""One peer's part in the epochs that the owners' heartbeats name.

| This peer | In an epoch |
|---|---|
| has every block that the owner had at its start | copies its uncounted terms into its share, once, and exchanges |
| lacks such a block | exchanges, and adds its terms if it catches up while the epoch is open |
| is slow, and has a fast neighbor | stays out, and sends its terms to a proxy |
| has a budget, and a reachable neighbor without one | likewise, unless it is itself a proxy |

A share ends with its epoch. The originals stay with their authors, so dropping one loses nothing.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import decode_parts
from pushsum.accounts.sums import Lane, Term
from pushsum.base.contacts import Contact
from pushsum.pairs.epochs import Epochs
from pushsum.pairs.exchanges import Exchanges, Participation
from pushsum.pairs.partners import Partners
from pushsum.pairs.precision import Grid
from pushsum.pairs.proxy import Proxy, ProxyClient
from pushsum.pairs.share import Share
from pushsum.pairs.stripe import StripeComponents, prepare_upload
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Request
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.offers import EntryOffer, Offerer
from pushsum.wire.messages.pairs import Epoch, PairHalves, PairInvitation, ProxyRequest, TermConditions
from pushsum.wire.messages.shares import CallBody

# An author whose replica has been too far behind for this many epochs in a row uses a proxy for its next terms.
_MAX_MISSED_COUNT = 2
# Rests within the tolerance wait for the time of this many transfers, so that the last block has the links for itself.
_DEFERRAL_TRANSFER_COUNT, _MAX_DEFERRAL_ROUNDS = 32, 20


class _StripeMixer:
    def __init__(self, context: Context, neighbors: Neighbors, stripe: StripeComponents, has_budget: bool) -> None:
        self._context = context
        self._has_budget = has_budget
        self._stripe = stripe
        self.proxy = Proxy(context, stripe)
        self.client = ProxyClient(context, neighbors, stripe)
        # The collection ids of the epochs to which this peer has yet to add its terms.
        self._awaited_ids: set[int] = set()
        # By collection id, the lane of each running epoch that has this peer's own terms.
        self._entered: dict[int, Lane] = {}
        self._missed_count = 0
        # When this peer was last in an epoch of each lane.
        self._mixed_times: dict[Lane, float] = {}

    def is_deferred(self, offer: EntryOffer, transfer_s: float) -> bool:
        """Return whether `offer` has only rests that need not start an epoch yet. A half takes `transfer_s`."""
        clock, tolerance = self._context.clock, self._context.settings.agreement_tolerance
        if offer.manifest.data or offer.kind.lane is Lane.STEP:
            return False
        delay_s = min(_DEFERRAL_TRANSFER_COUNT * transfer_s, _MAX_DEFERRAL_ROUNDS * clock.period_s)
        is_small = sum(each.fraction for each in decode_parts(offer.manifest.parts)) <= tolerance
        mixed_at = self._mixed_times.get(offer.kind.lane, -math.inf)
        return is_small and delay_s > clock.period_s and clock.now < mixed_at + delay_s

    def needs_proxy(self, *, is_slow: bool) -> bool:
        route = self._stripe.tracker.route
        if not (is_slow or self._has_budget) or (route and route.next_hop_id == self._context.state.peer_id):
            return False
        proxies = self.client.list_proxies()
        if is_slow or not proxies:
            return bool(proxies)
        return proxies[0].capability is Capability.REACHABLE and not self.proxy.is_hosting

    def list_offers(self, offerer: Offerer) -> list[EntryOffer]:
        route = self._stripe.tracker.route
        return self._stripe.author.list_offers(offerer, route.heartbeat.account_id) if route else []

    def divert_offer(self, offer: EntryOffer, *, is_slow: bool) -> bool:
        """Send the terms of `offer` to a proxy if they need one. Return whether a proxy is responsible for them."""
        route = self._stripe.tracker.route
        # A second copy of a term would halve the fractions of all other authors.
        if offer.kind.lane in self._entered.values():
            return False
        if route is None or not self.needs_proxy(is_slow=is_slow or self._missed_count >= _MAX_MISSED_COUNT):
            delegated = self.client.find_delegated(offer.kind.lane)
            return delegated | offer.manifest.touched == delegated
        self.client.delegate_offer(offer, route.heartbeat)
        self._missed_count = 0
        return True

    def update_participations(
        self, previous: dict[int, Participation], epochs: Epochs, *, is_slow: bool
    ) -> dict[int, Participation]:
        """Return the participations in the stripe's present epochs, by collection id."""
        route, participations = self._stripe.tracker.route, {}
        for epoch in route.heartbeat.epochs if route is not None else ():
            key = epoch.collection.collection_id
            if (participation := previous.get(key)) is None:
                if self.needs_proxy(is_slow=is_slow):
                    continue
                task = next((each for each in epochs.list_running() if each.epoch.collection == epoch.collection), None)
                collection, context = epoch.collection, self._context
                grid = Grid(context.state, collection.stripe_index, collection.kind.lane, context.rng)
                participation = Participation(grid, Share(), task)
                self._awaited_ids.add(key)
            participations[key] = participation
            self._mixed_times[epoch.collection.kind.lane] = self._context.clock.now
            if epoch.is_open and self._has_caught_up(epoch):
                participation.share += self._copy_terms(epoch)
        self._missed_count += not self._awaited_ids <= participations.keys()
        self._awaited_ids.intersection_update(participations)
        self._entered = {key: lane for key, lane in self._entered.items() if key in participations}
        return participations

    def _has_caught_up(self, epoch: Epoch) -> bool:
        """Return whether the replica shows what the owner counts. One term that it counts would spoil the epoch."""
        replica = self._stripe.replica
        if epoch.collection.kind.lane is Lane.STEP:
            return replica.synced_at is not None and not replica.progress.find_unreached(epoch.version.heads)
        return replica.synced_at is not None and not replica.accounts.find_unreached(epoch.version.heights)

    def _copy_terms(self, epoch: Epoch) -> Share:
        """Return the terms that have yet to enter `epoch`: this peer's once, and those of slow peers as they arrive."""
        collection = epoch.collection
        sources: list[tuple[Sequence[Term], TermConditions]] = [
            (each.terms, each.body.conditions) for each in self.proxy.take_hosted(epoch)
        ]
        if collection.collection_id in self._awaited_ids:
            self._awaited_ids.remove(collection.collection_id)
            self._missed_count = 0
            delegated = self.client.find_delegated(collection.kind.lane)
            if upload := prepare_upload(self._context, self._stripe, collection, epoch.divisor_units, delegated):
                sources.append((upload.terms, TermConditions.from_header(upload.header)))
                self._entered[collection.collection_id] = collection.kind.lane
        shares = (
            Share.from_term(each, conditions)
            for terms, conditions in sources
            for each in terms
            if each.part not in epoch.excluded
        )
        return sum(shares, Share())


class Mixer:
    def __init__(
        self,
        context: Context,
        neighbors: Neighbors,
        list_contacts: Callable[[], Sequence[Contact]],
        epochs: Epochs,
        stripes: Sequence[StripeComponents],
        *,
        has_budget: bool,
    ) -> None:
        self._epochs = epochs
        self._exchanges = Exchanges(
            context, Partners(context, neighbors, list_contacts, [each.tracker for each in stripes])
        )
        self._stripes = [_StripeMixer(context, neighbors, each, has_budget) for each in stripes]

    @property
    def is_leading(self) -> bool:
        return bool(self._epochs.list_running())

    @property
    def has_slow_link(self) -> bool:
        return self._exchanges.speed.is_slow

    def handle_request(
        self, request: Request[CallBody], body: PairInvitation | PairHalves | ProxyRequest, *, is_slow: bool
    ) -> None:
        match body:
            case PairInvitation():
                is_out = all(each.needs_proxy(is_slow=is_slow) for each in self._stripes)
                self._exchanges.handle_invitation(request, body, is_slow=is_out)
            case PairHalves():
                self._exchanges.handle_halves(request, body)
            case ProxyRequest():
                self._stripes[body.collection.stripe_index].proxy.handle_request(request, body)

    def list_offers(self, due: EntryOffer, offerer: Offerer, *, is_slow: bool) -> list[EntryOffer]:
        """Return what to send to the owner now that an author's offer is `due`, and send the rest to a proxy."""
        stripe = self._stripes[due.stripe_index]
        if due.kind.lane is Lane.STEP:
            # The owner needs the weight of a trainer whose step a proxy has.
            is_diverted = bool(due.manifest) and not offerer.is_stopping and stripe.divert_offer(due, is_slow=is_slow)
            offers = [replace(due, manifest=Manifest()) if is_diverted else due]
        else:
            offers = [
                each
                for each in stripe.list_offers(offerer)
                if not stripe.is_deferred(each, self._exchanges.speed.duration_s)
                and (offerer.is_stopping or not stripe.divert_offer(each, is_slow=is_slow))
            ]
        return [replace(each, is_slow=False) for each in offers]

    def advance(self, *, is_slow: bool) -> list[EntryOffer]:
        """Enter and leave epochs, exchange, and settle. Return the offers that this peer makes as a proxy."""
        exchanges, offers = self._exchanges, []
        participations: dict[int, Participation] = {}
        for stripe in self._stripes:
            stripe.client.advance()
            proxied = stripe.proxy.take_offers(is_available=not stripe.needs_proxy(is_slow=is_slow))
            offers += [each for each in proxied if not stripe.is_deferred(each, exchanges.speed.duration_s)]
            participations |= stripe.update_participations(exchanges.participations, self._epochs, is_slow=is_slow)
        exchanges.participations = participations
        exchanges.advance()
        for each in participations.values():
            if each.task is not None and each.task.result is None:
                each.task.advance(each.share, exchanges.speed.duration_s, is_exchanging=exchanges.is_exchanging)
        self._epochs.remove_ended()
        return offers
