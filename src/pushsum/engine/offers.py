"""Forwards offers to their stripe's owner, each to the neighbor from which the owner's heartbeat came first.

The peers near an owner forward the offers of thousands, and a message costs as much as dozens of offers. So a busy
forwarder gathers them into few lists, and a busy owner advances once for several lists.
"""

from dataclasses import replace

from pushsum.base.limits import TokenBucket
from pushsum.engine.stripe import StripeInstance
from pushsum.metrics.collector import MetricCollector
from pushsum.overlay.connection import Connection
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_offer
from pushsum.roster.owners import OwnerRoute
from pushsum.wire.messages.offers import MAX_OFFER_COUNT, MAX_OFFER_HOP_COUNT, EntryOffer, OfferList
from pushsum.wire.packed_offers import RoutedOffer, decode_offers, encode_offers

_POSITION_BIT_COUNT = 32
# A peer moves to other batches after about this many uploads of the whole model. Each move costs handshakes.
_UPLOADS_PER_POSITION = 16
# After a burst of this many lists, a forwarder sends, and an owner advances, once in this many rounds.
_BURST_LIST_COUNT, _LIST_INTERVAL_ROUNDS = 32, 0.01


class OfferRouter:
    def __init__(self, context: Context, stripes: list[StripeInstance], metrics: MetricCollector) -> None:
        self._context = context
        self._stripes = stripes
        self._metrics = metrics
        # By stripe index.
        self._queued: dict[int, list[RoutedOffer]] = {}
        # Whether `_queued` has an offer of this peer or a full list, which do not wait for `_send_bucket`.
        self._is_urgent = False
        self._send_bucket, self._advance_bucket = TokenBucket(), TokenBucket()
        # `EntryOffer.position` for all stripes, so that they share their batches' connections and mask secrets.
        self.position = context.rng.getrandbits(_POSITION_BIT_COUNT)

    @property
    def rank_fraction(self) -> float:
        return self.position / (1 << _POSITION_BIT_COUNT)

    def record_upload(self) -> None:
        if self._context.rng.random() * _UPLOADS_PER_POSITION * len(self._stripes) < 1:
            self.position = self._context.rng.getrandbits(_POSITION_BIT_COUNT)

    def route_own_offer(self, offer: EntryOffer) -> None:
        """Move a retry to a random batch. In its usual one, the same peers would see nearly the same sum again."""
        if self._stripes[offer.stripe_index].uploader.is_retry(offer.kind.lane, offer.manifest):
            # The remainder selects the stripe that this peer aggregates.
            count = len(self._stripes)
            position = self._context.rng.randrange((1 << _POSITION_BIT_COUNT) // count) * count + offer.position % count
            offer = replace(offer, position=position)
        self.route_offer(offer, 0)

    def handle_list(self, sender: Connection, message: OfferList) -> bool:
        """Route the offers of `message`, and return whether `send_offers` is all that must follow now.

        Raise ProtocolError if one is invalid, or exceeds the limits of the certificate of `sender`.
        """
        resolve_contact = self._context.connections.resolve_contact
        for offer, hop_count in decode_offers(message):
            check_offer(sender, offer)
            author = resolve_contact(offer.author, sender)
            self.route_offer(offer if author is offer.author else replace(offer, author=author), hop_count + 1)
        is_owner = any(self._stripes[each.stripe_index].ownership.term for each in message.groups)
        return not (is_owner and self._try_take_token(self._advance_bucket))

    def route_offer(self, offer: EntryOffer, hop_count: int) -> None:
        """Take or queue `offer`. One that has no route is dropped, and its author repeats it."""
        stripe = self._stripes[offer.stripe_index]
        if (term := stripe.ownership.term) is not None and offer.metrics is not None:
            self._metrics.handle_offer(offer, offer.metrics)
        elif term is not None:
            stripe.ownership.handle_offer(term, offer)
        elif stripe.tracker.route is not None and hop_count < MAX_OFFER_HOP_COUNT:
            queued = self._queued.setdefault(offer.stripe_index, [])
            queued.append((offer, hop_count))
            self._is_urgent |= not hop_count or len(queued) >= MAX_OFFER_COUNT

    def send_offers(self) -> None:
        if not (self._queued and (self._is_urgent or self._try_take_token(self._send_bucket))):
            return
        queued, self._queued, self._is_urgent = self._queued, {}, False
        by_connection: dict[Connection, list[RoutedOffer]] = {}
        for stripe_index, offers in queued.items():
            if (route := self._stripes[stripe_index].tracker.route) and (connection := self._choose_next_hop(route)):
                by_connection.setdefault(connection, []).extend(offers)
        for connection, offers in by_connection.items():
            for message in encode_offers(offers):
                self._context.connections.send(connection, message)

    def _choose_next_hop(self, route: OwnerRoute) -> Connection | None:
        """Until the next heartbeat, offers bypass a forwarder that has stopped through any other peer."""
        connections = self._context.connections
        connection = connections.get_by_peer_id(route.next_hop_id)
        if connection is not None or route.next_hop_id == route.heartbeat.owner.peer_id:
            return connection
        others = [each for each in connections if each.can_mix]
        return self._context.rng.choice(others) if others else None

    def _try_take_token(self, bucket: TokenBucket) -> bool:
        """Take a token and return True, or schedule the timer for the next one."""
        clock = self._context.clock
        refill_s = _LIST_INTERVAL_ROUNDS * clock.period_s
        if not (has_token := bucket.try_take(clock.now, refill_s, _BURST_LIST_COUNT)):
            clock.schedule(bucket.compute_ready_time(refill_s, _BURST_LIST_COUNT))
        return has_token
