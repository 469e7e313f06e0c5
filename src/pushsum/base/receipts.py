"""The receipts that make updates idempotent, in bounded detail and for an unbounded time."""

from bisect import bisect_right
from dataclasses import dataclass, field, replace

import numpy as np
import xxhash
from numpy.typing import NDArray

from pushsum.results import Receipt

# Older receipts shrink to an 8-byte hash of the update id, which still keeps a retry from applying twice.
MAX_RECEIPT_COUNT = 10_000
_EXPIRY_BATCH_SIZE = 1000


def _hash_update_id(update_id: str) -> np.uint64:
    return np.uint64(xxhash.xxh3_64_intdigest(update_id.encode("utf-8", "surrogatepass")))


@dataclass(frozen=True, slots=True)
class _StepRange:
    """Consecutive updates that are steps, and have consecutive labels."""

    first_index: int
    count: int
    author_id: int
    first_label: int


@dataclass(slots=True)
class Receipts:
    recent: dict[str, Receipt] = field(default_factory=dict)
    # Sorted.
    expired_hashes: NDArray[np.uint64] = field(default_factory=lambda: np.empty(0, np.uint64))
    # The recent ids that a query gave with an unescaped "+", by the id that a form encoder would have meant.
    form_ids: dict[str, str] = field(default_factory=dict)
    # Ascending. They have the steps among `recent`.
    step_ranges: list[_StepRange] = field(default_factory=list)

    @property
    def count(self) -> int:
        return len(self.recent) + len(self.expired_hashes)

    def add(self, receipt: Receipt) -> None:
        self.recent[receipt.update_id] = receipt
        if len(self.recent) >= MAX_RECEIPT_COUNT + _EXPIRY_BATCH_SIZE:
            oldest = list(self.recent)[:_EXPIRY_BATCH_SIZE]
            hashes = np.array([_hash_update_id(self.recent.pop(update_id).update_id) for update_id in oldest])
            self.expired_hashes = np.sort(np.concatenate([self.expired_hashes, hashes]), kind="stable")
            self.form_ids = {key: update_id for key, update_id in self.form_ids.items() if update_id in self.recent}
            first_index = len(self.expired_hashes) + 1
            self.step_ranges = [each for each in self.step_ranges if each.first_index + each.count > first_index]

    def add_step_label(self, author_id: int, label: int) -> None:
        """Record that the next receipt is that of the step with `label`."""
        if self.find_step_label(self.count) == (author_id, label - 1):
            self.step_ranges[-1] = replace(self.step_ranges[-1], count=self.step_ranges[-1].count + 1)
        else:
            self.step_ranges.append(_StepRange(self.count + 1, 1, author_id, label))

    def find_step_label(self, update_index: int) -> tuple[int, int] | None:
        """Return the author id and the label of that update, if it is a step."""
        if not (range_count := bisect_right(self.step_ranges, update_index, key=lambda each: each.first_index)):
            return None
        steps = self.step_ranges[range_count - 1]
        offset = update_index - steps.first_index
        return (steps.author_id, steps.first_label + offset) if offset < steps.count else None

    def has_expired(self, update_id: str) -> bool:
        digest = _hash_update_id(update_id)
        index = np.searchsorted(self.expired_hashes, digest)
        return bool(index < len(self.expired_hashes) and self.expired_hashes[index] == digest)
