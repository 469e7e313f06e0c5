"""With very unequal weights, no estimate counts an update magnified or negatively. The oracle checks every batch."""

import itertools
import random

import pytest

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import assert_stays_within, begin_transfer, record_messages, set_owner
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, wait_until


def create_weighted_swarm(weights, **options):
    swarm = create_swarm("", **options)
    for name, weight in weights.items():
        add_peer(swarm, name, weight=weight)
    wait_for_convergence(swarm)
    return swarm


@pytest.mark.parametrize("seed", [6, 10, 22, 25, 40])
def test_no_update_counts_negatively_while_heavy_peers_join(seed):
    rng = random.Random(seed)
    settings = SwarmSettings(min_aggregation_count=rng.choice((3, 4, 5)))
    links = LinkModel(2.5e6, rng.choice((0.05, 0.3)), 1.0, rng.choice((1.0, 1000.0)))
    workload = MarkedWorkload({"w": 8}, "float64", 1, seed, stripe_count=1, marker_count=64)
    swarm = Swarm(SwarmConfig(settings, links, 1, None, 0.01), workload, Scheduler())
    for index in range(rng.choice((3, 4, 6))):
        add_peer(swarm, f"p{index}", weight=30.0 if index == 0 else 1.0)
    swarm.run_rounds(4)
    submit_update(swarm, "p0", 1.0)
    swarm.run_rounds(4)
    for index in range(4):
        add_peer(swarm, f"h{index}", weight=rng.choice((30.0, 100.0, 1000.0)), slowdown=rng.choice((1.0, 1.0, 10.0)))
        swarm.run_rounds(rng.choice((0, 0.3, 1)) * rng.random())
    assert_converges_to(swarm, 1 + 30 / swarm.target.joined_weight)


def test_a_join_whose_uploads_are_lost_delays_no_update():
    swarm = create_swarm("abcd", stripe_count=1)
    record_messages(swarm, lambda sender, receiver, phase: sender == "e" and phase in ("upload", "sum"))
    add_peer(swarm, "e", 6.0)
    swarm.run_rounds(5)
    submit_update(swarm, "a", 5.0)
    wait_until(swarm, lambda: swarm.devices["a"].get_status().mixed_update_index)
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("seed", range(4))
def test_faults_never_magnify_the_updates_of_a_dominant_peer(seed):
    swarm = create_weighted_swarm(dict(zip("abcdefgh", [1, 3, 1000, 1, 10, 1, 2, 30], strict=True)), seed=seed)
    schedule = FaultSchedule(swarm)
    for _ in range(20):
        swarm.submit_update("c")
        schedule.run_faults({"power_loss": 0.4, "pause": 0.6, "partition": 0.2}, 1)
    schedule.heal_swarm()
    assert wait_for_convergence(swarm) <= 30


@pytest.mark.parametrize("stale_weight", [50, 110])
def test_a_stale_peer_does_not_outweigh_newer_state_while_blocks_are_lost(stale_weight):
    weights = {"stale": stale_weight, "a": 1, "b": 1, "c": 1, "d": 1, "e": 1, "heavy": 95}
    swarm = create_weighted_swarm(weights, staleness_limit_rounds=12)
    swarm.devices["stale"].stop()
    swarm.run_rounds(3)
    submit_update(swarm, "heavy", 1.0)
    swarm.run_rounds(16)
    record_messages(swarm, lambda sender, receiver, phase: phase == "block")
    swarm.devices["heavy"].pause()
    swarm.devices["stale"].start()
    swarm.run_rounds(3)
    swarm.devices["heavy"].resume()
    expected_value = 1 + 95 / sum(weights.values())
    assert_stays_within(swarm, expected_value, expected_value, 12, is_current_only=True)
    swarm.network.intercept = None
    assert_converges_to(swarm, expected_value)


def test_light_peers_keep_publishing_when_a_dominant_peer_dies():
    swarm = create_weighted_swarm({"a": 1, "b": 1, "c": 1, "heavy": 1000})
    submit_update(swarm, "heavy", 1.003)
    assert_converges_to(swarm, 2.0)
    swarm.devices["heavy"].stop(is_power_lost=True)
    swarm.run_rounds(2)
    submit_update(swarm, "a", 1003.0)
    assert assert_converges_to(swarm, 3.0, "abc") <= 3


class Trace:
    """One connected set for each string in `sides`, whose second peer owns the stripe. Peer a saves the update."""

    def __init__(self, *sides, weights=None):
        weights = weights or {"a": 1000.0, "h": 900.0}
        self.swarm = swarm = create_swarm("", stripe_count=1, marker_count=64)
        # Each has the senders, the receivers, and the phase of the lost messages or None for all.
        self.losses = [(first, second, None) for first, second in itertools.permutations(sides, 2)]
        self.sent = record_messages(swarm, self._is_lost)
        for name in "".join(sides):
            add_peer(swarm, name, seeds=list(swarm.hosts), weight=weights.get(name, 1.0))
            swarm.run_rounds(3)
        for side in sides:
            if len(side) > 1:
                set_owner(swarm, side[1])
        swarm.run_rounds(3.05)

    def run_rounds(self, round_count):
        assert_stays_within(self.swarm, 1, 2, round_count)

    def wait_for_block(self, senders, receivers=None):
        self.sent.clear()
        wait_until(
            self.swarm,
            lambda: any(
                each[0] in senders and each[1] in (receivers or each[1]) and each[2] == "block" for each in self.sent
            ),
            max_rounds=20,
        )

    def settle_update(self):
        submit_update(self.swarm, "a", 1.0)
        self.wait_for_block("b")

    def suspend_peer(self, name):
        self.swarm.devices[name].hand_over(6 * self.swarm.period_s, is_permanent=False)
        self.run_rounds(0.2)

    def _is_lost(self, sender, receiver, phase):
        return any(
            sender in senders and receiver in receivers and lost_phase in (None, phase)
            for senders, receivers, lost_phase in self.losses
        )


def transfer_an_undelivered_block():
    trace = Trace("cba")
    trace.losses.append(("b", "c", "block"))
    trace.settle_update()
    begin_transfer(trace.swarm, "c")
    trace.run_rounds(1)
    trace.swarm.network.set_offline("a", True)
    return trace


def transfer_unknown_to_the_author():
    trace = Trace("cba")
    trace.settle_update()
    trace.losses.append(("c", "a", None))
    begin_transfer(trace.swarm, "c")
    trace.run_rounds(1.5)
    return trace


def lose_a_light_peer_and_then_the_author():
    trace = Trace("dbac")
    trace.settle_update()
    trace.losses.append(("c", "b", None))
    trace.run_rounds(1.2)
    trace.swarm.network.set_offline("a", True)
    return trace


def suspend_just_after_meeting_the_others():
    trace = Trace("a", "dbc")
    submit_update(trace.swarm, "a", 1.0)
    trace.losses.clear()
    wait_until(trace.swarm, lambda: trace.swarm.devices["a"].get_status().member_count > 1)
    trace.suspend_peer("a")
    trace.swarm.devices["d"].stop()
    return trace


def merge_after_the_author_has_suspended():
    trace = Trace("ab", "dce")
    submit_update(trace.swarm, "a", 1.0)
    complete_handover(trace.swarm, "a", is_permanent=False)
    trace.losses.clear()
    trace.wait_for_block("b")
    trace.swarm.devices["d"].stop()
    return trace


def suspend_the_other_heavy_peer_without_the_block():
    trace = Trace("abhd")
    trace.losses.append(("b", "ah", "block"))
    trace.settle_update()
    trace.run_rounds(1)
    trace.suspend_peer("h")
    trace.swarm.devices["a"].stop()
    return trace


def suspend_the_other_heavy_peer():
    trace = Trace("abhd")
    trace.settle_update()
    trace.suspend_peer("h")
    trace.swarm.devices["a"].stop()
    return trace


def suspend_the_other_heavy_peer_behind_a_partition():
    trace = Trace("dbah")
    trace.settle_update()
    trace.losses += [("ah", "bd", None), ("bd", "ah", None)]
    trace.suspend_peer("h")
    trace.swarm.devices["a"].stop()
    return trace


def begin_merge(*sides, **options):
    """Publish the update on the first side, connect the sides, and drop the blocks between the owners b and d."""
    trace = Trace(*sides, **options)
    submit_update(trace.swarm, "a", 1.0)
    trace.run_rounds(2)
    trace.losses = [("bd", "bd", "block")]
    trace.wait_for_block("".join(sides[1:]), "ab")
    return trace


def merge_while_a_heavy_peer_goes_offline():
    trace = begin_merge("ab", "cdh")
    trace.run_rounds(0.5)
    trace.swarm.network.set_offline("h", True)
    trace.losses = [("bd", "bd", None)]
    trace.run_rounds(3)
    return trace


def merge_with_owners_that_lose_each_other():
    trace = begin_merge("ab", "cd")
    trace.run_rounds(2)
    trace.losses = [("bd", "bd", None)]
    trace.run_rounds(3)
    return trace


def merge_three_sides(names=("ab", "cd", "hf"), **options):
    trace = begin_merge(*names, **options)
    trace.losses.append(("bd", "bd", None))
    trace.run_rounds(5)
    trace.losses = [("bdf", "bdf", None)]
    trace.run_rounds(3)
    return trace


def merge_three_heavy_sides_with_owners_that_stay_apart():
    trace = merge_three_sides(("ab", "cd", "ef"), weights=dict.fromkeys("acdef", 1000.0))
    trace.run_rounds(37)
    return trace


def transfer_long_after_an_undelivered_block():
    trace = Trace("cba")
    trace.losses.append(("b", "c", "block"))
    trace.settle_update()
    trace.run_rounds(1)
    begin_transfer(trace.swarm, "c")
    trace.run_rounds(0.2)
    trace.swarm.network.set_offline("a", True)
    return trace


def update_with_two_owners():
    trace = Trace("cba")
    trace.losses += [("b", "ac", None)]
    wait_until(
        trace.swarm, lambda: sum(each.get_status().owned_stripe_count for each in trace.swarm.list_running()) > 1
    )
    trace.losses = [("a", "c", None)]
    submit_update(trace.swarm, "a", 1.0)
    trace.run_rounds(0.2)
    return trace


def merge_through_the_author_alone():
    trace = Trace("abc", "edfg")
    submit_update(trace.swarm, "a", 1.0)
    trace.run_rounds(2)
    trace.losses = [("bc", "d", None), ("d", "bc", "block")]
    engine = trace.swarm.devices["d"].node.core.node.engine
    wait_until(trace.swarm, lambda: engine.get_estimate().max() > 1.5, max_rounds=20)
    trace.losses = [("bc", "adefg", None), ("adefg", "bc", None)]
    trace.run_rounds(5)
    return trace


@pytest.mark.parametrize(
    ("run_trace", "absence_rounds"),
    [
        (transfer_an_undelivered_block, 10),
        (transfer_unknown_to_the_author, 10),
        (lose_a_light_peer_and_then_the_author, 10),
        (lose_a_light_peer_and_then_the_author, 40),
        (suspend_just_after_meeting_the_others, 10),
        (merge_after_the_author_has_suspended, 10),
        (suspend_the_other_heavy_peer_without_the_block, 10),
        (suspend_the_other_heavy_peer, 10),
        (suspend_the_other_heavy_peer_behind_a_partition, 10),
        (merge_while_a_heavy_peer_goes_offline, 10),
        (merge_with_owners_that_lose_each_other, 10),
        (merge_three_sides, 10),
        (merge_three_heavy_sides_with_owners_that_stay_apart, 10),
        (transfer_long_after_an_undelivered_block, 10),
        (update_with_two_owners, 10),
        (merge_through_the_author_alone, 10),
    ],
)
def test_the_update_of_a_dominant_peer_is_neither_magnified_nor_negative(run_trace, absence_rounds):
    trace = run_trace()
    swarm = trace.swarm
    trace.losses.clear()
    trace.run_rounds(absence_rounds)
    swarm.network.heal()
    for device in swarm.devices.values():
        if device.node is None:
            device.start()
    assert assert_converges_to(swarm, 1 + 1000 / swarm.target.joined_weight) <= 20
