"""How a coordinator's configurations reach its members: as differences, and under flow control.

A broadcast of a whole configuration costs the square of the group's size. On a full link, unlimited broadcasts would
delay the replies that keep members in the group, and each member that gives up would cause another broadcast.
"""

from dataclasses import dataclass, field, replace

from pushsum.errors import ProtocolError
from pushsum.wire.configuration import GroupConfiguration, Member

_MAX_UNCONFIRMED_COUNT = 2
# The first report after a send may have crossed it.
_MAX_DUPLICATE_REPORT_COUNT = 1


@dataclass(frozen=True, slots=True)
class ConfigurationDelta:
    """A configuration, in terms of an earlier one of the same group."""

    group_id: int
    base_version: int
    version: int
    changed_members: tuple[Member, ...]
    # Indexes into the base's members followed by `changed_members`.
    member_indexes: tuple[int, ...]
    # For each stripe, an index into the new members.
    owner_indexes: tuple[int, ...]
    is_current: bool

    @classmethod
    def from_versions(cls, base: GroupConfiguration, new: GroupConfiguration) -> "ConfigurationDelta":
        changed = tuple(each for each in new.members if base.by_peer_id.get(each.contact.peer_id) != each)
        source_indexes, new_indexes = _index_members(base.members + changed), _index_members(new.members)
        member_indexes = tuple(source_indexes[peer_id] for peer_id in new_indexes)
        owner_indexes = tuple(new_indexes[peer_id] for peer_id in new.owner_ids)
        return cls(new.group_id, base.version, new.version, changed, member_indexes, owner_indexes, new.is_current)

    def apply_to(self, base: GroupConfiguration) -> GroupConfiguration | None:
        """Return the new configuration, or None if `base` is not this delta's."""
        if (base.group_id, base.version) != (self.group_id, self.base_version):
            return None
        members = _select_members(base.members + self.changed_members, self.member_indexes)
        if len(_index_members(members)) < len(members) or len(self.owner_indexes) != len(base.owner_ids):
            raise ProtocolError("a configuration delta needs distinct members, and an owner for each stripe")
        owner_ids = tuple(each.contact.peer_id for each in _select_members(members, self.owner_indexes))
        return replace(base, version=self.version, members=members, owner_ids=owner_ids, is_current=self.is_current)


ConfigurationUpdate = GroupConfiguration | ConfigurationDelta | None


@dataclass(slots=True)
class _Window:
    confirmed_version: int = 0
    unconfirmed_versions: list[int] = field(default_factory=list)
    duplicate_report_count: int = 0
    # What the member has once everything that was sent has arrived.
    base: GroupConfiguration | None = None


class ConfigurationSender:
    """Tracks which versions of one group's configuration each member has, or has been sent."""

    def __init__(self) -> None:
        self._windows: dict[int, _Window] = {}
        self._delta: ConfigurationDelta | None = None

    def remove_member(self, peer_id: int) -> None:
        self._windows.pop(peer_id, None)

    def record_report(self, peer_id: int, version: int) -> None:
        """Note the member's version, which is 0 if it has none. Repeated reports mean that later ones were lost."""
        window = self._windows.get(peer_id)
        if window is None:
            return
        window.duplicate_report_count += version == window.confirmed_version
        window.unconfirmed_versions = [each for each in window.unconfirmed_versions if each > version]
        is_lost = window.unconfirmed_versions and window.duplicate_report_count > _MAX_DUPLICATE_REPORT_COUNT
        if is_lost or version < window.confirmed_version:
            window.base, window.unconfirmed_versions = None, []
        window.confirmed_version = version

    def take_update(self, peer_id: int, configuration: GroupConfiguration) -> ConfigurationUpdate:
        """Return what to send to the member now, and count it as sent."""
        window = self._windows.setdefault(peer_id, _Window())
        base, is_full = window.base, len(window.unconfirmed_versions) >= _MAX_UNCONFIRMED_COUNT
        if base is configuration or is_full or peer_id not in configuration.by_peer_id:
            return None
        window.unconfirmed_versions.append(configuration.version)
        window.base, window.duplicate_report_count = configuration, 0
        if base is None:
            return configuration
        versions = base.version, configuration.version
        if self._delta is None or (self._delta.base_version, self._delta.version) != versions:
            self._delta = ConfigurationDelta.from_versions(base, configuration)
        return self._delta


def _index_members(members: tuple[Member, ...]) -> dict[int, int]:
    """Return the last index of each peer id."""
    return {member.contact.peer_id: index for index, member in enumerate(members)}


def _select_members(members: tuple[Member, ...], indexes: tuple[int, ...]) -> tuple[Member, ...]:
    if not all(0 <= index < len(members) for index in indexes):
        raise ProtocolError(f"the indexes of a configuration delta must be from 0 to {len(members) - 1}")
    return tuple(members[index] for index in indexes)
