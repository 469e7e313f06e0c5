"""Ends the doubts about updates that this peer has recovered from a lost owner, and restores them if it returns.

A recovered update is pending again, so a later publish has it. On the owner's return, the refund of the compensation
can be published before that owner's sum is.
"""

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


class RecoveredDoubts(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        # By stripe index. The flows of these updates were lost with an earlier run.
        self._earlier_counts = {index: saved.sent_count for index, saved in self._state.publications.items()}
        # Both by the owner's incarnation and the stripe index: its peer id until the release, and then the doubts.
        self._owner_ids: dict[tuple[int, int], int] = {}
        self._released = BoundedDict[tuple[int, int], list[Doubt]](tuning.VIEW_SIZE * self._state.stripe_count)

    def record_recovery(self, owner: Contact, index: int) -> None:
        """Note that this peer has compensated an update of the stripe `index` that it had uploaded to `owner`."""
        self._owner_ids[owner.incarnation, index] = owner.peer_id

    def record_refund(self, channel: Channel, index: int) -> list[Doubt]:
        """Restore and return the doubts of the stripe `index`, if the refund on `channel` reverts their recovery."""
        if not channel.is_compensation:
            return []
        self._owner_ids.pop((channel.receiver, index), None)
        if doubts := self._released.pop((channel.receiver, index), []):
            self._writer.write(PublicationNoted(index, reduce(add_doubt, doubts, self._state.publications[index])))
        return doubts

    def release_doubts(self) -> list[Released]:
        """Return the releases of recovered stripes. Their updates are in doubt only once they have another owner."""
        releases = []
        for incarnation, index in list(self._owner_ids):
            if self._group.get_owner(index).incarnation != incarnation:
                owner_id, saved = self._owner_ids.pop((incarnation, index)), self._state.publications.get(index)
                doubts = [each for each in (saved.doubts if saved else ()) if each.holder_id == owner_id]
                if doubts and all(each.start >= self._earlier_counts.get(index, 0) for each in doubts):
                    self._released.put((incarnation, index), doubts)
                    releases.append(Released(index, owner_id))
        return releases
