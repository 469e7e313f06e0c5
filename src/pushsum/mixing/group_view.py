"""This peer's group, as all mixing components see it. Only the mixer changes it."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from pushsum.ledger.shares import Contact
from pushsum.wire.configuration import GroupConfiguration, Member


class GroupChange(NamedTuple):
    old: GroupConfiguration
    new: GroupConfiguration
    # The indexes of the stripes whose owner is another peer, or another incarnation of the same peer.
    moved_stripes: list[int]


class GroupView(Protocol):
    """The read-only interface of `GroupState`."""

    @property
    def configuration(self) -> GroupConfiguration: ...

    @property
    def own_member(self) -> Member:
        """This peer's entry in `configuration`, which may lag behind its ledger."""

    @property
    def owned_stripes(self) -> Sequence[int]:
        """The indexes of the stripes that this peer owns."""

    def get_owner(self, index: int) -> Contact:
        """Return the owner of the stripe `index`."""


class GroupState:
    def __init__(self, own_id: int, configuration: GroupConfiguration) -> None:
        self._own_id = own_id
        self.configuration = configuration

    @property
    def own_member(self) -> Member:
        return self.configuration.by_peer_id[self._own_id]

    @property
    def owned_stripes(self) -> Sequence[int]:
        return self.configuration.stripes_by_owner.get(self._own_id, ())

    def get_owner(self, index: int) -> Contact:
        return self.configuration.by_peer_id[self.configuration.owner_ids[index]].contact

    def replace_configuration(self, new: GroupConfiguration) -> GroupChange:
        """Make `new` the configuration, and return how it differs from the previous one."""
        incarnations = [self.get_owner(index).incarnation for index in range(len(new.owner_ids))]
        old, self.configuration = self.configuration, new
        moved_stripes = [index for index, each in enumerate(incarnations) if each != self.get_owner(index).incarnation]
        return GroupChange(old, new, moved_stripes)
