"""Faults that are aimed at one phase of a round, and checks of the values that peers serve meanwhile."""

import numpy as np
import pytest

from pushsum.core.audit import build_join_report, compute_running_audit
from pushsum.progress.step_writer import StepWriter
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest, MemberRequest
from pushsum.wire.messages.handover import SuccessorRequest
from pushsum.wire.messages.offers import OfferList
from tests.protocol.support import get_node, list_owners, submit_update, wait_until

# In the order of a round. The last three carry model data. Only a round with several batches has a "sum".
PHASES = ("offer", "invitation", "mask", "upload", "sum", "block")
for_each_mixing = pytest.mark.parametrize("mixing", ["auto", "pairs"])


def expect_failure(reason, raises=AssertionError):
    """Mark a known bug. The test fails if it passes, or if it raises anything other than `raises`."""
    return pytest.mark.xfail(reason=reason, strict=True, raises=raises)


def find_phase(swarm, message):
    """Return one of `PHASES`, or "unmask", or "handover", or None for any other message."""
    if isinstance(message, OfferList):
        return "offer"
    if isinstance(body := find_body(message), MemberRequest | MassRequest):
        return "invitation" if isinstance(body, MemberRequest) else "unmask" if body.is_unmasking else "mask"
    return next((kind for kind, size in swarm.traffic.list_payloads(message) if size and kind != "control"), None)


def record_messages(swarm, is_lost=lambda sender, receiver, phase: False):
    """Return a growing list of (sender, receiver, phase, message). `is_lost` selects the messages to drop."""
    sent = []

    def record_message(sender, receiver, message):
        sent.append((sender, receiver, phase := find_phase(swarm, message), message))
        return None if is_lost(sender, receiver, phase) else message

    swarm.network.intercept = record_message
    return sent


def wait_for_phase(swarm, phase, *, is_lost=False, updates=None):
    """Submit `updates`, a value by peer name, and run until a message of `phase` is sent. Return its two ends."""
    sent = record_messages(swarm, lambda sender, receiver, each: is_lost and each == phase)
    for name, value in (updates or {}).items():
        submit_update(swarm, name, value)
    wait_until(swarm, lambda: any(each[2] == phase for each in sent))
    swarm.network.intercept = None
    return next(each[:2] for each in sent if each[2] == phase)


def pause_at_first(swarm, body_type):
    """Pause the first peer without a stripe that is sent a call with `body_type`, and return its device."""
    paused, owners = [], list_owners(swarm)

    def watch_message(sender, receiver, message):
        if not paused and receiver not in owners and isinstance(find_body(message), body_type):
            paused.append(swarm.devices[receiver])
            paused[0].pause()
        return message

    swarm.network.intercept = watch_message
    wait_until(swarm, lambda: paused)
    return paused[0]


def drop_messages(swarm, message_type):
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, message_type) else message


def begin_transfer(swarm, name, stripes=slice(None)):
    """Make the owners of `stripes` offer their accounts to the peer `name`."""
    contact = get_node(swarm, name).engine._context.contact

    def start_transfers(core, now):
        for stripe in core.node.engine._stripes[stripes]:
            if stripe.ownership.term is not None:
                stripe.ownership._transfer_at = -np.inf
                stripe.ownership._start_transfer(contact)

    for owner in list_owners(swarm):
        swarm.devices[owner].call(start_transfers)


def set_owner(swarm, name, stripes=slice(None)):
    begin_transfer(swarm, name, stripes)
    wait_until(swarm, lambda: name in list_owners(swarm))
    swarm.run_rounds(2)
    assert name in list_owners(swarm)


def pause_running_peers(swarm, day_count=31):
    devices = swarm.list_running()
    for device in devices:
        device.pause()
    swarm.scheduler.run_for(day_count * 86400.0)
    for device in devices:
        device.resume()
    swarm.run_rounds(5)


def is_published(device, receipt):
    """Return whether `wait_for_estimate(mixed_after=receipt)` would return."""
    return device.node.core.has_mixed(receipt.update_index, device.node.now)


def get_value(swarm, name):
    return float(swarm.devices[name].get_estimate().tensors["w"].mean())


def get_counters(swarm, name):
    """Return the live counters of the present run, which stay readable after it has stopped."""
    return get_node(swarm, name).counters


def assert_stays_within(swarm, low, high, round_count, names=None, *, is_current_only=False):
    """Check five times a round that the estimates of `names`, by default all, lie in [`low`, `high`].

    With `is_current_only`, an estimate whose `is_current` is false is skipped, but at least one must be checked.
    """
    checked_count = 0
    for _ in range(round(5 * round_count)):
        swarm.run_rounds(0.2)
        for device in [swarm.devices[name] for name in names] if names else swarm.list_running():
            estimate = device.get_estimate()
            if estimate.is_current or not is_current_only:
                assert low - 2e-3 <= estimate.tensors["w"].mean() <= high + 2e-3
                checked_count += 1
    assert checked_count, "no estimate was checked"


def audit_disks(devices):
    reports = {device: build_join_report(device.state) for device in devices}
    return compute_running_audit(reports, reports)


def begin_unconfirmed_leave(swarm, name, timeout_s=np.inf):
    """Begin a leave, and run until the leaver has sent its request to a successor. Return the successor's name."""
    sent = record_messages(swarm)

    def find_successor():
        return next((receiver for _, receiver, _, each in sent if isinstance(find_body(each), SuccessorRequest)), None)

    swarm.devices[name].hand_over(timeout_s, is_permanent=True)
    wait_until(swarm, find_successor)
    swarm.network.intercept = None
    return find_successor()


def ignore_step_offers(monkeypatch):
    """Return a set. The owners of the stripes whose indexes are in it ignore all offers of steps."""
    stripe_indexes, handle_offer = set(), StepWriter.handle_offer

    def filter_offer(writer, offer):
        if offer.stripe_index not in stripe_indexes:
            handle_offer(writer, offer)

    monkeypatch.setattr(StepWriter, "handle_offer", filter_offer)
    return stripe_indexes
