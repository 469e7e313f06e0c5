"""For each author of a branch, the divisor of the last block with its steps.

An author that gets a whole branch instead of that block needs it for its receipt, and the block's projection for its
remainder. This takes two bytes an author. With sparse blocks, two more identify the author's previous block, since a
lent step and a later one can both be published while the author is absent.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.accounts.parts import decode_parts
from pushsum.base.arrays import Array, Float64Array

# Only blocks that are an author's last count, so this is a day of a large swarm, and any time in a smaller one.
_MAX_VALUE_COUNT = 8192
MIN_DIVISOR, MAX_DIVISOR = 1e-12, 1e40


@dataclass(frozen=True, slots=True)
class AuthorDivisors:
    """It belongs to one manifest. If it does not fit that, as in disk format 3, all divisors are unknown."""

    # Little-endian float64, oldest first.
    values: bytes = b""
    # A little-endian u16 for each author in ascending order: the number of its value from 1, or 0 if it is unknown.
    numbers: bytes = b""
    # For each of `values`, `Projection.compute_digest` of its block, as a float64. Empty stands for zeros.
    projection_digests: bytes = b""
    # Like `numbers`, for each author's previous block. Empty stands for zeros, as it is without `projection_digests`.
    previous_numbers: bytes = b""

    def find_divisor(self, manifest: Manifest, author_id: int) -> float | None:
        divisor, _ = self._find_block(manifest, author_id)
        return divisor if MIN_DIVISOR <= divisor <= MAX_DIVISOR else None

    def find_projection_digest(self, manifest: Manifest, author_id: int, *, is_previous: bool = False) -> float | None:
        divisors = replace(self, numbers=self.previous_numbers) if is_previous else self
        divisor, digest = divisors._find_block(manifest, author_id)
        return digest if divisor else None

    def add_block(
        self, parent: Manifest, added: Manifest, manifest: Manifest, divisor: float, projection_digest: int = 0
    ) -> "AuthorDivisors":
        """Return those of `manifest`, which a block with `divisor` has produced from `parent` and `added`."""
        if not added:
            return self
        parent_ids, author_ids = _list_author_ids(parent), _list_author_ids(manifest)
        values, numbers = self._decode(len(parent_ids))
        added_ids, previous = _list_author_ids(added), None
        if len(author_ids) > len(parent_ids):
            numbers, parent_numbers = np.zeros(len(author_ids), np.int64), numbers
            numbers[author_ids.searchsorted(parent_ids)] = parent_numbers
        added_indexes = author_ids.searchsorted(added_ids)
        if projection_digest or self.projection_digests:
            previous = np.zeros_like(numbers)
            _, parent_previous = replace(self, numbers=self.previous_numbers)._decode(len(parent_ids))
            previous[author_ids.searchsorted(parent_ids)] = parent_previous
            previous[added_indexes] = numbers[added_indexes]
        numbers[added_indexes] = len(values) + 1
        if parent.parts:
            # The parts of a step in several blocks have no single divisor.
            partial_ids = np.array([each.author_id for each in decode_parts(parent.parts)], np.uint64)
            numbers[author_ids.searchsorted(np.intersect1d(partial_ids, added_ids))] = 0
        return _encode(np.vstack([values, (divisor, projection_digest)]), numbers, previous)

    def _find_block(self, manifest: Manifest, author_id: int) -> list[float]:
        """Return the divisor and the projection digest of the author's last block, or zeros if that is unknown."""
        author_ids = _list_author_ids(manifest)
        values, numbers = self._decode(len(author_ids))
        found = numbers[author_ids == np.uint64(author_id)]
        return list(map(float, values[found[0] - 1])) if found.any() else [0.0, 0.0]

    def _decode(self, author_count: int) -> tuple[Float64Array, Array]:
        """Return a row with the divisor and the projection digest of each block, and `numbers`."""
        digests = self.projection_digests or bytes(len(self.values))
        if len(self.values) % 8 or len(digests) != len(self.values) or len(self.numbers) != 2 * author_count:
            return np.zeros((0, 2)), np.zeros(author_count, np.int64)
        values = np.stack([np.frombuffer(each, "<f8") for each in (self.values, digests)], axis=1)
        numbers = np.frombuffer(self.numbers, "<u2").astype(np.int64)
        return values, numbers * (numbers <= len(values))


def merge_divisors(branches: Sequence[tuple[Manifest, AuthorDivisors]], manifest: Manifest) -> AuthorDivisors:
    """Return those of the union `manifest`. Each is known if the branches with all labels of its author agree on it."""
    author_ids, label_counts = _list_author_ids(manifest), _count_labels(manifest)
    all_values, numbers = np.zeros((0, 2)), np.zeros(len(author_ids), np.int64)
    has_source, has_conflict = np.zeros((2, len(author_ids)), np.bool_)
    for branch_manifest, divisors in branches:
        indexes = author_ids.searchsorted(_list_author_ids(branch_manifest))
        values, branch_numbers = divisors._decode(len(indexes))
        branch_numbers = np.where(branch_numbers, branch_numbers + len(all_values), 0)
        all_values = np.vstack([all_values, values])
        is_complete = _count_labels(branch_manifest) == label_counts[indexes]
        indexes, branch_numbers = indexes[is_complete], branch_numbers[is_complete]
        by_number = np.vstack([(0.0, 0.0), all_values])
        differs = (by_number[numbers[indexes]] != by_number[branch_numbers]).any(axis=1)
        has_conflict[indexes] |= has_source[indexes] & differs
        numbers[indexes], has_source[indexes] = branch_numbers, True
    return _encode(all_values, numbers * ~has_conflict)


def _encode(values: Float64Array, numbers: Array, previous: Array | None = None) -> AuthorDivisors:
    """Keep the latest of the `values` that `numbers` or `previous` refer to."""
    used = numbers if previous is None else np.concatenate([numbers, previous])
    kept = np.flatnonzero(np.bincount(used, minlength=1)[1:])[-_MAX_VALUE_COUNT:]
    new_numbers = np.zeros(len(values) + 1, "<u2")
    new_numbers[kept + 1] = np.arange(1, len(kept) + 1)
    divisors, digests = values[kept].astype("<f8").T
    if not digests.any():
        return AuthorDivisors(divisors.tobytes(), new_numbers[numbers].tobytes())
    previous_numbers = b"" if previous is None else new_numbers[previous].tobytes()
    return AuthorDivisors(divisors.tobytes(), new_numbers[numbers].tobytes(), digests.tobytes(), previous_numbers)


def _find_first_rows(rows: Array) -> Array:
    """Return the index of each author's first row."""
    return np.flatnonzero(np.append(len(rows) > 0, rows[1:, 0] != rows[:-1, 0]))


def _list_author_ids(manifest: Manifest) -> Array:
    rows = view_rows(manifest.touched.data)
    return rows[:, 0].take(_find_first_rows(rows))


def _count_labels(manifest: Manifest) -> Array:
    """Return the number of labels of each author."""
    rows = view_rows(manifest.touched.data)
    return np.add.reduceat(rows[:, 2] - rows[:, 1], _find_first_rows(rows))
