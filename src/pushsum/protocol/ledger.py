"""The scalar records from which weight is audited: the peer's chain, its accounts and what it knows of others.

Invariant: joined weight + credits - debits - retired outflow equals the weight that the disk holds.
"""

from dataclasses import dataclass, field
from itertools import dropwhile

from pushsum.protocol.lineage import SHARE_INCREMENT, Lineage, Link

# The number of links that a peer tells others. Older forks are still detected, by depth alone.
LINEAGE_LENGTH = 8
# Limits the memory for rollback evidence. The peers seen least recently are forgotten first.
MAX_SIGHTING_COUNT = 4096


@dataclass(slots=True)
class Account:
    """Totals between one incarnation of this peer and one of a counterparty."""

    debited: int = 0
    credited: int = 0
    last_staged_number: int = 0


@dataclass(frozen=True, slots=True)
class Sighting:
    """The strongest evidence about another peer."""

    lineage: Lineage
    joined_weight: int
    address: str | None
    seen_at: float
    has_left: bool = False


@dataclass(frozen=True, slots=True)
class Inheritance:
    """Mass that a link took over from the links before it, and owes back if it resumed an old disk."""

    # The archive blob with the mass, or None if there was no mass.
    blob_name: str | None
    weight: int
    # The depth of the link that owned it. It is owed for a fork that is deeper than this.
    source_depth: int


@dataclass(slots=True)
class Incarnation:
    incarnation: int
    started_at: int
    # What was on the disk at the start; None for a peer's first incarnation.
    resumed: Inheritance | None
    sequence: int = 0
    # False until it thaws or saves an update. An unused incarnation is replaced at the next start.
    is_used: bool = False
    # Shares that an earlier incarnation staged and this one credited.
    late_credits: list[Inheritance] = field(default_factory=list)


@dataclass(slots=True)
class Ledger:
    # Zero before an adopting peer has joined, and after a rollback has disowned the join.
    joined_weight: int
    chain: list[Incarnation] = field(default_factory=list)
    # Keyed by (own incarnation, counterparty incarnation).
    accounts: dict[tuple[int, int], Account] = field(default_factory=dict)
    # The accounts of the first `retired_count` incarnations are compacted into their debits less their credits.
    retired_count: int = 0
    retired_outflow: int = 0
    sightings: dict[int, Sighting] = field(default_factory=dict)
    # Join records deposited here. Unlike sightings, they are never forgotten.
    joins: dict[int, int] = field(default_factory=dict)
    join_holders: list[int] = field(default_factory=list)
    rollback_count: int = 0

    @property
    def peer_id(self) -> int:
        return self.chain[0].incarnation

    @property
    def head(self) -> Incarnation:
        return self.chain[-1]

    def build_lineage(self, length: int = LINEAGE_LENGTH) -> Lineage:
        recent = self.chain[-length:]
        links = tuple(Link(link.incarnation, link.sequence, link.started_at) for link in recent)
        return Lineage(self.peer_id, len(self.chain) - len(recent), links)

    def list_audited_incarnations(self) -> tuple[int, ...]:
        """Return the incarnations for which this disk has the complete accounts.

        A branch can lose a fork because it has spent nothing, while a copy of it that has spent wins. The incarnations
        that the two share then belong to that copy.
        """
        *past, head = self.chain
        past = past[self.retired_count :]
        if self.rollback_count:
            past = list(dropwhile(lambda link: link.sequence < SHARE_INCREMENT, past))
        return tuple(link.incarnation for link in (*past, head))

    def find_depth(self, incarnation: int) -> int | None:
        depths = reversed(range(len(self.chain)))
        return next((depth for depth in depths if self.chain[depth].incarnation == incarnation), None)

    def has_reached(self, incarnation: int, sequence: int) -> bool:
        """Return whether this disk knows the history of `incarnation` up to `sequence`."""
        depth = self.find_depth(incarnation)
        return depth is not None and self.chain[depth].sequence >= sequence

    def get_account(self, own_incarnation: int, other_incarnation: int) -> Account:
        return self.accounts.setdefault((own_incarnation, other_incarnation), Account())

    def add_credit(self, own_incarnation: int, other_incarnation: int, weight: int) -> None:
        depth = self.find_depth(own_incarnation)
        if depth is not None and depth < self.retired_count:
            self.retired_outflow -= weight
        else:
            self.get_account(own_incarnation, other_incarnation).credited += weight

    def compute_balance(self) -> int:
        inflow = sum(account.credited - account.debited for account in self.accounts.values())
        return self.joined_weight + inflow - self.retired_outflow

    def add_sighting(self, sighting: Sighting) -> None:
        self.sightings.pop(sighting.lineage.peer_id, None)
        self.sightings[sighting.lineage.peer_id] = sighting
        if len(self.sightings) > MAX_SIGHTING_COUNT:
            del self.sightings[next(iter(self.sightings))]

    def retire(self, count: int) -> None:
        """Compact the accounts of the first `count` incarnations."""
        retired = {link.incarnation for link in self.chain[:count]}
        for key in [key for key in self.accounts if key[0] in retired]:
            account = self.accounts.pop(key)
            self.retired_outflow += account.debited - account.credited
        self.retired_count = count

    def disown(self, fork_depth: int, write_off: Inheritance | None) -> None:
        """Continue as a new peer, with no joined weight, whose chain starts at `fork_depth`."""
        self.retire(fork_depth)
        if self.joined_weight:
            self.joins[self.peer_id] = self.joined_weight
        self.chain = self.chain[fork_depth:]
        for link in self.chain:
            link.late_credits = [
                Inheritance(credit.blob_name, credit.weight, max(0, credit.source_depth - fork_depth))
                for credit in link.late_credits
            ]
        if write_off is not None:
            self.head.late_credits.append(write_off)
            self.head.is_used = True
        self.joined_weight = self.retired_count = self.retired_outflow = 0
        self.rollback_count += 1
