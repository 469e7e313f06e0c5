"""Ends the doubts about updates that have been recovered from a lost owner.

A recovered update is pending again, here or in parts on all members, so a later publish has it. If the owner may not
return it in the same parts, that return restores the doubt: the refunds can be published before the update is.
"""

import math
from collections.abc import Container
from dataclasses import replace
from functools import reduce

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import PublicationNoted
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import Doubt
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.events import Released
from pushsum.mixing.member.publication import add_doubt

# The `Doubt.holder_id` of updates whose parts the other members compensate before the swarm time `Doubt.sent_at`.
MEMBERS_ID = 3


class RecoveredDoubts(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        # By stripe index, if any was unpublished. The flows of these updates were lost with an earlier run.
        self._earlier_counts = {
            index: saved.sent_count
            for index, saved in self._state.publications.items()
            if saved.doubts or saved.published_count < saved.sent_count
        }
        # By the incarnation of an owner whose flows an earlier mixer has recorded, that mixer's `_earlier_counts`.
        self._inherited_counts: dict[int, dict[int, int]] = {}
        # Both by the owner's incarnation and the stripe index. The first has its peer id and the swarm time of release.
        self._due: dict[tuple[int, int], tuple[int, float]] = {}
        self._released = BoundedDict[tuple[int, int], list[Doubt]](tuning.VIEW_SIZE * self._state.stripe_count)
        # By stripe index, for the doubts with `MEMBERS_ID`.
        self._release_times = {
            index: each.sent_at for index in self._state.publications for each in self._list_doubts(index, MEMBERS_ID)
        }

    def inherit_owner(self, previous: "RecoveredDoubts", incarnation: int) -> None:
        """Note that the flows with the owner `incarnation` have outlasted the mixer of `previous`."""
        self._inherited_counts[incarnation] = previous._get_earlier_counts(incarnation)

    def list_inherited_owners(self) -> list[int]:
        return list(self._inherited_counts)

    def remove_owner(self, incarnation: int) -> None:
        self._inherited_counts.pop(incarnation, None)

    def record_recovery(self, owner: Contact, index: int) -> None:
        """Note that this peer has compensated an update of the stripe `index` that it had uploaded to `owner`."""
        self._due.setdefault((owner.incarnation, index), (owner.peer_id, self._clock.swarm_time))
        self.mark_reversible(owner, index)

    def mark_reversible(self, owner: Contact, index: int) -> None:
        """Restore the doubts of the stripe `index` if `owner` returns, since no part may cancel the refund."""
        self._released.put((owner.incarnation, index), self._released.get((owner.incarnation, index), []))

    def record_sum(self, owner: Contact, index: int, due_at: float) -> None:
        """Note that an update of the stripe `index` is in a sum of `owner` that is compensated by swarm time `due_at`.

        If `due_at` is infinite, the update stays in doubt.
        """
        self._due[owner.incarnation, index] = owner.peer_id, due_at + self._clock.period_s

    def record_checkpoint(self, owner: Contact, unpublished_stripes: Container[int], due_at: float) -> None:
        """Note that `owner` had published all uploads except those of `unpublished_stripes`, perhaps without a report.

        Members that have missed the publish compensate it by the swarm time `due_at`.
        """
        for index in self._state.publications:
            if index not in unpublished_stripes and self._list_doubts(index, owner.peer_id):
                self.record_sum(owner, index, due_at)

    def record_refund(self, channel: Channel, index: int) -> list[Doubt]:
        """Restore and return the doubts of the stripe `index`, if the refund on `channel` reverts their recovery."""
        if not channel.is_compensation:
            return []
        self._due.pop((channel.receiver, index), None)
        if doubts := self._released.pop((channel.receiver, index), []):
            self._writer.write(PublicationNoted(index, reduce(add_doubt, doubts, self._state.publications[index])))
        return doubts

    def release_doubts(self) -> list[Released]:
        """Return the releases of recovered stripes. Their updates are in doubt only once they have another owner."""
        releases = []
        for (incarnation, index), (owner_id, release_at) in list(self._due.items()):
            if self._group.get_owner(index).incarnation == incarnation:
                continue
            del self._due[incarnation, index]
            doubts = self._list_doubts(index, owner_id)
            is_whole = all(each.start >= self._get_earlier_counts(incarnation).get(index, 0) for each in doubts)
            if not doubts or not is_whole or release_at == math.inf:
                continue
            if (incarnation, index) in self._released:
                self._released.put((incarnation, index), doubts)
            if release_at <= self._clock.swarm_time:
                releases.append(Released(index, owner_id))
            else:
                self._move_to_members(index, owner_id, release_at)
        for index, release_at in list(self._release_times.items()):
            if release_at <= self._clock.swarm_time:
                del self._release_times[index]
                releases.append(Released(index, MEMBERS_ID))
        return releases

    def _move_to_members(self, index: int, owner_id: int, release_at: float) -> None:
        """Save that the stripe's doubts with `owner_id` are released at the swarm time `release_at`."""
        saved, moved = self._state.publications[index], self._list_doubts(index, owner_id, MEMBERS_ID)
        release_at = self._release_times[index] = max(release_at, self._release_times.get(index, release_at))
        saved = replace(saved, doubts=tuple(each for each in saved.doubts if each not in moved))
        doubts = (replace(each, holder_id=MEMBERS_ID, sent_at=release_at) for each in moved)
        self._writer.write(PublicationNoted(index, reduce(add_doubt, doubts, saved)))

    def _get_earlier_counts(self, incarnation: int) -> dict[int, int]:
        return self._inherited_counts.get(incarnation, self._earlier_counts)

    def _list_doubts(self, index: int, *holder_ids: int) -> list[Doubt]:
        saved = self._state.publications.get(index)
        return [each for each in saved.doubts if each.holder_id in holder_ids] if saved else []
