"""Chains of incarnations, and the rule that decides which side of a fork is the old copy.

Every start of a peer is a new incarnation, whose sequence number grows with each update, each rollback and each share
that it commits or credits. Two copies that end an incarnation at the same number therefore hold the same mass.
A sequence number is spoken only once it is durable, so an honest restart never ends an incarnation before a number
that anyone has seen. `find_fork` is antisymmetric: of two lineages, at most one loses.

A lineage has only some entries of its chain. The result of `find_fork` is a proof only if `have_common_entry` holds.
"""

from collections.abc import Sequence
from dataclasses import dataclass

# Shares are counted in the high bits of a sequence number and updates in the low bits, so the number also says
# whether the incarnation has been active. A fenced peer saves updates, and must still lose to one that has been.
SHARE_INCREMENT = 2**32
UPDATE_INCREMENT = 1


@dataclass(frozen=True, slots=True)
class LineageEntry:
    incarnation: int
    sequence: int
    # Wall-clock seconds. Only breaks the tie between two copies that have both spent; any total order is safe.
    started_at: int


@dataclass(frozen=True, slots=True)
class Lineage:
    """The newest entries of one peer's chain. `peer_id` is the incarnation that the chain starts with."""

    peer_id: int
    first_depth: int
    entries: tuple[LineageEntry, ...]

    def __post_init__(self) -> None:
        if not self.entries:
            raise ValueError("a lineage needs at least one entry")

    @property
    def depth(self) -> int:
        return self.first_depth + len(self.entries) - 1

    @property
    def head(self) -> LineageEntry:
        return self.entries[-1]

    def advance(self, sequence: int) -> "Lineage":
        head = LineageEntry(self.head.incarnation, sequence, self.head.started_at)
        return Lineage(self.peer_id, self.first_depth, (*self.entries[:-1], head))

    def ends_before(self, other: "Lineage") -> bool:
        """Return whether all entries of `other` are deeper, so that only its owner can compare the two chains."""
        return self.depth < other.first_depth

    def cut_at(self, depth: int) -> "Lineage":
        """Return the lineage that this one becomes by a rollback at `depth`."""
        entries = self.entries[depth - self.first_depth :]
        return Lineage(entries[0].incarnation, 0, entries)

    def select_entries(self, min_depth: int, max_count: int) -> "Lineage":
        """Return the lineage of the first `max_count` entries whose depth is at least `min_depth`."""
        start = max(0, min_depth - self.first_depth)
        return Lineage(self.peer_id, self.first_depth + start, self.entries[start : start + max_count])

    def has_spent_since(self, depth: int) -> bool:
        return any(link.sequence >= SHARE_INCREMENT for link in self.entries[max(0, depth - self.first_depth) :])


def have_common_entry(first: Lineage, second: Lineage) -> bool:
    """Return whether both have the same incarnation at their first common depth, so that no fork precedes it."""
    depth = max(first.first_depth, second.first_depth)
    if depth > min(first.depth, second.depth):
        return False
    return (
        first.entries[depth - first.first_depth].incarnation == second.entries[depth - second.first_depth].incarnation
    )


def append_lineage(history: Sequence[Lineage], later: Lineage) -> list[Lineage]:
    """Return `history` followed by `later`, which is joined to the last of them if the two have a common entry."""
    if not (history and history[-1].first_depth <= later.first_depth and have_common_entry(history[-1], later)):
        return [*history, later]
    last = history[-1]
    entries = last.entries[: later.first_depth - last.first_depth] + later.entries
    return [*history[:-1], Lineage(last.peer_id, last.first_depth, entries)]


def estimate_fork(accused: Lineage, evidence: Lineage) -> int | None:
    """Return the likeliest fork depth of the whole chain `accused`, which loses to `evidence` with no common entry.

    All common incarnations started before the first entry of `evidence`. After a restore, all others started after its
    last entry. Return None if they did not: `accused` may then be an original, whose clone pays.
    """
    depth = min(accused.depth, evidence.first_depth)
    while depth > 1 and accused.entries[depth - 1].started_at > evidence.entries[0].started_at:
        depth -= 1
    return depth if accused.entries[depth].started_at >= evidence.head.started_at else None


def find_fork(accused: Lineage, evidence: Lineage) -> int | None:
    """Return the depth of the incarnation of `accused` that has resumed an old disk, according to `evidence`.

    Without a common entry, the depth is an upper bound, and it assumes that the chain of `accused` has not gone on.
    """
    if accused.ends_before(evidence):
        return accused.depth or None
    for depth in range(max(accused.first_depth, evidence.first_depth), min(accused.depth, evidence.depth) + 1):
        own, other = accused.entries[depth - accused.first_depth], evidence.entries[depth - evidence.first_depth]
        if own.incarnation != other.incarnation:
            started_later = (own.started_at, own.incarnation) > (other.started_at, other.incarnation)
            loses = evidence.has_spent_since(depth) and (started_later or not accused.has_spent_since(depth))
            return depth if loses else None
        if own.sequence != other.sequence:
            return depth + 1 if own.sequence < other.sequence and depth < accused.depth else None
    return None


def choose_lineage(known: Lineage, claim: Lineage) -> Lineage:
    """Return the stronger evidence: the winner of a fork, or else the later of two views of one chain."""
    if find_fork(claim, known) is not None:
        return known
    if find_fork(known, claim) is not None:
        return claim
    return claim if (claim.depth, claim.head.sequence) >= (known.depth, known.head.sequence) else known
