"""The receipts that make updates idempotent, in bounded detail and for an unbounded time."""

from dataclasses import dataclass, field

import numpy as np
import xxhash
from numpy.typing import NDArray

from pushsum.results import Receipt

# Older receipts shrink to an 8-byte hash of the update id, which still keeps a retry from applying twice.
MAX_RECEIPT_COUNT = 10_000
_EXPIRY_BATCH_SIZE = 1000


def _hash_update_id(update_id: str) -> np.uint64:
    return np.uint64(xxhash.xxh3_64_intdigest(update_id.encode("utf-8", "surrogatepass")))


@dataclass(slots=True)
class Receipts:
    recent: dict[str, Receipt] = field(default_factory=dict)
    # Sorted.
    expired_hashes: NDArray[np.uint64] = field(default_factory=lambda: np.empty(0, np.uint64))
    # The recent ids that a query gave with an unescaped "+", by the id that a form encoder would have meant.
    form_ids: dict[str, str] = field(default_factory=dict)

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

    def has_expired(self, update_id: str) -> bool:
        digest = _hash_update_id(update_id)
        index = np.searchsorted(self.expired_hashes, digest)
        return bool(index < len(self.expired_hashes) and self.expired_hashes[index] == digest)
