"""States from which the scenarios of several files start: an update that has reached a certain disk and no other."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base.documents import DocumentKind
from pushsum.fleet.signed_settings import SignedSettings, encode_settings
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover
from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.faults import record_messages, set_owner, wait_for_phase
from tests.protocol.support import (
    FixedWorkload,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)

# With `min_aggregation_count=3`, so many authors need several batches.
MANY_NAMES = "abcdefghijkl"

FORKS_ACCOUNT = pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, PromiseViolationError),
    reason="an unnoticed restore of an owner forks its account",
)
# With `keeps_identity`, the restored owner takes the restore for a crash, and writes blocks before it meets a witness.
for_each_restore_of_an_owner = pytest.mark.parametrize(
    "keeps_identity", [False, pytest.param(True, marks=FORKS_ACCOUNT)]
)
for_each_fault = pytest.mark.parametrize("fault", ["pause", "kill", "offline"])
for_each_upload_mode = pytest.mark.parametrize("upload_mode", ["masked", "plain"])


class UnmarkedWorkload(FixedWorkload):
    """Every peer joins with w = 1. In pairs, the oracle cannot read an adoption, so such tests check values alone."""

    def __init__(self, seed=0):
        super().__init__({"w": np.ones(8)})
        self.seed = seed

    def create_update(self, peer_index, update_index=0):
        return {"w": np.zeros(8)}


def choose_adoption_workload(mixing):
    return UnmarkedWorkload() if mixing == "pairs" else None


def start_fault(swarm, name, fault):
    """Start `fault` on the peer `name`, and return the function that ends it."""
    device = swarm.devices[name]
    if fault == "pause":
        device.pause()
        return device.resume
    if fault == "kill":
        device.stop()
        return device.start
    assert fault == "offline"
    swarm.network.set_offline(name, True)
    return lambda: swarm.network.set_offline(name, False)


def apply_event(swarm, name, event):
    """Apply one event of the life cycle. The peer `name` runs afterwards only after "restart", "close" and "resume"."""
    device = swarm.devices[name]
    match event:
        case "restart":
            restart_peer(swarm, name)
        case "close":
            device.close()
            device.start()
        case "uninstall":
            swarm.destroy_disk(name)
        case _:
            assert event in ("suspend", "resume", "leave")
            complete_handover(swarm, name, is_permanent=event == "leave")
            if event == "resume":
                device.start()


def suspend_and_uninstall(swarm, name):
    complete_handover(swarm, name, is_permanent=False)
    swarm.destroy_disk(name)


def install_settings(swarm, names, version=1, **changes):
    content = encode_settings(SignedSettings(version, replace(swarm.config.settings, **changes)))
    for name in names:
        swarm.devices[name].install_document(sign_document(DocumentKind.SETTINGS, version, content))


def drop_blocks(swarm, receivers):
    record_messages(swarm, lambda sender, receiver, phase: phase == "block" and receiver in receivers)


def create_swarm_with_block(names, *, is_own_update=True, **settings):
    """Return a swarm whose owner alone has a block that makes the average 2, that owner, and the other names.

    Unless `is_own_update`, the first of those is the author.
    """
    swarm = create_swarm(names, stripe_count=1, **settings)
    submit_update(swarm, list_owners(swarm)[0] if is_own_update else (author := find_non_owner(swarm)), len(names))
    owner, _ = wait_for_phase(swarm, "block", is_lost=True)
    others = [name for name in names if name != owner]
    return swarm, owner, others if is_own_update else sorted(others, key=lambda name: name != author)


def stop_with_lost_upload(swarm, author, owner):
    """Stop `author` once it has sent an update to the account of `owner`, in vain. That adds 1 to the average."""
    set_owner(swarm, owner)

    def is_upload(sender, receiver, phase):
        return sender == author and phase in ("upload", "sum")

    sent = record_messages(swarm, is_upload)
    submit_update(swarm, author, len(swarm.devices))
    wait_until(swarm, lambda: any(is_upload(*each[:3]) for each in sent))
    swarm.devices[author].stop()
    swarm.network.intercept = None


def assert_settles_at(swarm, expected_value, joined_weight):
    assert_converges_to(swarm, expected_value)
    assert check_audit(swarm).joined_weight == joined_weight


def start_updates(names="abcde", *, min_aggregation_count=3, **settings):
    """Return a swarm in which each peer but the owner has just saved an update of 10, that owner, and the others."""
    swarm = create_swarm(names, size=16, stripe_count=1, min_aggregation_count=min_aggregation_count, **settings)
    (owner,) = list_owners(swarm)
    authors = [name for name in names if name != owner]
    for name in authors:
        submit_update(swarm, name, 10.0 * (np.arange(16) == names.index(name)))
    return swarm, owner, authors


def assert_counts_once(swarm, authors, round_count=0, observers=None):
    """Check that `observers`, by default all that run, serve each update of `start_updates` once, and report theirs.

    With `round_count`, that must hold five times in each of so many further rounds.
    """
    names = list(swarm.hosts)
    expected = [1 + 10 / len(names) * (name in authors) for name in names]
    devices = [swarm.devices[name] for name in observers] if observers else swarm.list_running()
    for index in range(5 * round_count + 1):
        swarm.run_rounds(0.2 * bool(index))
        for device in devices:
            np.testing.assert_allclose(device.get_estimate().tensors["w"][: len(names)], expected, atol=2e-3)
    for status in (device.get_status() for device in devices):
        assert status.mixed_update_index == status.update_count
