"""The step log of disk format 3, which added steps to its last entry and dropped them in each stripe separately."""

from collections.abc import Iterable
from dataclasses import replace

from pushsum.accounts import step_remainder
from pushsum.accounts.branches import Branch, Progress
from pushsum.accounts.origins import BranchOrigin, are_compatible
from pushsum.accounts.records import BranchInstalled, StepBlockApplied, StepDropped, StepSaved, apply_record
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.step_log import SparseUpload, StepEntry, StepLog, combine_bounds, combine_rms
from pushsum.accounts.sums import add_masses, decode_mass, encode_mass
from pushsum.base.arrays import Bounds
from pushsum.base.weights import to_units
from pushsum.compression.projection import Projection
from pushsum.compression.rows import get_row_layout, select_rows
from pushsum.core.state import ShareState
from pushsum.progress.step_compression import list_statistics

_MAX_ENTRY_COUNT = 4
_MAX_BLOCK_AGE = 2**32


def apply_step_record(state: ReplicaState, record: StepSaved | StepDropped) -> None:
    index, log = record.stripe_index, state.step_logs[record.stripe_index]
    if isinstance(record, StepSaved):
        state.step_logs[index] = _add_entry(log, record.entry, state.stripes[index].bounds)
    else:
        state.step_logs[index] = _drop_oldest(log)


def install_first_branch(state: ReplicaState, record: BranchInstalled) -> None:
    """Format 3 also counted an origin change if the peer had joined with the trained model.

    A trainer's checkpoint has that count, and its deferred progress is discarded if the peer reports another.
    """
    index = record.stripe_index
    own_origin = BranchOrigin.from_values(state.compute_origin(index, state.find_provisional_total(index)))
    change_count = state.step_logs[index].origin_change_count
    apply_record(state, record)
    change_count += not are_compatible(own_origin, state.progress[index].origin)
    state.step_logs[index] = replace(state.step_logs[index], origin_change_count=change_count)


def drop_stale_remainder(state: ReplicaState, stripe_index: int) -> None:
    """Follows each change of the progress. Format 3 counted all blocks, and so never fewer than the current format."""
    block_count = state.progress[stripe_index].block_count
    state.step_logs[stripe_index] = step_remainder.drop_stale_remainder(state.step_logs[stripe_index], block_count)


def drop_remainder_before_dense_block(state: ReplicaState, record: StepBlockApplied) -> None:
    """Format 3 dropped the remainder at a compressed block of this peer's step that was not sparse."""
    block, index = record.block, record.stripe_index
    if block.projection is None or block.projection.divisor or not len((log := state.step_logs[index]).remainder):
        return
    added = block.expand_manifest(state.progress[index].find_parent(block).header.manifest).manifest
    entries = step_remainder.list_added_entries(log, added)
    if (entries or added.get_stop(state.peer_id)) and not any(each.is_lent for each in entries):
        state.step_logs[index] = log.drop_remainder()


def drop_remainder_before_branch(state: ReplicaState, record: BranchInstalled) -> None:
    """Format 3 dropped the remainder at a whole branch with a new step of this peer."""
    index = record.stripe_index
    if step_remainder.list_added_entries(log := state.step_logs[index], record.header.manifest):
        state.step_logs[index] = log.drop_remainder()


def convert_steps(state: ShareState, earlier_statistics: Iterable[list[bytes]] = ()) -> None:
    """Give each sum of steps the weight of its heaviest. Mark all scales as estimates, since any may be one."""
    receipts = state.receipts
    weights = {
        receipts.recent[key].update_index: to_units(weight)
        for key, weight in state.pending_steps.items()
        if key in receipts.recent
    }

    def correct_weight(entry: StepEntry) -> StepEntry:
        first, last = entry.update_indexes
        summed = [units for index, units in weights.items() if first <= index <= last]
        return replace(entry, weight_units=max([entry.weight_units, *summed]))

    state.replica.step_logs = [
        replace(log, entries=tuple(map(correct_weight, log.entries)), dropped=(), uncertain_indexes=tuple(weights))
        for log in state.replica.step_logs
    ]
    for index in range(len(state.replica.stripes)):
        _convert_block_counts(state.replica, index)
        _assume_sparse_upload(state.replica, index)
        add_possible_uploads(state.replica, index, [*earlier_statistics, list_statistics(state.replica)])
    for key, receipt in receipts.recent.items():
        if receipts.find_step_label(receipt.update_index) is not None:
            receipts.recent[key] = replace(receipt, is_scale_exact=False)


def _assume_sparse_upload(state: ReplicaState, stripe_index: int) -> None:
    """Format 3 did not record whether an upload of a pending step had rows of the remainder."""
    if (log := state.step_logs[stripe_index]).entries and len(log.remainder):
        upload = SparseUpload(log.entries[-1].stop, Projection(b"", ()))
        state.step_logs[stripe_index] = step_remainder.add_sparse_upload(log, upload)


def add_possible_uploads(state: ReplicaState, stripe_index: int, statistics: Iterable[list[bytes]]) -> None:
    """Add the rows that an owner with each of `statistics` would have chosen for a pending step, without a divisor.

    A branch with that step has a digest of its block's rows, so a wrong guess is never used.
    """
    if not (log := state.step_logs[stripe_index]).entries:
        return
    layouts = [get_row_layout(state.schema, each) for each in state.stripes]
    # Only sparse blocks add loads to the two bytes of each row.
    if len(list_statistics(state)[stripe_index]) <= 2 * len(layouts[stripe_index].sizes):
        return
    for each in statistics:
        if not (is_selected := select_rows(layouts, each, stripe_index)).all():
            projection = Projection.from_rows(is_selected, layouts[stripe_index].is_compressible.astype(float))
            log = step_remainder.add_sparse_upload(log, SparseUpload(log.entries[0].stop, projection))
    state.step_logs[stripe_index] = log


def _convert_block_counts(state: ReplicaState, stripe_index: int) -> None:
    """Estimate how many blocks had steps, equally on all peers, and keep the ages of the log in those blocks."""
    old, log = state.progress[stripe_index], state.step_logs[stripe_index]
    state.progress[stripe_index] = new = Progress({key: _convert_branch(each) for key, each in old.branches.items()})

    def convert_count(block_count: int) -> int:
        # The height of a model from release 0.4 is a rank, far above any count.
        age = old.block_count - block_count
        return max(0, new.step_block_count - (age if age < _MAX_BLOCK_AGE else 0))

    entries = tuple(replace(each, base_block_count=convert_count(each.base_block_count)) for each in log.entries)
    last_count = convert_count(log.last_step_block_count)
    state.step_logs[stripe_index] = replace(log, entries=entries, last_step_block_count=last_count)


def _convert_branch(branch: Branch) -> Branch:
    items = branch.header.totals.items()
    totals = {key: replace(each, step_block_count=min(each.height, each.step_count)) for key, each in items}
    return Branch(replace(branch.header, totals=totals), branch.values)


def _add_entry(log: StepLog, entry: StepEntry, bounds: Bounds) -> StepLog:
    if len(log.entries) < _MAX_ENTRY_COUNT or (last := log.entries[-1]).author_id != entry.author_id:
        return log.add_entry(entry)
    data = encode_mass(add_masses(decode_mass(last.data, bounds), decode_mass(entry.data, bounds)), bounds)
    (grid_steps, peaks), rms = combine_bounds([last, entry]), combine_rms([last, entry])
    indexes = last.update_indexes[0], entry.update_indexes[1]
    entry = replace(entry, data=data, update_indexes=indexes, grid_steps=grid_steps, peaks=peaks, rms=rms)
    return replace(log, entries=log.entries[:-1], issued_label=last.start).add_entry(entry)


def _drop_oldest(log: StepLog) -> StepLog:
    """Also drop the entries that have shared an upload with it."""
    dropped = [log.entries[0]]
    for entry in log.entries[1:]:
        if entry.author_id == dropped[0].author_id and any(entry.stop <= each.upload_stop for each in dropped):
            dropped.append(entry)
    return log.remove_entries(dropped)
