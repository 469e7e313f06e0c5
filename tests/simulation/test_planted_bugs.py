"""The oracle can fail: it catches each of these bugs, on a seed or in a story that passes without the bug."""

import dataclasses

import numpy as np
import pytest

from pushsum.ledger import generation_transitions, records
from pushsum.ledger.local_mass import LocalMass
from pushsum.ledger.shares import get_weight
from pushsum.mixing.member.pending_weight import PendingWeight
from pushsum.mixing.member.upload import Uploader
from pushsum.mixing.mixer import GroupMixer
from pushsum.mixing.owner.gossip import Gossip
from pushsum.mixing.owner.publish import Publisher
from pushsum.node import updates
from pushsum.overlay import handshake
from pushsum.overlay.writer import StateWriter
from pushsum.peer.batch import BatchProcessor
from pushsum.storage.store import Store
from pushsum.testing.simulator import swarm_checks
from pushsum.testing.simulator.fault_search import run_seed
from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.transfer.fork_detector import ForkDetector
from pushsum.transfer.share_receiver import ShareReceiver
from pushsum.transfer.transfers import Transfers
from tests.protocol import test_same_model as same_model_stories
from tests.protocol.support import create_swarm, submit_update

CRASHES = ("crash", "power_loss", "update")
MAX_SEED_COUNT = 150


def wrap_function(owner, name, wrapper):
    """Return a bug that replaces `owner.name` by a function that calls `wrapper(original, *arguments)`."""
    original = getattr(owner, name)
    return owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options)


def skip_function(owner, name, result=None):
    return owner, name, lambda *arguments: result


def send_before_sync(record_type):
    """Return a bug with which the processor syncs a record of `record_type` one batch after it has sent."""

    def save_effects(original, processor, effects):
        was_postponed = vars(processor).get("is_sync_postponed", False)
        processor.is_sync_postponed = any(isinstance(record, record_type) for record in effects.records)
        must_sync = (effects.must_sync or was_postponed) and not processor.is_sync_postponed
        original(processor, dataclasses.replace(effects, must_sync=must_sync))

    return wrap_function(BatchProcessor, "_save_effects", save_effects)


def skip_sync(record_type):
    def write(original, writer, record, sync=False):
        original(writer, record, sync=sync and not isinstance(record, record_type))

    return wrap_function(StateWriter, "write", write)


def refund_weight(original, transfers, channel, outbox):
    if transfers._get_attempts(channel).failing_since is not None:
        transfers._state.holding.weight += sum(map(get_weight, outbox.shares))
    return original(transfers, channel, outbox)


def ignore_share_numbers(original, receiver, arrival):
    next_number = arrival.first_number + receiver.count_credited(arrival)
    return original(receiver, dataclasses.replace(arrival, first_number=next_number))


def skip_earlier_outboxes(original, transfers, channel, outbox):
    is_own = channel[0] == transfers._state.ledger.head.incarnation
    return original(transfers, channel, outbox) if is_own else None


def announce_unsaved_sequence(original, chain):
    return original(chain).advance(chain[-1].sequence + 1)


def drop_rounding_error(original, holding, stripe, values, scale):
    original(holding, stripe, values.astype(np.float32), scale)


def skip_acknowledgment_record(original, writer, record, **options):
    original(writer, record, **options)
    if isinstance(record, records.SharesAcknowledged):
        writer._effects.records.pop()


def keep_pending_mass(original, writer, record, **options):
    if not isinstance(record, records.PendingCommitted):
        original(writer, record, **options)


def omit_joins(original, reports):
    return original([dataclasses.replace(report, joins={}) for report in reports])


def inflate_scale(original, *arguments):
    return 10 * original(*arguments)


def ignore_base(original, protocol, delta, update_id, base_round_index, *arguments):
    return original(protocol, delta, update_id, None, *arguments)


# Name -> (the attribute to replace and its new value, the faults to inject, the check that must fail)
BUGS = {
    "refund on timeout": (wrap_function(Transfers, "_deliver", refund_weight), ("suspend", "message_faults"), "weight"),
    "double credit": (
        wrap_function(ShareReceiver, "iterate_due_shares", ignore_share_numbers),
        CRASHES,
        "exactly-once",
    ),
    "credit acknowledged before sync": (skip_sync(records.ShareCredited), CRASHES, "saved"),
    "share sent before sync": (skip_sync(records.ShareCommitted), CRASHES, "saved"),
    "receipt returned before sync": (skip_sync(records.UpdateSaved), CRASHES, "saved"),
    "processor acknowledges, then syncs": (send_before_sync(records.ShareCredited), CRASHES, "saved"),
    "processor sends, then syncs": (send_before_sync(records.ShareCommitted), CRASHES, "saved"),
    "processor returns a receipt, then syncs": (send_before_sync(records.UpdateSaved), CRASHES, "saved"),
    "step scaled for absent weight": (
        wrap_function(updates, "_scale_step", inflate_scale),
        ("update",),
        "update scale",
    ),
    "outbox ignored after restart": (
        wrap_function(Transfers, "_deliver", skip_earlier_outboxes),
        CRASHES,
        "settlement",
    ),
    "skipped rollback check": (skip_function(ForkDetector, "check_evidence"), ("old_disk",), "old disk"),
    "honest restart rolled back": (
        wrap_function(handshake, "build_lineage", announce_unsaved_sequence),
        CRASHES,
        "honest restart",
    ),
    "retried update applied twice": (skip_function(updates, "get_receipt"), ("update",), "saved"),
    "mass rounded to float32": (wrap_function(LocalMass, "add_to_sum", drop_rounding_error), ("update",), "mass"),
    "state changed without a record": (
        wrap_function(StateWriter, "write", skip_acknowledgment_record),
        CRASHES,
        "recovery",
    ),
    "snapshot without directory sync": (skip_function(Store, "_sync_directory"), CRASHES, "recovery"),
    "audit omits departed joins": (wrap_function(swarm_checks, "compute_audit", omit_joins), ("lost_disk",), "audit"),
    "leaver keeps pending mass": (wrap_function(StateWriter, "write", keep_pending_mass), ("leave",), "handover"),
    "handover waits for a failed peer": (
        skip_function(Transfers, "_is_stalled", False),
        ("lost_disk", "update"),
        "handover progress",
    ),
    "current for ever": (
        (GroupMixer, "is_current", property(lambda mixer: mixer._clock.mixed_at is not None)),
        ("sleep",),
        "current",
    ),
    "stale base accepted": (wrap_function(updates, "save_update", ignore_base), ("sleep",), "stale update"),
    "old mass kept in outboxes": (
        skip_function(generation_transitions, "_convert_records"),
        ("generation", "training", "power_loss"),
        "mass",
    ),
    "no gossip between groups": (skip_function(Gossip, "advance"), ("update",), "convergence"),
}


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_caught(name, monkeypatch):
    replacement, fault_names, expected_failure = BUGS[name]
    for seed in range(MAX_SEED_COUNT):
        with monkeypatch.context() as patch:
            patch.setattr(*replacement)
            failures = run_seed(seed, fault_names).failures
        if expected_failure in failures and not run_seed(seed, fault_names).failures:
            return
    pytest.fail(f"no seed below {MAX_SEED_COUNT} failed the check {expected_failure!r}")


def test_stale_mass_that_is_not_limited_is_caught(monkeypatch):
    """After random faults a stale peer usually gets a stale share too, which also raises `stale_shares_limited`."""

    def restart_stale_peer():
        swarm = create_swarm("abc", staleness_limit_rounds=6)
        swarm.run_rounds(5)
        swarm.devices["c"].stop()
        swarm.run_rounds(5)
        submit_update(swarm, "a", 30.0)
        swarm.run_rounds(10)
        swarm.devices["c"].start()
        swarm.run_rounds(10)

    restart_stale_peer()
    monkeypatch.setattr(*skip_function(Uploader, "record_rebase"))
    with pytest.raises(PromiseViolationError, match="stale peer"):
        restart_stale_peer()


def test_a_receipt_that_precedes_its_sync_is_caught(monkeypatch):
    """The power must fail within one batch, which random faults rarely do. The disk may keep unsynced data."""

    def lose_power_after_receipts():
        for seed in range(20):
            swarm = create_swarm("ab", seed=seed)
            submit_update(swarm, "a", 1.0)
            swarm.devices["a"].stop(is_power_lost=True)

    lose_power_after_receipts()
    monkeypatch.setattr(*send_before_sync(records.UpdateSaved))
    with pytest.raises(PromiseViolationError, match="saved"):
        lose_power_after_receipts()


# Random faults reach these too rarely: whether any of the first seeds does changes with every protocol change.
@pytest.mark.parametrize(
    ("replacement", "run_story"),
    [
        (
            (PendingWeight, "reconfigure", lambda self, change: vars(self).update(units=1)),
            same_model_stories.test_a_group_that_lacks_weight_keeps_an_update_pending_visibly,
        ),
        (
            skip_function(Publisher, "_return_parts"),
            lambda: same_model_stories.test_an_owner_that_loses_a_heavy_member_does_not_magnify_its_upload("plain"),
        ),
    ],
    ids=["no wait for weight", "no part returned to an uncounted member"],
)
def test_planted_bug_is_caught_in_a_story(replacement, run_story, monkeypatch):
    monkeypatch.setattr(*replacement)
    with pytest.raises(PromiseViolationError, match="same model"):
        run_story()
