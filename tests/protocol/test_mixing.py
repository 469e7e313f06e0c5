"""Share policy: staleness, agreement, the byte budget and groups."""

import pytest

from pushsum.errors import StaleUpdateError
from pushsum.protocol.messages import Payload, StripeUpload
from tests.protocol.harness import Swarm, create_swarm, stop_at


def test_a_stale_peer_is_limited_visibly_and_its_mass_still_counts():
    swarm = create_swarm("abcd", staleness_limit_rounds=8)
    swarm.run_rounds(20)
    base_round_index = swarm.get_status("d").round_index
    swarm.submit_update("d", "before the absence", 5.0)
    swarm.cut_power("d")
    swarm.run_rounds(80)
    held_weights, stale_shares = {}, []

    def record_stale_share(sender, receiver, message):
        held_weights[receiver] = swarm.get_status(receiver).weight
        if isinstance(message, Payload) and sender == "d" and swarm.get_status("d").is_stale:
            stale_shares.append(message.weight / 2**64 / held_weights[receiver])

    swarm.intercept = record_stale_share
    swarm.start("d")
    swarm.run_rounds(1, until=lambda: swarm.cores["d"].phase == "active")
    assert swarm.get_status("d").is_stale
    assert not swarm.get_status("d").is_current
    with pytest.raises(StaleUpdateError, match="staleness_limit_rounds is 8"):
        swarm.submit_update("d", "on an old base", base_round_index=base_round_index)
    swarm.run_rounds(50)
    assert stale_shares
    assert max(stale_shares) <= 1 / 8
    assert swarm.get_total("stale_shares_limited") > 0
    assert swarm.compute_error() < 1e-4


@pytest.mark.parametrize(
    ("mixing", "message_name"), [("pairs", "Commit"), ("pairs", "Withdraw"), ("groups", "GroupRoster")]
)
def test_a_message_read_after_a_long_pause_is_not_a_recent_mix(mixing, message_name):
    swarm = create_swarm("abcd", staleness_limit_rounds=10, mixing=mixing)
    swarm.run_rounds(2 if message_name == "Commit" else 40)
    unread = []

    def pause_before_reading(sender, receiver, message):
        if type(message).__name__ == message_name and not unread:
            unread.append((sender, receiver, message))
        return bool(unread)

    swarm.drop = pause_before_reading
    swarm.run_rounds(20, until=lambda: unread)
    swarm.now += 100 * swarm.settings.round_period_s
    swarm.drop = lambda *_: False
    swarm.send(*unread[0])
    swarm.run_rounds(0, until=lambda: True)
    assert not swarm.get_status(unread[0][1]).is_current
    swarm.run_rounds(10)
    assert all(swarm.get_status(name).is_current for name in swarm.cores)


def test_a_share_that_ages_while_staged_is_released_in_installments():
    swarm = create_swarm("abc", staleness_limit_rounds=8)
    sender, receiver = stop_at(swarm, "Commit")
    swarm.isolated = {sender}
    swarm.run_rounds(30)
    swarm.isolated = set()
    swarm.run_rounds(20, until=lambda: swarm.cores[receiver].state.held)
    assert swarm.get_status(receiver).counters["stale_shares_limited"] == 1
    swarm.run_rounds(60)
    assert not swarm.cores[receiver].state.held
    assert swarm.compute_drift() < 1e-12
    assert swarm.compute_error() < 1e-4


def test_dial_only_peers_that_agree_with_each_other_still_mix_with_the_listeners():
    swarm = Swarm(mixing="groups")
    swarm.dial_only = set("xyz")
    for name in "abxyz":
        swarm.add_peer(name)
    swarm.run_rounds(60)
    # With one contact each the listeners join no group, and they cannot dial the others.
    swarm.submit_update("a", "on a listener")
    swarm.run_rounds(80)
    assert swarm.compute_error() < 1e-4


@pytest.mark.parametrize("mixing", ["pairs", "groups"])
def test_peers_that_agree_send_no_payload_until_an_update(mixing):
    swarm = create_swarm("abcdef", mixing=mixing)
    swarm.run_rounds(60)
    byte_count = swarm.get_total("payload_bytes_sent")
    swarm.run_rounds(20)
    assert swarm.get_total("payload_bytes_sent") == byte_count
    assert all(swarm.get_status(name).is_current for name in swarm.cores)
    receipt = swarm.submit_update("a", "new")
    assert not swarm.cores["a"].has_mixed(receipt.update_index, swarm.now)
    swarm.run_rounds(50)
    assert swarm.cores["a"].has_mixed(receipt.update_index, swarm.now)
    assert swarm.compute_error() < 1e-4


def test_the_byte_budget_bounds_the_payloads():
    swarm = create_swarm("ab", size=100_000, budget_bytes_per_parameter=0.05)
    swarm.run_rounds(40)
    # The budget of 40 rounds and a burst of 4, overdrawn by at most one share.
    assert 150_000 < swarm.get_status("a").counters["payload_bytes_sent"] <= 44 * 5000 + 50_000


def test_groups_converge_on_fewer_bytes_than_pairs():
    byte_counts = {}
    for mixing in ("pairs", "groups"):
        swarm = create_swarm("abcdefghijkl", size=30_000, mixing=mixing)
        for _ in range(60):
            swarm.run_rounds(1)
            if swarm.compute_error() < 1e-3:
                byte_counts[mixing] = swarm.get_total("payload_bytes_sent")
                break
    assert byte_counts["groups"] < 0.8 * byte_counts["pairs"]


def test_an_owner_goes_ahead_without_a_member_whose_uploads_fail():
    swarm = create_swarm("abcdef", size=600, mixing="groups")
    swarm.intercept = lambda sender, receiver, message: sender == "f" and isinstance(message, StripeUpload)
    swarm.run_rounds(80)
    assert swarm.get_total("groups_mixed") > 0
    assert swarm.get_total("stripes_missed") > 0
    assert swarm.compute_error() < 1e-3
    assert swarm.audit().is_balanced


def test_a_stripe_in_doubt_is_audited_and_settles_after_a_restart():
    swarm = create_swarm("abcdef", size=600, mixing="groups")
    owner, _ = stop_at(swarm, "StripeInvite")
    swarm.isolated = set()
    swarm.intercept = lambda sender, receiver, message: (sender, type(message).__name__) == (owner, "Commit")
    swarm.run_rounds(
        6,
        until=lambda: any(
            share.is_committed and not share.weight for share in swarm.cores[owner].state.outgoing.values()
        ),
    )
    swarm.cut_power(owner)
    assert swarm.audit().in_flight_share_count > 0
    disk = swarm.disks.pop(owner)
    assert swarm.audit().in_doubt_share_count > 0
    assert swarm.audit().is_balanced
    swarm.disks[owner], swarm.intercept = disk, lambda *_: False
    swarm.start(owner)
    swarm.run_rounds(60)
    assert swarm.compute_drift() < 1e-12
    assert swarm.compute_error() < 1e-4


def test_a_small_weight_does_not_magnify_an_update():
    swarm = create_swarm("abc")
    swarm.run_rounds(40)
    swarm.isolated = {"a"}
    # The weight of a peer that has just stopped being a leaf.
    core = swarm.cores["a"]
    core.state.holding.weight //= 1000
    before = core.get_estimate(swarm.now).tensors["w"]
    core.submit_update(before * 0 + 1, "update", swarm.now)
    swarm.run_rounds(3)
    assert (core.get_estimate(swarm.now).tensors["w"] == before).all()
    assert core.state.holding.pending == pytest.approx(1.0)


def test_a_leaf_gets_no_unmixed_update_from_a_group_member():
    swarm = create_swarm("abcde", mixing="groups")
    swarm.slow_down("e")
    swarm.run_rounds(60)
    assert swarm.get_status("e").is_leaf
    donor_mix_flags = []

    def has_mixed(name):
        return swarm.cores[name].has_mixed(swarm.get_status(name).update_count, swarm.now)

    def record_donor(sender, receiver, message):
        if receiver == "e" and isinstance(message, Payload):
            donor_mix_flags.append(has_mixed(sender))

    swarm.intercept = record_donor
    for index in range(30):
        # As trainers do, the members save their next update soon after each group.
        for offset, name in enumerate("abcd"):
            swarm.submit_update(name, str(index), offset - 1.5)
        swarm.run_rounds(4, until=lambda: all(map(has_mixed, "abcd")))
        swarm.run_rounds(0.2)
    assert donor_mix_flags
    assert all(donor_mix_flags)


@pytest.mark.parametrize("mixing", ["pairs", "groups"])
@pytest.mark.parametrize("dial_only", ["", "d"])
def test_a_leaf_has_mixed_only_once_its_estimate_reflects_the_update(mixing, dial_only):
    swarm = Swarm(mixing=mixing)
    swarm.dial_only = set(dial_only)
    for name in "abcd":
        swarm.add_peer(name)
    swarm.slow_down("d")
    leaf = swarm.cores["d"]
    for index in range(5):
        swarm.run_rounds(83)
        assert swarm.get_status("d").is_leaf
        before = leaf.get_estimate(swarm.now).tensors["w"]
        swarm.submit_update("d", str(index), 4.0)
        swarm.run_rounds(25, until=lambda index=index: leaf.has_mixed(index + 1, swarm.now))
        assert leaf.has_mixed(index + 1, swarm.now)
        assert (leaf.get_estimate(swarm.now).tensors["w"] - before).mean() == pytest.approx(1.0, abs=0.5)


@pytest.mark.parametrize("mixing", ["pairs", "groups"])
def test_a_pending_update_mixes_although_all_estimates_agree(mixing):
    swarm = create_swarm("abcd", mixing=mixing)
    swarm.run_rounds(60)
    # Move nearly all the weight of "a" to "b", as if "a" had just stopped being a leaf.
    light, heavy = swarm.cores["a"].state.holding, swarm.cores["b"].state.holding
    moved_weight = light.weight - light.weight // 1000
    light.weight -= moved_weight
    heavy.weight += moved_weight
    receipt = swarm.submit_update("a", "update")
    assert light.pending is not None
    swarm.run_rounds(10, until=lambda: swarm.cores["a"].has_mixed(receipt.update_index, swarm.now))
    assert light.pending is None
    swarm.run_rounds(60)
    assert swarm.compute_error() < 1e-3


def test_a_step_saved_during_a_transfer_is_not_magnified_by_the_commit():
    swarm = create_swarm("ab", share_encoding="float32")
    estimates = []

    def save_step_before_commit(sender, receiver, message):
        if type(message).__name__ == "Staged" and not estimates:
            estimates.append((receiver, swarm.cores[receiver].get_estimate(swarm.now).tensors["w"]))
            swarm.submit_update(receiver, "step", as_step=True)

    swarm.intercept = save_step_before_commit
    swarm.run_rounds(3, until=lambda: estimates)
    name, before = estimates[0]
    assert swarm.cores[name].get_estimate(swarm.now).tensors["w"] == pytest.approx(before + 1, abs=1e-6)
