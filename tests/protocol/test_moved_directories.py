"""A copy of a stopped directory takes the place of its original, unless that may have run since."""

import pytest

from tests.protocol.faults import expect_failure, for_each_mixing, set_owner
from tests.protocol.scenarios import assert_settles_at, stop_with_lost_upload
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, get_node, restart_peer, submit_update


def stop_owner_with_updates(**settings):
    """Return a swarm whose closed owner "a" and stopped author "b" have each saved an update that adds 1."""
    swarm = create_swarm("abcd", **settings)
    if settings.get("mixing") == "pairs":
        set_owner(swarm, "a")
        submit_update(swarm, "b", 4.0)
        swarm.devices["b"].stop()
    else:
        stop_with_lost_upload(swarm, "b", "a")
    for name in "cd":
        swarm.devices[name].stop()
    submit_update(swarm, "a", 4.0)
    swarm.devices["a"].close()
    return swarm


def start_peers(swarm, names):
    for name in names:
        swarm.devices[name].start()


def are_updates_final(swarm, names):
    devices = [swarm.devices[name] for name in names]
    return all(device.get_receipt(key).is_final for device in devices for key in device.history.receipts)


@for_each_mixing
@pytest.mark.parametrize("is_restarted", [False, True])
def test_all_updates_become_final_after_the_move_of_an_owner(is_restarted, mixing):
    swarm = stop_owner_with_updates(mixing=mixing)
    swarm.restore_backup(swarm.take_backup("a"), "a")
    start_peers(swarm, "abc")
    assert_converges_to(swarm, 3.0)
    assert not are_updates_final(swarm, "a")
    if is_restarted:
        restart_peer(swarm, "a")
    start_peers(swarm, "d")
    assert swarm.run_rounds(40, lambda: are_updates_final(swarm, "ab"))
    assert_settles_at(swarm, 3.0, 4)
    assert [len(each.by_id) for each in swarm.devices["d"].state.replica.accounts] == [1, 1]


@pytest.mark.parametrize(("member_count", "public_count"), [(20, 3), (20, 20), (40, 40)])
def test_a_moved_directory_links_to_all_members_until_its_update_is_final(member_count, public_count):
    names = [f"p{index}" for index in range(member_count)]
    swarm, name = create_swarm(names[:public_count], stripe_count=1), names[7]
    for each in names[public_count:]:
        add_peer(swarm, each, is_dial_only=True)
    swarm.run_rounds(5)
    swarm.network.set_offline(name, True)
    submit_update(swarm, name, float(member_count))
    swarm.devices[name].close()
    swarm.network.set_offline(name, False)
    swarm.restore_backup(swarm.take_backup(name), name).start()
    assert swarm.run_rounds(20, lambda: are_updates_final(swarm, [name]))
    swarm.run_rounds(member_count)
    assert len(get_node(swarm, name).engine._neighbors.list_partner_ids()) <= 6
    assert_settles_at(swarm, 2.0, member_count)


@expect_failure("H366: a member that is absent may be running with the original")
def test_a_moved_update_becomes_final_while_a_member_is_absent():
    swarm = stop_owner_with_updates(stripe_count=1)
    swarm.restore_backup(swarm.take_backup("a"), "a")
    start_peers(swarm, "abc")
    assert swarm.run_rounds(400, lambda: are_updates_final(swarm, "a"))


@pytest.mark.parametrize("original_side", ["", "d", "cd"])
@pytest.mark.parametrize("delay_rounds", [0, 1, 2, 3, 20])
def test_each_update_counts_once_if_the_original_starts_too(delay_rounds, original_side):
    swarm = stop_owner_with_updates(stripe_count=1)
    swarm.add_host("z", "bcd")
    swarm.restore_backup(swarm.take_backup("a"), "z")
    start_peers(swarm, "zbcd")
    swarm.run_rounds(delay_rounds)
    if original_side:
        swarm.network.set_partition("a" + original_side)
    start_peers(swarm, "a")
    for name in "bd":
        submit_update(swarm, name, 4.0)
    swarm.run_rounds(15)
    swarm.network.heal()
    assert_settles_at(swarm, 5.0, 4)


def test_copies_of_all_members_do_not_confirm_each_other():
    swarm = create_swarm("ab")
    for name in "ab":
        swarm.devices[name].close()
    for name in "ab":
        swarm.restore_backup(swarm.take_backup(name), name)
    start_peers(swarm, "ab")
    swarm.run_rounds(20)
    assert [len(each.by_id) for each in swarm.devices["a"].state.replica.accounts] == [2, 2]


def test_only_the_original_keeps_the_rounding_remainder():
    swarm = create_swarm("abc", size=64)
    submit_update(swarm, "a", 1 / 3)
    assert_converges_to(swarm, 1 + 1 / 9)
    swarm.add_host("z", "bc")
    swarm.restore_backup(swarm.take_backup("a"), "z").start()
    has_remainders = [any(log.unsealed_mass.any() for log in swarm.devices[name].state.replica.logs) for name in "az"]
    assert has_remainders == [True, False]
