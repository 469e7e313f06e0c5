"""An owner rounds blocks and keeps the remainder. A neighbor has a copy, and what both lose stays within a budget."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts.holdings import compute_holdings
from pushsum.core.audit import build_join_report
from pushsum.network.audit_reports import compute_audit
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.faults import expect_failure
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, list_owners, restart_peer, wait_until

SHAPE = (16, 128)
TOLERANCE = 3e-4


class Run:
    """A swarm with one stripe, and the exact sum of its masses."""

    def __init__(self, peer_count=5):
        self.rng = np.random.default_rng(0)
        self.model = self.rng.normal(size=SHAPE)
        names = [f"p{index}" for index in range(peer_count)]
        self.swarm = create_swarm(names, workload=FixedWorkload({"w": self.model}), stripe_count=1)
        self.mass, self.weight = peer_count * self.model, peer_count

    @property
    def owner(self):
        return list_owners(self.swarm)[0]

    @property
    def shares(self):
        """Those of the remainders that do not count."""
        accounts = self.swarm.devices[self.owner].state.replica.accounts[0]
        return [
            each.share for each in accounts.remainders.values() if not each.manifest.overlaps(accounts.total.manifest)
        ]

    def list_keepers(self):
        """Return the running peers that have the remainder of the last block."""
        replica = self.swarm.devices[self.owner].state.replica
        (block_id,) = replica.logs[0].block_remainders.keys() & replica.accounts[0].remainders
        return [
            each.name for each in self.swarm.list_running() if block_id in each.state.replica.logs[0].block_remainders
        ]

    def update_all(self, scale=1.0):
        """Move the average to `scale` times the model plus noise, and wait until that counts."""
        change = scale * self.model - self.mass / self.weight
        for device in self.swarm.list_running():
            update = change + 0.2 * scale * self.rng.normal(size=SHAPE)
            self.swarm.submit_update(device.name, {"w": update})
            self.mass = self.mass + update
        wait_for_convergence(self.swarm)
        self.swarm.run_rounds(3)

    def measure_error(self):
        estimates = [device.get_estimate().tensors["w"] for device in self.swarm.list_running()]
        return max(np.linalg.norm(each * self.weight - self.mass) for each in estimates) / np.linalg.norm(self.mass)

    def assert_disks_are_exact(self):
        mass, _ = compute_holdings([device.state.replica for device in self.swarm.devices.values()])
        np.testing.assert_allclose(mass, self.mass.ravel(), atol=1e-10)


@pytest.fixture(autouse=True)
def round_in_small_swarms(monkeypatch):
    monkeypatch.setattr("pushsum.accounts.block_rounding.MIN_JOIN_COUNT", 1)
    # Authors round as finely as in a large swarm, so that even a small share leaves something to round.
    monkeypatch.setattr("pushsum.accounts.grid._MIN_AUTHOR_COUNT", 5000)


def test_each_block_returns_the_last_remainder_even_after_a_power_loss():
    run = Run()
    for _ in range(4):
        run.update_all()
        assert run.shares == [0.75]
        assert TOLERANCE < run.measure_error() < 2 * TOLERANCE
        run.assert_disks_are_exact()
        restart_peer(run.swarm, run.owner)
        run.swarm.run_rounds(8)
        run.assert_disks_are_exact()


@pytest.mark.parametrize("is_permanent", [False, True])
def test_an_owner_returns_its_remainder_before_it_stops(is_permanent):
    run = Run()
    run.update_all()
    complete_handover(run.swarm, run.owner, is_permanent=is_permanent)
    wait_for_convergence(run.swarm)
    assert run.shares == []
    assert run.measure_error() < TOLERANCE


def test_an_owner_returns_its_remainder_when_the_tensor_shrinks():
    run = Run()
    run.update_all()
    add_peer(run.swarm, "heavy", 0.0, weight=1000.0)
    run.weight += 1000
    wait_for_convergence(run.swarm)
    assert run.measure_error() < 2 * TOLERANCE


def test_a_block_that_shrinks_the_tensor_is_rounded_for_the_new_size():
    run = Run()
    run.update_all()
    run.update_all(scale=1e-3)
    assert run.measure_error() < 2 * TOLERANCE


@pytest.mark.parametrize("has_generation", [False, True])
def test_a_swarm_that_trains_has_no_remainder(has_generation):
    run = Run()
    if has_generation:
        run.swarm.publish_generation("p0")
        wait_for_convergence(run.swarm)
    run.update_all()
    assert run.shares
    run.swarm.submit_update("p1", {"w": -0.99 * run.model}, as_step=True)
    wait_until(run.swarm, lambda: not run.shares)


def test_the_remainder_of_a_killed_owner_counts_once_before_and_after_its_return():
    run = Run()
    run.update_all()
    (device := run.swarm.devices[run.owner]).stop(is_power_lost=True)
    run.update_all()
    run.update_all()
    assert run.shares == [0.75]
    assert run.measure_error() < 2 * TOLERANCE
    run.assert_disks_are_exact()
    device.start()
    run.update_all()
    run.update_all()
    assert run.shares == [0.75]
    run.assert_disks_are_exact()


def test_remainders_that_lose_both_disks_stay_within_the_budget():
    run = Run(12)
    for lost_count in range(4):
        run.update_all()
        assert len(run.shares) == lost_count + 1
        assert sum(run.shares) <= 1
        assert run.measure_error() < 2 * TOLERANCE
        keepers = run.list_keepers()
        assert len(keepers) == 2
        for name in keepers:
            run.swarm.destroy_disk(name)


@pytest.mark.parametrize("then", ["nothing", "keeper_restarts", "keeper_leaves"])
def test_a_tensor_that_shrinks_after_its_owner_is_destroyed_stays_within_the_tolerance(then):
    run = Run()
    run.update_all()
    (keeper,) = set(run.list_keepers()) - {run.owner}
    run.swarm.destroy_disk(run.owner)
    if then == "keeper_restarts":
        restart_peer(run.swarm, keeper)
    run.swarm.run_rounds(10)
    if then == "keeper_leaves":
        complete_handover(run.swarm, keeper, is_permanent=True)
    for device in (devices := run.swarm.list_running()):
        run.swarm.submit_update(device.name, {"w": (update := -0.9 * run.mass / len(devices))})
    run.mass = run.mass + len(devices) * update
    run.swarm.run_rounds(20)
    assert run.measure_error() < 1e-3
    assert run.shares in ([], [0.75])


def test_the_copy_arrives_before_any_peer_has_the_block():
    run = Run()
    devices, owner = run.swarm.list_running(), run.owner
    for device in devices:
        run.swarm.submit_update(device.name, {"w": run.rng.normal(size=SHAPE)})
    others = [each.state.replica for each in devices if each.name != owner]
    while not any(each.accounts[0].remainders for each in others):
        run.swarm.run_rounds(0.001)
    assert any(each.logs[0].block_remainders for each in others)


@expect_failure("W270: a remainder that has lost both of its disks does not shrink with its tensor")
def test_a_tensor_that_shrinks_after_both_disks_are_destroyed_stays_within_the_tolerance():
    run = Run()
    run.update_all()
    for name in run.list_keepers():
        run.swarm.destroy_disk(name)
    run.swarm.submit_update(run.swarm.list_running()[0].name, {"w": -0.9 * run.mass})
    run.mass = 0.1 * run.mass
    run.swarm.run_rounds(30)
    assert run.measure_error() < 1e-3


def test_a_leaver_passes_on_the_last_copy_of_a_remainder():
    run = Run()
    run.update_all()
    owner = run.owner
    (keeper,) = set(run.list_keepers()) - {owner}
    complete_handover(run.swarm, keeper, is_permanent=True)
    assert len(set(run.list_keepers()) - {owner}) == 1


def test_an_audit_reports_excess_weight_after_rounded_blocks():
    run = Run()
    for _ in range(2):
        run.update_all()
    report = build_join_report(run.swarm.devices[run.owner].state)
    assert compute_audit([report]).is_balanced
    audit = compute_audit([replace(report, stripe_weights=(report.stripe_weights[0] + report.joined_weight,))])
    assert (audit.is_balanced, audit.joined_weight, len(audit.mismatches)) == (False, 5, 1)
