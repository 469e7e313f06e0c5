"""Seeded fault schedules in pairs, checked against the true coefficient of every join and update."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts import layout
from pushsum.accounts.holdings import compute_holdings
from pushsum.accounts.records import AccountInstalled, BlockApplied
from tests.engine.swarm import Node, Swarm
from tests.engine.test_faults import check_convergence, inject_fault

# An author rounds its marker by up to this much. A fraction that counted twice would be far larger.
TOLERANCE = 2e-3


@pytest.fixture(autouse=True)
def check_every_block(monkeypatch):
    """Use two stripes, and check a peer's coefficients whenever its accounts change."""
    write_record = Node.write_record

    def write_and_check(node, record, sync):
        write_record(node, record, sync)
        if isinstance(record, BlockApplied | AccountInstalled):
            coefficients = node.get_coefficients()
            assert coefficients.min() > -TOLERANCE and coefficients.max() < 1 + TOLERANCE
            node.counters["fractional_estimates"] += bool((abs(coefficients - 0.5) < 0.49).any())

    monkeypatch.setattr(layout, "MIN_STRIPE_SIZE", 512)
    monkeypatch.setattr(Node, "write_record", write_and_check)


def switch_mixing(swarm, mixing, nodes):
    swarm.settings = replace(swarm.settings, mixing=mixing)
    for node in nodes:
        node.stop()
        node.start()


def run_schedule(seed, *, has_switches=False):
    swarm = Swarm(seed, mixing="pairs")
    rng, final_markers = swarm.rng, set()
    for _ in range(rng.choice([3, 4, 6, 9])):
        swarm.add_node(rng.lognormvariate(0, 1))
    for step_index in range(20):
        for node in swarm.list_running():
            final_markers.update(each for index, each in enumerate(node.markers) if node.engine.is_update_final(index))
            if node.goal is None and rng.random() < 0.5:
                node.submit_update()
        # Most faults hit the first exchanges of an epoch, whose loss leaves the largest fractions.
        upload_count, is_aimed = swarm.sum_counters()["uploads"], rng.random() < 0.7
        for _ in range(200 * is_aimed):
            swarm.run_rounds(0.01)
            if sum(node.counters["uploads"] for node in swarm.nodes) > upload_count:
                break
        swarm.run_rounds(rng.uniform(0, 0.12 if is_aimed else 3))
        inject_fault(swarm)
        if has_switches and step_index % 5 == 4:
            nodes = [node for node in swarm.list_running() if rng.random() < 0.8]
            switch_mixing(swarm, "auto" if swarm.settings.mixing == "pairs" else "pairs", nodes)
    for node in swarm.nodes:
        node.side = 0
    if has_switches:
        switch_mixing(swarm, swarm.settings.mixing, swarm.list_running())
    check_convergence(swarm, set())
    for node in swarm.nodes:
        if node.engine is None and not node.is_gone:
            node.start()
    # A final update is on two disks, so only the loss of both removes it.
    stored = np.max([node.get_coefficients() for node in swarm.list_running()], axis=0).min(axis=0) > 0.99
    check_convergence(swarm, {marker for marker in final_markers if stored[marker]})
    assert not swarm.sum_counters()["account_forks"]
    return swarm


@pytest.mark.parametrize("seed", range(8))
def test_no_coefficient_leaves_its_bounds_and_all_converge_through_random_faults(seed):
    assert run_schedule(seed).sum_counters()["pair_exchanges"] > 0


@pytest.mark.parametrize("seed", range(100, 104))
def test_random_faults_while_peers_change_their_mixing(seed):
    counters = run_schedule(seed, has_switches=True).sum_counters()
    assert counters["pair_exchanges"] > 0 and counters["batches_summed"] > 0


def create_fractions():
    """Return a swarm whose last block has only fractions of its joins, and the peer whose crash has caused that."""
    swarm = Swarm(3, mixing="pairs")
    for _ in range(8):
        swarm.add_node(swarm.rng.lognormvariate(0, 1))
    victim = swarm.nodes[-1]
    while victim.counters["halves_sent"] < 6:
        swarm.run_rounds(0.005)
    victim.stop()
    while not all(accounts.total.manifest.parts for accounts in swarm.nodes[0].state.accounts):
        assert swarm.now < 100, "the lost share has left no fraction"
        swarm.run_rounds(0.005)
    return swarm, victim


@pytest.mark.parametrize("mixing", ["pairs", "auto"])
def test_either_mixing_completes_fractions_with_exact_weight(mixing):
    swarm, victim = create_fractions()
    switch_mixing(swarm, mixing, swarm.list_running())
    victim.start()
    check_convergence(swarm, set())
    for index, accounts in enumerate(victim.state.accounts):
        assert victim.state.get_weight_units(index) == sum(node.state.weight_units for node in swarm.nodes)
        assert not accounts.total.manifest.parts
    assert all(node.engine.is_update_final(0) for node in swarm.nodes)


def test_stopped_disks_hold_each_fraction_once():
    swarm, _ = create_fractions()
    mass, weight_units = compute_holdings([node.state for node in swarm.nodes])
    assert weight_units == sum(node.state.weight_units for node in swarm.nodes)
    assert mass[: swarm.marker_count] == pytest.approx(1, abs=1e-5)


def test_two_copies_of_a_disk_complete_a_fraction_once():
    swarm, victim = create_fractions()
    copies = [victim, Node(swarm, len(swarm.nodes), victim.weight)]
    copies[1].first_id, copies[1].log = victim.first_id, list(victim.log)
    swarm.nodes.append(copies[1])
    for node in copies:
        node.start(is_copy=True)
    check_convergence(swarm, set(victim.markers))
    assert victim.state.get_weight_units(0) == sum(node.state.weight_units for node in swarm.nodes[:-1])


def test_overlapping_entries_of_two_copies_spoil_only_one_epoch():
    swarm = Swarm(0, mixing="pairs")
    for _ in range(4):
        swarm.add_node()
    swarm.run_rounds(8)
    original, other, *_ = (node for node in swarm.nodes if not node.engine.owned_stripe_count)
    original.submit_update()
    copy = Node(swarm, len(swarm.nodes), original.weight)
    copy.first_id, copy.log = original.first_id, original.log[: original.synced_count]
    # Another author's entry of the same kind keeps the epoch running until it has both.
    for node in (original, other):
        node.submit_update()
        node.stop()
    swarm.nodes.append(copy)
    for node in (original, copy, other):
        node.start(is_copy=True)
    check_convergence(swarm, set())
    assert 0 < swarm.sum_counters()["overlapping_sums_refused"] <= 2 * len(original.state.stripes)
