"""What the remaining peers serve when most of the weight stops."""

import numpy as np
import pytest

from pushsum.health import describe_health
from pushsum.ledger.shares import MassShare, RawBlock, ShareKind
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from pushsum.wire.messages import Delivery, MemberReport
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, get_protocol, restart_peer, wait_until

SIZE = 2048
MODEL = np.random.default_rng(0).standard_normal(SIZE).astype(np.float32)
PUBLIC_NAMES, PHONE_NAMES = ["a", "b"], ["x", "y", "z"]
DEPARTURE_TIMEOUT_ROUNDS = 20


def create_fleet(other_tensors=(), **settings):
    """Return two public peers of weight 1 and three phones of weight 5,000, which hold rounding remainders."""
    workload = FixedWorkload(dict(other_tensors, w=MODEL))
    swarm = create_swarm("", workload=workload, departure_timeout_s=10.0 * DEPARTURE_TIMEOUT_ROUNDS, **settings)
    for name in PUBLIC_NAMES + PHONE_NAMES:
        add_peer(swarm, name, None, weight=1.0 if name in PUBLIC_NAMES else 5000.0, is_dial_only=name in PHONE_NAMES)
    swarm.run_rounds(4)
    for seed, name in enumerate(swarm.devices, 1):
        swarm.submit_update(name, dict(other_tensors, w=np.random.default_rng(seed).normal(0, 0.1, SIZE)))
    wait_for_convergence(swarm)
    return swarm


def read_values(swarm):
    return swarm.devices["a"].get_estimate().tensors["w"].astype(np.float64)


def assert_stays_at(swarm, expected, round_count=2 * DEPARTURE_TIMEOUT_ROUNDS):
    for _ in range(round_count):
        swarm.run_rounds(1)
        assert np.linalg.norm(read_values(swarm) - expected) <= 1e-3 * np.linalg.norm(expected)
    assert swarm.devices["a"].get_estimate().is_current


def resume_without_weight(swarm):
    """Suspend phone x, stop the phones that took its weight, and start it again."""
    complete_handover(swarm, "x", is_permanent=False)
    swarm.run_rounds(3)
    for name in "yz":
        swarm.devices[name].stop()
    swarm.run_rounds(4)
    swarm.devices["x"].start()
    swarm.run_rounds(6)
    return swarm.devices["x"]


@pytest.mark.parametrize("upload_mode", ["plain", "masked"])
def test_remainders_are_not_magnified_when_all_phones_are_killed(upload_mode):
    swarm = create_fleet(upload_mode=upload_mode)
    expected = read_values(swarm)
    for name in PHONE_NAMES:
        swarm.devices[name].stop()
    assert_stays_at(swarm, expected)


def test_weight_that_was_held_during_a_publish_leaves_no_remainder_behind():
    swarm = create_fleet()
    for name in PHONE_NAMES:
        complete_handover(swarm, name, is_permanent=False)
    swarm.submit_update("a", {"w": np.random.default_rng(9).normal(0, 100, SIZE)})
    swarm.run_rounds(6)
    for name in PHONE_NAMES:
        swarm.devices[name].start()
    swarm.run_rounds(12)
    expected = read_values(swarm)
    for name in PHONE_NAMES:
        swarm.devices[name].stop()
    assert_stays_at(swarm, expected)


def test_a_heavy_remainder_is_withheld_after_the_departure_timeout_and_then_not_rewritten():
    swarm = create_fleet()
    expected, phone = read_values(swarm), resume_without_weight(swarm)
    assert_stays_at(swarm, expected)
    sequence = phone.state.ledger.head.sequence
    assert_stays_at(swarm, expected)
    assert phone.state.ledger.head.sequence == sequence
    assert phone.state.outboxes[(phone.state.ledger.head.incarnation,) * 2].archived
    assert phone.get_status().is_withholding_mass


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_handover_does_not_release_an_update_that_waits_for_weight(is_permanent):
    swarm = create_fleet()
    expected, phone = read_values(swarm), resume_without_weight(swarm)
    swarm.submit_update("x", {"w": np.full(SIZE, 0.3)})
    assert "wait for missing weight" in describe_health(phone.get_status()).estimate
    complete_handover(swarm, "x", is_permanent=is_permanent)
    assert_stays_at(swarm, expected, 10)
    for name in "yz" if is_permanent else "xyz":
        swarm.devices[name].start()
    wait_for_convergence(swarm)
    assert_stays_at(swarm, expected + 0.1, 1)


def test_a_withheld_update_that_is_older_than_the_staleness_limit_enters_by_halves():
    swarm = create_fleet(staleness_limit_rounds=6)
    initial_values = read_values(swarm)
    resume_without_weight(swarm)
    swarm.submit_update("x", {"w": np.full(SIZE, 3.0)})
    complete_handover(swarm, "x", is_permanent=True)
    swarm.run_rounds(10)
    for name in "yz":
        swarm.devices[name].start()
    changes = [0.0]
    for _ in range(30):
        swarm.run_rounds(1)
        changes.append((read_values(swarm) - initial_values).mean())
    assert np.diff(changes).max() < 0.6
    assert changes[-1] == pytest.approx(1.0, abs=1e-3)


def test_a_step_is_scaled_to_the_weight_that_is_connected():
    swarm = create_fleet()
    expected, phone = read_values(swarm), resume_without_weight(swarm)
    swarm.submit_update("x", {"w": np.full(SIZE, 0.3)})
    for _ in range(3):
        swarm.submit_update("x", {"w": np.full(SIZE, 0.1)}, as_step=True)
        swarm.run_rounds(1)
    swarm.run_rounds(8)
    assert_stays_at(swarm, expected + 3 * 0.09, 1)
    status = phone.get_status()
    assert (status.mixed_update_index, status.in_doubt_update_count) == (5, 1)

    for name in "yz":
        swarm.devices[name].start()
    wait_for_convergence(swarm)
    assert_stays_at(swarm, expected + 0.1, 3)
    assert phone.get_status().in_doubt_update_count == 0


@pytest.mark.parametrize("round_count", [0, 6], ids=["frozen", "in a group of one"])
def test_step_weight_counts_after_a_restart(round_count):
    swarm = create_swarm("ab")
    device, scales = swarm.devices["a"], []
    for update_id in ("before", "after"):
        delta = device.history.client.updates[update_id] = np.ones(swarm.schema.size)
        options = {"delta": delta, "update_id": update_id, "as_step": True, "step_weight": 0.01}
        scales.append(device.call(lambda core, now, options=options: core.submit_update(now=now, **options)).scale)
        swarm.devices["b"].stop()
        restart_peer(swarm, "a")
        swarm.run_rounds(round_count)
    assert scales == pytest.approx([2 * 0.01 / 1.01] * 2)


def test_an_update_of_one_tensor_releases_no_remainder_of_another_after_the_departure_timeout():
    swarm = create_fleet({"bias": np.ones(8, np.float32)})
    expected, phone = read_values(swarm), resume_without_weight(swarm)
    swarm.submit_update("x", {"bias": np.full(8, 1e-2), "w": np.zeros(SIZE)})
    assert_stays_at(swarm, expected)
    assert phone.get_estimate().tensors["bias"] == pytest.approx(2 + 1e-2, rel=1e-3)


def test_a_heavy_step_on_a_peer_that_holds_all_weight_counts_once():
    swarm = create_swarm("abc")
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
        swarm.run_rounds(4)
    device = swarm.devices["a"]
    delta = device.history.client.updates["step"] = np.ones(swarm.schema.size)
    receipt = device.call(lambda core, now: core.submit_update(delta, "step", now, as_step=True, step_weight=100.0))
    assert receipt.scale == pytest.approx(3)


def test_a_withheld_share_that_outweighs_its_holder_is_divided_among_other_groups():
    swarm = create_swarm("abcdefgh", group_size=3)
    state, transfers = swarm.devices["a"].state, get_protocol(swarm, "a").transfers
    share = MassShare(ShareKind.WITHHELD, RawBlock(0, 7.0, np.full(state.stripes[0].size, 1e-3)))
    swarm.devices["a"].call(lambda core, now: transfers.commit(state.own_contact, share))
    wait_for_convergence(swarm)
    assert not swarm.devices["a"].get_status().is_withholding_mass
    wait_until(swarm, lambda: swarm.devices["a"].get_status().unacknowledged_share_count == 0, max_rounds=1)
    assert not any(device.get_status().is_withholding_mass for device in swarm.devices.values())


def test_a_light_owner_returns_all_of_a_heavy_upload_that_has_become_stale():
    swarm = create_fleet(upload_mode="plain", staleness_limit_rounds=6)
    expected, phone = read_values(swarm), swarm.devices["x"]
    swarm.network.intercept = lambda sender, _, message: None if isinstance(message, Delivery) else message
    swarm.submit_update("x", {"w": np.full(SIZE, 0.3)})
    wait_until(swarm, lambda: len(phone.state.outboxes) == len(PUBLIC_NAMES))
    for name in PHONE_NAMES:
        swarm.devices[name].stop()
    # The phone delivers its upload, but stays out of the group.
    swarm.network.intercept = lambda sender, _, message: (
        None if sender == "x" and isinstance(message, MemberReport) else message
    )
    swarm.run_rounds(10)
    phone.start()
    assert_stays_at(swarm, expected, 10)
    assert swarm.devices["a"].get_status().counters["stale_shares_limited"] > 0
