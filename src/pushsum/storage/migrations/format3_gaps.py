"""Format 3 filled old gaps in an author's labels. A restored disk whose range lay in one gave its entry new labels."""

from dataclasses import replace

from pushsum.accounts.author_log import Entry
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.records import AccountInstalled, BlockApplied, EntryAdded, apply_record
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import decode_mass

# The range of a run that was not current at its first update starts at this remainder.
_KIND_MODULUS, _OFFLINE_KIND = 64, 32
_KEPT_GAP_COUNT = 3


def unseal_foreign_entries(state: ReplicaState, record: AccountInstalled | BlockApplied | EntryAdded) -> None:
    """Unseal the entries whose labels the accounts have from another disk once `record` is applied."""
    index = record.stripe_index
    entries = [each for each in state.logs[index].entries if each.gap_start is not None]
    if not (entries := [each for each in entries if each.entry_id.start % _KIND_MODULUS == _OFFLINE_KIND]):
        return
    applied = replace(state, accounts=list(state.accounts), logs=list(state.logs))
    apply_record(applied, record)
    for entry in entries:
        if entry.update_indexes and _is_foreign(entry, applied.accounts[index].total.manifest):
            log = state.logs[index]
            log = replace(log, entries=tuple(each for each in log.entries if each is not entry))
            state.logs[index] = log.add_mass(decode_mass(entry.data, state.stripes[index].bounds), entry.update_indexes)
            state.is_forked = True


def _is_foreign(entry: Entry, manifest: Manifest) -> bool:
    author_id, start = entry.entry_id.author_id, entry.entry_id.start
    if not manifest.count_labels(author_id, start - 1, start):
        return False
    ranges = manifest.touched.list_ranges(author_id)
    gaps = zip([0, *(stop for _, stop in ranges)], (first for first, _ in ranges), strict=False)
    gap_stops = [stop for first, stop in gaps if first < stop and stop % _KIND_MODULUS == _OFFLINE_KIND]
    return len(gap_stops) < _KEPT_GAP_COUNT or gap_stops[0] < start
