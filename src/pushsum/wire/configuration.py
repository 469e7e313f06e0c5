"""A group's members and owners, and the rules that a coordinator applies to them.

A configuration is soft state. If members disagree about it, mixing slows and nothing else happens.
"""

import enum
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.constraints import Range, check_one_per_stripe, check_range
from pushsum.errors import ProtocolError
from pushsum.ledger.shares import Contact
from pushsum.ledger.weights import MAX_PEER_UNITS, MAX_UNITS, PeerUnits, SignedPeerUnits

# Members move only to a group whose public members each serve this fraction fewer, since a move can cost a sync.
_MIN_IMBALANCE = 1 / 4
_MAX_TIMEOUT_FACTOR = 3
# Group ids must be exact as float64.
GROUP_ID_BIT_COUNT = 52


class Capability(enum.IntEnum):
    """Only the members with a group's highest capability coordinate it and own its stripes."""

    UNREACHABLE = 0
    LEAVING = 1
    SLOW = 2
    # Fast, but relaying for many others.
    BUSY = 3
    FAST = 4


class Connectivity(enum.IntEnum):
    # No punch has succeeded, so all of the member's traffic crosses the links of public peers.
    DEPENDENT = 0
    PUNCHING = 1
    PUBLIC = 2


@dataclass(frozen=True, slots=True)
class Member:
    contact: Contact
    weight: SignedPeerUnits
    # Zero once the member is ready to hand its weight over.
    joined_weight: PeerUnits
    capability: Capability
    # Whether it has installed the group's estimate, and whether it has then uploaded how its own differed.
    is_synced: bool
    is_merged: bool
    # Whether it has recently saved a step, and the weight of its steps in their mean.
    is_training: bool
    step_weight: PeerUnits
    # The weight that its pending mass is meant for. An owner that counts less returns its uploads.
    pending_weight: Annotated[int, Range(1, MAX_PEER_UNITS)]
    # What the member should hold. It sends any excess to the coordinator.
    target_weight: SignedPeerUnits = 0
    connectivity: Connectivity = Connectivity.PUNCHING
    # The part of `weight` that is provisional. None if the member or its coordinator does not know this field.
    provisional_weight: PeerUnits | None = None
    # Whether its own estimate was stale, and the difference is not published yet.
    is_stale: bool = False
    # Whether its stale mass goes up in installments, which gossip must spread meanwhile.
    has_installments: bool = False
    # Whether a returned part of a sum, or a late share, is pending and weighs enough to matter to the group's mean.
    has_heavy_correction: bool = False
    # Whether it has saved a step in this run, or as its last update. True if that is unknown.
    has_saved_step: bool = True
    # Whether it is training, and has an update to offer or will probably save another step.
    expects_step: bool = False
    # Whether its former group has merged to get weight for a member that has not arrived yet.
    awaits_member: bool = False
    # Whether its disk has rolled back, so that `joined_weight` is also that of another peer id.
    is_written_off: bool = False
    # That id, if it is known.
    former_peer_id: int | None = None

    @property
    def joined_peer_id(self) -> int:
        """The peer id under which its disk joined, which all copies of that disk share."""
        return self.former_peer_id or self.contact.peer_id

    @property
    def is_public(self) -> bool:
        return self.connectivity is Connectivity.PUBLIC and self.capability > Capability.SLOW

    @property
    def is_draining(self) -> bool:
        """Whether it is handing over, and still waits for the publish of its updates."""
        return self.capability is Capability.LEAVING and self.joined_weight > 0

    @property
    def is_dependent(self) -> bool:
        return self.connectivity is Connectivity.DEPENDENT


@dataclass(frozen=True, slots=True)
class GroupSummary:
    group_id: int
    coordinator: Contact
    size: Annotated[int, Range(1, 2**32)]
    capability: Capability
    is_current: bool
    weight: Annotated[int, Range(-MAX_UNITS, MAX_UNITS)]
    joined_weight: int
    # The fast public members, and the members that can connect directly only to those.
    public_count: int = 0
    dependent_count: int = 0

    @property
    def rank(self) -> tuple[int, ...]:
        """Of two groups that merge, the higher keeps its estimate."""
        return self.capability > Capability.UNREACHABLE, self.is_current, self.size, self.capability, self.group_id

    def check_invariants(self) -> None:
        check_range("public_count", self.public_count, 0, self.size)
        check_range("dependent_count", self.dependent_count, 0, self.size)


@dataclass(frozen=True)
class GroupConfiguration:
    # Random, and new for each coordinator.
    group_id: Annotated[int, Range(0, 2**GROUP_ID_BIT_COUNT)]
    version: int
    # The coordinator comes first.
    members: tuple[Member, ...]
    # A peer id for each stripe.
    owner_ids: Annotated[tuple[int, ...], check_one_per_stripe]
    is_current: bool

    @property
    def coordinator(self) -> Contact:
        return self.members[0].contact

    @cached_property
    def by_peer_id(self) -> dict[int, Member]:
        return {member.contact.peer_id: member for member in self.members}

    @cached_property
    def stripes_by_owner(self) -> dict[int, list[int]]:
        stripes: dict[int, list[int]] = {}
        for index, owner_id in enumerate(self.owner_ids):
            stripes.setdefault(owner_id, []).append(index)
        return stripes

    @cached_property
    def slow_ids(self) -> frozenset[int]:
        """The slow members that neither coordinate nor own a stripe."""
        peer_ids = {each.contact.peer_id for each in self.members[1:] if each.capability is Capability.SLOW}
        return frozenset(peer_ids.difference(self.owner_ids))

    @cached_property
    def members_per_owner(self) -> float:
        return len(self.members) / len(list_eligible(self.members))

    @cached_property
    def timeout_factor(self) -> int:
        """An owner of many dependent members fills its link with one publish, and a ping can then take a round."""
        max_count = tuning.OVERLOAD_MEMBER_COUNT * len(list_eligible(self.members))
        return min(_MAX_TIMEOUT_FACTOR, 1 + self.summary.dependent_count // max_count)

    @cached_property
    def weight(self) -> int:
        return sum(member.weight for member in self.members)

    @cached_property
    def provisional_weight(self) -> int:
        return sum(member.provisional_weight or 0 for member in self.members)

    @property
    def is_mostly_provisional(self) -> bool:
        """Whether the group holds no weight, or no more than it has provisional weight."""
        return self.summary.weight <= self.provisional_weight

    @cached_property
    def merged_weight(self) -> int:
        merged = (each for each in self.members if each.is_merged and not each.is_stale)
        return sum(each.weight - (each.provisional_weight or 0) for each in merged)

    @cached_property
    def joined_weight(self) -> int:
        return sum(member.joined_weight for member in self.members)

    @cached_property
    def stale_weight(self) -> int:
        """The weight whose stale mass is entering this group, or 0 if the group itself is not current."""
        return sum(member.weight for member in self.members if member.is_stale and self.is_current)

    @cached_property
    def training_weight(self) -> int:
        return sum(member.step_weight for member in self.members if member.is_training)

    @cached_property
    def expected_step_count(self) -> int:
        return sum(member.expects_step for member in self.members)

    @cached_property
    def is_mixed(self) -> bool:
        """Whether the group's mean reflects most of its weight, and more than one peer.

        The installments of stale members do not count against a current group, unless one has half of its weight.
        """
        max_stale_weight = self.weight // 2 if self.is_current and self.members[0].is_merged else 0
        merged = [
            each.weight
            for each in self.members
            if each.is_merged or (each.is_stale and each.is_synced and each.weight < max_stale_weight)
        ]
        return len(merged) > 1 and 0 < self.weight < 2 * sum(merged)

    @cached_property
    def has_pending_correction(self) -> bool:
        """Whether the group counts weight at its estimate, although that weight's own mass has yet to be summed."""
        members = [each for each in self.members if not each.has_installments]
        weight = sum(abs(each.weight) for each in members if not each.is_merged)
        return weight > tuning.MAX_LATE_FRACTION * self.weight > 0 or any(each.has_heavy_correction for each in members)

    @cached_property
    def has_installments(self) -> bool:
        return any(each.has_installments for each in self.members)

    @cached_property
    def is_forming(self) -> bool:
        """Whether the group is not mixed, and a member has yet to sync. With a handover, only a queued one counts."""
        if self.is_mixed:
            return False
        return bool(self.queued_ids) if self.has_handover else not all(each.is_synced for each in self.members)

    @cached_property
    def has_handover(self) -> bool:
        """Whether a member is known to be suspending or leaving."""
        return any(each.is_draining or not each.joined_weight for each in self.members)

    @cached_property
    def has_insufficient_weight(self) -> bool:
        can_take_updates = all(self.can_take_updates(each.weight, each.joined_weight) for each in self.members)
        return not can_take_updates or self.provisional_weight > 0

    @cached_property
    def queued_ids(self) -> frozenset[int]:
        """The members that wait to fetch the estimate, so that those who can pass it on get the owners' bandwidth."""
        unsynced = sorted((each for each in self.members if not each.is_synced), key=lambda each: -each.capability)
        source_count = sum(each.is_synced and each.capability is not Capability.LEAVING for each in self.members)
        admitted_count = tuning.SYNC_FANOUT * max(1, source_count)
        return frozenset(each.contact.peer_id for each in unsynced[admitted_count:])

    @cached_property
    def summary(self) -> GroupSummary:
        capability = max(member.capability for member in self.members)
        return GroupSummary(
            self.group_id,
            self.coordinator,
            len(self.members),
            capability,
            self.is_current,
            self.weight - self.provisional_weight,
            self.joined_weight,
            sum(each.is_public for each in self.members),
            sum(each.is_dependent for each in self.members),
        )

    @cached_property
    def broadcast_fields(self) -> object:
        """What members act on. A change of anything else is not worth a broadcast."""
        members = [
            (
                each.contact,
                each.weight,
                each.joined_weight,
                each.target_weight,
                each.capability,
                each.pending_weight,
            )
            for each in self.members
        ]
        flags = (
            self.is_current,
            self.is_mixed,
            self.is_forming,
            self.expected_step_count,
            self.has_pending_correction,
            self.has_installments,
            self.provisional_weight and self.merged_weight,
        )
        return self.group_id, members, self.owner_ids, flags, self.training_weight, self.stale_weight, self.queued_ids

    def can_take_updates(self, held_weight: int, joined_weight: int) -> bool:
        """Return whether the group has enough weight for the updates of a member with those two weights."""
        is_covered = held_weight >= joined_weight or 2 * self.weight >= self.joined_weight
        return is_covered and self.weight >= max(1, joined_weight)

    def should_merge_into(self, other: GroupSummary, max_size: int) -> bool:
        own, min_size = self.summary, get_min_size(max_size)
        if other.coordinator.peer_id in self.by_peer_id:
            return False
        if min(own.size, other.size) < min_size and own.rank < other.rank:
            return True
        if other.size < min_size or not other.capability:
            return False
        can_add_weight = other.weight > other.joined_weight > 0 or other.weight > 2 * max(0, own.weight)
        has_most_weight = 2 * other.weight > other.joined_weight > 0
        if has_most_weight and own.size + other.size <= get_max_unsplit_size(max_size):
            needed_weight = max(each.joined_weight for each in self.members)
            can_add_weight |= own.weight + other.weight >= needed_weight or other.weight >= other.joined_weight
        is_as_current = other.is_current >= own.is_current or own.capability <= Capability.LEAVING
        is_more_capable = (
            other.capability > own.capability and is_as_current
        ) or other.joined_weight > own.joined_weight == 0
        return is_more_capable or (self.has_insufficient_weight and can_add_weight)

    def count_moves_to(self, other: GroupSummary, max_size: int) -> int:
        """Return how many dependent members to send to `other`, to even out their number for each public member."""
        own = self.summary
        excess = own.dependent_count * other.public_count - other.dependent_count * own.public_count
        is_uneven = excess > _MIN_IMBALANCE * own.dependent_count * other.public_count
        if not (is_uneven and own.is_current and other.is_current) or other.coordinator.peer_id in self.by_peer_id:
            return 0
        count = min(excess // (own.public_count + other.public_count), own.size - get_min_size(max_size))
        # After a split, only one half would have the public member.
        return count if other.public_count > 1 else min(count, max_size - other.size)

    def check_invariants(self) -> None:
        member_ids = self.by_peer_id.keys()
        if len(member_ids) < len(self.members) or not self.stripes_by_owner.keys() <= member_ids:
            raise ProtocolError("a group configuration needs distinct members, and one of them as each stripe's owner")


def get_min_size(max_size: int) -> int:
    """The margin keeps each half of a split from merging again as soon as it loses a member."""
    return (max_size + 1) // 2 - max_size // 12


def get_max_unsplit_size(max_size: int) -> int:
    """Return the size above which a group splits even if a half then lacks weight."""
    return 2 * max_size + tuning.VIEW_SIZE


def list_eligible(members: Sequence[Member]) -> list[Member]:
    """Return the members that may own stripes. One that has not synced would force its own estimate on the rest."""
    synced = [member for member in members if member.is_synced and member.capability] or [members[0]]
    best = max(member.capability for member in synced)
    return [member for member in synced if member.capability == best]


def assign_owners(members: Sequence[Member], previous_ids: Sequence[int | None]) -> tuple[int, ...]:
    """Spread the stripes evenly over the eligible members, and move as few as possible.

    An owner that hands over keeps its stripes until its updates are published, since a move could miss that publish.
    """
    draining_ids = {each.contact.peer_id for each in members if each.is_draining and each.is_synced}
    owner_ids = {index: each for index, each in enumerate(previous_ids) if each is not None and each in draining_ids}
    loads = Counter({member.contact.peer_id: 0 for member in list_eligible(members)})
    base_load, extra_count = divmod(len(previous_ids) - len(owner_ids), len(loads))
    for index, owner_id in enumerate(previous_ids):
        if owner_id is None or index in owner_ids:
            continue
        if owner_id in loads and loads[owner_id] < base_load + (extra_count > 0):
            extra_count -= loads[owner_id] == base_load
            loads[owner_id] += 1
            owner_ids[index] = owner_id
    for index in range(len(previous_ids)):
        if index not in owner_ids:
            owner_ids[index] = min(reversed(loads), key=loads.__getitem__)
            loads[owner_ids[index]] += 1
    return tuple(owner_ids[index] for index in range(len(previous_ids)))


def assign_target_weights(members: Sequence[Member]) -> tuple[Member, ...]:
    """Leave weight where it joined. Only a surplus moves: first to members that lack their own, then evenly."""
    weights, joined = [member.weight for member in members], [member.joined_weight for member in members]
    total, kept = sum(weights), [min(max(weight, 0), limit) for weight, limit in zip(weights, joined, strict=True)]
    if total < 0 or not any(joined):
        targets = weights
    elif total >= sum(joined):
        # A draining member gets no surplus, since it cannot upload until its owners count the new weight.
        staying = [0 if member.is_draining else member.joined_weight for member in members]
        fixed = [max(member.weight, member.joined_weight) * member.is_draining for member in members]
        if not 0 < sum(staying) <= total - sum(fixed):
            staying, fixed = joined, [0] * len(members)
        targets = [weight + part for weight, part in zip(fixed, _divide(total - sum(fixed), staying), strict=True)]
        if kept == joined and all(w <= tuning.MAX_WEIGHT_RATIO * t for w, t in zip(weights, targets, strict=True)):
            targets = weights
    elif total >= sum(kept):
        additions = _divide(total - sum(kept), [limit - weight for weight, limit in zip(kept, joined, strict=True)])
        targets = [weight + addition for weight, addition in zip(kept, additions, strict=True)]
    else:
        targets = _divide(total, kept)
    return tuple(replace(member, target_weight=target) for member, target in zip(members, targets, strict=True))


def split_members(members: Sequence[Member]) -> tuple[list[Member], list[Member]] | None:
    """Return two halves with similar owners and weight, each led by its coordinator, if both can mix."""
    coordinator, *others = members
    eligible_ids = {member.contact.peer_id for member in list_eligible(members)}
    if len(eligible_ids) < 2 or coordinator.contact.peer_id not in eligible_ids:
        return None
    others.sort(
        key=lambda each: (
            each.contact.peer_id in eligible_ids,
            each.capability,
            bool(each.contact.address),
            each.weight,
        ),
        reverse=True,
    )
    halves = [coordinator, *others[1::2]], others[::2]
    return halves if all(sum(each.weight for each in half) > 0 for half in halves) else None


def _divide(total: int, proportions: list[int]) -> list[int]:
    """Split `total` exactly. The largest part takes the rounding."""
    divisor = sum(proportions)
    parts = [total * proportion // divisor for proportion in proportions]
    parts[proportions.index(max(proportions))] += total - sum(parts)
    return parts
