"""A peer that joins a trained swarm does not move its model, in any generation."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.base.weights import to_units
from pushsum.wire.messages.offers import OfferList
from tests.protocol.faults import assert_stays_within, drop_messages, expect_failure, for_each_mixing, get_value
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, get_node, restart_peer, wait_until


@pytest.mark.parametrize("generation_count", [0, 1])
def test_a_heavy_join_does_not_dilute_the_updates_of_a_trained_swarm(generation_count):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    for _ in range(generation_count):
        swarm.publish_generation("a")
        swarm.run_rounds(8)
    swarm.submit_update("a", {"w": np.full(8, 3.0)})
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(8)
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(3, rel=1e-3)
    add_peer(swarm, "heavy", 7.0, weight=1000.0)
    swarm.run_rounds(12)
    assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(3, rel=1e-3)


def train_next_generation(swarm):
    """Publish a generation of ones, and then a plain update of 3 and a step of 1."""
    swarm.publish_generation("a")
    swarm.run_rounds(8)
    swarm.submit_update("a", {"w": np.full(8, 3.0)})
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(8)


@pytest.mark.parametrize("knows_other_newcomers", [False, True])
def test_simultaneous_newcomers_never_move_a_trained_generation(knows_other_newcomers):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    train_next_generation(swarm)
    for name in "xyz":
        add_peer(swarm, name, 7.0, seeds=["a"])
    if knows_other_newcomers:
        wait_until(swarm, lambda: all(get_node(swarm, name).overlay.connections for name in "xyz"))
        for name in "yz":
            contact = get_node(swarm, name).engine._context.contact
            swarm.devices["x"].call(lambda core, now, contact=contact: core.node.overlay.traversal.connect(contact))
    assert_stays_within(swarm, 3, 3, 12, "abc")
    assert [get_value(swarm, name) for name in "xyz"] == pytest.approx([3] * 3, rel=1e-3)
    assert swarm.devices["a"].state.replica.get_weight_units(0) == to_units(6)


def test_a_peer_that_returns_with_an_unsent_join_does_not_magnify_updates():
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    add_peer(swarm, "late", 1.0, weight=3.0)
    drop_messages(swarm, OfferList)
    swarm.run_rounds(2)
    swarm.devices["late"].stop()
    swarm.network.intercept = None
    train_next_generation(swarm)
    swarm.devices["late"].start()
    assert_stays_within(swarm, 2.5, 2.5, 12, "abc")


@for_each_mixing
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("update_counts", [[0], [1], [3], [0, 2], [1, 1], [2, 0, 3, 1], [1] * 40], ids=str)
def test_a_peer_that_has_started_without_seeds_does_not_dilute_a_trained_swarm(is_restarted, update_counts, mixing):
    """It saves `update_counts` updates in its runs, each of which adds 0.5 to the swarm's estimate."""
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}), mixing=mixing)
    swarm.submit_update("a", {"w": np.full(8, 3.0)})
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(8)
    swarm.add_host("lone", [])
    add_peer(swarm, "lone", 7.0, weight=3.0)
    receipts = []
    for run_index, update_count in enumerate(update_counts):
        if run_index:
            restart_peer(swarm, "lone")
        receipts += [swarm.submit_update("lone", {"w": np.ones(8)}) for _ in range(update_count)]
        swarm.run_rounds(5)
    assert swarm.devices["lone"].state.replica.get_weight_units(0) == to_units(3)
    caller, callee = (swarm.devices[name] for name in (("lone", "a") if is_restarted else ("a", "lone")))
    caller.config = replace(caller.config, seeds=(callee.config.address,))
    restart_peer(swarm, caller.name)
    expected = 3 + len(receipts) / 2
    assert_stays_within(swarm, 3, expected, 20, "abc")
    assert [get_value(swarm, name) for name in ("a", "lone")] == pytest.approx([expected] * 2, rel=1e-3)
    assert all(swarm.devices["lone"].get_receipt(each.update_id).is_final for each in receipts)
    assert swarm.devices["a"].state.replica.get_weight_units(0) == to_units(6)


@expect_failure("W325: another disk has its join, so it is a side of a partition")
def test_two_peers_that_have_started_without_seeds_do_not_dilute_a_trained_swarm():
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    swarm.submit_update("a", {"w": np.full(8, 3.0)})
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.add_host("x", [])
    add_peer(swarm, "x")
    caller = add_peer(swarm, "y", seeds=["x"])
    swarm.run_rounds(8)
    caller.config = replace(caller.config, seeds=(swarm.devices["a"].config.address,))
    restart_peer(swarm, "y")
    swarm.run_rounds(20)
    assert get_value(swarm, "a") == pytest.approx(3, rel=1e-3)


@pytest.mark.parametrize(
    "has_generation_file", [False, pytest.param(True, marks=expect_failure("W324: no peer tells it of its copy"))]
)
def test_a_copy_of_an_unshared_join_adds_no_weight(has_generation_file):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    swarm.add_host("original", ["a"])
    swarm.network.set_offline("original", True)
    add_peer(swarm, "original")
    swarm.add_host("copy", ["a"])
    swarm.restore_backup(swarm.take_backup("original"), "copy")
    swarm.devices["copy"].start()
    swarm.run_rounds(8)
    train_next_generation(swarm)
    if has_generation_file:
        swarm.install_generation("original")
    swarm.network.set_offline("original", False)
    restart_peer(swarm, "original")
    swarm.run_rounds(12)
    assert swarm.devices["a"].state.replica.get_weight_units(0) == to_units(4)


@pytest.mark.parametrize("keeps_identity", [False, True])
def test_the_updates_of_a_peer_without_seeds_count_once_if_an_earlier_backup_has_joined_first(keeps_identity):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.add_host("lone", [])
    lone, backups = add_peer(swarm, "lone", 7.0, weight=3.0), []
    for _ in range(2):
        swarm.submit_update("lone", {"w": np.ones(8)})
        swarm.run_rounds(4)
        backups.append(swarm.take_backup("lone"))
    config = replace(lone.config, seeds=(swarm.devices["a"].config.address,))
    for backup, keeps, expected in zip(backups, (keeps_identity, True), (2.5, 3), strict=True):
        restored = swarm.restore_backup(backup, "lone", keeps_identity=keeps)
        restored.config = config
        restored.start()
        swarm.run_rounds(20)
        assert get_value(swarm, "a") == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("keeps_identity", [False, True])
def test_the_updates_of_a_peer_without_seeds_count_once_if_its_backup_joins_the_trained_swarm_too(keeps_identity):
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}))
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.add_host("lone", [])
    lone = add_peer(swarm, "lone", 7.0, weight=3.0)
    for _ in range(2):
        swarm.submit_update("lone", {"w": np.ones(8)})
        swarm.run_rounds(4)
    backup = swarm.take_backup("lone")
    lone.config = replace(lone.config, seeds=(swarm.devices["a"].config.address,))
    restart_peer(swarm, "lone")
    swarm.run_rounds(12)
    restored = swarm.restore_backup(backup, "lone", keeps_identity=keeps_identity)
    restored.config = lone.config
    restored.start()
    assert_stays_within(swarm, 3, 3, 20, "abc")
    assert get_value(swarm, "lone") == pytest.approx(3, rel=1e-3)


@expect_failure("W700: neither first contact has an update of the other disk")
def test_the_updates_of_two_runs_without_seeds_count_once_if_a_backup_joins_in_the_same_round():
    swarm = create_swarm("abc", workload=FixedWorkload({"w": np.ones(8)}), stripe_count=1)
    swarm.submit_update("b", {"w": np.ones(8)}, as_step=True)
    swarm.run_rounds(8)
    swarm.add_host("lone", [])
    swarm.add_host("copy", [])
    lone, backups = add_peer(swarm, "lone", 7.0, weight=3.0), []
    for _ in range(2):
        swarm.submit_update("lone", {"w": np.ones(8)})
        swarm.run_rounds(3)
        backups.append(swarm.take_backup("lone"))
        restart_peer(swarm, "lone")
    lone.config = replace(lone.config, seeds=(swarm.devices["a"].config.address,))
    restart_peer(swarm, "lone")
    copy = swarm.restore_backup(backups[0], "copy")
    copy.config = replace(copy.config, seeds=(swarm.devices["c"].config.address,))
    copy.start()
    swarm.run_rounds(30)
    assert get_value(swarm, "a") == pytest.approx(3, rel=1e-3)
