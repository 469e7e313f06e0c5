"""Two sets of phones that have trained from different models, while no host knew of both."""

import itertools

import numpy as np
import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.origins import BranchOrigin, OriginClaim, are_compatible, subtract_labels
from pushsum.accounts.parts import Part
from pushsum.accounts.records import BranchInstalled
from pushsum.accounts.sums import encode_values
from pushsum.wire.messages.offers import OfferList
from tests.protocol.faults import drop_messages, expect_failure, record_messages, set_owner
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    create_swarm,
    get_node,
    restart_peer,
    wait_until,
)
from tests.training.simulated_peer import Phone

OLD_NAMES, NEW_NAMES = "ab", "xy"


def create_old_swarm(names, **settings):
    return create_swarm(names, workload=FixedWorkload({"w": np.ones(64)}), min_cohort_count=1, **settings)


def submit_step(swarm, name, value):
    return swarm.submit_update(name, {"w": np.full(64, value)}, as_step=True).update_id


def train_peers(swarm, names, step_count, value=1.0):
    """Return the name and the update id of each step."""
    steps = []
    for _ in range(step_count):
        steps += [(name, submit_step(swarm, name, value)) for name in names]
        swarm.run_rounds(3)
    return steps


def assert_model_becomes(swarm, expected_value):
    swarm.run_rounds(40)
    for estimate in (device.get_estimate() for device in swarm.list_running()):
        assert estimate.is_current
        assert estimate.tensors["w"] == pytest.approx(expected_value, rel=1e-3)


def list_scales(swarm, steps):
    return [swarm.devices[name].get_receipt(update_id).scale for name, update_id in steps]


def create_sides(old_step_count, new_step_count, *, mixing="auto", new_model=-50.0, new_weight=1.0):
    """Return a swarm whose old side has trained from 1 and is cut off from the new one, and the steps of both."""
    swarm = create_old_swarm(OLD_NAMES, mixing=mixing)
    old_steps = train_peers(swarm, OLD_NAMES, old_step_count)
    swarm.network.set_partition(set(OLD_NAMES))
    for name in NEW_NAMES:
        add_peer(swarm, name, new_model, seeds=[each for each in "ax" if each != name], weight=new_weight)
    swarm.run_rounds(10)
    return swarm, old_steps, train_peers(swarm, NEW_NAMES, new_step_count)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("new_weight", [1.0, 1e6])
@pytest.mark.parametrize("new_step_count", [1, 5])
def test_newcomers_do_not_move_the_trained_model_whatever_their_weight(mixing, new_weight, new_step_count):
    swarm, old_steps, new_steps = create_sides(4, new_step_count, mixing=mixing, new_weight=new_weight)
    assert all(list_scales(swarm, new_steps))
    swarm.network.heal()
    assert_model_becomes(swarm, 5.0)
    restart_peer(swarm, "x")
    assert all(list_scales(swarm, old_steps)) and not any(list_scales(swarm, new_steps))
    assert [bool(each.get_status().origin_change_count) for each in swarm.devices.values()] == [0, 0, 1, 1]
    assert all(list_scales(swarm, train_peers(swarm, "xy", 1, 0.0)))


def test_an_early_trial_does_not_erase_the_training_of_the_swarm():
    swarm, old_steps, new_steps = create_sides(1, 4)
    swarm.network.heal()
    assert_model_becomes(swarm, -46.0)
    assert not any(list_scales(swarm, old_steps)) and all(list_scales(swarm, new_steps))


def test_sides_whose_origins_differ_only_slightly_are_averaged():
    swarm, old_steps, new_steps = create_sides(1, 3, new_model=1.004)
    swarm.network.heal()
    assert_model_becomes(swarm, (1 * 2.0 + 3 * 4.004) / 4)
    assert all(list_scales(swarm, old_steps + new_steps))


def test_sides_whose_origins_differ_in_one_stripe_are_averaged_in_none():
    """Both have the same pretrained layers, and each its own random head."""
    swarm = create_old_swarm(OLD_NAMES)
    old_steps = train_peers(swarm, OLD_NAMES, 4)
    swarm.network.set_partition(set(OLD_NAMES))
    for name in NEW_NAMES:
        swarm.add_host(name, [each for each in "ax" if each != name])
        swarm.add_peer(name, model={"w": np.append(np.ones(60), np.full(4, -50.0))})
    swarm.run_rounds(10)
    new_steps = train_peers(swarm, NEW_NAMES, 2, -1.0)
    swarm.network.heal()
    assert_model_becomes(swarm, 5.0)
    assert all(list_scales(swarm, old_steps)) and not any(list_scales(swarm, new_steps))


def test_stripes_keep_the_same_origin_at_the_limit_of_the_step_counts():
    swarm, _, _ = create_sides(1, 2)
    # The step reaches only the stripe that its author owns.
    drop_messages(swarm, OfferList)
    submit_step(swarm, "y", 0.0)
    swarm.run_rounds(3)
    swarm.devices["y"].stop()
    swarm.network.heal()
    swarm.run_rounds(40)
    assert np.ptp(swarm.devices["a"].get_estimate().tensors["w"]) < 0.01


def test_a_step_counts_in_all_stripes_or_in_none_if_the_older_origin_has_a_branch_in_only_one():
    swarm, _, _ = create_sides(0, 0)
    # The step reaches only the stripe that its author owns.
    drop_messages(swarm, OfferList)
    submit_step(swarm, "b", 0.0)
    swarm.run_rounds(3)
    swarm.devices["b"].stop()
    # `heal` also ends the loss of offers.
    swarm.network.heal()
    swarm.network.set_partition(set(OLD_NAMES))
    train_peers(swarm, "x", 1)
    wait_until(swarm, lambda: swarm.devices["y"].get_estimate().tensors["w"] == pytest.approx(-49.0, rel=1e-3))
    swarm.network.heal()
    swarm.run_rounds(40)
    assert np.ptp(swarm.devices["a"].get_estimate().tensors["w"]) < 0.01


def save_partial_step(swarm, name, value):
    """Publish a step only in the stripes that its author owns, and return its update id."""
    drop_messages(swarm, OfferList)
    update_id = submit_step(swarm, name, value)
    swarm.run_rounds(3)
    assert sorted(each.step_count for each in swarm.devices[name].state.replica.progress) == [0, 1]
    return update_id


def test_a_side_without_a_whole_step_passes_on_its_joined_model_for_the_stripes_that_have_not_trained():
    swarm = create_old_swarm(OLD_NAMES)
    save_partial_step(swarm, "b", 0.0)
    swarm.devices["b"].stop()
    # "x" has the only other branch of that stripe, and a joined model that would move the other stripe.
    index = next(index for index, each in enumerate(swarm.devices["a"].state.replica.progress) if each.branches)
    swarm.network.heal()
    swarm.network.set_partition(set(OLD_NAMES))
    for name in NEW_NAMES:
        add_peer(swarm, name, -50.0, seeds=[each for each in "ax" if each != name])
    swarm.run_rounds(10)
    name = next(each for each in NEW_NAMES if get_node(swarm, each).engine._stripes[index].ownership.term)
    save_partial_step(swarm, name, 0.0)
    swarm.devices[name].stop()
    swarm.network.heal()
    assert_model_becomes(swarm, 1.0)


def test_a_later_step_does_not_restore_the_scale_of_a_discarded_one():
    swarm, _, new_steps = create_sides(2, 1)
    swarm.network.heal()
    assert_model_becomes(swarm, 3.0)
    later_steps = train_peers(swarm, NEW_NAMES, 1)
    assert all(list_scales(swarm, later_steps)) and not any(list_scales(swarm, new_steps))


def test_a_peer_keeps_its_model_until_it_has_every_stripe_of_the_other():
    swarm, _, new_steps = create_sides(2, 1)
    swarm.network.heal()
    for _ in range(400):
        swarm.run_rounds(0.05)
        for device in swarm.devices.values():
            assert np.ptp(device.get_estimate().tensors["w"]) < 0.01
    assert not any(list_scales(swarm, new_steps))


def test_a_stripe_that_a_join_has_moved_continues_the_origin_of_a_first_block_that_has_not_spread():
    swarm = create_swarm("abcd", workload=FixedWorkload({"w": np.ones(64)}), min_cohort_count=1)
    set_owner(swarm, "a")
    # The others get the first block of stripe 0, and not that of stripe 1.
    swarm.network.set_partition({"a"})
    update_id = submit_step(swarm, "a", 1.0)
    wait_until(swarm, lambda: all(each.step_count for each in swarm.devices["a"].state.replica.progress), 40)
    branch = swarm.devices["a"].state.replica.progress[0].merged
    record = BranchInstalled(0, branch.header, encode_values(branch.values))
    swarm.devices["b"].call(lambda core, now: core.node.writer.write_replica_record(record, True))
    add_peer(swarm, "e", 6.0, seeds=["b"])
    swarm.run_rounds(15)
    train_peers(swarm, "bc", 2, 0.0)
    swarm.network.heal()
    swarm.run_rounds(40)
    assert not any(each.get_status().origin_change_count for each in map(swarm.devices.get, "abcd"))
    assert swarm.devices["a"].get_receipt(update_id).is_scale_exact


@expect_failure("W790: an author keeps no copy of a stripe of a step that it has seen published")
def test_a_first_step_counts_in_all_stripes_or_in_none_if_both_origins_have_one_stripe_of_it():
    swarm = create_old_swarm(OLD_NAMES)
    update_id = submit_step(swarm, "a", 1.0)
    swarm.run_rounds(3)
    swarm.network.set_partition(set(OLD_NAMES))
    for name in NEW_NAMES:
        add_peer(swarm, name, -50.0, seeds=[each for each in "ax" if each != name])
    swarm.run_rounds(10)
    # A download of the old side's model has ended after its first stripe.
    branch = swarm.devices["a"].state.replica.progress[0].merged
    record = BranchInstalled(0, branch.header, encode_values(branch.values))
    swarm.devices["x"].call(lambda core, now: core.node.writer.write_replica_record(record, True))
    swarm.run_rounds(3)
    train_peers(swarm, NEW_NAMES, 3, 0.0)
    swarm.network.heal()
    swarm.run_rounds(40)
    assert swarm.devices["a"].get_receipt(update_id).scale in (0, 2)


@pytest.mark.parametrize("seen_step_count", [7, 9, 100])
def test_origins_have_a_total_order_once_their_peers_have_seen_the_same_step_count(seen_step_count):
    for step_counts in itertools.product(range(8), repeat=4):
        claims = [OriginClaim((), (label, 0), 0, each, 8, seen_step_count) for label, each in enumerate(step_counts)]
        win_counts = [sum(claim.outranks(other) for other in claims if other is not claim) for claim in claims]
        assert sorted(win_counts) == [0, 1, 2, 3]


def test_the_older_of_two_origins_stays_unless_the_younger_has_over_twice_its_steps():
    for old_count, new_count in itertools.product(range(12), repeat=2):
        old, new = OriginClaim((), (1, 0), 0, old_count, 8), OriginClaim((), (2, 0), 0, new_count, 8)
        assert new.outranks(old) == (new_count > 2 * old_count) != old.outranks(new)


def test_three_origins_do_not_replace_each_other_in_a_cycle():
    """Of each pair alone, "a" outranks "b", "b" outranks "c", and "c" outranks "a". Only "t" connects them."""
    swarm = create_old_swarm("")
    for name in "abct":
        swarm.add_host(name, [each for each in "abct" if each != name])
    for name, model, step_count in zip("abc", (1.0, -50.0, 100.0), (2, 4, 6), strict=True):
        swarm.add_host(f"{name}2", [name])
        swarm.network.set_partition(*({each, f"{each}2"} for each in "abc"))
        add_peer(swarm, name, model)
        add_peer(swarm, f"{name}2", model)
        swarm.run_rounds(10)
        train_peers(swarm, name, step_count)
        swarm.devices[f"{name}2"].stop()
    add_peer(swarm, "t")
    for name in "bacbac":
        swarm.network.set_partition({name, "t"}, *({each} for each in "abc" if each != name))
        swarm.run_rounds(20)
    for device in swarm.list_running():
        assert device.get_estimate().tensors["w"] == pytest.approx(-46.0, rel=1e-3)


def interrupt_partial_step(*, meets_new_side):
    """Return a swarm in which "b" has one stripe of a step of "a", and has been partitioned from it for 40 rounds."""
    swarm, _, _ = create_sides(1, 3)
    drop_messages(swarm, OfferList)
    submit_step(swarm, "a", 1.0)
    swarm.run_rounds(3)
    if sorted(each.step_count for each in swarm.devices["b"].state.replica.progress) != [2, 3]:
        pytest.fail("the step must be published in exactly one stripe")
    swarm.devices["a"].stop()
    swarm.network.heal()
    swarm.network.set_partition({"b"} if meets_new_side else set(OLD_NAMES))
    swarm.devices["a"].start()
    swarm.run_rounds(40)
    return swarm


@pytest.mark.parametrize(
    "meets_new_side",
    [False, pytest.param(True, marks=expect_failure("W1020: the author has dropped the other stripe"))],
)
def test_a_step_counts_in_all_stripes_or_in_none_if_its_origin_loses_and_then_wins(meets_new_side):
    swarm = interrupt_partial_step(meets_new_side=meets_new_side)
    train_peers(swarm, "b", 4, 0.0)
    swarm.network.heal()
    swarm.run_rounds(40)
    values = swarm.devices["a"].get_estimate().tensors["w"]
    # Without the step, all values are 2.
    assert values == pytest.approx(2.0, rel=1e-3) or values.min() > 2.1


def test_an_author_trains_on_after_the_origin_of_its_partial_step_has_lost():
    swarm = interrupt_partial_step(meets_new_side=True)
    [(_, update_id)] = train_peers(swarm, "a", 1)
    swarm.run_rounds(20)
    receipt = swarm.devices["a"].get_receipt(update_id)
    assert receipt.is_final and receipt.scale > 0


@expect_failure("W283: the average of two initializations is no trained model, so one side's steps are dropped")
def test_final_steps_from_both_of_two_origins_keep_their_scales():
    swarm, old_steps, new_steps = create_sides(1, 1)
    swarm.network.heal()
    swarm.run_rounds(40)
    assert all(list_scales(swarm, old_steps + new_steps))


def test_training_that_an_outdated_copy_has_lost_returns_with_a_recent_one():
    swarm = create_old_swarm("abc")
    old_steps = train_peers(swarm, "abc", 1)
    swarm.devices["a"].stop()
    swarm.run_rounds(5)
    old_steps += train_peers(swarm, "bc", 6)
    expected = swarm.devices["b"].get_estimate().tensors["w"].flat[0]
    for name in "bc":
        swarm.devices[name].stop()
    for name in NEW_NAMES:
        add_peer(swarm, name, -50.0, seeds=[each for each in "ax" if each != name])
    swarm.run_rounds(10)
    new_steps = train_peers(swarm, NEW_NAMES, 4)
    swarm.devices["a"].start()
    assert_model_becomes(swarm, -46.0)
    assert list_scales(swarm, old_steps[:1]) == [0]
    for name in "bc":
        swarm.devices[name].start()
    assert_model_becomes(swarm, expected)
    assert all(list_scales(swarm, old_steps)) and not any(list_scales(swarm, new_steps))


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_no_step_on_the_discarded_model_counts_if_trainers_continue_through_the_heal(monkeypatch, mixing):
    """A step goes half the way to the optimum, so one from the discarded model would overshoot it."""
    swarm, _, _ = create_sides(40, 0, mixing=mixing, new_model=-1e6, new_weight=1e6)
    phones = [Phone(monkeypatch, swarm, name) for name in NEW_NAMES]
    threads = [
        phone.start_training(41.0, 70, rate=0.01, duration_rounds=duration_rounds)
        for phone, duration_rounds in zip(phones, (0.7, 2.3), strict=True)
    ]
    swarm.run_rounds(6)
    swarm.network.heal()
    while not all(thread.future.done() for thread in threads):
        swarm.run_rounds(0.5)
        assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(41.0, rel=0.01)
    assert all(phone.model["w"] == pytest.approx(41.0, rel=0.01) for phone in phones)


def test_an_owner_takes_no_step_from_a_peer_that_has_yet_to_download_the_model():
    swarm, _, _ = create_sides(2, 1)
    swarm.devices["y"].stop()
    swarm.run_rounds(5)
    swarm.network.heal()
    record_messages(swarm, lambda sender, receiver, phase: (receiver, phase) == ("x", "block"))
    wait_until(swarm, lambda: swarm.devices["a"].get_status().member_count == 4, 40)
    swarm.run_rounds(3)
    assert not swarm.devices["x"].get_status().origin_change_count
    update_id = submit_step(swarm, "x", 30.0)
    swarm.run_rounds(5)
    swarm.network.heal()
    assert_model_becomes(swarm, 3.0)
    assert list_scales(swarm, [("x", update_id)]) == [0]


def test_a_collection_ends_when_its_owner_gets_a_model_with_another_origin():
    swarm, _, _ = create_sides(2, 1)
    set_owner(swarm, "x")
    sent = record_messages(
        swarm,
        lambda sender, receiver, phase: (
            (sender, phase) == ("y", "upload") and not swarm.devices["x"].get_status().origin_change_count
        ),
    )
    submit_step(swarm, "y", 30.0)
    wait_until(swarm, lambda: any(phase == "upload" for _, _, phase, _ in sent))
    branches = enumerate(each.merged for each in swarm.devices["a"].state.replica.progress)
    records = [BranchInstalled(index, each.header, encode_values(each.values)) for index, each in branches]
    # Unlike a heal, this brings no other account, so x keeps its role.
    swarm.devices["x"].call(lambda core, now: [core.node.writer.write_replica_record(each, True) for each in records])
    assert_model_becomes(swarm, 3.0)


@pytest.mark.parametrize(("model", "expected"), [(-50.0, 3.0), (1.0, 3.5)])
def test_a_step_from_before_the_first_contact_counts_only_on_the_model_of_the_swarm(model, expected):
    """Its base is the initial model, so it has the divisor of the swarm's first steps."""
    swarm = create_old_swarm(OLD_NAMES)
    train_peers(swarm, OLD_NAMES, 2)
    swarm.run_rounds(25)
    add_peer(swarm, "late", model)
    update_id = submit_step(swarm, "late", 1.0)
    swarm.run_rounds(10)
    assert_model_becomes(swarm, expected)
    assert bool(swarm.devices["late"].get_receipt(update_id).scale) == (model == 1.0)


@pytest.mark.parametrize(
    "is_replaced", [False, pytest.param(True, marks=expect_failure("W283: it is a partition from the start"))]
)
def test_newcomers_with_the_initial_model_of_a_sleeping_swarm_do_not_dilute_its_training(is_replaced):
    swarm = create_old_swarm("")
    seed = swarm.add_seed("seed")
    for names, value in ((OLD_NAMES, 1.0), (NEW_NAMES, 0.0)):
        devices = [add_peer(swarm, name, 1.0, seeds=["seed"], nat_kind="home") for name in names]
        swarm.run_rounds(10)
        train_peers(swarm, names, 5, value)
        for device in devices:
            device.stop()
        seed.stop(is_power_lost=True, destroys_disk=is_replaced)
        seed.start()
    for device in swarm.devices.values():
        device.start()
    assert_model_becomes(swarm, 6.0)


@pytest.mark.parametrize("size", [1, 7, 5000, 100_000])
@pytest.mark.parametrize("scale", [1e-30, 1.0, 1e300])
def test_rounding_keeps_an_origin_compatible_and_another_initialization_does_not(size, scale):
    values, noise = scale * np.random.default_rng(size).normal(size=(2, size))
    origin = BranchOrigin.from_values(values)
    assert are_compatible(origin, BranchOrigin.from_values(values + 1e-3 * noise))
    assert not are_compatible(origin, BranchOrigin.from_values(noise))


def test_subtracting_labels_equals_the_difference_of_sets():
    rng = np.random.default_rng(0)

    def build_manifest(labels):
        return Manifest.from_parts(Part(author_id, label, label + 1) for author_id, label in labels)

    for _ in range(100):
        first, second = ({tuple(each) for each in rng.integers((3, 12), size=(20, 2)).tolist()} for _ in range(2))
        assert subtract_labels(build_manifest(first), build_manifest(second)) == build_manifest(first - second)
