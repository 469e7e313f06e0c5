"""While the swarm trains, an owner's deputies replace it before its heartbeats expire."""

import pytest

from pushsum.testing.simulator.step_latency import TrainingRun
from tests.protocol.faults import get_value
from tests.protocol.support import (
    create_swarm,
    find_name,
    get_node,
    get_peer_id,
    list_owners,
    submit_update,
    sum_counter,
    wait_until,
)
from tests.protocol.test_announcements import announce_steps

NAMES = "abcdefghijkl"


def get_tracker(swarm, name):
    return get_node(swarm, name).engine._stripes[0].tracker


def list_followed_owners(swarm):
    routes = [get_tracker(swarm, each.name).route for each in swarm.list_running()]
    return {each and find_name(swarm, each.heartbeat.owner.peer_id) for each in routes}


def start_training(seed=0):
    """Return the run, its owner and the deputies in their order."""
    run = TrainingRun(swarm := create_swarm(NAMES, stripe_count=1, seed=seed))
    run.run_rounds(5)
    (owner,) = list_owners(swarm)
    names = {get_peer_id(swarm, name) & 0xFFFF: name for name in NAMES}
    return run, owner, [names[each] for each in get_tracker(swarm, owner).route.heartbeat.deputy_tags]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_silent", [True, False])
@pytest.mark.parametrize(("lost_deputy_count", "max_rounds"), [(0, 0.6), (1, 0.9), (2, 1.2)])
def test_the_first_running_deputy_replaces_a_lost_owner(lost_deputy_count, max_rounds, is_silent, seed):
    run, owner, deputies = start_training(seed)
    for name in [owner, *deputies[:lost_deputy_count]]:
        run.kill_peer(run.swarm.devices[name], is_silent=is_silent)
    opened_count = sum_counter(run.swarm, "accounts_opened")
    run.run_rounds(max_rounds)
    assert list_followed_owners(run.swarm) == {deputies[lost_deputy_count]}
    run.run_rounds(4)
    assert sum_counter(run.swarm, "accounts_opened") == opened_count + 1


def test_an_owner_that_only_its_deputy_has_lost_keeps_its_term():
    run, owner, deputies = start_training()
    swarm, ownership = run.swarm, get_node(run.swarm, owner).engine._stripes[0].ownership
    term, route = ownership.term, get_tracker(swarm, deputies[0]).route
    wait_until(swarm, lambda: get_tracker(swarm, deputies[0]).route is not route)
    swarm.network.set_pair_blocked(owner, deputies[0])
    wait_until(swarm, lambda: sum_counter(swarm, "silent_owners_replaced"), 0.7)
    run.run_rounds(0.1)
    assert list_followed_owners(swarm) == {owner} and ownership.term is term
    run.run_rounds(6)
    assert sum_counter(swarm, "silent_owners_replaced") == 1 and not sum_counter(swarm, "branches_merged")


def test_a_deputy_that_is_cut_off_opens_no_account():
    run, _, deputies = start_training()
    run.swarm.network.set_offline(deputies[0], True)
    run.run_rounds(2)
    assert not sum_counter(run.swarm, "silent_owners_replaced")


def test_an_owner_has_no_deputies_once_training_has_ended():
    run, _, deputies = start_training()
    run.swarm.run_rounds(12)
    assert len(deputies) == 3 and not get_tracker(run.swarm, "a").route.heartbeat.deputy_tags


def test_the_first_step_block_after_a_failover_counts_a_late_announcement():
    swarm = create_swarm("abcd", stripe_count=1, upload_mode="plain", min_cohort_count=1)
    for name in "abcd":
        submit_update(swarm, name, 0.0, as_step=True)
    swarm.run_rounds(8)
    (owner,) = list_owners(swarm)
    swarm.devices[owner].stop(is_power_lost=True)
    names = [each.name for each in swarm.list_running()]
    announce_steps(swarm, names)
    wait_until(swarm, lambda: list_owners(swarm))
    (owner,) = list_owners(swarm)
    delayed = next(name for name in names if name != owner)
    swarm.devices[delayed].pause()
    swarm.scheduler.call_later(0.33 * swarm.period_s, swarm.devices[delayed].resume)
    submit_update(swarm, owner, 3.0, as_step=True)
    swarm.run_rounds(2)
    assert get_value(swarm, owner) == pytest.approx(2.0, rel=0.02)
