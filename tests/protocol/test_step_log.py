"""A saved step never changes, and counts in every stripe or in none."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum import StaleUpdateError, StepQueueFullError
from pushsum.accounts.branches import Progress
from pushsum.accounts.step_log import MAX_PENDING_STEP_COUNT
from pushsum.base.device_limits import DeviceLimits
from pushsum.peer.waits import check_update_retained
from pushsum.replication.replica import Replica
from tests.protocol.faults import for_each_mixing, ignore_step_offers, is_published, set_owner
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    create_swarm,
    get_node,
    list_owners,
    restart_peer,
    wait_until,
)

STALENESS_LIMIT_ROUNDS, STRIPE_SIZE = 8, 80
# The value that the steps of other peers change.
OTHER_INDEX = STRIPE_SIZE - 1


def create_untrained_swarm(model=0.0, **settings):
    """Return a swarm of two stripes, in which a lone step counts whole."""
    settings = {"staleness_limit_rounds": STALENESS_LIMIT_ROUNDS, "min_cohort_count": 1} | settings
    swarm = create_swarm("ab", workload=FixedWorkload({"w": np.full(2 * STRIPE_SIZE, model)}), **settings)
    add_peer(swarm, "phone", None, is_dial_only=True)
    swarm.run_rounds(3)
    return swarm


def create_trained_swarm(**options):
    swarm = create_untrained_swarm(**options)
    wait_for_step(swarm, "a", save_step(swarm, "a", OTHER_INDEX))
    swarm.run_rounds(6)
    assert "phone" not in list_owners(swarm)
    return swarm


def save_step(swarm, name, value_index, step_weight=None):
    """Save a step that adds 1 to that value of each stripe."""
    delta = np.tile(np.eye(STRIPE_SIZE)[value_index], 2)
    return swarm.submit_update(name, {"w": delta}, as_step=True, step_weight=step_weight)


def wait_for_step(swarm, name, receipt, max_rounds=20):
    wait_until(swarm, lambda: is_published(swarm.devices[name], receipt), max_rounds)


def train_others(swarm, block_count=2 * STALENESS_LIMIT_ROUNDS):
    for _ in range(block_count):
        wait_for_step(swarm, "a", save_step(swarm, "a", OTHER_INDEX))


def read_coefficients(swarm):
    """Return them by stripe and value."""
    return swarm.devices["a"].get_estimate().tensors["w"].reshape(2, STRIPE_SIZE)


def assert_receipt_is_true(swarm, receipt, value_index):
    receipt = swarm.devices["phone"].get_receipt(receipt.update_id)
    coefficient = read_coefficients(swarm)[:, value_index].mean()
    assert receipt.is_scale_exact
    assert receipt.scale / len(swarm.devices) == pytest.approx(coefficient, rel=0.01, abs=1e-3)


def assert_dropped(swarm, receipt, value_index):
    assert np.abs(read_coefficients(swarm)[:, value_index]).max() < 1e-3
    assert swarm.devices["phone"].get_receipt(receipt.update_id).scale == 0
    with pytest.raises(StaleUpdateError, match="was dropped"):
        check_update_retained(swarm.devices["phone"].node.core, receipt)


def publish_in_first_stripe(swarm, monkeypatch, step_weight=None):
    """Stop "phone" with a step that only stripe 0 has, and return its receipt."""
    (ignored := ignore_step_offers(monkeypatch)).add(1)
    receipt = save_step(swarm, "phone", 0, step_weight)
    wait_until(swarm, lambda: read_coefficients(swarm)[0, 0] > 0.1)
    swarm.devices["phone"].stop(is_power_lost=True)
    ignored.clear()
    return receipt


def lower_weight_limit(swarm, max_weight):
    device = swarm.devices["phone"]
    device.limits = swarm.hosts["phone"].host.limits = DeviceLimits(max_weight=max_weight)
    device.start()


@for_each_mixing
@pytest.mark.parametrize("step_weights", [[1000, 1000, 1000, 1000, 10], [1, 50, 2, 7, 50, 1]])
def test_steps_that_share_an_upload_count_by_their_weight_over_the_greatest(mixing, step_weights):
    swarm = create_trained_swarm(mixing=mixing)
    swarm.network.set_offline("phone", True)
    receipts = [save_step(swarm, "phone", *each) for each in enumerate(step_weights)]
    swarm.network.set_offline("phone", False)
    wait_for_step(swarm, "phone", receipts[-1])
    swarm.run_rounds(2)
    expected = np.tile(step_weights, (2, 1)) / max(step_weights)
    assert read_coefficients(swarm)[:, : len(receipts)] == pytest.approx(expected, rel=0.01, abs=1e-3)
    for value_index, receipt in enumerate(receipts):
        assert_receipt_is_true(swarm, receipt, value_index)


def test_a_full_queue_refuses_a_step_until_one_is_published_and_loses_none():
    swarm = create_trained_swarm(staleness_limit_rounds=40)
    device = swarm.devices["phone"]
    swarm.network.set_offline("phone", True)
    receipts = [save_step(swarm, "phone", index) for index in range(MAX_PENDING_STEP_COUNT)]
    restart_peer(swarm, "phone")
    with pytest.raises(StepQueueFullError, match="64 unpublished steps"):
        device.node.core.submit_update(np.ones(2 * STRIPE_SIZE), "refused", device.node.now, as_step=True)
    assert device.get_receipt("refused") is None
    swarm.network.set_offline("phone", False)
    wait_for_step(swarm, "phone", receipts[0])
    receipts.append(save_step(swarm, "phone", MAX_PENDING_STEP_COUNT))
    wait_for_step(swarm, "phone", receipts[-1])
    swarm.run_rounds(2)
    assert read_coefficients(swarm)[:, : len(receipts)] == pytest.approx(1, rel=0.01)
    for value_index, receipt in enumerate(receipts):
        assert_receipt_is_true(swarm, receipt, value_index)


def test_a_later_step_does_not_renew_stale_ones():
    swarm = create_trained_swarm()
    swarm.network.set_offline("phone", True)
    swarm.run_rounds(2)
    old_receipts = [save_step(swarm, "phone", index) for index in range(5)]
    train_others(swarm)
    receipt = save_step(swarm, "phone", 5)
    swarm.network.set_offline("phone", False)
    wait_for_step(swarm, "phone", receipt, 60)
    swarm.run_rounds(2)
    assert read_coefficients(swarm)[:, 5].min() > 0.1
    for value_index, each in enumerate(old_receipts):
        assert_dropped(swarm, each, value_index)
    assert swarm.devices["phone"].get_status().counters["stale_steps_dropped"] == len(old_receipts)


@for_each_mixing
@pytest.mark.parametrize("block_count", [0, 2 * STALENESS_LIMIT_ROUNDS])
def test_the_age_of_a_step_is_judged_after_the_download_that_follows_sleep(monkeypatch, mixing, block_count):
    swarm = create_trained_swarm(mixing=mixing)
    device, advance = swarm.devices["phone"], Replica.advance
    receipt = save_step(swarm, "phone", 0)
    device.pause()
    train_others(swarm, block_count)
    swarm.run_rounds(2 * STALENESS_LIMIT_ROUNDS)
    with monkeypatch.context() as patch:
        state = device.state.replica
        patch.setattr(Replica, "advance", lambda each: None if each._context.state is state else advance(each))
        device.resume()
        swarm.run_rounds(4)
    wait_for_step(swarm, "phone", receipt)
    swarm.run_rounds(2)
    assert_receipt_is_true(swarm, receipt, 0)
    if block_count:
        assert_dropped(swarm, receipt, 0)
    else:
        assert read_coefficients(swarm)[:, 0].min() > 0.1


@for_each_mixing
def test_a_step_that_one_stripe_has_is_finished_late_while_a_later_one_is_dropped(monkeypatch, mixing):
    swarm = create_trained_swarm(mixing=mixing)
    first = publish_in_first_stripe(swarm, monkeypatch)
    swarm.network.set_offline("phone", True)
    swarm.devices["phone"].start()
    second = save_step(swarm, "phone", 1)
    swarm.devices["phone"].stop()
    train_others(swarm)
    swarm.network.set_offline("phone", False)
    swarm.devices["phone"].start()
    wait_for_step(swarm, "phone", second)
    swarm.run_rounds(2)
    assert read_coefficients(swarm)[:, 0].min() > 0.1
    assert_receipt_is_true(swarm, first, 0)
    assert_dropped(swarm, second, 1)


def test_a_copy_finishes_an_old_step_that_its_original_has_sent_to_one_stripe(monkeypatch):
    swarm = create_trained_swarm()
    (ignored := ignore_step_offers(monkeypatch)).add(1)
    receipt, backup = save_step(swarm, "phone", 0), swarm.take_backup("phone")
    wait_until(swarm, lambda: read_coefficients(swarm)[0, 0] > 0.1)
    swarm.devices["phone"].stop()
    ignored.clear()
    train_others(swarm)
    swarm.restore_backup(backup, "phone").start()
    wait_for_step(swarm, "phone", receipt)
    swarm.run_rounds(2)
    assert read_coefficients(swarm)[:, 0].min() > 0.1


def test_changes_of_owner_do_not_age_a_step():
    swarm = create_trained_swarm()
    receipt = save_step(swarm, "phone", 0)
    swarm.devices["phone"].stop()
    for name in "ba" * STALENESS_LIMIT_ROUNDS:
        set_owner(swarm, name)
    assert all(each.block_count > STALENESS_LIMIT_ROUNDS + 2 for each in swarm.devices["a"].state.replica.progress)
    swarm.devices["phone"].start()
    wait_for_step(swarm, "phone", receipt)
    swarm.run_rounds(2)
    assert read_coefficients(swarm)[:, 0].min() > 0.1


@for_each_mixing
@pytest.mark.parametrize("is_first_step", [False, True])
def test_the_scale_is_exact_after_a_whole_branch_from_peers_that_lack_the_block(monkeypatch, mixing, is_first_step):
    swarm = (create_untrained_swarm if is_first_step else create_trained_swarm)(mixing=mixing)
    device, advance = swarm.devices["phone"], Replica.advance
    with monkeypatch.context() as patch:
        state = device.state.replica
        patch.setattr(Replica, "advance", lambda each: None if each._context.state is state else advance(each))
        receipts = [save_step(swarm, "phone", index) for index in range(2)]
        save_step(swarm, "b", OTHER_INDEX, step_weight=1000)
        wait_until(swarm, lambda: read_coefficients(swarm)[:, 0].min() > 0)
        device.stop()
    train_others(swarm, 3)
    for name in "ab":
        restart_peer(swarm, name)
    device.start()
    wait_for_step(swarm, "phone", receipts[-1])
    assert device.get_status().counters["branches_received"]
    for receipt in receipts:
        receipt = device.get_receipt(receipt.update_id)
        assert receipt.is_scale_exact and receipt.scale / len(swarm.devices) == pytest.approx(1 / 1001, rel=0.01)


def test_a_leave_returns_only_once_every_stripe_has_the_step(monkeypatch):
    swarm = create_untrained_swarm(small_batch_policy="hold", min_aggregation_count=3)
    (ignored := ignore_step_offers(monkeypatch)).add(1)
    device = swarm.devices["phone"]
    for value_index, name in enumerate(("phone", "a", "b")):
        save_step(swarm, name, value_index)
    device.hand_over(is_permanent=True)
    assert not swarm.run_rounds(8, lambda: device.node is None)
    ignored.clear()
    wait_until(swarm, lambda: device.node is None)
    assert read_coefficients(swarm)[:, 0] == pytest.approx(1 / 3, rel=0.01)


@pytest.mark.parametrize("step_weights", [(1, 100, 2), (100, 1, 100)])
def test_a_lower_weight_limit_drops_only_the_steps_above_it(step_weights):
    swarm = create_trained_swarm()
    swarm.network.set_offline("phone", True)
    receipts = [save_step(swarm, "phone", *each) for each in enumerate(step_weights)]
    swarm.devices["phone"].stop()
    swarm.network.set_offline("phone", False)
    lower_weight_limit(swarm, 10)
    wait_for_step(swarm, "phone", receipts[-1])
    swarm.run_rounds(2)
    for value_index, (receipt, step_weight) in enumerate(zip(receipts, step_weights, strict=True)):
        assert_receipt_is_true(swarm, receipt, value_index)
        assert (read_coefficients(swarm)[:, value_index] > 0.1).tolist() == [step_weight <= 10] * 2


def test_a_step_that_a_merge_has_discarded_in_its_only_stripe_is_not_published_in_another(monkeypatch):
    swarm = create_trained_swarm()
    (ignored := ignore_step_offers(monkeypatch)).add(1)
    receipt = save_step(swarm, "phone", 0)
    state = get_node(swarm, "phone").state.replica
    wait_until(swarm, lambda: not state.step_logs[0].entries)
    [(chain_id, branch)] = state.progress[0].branches.items()
    header = replace(branch.header, discarded=branch.header.manifest)
    state.progress[0] = Progress({chain_id: replace(branch, header=header)})
    swarm.run_rounds(1)
    ignored.clear()
    swarm.run_rounds(8)
    assert not read_coefficients(swarm)[1, 0] and not state.step_logs[1].entries
    assert not swarm.devices["phone"].get_receipt(receipt.update_id).is_scale_exact


def lower_limit_between_stripes(monkeypatch, **settings):
    swarm = create_trained_swarm(**settings)
    receipt = publish_in_first_stripe(swarm, monkeypatch, step_weight=100)
    lower_weight_limit(swarm, 10)
    swarm.run_rounds(6)
    return swarm, receipt


def test_a_lower_weight_limit_that_reduces_an_uploaded_step_shows_in_its_receipt(monkeypatch):
    swarm, receipt = lower_limit_between_stripes(monkeypatch)
    assert not swarm.devices["phone"].get_receipt(receipt.update_id).is_scale_exact
    check_update_retained(swarm.devices["phone"].node.core, receipt)
    assert is_published(swarm.devices["phone"], receipt)


def test_a_lower_weight_limit_changes_no_saved_step(monkeypatch):
    swarm = create_trained_swarm()
    publish_in_first_stripe(swarm, monkeypatch, step_weight=100)
    swarm.network.set_offline("phone", True)
    swarm.devices["phone"].start()
    [saved] = get_node(swarm, "phone").state.replica.step_logs[1].entries
    swarm.devices["phone"].stop()
    lower_weight_limit(swarm, 10)
    swarm.run_rounds(1)
    assert get_node(swarm, "phone").state.replica.step_logs[1].entries == (replace(saved, factor=None),)


@for_each_mixing
def test_an_uploaded_step_above_a_lower_weight_limit_is_in_every_stripe(monkeypatch, mixing):
    swarm, _ = lower_limit_between_stripes(monkeypatch, mixing=mixing)
    assert read_coefficients(swarm)[:, 0].min() > 0.1
    assert read_coefficients(swarm)[:, 0].max() < 1.01


@pytest.mark.parametrize("has_other_first_stripe", [False, True])
@pytest.mark.parametrize("has_other_second_stripe", [False, True])
def test_a_step_before_the_first_contact_counts_if_all_its_base_is_the_trained_model(
    has_other_first_stripe, has_other_second_stripe
):
    swarm = create_trained_swarm(model=0.01)
    train_others(swarm, 3)
    trained = read_coefficients(swarm)
    model = trained * [[-1 if has_other_first_stripe else 1], [-1 if has_other_second_stripe else 1]]
    swarm.add_host("late", ["a"], is_dial_only=True)
    swarm.add_peer("late", model={"w": model.ravel()})
    receipt = save_step(swarm, "late", 0)
    wait_for_step(swarm, "late", receipt)
    swarm.run_rounds(2)
    is_kept = not (has_other_first_stripe or has_other_second_stripe)
    assert ((read_coefficients(swarm) - trained)[:, 0] > 0.1).tolist() == [is_kept] * 2
    assert bool(swarm.devices["late"].get_receipt(receipt.update_id).scale) == is_kept
