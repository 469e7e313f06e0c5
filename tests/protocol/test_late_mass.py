"""Mass that arrives out of order. The oracle checks in every batch that no current estimate magnifies an update."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.codec.vectors import encode_exact
from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import Correction, Publish, PublishShare
from pushsum.ledger.state import HeaviestPeer
from pushsum.ledger.weights import UNITS_PER_WEIGHT
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.transfer.share_receiver import Origin
from pushsum.wire.messages import GossipOffer, MaskedUpload, MeanSummary
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    find_non_owner,
    get_protocol,
    list_owners,
    restart_peer,
    submit_update,
    sum_counter,
    wait_for_delivery,
    wait_until,
)


def create_weighted_swarm(weights, **options):
    swarm = create_swarm("", **options)
    for name, weight in weights.items():
        add_peer(swarm, name, weight=weight)
    wait_for_convergence(swarm)
    return swarm


@pytest.mark.parametrize("seed", range(8))
def test_faults_never_magnify_the_updates_of_a_dominant_peer(seed):
    weights = dict(zip("abcdefgh", [1, 3, 1000, 1, 10, 1, 2, 30], strict=True))
    swarm = create_weighted_swarm(weights, group_size=3, seed=seed)
    schedule = FaultSchedule(swarm)
    for _ in range(20):
        if swarm.devices["c"].node:
            swarm.submit_update("c")
        schedule.run_faults({"power_loss": 0.4, "pause": 0.6, "partition": 0.2}, 1)
    schedule.heal_swarm()
    assert wait_for_convergence(swarm) <= 30


@pytest.mark.parametrize("stale_weight", [50, 110])
def test_a_stale_peer_does_not_outweigh_newer_state_while_gossip_is_stalled(stale_weight):
    weights = {"stale": stale_weight, "a": 1, "b": 1, "c": 1, "d": 1, "e": 1, "heavy": 95}
    swarm = create_weighted_swarm(weights, group_size=3, staleness_limit_rounds=12)
    swarm.devices["stale"].stop()
    swarm.run_rounds(3)
    submit_update(swarm, "heavy", 1.0)
    swarm.run_rounds(16)
    swarm.network.intercept = lambda sender, receiver, message: None if isinstance(message, GossipOffer) else message
    swarm.devices["heavy"].node.is_paused = True
    swarm.devices["stale"].start()
    swarm.run_rounds(3)
    swarm.devices["heavy"].node.resume()
    expected_change = 95 / sum(weights.values())
    for _ in range(12):
        swarm.run_rounds(1)
        estimates = [device.get_estimate() for device in swarm.devices.values()]
        assert all(each.tensors["w"][0] - 1 >= 0.9 * expected_change for each in estimates if each.is_current)
    assert sum_counter(swarm, "publishes_withheld") > 0
    swarm.network.intercept = None
    assert_converges_to(swarm, 1 + expected_change)


def test_light_peers_keep_publishing_when_a_dominant_peer_dies_with_nothing_late():
    swarm = create_weighted_swarm({"a": 1, "b": 1, "c": 1, "heavy": 1000})
    submit_update(swarm, "heavy", 1.003)
    assert_converges_to(swarm, 2.0)
    swarm.devices["heavy"].stop(is_power_lost=True)
    swarm.run_rounds(2)
    submit_update(swarm, "a", 3.0)
    assert assert_converges_to(swarm, 3.0, "abc") <= 3


def create_single_stripe_group(names, **options):
    """Return a converged swarm, the name of its owner and the name of another member."""
    swarm = create_swarm(names, stripe_count=1, **options)
    (owner,) = list_owners(swarm)
    return swarm, owner, find_non_owner(swarm)


def test_late_weight_from_gossip_survives_a_crash_in_the_same_round():
    swarm, owner, _ = create_single_stripe_group("ab")
    device, late_mass = swarm.devices[owner], get_protocol(swarm, owner).mixer._late_mass
    assert not device.state.has_late_mass
    heaviest = HeaviestPeer(1000.0, late_mass.get_heaviest().seen_at)
    late_mass.observe_heaviest(heaviest)
    summaries = late_mass.summarize_mean(0), MeanSummary(2.0, 2.0, 0.0, heaviest)
    device.call(lambda core, now: late_mass.record_average(0, *summaries, was_equal=False))
    device.stop()
    device.start()
    assert device.state.has_late_mass


def test_publish_for_weight_that_has_moved_is_credited_whole_to_the_sum():
    swarm, owner, member = create_single_stripe_group("abcd")
    state, sender = swarm.devices[member].state, swarm.devices[owner].state.own_contact
    stripe, change = state.stripes[0], np.ones(state.schema.size)
    grid_steps = np.zeros(len(stripe.bounds) - 1)
    publish = Publish(0, encode_exact(change, stripe.bounds, None), grid_steps, state.holding.get_digest(stripe))
    share, mixer = PublishShare(publish, 3 * UNITS_PER_WEIGHT), get_protocol(swarm, member).mixer
    channel = Channel(sender.incarnation, state.own_contact.incarnation)
    mixer._share_router.route_share(
        Origin(sender, is_direct=True, channel=channel, is_stale=False),
        share,
        is_leaving=False,
        is_releasing=False,
    )
    assert not state.outboxes
    np.testing.assert_array_equal(state.holding.sums[0], 3 * change)


@pytest.mark.parametrize(
    ("correction", "is_urgent"),
    [(Correction(late_weight=0.2), True), (Correction(late_weight=0.01), False), (Correction(weight=0.2), False)],
)
def test_late_correction_is_urgent_if_its_weight_can_withhold_a_publish(correction, is_urgent):
    swarm, _, member = create_single_stripe_group("ab")
    mixer = get_protocol(swarm, member).mixer
    mixer._late_mass.add_pending(0, correction)
    assert mixer.uploader._is_urgent(0) == is_urgent


def test_removed_member_receives_the_part_of_the_sum_for_weight_that_it_took():
    swarm, owner, member = create_single_stripe_group("abc", upload_mode="plain")
    state, mixer = swarm.devices[owner].state, get_protocol(swarm, owner).mixer
    state.holding.add_to_sum(state.stripes[0], np.ones(state.schema.size), 3.0)
    removed_id, group = swarm.devices[member].state.ledger.peer_id, mixer.configuration
    members = tuple(
        each if peer_id == state.ledger.peer_id else replace(each, weight=each.weight // 4)
        for peer_id, each in group.by_peer_id.items()
        if peer_id != removed_id
    )
    mixer.publisher.reconfigure(mixer._group.replace_configuration(replace(group, members=members)))
    (outbox,) = state.outboxes.values()
    assert outbox.receiver.peer_id == removed_id
    assert [share.block.scale for share in outbox.shares] == [1.0, 0.75]


@pytest.mark.parametrize("has_restarted", [False, True])
def test_gossip_share_is_late_if_a_member_restarts_during_the_exchange(has_restarted):
    swarm = create_swarm("abcdef", stripe_count=1, group_size=3, upload_mode="plain")
    submit_update(swarm, "a", 6.0)
    initiator, responder = wait_for_delivery(swarm, "gossip", is_lost=True)
    mixer = get_protocol(swarm, responder).mixer
    group = mixer.configuration
    members = tuple(
        replace(each, contact=replace(each.contact, incarnation=each.contact.incarnation + 1))
        if has_restarted and each.contact.peer_id not in group.owner_ids
        else each
        for each in group.members
    )
    mixer.gossip.reconfigure(mixer._group.replace_configuration(replace(group, members=members)))
    is_in_time = mixer.gossip.record_share(swarm.devices[initiator].state.own_contact.incarnation, 0)
    assert is_in_time != has_restarted


def test_owner_sums_its_own_heavy_correction_without_a_turn():
    swarm, owner, _ = create_single_stripe_group("ab")
    state, mixer = swarm.devices[owner].state, get_protocol(swarm, owner).mixer
    mixer.uploader._turns._ends_at = -np.inf
    state.holding.add_pending(state.stripes[0], np.ones(state.schema.size), -0.5)
    mixer.uploader.record_rebase(0, was_stale=False)
    mixer.uploader.advance()
    np.testing.assert_allclose(state.holding.sums.get(0, 0.0), -0.5)


def test_refused_upload_of_a_cloned_disk_is_settled_after_a_generation_switch():
    swarm, owner, member = create_single_stripe_group("abcde", upload_mode="masked", min_aggregation_count=3)
    senders = set()

    def drop_masked_upload(sender, receiver, message):
        return senders.add(sender) if isinstance(message, MaskedUpload) else message

    swarm.network.intercept = drop_masked_upload
    for name in swarm.devices:
        submit_update(swarm, name, -5.0)
    wait_until(swarm, lambda: member in senders)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    backup = swarm.take_backup(member)
    swarm.publish_generation(member)
    wait_until(swarm, lambda: swarm.devices[member].state.generation_number == 1)
    restart_peer(swarm, owner)
    wait_for_convergence(swarm)
    # The copy still has the upload in its outbox, so only the original's cursor can show that it is settled.
    swarm.add_host("copy", [owner])
    swarm.restore_backup(backup, "copy")
    assert not backup.version.obligations.outbox.intersection(swarm.oracle.list_in_flight(swarm.oracle.list_live()))


@pytest.mark.parametrize("round_count", [6, 7, 8])
def test_restart_does_not_age_the_heaviest_peer_although_most_rounds_do_not_save_it(round_count):
    swarm, saved_times = create_swarm("a"), set()
    heavy, device = add_peer(swarm, "heavy", weight=9.0), swarm.devices["a"]
    swarm.run_rounds(5)
    for _ in range(round_count):
        swarm.run_rounds(1)
        saved_times.add(device.state.heaviest_peer.seen_at)
    assert len(saved_times) <= 3
    heavy.stop()
    device.stop()
    device.start()
    protocol = get_protocol(swarm, "a")
    restart_time = protocol.clock.swarm_time
    wait_until(swarm, lambda: protocol.mixer is not None)
    heaviest = protocol.mixer._late_mass.get_heaviest()
    assert heaviest.weight == 9.0
    assert heaviest.seen_at >= restart_time
