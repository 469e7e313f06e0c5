"""Requires a `suspend` or `leave` during faults to finish whenever its peer has a healthy group."""

from collections.abc import Callable
from dataclasses import astuple

from pushsum.node.handover import Throttle
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.network import format_address
from pushsum.testing.simulator.swarm import Swarm
from pushsum.testing.simulator.swarm_checks import MAX_HANDOVER_ROUNDS, compute_handover_rounds

_POLL_ROUNDS = 0.1


class HandoverMonitor:
    """Runs one handover of `device`, which fails once its group has been healthy for `compute_handover_rounds`.

    A group is healthy while a staying public peer is reachable and no fault starts or ends. Peers that remain stopped,
    paused or cut off must not delay the handover. `get_fault_time()` is when a connection was last broken.
    """

    def __init__(self, swarm: Swarm, device: Device, get_fault_time: Callable[[], float]) -> None:
        self._swarm, self._device, self._node, self._get_fault_time = swarm, device, device.node, get_fault_time
        self._healthy_since, self._conditions = swarm.scheduler.now, self._list_conditions()

    def start_handover(self, *, is_permanent: bool) -> None:
        """Its timeout is `MAX_HANDOVER_ROUNDS`, and is extended to the deadline while a receiver is reachable."""
        timeout_s = MAX_HANDOVER_ROUNDS * self._swarm.period_s
        if self._device.hand_over(timeout_s, is_permanent=is_permanent, should_extend=self._should_extend):
            self._check_progress()

    def _should_extend(self) -> bool:
        # With slow peers, the deadline would outlast that of convergence.
        is_fast = all(each.config.slowdown == 1 for each in self._swarm.devices.values())
        return is_fast and self._has_receiver() and not self._is_overdue(2 * _POLL_ROUNDS)

    def _check_progress(self) -> None:
        swarm, node = self._swarm, self._node
        if node is None or not node.is_running or not self._device.is_handing_over:
            return
        if (conditions := self._list_conditions()) != self._conditions or not self._has_receiver():
            self._healthy_since, self._conditions = swarm.scheduler.now, conditions
        if self._is_overdue():
            details = f"{self._device.name} is {node.core.phase} after {compute_handover_rounds(swarm):g} rounds"
            blocker = node.core.describe_handover_blocker()
            swarm.oracle.report_violation(PromiseViolationError("handover during faults", f"{details}: {blocker}"))
        else:
            swarm.scheduler.call_later(_POLL_ROUNDS * swarm.period_s, self._check_progress)

    def _is_overdue(self, margin_rounds: float = 0.0) -> bool:
        healthy_rounds = (self._swarm.scheduler.now - self._healthy_since) / self._swarm.period_s
        return healthy_rounds > compute_handover_rounds(self._swarm) + margin_rounds

    def _list_conditions(self) -> list[object]:
        """Return values that change whenever a fault starts or ends."""
        devices = self._swarm.devices.values()
        states = [(each.node, each.is_handing_over, self._is_healthy(each)) for each in devices]
        return [self._get_fault_time(), *states]

    def _has_receiver(self) -> bool:
        """Return whether the peer and a staying public peer, connected to it or among its seeds, are healthy."""
        own, faults = self._device, self._swarm.network.faults
        # A copy of a disk may have a debt that no reachable weight can pay.
        if not self._is_healthy(own) or (faults and any(astuple(faults)[1:])) or own.history.client.started_copy_count:
            return False
        connected_hosts = {each.remote_host for each in own.node.sockets.values()} if own.node else set()
        return any(
            each.config.host in connected_hosts or format_address(each.name) in own.config.seeds
            for each in self._swarm.devices.values()
            if each.config.is_public and self._is_healthy(each) and not each.is_handing_over
        )

    def _is_healthy(self, device: Device) -> bool:
        node, version, ends = device.node, device.history.current, (self._device.config.host, device.config.host)
        return (
            node is not None
            and not node.is_paused
            and node.throttle is Throttle.NONE
            and version.has_joined
            and version.held.generation_number == len(self._swarm.oracle.generations)
            and not (self._swarm.network.is_blocked(*ends) or self._swarm.network.is_blocked(*reversed(ends)))
        )
