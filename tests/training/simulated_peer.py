"""The real trainer on a simulated device. Its sleeps and long polls advance the simulator's clock."""

import threading
from concurrent.futures import Future

import numpy as np

from pushsum import PeerTimeoutError, PeerUnavailableError, PushsumError, Trainer, TrainerSettings
from pushsum.testing.simulator.swarm_checks import MAX_CONVERGENCE_ROUNDS
from pushsum.training.interruption import Waiter
from tests.protocol import support

POLL_INTERVAL_ROUNDS = 0.025


def create_swarm(names, **settings):
    """Return a converged swarm whose peers joined with w = 1 and a weight of 1. A trainer's steps have no markers."""
    return support.create_swarm(names, workload=support.FixedWorkload({"w": np.ones(8)}), **settings)


def assert_converges_to(swarm, expected_value):
    """Assert that all running peers reach `expected_value` by the promised deadline, and stay there."""

    def has_converged():
        estimates = [device.get_estimate() for device in swarm.list_running()]
        return all(each.is_current and np.allclose(each.tensors["w"], expected_value, rtol=1e-3) for each in estimates)

    for _ in range(MAX_CONVERGENCE_ROUNDS):
        if has_converged():
            break
        swarm.run_rounds(1)
    for _ in range(5):
        assert has_converged(), [device.get_estimate() for device in swarm.list_running()]
        swarm.run_rounds(1)


class SimulatedThread(threading.Thread):
    """Runs `function` in simulated time. Only the simulator or one such thread runs at once, so a run is repeatable."""

    def __init__(self, scheduler, function):
        super().__init__(daemon=True)
        self.future = Future()
        self._scheduler, self._function = scheduler, function
        self._resumed, self._paused = threading.Semaphore(0), threading.Semaphore(0)
        self.start()
        scheduler.call_later(0, self._resume)

    def run(self):
        self._resumed.acquire()
        try:
            self.future.set_result(self._function())
        except BaseException as error:
            self.future.set_exception(error)
        self._paused.release()

    def sleep(self, duration_s):
        self._scheduler.call_later(duration_s, self._resume)
        self._paused.release()
        self._resumed.acquire()

    def _resume(self):
        self._resumed.release()
        self._paused.acquire()
        if self.future.done():
            self.future.result()


def sleep_rounds(swarm, round_count):
    if isinstance(thread := threading.current_thread(), SimulatedThread):
        thread.sleep(round_count * swarm.period_s)
    else:
        swarm.run_rounds(round_count)


def join_threads(swarm, threads, max_round_count=100):
    for _ in range(max_round_count):
        if all(thread.future.done() for thread in threads):
            return
        swarm.run_rounds(1)
    raise AssertionError(f"a trainer is still running after {max_round_count} rounds")


class SimulatedPeer:
    """The peer of the device `name`. `on_step(device)` is called for each step that it has acknowledged."""

    def __init__(self, swarm, name, on_step=lambda device: None):
        self.swarm, self.device, self._on_step = swarm, swarm.devices[name], on_step

    def get_status(self):
        return self._read_core(lambda core, now: core.get_status(now))

    def get_estimate(self):
        return self._read_core(lambda core, now: core.get_estimate(now))

    def get_receipt(self, update_id):
        return self._read_core(lambda core, now: core.get_receipt(update_id))

    def get_checkpoint(self):
        return self._call_core(lambda core, now: core.get_checkpoint())

    def save_checkpoint(self, data, *, session_number):
        return self._call_core(lambda core, now: core.save_checkpoint(data, session_number))

    def start_session(self):
        return self._call_core(lambda core, now: core.start_session())

    def announce_step_weight(self, step_weight):
        return self._call_core(lambda core, now: core.announce_step_weight(step_weight, now))

    def submit_update(self, delta, *, update_id, base, **options):
        values, is_retry = self.swarm.schema.flatten(delta), self.get_receipt(update_id) is not None
        options["base_round_index"] = base and base.round_index
        receipt = self._call_core(lambda core, now: core.submit_update(values, update_id, now, **options))
        if not is_retry:
            self._on_step(self.device)
        return receipt

    def wait_for_estimate(self, *, mixed_after, timeout_s):
        swarm, update_index = self.swarm, mixed_after.update_index if mixed_after else 0
        deadline = swarm.scheduler.now + timeout_s
        while not self._read_core(lambda core, now: core.has_mixed(update_index, now)):
            if swarm.scheduler.now >= deadline:
                raise PeerTimeoutError("the update is not published")
            sleep_rounds(swarm, POLL_INTERVAL_ROUNDS)
        return self.get_estimate()

    def suspend(self, timeout_s):
        swarm, deadline = self.swarm, self.swarm.scheduler.now + timeout_s
        if not self.device.hand_over(timeout_s, is_permanent=False):
            raise PeerUnavailableError("the device is off")
        while self.device.node is not None:
            if swarm.scheduler.now >= deadline:
                raise PeerTimeoutError("the handover has not finished")
            sleep_rounds(swarm, POLL_INTERVAL_ROUNDS)

    def _read_core(self, function):
        """Poll without running a batch, which would take most of a simulation's time."""
        if (node := self.device.node) is None or node.is_paused:
            raise PeerUnavailableError("the device is off")
        return function(node.core, node.now)

    def _call_core(self, function):
        def call_function(core, now):
            try:
                return function(core, now), None
            except PushsumError as error:
                return None, error

        result, error = self.device.call(call_function) or (None, PeerUnavailableError("the device is off"))
        if error:
            raise error
        return result


class Phone:
    """An app with a trainer on the device `name`. Each step is a whole interval."""

    def __init__(self, monkeypatch, swarm, name, *, on_step=lambda device: None, **settings):
        def sleep_until(_, deadline):
            sleep_rounds(swarm, max(0, deadline - swarm.scheduler.now) / swarm.period_s)

        monkeypatch.setattr(Waiter, "read_clock", lambda _: swarm.scheduler.now)
        monkeypatch.setattr(Waiter, "sleep_until", sleep_until)
        monkeypatch.setattr(Waiter, "pause_briefly", lambda _: sleep_rounds(swarm, POLL_INTERVAL_ROUNDS))
        monkeypatch.setattr(Waiter, "run_call", lambda _, function: function())
        self.swarm, self.name = swarm, name
        # The delta and the receipt of each saved step.
        self.updates = updates = []
        self.model = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}
        settings = TrainerSettings(**{"steps_per_update": 1} | settings)
        peer = SimulatedPeer(swarm, name, on_step)
        self.trainer = Trainer(peer, self.model, settings, on_update=lambda *update: updates.append(update))

    def take_steps(self, step_count, step_size=1.0, duration_rounds=0.1):
        for _ in range(step_count):
            self.model["w"] += step_size
            sleep_rounds(self.swarm, duration_rounds)
            self.trainer.step()

    def start_training(self, optimum, round_count, *, rate=0.5, duration_rounds=0.1, delay_rounds=0):
        """Return a thread that trains for `round_count` rounds. A step covers `rate` of the distance to `optimum`."""
        scheduler = self.swarm.scheduler
        end_time = scheduler.now + round_count * self.swarm.period_s

        def train_model():
            sleep_rounds(self.swarm, delay_rounds)
            while scheduler.now < end_time and not self.trainer.is_interrupted:
                self.take_steps(1, rate * (optimum - self.model["w"]), duration_rounds)

        return SimulatedThread(scheduler, train_model)
