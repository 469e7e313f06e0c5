"""The real trainer on a simulated device. Its sleeps and long polls advance the simulator's clock."""

import numpy as np

from pushsum import PeerTimeoutError, PeerUnavailableError, PushsumError, Trainer, TrainerSettings
from pushsum.node.core import PeerCore
from pushsum.training.interruption import Waiter


class SimulatedPeer:
    def __init__(self, swarm, name):
        self.swarm, self.device = swarm, swarm.devices[name]

    def get_status(self):
        return self._call_core(PeerCore.get_status)

    def get_estimate(self):
        return self._call_core(PeerCore.get_estimate)

    def get_checkpoint(self):
        return self._call_core(lambda core, now: core.get_checkpoint())

    def start_session(self):
        return self._call_core(lambda core, now: core.start_session())

    def configure_rebase(self, **arguments):
        return self._call_core(lambda core, now: core.configure_rebase(now, **arguments))

    def get_rebase(self):
        return self._call_core(lambda core, now: core.get_rebase())

    def submit_update(self, delta, *, update_id, base, **options):
        values = self.device.history.client.updates[update_id] = self.swarm.schema.flatten(delta)
        options["base_round_index"] = base and base.round_index
        receipt = self._call_core(lambda core, now: core.submit_update(values, update_id, now, **options))
        self.swarm.oracle.check_receipt(self.device.history, receipt)
        return receipt

    def wait_for_estimate(self, *, mixed_after, timeout_s):
        scheduler = self.swarm.scheduler
        deadline = scheduler.now + timeout_s
        while not self._call_core(lambda core, now: core.has_mixed(mixed_after.update_index, now)):
            if scheduler.now >= deadline:
                raise PeerTimeoutError("the update is not published")
            scheduler.run_for(0.5)
        return self.get_estimate()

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

    def __init__(self, monkeypatch, swarm, name, **settings):
        scheduler = swarm.scheduler
        monkeypatch.setattr(Waiter, "read_clock", lambda _: scheduler.now)
        monkeypatch.setattr(Waiter, "sleep_until", lambda _, end: scheduler.run_for(max(0, end - scheduler.now)))
        monkeypatch.setattr(Waiter, "run_call", lambda _, function: function())
        self.swarm = swarm
        self.model = {name: np.zeros_like(values) for name, values in swarm.workload.get_model(0).items()}
        settings = TrainerSettings(**{"steps_per_update": 1} | settings)
        self.trainer = Trainer(SimulatedPeer(swarm, name), self.model, settings)

    def take_steps(self, step_count, step_size=1.0, duration_rounds=0.1):
        for _ in range(step_count):
            self.model["w"] += step_size
            self.swarm.run_rounds(duration_rounds)
            self.trainer.step()
