"""A simulated swarm of a seed and phones with real trainers, under `StepChecker`."""

import numpy as np
import pytest

from tests.protocol.support import FixedWorkload, add_peer, create_swarm, wait_until
from tests.training.simulated_peer import Phone, SimulatedPeer, join_threads
from tests.training.step_checker import StepChecker

STALENESS_LIMIT_ROUNDS = 20
PHONE_WEIGHT = 1200
MODEL_SIZE = 64
# The rows of each are orthonormal. A dense step changes every value, as real training does.
SPARSE_DELTAS = np.eye(MODEL_SIZE)
DENSE_DELTAS = np.linalg.qr(np.random.default_rng(1).normal(size=(MODEL_SIZE, MODEL_SIZE)))[0]


class Fleet:
    """A seed and phones with a model of 0. `phones` has those whose trainer runs."""

    def __init__(
        self, monkeypatch, mixing, phone_count=4, seed_weight=1, seed=0, *, slow_names=(), has_budgets=False, **settings
    ):
        settings = {"mixing": mixing, "staleness_limit_rounds": STALENESS_LIMIT_ROUNDS} | settings
        self.checker = StepChecker(monkeypatch, mixing)
        self.swarm = create_swarm("", workload=FixedWorkload({"w": np.zeros(MODEL_SIZE)}), seed=seed, **settings)
        self.checker.get_round = lambda: self.swarm.scheduler.now / self.swarm.period_s
        self.names = [f"phone{index}" for index in range(phone_count)]
        self.phones = {}
        self._monkeypatch = monkeypatch
        self._all_phones = []
        add_peer(self.swarm, "seed", 0.0, weight=seed_weight)
        for name in self.names:
            options = {"is_dial_only": bool(seed % 2), "slowdown": 10 if name in slow_names else 1}
            add_peer(self.swarm, name, 0.0, seeds=["seed"], weight=PHONE_WEIGHT, has_budget=has_budgets, **options)
        self.swarm.run_rounds(6)
        for name in self.names:
            self.start_phone(name)

    def start_phone(self, name, **settings):
        if self.swarm.devices[name].node is None:
            self.swarm.devices[name].start()
        phone = Phone(self._monkeypatch, self.swarm, name, on_step=self.checker.acknowledge_step, **settings)
        self.phones[name] = phone
        self._all_phones.append(phone)
        return phone

    def start_phones(self, names):
        """Start the phones two rounds apart, and let the swarm converge."""
        for name in names:
            self.start_phone(name)
            self.swarm.run_rounds(2)
        self.swarm.run_rounds(30)

    def stop_phones(self, *names):
        for name in names or list(self.phones):
            self.swarm.devices[name].stop()
            self.phones.pop(name, None)

    def suspend_peers(self, *names, is_permanent=False):
        for name in names:
            device = self.swarm.devices[name]
            assert device.hand_over(30 * self.swarm.period_s, is_permanent=is_permanent)
            wait_until(self.swarm, lambda device=device: device.node is None, 30)
            self.phones.pop(name, None)

    def save_and_stop(self, name, delta):
        """Stop the phone with a step that is on its disk only."""
        phone = self.phones[name]
        phone.model["w"] += delta
        phone.trainer.interrupt()
        assert phone.trainer.synchronize()
        self.stop_phones(name)

    def train_without(self, *absent_names, step_size=1.0):
        """Stop `absent_names`, take 10 steps on the last phone, and return the estimate once the others are stale."""
        self.stop_phones(*absent_names)
        self.swarm.run_rounds(3)
        self.phones[self.names[-1]].take_steps(10, step_size)
        self.wait_until_stale()
        assert self.get_estimate().any()
        return self.get_estimate()

    def train_together(self, names, optimum, round_count, **options):
        """Train the phones `names` concurrently. `options` are those of `Phone.start_training`."""
        threads = [self.phones[name].start_training(optimum, round_count, **options) for name in names]
        join_threads(self.swarm, threads, round_count + 2 * STALENESS_LIMIT_ROUNDS)

    def wait_until_stale(self):
        self.swarm.run_rounds(STALENESS_LIMIT_ROUNDS + 5)

    def get_estimate(self, name="seed"):
        return self.swarm.devices[name].get_estimate().tensors["w"]

    def list_steps(self):
        """Return the device's name, the delta and the real scale of each saved step. All phones must be running."""
        return [
            (phone.name, delta["w"], SimulatedPeer(self.swarm, phone.name).get_receipt(receipt.update_id).scale)
            for phone in self._all_phones
            for delta, receipt in phone.updates
        ]

    def compute_receipt_average(self):
        """Return the model that the real scales define, without late joins, merges or stripes of unequal divisors."""
        weights = {name: device.get_status().joined_weight for name, device in self.swarm.devices.items()}
        return sum(weights[name] * scale * delta for name, delta, scale in self.list_steps()) / sum(weights.values())

    def check_receipts(self):
        """Assert that the estimate has each step with a mean coefficient over the stripes that its receipt states."""
        self.check_model()
        weights = {name: device.get_status().joined_weight for name, device in self.swarm.devices.items()}
        for name, device in self.swarm.devices.items():
            scales = [scale for each, _, scale in self.list_steps() if each == name]
            expected = [scale * weights[name] / sum(weights.values()) for scale in scales]
            assert self.checker.list_coefficients(device) == pytest.approx(expected, rel=1e-3 + self.checker.tolerance)
            assert all(expected), f"a step of {name} was dropped"

    def check_model(self, expected=None):
        """Assert that all running peers have each of their steps once, and serve `expected` unless it is None."""
        devices = [device for device in self.swarm.devices.values() if device.node is not None]
        tolerance = 1e-3 + self.checker.tolerance
        self.checker.check_completeness(devices)
        self.checker.check_drop_ages(self.swarm.config.settings.staleness_limit_rounds)
        for device in devices:
            self.checker.check_estimate(device)
            estimate = device.get_estimate()
            assert estimate.is_current, f"{device.name} is not current"
            assert expected is None or estimate.tensors["w"] == pytest.approx(expected, rel=tolerance, abs=tolerance)
