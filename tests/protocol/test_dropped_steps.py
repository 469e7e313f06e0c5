"""A step that may be in a block is never dropped, so its receipt and the estimate agree."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.faults import is_published, record_messages, set_owner
from tests.protocol.support import (
    FixedWorkload,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)

STALENESS_LIMIT_ROUNDS = 6
PENDING_STEP_COUNT = 4


def train_until(swarm, names, condition):
    for _ in range(8 * STALENESS_LIMIT_ROUNDS):
        for name in names:
            submit_update(swarm, name, 0.1, as_step=True)
        if swarm.run_rounds(1, condition):
            return
    raise AssertionError("the condition is still false")


def isolate_owner_with_steps(step_count):
    """Return a swarm whose stopped owner "a" alone has a block with steps of "b", and the ids of those steps."""
    swarm = create_swarm("abcd", stripe_count=1, staleness_limit_rounds=STALENESS_LIMIT_ROUNDS)
    submit_update(swarm, "c", 0.1, as_step=True)
    wait_for_convergence(swarm)
    set_owner(swarm, "a")
    sent = record_messages(swarm, lambda sender, receiver, phase: sender == "a" and phase == "block")
    step_ids = [submit_update(swarm, "b", 1.0, as_step=True).update_id for _ in range(step_count)]
    wait_until(swarm, lambda: any(each[0] == "a" and each[2] == "block" for each in sent))
    swarm.devices["a"].stop()
    swarm.devices["b"].stop()
    swarm.network.intercept = None
    return swarm, step_ids


def list_scales(swarm, step_ids):
    return [swarm.devices["b"].node.core.get_receipt(each).scale for each in step_ids]


def restart_author_late(swarm, step_ids):
    """Start "b" after 2K further blocks, and wait until it has settled `step_ids`."""
    progress = swarm.devices["c"].state.replica.progress
    block_count = progress[0].block_count + 2 * STALENESS_LIMIT_ROUNDS
    train_until(swarm, "cd", lambda: progress[0].block_count > block_count)
    swarm.devices["b"].start()
    wait_until(swarm, lambda: swarm.devices["b"].state.pending_steps.keys().isdisjoint(step_ids))


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("step_count", [1, 2])
def test_an_uploaded_step_counts_before_and_after_its_owner_returns(step_count, has_restart):
    swarm, step_ids = isolate_owner_with_steps(step_count)
    restart_author_late(swarm, step_ids)
    scales = list_scales(swarm, step_ids)
    assert all(scales)
    if has_restart:
        restart_peer(swarm, "b")
    swarm.devices["a"].start()
    wait_for_convergence(swarm)
    assert list_scales(swarm, step_ids) == scales


def test_an_uploaded_step_counts_although_its_block_is_destroyed():
    swarm, step_ids = isolate_owner_with_steps(1)
    swarm.destroy_disk("a")
    restart_author_late(swarm, step_ids)
    step_ids.append(submit_update(swarm, "b", 1.0, as_step=True).update_id)
    wait_for_convergence(swarm)
    assert all(list_scales(swarm, step_ids))


def test_an_uploaded_step_has_a_scale_if_its_branch_is_merged_while_its_author_is_off():
    """W285."""
    swarm, step_ids = isolate_owner_with_steps(1)
    restart_author_late(swarm, step_ids)
    submit_update(swarm, "b", 1.0, as_step=True)
    wait_for_convergence(swarm)
    swarm.devices["b"].stop()
    swarm.devices["a"].start()
    wait_for_convergence(swarm)
    swarm.devices["b"].start()
    wait_for_convergence(swarm)
    assert all(list_scales(swarm, step_ids))


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("is_saved_on_copy", [False, True])
@pytest.mark.parametrize("is_copy_first", [False, True])
def test_a_queued_step_counts_once_after_its_disk_is_copied(mixing, is_saved_on_copy, is_copy_first):
    """W296. A lone step has the factor 1, and one that shares a divisor with the other disk's has less."""
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.zeros(8)}), stripe_count=1, mixing=mixing)
    name, deltas = find_non_owner(swarm), np.eye(8)
    swarm.network.set_offline(name, True)
    receipts = [swarm.submit_update(name, {"w": delta}, as_step=True) for delta in deltas[:PENDING_STEP_COUNT]]
    swarm.add_host("copy", sorted(swarm.devices.keys() - {name}))
    swarm.restore_backup(swarm.take_backup(name), "copy")
    swarm.network.set_offline("copy", True)
    swarm.devices["copy"].start()
    author = "copy" if is_saved_on_copy else name
    update_id = swarm.submit_update(author, {"w": deltas[-1]}, as_step=True).update_id
    for each in ("copy", name) if is_copy_first else (name, "copy"):
        swarm.network.set_offline(each, False)
        swarm.run_rounds(30)
    factors = swarm.devices[name].get_estimate().tensors["w"]
    assert factors[:PENDING_STEP_COUNT].min() > 0.1 and factors.max() < 1.01
    assert all(swarm.devices[name].get_receipt(each.update_id).scale for each in receipts)
    assert factors[-1] > 0.1 and swarm.devices[author].get_receipt(update_id).scale


@pytest.mark.parametrize("step_count", [3, 4])
def test_a_published_step_is_in_every_stripe_after_a_copy_has_sent_earlier_steps_to_one(step_count):
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.zeros(16)}), stripe_count=2)
    name, (_, second_owner) = find_non_owner(swarm), list_owners(swarm)
    # Step i changes the value i of each stripe.
    deltas = np.tile(np.eye(8), 2)
    swarm.network.set_offline(name, True)
    for delta in deltas[:step_count]:
        swarm.submit_update(name, {"w": delta}, as_step=True)
    swarm.add_host("copy", sorted(swarm.devices.keys() - {name}))
    copy = swarm.restore_backup(swarm.take_backup(name), "copy")
    receipt = swarm.submit_update(name, {"w": deltas[-1]}, as_step=True)
    record_messages(swarm, lambda *message: message == ("copy", second_owner, "offer"))
    copy.start()
    wait_until(swarm, lambda: swarm.devices[second_owner].get_estimate().tensors["w"][step_count - 1] > 0.1)
    copy.stop()
    swarm.network.set_offline(name, False)
    wait_until(swarm, lambda: is_published(swarm.devices[name], receipt))
    factors = swarm.devices[name].get_estimate().tensors["w"][deltas[-1] > 0]
    assert factors.min() > 0.1, factors
