"""The oracle can fail: the fault search catches each of these bugs, on a seed that passes without it."""

import dataclasses

import pytest

from pushsum.accounts.account import AccountSet
from pushsum.accounts.author_log import AuthorLog
from pushsum.accounts.records import BlockApplied
from pushsum.aggregation.author import Author
from pushsum.core import update_checks
from pushsum.core.share_core import ShareCore
from pushsum.core.state import ReceiptIssued
from pushsum.engine.engine import Engine
from pushsum.peer.batch import BatchProcessor
from pushsum.testing.simulator.fault_search import run_seed
from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.support import create_swarm

MAX_SEED_COUNT = 40


def wrap_function(owner, name, wrapper):
    """Return a bug that replaces `owner.name` by a function that calls `wrapper(original, *arguments)`."""
    original = getattr(owner, name)
    return owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options)


def return_constant(owner, name, result):
    return owner, name, lambda *arguments, **options: result


def scale_block(factor):
    """Return a bug that multiplies the mass of each account's fifth block by `factor`."""

    def apply_block(original, accounts, block, mass, **options):
        return original(accounts, block, factor * mass if block.head.height == 5 else mass, **options)

    return wrap_function(AccountSet, "apply_block", apply_block)


def skip_sync(is_affected):
    """Return a bug that does not sync a batch with a record for which `is_affected` is true."""

    def save_effects(original, processor, effects):
        must_sync = effects.must_sync and not any(
            is_affected(getattr(each, "record", each)) for each in effects.records
        )
        original(processor, dataclasses.replace(effects, must_sync=must_sync))

    return wrap_function(BatchProcessor, "_save_effects", save_effects)


def drop_sent_entries(original, log, entry_ids, slots):
    """The author keeps no update once it has uploaded it."""
    entries = tuple(each for each in log.entries if each.weight_units or each.entry_id not in entry_ids)
    return original(dataclasses.replace(log, entries=entries), entry_ids, slots)


def offer_only_unsent_entries(original, author, *arguments):
    has_sent_update = any(each.slots and not each.weight_units for each in author.log.entries)
    return None if has_sent_update else original(author, *arguments)


def double_reported_weight(original, core, now):
    report = original(core, now)
    return dataclasses.replace(report, joined_weight=2 * report.joined_weight)


# Each has the faults that show it, and the checks of which one must fail.
BUGS = {
    "block counts twice": (scale_block(2), ["update"], {"exactly once"}),
    "block counts negatively": (scale_block(-1), ["update"], {"exactly once"}),
    "block loses 1% of its mass": (scale_block(0.99), ["update"], {"exactly once"}),
    "retry applies again": (return_constant(update_checks, "find_retried_receipt", None), ["update"], {"saved"}),
    "author drops what it has sent": (
        wrap_function(AuthorLog, "add_slots", drop_sent_entries),
        ["update"],
        {"published", "final"},
    ),
    "author never offers again": (
        wrap_function(Author, "take_offer", offer_only_unsent_entries),
        ["update", "kill", "partition"],
        {"convergence"},
    ),
    "receipt is not synced": (skip_sync(lambda each: isinstance(each, ReceiptIssued)), ["power_loss"], {"saved"}),
    "block is not synced": (
        skip_sync(lambda each: isinstance(each, BlockApplied)),
        ["update", "power_loss"],
        {"saved"},
    ),
    "update is final at once": (return_constant(Engine, "is_update_final", True), ["update"], {"final"}),
    "update is published at once": (return_constant(Engine, "is_update_published", True), ["update"], {"published"}),
    "update is never published": (return_constant(Engine, "is_update_published", False), ["update"], {"published"}),
    "suspend waits for nothing": (
        return_constant(Engine, "find_handover_blocker", None),
        ["update", "suspend"],
        {"handover"},
    ),
    "audit reports a wrong weight": (
        wrap_function(ShareCore, "get_ledger_report", double_reported_weight),
        ["update"],
        {"conservation"},
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_caught(name, monkeypatch):
    replacement, fault_names, expected_checks = BUGS[name]
    with monkeypatch.context() as patches:
        patches.setattr(*replacement)
        results = (run_seed(seed, fault_names) for seed in range(MAX_SEED_COUNT))
        result = next((each for each in results if each.failures.keys() & expected_checks), None)
    assert result is not None
    assert run_seed(result.seed, fault_names).failures == {}


def submit_after_isolation():
    """Cut a peer off for over K rounds, and return the receipt of an update on the estimate that it had before."""
    swarm = create_swarm("abc", staleness_limit_rounds=6)
    swarm.devices["a"].get_estimate()
    swarm.network.set_offline("a", True)
    swarm.run_rounds(12)
    return swarm.submit_update("a", has_base=True)


@pytest.mark.parametrize(
    ("replacement", "expected_message"),
    [
        (return_constant(update_checks, "describe_stale_base", None), "accepted a base"),
        ((Engine, "is_current", True), "is current without a recent message"),
    ],
)
def test_stale_state_is_caught(replacement, expected_message, monkeypatch):
    assert submit_after_isolation() is None
    monkeypatch.setattr(*replacement)
    with pytest.raises(PromiseViolationError, match=expected_message):
        submit_after_isolation()
