"""How far a replica of one stripe has got."""

from dataclasses import dataclass, field

from pushsum.accounts.sums import Heights, Identifier


@dataclass(frozen=True, slots=True)
class Version:
    # By account id.
    heights: Heights = field(default_factory=dict)
    # The heads of the branches of progress, by chain id.
    heads: Heights = field(default_factory=dict)
    # The last block of each account that has lost a fork. See `forks.py`.
    rival_ids: tuple[Identifier, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.heights or self.heads or self.rival_ids)

    def has_reached(self, other: "Version") -> bool:
        """Return whether this has each account and head of `other`, under the same id and at no lower height."""
        for own, heights in (self.heights, other.heights), (self.heads, other.heads):
            for key, height in heights.items():
                if own.get(key, 0) < height:
                    return False
        return True
