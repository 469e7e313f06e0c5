"""What an application sees of its old receipts and its new updates while only a part of the swarm has upgraded."""

import itertools
import random

import numpy as np
import pytest

from pushsum.base.weights import to_float
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.support import assert_holdings_equal, recover_state
from tests.upgrade.support import TOLERANCE, UpgradedSwarm, compute_error, list_fixture_names, load_fixture


@pytest.mark.parametrize("name", list_fixture_names("load", "suspended"))
def test_a_retry_of_an_old_update_applies_once_and_its_wait_returns(name):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(mixing=expected["mixing"])
    swarm.start_peers(disks)
    peers = {key: expected["peers"][key] for key in swarm.devices if expected["peers"][key]["receipts"]}
    for key, peer in peers.items():
        delta, saved = np.array(peer["last_delta"]), peer["receipts"][-1]
        receipt = swarm.devices[key].call(
            lambda core, now, d=delta, r=saved: core.submit_update(d, r["update_id"], now)
        )
        assert (receipt.update_index, receipt.digest, receipt.is_final) == (
            saved["update_index"],
            saved["digest"],
            False,
        )
    swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"])
    for key, peer in peers.items():
        for saved in peer["receipts"]:
            assert swarm.devices[key].call(lambda core, now, index=saved["update_index"]: core.has_mixed(index, now))
            assert swarm.devices[key].get_receipt(saved["update_id"]).is_final


def test_a_wait_does_not_return_while_the_update_is_in_a_directory_that_has_not_upgraded():
    checked_count = 0
    for name in list_fixture_names("load", "faults"):
        disks, expected = load_fixture(name)
        states = {key: read_state(disk, SHARE_FORMAT) for key, disk in disks.items()}
        authors = {state.upgrade.directory.author_id: key for key, state in states.items() if not state.has_left}
        waits = [
            (key, authors[each])
            for key in authors.values()
            for each in states[key].upgrade.directory.holder_ids
            if each in authors
        ]
        for author, holder in waits[:1] if len(authors) > 2 else ():
            swarm, index = UpgradedSwarm(mixing=expected["mixing"]), states[author].receipts.count
            swarm.start_peers({key: disk for key, disk in disks.items() if key != holder})
            swarm.run_rounds(10)
            assert swarm.devices[author].call(lambda core, now: core.has_mixed(0, now))
            assert not swarm.devices[author].call(lambda core, now, index=index: core.has_mixed(index, now))
            swarm.start_peer(holder, disks[holder])
            swarm.run_rounds(20)
            assert swarm.devices[author].call(lambda core, now, index=index: core.has_mixed(index, now))
            checked_count += 1
    assert checked_count


@pytest.mark.parametrize("name", list_fixture_names("suspended"))
def test_peers_without_weight_average_and_magnify_no_update_before_the_holder_upgrades(name):
    disks, expected = load_fixture(name)
    peers, names = expected["peers"], "def"
    assert not any(peers[key]["weight_units"] for key in names)
    swarm, size = UpgradedSwarm(mixing=expected["mixing"]), len(expected["target"])
    swarm.start_peers({key: disks[key] for key in names})
    weights = [peers[key]["joined_units"] for key in names]
    average = np.average([peers[key]["estimate"] for key in names], 0, [*map(to_float, weights)])
    swarm.assert_converges_to(average, sum(weights))
    swarm.submit_update("d", np.full(size, 50.0))
    swarm.assert_converges_to(average + 50 * weights[0] / sum(weights), sum(weights))
    swarm.start_peers({key: disks[key] for key in "abc"})
    swarm.assert_converges_to(
        np.array(expected["target"]) + 50 * weights[0] / expected["joined_units"], expected["joined_units"]
    )


@pytest.mark.parametrize("name", list_fixture_names("suspended"))
def test_the_divisor_never_falls_below_the_joined_weight_of_the_upgraded_peers(name):
    for order in itertools.islice(itertools.permutations("abcdef"), 7, None, 160):
        disks, expected = load_fixture(name)
        swarm = UpgradedSwarm(mixing=expected["mixing"])
        for key in order:
            swarm.start_peer(key, disks[key])
            swarm.run_rounds(4)
            joined_units = sum(expected["peers"][each]["joined_units"] for each in swarm.devices)
            for device in (device for device in swarm.devices.values() if device.get_estimate().is_current):
                assert device.state.replica.get_weight_units(0) >= joined_units


@pytest.mark.parametrize("name", list_fixture_names("suspended"))
def test_a_peer_that_joins_during_the_upgrade_relays_its_notices(name):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(mixing=expected["mixing"])
    swarm.start_peers({key: disks[key] for key in "ab"})
    swarm.run_rounds(5)
    target, joined_units = np.array(expected["target"]), expected["joined_units"]
    newcomer = swarm.add_new_peer("g", target)
    swarm.run_rounds(8)
    for key in "ab":
        swarm.devices[key].stop()
    swarm.start_peers({key: disks[key] for key in "cdef"})
    swarm.run_rounds(20)
    assert newcomer.state.replica.get_weight_units(0) >= joined_units
    assert not any(swarm.devices[key].state.upgrade.shares for key in "def")
    for key in "ab":
        swarm.restart_peer(key)
    swarm.assert_converges_to(target, joined_units + newcomer.state.joined_weight)
    assert compute_error(swarm.read_estimate("g")[0], target) <= TOLERANCE


@pytest.mark.parametrize("is_power_lost", [False, True])
def test_a_failure_at_every_disk_operation_of_the_first_run_loses_nothing(is_power_lost):
    migrated, expected = load_fixture("1d0bd08-groups-load")
    share_counts = {name: len(recover_state(disk).upgrade.shares) for name, disk in migrated.items()}
    busiest = max(share_counts, key=share_counts.get)
    for operation_count in itertools.count(1):
        disks = {name: SimulatedDisk(random.Random(0), name, each.get_contents()) for name, each in migrated.items()}
        swarm = UpgradedSwarm()
        swarm.start_peers({name: disk for name, disk in disks.items() if name != busiest})
        device = swarm.start_peer(busiest, disks[busiest], crash=("io_error", operation_count))
        assert swarm.run_rounds(10, lambda device=device: device.node is None or not device.state.upgrade.shares)
        if device.node is not None:
            assert operation_count > 30
            return
        swarm.restart_peer(busiest, is_power_lost=is_power_lost)
        assert_holdings_equal(disks.values(), expected)
        swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"], stable_rounds=1)
