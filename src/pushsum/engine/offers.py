"""Forwards offers to their stripe's owner, each to the neighbor from which the owner's heartbeat came first."""

from pushsum.engine.stripe import StripeInstance
from pushsum.metrics.collector import MetricCollector
from pushsum.roster.context import Context
from pushsum.roster.owners import OwnerRoute
from pushsum.wire.messages.offers import MAX_OFFER_COUNT, MAX_OFFER_HOP_COUNT, EntryOffer, OfferList

_POSITION_BIT_COUNT = 32
# A peer moves to other batches after about this many uploads of the whole model. Each move costs handshakes.
_UPLOADS_PER_POSITION = 16


class OfferRouter:
    def __init__(self, context: Context, stripes: list[StripeInstance], metrics: MetricCollector) -> None:
        self._context = context
        self._stripes = stripes
        self._metrics = metrics
        # By the peer id of the next hop. It is emptied in each batch of events.
        self._queued: dict[int, list[tuple[EntryOffer, int]]] = {}
        # `EntryOffer.position` for all stripes, so that they share their batches' connections and mask secrets.
        self.position = context.rng.getrandbits(_POSITION_BIT_COUNT)

    @property
    def rank_fraction(self) -> float:
        return self.position / (1 << _POSITION_BIT_COUNT)

    def record_upload(self) -> None:
        if self._context.rng.random() * _UPLOADS_PER_POSITION * len(self._stripes) < 1:
            self.position = self._context.rng.getrandbits(_POSITION_BIT_COUNT)

    def route_offer(self, offer: EntryOffer, hop_count: int) -> None:
        """Take or queue `offer`. One that has no route is dropped, and its author repeats it at the next heartbeat."""
        stripe = self._stripes[offer.stripe_index]
        if (term := stripe.ownership.term) is not None and offer.metrics is not None:
            self._metrics.handle_offer(offer, offer.metrics)
        elif term is not None:
            stripe.ownership.handle_offer(term, offer)
        elif (route := stripe.tracker.route) is not None and hop_count < MAX_OFFER_HOP_COUNT:
            self._queued.setdefault(self._choose_next_hop(offer, route), []).append((offer, hop_count))

    def _choose_next_hop(self, offer: EntryOffer, route: OwnerRoute) -> int:
        """An announcement must reach the owner before its next block, so it bypasses a forwarder that has stopped."""
        connections = self._context.connections
        is_announcement = offer.announcement is not None and not offer.manifest
        is_forwarded = route.next_hop_id != route.heartbeat.owner.peer_id
        if not (is_announcement and is_forwarded) or connections.get_by_peer_id(route.next_hop_id) is not None:
            return route.next_hop_id
        peer_ids = [each.contact.peer_id for each in connections if each.can_mix]
        return self._context.rng.choice(peer_ids) if peer_ids else route.next_hop_id

    def send_offers(self) -> None:
        connections, queued, self._queued = self._context.connections, self._queued, {}
        for peer_id, offers in queued.items():
            if (connection := connections.get_by_peer_id(peer_id)) is not None:
                for start in range(0, len(offers), MAX_OFFER_COUNT):
                    connections.send(connection, OfferList(tuple(offers[start : start + MAX_OFFER_COUNT])))
