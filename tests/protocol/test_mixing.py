"""What mixing costs, and when an update counts as mixed."""

import pytest

from pushsum.health import describe_health
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, sum_counter, wait_until


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_peers_that_agree_send_no_payload_until_an_update(mixing):
    swarm = create_swarm("abcde", size=3000, mixing=mixing)
    swarm.submit_update("a")
    swarm.run_rounds(30)
    byte_count = sum_counter(swarm, "payload_bytes_sent")
    swarm.run_rounds(10)
    assert sum_counter(swarm, "payload_bytes_sent") == byte_count > 0
    submit_update(swarm, "b", 50.0)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "payload_bytes_sent") > byte_count


@pytest.mark.parametrize(("names", "seed"), [("abcdefgh", 0), ("abcdefghijklmnop", 0)])
def test_the_default_converges_on_fewer_bytes_than_pairs(names, seed):
    byte_counts = {}
    for mixing in ("auto", "pairs"):
        swarm = create_swarm(names, size=5000, mixing=mixing, seed=seed)
        for name in swarm.devices:
            swarm.submit_update(name)
        wait_for_convergence(swarm)
        byte_counts[mixing] = sum_counter(swarm, "payload_bytes_sent")
    assert 0 < byte_counts["auto"] < byte_counts["pairs"]


@pytest.mark.parametrize("slowdown", [1, 10])
def test_a_peer_has_mixed_only_once_its_estimate_reflects_the_update(slowdown):
    swarm = create_swarm("abc")
    device = add_peer(swarm, "d", slowdown=slowdown, is_dial_only=True)
    swarm.run_rounds(25)
    receipt = submit_update(swarm, "d", 8.0)
    wait_until(swarm, lambda: device.call(lambda core, now: core.has_mixed(receipt.update_index, now)), 15)
    assert device.get_estimate().tensors["w"] == pytest.approx(3.0)


@pytest.mark.parametrize("names", ["a", "abcd"])
def test_steps_move_the_estimate_by_at_most_their_mean(names):
    swarm = create_swarm("abcd")
    for name in names:
        submit_update(swarm, name, 1.0, as_step=True)
    wait_for_convergence(swarm)
    scales = [swarm.devices[name].get_receipt("step1").scale for name in names]
    assert 0 < sum(scales) <= 4 + 1e-9
    assert_converges_to(swarm, 1 + sum(scales) / 4)


@pytest.mark.parametrize("names", ["a", "abc"])
def test_nothing_waits_in_a_stable_swarm(names):
    swarm = create_swarm(names)
    swarm.run_rounds(10)
    for device in swarm.devices.values():
        status = device.get_status()
        assert status.is_current and not status.is_waiting_for_batch
        assert "wait" not in str(describe_health(status))


def test_a_peer_whose_only_partner_has_stopped_says_why_it_waits():
    swarm = create_swarm("ab")
    swarm.devices["b"].stop()
    submit_update(swarm, "a", 1.0)
    swarm.run_rounds(30)
    health = describe_health(swarm.devices["a"].get_status())
    assert health.estimate == "not current: no other peer is reachable"
    assert "1 update not known to be published" in health.last_publish
