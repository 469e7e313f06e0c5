"""How disk format 3 merged branches. Other peers hold the bits of such a merge, so its replay must repeat them."""

from functools import reduce

from pushsum.accounts.branches import Branch, BranchHeader, Progress, merge_branches, unite_totals
from pushsum.accounts.records import StepBlockApplied
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Heights


class Format3Progress(Progress):
    def _merge_parents(self, parents: Heights) -> Branch:
        branches = (self.branches[chain_id] for chain_id in sorted(parents))
        return reduce(lambda first, second: merge_branches(first, second, _compute_fraction), branches)


def prepare_format3_merge(state: ReplicaState, record: StepBlockApplied) -> None:
    """Make `record`, which must be applied next, weigh its parents by the blocks that the others lack."""
    state.progress[record.stripe_index] = Format3Progress(state.progress[record.stripe_index].branches)


def _compute_fraction(first: BranchHeader, second: BranchHeader) -> float:
    merged_units = sum(each.weight_units for each in unite_totals(first.totals, second.totals).values())
    second_units, first_units = (
        max(0, merged_units - sum(total.weight_units for total in each.totals.values())) for each in (first, second)
    )
    return second_units / (first_units + second_units) if first_units + second_units else 0.5
