"""An owner returns after its block was retried elsewhere. Each update counts once throughout, whoever is absent."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.faults import wait_for_phase
from tests.protocol.support import create_swarm, list_owners, restart_peer, submit_update, sum_counter

OUTAGE_ROUNDS = 40
for_each_swarm = pytest.mark.parametrize("names", ["abcdef", "abcdefghijkl"])


def start_updates(names, lost_phase="block", **settings):
    """Save an update of 10 on every peer but the owner, and lose a message. Return the swarm, owner and authors."""
    swarm = create_swarm(names, size=16, stripe_count=1, marker_count=64, min_aggregation_count=3, **settings)
    swarm.run_rounds(4)
    (owner,) = list_owners(swarm)
    authors = [name for name in names if name != owner]
    for name in authors:
        submit_update(swarm, name, 10.0 * (np.arange(16) == names.index(name)))
    wait_for_phase(swarm, lost_phase, is_lost=True)
    return swarm, owner, authors


def retry_updates(names, fault="kill", **options):
    """Return a swarm that has retried the updates, their authors, and a function that ends the owner's `fault`."""
    swarm, owner, authors = start_updates(names, **options)
    device = swarm.devices[owner]
    if fault == "kill":
        device.stop()
        end_fault = device.start
    elif fault == "pause":
        device.pause()
        end_fault = device.resume
    else:
        swarm.network.set_partition([owner])
        end_fault = swarm.network.heal
    swarm.run_rounds(OUTAGE_ROUNDS)
    return swarm, authors, end_fault


def assert_stays_at_average(swarm, names, authors, observers, round_count=16):
    """Check five times a round that each update of `authors` counts once on all `observers`."""
    indexes = [names.index(name) for name in authors]
    for _ in range(5 * round_count):
        changes = [swarm.devices[name].get_estimate().tensors["w"][indexes] - 1 for name in sorted(observers)]
        np.testing.assert_allclose(changes, 10 / len(names), rtol=0.01)
        swarm.run_rounds(0.2)


@for_each_swarm
@pytest.mark.parametrize("upload_mode", ["masked", "plain"])
@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
def test_each_update_counts_once_throughout_the_return_of_its_owner(names, fault, upload_mode):
    swarm, authors, end_fault = retry_updates(names, fault, upload_mode=upload_mode)
    end_fault()
    assert_stays_at_average(swarm, names, authors, authors, 30)
    assert_stays_at_average(swarm, names, authors, names, 1)
    assert all(swarm.devices[name].get_receipt("update1").is_final for name in authors)


@for_each_swarm
@pytest.mark.parametrize("change", ["uninstall", "kill", "suspend", "restart and suspend", "leave"])
def test_a_member_that_is_absent_at_the_return_changes_no_coefficient_and_is_not_exposed(names, change):
    swarm, authors, end_fault = retry_updates(names)
    member = authors[-1]
    if change == "uninstall":
        swarm.destroy_disk(member)
    elif change == "kill":
        swarm.devices[member].stop()
    else:
        if change == "restart and suspend":
            restart_peer(swarm, member)
            swarm.run_rounds(6)
        complete_handover(swarm, member, is_permanent=change == "leave")
    swarm.run_rounds(4)
    end_fault()
    assert_stays_at_average(swarm, names, authors, set(authors) - {member})
    if change not in ("uninstall", "leave"):
        swarm.devices[member].start()
        assert_stays_at_average(swarm, names, authors, authors)
        assert sum_counter(swarm, "exposed_uploads") == 0


def test_a_second_owner_that_is_uninstalled_before_the_return_changes_no_coefficient():
    names = "abcdefghijkl"
    swarm, authors, end_fault = retry_updates(names)
    (second_owner,) = list_owners(swarm)
    swarm.destroy_disk(second_owner)
    end_fault()
    assert_stays_at_average(swarm, names, authors, set(authors) - {second_owner})


@for_each_swarm
@pytest.mark.parametrize("has_uninstall", [False, True])
def test_uploads_that_the_owner_never_read_count_once_during_its_return(names, has_uninstall):
    swarm, authors, end_fault = retry_updates(names, lost_phase="upload" if len(names) < 10 else "sum")
    if has_uninstall:
        swarm.destroy_disk(authors[-1])
    end_fault()
    assert_stays_at_average(swarm, names, authors, authors[: len(authors) - has_uninstall])


def test_members_that_suspend_and_resume_after_a_retry_add_no_part_again():
    swarm, authors, _ = retry_updates("abcdef")
    for name in sorted(set(authors) - set(list_owners(swarm))):
        complete_handover(swarm, name, is_permanent=False)
        swarm.devices[name].start()
        swarm.run_rounds(4)
    assert_stays_at_average(swarm, "abcdef", authors, authors)


@pytest.mark.parametrize("restarts_second_owner", [False, True])
def test_held_updates_count_once_after_restarts_and_the_loss_of_their_second_owner(restarts_second_owner):
    swarm, owner, authors = start_updates("abcdef", small_batch_policy="hold")
    swarm.devices[owner].stop()
    swarm.run_rounds(10)
    (second_owner,) = list_owners(swarm)
    others = [name for name in authors if name != second_owner]
    for _ in range(2):
        restart_peer(swarm, second_owner if restarts_second_owner else others[0])
        swarm.run_rounds(5)
    swarm.run_rounds(OUTAGE_ROUNDS)
    assert_stays_at_average(swarm, "abcdef", authors, authors, 1)
    swarm.destroy_disk(second_owner)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_stays_at_average(swarm, "abcdef", authors, others, 1)
