"""Who has trained a branch lately. A phone that was uninstalled without `leave` shows only by its absence."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from pushsum.accounts.sums import Height, Identifier

# An author is forgotten after this many blocks of other authors' steps. See journal/bugs/W323-uninstalled-trainer.md.
MAX_IDLE_BLOCK_COUNT = 1024
_MAX_AUTHOR_COUNT = 64


@dataclass(frozen=True, slots=True)
class RecentAuthors:
    # The blocks with steps that it has seen, up to `MAX_IDLE_BLOCK_COUNT`.
    block_count: Height = 0
    # For the latest authors, the number of those blocks since their last step.
    idle_counts: dict[Identifier, Height] = field(default_factory=dict)

    @property
    def max_count(self) -> float:
        """An upper bound on the number of authors that are not forgotten."""
        is_complete = self.block_count >= MAX_IDLE_BLOCK_COUNT and len(self.idle_counts) < _MAX_AUTHOR_COUNT
        return len(self.idle_counts) if is_complete else math.inf

    def add_block(self, author_ids: Sequence[int]) -> "RecentAuthors":
        idle_counts = {key: count + 1 for key, count in self.idle_counts.items() if count + 1 < MAX_IDLE_BLOCK_COUNT}
        idle_counts |= dict.fromkeys(author_ids[:_MAX_AUTHOR_COUNT], 0)
        return RecentAuthors(min(self.block_count + 1, MAX_IDLE_BLOCK_COUNT), _select_latest(idle_counts))

    def merge(self, other: "RecentAuthors") -> "RecentAuthors":
        earlier = {key: min(count, self.idle_counts.get(key, count)) for key, count in other.idle_counts.items()}
        return RecentAuthors(max(self.block_count, other.block_count), _select_latest(self.idle_counts | earlier))


def _select_latest(idle_counts: dict[int, int]) -> dict[int, int]:
    return dict(sorted(idle_counts.items(), key=lambda each: each[::-1])[:_MAX_AUTHOR_COUNT])
