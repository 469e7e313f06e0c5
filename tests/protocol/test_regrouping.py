"""Merges and splits end, and send no payload that a pending split would make useless."""

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import MemberReport, Redirect, SyncRequest
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, get_protocol, submit_update, wait_until


def test_updates_stay_pending_while_members_are_queued_for_a_sync():
    swarm = create_swarm("a", upload_mode="plain")
    swarm.network.intercept = lambda _, __, message: None if isinstance(message, SyncRequest) else message
    for name in "bcde":
        add_peer(swarm, name, 6.0, is_dial_only=True)
    wait_until(swarm, lambda: get_protocol(swarm, "a").mixer.configuration.queued_ids)
    submit_update(swarm, "a", 5.0)
    swarm.run_rounds(3)
    assert not swarm.devices["a"].state.holding.sums
    swarm.network.intercept = None
    assert_converges_to(swarm, 6.0)


def create_swarm_with_absent_weight():
    """Return two groups of three, and the suspended peer x, whose updates need the weight of both."""
    swarm = create_swarm("y", group_size=3, stripe_count=1)
    swarm.add_host("a", ["y"])
    heavy = add_peer(swarm, "x", weight=6.0, is_dial_only=True, seeds=["y", "a"])
    swarm.run_rounds(4)
    complete_handover(swarm, "x", is_permanent=False)
    swarm.devices["y"].stop()
    for name in "abcdef":
        add_peer(swarm, name)
    swarm.run_rounds(6)
    return swarm, heavy


def test_a_merge_for_weight_is_not_split_before_its_last_member_arrives():
    swarm, heavy = create_swarm_with_absent_weight()
    transmit = swarm.network._transmit

    def delay_reports(socket, remote, message, duration_s):
        transmit(
            socket, remote, message, duration_s + 2 * (socket.host.name == "x" and isinstance(message, MemberReport))
        )

    swarm.network._transmit = delay_reports
    heavy.start()
    swarm.run_rounds(20)
    assert not get_protocol(swarm, "x").mixer.configuration.has_insufficient_weight


def test_merges_and_splits_end_if_the_member_that_needs_weight_follows_each_merge_over_a_timeout_late():
    swarm, heavy = create_swarm_with_absent_weight()
    release_times = {}

    def delay_redirects(sender, receiver, message):
        if receiver != "x" or not isinstance(message, Redirect):
            return message
        if swarm.scheduler.now < release_times.setdefault(sender, swarm.scheduler.now + 1.1 * swarm.period_s):
            return None
        del release_times[sender]
        return message

    swarm.network.intercept = delay_redirects
    heavy.start()
    swarm.run_rounds(15)
    assert len(get_protocol(swarm, "x").mixer.configuration.members) == 7
