"""A fleet whose upgraded peers are incompatible with the others, in the simulator."""

from dataclasses import replace

import pytest

from pushsum.base.saved_clock import SavedClock
from pushsum.overlay.clock import Clock
from pushsum.overlay.incompatible_peers import ISOLATED_RECHECK_ROUNDS, RECHECK_ROUNDS, IncompatiblePeers
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import PeerHello
from pushsum.wire.versions import PROTOCOL_VERSION, IncompatibleProtocolError
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    wait_for_delivery,
    wait_until,
)

UNKNOWN_FEATURE = 1 << 60


class Rollout:
    """Between an upgraded peer and another one, each Hello requires a feature that its receiver lacks."""

    def __init__(self, swarm):
        self.swarm, self.upgraded_names = swarm, set()

    def upgrade_peers(self, names):
        self.swarm.network.intercept = self.rewrite_hello
        for name in names:
            self.upgraded_names.add(name)
            restart_peer(self.swarm, name)

    def rewrite_hello(self, sender, receiver, message):
        is_split = (sender in self.upgraded_names) != (receiver in self.upgraded_names)
        return (
            replace(message, required_features=UNKNOWN_FEATURE) if is_split and type(message) is PeerHello else message
        )


def count_refused_dials(swarm, round_count):
    """Run for `round_count` rounds. Both ends count a refused dial."""

    def count_refusals():
        return sum(each.get_status().counters.get("connections_incompatible", 0) for each in swarm.devices.values())

    initial_count = count_refusals()
    swarm.run_rounds(round_count)
    return (count_refusals() - initial_count) / 2


def read_latest_window(swarm, name):
    while (metrics := swarm.devices[name].call(lambda core, now: core.poll_fleet_metrics(1, now))) is None:
        swarm.run_rounds(0.01)
    return metrics.latest_window


def collect_windows(swarm):
    """A swarm that records no metric finishes windows only after a read."""
    for name in swarm.devices:
        read_latest_window(swarm, name)
    swarm.scheduler.run_for(3 * swarm.config.settings.metrics_window_s)


def create_fleet(public_names, phone_names, *, phone_seeds=None, **options):
    swarm = create_swarm(public_names, **options)
    for name in phone_names:
        add_peer(swarm, name, nat_kind="home", seeds=phone_seeds)
    assert_converges_to(swarm, 1.0)
    return swarm


def test_each_side_averages_reports_the_split_and_rarely_dials_the_other():
    swarm = create_fleet("abcd", "wxyz")
    Rollout(swarm).upgrade_peers("abwx")
    swarm.run_rounds(20)
    submit_update(swarm, "w", 8.0)
    submit_update(swarm, "z", 16.0)
    assert_converges_to(swarm, 2.0, "abwx")
    assert_converges_to(swarm, 3.0, "cdyz")
    assert 0 < count_refused_dials(swarm, 4 * RECHECK_ROUNDS) <= 4 * len(swarm.devices)
    collect_windows(swarm)
    for name, device in swarm.devices.items():
        status, window = device.get_status(), read_latest_window(swarm, name)
        assert (status.incompatible_version, status.incompatible_contact_count) == (PROTOCOL_VERSION, 2)
        assert (window.peer_count, window.split_fraction) == (4, 1)


@pytest.mark.parametrize("seed", range(4))
def test_every_update_of_a_rollout_reaches_the_average_and_the_split_ends(seed):
    swarm = create_fleet("abcd", "stuvwxyz", seed=seed, min_aggregation_count=3)
    rollout, names = Rollout(swarm), list(swarm.devices)
    for name in swarm.rng.sample(names, len(names)):
        for updater in names:
            submit_update(swarm, updater, 1.0)
        swarm.run_rounds(swarm.rng.uniform(0, 2))
        rollout.upgrade_peers(name)
        swarm.run_rounds(4)
    assert_converges_to(swarm, 1.0 + len(names))
    swarm.run_rounds(3 * RECHECK_ROUNDS)
    collect_windows(swarm)
    for name, device in swarm.devices.items():
        status = device.get_status()
        assert (status.incompatible_version, status.incompatible_contact_count) == (None, 0)
        assert read_latest_window(swarm, name).split_fraction == 0


@pytest.mark.parametrize(("first_names", "last_names"), [("p", "abc"), ("abc", "p")])
def test_phone_with_only_incompatible_contacts_keeps_its_update_and_rejoins(first_names, last_names):
    swarm = create_fleet("abc", "p")
    rollout = Rollout(swarm)
    rollout.upgrade_peers(first_names)
    swarm.run_rounds(10)
    submit_update(swarm, "p", 4.0)
    assert 0 < count_refused_dials(swarm, 10 * ISOLATED_RECHECK_ROUNDS) <= 10
    assert not swarm.devices["p"].get_estimate().is_current
    rollout.upgrade_peers(last_names)
    assert_converges_to(swarm, 2.0)


def test_rechecks_alternate_between_requested_addresses_and_the_others():
    clock = Clock(SavedClock(), SwarmSettings(), now=0.0, wall_time=0.0)
    peers, error, rechecked_addresses = IncompatiblePeers(clock), IncompatibleProtocolError(2, "version 2"), []
    for address in ("contact0", "contact1", "contact2", "seed0", "seed1"):
        peers.record_refusal(address, error)
    for _ in range(6):
        for seed in ("seed0", "seed1"):
            peers.request_recheck(seed)
        assert peers.take_due_address(is_isolated=True) is None
        clock.now += ISOLATED_RECHECK_ROUNDS * clock.period_s
        rechecked_addresses.append(peers.take_due_address(is_isolated=True))
        peers.record_refusal(rechecked_addresses[-1], error)
    assert rechecked_addresses == ["seed0", "contact0", "seed1", "contact1", "seed0", "contact2"]


def test_phone_whose_seeds_stay_incompatible_finds_an_upgraded_contact_after_restarts():
    swarm = create_fleet("abcd", "p", phone_seeds="abd")
    rollout = Rollout(swarm)
    for _ in range(3):
        rollout.upgrade_peers("p")
        swarm.run_rounds(20)
    assert swarm.devices["p"].state.contacts.lost == ("a:7400", "b:7400", "c:7400", "d:7400")
    rollout.upgrade_peers("c")
    wait_until(swarm, lambda: swarm.devices["p"].get_status().is_current, max_rounds=60)


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("upgraded_end_index", [0, 1], ids=["sender", "receiver"])
@pytest.mark.parametrize(
    ("upload_mode", "kind"), [("masked", "upload"), ("plain", "upload"), ("plain", "sum"), ("plain", "block")]
)
def test_update_in_doubt_across_the_split_settles_once(upload_mode, kind, upgraded_end_index, is_lost):
    names = "abcdefghij" if kind == "sum" else "abcd"
    swarm = create_swarm(names, size=256, upload_mode=upload_mode, min_aggregation_count=3)
    for name in names:
        submit_update(swarm, name, 1.0)
    name, rollout = wait_for_delivery(swarm, kind, is_lost=is_lost)[upgraded_end_index], Rollout(swarm)
    rollout.upgrade_peers(name)
    swarm.run_rounds(50)
    assert not swarm.devices[name].get_status().is_current
    rollout.upgrade_peers(names.replace(name, ""))
    assert_converges_to(swarm, 2.0)


def test_phone_that_suspended_on_the_other_side_has_its_update_counted_after_the_rollout():
    swarm = create_fleet("abc", "p")
    complete_handover(swarm, "p", is_permanent=False)
    rollout = Rollout(swarm)
    rollout.upgrade_peers("ap")
    swarm.run_rounds(10)
    submit_update(swarm, "p", 4.0)
    swarm.run_rounds(20)
    rollout.upgrade_peers("bc")
    assert_converges_to(swarm, 2.0)
    assert swarm.devices["p"].get_status().weight > 0


def test_peer_with_an_unknown_optional_feature_mixes():
    def replace_features(sender, receiver, message):
        is_affected = "c" in (sender, receiver) and type(message) is PeerHello
        return replace(message, features=UNKNOWN_FEATURE) if is_affected else message

    swarm = create_swarm("ab")
    swarm.network.intercept = replace_features
    add_peer(swarm, "c", 4.0)
    assert_converges_to(swarm, 2.0)
