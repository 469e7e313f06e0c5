"""The replay of steps that disk format 3 has added up, dropped together, or taken for those of another model."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.branches import BranchHead, BranchHeader, ChainTotal
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.origins import BranchOrigin
from pushsum.accounts.records import BranchInstalled, StepDropped, StepSaved, StepsUploaded
from pushsum.accounts.state import create_state
from pushsum.accounts.step_log import StepEntry
from pushsum.accounts.step_remainder import can_move_remainder, finish_sparse_uploads
from pushsum.accounts.sums import decode_mass, encode_mass
from pushsum.accounts.value_grid import encode_branch_values
from pushsum.base.weights import to_units
from pushsum.core.state import ReceiptIssued, ReplicaChanged, ShareState, StepPending
from pushsum.results import Receipt
from pushsum.storage.migrations.format3 import apply_format3_record, convert_state
from pushsum.tensors.schema import TensorSchema

PEER_ID, BOUNDS = 7, (0, 8)


def replay_steps(step_weights, *later_records):
    state = ShareState("swarm", create_state(TensorSchema.from_tensors({"w": np.zeros(8)}), PEER_ID, 1), None)
    for index, weight in enumerate(step_weights, 1):
        data = encode_mass(weight * np.eye(8)[index], BOUNDS)
        entry = StepEntry(PEER_ID, index, to_units(weight), data, (index, index), 0, 0.0, (1.0,), (weight,))
        apply_format3_record(state, ReplicaChanged(StepSaved(0, entry)))
        apply_format3_record(state, StepPending(str(index), weight, (PEER_ID, index)))
        apply_format3_record(state, ReceiptIssued(Receipt(str(index), index, 0, 1.0, "digest"), None))
    for record in later_records:
        apply_format3_record(state, ReplicaChanged(record))
    return convert_state(state)


def test_a_sum_of_steps_gets_the_weight_of_its_heaviest():
    state = replay_steps([1.0, 1.0, 1.0, 1000.0, 10.0])
    *_, last = entries = state.replica.step_logs[0].entries
    assert (len(entries), last.update_indexes, last.start, last.stop) == (4, (4, 5), 3, 5)
    assert decode_mass(last.data, BOUNDS).tolist() == [0, 0, 0, 0, 1000, 10, 0, 0]
    assert last.weight_units == to_units(1000.0)
    assert not any(each.is_scale_exact for each in state.receipts.recent.values())


def test_a_remainder_stays_out_of_later_steps_while_a_pending_one_may_have_uploaded_it():
    state = replay_steps([1.0, 1.0])
    state.replica.step_logs[0] = replace(state.replica.step_logs[0], remainder=np.ones(8, np.float32))
    log = convert_state(state).replica.step_logs[0]
    for update_index in (1, 2):
        assert not can_move_remainder(log)
        log = finish_sparse_uploads(log.drop_step(update_index, PEER_ID))
    assert can_move_remainder(log) and log.remainder.tolist() == [1] * 8


def test_steps_that_shared_an_upload_are_dropped_together():
    state = replay_steps([1.0] * 3, StepsUploaded(0, EntryId(PEER_ID, 0, 2)), StepDropped(0))
    assert [each.update_indexes for each in state.replica.step_logs[0].entries] == [(3, 3)]


@pytest.mark.parametrize(("origin_value", "trained_value", "expected_count"), [(0, 1, 0), (1, 0, 1), (1, 2, 1)])
def test_the_origin_change_count_matches_that_in_a_trainers_checkpoint(origin_value, trained_value, expected_count):
    """The peer's own model is zeros. With another count, its trainer would discard the deferred progress."""
    origin = BranchOrigin.from_values(np.full(8, float(origin_value)))
    header = BranchHeader(BranchHead(5, 2, 9), {5: ChainTotal(2)}, Manifest(), origin=origin)
    state = replay_steps([], BranchInstalled(0, header, encode_branch_values(np.full(8, float(trained_value)), BOUNDS)))
    assert state.replica.step_logs[0].origin_change_count == expected_count
