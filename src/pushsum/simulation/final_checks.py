"""What must hold for a whole swarm once its faults have ended: settlement, convergence and a correct audit."""

import itertools

import numpy as np

from pushsum.ledger.audit import LedgerReport, build_ledger_report, compute_audit
from pushsum.ledger.shares import ShareId
from pushsum.simulation.checker import MASS_TOLERANCE, Amount, History, require
from pushsum.simulation.swarm import Swarm

TARGET_ERROR = 1e-3
_UNITS_PER_WEIGHT = 2**64


def check_healed_swarm(swarm: Swarm, due_share_ids: set[ShareId]) -> None:
    """Raise PromiseViolationError unless the swarm has reached its final state and `due_share_ids` have settled."""
    _check_settlement(swarm, due_share_ids)
    _check_forks(swarm)
    _check_convergence(swarm)
    audit = compute_audit(_build_reports(swarm))
    require(audit.is_balanced, "audit", f"{audit.mismatches} in {audit}")


def check_departed_weight(swarm: Swarm) -> None:
    """Unless a disk was copied, the audit must at any instant report exactly what is held and what was lost."""
    checker, live = swarm.checker, _get_live_histories(swarm)
    if any(history.member.started_copy_count for history in checker.histories):
        return
    credited_ids = {share_id for history in checker.histories for share_id in history.current.credited_ids}
    open_ids = checker.get_committed_ids() - credited_ids
    in_flight_ids = {share_id for history in live for share_id in history.current.committed_ids & open_ids}
    in_flight_ids &= {share_id for history in live for share_id in history.current.staged_ids}
    live_weight = sum(history.current.held.weight for history in live)
    live_weight += sum(checker.shares[share_id].weight for share_id in in_flight_ids)
    lost_weight = sum(checker.shares[share_id].weight for share_id in open_ids - in_flight_ids)
    reports = _build_reports(swarm)
    recorded_ids = {peer_id for report in reports for peer_id in report.joins}
    for device in swarm.departed_devices:
        version, state = device.history.current, device.state
        lost_weight += version.held.weight
        is_recorded = state is not None and build_ledger_report(state).peer_id in recorded_ids
        if version.has_joined and not is_recorded:
            # Every copy of this join was destroyed, so the audit counts it neither as joined nor as departed.
            lost_weight -= device.history.member.units
    audit, expected = compute_audit(reports), (live_weight / _UNITS_PER_WEIGHT, lost_weight / _UNITS_PER_WEIGHT)
    is_correct = audit.is_balanced and (audit.live_weight, audit.departed_weight) == expected
    require(is_correct, "audit", f"expected live and departed weights of {expected}, got {audit}")


def _build_reports(swarm: Swarm) -> list[LedgerReport]:
    return [build_ledger_report(device.state) for device in swarm.devices.values() if device.state]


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
            served = node.core.get_estimate(node.now)
            # A lone peer cannot tell a partition from being the last, so it must not magnify its pending mass.
            if len(swarm.devices) == 1 and not served.is_current and node.core.state.holding.pending is not None:
                return
            estimate = swarm.schema.flatten(served.tensors)
            distance = np.linalg.norm(estimate - target)
            details = f"{name} is off by {distance:.3g}, with a tolerance of {tolerance:.3g}"
            require(bool(distance <= tolerance), "convergence", details)


def _check_forks(swarm: Swarm) -> None:
    """Of two copies of a disk one must roll back, if the other spent mass and a surviving peer received it."""
    live = _get_live_histories(swarm)
    peer_ids = [history.current.peer_id for history in live]
    require(len(set(peer_ids)) == len(live), "old disk", f"live disks share one of the peer ids {peer_ids}")
    for copy, original in itertools.product(live, swarm.checker.histories):
        if copy.current.peer_id != original.current.peer_id:
            continue
        spent_ids = original.current.committed_ids - copy.current.committed_ids
        if original not in live and not _is_provably_older(copy, original, spent_ids):
            continue
        for witness in live:
            require(
                witness is copy or not spent_ids & witness.current.credited_ids,
                "old disk",
                f"{copy.name} has not rolled back, although {witness.name} received mass from {original.name}",
            )


def _is_provably_older(copy: History, original: History, spent_ids: frozenset[ShareId]) -> bool:
    """Return whether `copy` must lose the fork. If the loser is a disk that is gone, its debt is gone with it."""
    if any(start.incarnation == incarnation for start in copy.current.starts for incarnation, _ in spent_ids):
        return True
    for own, other in zip(copy.current.starts, original.current.starts, strict=False):
        if own.incarnation != other.incarnation:
            # A copy is ahead of its source if it has unsynced records that the source then lost with the power.
            return own.change_count <= other.change_count and own.wall_time > other.wall_time
    return False


def _check_settlement(swarm: Swarm, due_share_ids: set[ShareId]) -> None:
    """Every committed share must be credited, unless the disk of one end was lost or copied."""
    intact = _get_live_histories(swarm) + [d.history for d in swarm.departed_devices if d.state and d.state.has_left]
    intact = [history for history in intact if history.member.started_copy_count == 0]
    for sender, receiver in itertools.permutations(intact, 2):
        share_ids = due_share_ids & sender.current.committed_ids & receiver.current.staged_ids
        share_ids -= receiver.current.credited_ids
        require(not share_ids, "settlement", f"{sorted(share_ids)} from {sender.name} never reached {receiver.name}")
    staged_ids = {share_id for history in swarm.checker.histories for share_id in history.current.staged_ids}
    require(due_share_ids <= staged_ids, "saved", f"committed shares {due_share_ids - staged_ids} are on no disk")
