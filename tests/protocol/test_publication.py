"""An update counts as published only while the estimate has it, and as final only once nothing can void it."""

import random

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import get_value, is_published, record_messages, set_owner, wait_for_phase
from tests.protocol.scenarios import (
    apply_event,
    create_swarm_with_block,
    drop_blocks,
    for_each_upload_mode,
    install_settings,
    suspend_and_uninstall,
)
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    list_owners,
    restart_peer,
    send_message,
    submit_update,
    wait_until,
)


def create_unspread_update(**settings):
    """Return a swarm whose target is 2, an author with its receipt, and the owner that alone has its block."""
    swarm, owner, (name, *_) = create_swarm_with_block("abcde", size=400, is_own_update=False, **settings)
    (receipt,) = swarm.devices[name].history.receipts.values()
    return swarm, swarm.devices[name], receipt, swarm.devices[owner]


def wait_for_publication(swarm, device, receipt, expected_value, max_rounds=10):
    """Check the first estimate that a wait for `receipt` would return."""
    wait_until(swarm, lambda: is_published(device, receipt), max_rounds)
    assert device.get_estimate().tensors["w"] == pytest.approx(expected_value, abs=2e-3)


def assert_published_only_with(swarm, device, receipt, min_value, round_count):
    for _ in range(round(20 * round_count)):
        swarm.run_rounds(0.05)
        assert not is_published(device, receipt) or get_value(swarm, device.name) > min_value


def is_final(device, receipt):
    return device.get_receipt(receipt.update_id).is_final


@for_each_upload_mode
@pytest.mark.parametrize("restarts_author", [False, True])
def test_an_update_is_published_but_not_final_until_its_stopped_owner_returns(upload_mode, restarts_author):
    swarm, author, receipt, owner = create_unspread_update(upload_mode=upload_mode)
    owner.stop()
    assert not is_published(author, receipt)
    if restarts_author:
        restart_peer(swarm, author.name)
    wait_for_publication(swarm, author, receipt, 2)
    assert not swarm.run_rounds(10, lambda: is_final(author, receipt))
    owner.start()
    assert not swarm.run_rounds(8, lambda: get_value(swarm, author.name) != pytest.approx(2, abs=2e-3))
    assert is_published(author, receipt) and is_final(author, receipt)


def test_an_uninstalled_owner_delays_neither_later_updates_nor_a_handover():
    swarm, author, lost_receipt, owner = create_unspread_update()
    swarm.destroy_disk(owner.name)
    swarm.run_rounds(4)
    wait_for_publication(swarm, author, submit_update(swarm, author.name, 4.0), 1 + 9 / 5, max_rounds=3)
    assert author.get_status().mixed_update_index == 2
    assert is_published(author, lost_receipt)
    complete_handover(swarm, author.name, is_permanent=False)


@pytest.mark.parametrize(
    ("phase", "event"),
    [
        *((each, "leave") for each in ("invitation", "upload", "block")),
        ("block", "suspend"),
        *((each, "suspend") for each in ("invitation", "upload")),
    ],
)
def test_an_owner_that_hands_over_leaves_nothing_in_doubt(phase, event):
    swarm = create_swarm("abcde", size=400, stripe_count=1)
    author, (owner,) = swarm.devices[find_non_owner(swarm)], list_owners(swarm)
    receipt = submit_update(swarm, author.name, 5.0)
    wait_for_phase(swarm, phase)
    apply_event(swarm, owner, event)
    wait_for_publication(swarm, author, receipt, 2, max_rounds=3)
    wait_until(swarm, lambda: is_final(author, receipt), max_rounds=1)


@pytest.mark.parametrize("event", ["suspend", "leave"])
@pytest.mark.parametrize("is_owner_killed", [False, True])
def test_a_doubt_ends_although_the_author_missed_its_owners_handover(is_owner_killed, event):
    swarm, author, receipt, owner = create_unspread_update(upload_mode="plain")
    author.stop()
    if is_owner_killed:
        owner.stop()
        swarm.run_rounds(8)
        owner.start()
    swarm.run_rounds(3)
    apply_event(swarm, owner.name, event)
    author.start()
    wait_for_publication(swarm, author, receipt, 2)
    assert is_final(author, receipt)


def test_an_update_is_published_although_the_successor_of_its_owner_has_stopped():
    swarm, author, receipt, owner = create_unspread_update()
    author.stop()
    complete_handover(swarm, owner.name, is_permanent=False)
    wait_until(swarm, lambda: list_owners(swarm))
    (successor,) = list_owners(swarm)
    for device in swarm.list_running():
        device.stop()
    for name in sorted(swarm.devices.keys() - {successor}):
        swarm.devices[name].start()
    wait_for_publication(swarm, author, receipt, 2, max_rounds=20)
    swarm.devices[successor].start()
    assert_converges_to(swarm, 2.0)
    assert is_final(author, receipt)


def test_the_doubt_about_one_update_leaves_later_updates_published_and_final():
    swarm, author, _, owner = create_unspread_update(upload_mode="plain")
    owner.stop()
    swarm.run_rounds(4)
    wait_for_publication(swarm, author, receipt := submit_update(swarm, author.name, 1.0), 2.2)
    submit_update(swarm, author.name, 1.0)
    assert not swarm.run_rounds(4, lambda: not is_published(author, receipt))
    assert is_final(author, receipt)


def test_a_stripe_with_small_steps_is_published_in_every_round():
    workload = FixedWorkload({"w": np.full(6000, -1.0)})
    swarm, rng = create_swarm("abcd", workload=workload, min_aggregation_count=3), np.random.default_rng(0)
    magnitudes, device = np.repeat([1.0, 0.01], 3000), swarm.devices["a"]
    for _ in range(8):
        for name in swarm.devices:
            swarm.submit_update(name, {"w": magnitudes * rng.standard_normal(6000)}, as_step=True)
        swarm.run_rounds(1)
    assert device.get_status().mixed_update_index >= 7
    wait_until(swarm, lambda: device.get_status().mixed_update_index == 8)


def test_a_heavy_peer_that_has_missed_the_blocks_of_an_uninstalled_owner_blocks_nobody():
    swarm = create_swarm("abcdef")
    heavy = add_peer(swarm, "heavy", weight=10.0, is_dial_only=True)
    wait_for_convergence(swarm)
    submit_update(swarm, "a", 16.0)
    drop_blocks(swarm, ["heavy"])
    swarm.run_rounds(2.2)
    heavy.stop()
    swarm.network.intercept = None
    swarm.destroy_disk(list_owners(swarm)[0])
    swarm.run_rounds(5)
    heavy.start()
    swarm.run_rounds(5)
    first, second = [each for each in swarm.devices.values() if each is not heavy][-2:]
    wait_for_publication(swarm, first, submit_update(swarm, first.name, 1.0), 2 + 1 / 16, max_rounds=3)
    submit_update(swarm, second.name, 1.0)
    complete_handover(swarm, second.name, is_permanent=True)


def test_an_update_that_is_tiny_beside_those_of_its_batch_is_published_whole():
    swarm = create_swarm("abcde", size=4000, min_aggregation_count=3)
    author, rng = swarm.devices[find_non_owner(swarm)], np.random.default_rng(0)
    zeros = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}
    for _ in range(4):
        swarm.run_rounds(1)
        for name in swarm.devices:
            swarm.submit_update(name, zeros | {"w": rng.standard_normal(4000)})
    receipt = submit_update(swarm, author.name, 0.0)
    wait_until(swarm, lambda: is_published(author, receipt))
    markers = author.get_estimate().tensors["a_markers000"]
    assert markers[swarm.markers.used_count - 1] == pytest.approx(1 / 5, rel=1e-3)


def test_a_repeated_old_report_does_not_publish_an_upload():
    swarm = create_swarm("abcde", size=400, stripe_count=1, min_aggregation_count=3)
    author, sent = swarm.devices[find_non_owner(swarm)], record_messages(swarm)
    swarm.run_rounds(2)
    sender, _, _, report = next(
        each for each in sent if each[1] == author.name and type(each[3]).__name__ == "NeighborReport"
    )
    receipts = {name: submit_update(swarm, name, 1.0) for name in swarm.devices}
    wait_for_phase(swarm, "upload")
    send_message(swarm, sender, author.name, report)
    wait_for_publication(swarm, author, receipts[author.name], 2)


def test_an_update_that_was_pending_on_a_restored_disk_is_published_once():
    swarm = create_swarm("abcde")
    name = find_non_owner(swarm)
    earlier = submit_update(swarm, name, 5.0)
    wait_for_convergence(swarm)
    pending = submit_update(swarm, name, 5.0)
    backup = swarm.take_backup(name)
    restart_peer(swarm, name)
    wait_until(swarm, lambda: swarm.devices[name].get_status().is_current)
    device = swarm.restore_backup(backup, name)
    device.start()
    later = submit_update(swarm, name, 4.0)
    wait_for_convergence(swarm)
    restart_peer(swarm, name)
    assert_converges_to(swarm, 1 + 14 / 5)
    assert device.get_status().rollback_count == 1
    assert all(is_published(device, each) for each in (earlier, pending, later))


def test_an_update_that_was_in_the_block_of_a_restored_owner_is_published_once():
    swarm, name, _ = create_swarm_with_block("abc")
    (receipt,), backup = swarm.devices[name].history.receipts.values(), swarm.take_backup(name)
    submit_update(swarm, name, 0.0)
    swarm.run_rounds(0.3)
    device = swarm.restore_backup(backup, name)
    device.start()
    wait_for_publication(swarm, device, receipt, 2)
    assert_converges_to(swarm, 2.0)


@for_each_upload_mode
@pytest.mark.parametrize("seed", range(3))
def test_peers_that_restart_together_serve_each_published_update(seed, upload_mode):
    """The oracle checks each published update against every estimate that is served."""
    rng, swarm = random.Random(seed), create_swarm("", seed=seed, min_aggregation_count=3, upload_mode=upload_mode)
    for index in range(8):
        add_peer(swarm, f"p{index}", weight=rng.choice((1.0, 1.0, 3.0)))
    swarm.run_rounds(rng.uniform(2, 5))
    for cycle in range(2):
        for name in swarm.devices:
            swarm.submit_update(name)
        if rng.random() < 0.3:
            add_peer(swarm, f"joiner{cycle}")
        swarm.run_rounds(rng.uniform(0.2, 1.5))
        stopped = rng.sample(list(swarm.devices.values()), rng.randint(2, 7))
        for device in stopped:
            device.stop()
        swarm.run_rounds(rng.uniform(0, 4))
        interval_rounds = rng.choice((0.1, 1.5))
        for device in stopped:
            device.start()
            swarm.run_rounds(rng.uniform(0, interval_rounds))
        swarm.run_rounds(rng.uniform(1, 4))
    wait_for_convergence(swarm)
    assert all(swarm.devices[f"p{index}"].get_status().mixed_update_index == 2 for index in range(8))


@pytest.mark.parametrize(("cause", "expected_value"), [("restart", 2), ("partition", 3), ("heavy_join", 1 + 5 / 15)])
def test_an_earlier_update_stays_published(cause, expected_value):
    swarm = create_swarm("abcde")
    author = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, author.name, 5.0)
    wait_for_convergence(swarm)
    if cause == "restart":
        restart_peer(swarm, author.name)
    elif cause == "heavy_join":
        add_peer(swarm, "heavy", weight=10.0)
    else:
        swarm.network.set_partition([author.name])
        swarm.run_rounds(3)
        submit_update(swarm, min(swarm.devices.keys() - {author.name}), 5.0)
        swarm.run_rounds(4)
        swarm.network.heal()
    assert_published_only_with(swarm, author, receipt, min(2, expected_value) - 2e-3, 3)
    assert is_published(author, receipt)
    assert_converges_to(swarm, expected_value)


@pytest.mark.parametrize("weight", [3.0, 0.3, 0.05])
def test_an_update_is_published_whole_while_another_peer_suspends_and_loses_its_payloads(weight):
    swarm = create_swarm("abc", stripe_count=1, upload_mode="plain")
    phone = add_peer(swarm, "phone", weight=weight, is_dial_only=True)
    wait_for_convergence(swarm)
    author = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, author.name, 3 + weight)
    record_messages(swarm, lambda sender, receiver, phase: "phone" in (sender, receiver) and phase is not None)
    phone.hand_over(10 * swarm.period_s, is_permanent=False)
    assert_published_only_with(swarm, author, receipt, 1.998, 3)
    wait_for_publication(swarm, author, receipt, 2)


@pytest.mark.parametrize(("has_restarted", "has_returned"), [(False, True), (True, True), (False, False)])
def test_an_update_from_a_partition_stays_published_if_the_owner_that_merges_it_stops(has_restarted, has_returned):
    swarm = create_swarm("abcdefg", stripe_count=1)
    (owner,) = list_owners(swarm)
    name, partner, suspended, *_ = sorted(swarm.devices.keys() - {owner})
    complete_handover(swarm, suspended, is_permanent=False)
    swarm.network.set_partition([name, partner])
    swarm.run_rounds(6)
    device, receipt = swarm.devices[name], submit_update(swarm, name, 7.0)
    wait_for_publication(swarm, device, receipt, 2)
    swarm.network.heal()
    wait_until(swarm, lambda: get_value(swarm, owner) > 1.99)
    swarm.devices[owner].stop()
    if has_restarted:
        restart_peer(swarm, name)
    assert_published_only_with(swarm, device, receipt, 1.998, 10)
    if has_returned:
        swarm.devices[owner].start()
    wait_for_publication(swarm, device, receipt, 2)
    assert_converges_to(swarm, 2.0)


def test_a_returning_peer_has_its_update_published_after_a_switch_to_pairs():
    swarm = create_swarm("abc", stripe_count=1)
    name, (owner,) = find_non_owner(swarm), list_owners(swarm)
    device, receipt = swarm.devices[name], submit_update(swarm, name, 3.0)
    wait_for_convergence(swarm)
    device.stop()
    swarm.run_rounds(3)
    submit_update(swarm, owner, 3.0)
    swarm.run_rounds(3)
    device.start()
    install_settings(swarm, swarm.devices, mixing="pairs")
    wait_for_publication(swarm, device, receipt, 3, max_rounds=20)


@pytest.mark.parametrize("has_open_round", [False, True])
def test_an_earlier_update_stays_published_after_its_owner_is_uninstalled(has_open_round):
    swarm = create_swarm("abcdefgh", stripe_count=1)
    set_owner(swarm, "h")
    receipt = submit_update(swarm, "a", 8.0)
    assert_converges_to(swarm, 2.0)
    if has_open_round:
        submit_update(swarm, "e", 8.0)
        wait_for_phase(swarm, "upload")
    for name in "efgh" if has_open_round else "h":
        swarm.destroy_disk(name)
    wait_for_convergence(swarm)
    assert not swarm.run_rounds(35, lambda: not is_published(swarm.devices["a"], receipt))


def test_the_only_peer_keeps_its_update_published_across_a_restart():
    swarm = create_swarm("a")
    receipt = submit_update(swarm, "a", 1.0)
    wait_for_convergence(swarm)
    swarm.devices["a"].stop()
    swarm.devices["a"].start()
    wait_for_publication(swarm, swarm.devices["a"], receipt, 2)


def test_an_update_counts_once_if_its_block_arrives_after_the_staleness_limit():
    swarm = create_swarm("abcd", stripe_count=1, staleness_limit_rounds=6, upload_mode="plain")
    add_peer(swarm, "heavy", weight=16.0, is_dial_only=True)
    wait_for_convergence(swarm)
    author = swarm.devices[find_non_owner(swarm)]
    receipt = submit_update(swarm, author.name, 20.0)
    owner, _ = wait_for_phase(swarm, "block", is_lost=True)
    swarm.network.set_partition([owner])
    assert_published_only_with(swarm, author, receipt, 1.998, 20)
    swarm.network.heal()
    assert_published_only_with(swarm, author, receipt, 1.998, 10)
    assert_converges_to(swarm, 2.0)


def test_a_peer_that_suspended_without_its_block_has_its_update_after_the_last_owner_is_uninstalled():
    swarm, author, receipt, first_owner = create_unspread_update(upload_mode="plain")
    owner = max(swarm.devices.keys() - {author.name, first_owner.name})
    drop_blocks(swarm, [author.name])
    set_owner(swarm, owner)
    swarm.network.intercept = None
    complete_handover(swarm, author.name, is_permanent=False)
    swarm.run_rounds(5)
    suspend_and_uninstall(swarm, owner)
    author.start()
    wait_for_publication(swarm, author, receipt, 2)
    assert_converges_to(swarm, 2.0)
