"""The checks of a whole swarm: convergence, the audit and the progress of handovers."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.core.audit import compute_running_audit
from pushsum.core.share_core import ShareCore
from pushsum.results import AuditReport, Estimate
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.simulator.coefficients import Composition
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.oracle import Oracle
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.violations import PromiseViolationError, require

TARGET_ERROR = 1e-3
MAX_CONVERGENCE_ROUNDS = 60
MAX_HANDOVER_ROUNDS = 6
# Two of the shortest timeouts, which matter only if rounds are shorter still.
_FAILOVER_S = 4.0
# The checks must pass at the end of this many consecutive rounds.
_STABLE_ROUND_COUNT = 3
# A weight is saved as a whole number of units.
_WEIGHT_TOLERANCE = 1e-6
_DIVISOR_TOLERANCE = 1e-4
_ALL_CONTRIBUTIONS = -1
# An update hides others only in the tensors in which it is well above the rounding noise of the average.
_FILLER_SCALE = 100.0


class NotConvergedError(PromiseViolationError):
    """The swarm has not converged yet, which breaks a promise only at the deadline."""


def wait_for_convergence(
    swarm: Swarm,
    names: Sequence[str] | None = None,
    before_round: Callable[[], None] = lambda: None,
    due: int = _ALL_CONTRIBUTIONS,
) -> int:
    """Return the rounds until the connected peers `names`, by default all that run, converge and stay converged.

    With an oracle, they must agree on an average that has their own contributions and all final ones that they hold.
    Contributions outside the set `due` may be missing, as those that wait for a full batch are. Without an oracle,
    they must be at `swarm.target`. The deadline is `MAX_CONVERGENCE_ROUNDS`.
    """
    round_count = passed_count = 0
    while passed_count < _STABLE_ROUND_COUNT:
        before_round()
        swarm.run_rounds(1)
        round_count += 1
        devices = swarm.list_running() if names is None else [swarm.devices[name] for name in names]
        try:
            composition = check_convergence(swarm, devices, due)
            passed_count += 1
        except NotConvergedError:
            passed_count = 0
            if round_count >= MAX_CONVERGENCE_ROUNDS:
                for device in devices:
                    swarm.scheduler.log_event(device.history.name, "final status", device.get_status())
                raise
    if swarm.oracle is not None and composition is not None:
        for device in devices:
            step_ids = [each for each in device.history.receipts if each.startswith("step")]
            for receipt in filter(None, map(device.get_receipt, step_ids)):
                swarm.oracle.check_step_receipt(device.history, receipt, composition)
            if swarm.step_oracle is not None and device.node is not None and due == _ALL_CONTRIBUTIONS:
                swarm.step_oracle.check_steps_finished(device.history, device.node.core)
        swarm.oracle.record_convergence([each.history for each in devices], composition)
    return round_count - _STABLE_ROUND_COUNT + 1


def check_convergence(swarm: Swarm, devices: Sequence[Device], due: int = _ALL_CONTRIBUTIONS) -> Composition | None:
    """Raise NotConvergedError unless `devices` have converged. Return their composition, if an oracle can read it."""
    estimates = {device: _get_served_estimate(swarm, device) for device in devices}
    # A lone peer cannot tell a partition from being the last, so it is not current and keeps its updates pending.
    if len(estimates) < 2 and not any(each.is_current for each in estimates.values()):
        return None
    for device, estimate in estimates.items():
        _require_converged(estimate.is_current, "progress", f"{device.history.name} is not current")
    values = {device: swarm.schema.flatten(estimate.tensors) for device, estimate in estimates.items()}
    if swarm.oracle is None:
        composition, target = None, swarm.target.compute_average()
    else:
        composition, target = _find_agreed_target(swarm, swarm.oracle, values, due)
    for device in devices:
        error, tensor_error = measure_errors(swarm.schema, values[device], target)
        details = f"{device.history.name} has an error of {error:.3g}, and of {tensor_error:.3g} in its worst tensor"
        _require_converged(tensor_error <= TARGET_ERROR, "convergence", details)
        status = device.get_status()
        is_published = status is not None and status.mixed_update_index == status.update_count
        _require_converged(
            is_published or due != _ALL_CONTRIBUTIONS, "published", f"{device.history.name} has an unpublished update"
        )
    return composition


def wait_for_held_updates(swarm: Swarm, before_round: Callable[[], None] = lambda: None) -> int:
    """Like `wait_for_convergence`, for "hold": all peers fill the batches until the earlier updates are published."""
    assert swarm.oracle is not None, "the workload must have markers"
    oracle, reader = swarm.oracle, swarm.oracle.readers[-1]
    due = sum(each.bit for each in reader.items)

    def fill_batches() -> None:
        before_round()
        devices = swarm.list_running()
        required = due & oracle.find_required([each.history for each in devices], swarm.generation_number)
        compositions = [oracle.get_composition(each.history) for each in devices]
        if any(each is None or each.find_missing(required) for each in compositions):
            for device in devices[: swarm.markers.free_count]:
                _submit_filler(swarm, device)

    return wait_for_convergence(swarm, before_round=fill_batches, due=due)


def complete_held_handover(swarm: Swarm, name: str, *, is_permanent: bool) -> None:
    """Save an update and hand it over under "hold". In each round, each other peer without a pending one saves one."""
    node = swarm.devices[name].node

    def fill_batches() -> None:
        if node is None or not node.is_running:
            return
        for device in swarm.list_running():
            status = device.get_status()
            if device.name != name and status and status.mixed_update_index == status.update_count:
                _submit_filler(swarm, device)
        swarm.scheduler.call_later(swarm.period_s, fill_batches)

    _submit_filler(swarm, swarm.devices[name])
    fill_batches()
    complete_handover(swarm, name, is_permanent=is_permanent)


def measure_errors(schema: TensorSchema, estimate: Array, target: Float64Array) -> tuple[float, float]:
    """Return the relative L2 distance of the flat `estimate` from `target`: for the model, and its worst tensor."""
    starts = schema.bounds[:-1]
    distances, norms = np.add.reduceat((estimate - target) ** 2, starts), np.add.reduceat(target**2, starts) + 1e-100
    return float(np.sqrt(distances.sum() / norms.sum())), float(np.sqrt((distances / norms).max()))


def measure_worst_errors(swarm: Swarm) -> tuple[float, float]:
    """Return the greatest of each result of `measure_errors` over the peers that answer, against `swarm.target`."""
    schema, target = swarm.schema, swarm.target.compute_average()
    estimates = filter(None, map(Device.get_estimate, swarm.list_running()))
    errors = [measure_errors(schema, schema.flatten(each.tensors), target) for each in estimates]
    return max(each[0] for each in errors), max(each[1] for each in errors)


def compute_handover_rounds(swarm: Swarm) -> float:
    """Return the deadline of a `suspend` or `leave`: a few of the slowest peer's rounds."""
    slowdown = max(each.config.total_slowdown for each in swarm.devices.values())
    return MAX_HANDOVER_ROUNDS * slowdown + _FAILOVER_S // swarm.period_s


def complete_handover(swarm: Swarm, name: str, *, is_permanent: bool) -> None:
    """Suspend or leave, which must finish within `compute_handover_rounds`. A staying peer must be reachable."""
    device, round_count = swarm.devices[name], compute_handover_rounds(swarm)
    node = device.node
    device.hand_over(is_permanent=is_permanent)
    if node is not None and not swarm.run_rounds(round_count, lambda: not node.is_running):
        details = f"{name} is {node.core.phase} after {round_count:g} rounds: {node.core.describe_handover_blocker()}"
        raise PromiseViolationError("handover progress", details)


def check_audit(swarm: Swarm, devices: Sequence[Device] | None = None) -> AuditReport:
    """Return the audit of `devices`, by default all that answer. It must balance, with the true live weight."""
    answers = {each: each.call(ShareCore.get_ledger_report) for each in devices or swarm.list_running()}
    reports = {device: report for device, report in answers.items() if report is not None}
    audit = compute_running_audit(reports, reports)
    # A peer may finish its leave in the batch of its report.
    members = [each.history for each in reports if each.history.has_joined and not each.history.has_left]
    live_weight = math.fsum(client.weight for client in {each.client for each in members})
    joined_weight = math.fsum(client.weight for client in {each.client for each in swarm.histories})
    is_correct = (
        audit.is_balanced
        and math.isclose(audit.live_weight, live_weight, rel_tol=_WEIGHT_TOLERANCE)
        and math.isclose(audit.live_weight + audit.departed_weight, audit.joined_weight, rel_tol=1e-12)
        and audit.joined_weight <= joined_weight * (1 + _WEIGHT_TOLERANCE)
    )
    require(is_correct, "conservation", f"expected a live weight of {live_weight} in {joined_weight}, got {audit}")
    return audit


def _submit_filler(swarm: Swarm, device: Device) -> None:
    values = _FILLER_SCALE * np.random.default_rng(swarm.rng.getrandbits(32)).normal(size=swarm.schema.size)
    swarm.submit_update(device.name, swarm.schema.split(values))


def _get_served_estimate(swarm: Swarm, device: Device) -> Estimate:
    name, estimate = device.history.name, device.get_estimate()
    if estimate is None or device.node is None or device.node.core.phase != "active":
        raise NotConvergedError("progress", f"{name} is not active")
    details = f"{name} is in generation {estimate.generation}"
    _require_converged(estimate.generation == swarm.generation_number, "generation", details)
    return estimate


def _find_agreed_target(
    swarm: Swarm, oracle: Oracle, values: dict[Device, Array], due: int
) -> tuple[Composition, Float64Array]:
    """Return the composition of the first of the estimates `values`, and the average that all must be at."""
    reader = oracle.readers[-1]
    required = due & oracle.find_required([each.history for each in values], swarm.generation_number)
    compositions = {device: reader.read_estimate(each, device.history.name) for device, each in values.items()}
    for composition in compositions.values():
        required |= composition.find_certain()
    for device, composition in compositions.items():
        if missing := composition.find_missing(required):
            raise NotConvergedError("convergence", f"{device.history.name} lacks {reader.format_names(missing)}")
    composition, audit = next(iter(compositions.values())), check_audit(swarm, list(values))
    for index, readings in enumerate(composition.stripes):
        divisors = [each.divisor for each in readings]
        min_divisor, max_divisor = audit.live_weight, audit.joined_weight
        is_within = any(
            math.isinf(each) or min_divisor * (1 - _DIVISOR_TOLERANCE) <= each <= max_divisor * (1 + _DIVISOR_TOLERANCE)
            for each in divisors
        )
        _require_converged(is_within, "conservation", f"stripe {index} has a divisor in {divisors}, against {audit}")
    return composition, reader.compute_target(composition, required)


def _require_converged(condition: object, promise: str, details: str) -> None:
    if not condition:
        raise NotConvergedError(promise, details)
