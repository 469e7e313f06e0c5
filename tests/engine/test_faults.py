"""Seeded fault schedules, checked against the true coefficient of every join and update."""

import numpy as np
import pytest

from pushsum.accounts import layout
from tests.engine.swarm import PERIOD_S, Swarm

FAULT_WEIGHTS = {"kill": 4, "start": 9, "pause": 2, "split": 2, "destroy": 1, "suspend": 2, "leave": 1, "copy": 1}


def check_exactly_once(swarm):
    for node in swarm.list_running():
        coefficients = node.get_coefficients()
        assert np.minimum(abs(coefficients), abs(coefficients - 1)).max() < 0.01, "a coefficient is not 0 or 1"


def check_convergence(swarm, required_markers):
    swarm.run_rounds(25)
    nodes = swarm.list_running()
    has_successor = any(node.goal is None for node in nodes)
    markers = sorted(required_markers.union(*(node.markers for node in nodes)))
    for node in nodes if len(nodes) > 1 else ():
        assert not (node.goal and has_successor), f"{node.goal} is blocked: {node.engine.find_handover_blocker()}"
        assert node.engine.is_current, "a peer is not current"
        assert np.array_equal(node.engine.get_estimate(), nodes[0].engine.get_estimate()), "estimates differ"
        assert abs(node.get_coefficients()[:, markers] - 1).max() < 0.01, "an update is missing"
    upload_count = swarm.sum_counters()["uploads"]
    swarm.run_rounds(4)
    assert swarm.sum_counters()["uploads"] == upload_count, "an idle swarm uploads"


def inject_fault(swarm):
    rng = swarm.rng
    fault = rng.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
    owners = [node for node in swarm.list_running() if node.engine.owned_stripe_count]
    present = [node for node in swarm.nodes if not node.is_gone]
    node = rng.choice(owners if owners and fault != "start" and rng.random() < 0.5 else present)
    if fault == "split":
        side_count = rng.choice([1, 1, 2, 3])
        for each in swarm.nodes:
            each.side = rng.randrange(side_count)
    elif node.engine is None:
        node.start(is_copy=fault == "copy")
    elif fault == "pause":
        node.paused_until = swarm.now + rng.uniform(0.1, 6) * PERIOD_S
    elif fault in ("kill", "destroy"):
        node.stop()
        node.is_gone = fault == "destroy"
    elif fault in ("suspend", "leave") and node.goal is None:
        node.begin_handover(fault)
    if fault in ("destroy", "leave"):
        swarm.add_node(rng.lognormvariate(0, 1))


def run_schedule(seed):
    swarm = Swarm(seed, upload_mode="plain" if seed % 4 else "masked")
    rng, final_markers = swarm.rng, set()
    for _ in range(rng.choice([3, 5, 8, 12, 24])):
        swarm.add_node(rng.lognormvariate(0, 1))
    for _ in range(50):
        for node in swarm.list_running():
            final_markers.update(each for index, each in enumerate(node.markers) if node.engine.is_update_final(index))
            if node.goal is None and rng.random() < 0.3:
                node.submit_update()
        # Half of the faults follow an upload within a few network delays.
        upload_count, is_aimed = swarm.sum_counters()["uploads"], rng.random() < 0.5
        for _ in range(400 * is_aimed):
            swarm.run_rounds(0.0025)
            if sum(node.counters["uploads"] for node in swarm.nodes) > upload_count:
                break
        swarm.run_rounds(rng.uniform(0, 0.012 if is_aimed else 2))
        inject_fault(swarm)
        check_exactly_once(swarm)
    for node in swarm.nodes:
        node.side = 0
    check_convergence(swarm, set())
    for node in swarm.nodes:
        if node.engine is None and not node.is_gone:
            node.start()
    # A final update is on two disks, so only the loss of both removes it.
    stored = np.max([node.get_coefficients() for node in swarm.list_running()], axis=0).min(axis=0) > 0.5
    check_convergence(swarm, {marker for marker in final_markers if stored[marker]})
    check_exactly_once(swarm)
    return swarm


@pytest.mark.parametrize("seed", range(12))
def test_every_contribution_counts_once_through_random_faults(seed, monkeypatch):
    monkeypatch.setattr(layout, "MIN_STRIPE_SIZE", 512)
    assert run_schedule(seed).sum_counters()["blocks_settled"] > 0
