"""The oracle's checks of a whole swarm: the audit, forks, settlement, convergence and handovers."""

import contextlib
import itertools
from collections.abc import Callable, Sequence

import numpy as np

from pushsum.base.arrays import Array
from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.ledger.shares import Outbox
from pushsum.mixing.mixer import GroupMixer
from pushsum.results import AuditReport
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.history import (
    MASS_TOLERANCE,
    UNITS_PER_WEIGHT,
    Amount,
    PromiseViolationError,
    ShareId,
    Version,
    require,
)
from pushsum.testing.simulator.stability import TARGET_ERROR, StabilityBound
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.withheld_mass import (
    add_provisional_weight,
    list_heavy_devices,
    list_withheld_shares,
    subtract_withheld_mass,
)

MAX_CONVERGENCE_ROUNDS = 60
MAX_HANDOVER_ROUNDS = 6
# Two of the shortest timeouts, which matter only if rounds are shorter still.
_FAILOVER_S = 4.0
# The checks must pass at the end of this many consecutive rounds.
_STABLE_ROUND_COUNT = 3


def wait_for_convergence(
    swarm: Swarm, names: Sequence[str] | None = None, before_round: Callable[[], None] = lambda: None
) -> int:
    """Return the rounds until the connected peers `names` converge for good, or by default the whole healed swarm.

    The deadline is `MAX_CONVERGENCE_ROUNDS`. If a peer joined with more weight than all of them hold, they must have
    converged without its pending mass by then, and get `departure_timeout_s` more to converge with it. Until that
    timeout its weight may return, so Same model forbids publishing that mass.
    """
    oracle, round_count, passed_count = swarm.oracle, 0, 0
    due_ids = set(oracle.list_in_flight(oracle.list_live()))
    max_rounds = float(MAX_CONVERGENCE_ROUNDS)

    def check_round(devices: list[Device], *, may_wait: bool) -> None:
        if names is None:
            _check_settlement(swarm, due_ids.difference(list_withheld_shares(swarm, devices, may_wait=may_wait)))
            _check_forks(swarm)
            check_audit(swarm)
        _check_convergence(swarm, devices, may_wait=may_wait)

    while passed_count < _STABLE_ROUND_COUNT:
        before_round()
        if names is not None and (round_count + 1) * swarm.period_s >= swarm.config.settings.departure_timeout_s:
            accept_own_average(swarm, names)
        swarm.run_rounds(1)
        round_count += 1
        devices = [swarm.devices[name] for name in names or swarm.devices]
        try:
            check_round(devices, may_wait=False)
            passed_count += 1
        except PromiseViolationError:
            passed_count = 0
            if not list_heavy_devices(swarm, devices):
                max_rounds = MAX_CONVERGENCE_ROUNDS
            else:
                with contextlib.suppress(PromiseViolationError):
                    check_round(devices, may_wait=True)
                    max_rounds = MAX_CONVERGENCE_ROUNDS + swarm.config.settings.departure_timeout_s / swarm.period_s
            if round_count >= max_rounds:
                for device in devices:
                    swarm.scheduler.log_event(device.history.name, "final state", device.get_status(), device.state)
                raise
    return round_count - _STABLE_ROUND_COUNT + 1


def wait_for_publication(swarm: Swarm) -> None:
    """Run the healed `swarm` until all updates of its current peers are published, for `MAX_CONVERGENCE_ROUNDS`.

    An update may stay unpublished if it is written off or waits for a lost disk, or while a share is withheld.
    """
    devices = list(swarm.devices.values())

    def list_unpublished() -> list[str]:
        return [device.history.name for device in devices if _has_overdue_update(swarm, device)]

    for _ in range(MAX_CONVERGENCE_ROUNDS):
        if not list_unpublished():
            return
        swarm.run_rounds(1)
    if not list_withheld_shares(swarm, devices, may_wait=False):
        require(not (names := list_unpublished()), "publication progress", f"{names} have unpublished updates")


def _has_overdue_update(swarm: Swarm, device: Device) -> bool:
    """Return whether `device` is current, and has an unpublished update that no lost or copied disk explains."""
    oracle, status, state = swarm.oracle, device.get_status(), device.state
    if status is None or state is None or not status.is_current:
        return False
    holder_ids = {doubt.holder_id for saved in state.publications.values() for doubt in saved.doubts}
    if not holder_ids and all(end < status.update_count for _, end in state.written_off_updates):
        return status.mixed_update_index < status.update_count
    has_lost_disk = any(not each.is_live and each.current.peer_id not in oracle.left_ids for each in oracle.histories)
    if has_lost_disk or oracle.copy_count:
        # A live holder must answer, unless it has passed the sum on in a share that was never acknowledged.
        states = filter(None, (each.state for each in swarm.devices.values()))
        holder_ids &= {
            each.ledger.peer_id for each in states if not any(map(Outbox.count_open_shares, each.outboxes.values()))
        }
    return bool(holder_ids) or status.settled_update_index < status.update_count


def start_stability_check(swarm: Swarm) -> bool:
    """Run until the swarm is settled, and check every later current estimate against its average.

    It must stay settled for one round of its slowest peer: after a tensor has shrunk, a peer needs its next upload to
    round its remainder for the new magnitude.

    Return False, and check nothing, if it has no weight or does not settle within `MAX_CONVERGENCE_ROUNDS`.
    """
    oracle, settled_count = swarm.oracle, 0
    for _ in range(MAX_CONVERGENCE_ROUNDS):
        if (total := oracle.compute_total(oracle.list_live())).weight <= 0:
            break
        weight = total.weight / UNITS_PER_WEIGHT
        bound = StabilityBound(swarm.schema, total.mass / weight, MASS_TOLERANCE * oracle.magnitude / weight)
        settled_count = settled_count + 1 if _is_settled(swarm, bound, total) else 0
        if settled_count > max(each.config.slowdown for each in swarm.devices.values()) + 1:
            swarm.scheduler.log_event("swarm", "settled")
            oracle.stability_bound = bound
            return True
        swarm.run_rounds(1)
    return False


def compute_broadcast_rounds(swarm: Swarm) -> float:
    """Return the rounds that the fastest public peer needs to send the model, as float64, to each other peer."""
    configs, links = [each.config for each in swarm.devices.values()], swarm.network.links
    slowdown = min((each.slowdown for each in configs if each.is_public), default=1)
    byte_count = 8 * swarm.schema.size * links.model_scale * max(1, len(configs) - 1)
    return byte_count * slowdown / links.bytes_per_s / swarm.period_s


def accept_own_average(swarm: Swarm, names: Sequence[str]) -> None:
    """After the departure timeout, all other weight counts as departed, so the average of `names` is their target."""
    side = swarm.oracle.compute_total([swarm.devices[name].history for name in names])
    swarm.oracle.raise_marker_limits(side.mass * (UNITS_PER_WEIGHT / side.weight if side.weight > 0 else 0))


def compute_handover_rounds(swarm: Swarm) -> float:
    """Return the deadline of a `suspend` or `leave`: a few of the slowest peer's rounds."""
    slowdown = max(each.config.slowdown for each in swarm.devices.values())
    return MAX_HANDOVER_ROUNDS * slowdown + _FAILOVER_S // swarm.period_s


def complete_handover(swarm: Swarm, name: str, *, is_permanent: bool) -> None:
    """Suspend or leave, which must finish within `compute_handover_rounds`. A staying peer must be reachable."""
    device, round_count = swarm.devices[name], compute_handover_rounds(swarm)
    node = device.node
    device.hand_over((round_count + 1) * swarm.period_s, is_permanent=is_permanent)
    if node is not None and not swarm.run_rounds(round_count, lambda: not node.is_running):
        details = f"{name} is {node.core.phase} after {round_count:g} rounds: {node.core.describe_handover_blocker()}"
        raise PromiseViolationError("handover progress", details)


def check_audit(swarm: Swarm) -> AuditReport:
    """Return the audit of all live disks, which must report exactly the weight that is live and that was lost."""
    oracle, versions = swarm.oracle, [history.current for history in swarm.oracle.list_live()]
    reports = [build_ledger_report(device.state) for device in swarm.devices.values() if device.state]
    # A join whose every record was destroyed counts neither as joined nor as departed.
    join_ids = {int(peer_id, 16) for report in reports for peer_id in report.joins}
    join_ids.update(*(version.obligations.join_ids for version in versions))
    joined = sum(oracle.joined_weights.get(peer_id, 0) for peer_id in join_ids)
    joined += sum(version.held.weight for version in versions if not version.chain)
    live, audit = oracle.compute_total(oracle.list_live()).weight, compute_audit(reports)
    expected = (live / UNITS_PER_WEIGHT, (joined - live) / UNITS_PER_WEIGHT, live <= joined)
    is_correct = (audit.live_weight, audit.departed_weight, audit.is_balanced) == expected
    require(is_correct, "audit", f"expected (live_weight, departed_weight, is_balanced) of {expected}, got {audit}")
    return audit


def measure_errors(swarm: Swarm, estimate: Array, total: Amount) -> tuple[float, float]:
    """Return the relative distance of `estimate` from the average of `total`: for the model, and its worst tensor."""
    weight, starts = total.weight / UNITS_PER_WEIGHT, swarm.schema.bounds[:-1]
    target = total.mass / weight
    # The target of a tensor that is zero is known only to the precision to which mass is conserved.
    floor = MASS_TOLERANCE * swarm.oracle.magnitude / weight / TARGET_ERROR + 1e-100
    distances, norms = np.add.reduceat((estimate - target) ** 2, starts), np.add.reduceat(target**2 + floor**2, starts)
    return float(np.sqrt(distances.sum() / norms.sum())), float(np.sqrt((distances / norms).max()))


def _is_settled(swarm: Swarm, bound: StabilityBound, total: Amount) -> bool:
    """Return whether every estimate is within `bound`, no share is in flight, and only remainders are unpublished.

    A remainder is mass that would move the average of `total` by less than `bound`. A delayed recovery of a lost
    owner's sums is unpublished mass too, although the accounts place it on the lost disk until then.
    """
    for device in swarm.devices.values():
        held = device.history.current.held
        if device.state is None or held.weight < 0 or _has_delayed_recovery(device):
            return False
        estimate = device.state.holding.estimate.astype(np.float64)
        unpublished = held.mass - held.weight / UNITS_PER_WEIGHT * estimate
        average = (total.mass - unpublished) * (UNITS_PER_WEIGHT / total.weight)
        if max(bound.measure_ratio(estimate), bound.measure_ratio(average)) > 1:
            return False
    return not swarm.oracle.list_in_flight(swarm.oracle.list_live())


def _has_delayed_recovery(device: Device) -> bool:
    mixer = device.node and device.node.core._protocol.mixer
    return isinstance(mixer, GroupMixer) and mixer.recovery.has_due_compensation


def _check_convergence(swarm: Swarm, devices: list[Device], *, may_wait: bool = False) -> None:
    total = add_provisional_weight(swarm, devices, swarm.oracle.compute_total([device.history for device in devices]))
    joined_count = sum(device.history.current.has_joined for device in devices)
    require(total.weight > 0 or joined_count < 2, "progress", "the connected peers hold no weight, and do not average")
    if devices and devices[0].state is not None:
        total = subtract_withheld_mass(swarm, devices, total, devices[0].state.holding.estimate, may_wait=may_wait)
    for device in devices if total.weight > 0 else ():
        name, served = device.history.name, device.get_estimate()
        if served is None or device.node is None or device.node.core.phase != "active":
            raise PromiseViolationError("progress", f"{name} is not active")
        require(served.generation == len(swarm.oracle.generations), "generation", f"{name} is in {served.generation}")
        # A lone peer cannot tell a partition from being the last, so it is not current and keeps its updates pending.
        if (
            len(devices) > 1
            or served.is_current
            or device.config.seeds == () == tuple(device.history.current.known_ids)
        ):
            require(served.is_current, "progress", f"{name} is not current")
            error, tensor_error = measure_errors(swarm, swarm.schema.flatten(served.tensors), total)
            details = f"{name} has an error of {error:.3g}, and of {tensor_error:.3g} in its worst tensor"
            if total.weight < (joined := sum(each.history.client.units for each in devices)):
                details += f"; the connected peers hold {total.weight / joined:.3g} of their joined weight"
            require(tensor_error <= TARGET_ERROR, "convergence", details)


def _check_settlement(swarm: Swarm, due_ids: set[ShareId]) -> None:
    open_ids = due_ids.intersection(swarm.oracle.list_in_flight(swarm.oracle.list_live()))
    require(not open_ids, "settlement", f"the shares {sorted(open_ids)[:4]} between live disks were never credited")


def _check_forks(swarm: Swarm) -> None:
    """Of two copies of a disk one must roll back, if the other committed a share that a surviving peer credited."""
    live = swarm.oracle.list_live()
    peer_ids = {history: history.current.peer_id for history in live}
    require(len(set(peer_ids.values())) == len(live), "old disk", "two live disks have the same peer id")
    # A leaver's successor rolls back in its place.
    chains = {key: chain for each in live for key, (_, chain) in each.current.obligations.liabilities.items()}
    for history in swarm.oracle.histories:
        head = history.current.chain[-1].incarnation if history.current.chain else 0
        if head in history.started_incarnations and (chain := chains.get(head)):
            peer_ids.setdefault(history, chain[0].incarnation)
    for copy, original in itertools.product(peer_ids, swarm.oracle.histories):
        if copy is original or peer_ids[copy] != peer_ids.get(original, original.current.peer_id):
            continue
        if not copy.is_live and _is_continuation(original.current, copy.current):
            continue
        counts = copy.current.committed_counts
        spent = [
            channel for channel, count in original.current.committed_counts.items() if count > counts.get(channel, 0)
        ]
        if original in peer_ids or _is_provably_older(copy.current, original.current, {each[0] for each in spent}):
            for observer, channel in itertools.product(live, spent):
                has_evidence = observer.current.obligations.cursors.get(channel, 0) > counts.get(channel, 0)
                details = f"{copy.name} has not rolled back, although {observer.name} has a share from {original.name}"
                require(observer is copy or not has_evidence, "old disk", details)


def _is_continuation(later: Version, leaver: Version) -> bool:
    """Return whether `later` resumed the very last state of `leaver`, after it had committed its records."""
    return any(
        previous.incarnation == leaver.chain[-1].incarnation and start.change_count == leaver.change_count
        for previous, start in itertools.pairwise(later.chain)
    )


def _is_provably_older(copy: Version, original: Version, spender_incarnations: set[int]) -> bool:
    """Return whether `copy` must lose the fork. If the loser is a disk that is gone, its debt is gone with it."""
    if any(start.incarnation in spender_incarnations for start in copy.chain):
        return True
    for own, other in zip(copy.chain, original.chain, strict=False):
        if own.incarnation != other.incarnation:
            # A copy is ahead of its source if it has unsynced records that the source then lost with the power.
            return own.change_count <= other.change_count and own.wall_time > other.wall_time
    return False
