"""What must hold for a whole swarm once its faults have ended: settlement, convergence and a correct audit."""

import itertools

import numpy as np

from pushsum.protocol.audit import build_ledger_report, compute_audit, format_peer_id
from pushsum.protocol.state import PeerState
from pushsum.simulation.checker import MASS_TOLERANCE, Amount, History, require
from pushsum.simulation.swarm import Swarm

TARGET_ERROR = 1e-3
_UNITS_PER_WEIGHT = 2**64


def check_healed_swarm(swarm: Swarm) -> None:
    """Raise PromiseViolationError unless the swarm has reached its final state."""
    _check_convergence(swarm)
    _check_forks(swarm)
    _check_settlement(swarm)
    _check_audit(swarm)


def _get_live_histories(swarm: Swarm) -> list[History]:
    return [device.history for device in swarm.devices.values()]


def _sum_amounts(swarm: Swarm, amounts: list[Amount]) -> Amount:
    return sum(amounts, Amount(0, np.zeros(swarm.schema.size)))


def _check_convergence(swarm: Swarm) -> None:
    total = _sum_amounts(swarm, [history.current.held for history in _get_live_histories(swarm)])
    if total.weight <= 0:
        # All the weight was on lost disks, so there is no target.
        return
    weight = total.weight / _UNITS_PER_WEIGHT
    target = total.mass / weight
    tolerance = TARGET_ERROR * np.linalg.norm(target) + MASS_TOLERANCE * swarm.checker.magnitude / weight
    for device in swarm.devices.values():
        name, node = device.history.name, device.node
        require(node is not None and node.core.phase == "active", "progress", f"{name} is not active")
        if node is not None:
            estimate = swarm.schema.flatten(node.core.get_estimate(node.now).tensors)
            distance = np.linalg.norm(estimate - target)
            require(bool(distance <= tolerance), "convergence", f"{name} is {distance / tolerance:.3g} tolerances off")


def _check_forks(swarm: Swarm) -> None:
    """Of two copies of a disk one must roll back, if the other spent mass and a surviving peer received it."""
    live = _get_live_histories(swarm)
    for copy, original in itertools.product(live, swarm.checker.histories):
        if copy.member is not original.member or copy.current.rollbacks != original.current.rollbacks:
            continue
        spent_ids = original.current.committed_ids - copy.current.committed_ids
        for witness in live:
            require(
                witness.member is copy.member or not spent_ids & witness.current.credited_ids,
                "old disk",
                f"{copy.name} has not rolled back, although {witness.name} received mass from {original.name}",
            )


def _check_settlement(swarm: Swarm) -> None:
    """Every committed share must be credited, unless the disk of one end was lost or copied."""
    intact = _get_live_histories(swarm) + [d.history for d in swarm.departed_devices if d.state and d.state.has_left]
    intact = [history for history in intact if history.member.started_copy_count == 0]
    for sender, receiver in itertools.permutations(intact, 2):
        share_ids = (sender.current.committed_ids & receiver.current.staged_ids) - receiver.current.credited_ids
        require(not share_ids, "settlement", f"{sorted(share_ids)} from {sender.name} never reached {receiver.name}")
    for history in intact:
        for share_id in history.current.committed_ids:
            is_staged = any(share_id in other.current.staged_ids for other in swarm.checker.histories)
            require(is_staged, "saved", f"{share_id}, committed by {history.name}, is on no receiver's disk")


def _check_audit(swarm: Swarm) -> None:
    states: list[PeerState] = [device.state for device in swarm.devices.values() if device.state]
    reports = [build_ledger_report(state) for state in states]
    if len({report.peer_id for report in reports}) < len(reports):
        # Clones that have not spent anything yet are rightly reported as a mismatch.
        return
    audit = compute_audit(reports)
    require(audit.is_balanced, "audit", str(audit))
    held_weight = sum(history.current.held.weight for history in _get_live_histories(swarm))
    if any(history.member.started_copy_count for history in swarm.checker.histories):
        is_correct = audit.in_flight_weight != 0 or audit.live_weight == held_weight / _UNITS_PER_WEIGHT
        require(is_correct, "audit", f"the disks hold {held_weight / _UNITS_PER_WEIGHT}: {audit}")
        return
    histories = swarm.checker.histories
    credited_ids = {share_id for history in histories for share_id in history.current.credited_ids}
    open_ids = {share_id for history in histories for share_id in history.current.committed_ids} - credited_ids
    lost_weight = sum(swarm.checker.shares[share_id].weight for share_id in open_ids)
    recorded_ids = {peer_id for report in reports for peer_id in report.joins}
    for device in swarm.departed_devices:
        lost_weight += device.history.current.held.weight
        is_recorded = (
            device.state and device.state.ledger.chain and format_peer_id(device.state.ledger.peer_id) in recorded_ids
        )
        if device.history.current.has_joined and not is_recorded:
            # Every copy of this join was destroyed, so the audit counts it neither as joined nor as departed.
            lost_weight -= device.history.member.units
    require(
        (audit.live_weight, audit.departed_weight)
        == (held_weight / _UNITS_PER_WEIGHT, lost_weight / _UNITS_PER_WEIGHT),
        "audit",
        f"the disks hold {held_weight / _UNITS_PER_WEIGHT} and {lost_weight / _UNITS_PER_WEIGHT} was lost: {audit}",
    )
