"""Most of the weight sleeps, and the other peers run for a few rounds at a time."""

import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.faults import expect_failure, for_each_mixing, is_published, set_owner
from tests.protocol.scenarios import install_settings
from tests.protocol.support import (
    assert_converges_to,
    create_swarm,
    get_node,
    submit_update,
    wait_until,
)

# The limit of docs/guarantees.md, and the few rounds that it takes to act on it.
MAX_WAIT_ROUNDS = 365


def count_accounts(swarm, name):
    return max(len(each.by_id) for each in swarm.devices[name].state.replica.accounts)


def is_final(swarm, name, receipt):
    return swarm.devices[name].get_receipt(receipt.update_id).is_final


def stop_peers(swarm, names, *, is_killed=True):
    for name in names:
        swarm.devices[name].stop() if is_killed else complete_handover(swarm, name, is_permanent=False)


def start_peers(swarm, names):
    for name in names:
        swarm.devices[name].start()


def create_sleeping_swarm(**settings):
    """Return five stopped peers. The owner is "a"."""
    swarm = create_swarm("abcde", stripe_count=1, **settings)
    set_owner(swarm, "a")
    stop_peers(swarm, "abcde")
    return swarm


def run_pair(swarm, *, is_killed=True):
    """Let "a" and "b" publish an update that adds 1 to the average. Return the count of accounts at the end."""
    start_peers(swarm, "ab")
    swarm.run_rounds(3)
    receipt = submit_update(swarm, "b", 5.0)
    wait_until(swarm, lambda: is_published(swarm.devices["b"], receipt), 20)
    swarm.run_rounds(3)
    account_count = count_accounts(swarm, "b")
    stop_peers(swarm, "ab", is_killed=is_killed)
    return account_count


@for_each_mixing
@pytest.mark.parametrize("is_killed", [False, True])
def test_short_runs_leave_at_most_one_further_account_and_none_after_the_wait(is_killed, mixing):
    swarm = create_sleeping_swarm(mixing=mixing)
    assert [run_pair(swarm, is_killed=is_killed) for _ in range(5)] == [2] * 5
    swarm.run_rounds(MAX_WAIT_ROUNDS)
    assert [run_pair(swarm, is_killed=is_killed) for _ in range(3)] == [1] * 3
    start_peers(swarm, "abcde")
    assert_converges_to(swarm, 9.0)
    assert all(device.state.replica.witness_wait is None for device in swarm.devices.values())


def test_accounts_that_have_piled_up_are_absorbed(monkeypatch):
    swarm = create_sleeping_swarm()
    with monkeypatch.context() as patch:
        # Release 0.5 saved no wait.
        patch.setattr("pushsum.replication.witnesses.WitnessWait", lambda *_: None)
        assert [run_pair(swarm) for _ in range(4)] == [2, 3, 4, 5]
    run_pair(swarm)
    swarm.run_rounds(MAX_WAIT_ROUNDS)
    assert run_pair(swarm) == 1
    start_peers(swarm, "ab")
    assert_converges_to(swarm, 7.0)


def test_an_overdue_witness_spares_an_owner_its_own_wait():
    swarm = create_sleeping_swarm()
    start_peers(swarm, "bc")
    swarm.run_rounds(5)
    stop_peers(swarm, "bc")
    swarm.run_rounds(MAX_WAIT_ROUNDS)
    start_peers(swarm, "ab")
    swarm.run_rounds(8)
    owner_ids = {each.head.owner_id for each in swarm.devices["b"].state.replica.accounts[0].by_id.values()}
    assert get_node(swarm, "a").engine._witnesses.is_overdue
    assert len(owner_ids) == count_accounts(swarm, "b") <= 2


@pytest.mark.parametrize(
    ("witness_names", "is_overdue"),
    [
        ("bc", False),
        ("b", True),
        pytest.param("b", False, marks=expect_failure("H369: the leaver may be a restored snapshot")),
    ],
)
def test_a_leaver_passes_on_the_account_of_its_earlier_run(witness_names, is_overdue):
    swarm = create_sleeping_swarm()
    if is_overdue:
        start_peers(swarm, "bc")
        swarm.run_rounds(5)
        stop_peers(swarm, "bc")
        swarm.run_rounds(MAX_WAIT_ROUNDS)
    start_peers(swarm, "a" + witness_names)
    complete_handover(swarm, "a", is_permanent=True)
    start_peers(swarm, [name for name in "cde" if name not in witness_names])
    assert_converges_to(swarm, 1.0)
    swarm.run_rounds(4)
    assert count_accounts(swarm, "b") == 1


def test_new_settings_leave_a_running_owner_its_account():
    swarm = create_swarm("abcde", stripe_count=1)
    set_owner(swarm, "a")
    stop_peers(swarm, "cde")
    install_settings(swarm, "ab", metrics_window_s=123.0)
    swarm.run_rounds(8)
    assert count_accounts(swarm, "b") == 1


def save_offline_update(swarm, name):
    start_peers(swarm, name)
    receipt = submit_update(swarm, name, 5.0)
    stop_peers(swarm, name)
    return receipt


@pytest.mark.parametrize("seed", range(4))
def test_an_idle_owner_makes_its_resumed_update_final_once_it_is_confirmed(seed):
    swarm = create_sleeping_swarm(seed=seed)
    receipt = save_offline_update(swarm, "a")
    start_peers(swarm, "ab")
    wait_until(swarm, lambda: is_published(swarm.devices["a"], receipt))
    swarm.run_rounds(3)
    assert not is_final(swarm, "a", receipt)
    start_peers(swarm, "cde")
    wait_until(swarm, lambda: is_final(swarm, "a", receipt))
    assert_converges_to(swarm, 2.0)


def test_an_offline_update_becomes_final_although_an_earlier_owner_was_uninstalled():
    swarm = create_sleeping_swarm()
    swarm.destroy_disk("a")
    receipt = save_offline_update(swarm, "b")
    start_peers(swarm, "bc")
    wait_until(swarm, lambda: is_published(swarm.devices["b"], receipt))
    swarm.run_rounds(200)
    assert not is_final(swarm, "b", receipt)
    wait_until(swarm, lambda: is_final(swarm, "b", receipt), MAX_WAIT_ROUNDS - 200)
    assert_converges_to(swarm, 2.0)


@pytest.mark.parametrize("has_silent_account", [False, True])
def test_the_offline_update_of_an_overdue_peer_is_final_at_once_or_in_a_run_after_the_wait(has_silent_account):
    """If "b" were a restored snapshot, its original could have sent the update to the account of "a"."""
    swarm = create_sleeping_swarm()
    if has_silent_account:
        swarm.destroy_disk("a")
    start_peers(swarm, "bc")
    swarm.run_rounds(5)
    stop_peers(swarm, "bc")
    swarm.run_rounds(MAX_WAIT_ROUNDS)
    if not has_silent_account:
        run_pair(swarm)
        assert run_pair(swarm) == 1
    receipt = save_offline_update(swarm, "b")
    start_peers(swarm, "bc" if has_silent_account else "ab")
    if has_silent_account:
        wait_until(swarm, lambda: is_published(swarm.devices["b"], receipt))
        swarm.run_rounds(3)
        assert not is_final(swarm, "b", receipt)
        stop_peers(swarm, "b")
        swarm.run_rounds(MAX_WAIT_ROUNDS)
        start_peers(swarm, "b")
    wait_until(swarm, lambda: is_final(swarm, "b", receipt))
