"""What an owner has learned about recent authors: which are late, and which can add sums for others."""

from collections.abc import Sequence
from dataclasses import replace

from pushsum.accounts.manifest import Manifest
from pushsum.base.contacts import Contact
from pushsum.base.limits import BoundedDict
from pushsum.overlay.clock import Clock
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.offers import EntryOffer
from pushsum.wire.messages.trees import BatchPlan

_MAX_LATE_AUTHOR_COUNT, _MAX_CAPABLE_AUTHOR_COUNT = 65_536, 1024
# For a member that its batch has dropped, and for each member of a lost batch. At the third, it counts as slow.
_DROPPED_PENALTY, _LOST_PENALTY, _SLOW_PENALTY = 2, 1, 3
# From this, it has been late even among slow authors.
_SLOWEST_PENALTY = 8
# A late peer adds no sums for this long, and a capable one may add those of others for this long after its offer.
_EXCLUSION_ROUNDS, _CAPABLE_ROUNDS = 16, 12
# The peers of the last offers are often starved or far away, so they add no sums either.
_LATE_OFFER_FRACTION = 1 / 10


class AuthorHistory:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # All are by peer id.
        self._penalties = BoundedDict[int, int](_MAX_LATE_AUTHOR_COUNT)
        self._excluded_until = BoundedDict[int, float](_MAX_LATE_AUTHOR_COUNT)
        # Each with the time of its last collection, oldest first.
        self._capable = BoundedDict[int, tuple[Contact, float]](_MAX_CAPABLE_AUTHOR_COUNT)

    def classify_offer(self, offer: EntryOffer) -> EntryOffer:
        """Return `offer`, which is slow if its author has been late repeatedly."""
        if self._penalties.get(offer.author.peer_id, 0) < _SLOW_PENALTY:
            return offer
        return replace(offer, is_slow=True, capability=min(offer.capability, Capability.SLOW))

    def record_late_author(self, peer_id: int) -> None:
        """Count `peer_id` as slow, since its batch has named it as alive and late."""
        self._penalties.put(peer_id, max(self._penalties.get(peer_id, 0), _SLOW_PENALTY))

    def is_slowest(self, offer: EntryOffer) -> bool:
        """Return whether the author of `offer` needs a collection that drops nobody."""
        return self._penalties.get(offer.author.peer_id, 0) >= _SLOWEST_PENALTY

    def record_capable(self, offers: Sequence[EntryOffer]) -> None:
        """`offers` are in the order of their arrival."""
        capable = [each.author for each in offers if each.capability >= Capability.BUDGETED]
        for author in reversed(capable[:_MAX_CAPABLE_AUTHOR_COUNT]):
            self._capable.pop(author.peer_id, None)
            self._capable.put(author.peer_id, (author, self._clock.now))

    def list_capable(self, max_count: int) -> list[Contact]:
        """Return the capable authors of the latest collections, with the earliest offers first."""
        cutoff = self._clock.now - _CAPABLE_ROUNDS * self._clock.period_s
        authors = [author for author, time in self._capable.values() if time > cutoff and not self._is_excluded(author)]
        return authors[::-1][:max_count]

    def exclude_late_peers(self, offers: Sequence[EntryOffer], *, are_all_late: bool) -> list[EntryOffer]:
        """Return `offers`, in which the late and the last authors have too low a capability to add sums."""
        early_count = 0 if are_all_late else len(offers) - int(_LATE_OFFER_FRACTION * len(offers))
        return [
            replace(each, capability=min(each.capability, Capability.RELAYED))
            if index >= early_count or self._is_excluded(each.author)
            else each
            for index, each in enumerate(offers)
        ]

    def record_outcome(
        self, offers: Sequence[EntryOffer], batches: Sequence[BatchPlan], manifest: Manifest, *, may_be_late: bool
    ) -> list[EntryOffer]:
        """Return those of `offers` whose whole batch is missing from `manifest`, the result of their collection.

        Unless that `may_be_late`, it has ended before any straggler timeout, so no missing author is to blame.
        """
        author_ids = set(manifest.list_author_ids())
        missing = {
            each.author.peer_id: each
            for each in offers
            if each.author.peer_id not in author_ids and not manifest.overlaps(each.manifest)
        }
        for peer_id in author_ids.intersection(self._penalties):
            # After a slow collection, a single drop shows that it is still slow.
            if self._penalties.pop(peer_id) >= _SLOW_PENALTY:
                self._penalties.put(peer_id, _SLOW_PENALTY - _DROPPED_PENALTY)
        lost: list[EntryOffer] = []
        for batch in batches if missing else ():
            absent = [each for each in batch.members if each.peer_id in missing]
            if is_lost := len(absent) == len(batch.members):
                lost += [missing[each.peer_id] for each in absent]
            # An aggregator may know a lost sum, and must not see its retry, which can differ from it by one update.
            for peer in [batch.aggregator] if is_lost else absent * may_be_late:
                self._excluded_until.put(peer.peer_id, self._clock.now + _EXCLUSION_ROUNDS * self._clock.period_s)
            for peer in absent * may_be_late:
                penalty = self._penalties.get(peer.peer_id, 0) + (_LOST_PENALTY if is_lost else _DROPPED_PENALTY)
                self._penalties.put(peer.peer_id, _SLOWEST_PENALTY if missing[peer.peer_id].is_slow else penalty)
        return lost

    def _is_excluded(self, peer: Contact) -> bool:
        return peer.peer_id in self._excluded_until and self._clock.now < self._excluded_until[peer.peer_id]
