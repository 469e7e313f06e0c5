"""Swarms that releases 0.2 to 0.4 left under load, suspended or after faults reach the average of their receipts."""

import random

import numpy as np
import pytest

from pushsum.base.weights import to_float
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import read_state
from tests.storage.support import FIXTURE_DIRECTORY, assert_mass_equal, compute_holdings, load_archive
from tests.upgrade.support import (
    UpgradedSwarm,
    find_max_mass_error,
    list_fixture_names,
    load_fixture,
)

AVERAGING_NAMES = list_fixture_names("load", "suspended", "faults")


def list_live_names(expected):
    return [name for name, peer in expected["peers"].items() if not peer["has_left"]]


def assert_settled(swarm, disks, expected, max_error):
    """Require the exact weight and mass of the receipts, on the running peers and on the disks."""
    swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"])
    mass, weight_units = swarm.compute_holdings(disks.values())
    assert weight_units == expected["joined_units"]
    assert_mass_equal(mass, np.array(expected["target"]) * to_float(weight_units), max_error)
    audit = swarm.audit_disks(disks.values())
    assert audit.is_balanced
    assert audit.joined_weight == to_float(expected["joined_units"])


@pytest.mark.parametrize("name", AVERAGING_NAMES)
def test_old_directories_hold_what_the_release_read_from_them(name):
    disks, expected = load_fixture(name)
    contents = [disk.get_contents() for disk in disks.values()]
    mass, weight_units = compute_holdings(disks.values())
    assert weight_units == expected["weight_units"]
    assert_mass_equal(mass, expected["mass"])
    assert [disk.get_contents() for disk in disks.values()] == contents


@pytest.mark.parametrize("name", AVERAGING_NAMES)
def test_a_swarm_that_upgrades_at_once_reaches_the_average_of_its_receipts(name):
    disks, expected = load_fixture(name)
    max_error = find_max_mass_error(disks, expected)
    swarm = UpgradedSwarm(stripe_count=3, mixing=expected["mixing"])
    swarm.start_peers(disks)
    assert_settled(swarm, disks, expected, max_error)
    first_name = list_live_names(expected)[0]
    swarm.submit_update(first_name, np.full(len(expected["target"]), 50.0))
    fraction = expected["peers"][first_name]["joined_units"] / expected["joined_units"]
    swarm.assert_converges_to(np.array(expected["target"]) + 50 * fraction, expected["joined_units"])


@pytest.mark.parametrize("name", AVERAGING_NAMES)
def test_a_swarm_that_upgrades_peer_by_peer_with_power_loss_conserves_mass_throughout(name):
    disks, expected = load_fixture(name)
    max_error = find_max_mass_error(disks, expected)
    swarm, rng = UpgradedSwarm(stripe_count=2, mixing=expected["mixing"]), random.Random(name)
    names = list_live_names(expected)
    for each in rng.sample(names, len(names)):
        swarm.start_peer(each, disks[each])
        swarm.run_rounds(rng.choice([0.01, 0.1, 1, 5]))
        swarm.restart_peer(rng.choice(list(swarm.devices)))
        swarm.run_rounds(rng.choice([0.01, 0.1, 1, 5]))
        mass, weight_units = swarm.compute_holdings(disks.values())
        assert weight_units == expected["weight_units"]
        assert_mass_equal(mass, expected["mass"], max_error)
    assert_settled(swarm, disks, expected, max_error)


@pytest.mark.parametrize("name", AVERAGING_NAMES)
def test_peers_that_leave_before_the_others_upgrade_pass_on_what_they_had_open(name):
    disks, expected = load_fixture(name)
    swarm, names = UpgradedSwarm(mixing=expected["mixing"]), list_live_names(expected)
    swarm.start_peer(names[0], disks[names[0]])
    for each in names[1:]:
        device = swarm.start_peer(each, disks[each])
        swarm.run_rounds(5)
        assert device.hand_over(is_permanent=True)
        assert swarm.run_rounds(30, lambda device=device: device.node is None)
        assert not read_state(disks[each], SHARE_FORMAT).upgrade.shares
    swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"])


@pytest.mark.parametrize("name", list_fixture_names("generation"))
@pytest.mark.parametrize("order", ["abcdef", "efabcd", "eabcdf"])
def test_a_generation_survives_and_counts_the_weight_of_peers_that_slept_through_it(name, order):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(stripe_count=2, mixing=expected["mixing"])
    for each in order:
        device = swarm.start_peer(each, disks[each])
        assert device.state.generation_number == expected["peers"][each]["generation"]
        if device.state.generation_number:
            swarm.restore_generation_document(each)
        swarm.run_rounds(4)
    swarm.assert_converges_to(np.array(expected["target"]), expected["joined_units"])
    assert {device.state.generation_number for device in swarm.devices.values()} == {1}
    assert swarm.audit_disks(disks.values()).is_balanced


@pytest.mark.parametrize("name", list_fixture_names("load", "suspended"))
@pytest.mark.parametrize("early_count", [2, 6])
def test_a_generation_after_the_upgrade_has_the_joined_weight(name, early_count):
    disks, expected = load_fixture(name)
    swarm, names = UpgradedSwarm(mixing=expected["mixing"]), list_live_names(expected)[::-1]
    swarm.start_peers({each: disks[each] for each in names[:early_count]})
    swarm.run_rounds(10)
    swarm.publish_generation(names[0], {"new": np.full(5, 7.0)})
    swarm.run_rounds(5)
    swarm.start_peers({each: disks[each] for each in names[early_count:]})
    swarm.assert_converges_to(np.full(5, 7.0), expected["joined_units"])
    mass, weight_units = swarm.compute_holdings(disks.values())
    assert weight_units == expected["joined_units"]
    assert_mass_equal(mass, np.full(5, 7 * to_float(weight_units)))


@pytest.mark.parametrize("name", list_fixture_names("search", "unsealed", "gap", "period"))
def test_a_swarm_with_lost_or_restored_disks_agrees_on_what_its_directories_hold(name):
    disks, expected = load_fixture(name)
    swarm = UpgradedSwarm(stripe_count=2, mixing=expected["mixing"])
    for each, disk in disks.items():
        if not expected["peers"][each]["has_left"] and swarm.start_peer(each, disk).state.generation_number:
            swarm.restore_generation_document(each)
    swarm.run_rounds(30)
    mass, weight_units = swarm.compute_holdings(disks.values())
    if weight_units > 0:
        swarm.assert_converges_to(mass / to_float(weight_units), weight_units)
    else:
        assert not any(device.get_estimate().is_current for device in swarm.list_running())
    assert swarm.audit_disks(disks.values()).is_balanced


def test_disks_with_the_sums_and_open_shares_of_groups_of_one_converge():
    disks, expected = load_archive("format2_pairs", FIXTURE_DIRECTORY)
    swarm = UpgradedSwarm(mixing="pairs")
    swarm.start_peers(disks)
    swarm.assert_converges_to(np.array(expected["mass"]) / to_float(expected["weight_units"]), expected["weight_units"])
    assert swarm.audit_disks(disks.values()).is_balanced
