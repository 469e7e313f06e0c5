"""A slow peer stays out of the epochs, and sends its terms once to one fast neighbor, which offers them in its place.

    slow peer -- ProxyRequest --> proxy      which answers once its replica counts every term

The proxy keeps them only in memory. If the call fails, the author sends them to another neighbor.
"""

import math
from dataclasses import dataclass, replace
from functools import reduce
from operator import or_

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane, Term, decode_mass, encode_mass
from pushsum.aggregation.collector import SLOT_HEIGHT_COUNT
from pushsum.base.weights import to_float
from pushsum.errors import ProtocolError
from pushsum.pairs.stripe import StripeComponents, prepare_upload
from pushsum.roster.context import Context
from pushsum.roster.limit_checks import check_upload
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.collections import Capability, Collection, UploadKind
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.offers import EntryOffer, Offerer
from pushsum.wire.messages.pairs import Epoch, ProxyRequest, TermConditions
from pushsum.wire.messages.reports import Heartbeat
from pushsum.wire.messages.shares import CallBody

# For each stripe.
_MAX_HOSTED_COUNT = 32


@dataclass(slots=True)
class _Delegation:
    call: Call[CallBody]
    kind: UploadKind
    manifest: Manifest
    # Once this peer's replica is as recent as this time, it shows the outcome.
    obsolete_at: float = math.inf


class ProxyClient:
    """The slow peer's side, for one stripe."""

    def __init__(self, context: Context, neighbors: Neighbors, stripe: StripeComponents) -> None:
        self._context = context
        self._neighbors = neighbors
        self._stripe = stripe
        self._delegations: list[_Delegation] = []

    def list_proxies(self) -> list[Neighbor]:
        """Return the fast neighbors, and only the reachable ones without a budget if there are any."""
        fast = [each for each in self._neighbors.linked if each.capability > Capability.SLOW]
        return [each for each in fast if each.capability is Capability.REACHABLE] or fast

    def find_delegated(self, lane: Lane) -> Manifest:
        """Return the labels of the steps that proxies have, if `lane` is that of steps, or else of the entries."""
        pending = (each.manifest.touched for each in self._list_delegations(lane) if not each.call.is_finished)
        return reduce(or_, pending, Manifest())

    def advance(self) -> None:
        synced_at = -math.inf if self._stripe.replica.synced_at is None else self._stripe.replica.synced_at
        for delegation in self._delegations:
            if delegation.call.is_finished:
                now = self._context.clock.now if delegation.call.reply is not None else -math.inf
                delegation.obsolete_at = min(delegation.obsolete_at, now)
        self._delegations = [each for each in self._delegations if synced_at < each.obsolete_at]

    def delegate_offer(self, offer: EntryOffer, heartbeat: Heartbeat) -> None:
        """Send the terms of `offer` that no proxy has to a random one, unless earlier ones have yet to count at all."""
        context, proxies, earlier = self._context, self.list_proxies(), self._list_delegations(offer.kind.lane)
        replica, delegated = self._stripe.replica, reduce(or_, (each.manifest for each in earlier), Manifest())
        counted = replica.progress.manifest if offer.kind.lane is Lane.STEP else replica.accounts.total.manifest
        is_waiting = any(each.kind == offer.kind and not each.manifest.overlaps(counted) for each in earlier)
        if not proxies or is_waiting or delegated.touched | offer.manifest.touched == delegated.touched:
            return
        # The slot must outlast those of the epochs in which the proxy offers the terms.
        last_height = heartbeat.height + 2 * SLOT_HEIGHT_COUNT
        collection = Collection(0, offer.stripe_index, heartbeat.account_id, last_height, offer.kind)
        if (upload := prepare_upload(context, self._stripe, collection, offer.divisor_units, delegated)) is None:
            return
        terms = upload.terms
        headers = tuple((each.part, each.weight_units) for each in terms)
        payloads = [encode_mass(each.mass, context.get_bounds(collection)) for each in terms]
        request = ProxyRequest(collection, headers, TermConditions.from_header(upload.header), offer.divisor_units)
        call = context.calls.start_call(context.rng.choice(proxies).contact, request, payloads)
        self._delegations.append(_Delegation(call, offer.kind, Manifest.from_parts(each.part for each in terms)))
        context.counters.update(["shares_sent", "proxied_uploads"])

    def _list_delegations(self, lane: Lane) -> list[_Delegation]:
        return [each for each in self._delegations if (each.kind.lane is Lane.STEP) == (lane is Lane.STEP)]


@dataclass(slots=True, eq=False)
class Hosted:
    request: Request[CallBody]
    body: ProxyRequest
    terms: list[Term]
    received_at: float
    offered_for: Heartbeat | None = None
    # The collection id of the last epoch that has its terms.
    entered_id: int | None = None

    @property
    def manifest(self) -> Manifest:
        return Manifest.from_parts(each.part for each in self.terms)


class Proxy:
    """The fast peer's side, for one stripe."""

    def __init__(self, context: Context, stripe: StripeComponents) -> None:
        self._context = context
        self._stripe = stripe
        self._hosted: list[Hosted] = []

    @property
    def is_hosting(self) -> bool:
        return bool(self._hosted)

    def handle_request(self, request: Request[CallBody], body: ProxyRequest) -> None:
        if len(request.payloads) != len(body.terms):
            raise ProtocolError(f"a ProxyRequest must have {len(body.terms)} payloads, got {len(request.payloads)}")
        if (lane := body.collection.kind.lane) not in (Lane.MODEL, Lane.SHARED_MODEL, Lane.UPDATE, Lane.STEP):
            raise ProtocolError(f"a ProxyRequest must have entries or steps, got the lane {lane.name}")
        masses = [decode_mass(data, self._context.get_bounds(body.collection)) for data in request.payloads]
        terms = [Term(part, weight_units, mass) for (part, weight_units), mass in zip(body.terms, masses, strict=True)]
        hosted = Hosted(request, body, terms, self._context.clock.now)
        if (sender := self._context.connections.get_by_contact(request.sender)) is not None:
            author_units = body.conditions.author_weight_units, sum(body.conditions.open_joins.values())
            weight_units = max(*author_units, *(each.weight_units for each in terms))
            check_upload(sender, lane, hosted.manifest, weight_units, has_update=body.divisor_units > 0)
        is_step = lane is Lane.STEP
        # An author that has restarted sends its terms again.
        for other in [each for each in self._hosted if each.manifest.overlaps(hosted.manifest)]:
            if (other.body.collection.kind.lane is Lane.STEP) == is_step:
                self._hosted.remove(other)
                other.request.refuse()
                hosted.entered_id = other.entered_id
        if len(self._hosted) >= _MAX_HOSTED_COUNT:
            request.refuse()
            return
        self._hosted.append(hosted)
        self._context.counters["shares_received"] += 1

    def take_hosted(self, epoch: Epoch) -> list[Hosted]:
        """Return what has yet to enter `epoch`, whose slot must lie within the author's."""
        collection, taken = epoch.collection, []
        for hosted in self._hosted:
            slot = hosted.body.collection
            if hosted.body.divisor_units > epoch.divisor_units:
                continue
            is_match = (slot.account_id, slot.kind) == (collection.account_id, collection.kind)
            if (
                is_match
                and collection.last_height <= slot.last_height
                and hosted.entered_id != collection.collection_id
            ):
                hosted.entered_id = collection.collection_id
                hosted.terms = self._list_missing_terms(hosted.terms, slot.kind)
                taken.append(hosted)
        return taken

    def take_offers(self, *, is_available: bool) -> list[EntryOffer]:
        """Answer the requests that have ended, and return the offers that are due for the others."""
        route, offers = self._stripe.tracker.route, []
        for hosted in list(self._hosted):
            if route is not None and hosted.offered_for is route.heartbeat and self._stripe.replica.is_catching_up:
                continue
            previous_parts = [each.part for each in hosted.terms]
            hosted.terms = self._list_missing_terms(hosted.terms, hosted.body.collection.kind)
            if not hosted.terms:
                self._hosted.remove(hosted)
                hosted.request.send_reply(Confirmation())
            elif not is_available or route is None or self._is_expired(hosted, route.heartbeat):
                self._hosted.remove(hosted)
                hosted.request.refuse()
            elif hosted.offered_for is not route.heartbeat or previous_parts != [each.part for each in hosted.terms]:
                hosted.offered_for = route.heartbeat
                offers.append(_create_offer(hosted))
        return offers

    def _list_missing_terms(self, terms: list[Term], kind: UploadKind) -> list[Term]:
        replica = self._stripe.replica
        counted = replica.progress.manifest if kind.lane is Lane.STEP else replica.accounts.total.manifest
        missing = [replace(each, part=part) for each in terms for part in counted.list_missing_parts(each.part)]
        # Only the author can send a shorter range of steps, or a replacement.
        return [each for each in missing if kind.is_replacement or not each.header.manifest.overlaps(counted)]

    def _is_expired(self, hosted: Hosted, heartbeat: Heartbeat) -> bool:
        clock, slot = self._context.clock, hosted.body.collection
        has_slot = heartbeat.account_id == slot.account_id and heartbeat.height + SLOT_HEIGHT_COUNT <= slot.last_height
        # Its author drops a stale step, which must then not be published.
        is_stale = clock.now > hosted.received_at + clock.staleness_limit_s / 2
        is_stale |= slot.kind.model_digest != self._stripe.replica.progress.origin_digest
        return (is_stale and slot.kind.lane is Lane.STEP) or not has_slot


def _create_offer(hosted: Hosted) -> EntryOffer:
    collection, manifest = hosted.body.collection, hosted.manifest
    step_weight = to_float(hosted.terms[0].weight_units) if collection.kind.lane is Lane.STEP else 0.0
    offerer = Offerer(hosted.request.sender, Capability.SLOW, 0, False)
    offer = offerer.create_offer(
        collection.stripe_index, manifest, collection.kind, has_update=True, step_weight=step_weight
    )
    return replace(offer, divisor_units=hosted.body.divisor_units)
