"""Swarms that release 0.1 left with open shares, or with copies of a disk, keep running after the upgrade."""

import random

import numpy as np
import pytest

from pushsum.base.weights import to_float
from pushsum.errors import StaleUpdateError
from pushsum.storage.frames import FORMAT_VERSION, FrameFile
from pushsum.storage.store import STATE_NAME
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.support import FIXTURE_DIRECTORY, SWARM_NAMES, assert_holdings_equal, assert_mass_equal, load_archive
from tests.upgrade.support import UpgradedSwarm

LOSSLESS_NAMES = [name for name in SWARM_NAMES if load_archive(name)[1]["is_lossless"]]


def compute_receipt_target(expected):
    peers = [peer for peer in expected["peers"].values() if not peer["is_joining"]]
    return np.average([peer["contribution"] for peer in peers], 0, [peer["joined_weight"] for peer in peers])


def list_live_names(expected):
    return [name for name, peer in expected["peers"].items() if not (peer["has_left"] or peer["is_joining"])]


def start_peers(swarm, disks, expected, names=None):
    """Start the peers with an address first, since the others need a seed."""
    for name in sorted(names or list_live_names(expected), key=lambda each: not expected["peers"][each]["address"]):
        address = expected["peers"][name]["address"]
        swarm.start_peer(name, disks[name], host_name=address and address.partition(":")[0], is_dial_only=not address)


def assert_holdings_conserved(swarm, disks, expected):
    mass, weight_units = swarm.compute_holdings(disks.values())
    assert weight_units == expected["weight_units"]
    assert_mass_equal(mass, expected["mass"])
    assert swarm.audit_disks(disks.values()).is_balanced


def list_older_copies(disk):
    """Return the backups that could have been taken after each batch of the log."""
    log, copies = FrameFile(disk.open_file(STATE_NAME, "read"), STATE_NAME), []
    for _ in log.scan_frames():
        copies.append(SimulatedDisk(random.Random(0), "copy", disk.get_contents()))
        prefix = FrameFile(copies[-1].open_file(STATE_NAME, "write"), STATE_NAME)
        prefix.version, prefix.size = log.version, log.size
        prefix.trim_file()
        prefix.sync()
    return copies


@pytest.mark.parametrize("stripe_count", [1, 4])
@pytest.mark.parametrize("name", LOSSLESS_NAMES)
def test_a_swarm_settles_its_shares_and_reaches_the_target_of_its_receipts(name, stripe_count):
    disks, expected = load_archive(name)
    swarm = UpgradedSwarm(stripe_count=stripe_count)
    start_peers(swarm, disks, expected)
    for round_count in (0, 0.03, 1):
        swarm.run_rounds(round_count)
        assert_holdings_conserved(swarm, disks, expected)
    swarm.assert_converges_to(compute_receipt_target(expected), expected["weight_units"])
    assert_holdings_conserved(swarm, disks, expected)
    versions = {data[8] for each in swarm.devices for data in disks[each].get_contents().values() if data}
    assert versions == {FORMAT_VERSION}


def test_a_peer_that_was_waiting_to_adopt_joins_without_moving_the_average():
    disks, expected = load_archive("joining")
    swarm, target = UpgradedSwarm(), compute_receipt_target(expected)
    start_peers(swarm, disks, expected)
    swarm.assert_converges_to(target, expected["weight_units"])
    names = [name for name, peer in expected["peers"].items() if peer["is_joining"]]
    start_peers(swarm, disks, expected, names)
    added_units = sum(swarm.devices[name].state.joined_weight for name in names)
    swarm.assert_converges_to(target, expected["weight_units"] + added_units)
    assert names and all(swarm.devices[name].state.has_adopted for name in names)


@pytest.mark.parametrize("name", ["in_flight", "stripes"])
def test_disks_that_release_0_2_migrated_settle_with_one_that_it_did_not(name):
    format1_disks, expected = load_archive(name)
    names = list_live_names(expected)
    for late_name in names:
        disks = load_archive(name, FIXTURE_DIRECTORY / "migrated")[0] | {late_name: format1_disks[late_name]}
        assert_holdings_equal(disks.values(), expected)
        swarm = UpgradedSwarm()
        start_peers(swarm, disks, expected, [each for each in names if each != late_name])
        swarm.run_rounds(10)
        start_peers(swarm, disks, expected, [late_name])
        swarm.assert_converges_to(compute_receipt_target(expected), expected["weight_units"])
        assert_holdings_conserved(swarm, disks, expected)


@pytest.mark.parametrize("name", ["in_flight", "stripes"])
@pytest.mark.parametrize("is_beside_original", [False, True])
def test_a_restored_backup_of_format_1_adds_nothing(name, is_beside_original):
    backups, expected = load_archive(name)
    for disk_name in list_live_names(expected):
        disks, swarm, target = load_archive(name)[0], UpgradedSwarm(), compute_receipt_target(expected)
        start_peers(swarm, disks, expected)
        swarm.run_rounds(10)
        if not is_beside_original:
            swarm.devices[disk_name].stop()
        copies = list_older_copies(backups[disk_name])
        swarm.start_peer("copy", copies[len(copies) // 2], host_name="host8")
        swarm.assert_converges_to(target, expected["weight_units"])
        assert swarm.audit_disks([each.disk for each in swarm.devices.values()]).is_balanced


@pytest.mark.parametrize("name", ["in_flight", "stripes"])
def test_two_copies_that_migrate_together_count_once(name):
    backups, expected = load_archive(name)
    for disk_name in list_live_names(expected):
        disks, swarm = load_archive(name)[0], UpgradedSwarm()
        start_peers(swarm, disks, expected)
        swarm.start_peer("copy", backups[disk_name], host_name="host8")
        swarm.assert_converges_to(compute_receipt_target(expected), expected["weight_units"])
        assert swarm.audit_disks([each.disk for each in swarm.devices.values()]).is_balanced


@pytest.mark.parametrize("name", ["debt", "rolled_back"])
def test_a_debt_is_paid_after_the_migration(name):
    disks, expected = load_archive(name)
    swarm = UpgradedSwarm()
    start_peers(swarm, disks, expected)
    swarm.assert_converges_to(np.array(expected["mass"]) / to_float(expected["weight_units"]), expected["weight_units"])
    assert_holdings_conserved(swarm, disks, expected)


def test_round_index_continues_and_an_old_estimate_is_stale_offline():
    disks, expected = load_archive("in_flight")
    for name in list_live_names(expected):
        device = UpgradedSwarm().start_peer(name, disks[name], is_dial_only=True)
        estimate, status = device.get_estimate(), device.get_status()
        saved_round_index = expected["peers"][name]["local_time"] // status.round_period_s
        assert 0 <= estimate.round_index <= saved_round_index < status.round_index
        assert not estimate.is_current
        delta, base = np.ones(device.state.schema.size), estimate.round_index
        with pytest.raises(StaleUpdateError):
            device.call(
                lambda core, now, d=delta, base=base: core.submit_update(d, "offline", now, base_round_index=base)
            )
