"""The two-pass audit of simulated peers that are read at different times while weight moves."""

import random

import pytest

from pushsum.ledger.audit import build_ledger_report, compute_audit, compute_running_audit
from pushsum.testing.simulator.faults import FaultSchedule
from pushsum.testing.simulator.swarm_checks import check_audit
from tests.protocol.support import create_swarm

SAMPLES_PER_ROUND = 100
# Mean injections per round.
FAULT_RATES = {
    "leaves": {"leave": 0.5},
    "restarts": {"suspend": 1, "crash": 1, "power_loss": 0.5, "leave_timeout": 1},
    "successors": {"leave": 0.5, "suspend": 1, "cut": 1, "partition": 0.3, "leave_timeout": 0.5},
    "churn": {"leave": 0.3, "join": 0.5, "suspend": 1, "uninstall": 0.1},
}


def record_samples(fault_rates, seed):
    """Return, for each change of any ledger, every disk's report and the exact audit of that instant."""
    swarm = create_swarm("abcdefg", seed=seed)
    schedule, devices, samples = FaultSchedule(swarm), {}, []
    for _ in range(16 * SAMPLES_PER_ROUND):
        schedule.run_faults(fault_rates, 1 / SAMPLES_PER_ROUND)
        devices |= {device.history.name: device for device in swarm.devices.values()}
        reports = {
            name: build_ledger_report(device.state)
            for name, device in devices.items()
            if device.state and (device.history.is_live or device.state.has_left)
        }
        if not samples or reports != samples[-1][0]:
            # The oracle's audit omits leavers, whose disks can hold the last record of a join.
            samples.append((reports, audit := compute_audit(list(reports.values()))))
            assert audit.is_balanced and audit.live_weight == check_audit(swarm).live_weight
    return samples


def audit_at_random_times(samples, rng, *, reads_leavers):
    """Return the audit, and the exact audits of its duration, or none if a disk could not be read twice."""
    start = rng.randrange(len(samples))
    middle = min(start + rng.choice((1, 3, 10, 50)), len(samples) - 1)
    end = min(middle + rng.choice((0, 3, 10, 50)), len(samples) - 1)
    passes = []
    names = sorted({name for reports, _ in samples[start : end + 1] for name in reports})
    for low, high in ((start, middle), (middle, end)):
        reports = {name: samples[rng.choice((low, high, rng.randint(low, high)))][0].get(name) for name in names}
        passes.append({name: each for name, each in reports.items() if each and (reads_leavers or not each.has_left)})
    is_complete = len(passes[0]) == len(passes[1]) == len(names)
    return compute_running_audit(*passes), [audit for _, audit in samples[start : end + 1] if is_complete]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault_name", FAULT_RATES)
def test_running_audit_balances_and_is_exact_unless_provisional(fault_name, seed):
    samples, rng = record_samples(FAULT_RATES[fault_name], seed), random.Random(seed)
    exact_count = 0
    for index in range(1000):
        # A cluster reads a leaver's disk. An auditor on the network gets no answer.
        audit, exact_audits = audit_at_random_times(samples, rng, reads_leavers=index % 2)
        assert audit.is_balanced and audit.departed_weight >= 0, audit
        if exact_audits and not audit.is_provisional:
            exact_count += 1
            assert audit.departed_weight in {each.departed_weight for each in exact_audits}, audit
    assert exact_count > 0
