"""Rolling upgrades in which both releases keep running. record_rollout.py has written the archives."""

from pathlib import Path

import numpy as np
import pytest

from pushsum.base.weights import to_units
from tests.upgrade.rollout_search import Rollout, measure_progress

DIRECTORY = Path(__file__).with_name("rollouts")
NEW_STEP = [0.0, 1.0, 0.0]


@pytest.mark.parametrize("path", sorted(DIRECTORY.iterdir()), ids=lambda path: path.stem)
def test_a_rollout_keeps_the_receipts_and_the_training_of_both_sides(path):
    Rollout(path).run()


def start_rollout(seed, names):
    """Return the rollout `seed` from 0.4, after the directories `names` have upgraded."""
    rollout = Rollout(DIRECTORY / f"1d0bd08-{seed}.txz")
    upgrade_peers(rollout, names)
    return rollout


def upgrade_peers(rollout, names):
    rollout.swarm.start_peers({name: rollout.disks[name] for name in names})
    return rollout.wait_for_agreement()


def get_old_progress(rollout, name):
    return measure_progress(rollout.expected["peers"][name]["estimate"])[0]


def submit_step(rollout, name):
    return rollout.swarm.submit_update(name, rollout.flatten_tensor(name, np.resize(NEW_STEP, 12)), step_weight=1.0)


@pytest.mark.parametrize("order", ["agb", "gab", "fba"])
def test_the_old_sides_training_counts_whichever_directory_brings_it(order):
    """The hosts "a" and "b" have no step of their own. The old side has 11 times the step weight of the new."""
    rollout = start_rollout(46, "dc")
    submit_step(rollout, "d")
    start = rollout.wait_for_agreement()[0]
    for name in order:
        progress = upgrade_peers(rollout, name)[0]
    assert (progress - start) / (get_old_progress(rollout, "b") - start) > 0.85


def test_a_plain_update_during_the_rollout_of_a_trained_swarm_counts_by_the_whole_weight():
    rollout = start_rollout(61, "db")
    rollout.swarm.submit_update("d", rollout.flatten_tensor("d", np.resize(NEW_STEP, 12)))
    rollout.wait_for_agreement()
    upgrade_peers(rollout, sorted(rollout.weights.keys() - set("db")))
    rollout.swarm.run_rounds(10)
    expected = rollout.weights["d"] / sum(rollout.weights.values())
    assert rollout.wait_for_agreement()[1] == pytest.approx(expected, rel=1e-2)


def test_a_long_training_on_the_new_side_outweighs_a_short_one_on_the_old():
    rollout = start_rollout(18, "bd")
    for _ in range(40):
        rollout.swarm.submit_update("d", rollout.flatten_tensor("d", np.resize(NEW_STEP, 12)), step_weight=5.0)
        rollout.swarm.run_rounds(2)
    before = rollout.wait_for_agreement()[1]
    assert 0.8 < upgrade_peers(rollout, "ae")[1] / before < 1


def test_a_phone_that_slept_does_not_pull_back_hosts_that_once_had_a_plain_update():
    rollout = start_rollout(61, "ab")
    assert upgrade_peers(rollout, "f")[0] == pytest.approx(get_old_progress(rollout, "b"), rel=1e-3)


def test_a_trained_old_model_outweighs_the_first_step_of_new_installations():
    rollout = Rollout(DIRECTORY / "1d0bd08-61.txz")
    swarm, schema = rollout.swarm, rollout.read_schema()
    for name in "gh":
        swarm.add_new_peer(name, np.ones(schema.size), schema)
    swarm.run_rounds(5)
    submit_step(rollout, "g")
    assert rollout.wait_for_agreement()[1] > 0
    assert upgrade_peers(rollout, "b")[0] > 0.9 * get_old_progress(rollout, "b")


def test_a_peer_that_leaves_at_once_passes_on_the_newest_model():
    rollout = start_rollout(61, "fd")
    rollout.swarm.start_peer("b", rollout.disks["b"])
    rollout.remove_peer("b")
    assert rollout.wait_for_agreement()[0] == pytest.approx(get_old_progress(rollout, "b"), rel=1e-3)


def test_a_newer_old_model_does_not_make_a_saved_step_stale():
    rollout = start_rollout(61, "fd")
    receipt = submit_step(rollout, "d")
    rollout.swarm.devices["d"].stop()
    rollout.swarm.run_rounds(40)
    upgrade_peers(rollout, "b")
    rollout.swarm.restart_peer("d")
    assert rollout.wait_for_agreement()[1] > 0
    assert rollout.swarm.devices["d"].get_receipt(receipt.update_id).scale > 0


@pytest.mark.parametrize("has_later_step", [False, True])
def test_an_unsent_step_counts_as_its_receipt_says(has_later_step):
    rollout = start_rollout(31, "ab")
    device = rollout.swarm.start_peer("g", rollout.disks["g"])
    assert device.get_status().mixed_update_index == 0
    later = has_later_step and submit_step(rollout, "g")
    assert not device.get_receipt(rollout.pending_ids["g"]).is_scale_exact
    # A scale refers to the swarm's weight when the step is published, which may precede the directory's own.
    weight_units = {}

    def record_weights():
        update_ids = [rollout.pending_ids["g"], *([later.update_id] if later else [])]
        for update_id in (each for each in update_ids if device.get_receipt(each).is_scale_exact):
            weight_units.setdefault(update_id, device.state.replica.get_weight_units(0))
        return len(weight_units) == len(update_ids)

    for _ in range(8000):
        if record_weights():
            break
        rollout.swarm.run_rounds(0.001)
    progress = rollout.wait_for_agreement()
    distances = {rollout.pending_ids["g"]: progress[2]} | ({later.update_id: progress[1]} if later else {})
    for update_id, moved in distances.items():
        receipt = device.get_receipt(update_id)
        assert receipt.is_final and receipt.is_scale_exact
        fraction = device.state.joined_weight / weight_units[update_id]
        assert 0 < moved == pytest.approx(receipt.scale * fraction, rel=0.05)


def test_an_unsent_step_is_dropped_with_the_scale_0_once_it_is_stale():
    rollout = start_rollout(31, "ab")
    rollout.swarm.install_settings("a", 1, staleness_limit_rounds=4)
    for _ in range(6):
        submit_step(rollout, "a")
        rollout.swarm.run_rounds(2)
    assert upgrade_peers(rollout, "g")[2] == pytest.approx(0, abs=1e-3)
    receipt = rollout.swarm.devices["g"].get_receipt(rollout.pending_ids["g"])
    assert (receipt.scale, receipt.is_scale_exact, receipt.is_final) == (0, True, False)


def test_an_unsent_step_counts_once_if_two_copies_of_its_directory_upgrade():
    rollout = start_rollout(31, "abg")
    before = rollout.wait_for_agreement()
    copy = rollout.swarm.start_peer("h", Rollout(DIRECTORY / "1d0bd08-31.txz").disks["g"])
    assert rollout.wait_for_agreement()[2] == pytest.approx(before[2], rel=0.01)
    assert not copy.get_receipt(rollout.pending_ids["g"]).is_scale_exact


def test_a_step_that_an_old_owner_had_not_published_has_no_exact_scale():
    rollout = start_rollout(61, "fde")
    device = rollout.swarm.devices["e"]
    receipt = device.get_receipt(next(reversed(device.state.receipts.recent)))
    assert not (receipt.is_scale_exact or receipt.is_final)
    assert device.call(lambda core, now: core.has_mixed(receipt.update_index, now))


def list_old_receipts(rollout, name):
    receipts = list(map(rollout.swarm.devices[name].get_receipt, rollout.update_ids[name]))
    assert receipts
    return receipts


@pytest.mark.parametrize(("seed", "early_names", "late_name"), [(17, "bf", "g"), (92, "ad", "b")])
def test_an_older_directory_has_no_final_receipt_once_the_new_side_has_trained(seed, early_names, late_name):
    """Its mass no longer counts, and the directories that have upgraded may have any part of its updates."""
    rollout = start_rollout(seed, early_names)
    submit_step(rollout, early_names[0])
    rollout.wait_for_agreement()
    upgrade_peers(rollout, late_name)
    assert not any(each.is_final or each.is_scale_exact for each in list_old_receipts(rollout, late_name))


def test_a_plain_update_is_not_final_once_an_old_model_has_replaced_its_mass():
    rollout = start_rollout(61, "abf")
    assert not any(each.is_final or each.is_scale_exact for each in list_old_receipts(rollout, "a"))


def test_a_backup_that_first_meets_only_a_new_peer_takes_back_no_weight():
    rollout = Rollout(DIRECTORY / "1d0bd08-17.txz")
    swarm, key = rollout.swarm, next(each for each in rollout.disks if each.endswith("backup"))
    backup = rollout.disks.pop(key)
    upgrade_peers(rollout, rollout.disks)
    swarm.run_rounds(10)
    schema = rollout.read_schema()
    swarm.network.set_partition(["host0", "host1"])
    swarm.add_new_peer("host0", np.ones(schema.size), schema)
    device = swarm.start_peer("host1", backup)
    assert any(each.is_repayment for each in device.state.upgrade.shares.values())
    assert swarm.run_rounds(1, lambda: device.state.replica.logs[0].entries)
    swarm.network.set_partition([])
    swarm.run_rounds(40)
    assert device.state.replica.get_weight_units(0) == to_units(sum(rollout.weights.values()) + 1)


def upgrade_backup_first(seed):
    """Return the rollout `seed` after a backup, all other directories and then its original have upgraded."""
    rollout = Rollout(DIRECTORY / f"1d0bd08-{seed}.txz")
    key = next(each for each in rollout.disks if each.endswith("backup"))
    rollout.swarm.start_peer("host0", rollout.disks.pop(key))
    original = rollout.disks.pop(name := key.removesuffix("backup"))
    upgrade_peers(rollout, rollout.disks)
    rollout.swarm.start_peer(name, original)
    rollout.swarm.run_rounds(20)
    return rollout, name


@pytest.mark.parametrize("seed", [17, 1085], ids=["gained", "passed on"])
def test_the_weight_is_exact_if_a_backup_upgrades_before_its_original(seed):
    rollout, name = upgrade_backup_first(seed)
    expected_units = to_units(sum(rollout.weights.values()))
    assert rollout.swarm.devices[name].state.replica.get_weight_units(0) == expected_units
    rollout.expected["generation_model"] = np.ones(12)
    rollout.start_generation()
    rollout.swarm.run_rounds(20)
    assert rollout.swarm.devices[name].state.replica.get_weight_units(0) == expected_units


def test_an_original_takes_back_the_provisional_weight_of_its_deleted_backup():
    rollout = Rollout(DIRECTORY / "1d0bd08-17.txz")
    swarm, key = rollout.swarm, next(each for each in rollout.disks if each.endswith("backup"))
    backup, schema = rollout.disks.pop(key), rollout.read_schema()
    swarm.add_new_peer("host0", np.ones(schema.size), schema)
    device = swarm.start_peer("host1", backup)
    swarm.run_rounds(15)
    assert any(each.is_repayment for each in device.state.upgrade.shares.values())
    device.stop()
    original = rollout.disks.pop(name := key.removesuffix("backup"))
    upgrade_peers(rollout, rollout.disks)
    swarm.start_peer(name, original)
    swarm.run_rounds(20)
    assert swarm.devices["host0"].state.replica.get_weight_units(0) == to_units(sum(rollout.weights.values()) + 1)


@pytest.mark.parametrize(("seed", "is_backup_first"), [(17, True), (1085, False)])
def test_the_weight_is_exact_if_the_first_copy_stops_before_it_repays_provisional_weight(seed, is_backup_first):
    """W951."""
    rollout = Rollout(DIRECTORY / f"1d0bd08-{seed}.txz")
    key = next(each for each in rollout.disks if each.endswith("backup"))
    name, swarm = key.removesuffix("backup"), rollout.swarm
    first_disk, second_disk = (rollout.disks.pop(each) for each in ((key, name) if is_backup_first else (name, key)))
    first_name, *later_names = sorted(rollout.disks)
    first_copy = swarm.start_peer("host0", first_disk)
    upgrade_peers(rollout, [first_name])
    swarm.run_rounds(10)
    assert any(each.is_repayment for each in first_copy.state.upgrade.shares.values())
    first_copy.stop()
    second_copy = swarm.start_peer(name, second_disk)
    swarm.run_rounds(10)
    upgrade_peers(rollout, later_names)
    swarm.run_rounds(30)
    assert second_copy.state.replica.get_weight_units(0) == to_units(sum(rollout.weights.values()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L387: no disk has the mass that the backup has added")
def test_the_average_is_exact_if_a_backup_upgrades_before_its_original():
    rollout, name = upgrade_backup_first(1085)
    assert np.allclose(rollout.read_tensor(name), rollout.masses[0] / sum(rollout.weights.values()), rtol=1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L388: a trained swarm ignores the old side's mass")
def test_plain_updates_of_the_old_side_count_whole_after_the_new_side_has_trained():
    rollout = Rollout(DIRECTORY / "1d0bd08-92.txz")
    names = [each["name"] for each in rollout.expected["phases"]]
    upgrade_peers(rollout, names[:2])
    rollout.swarm.submit_update(names[0], rollout.flatten_tensor(names[0], np.zeros(12)), step_weight=1.0)
    rollout.wait_for_agreement()
    upgrade_peers(rollout, names[2:])
    target = rollout.masses[0] / sum(rollout.weights.values())
    assert np.allclose(rollout.read_tensor(names[0]), target, rtol=1e-2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W389: the old side's mass is out of reach")
def test_a_current_estimate_has_the_mass_of_the_directories_that_have_not_upgraded():
    rollout = start_rollout(92, "gb")
    assert np.allclose(rollout.read_tensor("g"), rollout.masses[0] / sum(rollout.weights.values()), rtol=1e-2)
