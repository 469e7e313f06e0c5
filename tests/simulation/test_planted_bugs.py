"""The fault search can fail: it catches each of these bugs, on a seed that passes without the bug."""

import dataclasses

import numpy as np
import pytest
from pushsum.protocol.context import Context
from pushsum.protocol.settlement import Settlement
from pushsum.protocol.witness import Witness

from pushsum.ledger.holding import Holding
from pushsum.ledger.ledger import Ledger
from pushsum.protocol import records, transitions, updates
from pushsum.protocol.transfers import Transfers
from pushsum.simulation import fault_search, final_checks
from pushsum.storage.store import Store

CRASHES = ("crash", "power_loss", "update")
MAX_SEED_COUNT = 150


def wrap_function(patch, owner, name, wrapper):
    """Replace `owner.name` by a function that calls `wrapper(original, *arguments)`."""
    original = getattr(owner, name)
    patch.setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def skip_sync(record_type):
    def write(original, context, record, sync=False):
        original(context, record, sync=sync and not isinstance(record, record_type))

    return lambda patch: wrap_function(patch, Context, "write", write)


def refund_on_timeout(patch):
    def handle_closed(original, transfers, connection):
        state = transfers._context.state
        for share_id, share in state.outgoing.items():
            if share.is_committed and share_id in connection.waits:
                state.holding.weight += share.weight
                state.ledger.get_account(share_id[0], share.receiver.incarnation).debited -= share.weight
        original(transfers, connection)

    wrap_function(patch, Transfers, "handle_closed", handle_closed)


def credit_duplicate_commit(patch):
    def credit_share(original, state, record):
        mass = state.incoming[record.share_id].mass
        original(state, record)
        state.incoming[record.share_id].mass = mass

    wrap_function(patch, transitions, "_credit_share", credit_share)


def credit_without_commit(patch):
    def retry(original, settlement, **options):
        for share_id, share in list(settlement._context.state.incoming.items()):
            if share.mass is not None and settlement._context.can_move_mass:
                settlement._credit(share_id)
        original(settlement, **options)

    wrap_function(patch, Settlement, "retry", retry)


def drop_staged_shares_at_restart(patch):
    def start_incarnation(original, state, record):
        original(state, record)
        state.incoming.clear()

    wrap_function(patch, transitions, "_start_incarnation", start_incarnation)


def skip_rollback_check(patch):
    patch.setattr(Witness, "check_evidence", lambda witness, evidence: None)


def announce_unsaved_sequence(patch):
    wrap_function(patch, Ledger, "build_lineage", lambda original, *arguments: advance_head(original(*arguments)))


def advance_head(lineage):
    return lineage.advance(lineage.head.sequence + 1)


def apply_retried_update(patch):
    patch.setattr(updates, "get_receipt", lambda context, update_id: None)


def round_estimate_to_float32(patch):
    def add(original, holding, *arguments, **options):
        original(holding, *arguments, **options)
        holding.estimate[:] = holding.estimate.astype(np.float32)

    wrap_function(patch, Holding, "add", add)


def change_state_without_record(patch):
    def write(original, context, record, **options):
        original(context, record, **options)
        if isinstance(record, records.ShareAborted | records.ShareClosed):
            context.effects.records.pop()

    wrap_function(patch, Context, "write", write)


def skip_directory_sync(patch):
    patch.setattr(Store, "_sync_directory", lambda store: None)


def omit_departed_joins(patch):
    def compute_audit(original, reports):
        return original([dataclasses.replace(report, joins={}) for report in reports])

    wrap_function(patch, final_checks, "compute_audit", compute_audit)


BUGS = {
    "refund on timeout": (refund_on_timeout, ("message_faults",), {"weight"}),
    "double credit": (credit_duplicate_commit, ("message_faults",), {"exactly-once"}),
    "credit on timeout": (credit_without_commit, ("message_faults",), {"exactly-once"}),
    "credit acknowledged before sync": (skip_sync(records.ShareCredited), CRASHES, {"audit", "honest restart"}),
    "commit announced before sync": (skip_sync(records.ShareCommitted), CRASHES, {"saved", "exactly-once"}),
    "receipt returned before sync": (skip_sync(records.UpdateSaved), CRASHES, {"saved"}),
    "staged share dropped at restart": (drop_staged_shares_at_restart, CRASHES, {"audit", "settlement"}),
    "skipped rollback check": (skip_rollback_check, ("old_disk",), {"old disk"}),
    "honest restart condemned": (announce_unsaved_sequence, CRASHES, {"honest restart"}),
    "retried update applied twice": (apply_retried_update, ("update",), {"saved"}),
    "mass rounded to float32": (round_estimate_to_float32, ("update",), {"mass"}),
    "state changed without a record": (change_state_without_record, CRASHES, {"recovery"}),
    "snapshot without directory sync": (skip_directory_sync, CRASHES, {"recovery"}),
    "audit omits departed joins": (omit_departed_joins, ("lost_disk",), {"audit"}),
}


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_caught(name, monkeypatch):
    plant_bug, fault_names, expected_failures = BUGS[name]
    # A bug that blocks progress would otherwise cost the whole healing limit on every seed.
    monkeypatch.setattr(fault_search, "MAX_HEALING_ROUND_COUNT", 45)
    for seed in range(MAX_SEED_COUNT):
        with monkeypatch.context() as patch:
            plant_bug(patch)
            failure = fault_search.run_seed(seed, fault_names).failure
        if failure in expected_failures and fault_search.run_seed(seed, fault_names).failure is None:
            return
    pytest.fail(f"no seed below {MAX_SEED_COUNT} failed with one of {expected_failures}")
