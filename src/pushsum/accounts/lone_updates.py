"""The plain updates of a peer that drops the accounts which it has opened alone. See `records.JoinUnsettled`."""

from pushsum.accounts.holdings import compute_update_mass
from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.accounts.records import ContributionAdded
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import create_zero_mass


def build_update_records(state: ReplicaState, update_count: int) -> list[ContributionAdded] | None:
    """Return the records that add all `update_count` updates again after a new join, or None if that is unsafe.

    They issue the same labels, since a copy of the disk may publish those. One entry has only one range of labels,
    and the accounts have only the sum of all updates. So the last run's entry gets that sum, and the others get zeros.
    """
    if not update_count:
        return []
    ranges = {_list_update_ranges(state, each.index) for each in state.stripes}
    if any(log.entries for log in state.step_logs) or len(ranges) > 1 or not (labels := ranges.pop()):
        return None
    if any(author_id != state.peer_id for author_id, _, _ in labels):
        return None
    records, indexes = [], (1, update_count)
    for _, start, stop in labels:
        mass = compute_update_mass(state) if stop == labels[-1][2] else create_zero_mass()
        first = ContributionAdded(mass, 1.0, indexes, start + 1, leaves_gap=True)
        records += [first, ContributionAdded(create_zero_mass(), 1.0, indexes, stop)][: 1 + (stop > start + 1)]
    return records


def _list_update_ranges(state: ReplicaState, stripe_index: int) -> tuple[tuple[int, int, int], ...]:
    """Return the author id, start and stop of each range of labels on this disk. The label 0 is the join's."""
    log, manifest = state.logs[stripe_index], state.accounts[stripe_index].total.manifest.touched
    for entry_id in log.list_entry_ids():
        manifest |= entry_id.manifest
    if log.unsealed_indexes is not None:
        manifest |= Manifest.from_range(state.peer_id, log.sealed_label, log.next_label)
    return tuple((key, max(1, start), stop) for key, start, stop in view_rows(manifest.data).tolist() if stop > 1)
