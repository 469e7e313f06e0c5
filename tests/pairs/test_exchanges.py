"""The rule itself: each exchange hands half of mass and weight to a fresh random peer, and no batch is summed."""

from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np
import pytest

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.sums import Lane, decode_mass
from pushsum.pairs.exchanges import Exchanges
from pushsum.rpc.calls import Calls
from pushsum.wire.messages.pairs import PairHalves
from tests.engine.swarm import Swarm

PEER_COUNT = 40


@pytest.fixture(scope="module")
def recording():
    """Return a swarm in which each peer has published an update, its transfers, and the types of its calls."""
    transfers, body_names, sent = [], Counter(), []
    start_call, send_halves = Calls.start_call, Exchanges._send_halves

    def record_call(calls, contact, body, payloads=()):
        body_names[type(body).__name__] += 1
        if isinstance(body, PairHalves):
            sent.append(payloads)
        return start_call(calls, contact, body, payloads)

    def record_transfer(exchanges, contact, collection_ids):
        before = {key: each.share for key, each in exchanges.participations.items()}
        if has_sent := send_halves(exchanges, contact, collection_ids):
            (key,) = collection_ids
            sender_id = exchanges._context.state.peer_id
            transfers.append((sender_id, contact.peer_id, before[key], exchanges.participations[key].share, sent[-1]))
        return has_sent

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Calls, "start_call", record_call)
        swarm = Swarm(0, mixing="pairs")
        for _ in range(PEER_COUNT):
            swarm.add_node()
        swarm.run_rounds(8)
        patch.setattr(Exchanges, "_send_halves", record_transfer)
        for node in swarm.nodes:
            node.submit_update()
        swarm.run_rounds(4)
    return swarm, transfers, body_names


def test_every_transfer_is_half_of_the_mass_and_of_the_label(recording):
    swarm, transfers, body_names = recording
    assert len(transfers) > 20 * PEER_COUNT
    for _, _, before, after, (rows, fractions, mass) in transfers:
        assert rows == before.rows == after.rows
        assert np.array_equal(np.frombuffer(fractions), before.fractions / 2)
        assert np.array_equal(after.fractions, before.fractions / 2)
        sent_mass = decode_mass(mass, swarm.nodes[0].state.stripes[0].bounds)
        assert np.allclose(sent_mass, before.mass / 2, rtol=0, atol=1e-6 * abs(before.mass).max(initial=0))
        assert np.allclose(sent_mass + after.mass, before.mass, rtol=1e-15, atol=1e-20)
    assert body_names.keys().isdisjoint({"MemberRequest", "MassRequest", "SumRequest", "HolderRequest", "HalfRequest"})
    assert all(abs(node.get_coefficients() - 1).max() < 1e-3 for node in swarm.nodes)


def test_partners_are_fresh_and_spread_evenly_over_all_peers(recording):
    partners = defaultdict(list)
    for sender_id, receiver_id, *_ in recording[1]:
        partners[sender_id].append(receiver_id)
    counts = np.array([len(each) for each in partners.values()])
    assert len(counts) == PEER_COUNT and counts.mean() / 2 < counts.min() and counts.max() < 2 * counts.mean()
    # Uniform draws would reach this many distinct peers, and repeat the last one in 1 of 39 draws.
    expected_counts = (PEER_COUNT - 1) * (1 - (1 - 1 / (PEER_COUNT - 1)) ** counts)
    assert sum(len(set(each)) for each in partners.values()) > 0.9 * expected_counts.sum()
    assert sum(a == b for each in partners.values() for a, b in pairwise(each)) < counts.sum() / (PEER_COUNT - 1)


def test_an_idle_swarm_exchanges_nothing(recording):
    swarm = recording[0]
    exchange_count = swarm.sum_counters()["pair_exchanges"]
    swarm.run_rounds(5)
    assert swarm.sum_counters()["pair_exchanges"] == exchange_count


def start_swarm(count):
    swarm = Swarm(1, mixing="pairs", staleness_limit_rounds=12)
    for _ in range(count):
        swarm.add_node()
    swarm.run_rounds(8)
    return swarm


@pytest.mark.parametrize("count", [1, 2, 5])
def test_a_small_swarm_makes_updates_final_in_a_few_rounds(count):
    swarm = start_swarm(count)
    for node in swarm.nodes:
        node.submit_update()
    swarm.run_rounds(3)
    assert all(node.engine.is_update_published(1) for node in swarm.nodes)
    assert all(node.engine.is_update_final(1) for node in swarm.nodes) == (count > 1)


@pytest.mark.parametrize("count", [2, 12])
def test_trainers_make_one_whole_step_a_round(count):
    swarm = start_swarm(count)
    for _ in range(20):
        for node in swarm.nodes:
            if not node.has_pending_step():
                node.submit_step(1.0)
        swarm.run_rounds(1)
    swarm.run_rounds(4)
    step_count = sum(node.step_count for node in swarm.nodes) / count
    assert step_count >= 18
    assert [node.engine.get_estimate()[-1] for node in swarm.nodes] == pytest.approx([step_count] * count, rel=0.01)


def lose_share_of_steps():
    """Return a swarm of 8 peers with one step each, and the peer that has crashed early in their epoch."""
    swarm = start_swarm(8)
    victim = next(node for node in swarm.nodes if not node.engine.owned_stripe_count)
    sent_count = victim.counters["halves_sent"]
    for index, node in enumerate(swarm.nodes):
        node.engine.steps.save_step(np.eye(swarm.schema.size, dtype=np.float32)[-1 - index], 1, 1.0)
        node.run_batch()
    while victim.counters["halves_sent"] < sent_count + 3:
        swarm.run_rounds(0.002)
    victim.stop()
    return swarm, victim


def assert_steps_count(swarm, nodes, expected_fractions):
    for node, fraction in zip(nodes, expected_fractions, strict=True):
        assert node.engine.steps.get_step_scale(1, 1.0) == pytest.approx(fraction, rel=2.0**-8)
        values = [each.engine.get_estimate()[-1 - swarm.nodes.index(node)] for each in swarm.list_running()]
        assert values == pytest.approx([fraction / len(swarm.nodes)] * len(values), rel=0.01)


def test_steps_count_whole_although_a_share_is_lost():
    swarm, victim = lose_share_of_steps()
    swarm.run_rounds(6)
    assert_steps_count(swarm, swarm.list_running(), [1] * 7)
    assert 0 < swarm.list_running()[0].engine.get_estimate()[-1 - swarm.nodes.index(victim)] < 0.9 / 8
    victim.start()
    swarm.run_rounds(8)
    assert_steps_count(swarm, swarm.nodes, [1] * 8)
    assert not victim.state.progress[0].manifest.parts


def test_a_stopping_author_hands_over_only_the_rest_of_its_step():
    swarm, victim = lose_share_of_steps()
    swarm.run_rounds(6)
    victim.start()
    victim.engine.begin_handover(False)
    victim.run_batch()
    swarm.run_rounds(8)
    assert swarm.sum_counters()["epochs_bypassed"] == 1
    assert_steps_count(swarm, swarm.nodes, [1] * 8)


def test_the_rest_of_a_step_counts_however_late_and_leaves_no_gap():
    swarm, victim = lose_share_of_steps()
    swarm.run_rounds(6)
    trainer = swarm.list_running()[0]
    fraction = 8 * trainer.engine.get_estimate()[-1 - swarm.nodes.index(victim)]
    for update_index in range(2, 4 + swarm.settings.staleness_limit_rounds):
        trainer.engine.steps.save_step(np.zeros(swarm.schema.size, np.float32), update_index, 1.0)
        trainer.run_batch()
        swarm.run_rounds(2)
    victim.start()
    swarm.run_rounds(8)
    assert fraction < 0.9 and not victim.counters["stale_steps_dropped"]
    assert_steps_count(swarm, [victim], [1])
    victim.engine.steps.save_step(np.zeros(swarm.schema.size, np.float32), 2, 1.0)
    victim.run_batch()
    swarm.run_rounds(4)
    assert not victim.state.progress[0].manifest.parts


def test_mass_from_an_upgrade_counts_with_its_exact_weight():
    swarm = start_swarm(4)
    weights_units = [3 * 2**64 + 1, 2**63 + 7, -(2**62)]
    for index, (node, units) in enumerate(zip(swarm.nodes, weights_units, strict=False)):
        node.engine.save_mass(np.eye(swarm.schema.size)[-1] * (index + 1), units, Lane.MODEL, EntryId(index + 1, 0, 1))
        node.run_batch()
    swarm.run_rounds(5)
    total_units = 4 * 2**64 + sum(weights_units)
    assert all(node.state.get_weight_units(0) == total_units for node in swarm.nodes)
    assert swarm.nodes[-1].engine.get_estimate()[-1] == pytest.approx(6 * 2**64 / total_units, rel=1e-3)
