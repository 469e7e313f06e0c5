"""The rows of an author's published steps that their blocks did not have, with `step_rows=sparse`.

A row leaves the remainder in one of two ways, and each takes the path of a step, with its masks and batches:

| While | The row is added to | And leaves the remainder |
|---|---|---|
| blocks are sparse | each upload whose projection selects it | when a block has that upload |
| they are not, or the peer leaves | the next step, as that is saved | with the record of that step |
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from pushsum.accounts.author_divisors import AuthorDivisors
from pushsum.accounts.branches import Branch
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.step_log import SparseUpload, StepEntry, StepLog
from pushsum.accounts.sums import compact_mass, create_zero_mass, decode_mass
from pushsum.base.arrays import Array, Bounds
from pushsum.compression.projection import Projection, Projector
from pushsum.compression.rows import RowLayout, find_changed_rows
from pushsum.tensors.arithmetic import round_to_float32

# After this many blocks without a new step, the remainder is of a model that others have changed, and is dropped.
MAX_REMAINDER_AGE_BLOCKS = 64
# Once the divisor falls, a remainder moves the model at most this many times as far as it would have in its own blocks.
MAX_REMAINDER_GAIN = 1.5
_MAX_SPARSE_UPLOAD_COUNT = 32
# The bounds of stripes and tensors cut rows. A block changes some of this many values of any row that it has.
_MIN_NOISY_ROW_SIZE = 8
# Another trainer's steps can keep every block from being sparse. After this many steps, the next takes the remainder.
_MAX_STEPS_SINCE_SPARSE_BLOCK = 8


def compute_remainder_factor(log: StepLog, divisor: float) -> float:
    """Return the factor of the remainder in an upload for a block with `divisor`.

    In a large cohort, a row that only this trainer changes has the same correction from many steps.
    """
    return min(1.0, MAX_REMAINDER_GAIN * divisor / log.remainder_divisor) if log.remainder_divisor else 1.0


def can_move_remainder(log: StepLog) -> bool:
    """Return whether there is a remainder, and no upload that may still be published has rows of it."""
    return bool(len(log.remainder)) and not log.sparse_uploads


def is_remainder_overdue(log: StepLog) -> bool:
    return log.steps_since_sparse_block >= _MAX_STEPS_SINCE_SPARSE_BLOCK + len(log.entries)


def add_sparse_upload(log: StepLog, upload: SparseUpload) -> StepLog:
    uploads = (*(each for each in log.sparse_uploads if each != upload), upload)
    return replace(log, sparse_uploads=uploads[-_MAX_SPARSE_UPLOAD_COUNT:])


def keep_unsent_rows(log: StepLog, author_id: int, added: Manifest, projector: Projector, bounds: Bounds) -> StepLog:
    """Return `log` after a compressed block with the manifest `added`, before `StepLog.drop_published`.

    A sparse upload has the selected rows of its entries and of the remainder. The block names those rows, so they count
    once even if the entries were also uploaded with other ones.
    """
    entries = list_added_entries(log, added)
    if not (entries or added.get_stop(author_id)) or not (divisor := projector.projection.divisor):
        return log
    return _keep_rows(log, entries, None if projector.has_all_rows else projector.build_mask(), divisor, bounds)


def _keep_rows(log: StepLog, entries: list[StepEntry], mask: Array | None, divisor: float, bounds: Bounds) -> StepLog:
    """`mask` is whether a sparse block with `entries` may have had each value. None stands for all."""
    log = replace(log, steps_since_sparse_block=0)
    is_lent = any(entry.is_lent for entry in entries)
    if mask is None:
        return log if is_lent else replace(log, remainder=create_zero_mass())
    rows = np.zeros(bounds[-1], np.float32)
    for entry in entries:
        rows += round_to_float32(decode_mass(entry.data, bounds))
    rows[mask] = 0
    if is_lent and any(each.stop > entries[-1].stop for each in log.sparse_uploads):
        lent_rows = _add_rows(log.lent_rows, rows)
        return replace(log, lent_rows=lent_rows, remainder_divisor=max(divisor, log.remainder_divisor))
    if len(log.remainder):
        factor = compute_remainder_factor(log, divisor)
        np.add(rows, log.remainder * np.float32(factor), out=rows, where=is_lent or ~mask)
        divisor = max(divisor, factor * log.remainder_divisor)
    base_step_count = min((each.base.step_count for each in entries if each.base), default=log.remainder_step_count)
    return replace(log, remainder=compact_mass(rows), remainder_divisor=divisor, remainder_step_count=base_step_count)


def keep_branch_rows(
    log: StepLog,
    author_id: int,
    manifest: Manifest,
    divisors: AuthorDivisors,
    known_digest: float | None,
    get_projector: Callable[[Projection], Projector],
    find_changed_mask: Callable[[], Array | None],
    bounds: Bounds,
) -> StepLog:
    """Like `keep_unsent_rows`, for a whole branch whose `manifest` has new steps of `author_id`.

    The branch identifies the projection of the author's last block. If this disk lacks it, as disk format 3 does, every
    row that the branch has changed may have been sent, and is dropped, since none may count twice.
    `known_digest` is that of the author's last block before this branch.
    """
    entries, digest = list_added_entries(log, manifest), divisors.find_projection_digest(manifest, author_id)
    is_one_upload = len(entries) == 1 or not any(each.is_lent or each.author_id != author_id for each in entries)
    if not is_one_upload and log.sparse_uploads and all(each.author_id == author_id for each in entries):
        previous_digest = divisors.find_projection_digest(manifest, author_id, is_previous=True)
        digests = None if known_digest in (None, previous_digest) else (previous_digest, digest)
        return _keep_rows_of_two_blocks(log, entries, digests, get_projector, find_changed_mask, bounds)
    if not (entries and is_one_upload) or (digest is None and not len(log.remainder)):
        return log.drop_remainder()
    if digest == 0:
        return log
    divisor = divisors.find_divisor(manifest, author_id) or log.remainder_divisor
    # Those that a migration has guessed lack the expected divisor, which is usually that of the block.
    projections = (replace(each.projection, divisor=each.projection.divisor or divisor) for each in log.sparse_uploads)
    if (projection := next((each for each in projections if each.compute_digest() == digest), None)) is None:
        return _keep_rows(log, entries, find_changed_mask(), divisor, bounds)
    return keep_unsent_rows(log, author_id, manifest, get_projector(projection), bounds)


def _keep_rows_of_two_blocks(
    log: StepLog,
    entries: list[StepEntry],
    digests: tuple[float | None, float | None] | None,
    get_projector: Callable[[Projection], Projector],
    find_changed_mask: Callable[[], Array | None],
    bounds: Bounds,
) -> StepLog:
    """Keep the unsent rows of a lent step and of later ones. `digests` are those of their blocks, in either order.

    Unless `digests` identify both uploads, every row that the branch has changed is dropped.
    """
    later, lent = entries[1:], entries[:1]
    if any(each.is_lent for each in later):
        return log.drop_remainder()
    uploads = {(each.stop, float(each.projection.compute_digest())): each.projection for each in log.sparse_uploads}
    matches = [
        keys
        for order in ({digests, digests[::-1]} if digests else ())
        for keys in [list(zip((later[0].stop, lent[0].stop), order, strict=True))]
        # An upload that is not sparse has no record.
        if all(key in uploads or key[1] == 0 for key in keys)
    ]
    if len(matches) != 1:
        mask, divisor = find_changed_mask(), max(each.projection.divisor for each in log.sparse_uploads)
        return _keep_rows(_keep_rows(log, later, mask, divisor, bounds), lent, mask, divisor, bounds)
    for part, (stop, digest) in zip((later, lent), matches[0], strict=True):
        if digest:
            projector = get_projector(uploads[stop, digest])
            mask = None if projector.has_all_rows else projector.build_mask()
            log = _keep_rows(log, part, mask, projector.projection.divisor, bounds)
    return log


def find_changed_mask(layout: RowLayout, previous: Branch | None, values: Array) -> Array | None:
    """Return whether a block between `previous` and `values` may have had each value, or None without `previous`.

    The rounding noise of a rotation changes each row that a block has, except perhaps one of a few values.
    """
    if previous is None:
        return None
    is_kept = np.repeat(layout.is_compressible, np.diff(layout.bounds)) & (layout.sizes >= _MIN_NOISY_ROW_SIZE)
    return np.repeat(find_changed_rows(layout, values != previous.values) | ~is_kept, layout.sizes)


def finish_sparse_uploads(log: StepLog) -> StepLog:
    """Forget the uploads whose entries have left `log`. Once none is left, `lent_rows` join the remainder."""
    stops = {each.stop for each in log.entries}
    if len(uploads := tuple(each for each in log.sparse_uploads if each.stop in stops)) < len(log.sparse_uploads):
        log = replace(log, sparse_uploads=uploads)
    if uploads or not len(log.lent_rows):
        return log
    return replace(log, remainder=_add_rows(log.remainder, log.lent_rows), lent_rows=create_zero_mass())


def drop_stale_remainder(log: StepLog, block_count: int) -> StepLog:
    is_stale = len(log.remainder) and block_count - log.last_step_block_count > MAX_REMAINDER_AGE_BLOCKS
    return log.drop_remainder() if is_stale else log


def list_added_entries(log: StepLog, manifest: Manifest) -> list[StepEntry]:
    return [each for each in log.entries if manifest.count_labels(each.author_id, each.stop - 1, each.stop)]


def _add_rows(first: Array, second: Array) -> Array:
    return compact_mass(first + second if len(first) else second)
