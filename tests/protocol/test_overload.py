"""An overloaded peer costs time, and causes no further load."""

import itertools

import pytest

from pushsum.overlay.connections import Connections
from pushsum.testing.simulator.processor import Processor
from tests.protocol.faults import get_counters, is_published, record_messages
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    submit_update,
    wait_until,
)


def test_handshake_that_outlasts_a_timeout_counts_as_failed_and_is_not_repeated():
    swarm = create_swarm("a")
    swarm.devices["a"].pause()
    device = add_peer(swarm, "b")
    swarm.run_rounds(2)
    assert "no answer within" in device.node.core.list_seed_failures()["a:7400"]
    assert device.get_status().counters["dials"] == 1
    swarm.devices["a"].resume()
    assert_converges_to(swarm, 1.0)


def count_handshakes(swarm):
    return sum(host.counters["handshakes"] for host in swarm.network.hosts.values())


@pytest.mark.parametrize("seed", range(2))
def test_handshakes_end_soon_after_processor_contention(seed):
    swarm = create_swarm("ab", seed=seed, round_period_s=2.0)
    for index in range(22):
        add_peer(swarm, f"phone{index}", nat_kind="home")
    assert_converges_to(swarm, 1.0)
    processor = Processor(message_s=8e-3)
    for host in swarm.network.hosts.values():
        host.processor = processor
    swarm.run_rounds(20)
    processor.message_s = 1e-3
    swarm.run_rounds(5)
    handshake_count = count_handshakes(swarm)
    swarm.run_rounds(5)
    assert count_handshakes(swarm) - handshake_count < len(swarm.devices)
    submit_update(swarm, "a", 24.0)
    assert assert_converges_to(swarm, 2.0) <= 6


def test_updates_add_up_while_their_author_hears_of_no_block():
    swarm = create_swarm("abc", stripe_count=1, upload_mode="plain")
    author = find_non_owner(swarm)
    counters = get_counters(swarm, author)
    upload_count = counters["uploads"]
    record_messages(swarm, lambda sender, receiver, phase: (receiver, phase) == (author, "block"))
    for _ in range(9):
        submit_update(swarm, author, 1.0)
        swarm.run_rounds(1)
    assert counters["uploads"] - upload_count == 1
    swarm.network.intercept = None
    assert_converges_to(swarm, 4.0)


def test_a_slow_peer_publishes_soon_after_a_silence_that_disconnects_a_fast_one():
    swarm = create_swarm("abc", stripe_count=1)
    fast_name = find_non_owner(swarm)
    device = add_peer(swarm, "slow", slowdown=10.0)
    wait_until(swarm, lambda: device.node.core.node.engine.is_slow, max_rounds=30)
    for name in (fast_name, "slow"):
        swarm.network.set_offline(name, True)
    swarm.run_rounds(2.5)
    swarm.network.heal()
    receipt = submit_update(swarm, "slow", 4.0)
    wait_until(swarm, lambda: is_published(device, receipt), 15)
    assert_converges_to(swarm, 2.0)


def test_the_cpu_time_of_batches_delays_an_update():
    def measure_latency_s(batch_s):
        swarm = create_swarm("abcd", round_period_s=10.0)
        for host in swarm.network.hosts.values():
            host.read_cpu_time_s = itertools.count(0.0, batch_s).__next__
        author, start_time = find_non_owner(swarm), swarm.scheduler.now
        counters = get_counters(swarm, author)
        block_count = counters["blocks_received"]
        submit_update(swarm, author, 4.0)
        while counters["blocks_received"] == block_count and swarm.scheduler.now < start_time + 100:
            swarm.run_rounds(0.01)
        latency_s = swarm.scheduler.now - start_time
        assert_converges_to(swarm, 2.0)
        return latency_s

    assert measure_latency_s(0.0) + 1 < measure_latency_s(0.2) < 100


@pytest.mark.parametrize("lost_count", [0, 2])
def test_a_peer_with_a_budget_of_one_handshake_retries_every_address(monkeypatch, lost_count):
    swarm = create_swarm("a")
    seed_names, lost_names = ["a", "seed"], [f"lost{index}" for index in range(lost_count)]
    for name in lost_names:
        add_peer(swarm, name)
    swarm.add_host("seed", [])
    add_peer(swarm, "b", seeds=seed_names)
    assert_converges_to(swarm, 1.0)
    swarm.run_rounds(5)
    for name in ("a", *lost_names):
        swarm.devices[name].stop()
    swarm.run_rounds(10)
    addresses, open_dial = set(), Connections._open_dial

    def record_dial(connections, address):
        addresses.add(address)
        open_dial(connections, address)

    monkeypatch.setattr(Connections, "has_handshake_budget", property(lambda each: not each.is_dialing))
    monkeypatch.setattr(Connections, "_open_dial", record_dial)
    swarm.run_rounds(40)
    assert addresses == {f"{name}:7400" for name in seed_names + lost_names}
