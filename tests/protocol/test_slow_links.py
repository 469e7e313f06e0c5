"""Peers whose links are slow while their timers are normal."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base.phases import Throttle
from pushsum.settings import SwarmSettings
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.step_latency import TrainingRun
from pushsum.testing.simulator.swarm import Swarm
from tests.protocol.support import get_node, wait_until

PARAMETER_COUNT = 4096


def start_training(peer_count, full_parameter_count=1_000_000):
    """One model takes 1.3 rounds of a link that is 10 times slower than the others."""
    config = ConvergenceConfig(peer_count, PARAMETER_COUNT, full_parameter_count=full_parameter_count, warmup_rounds=8)
    return TrainingRun(create_swarm(config))


def set_link(swarm, name, slowdown):
    swarm.network.hosts[name].bytes_per_s = swarm.config.links.bytes_per_s / slowdown


def list_leaves(swarm):
    return [device.name for device in swarm.list_running() if device.get_status().is_leaf]


def measure_step_rate(run, names, round_count):
    clients = [run.swarm.devices[name].history.client for name in names]
    start_count = sum(each.update_count for each in clients)
    run.run_rounds(round_count)
    return (sum(each.update_count for each in clients) - start_count) / len(clients) / round_count


def test_only_the_slow_links_are_leaves_until_they_are_fast_again():
    run, slow_names = start_training(12), ["host4", "host9"]
    swarm = run.swarm
    for name in slow_names:
        set_link(swarm, name, 10)
    for _ in range(10):
        run.run_rounds(1)
        assert set(list_leaves(swarm)) <= set(slow_names)
    assert list_leaves(swarm) == slow_names
    rates = [measure_step_rate(run, swarm.devices.keys() - slow_names, 8) for _ in range(4)]
    assert rates[0] >= 0.9 and np.mean(rates) >= 0.9
    for name in slow_names:
        set_link(swarm, name, 1)
    run.run_rounds(4)
    assert list_leaves(swarm) == []


def test_equal_slow_links_have_no_leaf_and_keep_training():
    run = start_training(8)
    for name in run.swarm.devices:
        set_link(run.swarm, name, 10)
    assert measure_step_rate(run, run.swarm.devices, 48) >= 0.1
    assert list_leaves(run.swarm) == []


def test_a_link_that_only_cannot_aggregate_keeps_its_steps_in_the_fast_batches():
    run = start_training(12, 200_000)
    set_link(run.swarm, "host4", 10)
    run.run_rounds(10)
    assert list_leaves(run.swarm) == ["host4"] and not get_node(run.swarm, "host4").engine.is_slow
    assert measure_step_rate(run, ["host4"], 8) >= 0.9


def test_no_offer_takes_a_route_through_a_leaf():
    run = start_training(12, 200_000)
    swarm = run.swarm
    set_link(swarm, "host0", 10)
    run.run_rounds(12)
    assert list_leaves(swarm) == ["host0"]
    leaf_id = get_node(swarm, "host0").state.replica.peer_id
    for _ in range(8):
        run.run_rounds(0.5)
        stripes = [each for name in swarm.devices for each in get_node(swarm, name).engine._stripes]
        assert leaf_id not in {each.tracker.route.next_hop_id for each in stripes}


def create_empty_swarm(snapshot_policy=None, **options):
    template = create_swarm(ConvergenceConfig(1, PARAMETER_COUNT, warmup_rounds=0, **options))
    return Swarm(replace(template.config, snapshot_policy=snapshot_policy), template.workload, Scheduler())


def add_equal_peer(swarm, name, seed_names, **options):
    swarm.add_host(name, seed_names, **options)
    swarm.add_peer(name, model=swarm.workload.get_model(0), weight=1.0)


@pytest.fixture
def idle_swarm():
    """Peers with disks. The last three have slept through an update."""
    swarm = create_empty_swarm(SnapshotPolicy())
    for name in "abcdxyz":
        add_equal_peer(swarm, name, [each for each in "abcd" if each in swarm.hosts])
    swarm.run_rounds(20)
    for name in "xyz":
        swarm.devices[name].close()
    delta = swarm.schema.split(np.random.default_rng(0).normal(size=swarm.schema.size))
    swarm.submit_update("a", delta, as_step=True)
    swarm.run_rounds(20)
    return swarm


def catch_up(swarm, name, max_rounds):
    """Start the peer `name` so that "d" is the first to answer it."""
    device, others = swarm.devices[name], [swarm.devices[each] for each in "abc"]
    for each in others:
        each.pause()
    device.start()
    swarm.run_rounds(0.1)
    for each in others:
        each.resume()
    wait_until(swarm, lambda: device.node.core.node.is_current, max_rounds)
    device.close()


def test_a_returning_peer_leaves_a_slow_source_which_remembers_that_it_is_slow(idle_swarm):
    swarm = idle_swarm
    set_link(swarm, "d", 300)
    for name in "xyz":
        catch_up(swarm, name, 3)
    assert list_leaves(swarm) == ["d"]
    swarm.devices["d"].close()
    swarm.devices["d"].start()
    assert list_leaves(swarm) == ["d"]
    set_link(swarm, "d", 1)
    swarm.run_rounds(62)
    assert list_leaves(swarm) == []


def test_a_saved_limit_ends_although_each_run_is_short(idle_swarm):
    swarm = idle_swarm
    set_link(swarm, "d", 300)
    for name in "xyz":
        catch_up(swarm, name, 3)
    assert list_leaves(swarm) == ["d"]
    set_link(swarm, "d", 1)
    for _ in range(10):
        swarm.devices["d"].close()
        swarm.devices["d"].start()
        swarm.run_rounds(10)
    assert list_leaves(swarm) == []


def test_no_peer_takes_its_share_of_a_busy_link_for_a_slow_link():
    swarm = create_swarm(ConvergenceConfig(48, 2 * PARAMETER_COUNT, warmup_rounds=8))
    for name in swarm.devices:
        swarm.submit_update(name)
    for _ in range(16):
        swarm.run_rounds(0.25)
        assert list_leaves(swarm) == []


def test_heartbeats_stay_in_time_behind_a_slow_relay_that_carries_all_steps():
    swarm = create_empty_swarm(full_parameter_count=2_000_000)
    add_equal_peer(swarm, "relay", [], link_slowdown=10)
    for name in "abcdefgh":
        add_equal_peer(swarm, name, ["relay"], nat_kind="symmetric")
    swarm.run_rounds(10)
    nodes = [get_node(swarm, name) for name in swarm.devices]
    opened_count, rng = sum(each.counters["accounts_opened"] for each in nodes), np.random.default_rng(0)
    for name in swarm.devices:
        swarm.submit_update(name, swarm.schema.split(rng.normal(size=swarm.schema.size)), as_step=True)
    wait_until(swarm, lambda: not any(each.state.pending_steps for each in nodes), 60)
    assert sum(each.counters["accounts_opened"] for each in nodes) == opened_count


def test_a_newcomer_does_not_download_the_model_from_the_reserve_of_a_budget():
    swarm = create_empty_swarm(settings=SwarmSettings(small_batch_policy="hold"))
    for name in "abc":
        add_equal_peer(swarm, name, ["a"])
    swarm.add_host("spent", ["a", "b", "c"])
    device = swarm.add_peer("spent", model=swarm.workload.get_model(0), weight=1.0, has_budget=True)
    swarm.run_rounds(10)
    # Its update lacks a full batch, so its handover does not end.
    swarm.submit_update("spent")
    device.set_throttle(Throttle.HAND_OVER)
    swarm.run_rounds(2)
    counters = device.config.host.counters
    sent_bytes = counters["block_bytes"]
    swarm.add_host("newcomer", ["spent"])
    for name in "abc":
        swarm.network.set_pair_blocked("newcomer", name)
    swarm.add_peer("newcomer", adopt=True)
    swarm.run_rounds(6)
    assert not device.node.core.node.is_offline and counters["block_bytes"] == sent_bytes


def test_peers_that_hand_over_do_not_count_each_other_as_sources():
    """H720: both refused the only other peer, whose update their batch needed."""
    swarm = create_empty_swarm(settings=SwarmSettings(small_batch_policy="hold", min_aggregation_count=3))
    for name in "ab":
        swarm.add_host(name, ["a"])
        swarm.add_peer(name, model=swarm.workload.get_model(0), weight=1.0, has_budget=True)
    swarm.run_rounds(10)
    devices = list(swarm.devices.values())
    for device in devices:
        swarm.submit_update(device.name)
        device.set_throttle(Throttle.HAND_OVER)
    swarm.run_rounds(2)
    assert not any(each.node.core.node.is_offline for each in devices)
    swarm.add_host("newcomer", ["a", "b"])
    swarm.add_peer("newcomer", model=swarm.workload.get_model(1), weight=1.0)
    wait_until(swarm, lambda: swarm.devices["newcomer"].get_status().is_current, 5)
    swarm.submit_update("newcomer")
    wait_until(swarm, lambda: all(each.node.core.node.is_offline for each in devices), 10)


@pytest.mark.parametrize("age_rounds", [1, 10])
def test_fast_downloads_end_only_an_upload_limit_without_a_recent_confirmation(idle_swarm, age_rounds):
    context = get_node(idle_swarm, "d").engine._context
    upload, download = context.calls.upload_meter, context.calls.download_meter
    for meter in (upload, download):
        meter.restore_limit(8000.0, 30_000, context.clock.now - (age_rounds - 1) * idle_swarm.period_s)
    idle_swarm.run_rounds(1.2)
    download.remove_limit()
    idle_swarm.run_rounds(1.2)
    assert list_leaves(idle_swarm) == ["d"] * (age_rounds == 1)
