"""A merge weighs each branch by the steps that the other lacks."""

from itertools import permutations

import numpy as np
import pytest

from pushsum.accounts.branches import Branch, BranchHead, BranchHeader, ChainTotal, Progress, StepBlock
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import UNIT_COUNT, Part
from pushsum.accounts.records import StepBlockApplied, apply_record
from pushsum.accounts.state import create_state
from pushsum.base.weights import to_units
from pushsum.storage.migrations.format3_merges import prepare_format3_merge
from pushsum.tensors.schema import TensorSchema

ROOT = Branch(BranchHeader(BranchHead(1, 1, 0), {1: ChainTotal(1)}, Manifest()), np.zeros(1))


def extend_branch(branch, chain_id, *blocks):
    """Each block is the model's change and its steps, which are arguments of `Part` and have a weight of 1."""
    for change, steps in blocks:
        progress = Progress({branch.header.head.chain_id: branch})
        head = BranchHead(chain_id, branch.header.totals.get(chain_id, ChainTotal()).height + 1, 0)
        manifest = Manifest.from_parts(Part(*each) for each in steps)
        block = StepBlock(head, progress.heads, manifest, to_units(len(steps)), 1.0)
        branch = progress.apply_block(block, np.array([float(change)])).branches[chain_id]
    return branch


def create_progress(*branches):
    return Progress({each.header.head.chain_id: each for each in branches})


def merge_values(*branches):
    return float(create_progress(*branches).merged.values[0])


def list_steps(author_ids, label):
    return [(each, label, label + 1) for each in author_ids]


@pytest.mark.parametrize("chain_ids", [(2, 3), (3, 2)])
def test_a_branch_whose_steps_the_other_has_changes_nothing(chain_ids):
    returning = extend_branch(ROOT, chain_ids[0], (1, list_steps(range(11), 0)))
    current = extend_branch(ROOT, chain_ids[1], (1, list_steps(range(11), 0)), (7, list_steps([0], 1)))
    assert merge_values(returning, current) == 8


@pytest.mark.parametrize("chain_id", [0, 2])
def test_of_two_branches_with_the_same_steps_that_of_the_later_owner_stays(chain_id):
    returning = extend_branch(ROOT, 1, (1, list_steps(range(3), 0)))
    current = extend_branch(ROOT, chain_id, (2, list_steps(range(3), 0)))
    assert merge_values(returning, current) == merge_values(current, returning) == 2


def test_steps_that_both_branches_have_give_neither_any_weight():
    returning = extend_branch(ROOT, 2, (1, list_steps(range(10), 0)))
    current = extend_branch(ROOT, 3, (1, list_steps(range(9), 0)), (10, list_steps(range(9), 1)))
    assert merge_values(returning, current) == pytest.approx((1 * 1 + 9 * 11) / 10)


def test_the_first_step_of_a_run_counts_once_although_it_has_many_labels():
    returning = extend_branch(ROOT, 2, (1, [(author_id, 0, 10**6) for author_id in range(4)]))
    current = extend_branch(ROOT, 3, (3, [(author_id, 0, 10**6) for author_id in range(1, 5)]))
    assert merge_values(returning, current) == pytest.approx(2)


@pytest.mark.parametrize("chain_ids", list(permutations((2, 3, 4))))
def test_a_third_branch_without_a_step_of_its_own_changes_no_merge(chain_ids):
    returning = extend_branch(ROOT, chain_ids[0], (1, list_steps(range(4), 0)))
    first = extend_branch(ROOT, chain_ids[1], (1, list_steps(range(4), 0)), (5, list_steps(range(4), 1)))
    second = extend_branch(ROOT, chain_ids[2], (3, list_steps(range(4, 8), 0)))
    assert merge_values(returning, first, second) == merge_values(first, second) == pytest.approx(5)


def test_a_part_of_a_step_that_the_other_branch_has_changes_nothing():
    returning = extend_branch(ROOT, 2, (1, [(5, 0, 1, 0, UNIT_COUNT // 2)]))
    current = extend_branch(ROOT, 3, (2, [(5, 0, 1)]))
    assert merge_values(returning, current) == 2


@pytest.mark.parametrize(("is_format3", "expected"), [(False, 8.0), (True, 17 / 3)])
def test_a_merge_of_disk_format_3_keeps_its_weights(is_format3, expected):
    returning = extend_branch(ROOT, 2, (1, list_steps([5], 0)))
    current = extend_branch(ROOT, 3, (1, list_steps([5], 0)), (7, list_steps([5], 1)))
    state = create_state(TensorSchema.from_tensors({"w": np.zeros(1)}), 9, to_units(1))
    state.progress[0] = create_progress(returning, current)
    block = StepBlock(BranchHead(3, 3, 0), state.progress[0].heads, Manifest(), 0, 1.0)
    record = StepBlockApplied(0, block, b"", False)
    if is_format3:
        prepare_format3_merge(state, record)
    apply_record(state, record)
    assert type(state.progress[0]) is Progress
    assert state.progress[0].merged.values[0] == pytest.approx(expected)
