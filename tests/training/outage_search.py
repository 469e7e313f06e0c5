"""Nights of training between which phones suspend or are killed, and both seeds are stopped and restarted.

Phones train only on the newest model, each night in a new direction. In the end, all peers must hold that model.
To search more seeds than the tests do: python -m tests.training.outage_search FIRST_SEED SEED_COUNT
"""

import random
import sys

import numpy as np
import pytest

from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.support import FixedWorkload, add_peer, create_swarm
from tests.training.fleet import MODEL_SIZE, STALENESS_LIMIT_ROUNDS
from tests.training.step_checker import StepChecker

SEED_NAMES, PHONE_NAMES = ["seed0", "seed1"], list("abcdef")
DIRECTIONS = np.linalg.qr(np.random.default_rng(1).normal(size=(MODEL_SIZE, 3)))[0].T
# A night's training has a length of up to 10.
TOLERANCE = 0.01


class OutageSearch:
    def __init__(self, monkeypatch, mixing, seed):
        self._checker = StepChecker(monkeypatch, mixing)
        settings = {"mixing": mixing, "stripe_count": 1, "staleness_limit_rounds": STALENESS_LIMIT_ROUNDS}
        self.swarm = create_swarm("", workload=FixedWorkload({"w": np.zeros(MODEL_SIZE)}), seed=seed, **settings)
        self._rng = random.Random(seed)
        self._phones = []
        self._newest = np.zeros(len(DIRECTIONS))
        for name in SEED_NAMES:
            add_peer(self.swarm, name, 0.0, weight=1)
        for name in PHONE_NAMES:
            self.swarm.add_host(name, SEED_NAMES + PHONE_NAMES)
        self.swarm.run_rounds(4)
        self._start_phones(PHONE_NAMES[:4])

    def run_nights(self):
        swarm, rng = self.swarm, self._rng
        for direction in DIRECTIONS:
            if all(self._compute_error(name) <= TOLERANCE for name in self._phones):
                self._train_phones(direction)
            for name in rng.sample(sorted(self._phones), len(self._phones)):
                self._stop_phone(name, rng.choices(("suspend", "kill", "stay"), (4, 2, 1))[0])
            if rng.random() < (0.8 if self._has_seeds() else 0.6):
                self._toggle_seeds()
            swarm.run_rounds(STALENESS_LIMIT_ROUNDS + 3)
            names = [name for name in PHONE_NAMES if name not in self._phones]
            names = [name for name in names if self._has_seeds() or name in swarm.devices]
            self._start_phones(rng.sample(names, min(len(names), rng.randint(2, 4))))
        swarm.run_rounds(STALENESS_LIMIT_ROUNDS)
        if not self._has_seeds():
            self._toggle_seeds()
            swarm.run_rounds(15)
        self._start_phones([name for name in PHONE_NAMES if name in swarm.devices and name not in self._phones])
        swarm.run_rounds(10)
        self._checker.check_estimate(swarm.devices["a"])
        error = max(map(self._compute_error, swarm.devices))
        assert error <= TOLERANCE, f"expected {self._newest.round(2)}, got {self._get_progress('a').round(2)}"

    def _has_seeds(self):
        return self.swarm.devices["seed0"].node is not None

    def _get_progress(self, name):
        return DIRECTIONS @ self.swarm.devices[name].get_estimate().tensors["w"]

    def _compute_error(self, name):
        return np.abs(self._get_progress(name) - self._newest).max()

    def _toggle_seeds(self):
        has_seeds = self._has_seeds()
        for device in map(self.swarm.devices.get, SEED_NAMES):
            (device.stop if has_seeds else device.start)()

    def _start_phones(self, names):
        swarm, rng = self.swarm, self._rng
        for name in names:
            if name in swarm.devices:
                swarm.devices[name].start()
            else:
                weight = rng.choice((300, 1000, 1000, 3000))
                state = add_peer(swarm, name, 0.0, weight=weight, adopt=True).state
                assert swarm.run_rounds(30, lambda state=state: state.replica.has_joined)
            self._phones.append(name)
            swarm.run_rounds(rng.choice((0, 0, 1, 5)))
        swarm.run_rounds(24)

    def _train_phones(self, direction):
        for _ in range(10):
            for name in self._phones:
                self.swarm.submit_update(name, {"w": direction}, as_step=True)
            self.swarm.run_rounds(2)
        self.swarm.run_rounds(6 if self.swarm.config.settings.mixing == "auto" else 14)
        self._newest = self._get_progress(min(self._phones))

    def _stop_phone(self, name, action):
        device = self.swarm.devices[name]
        if action == "suspend":
            device.hand_over(10 * self.swarm.period_s, is_permanent=False)
            self.swarm.run_rounds(11, lambda: device.node is None)
        if action != "stay":
            device.stop()
            self._phones.remove(name)
            self.swarm.run_rounds(self._rng.choice((0, 3)))


def search_seeds(first_seed, seed_count):
    for seed in range(first_seed, first_seed + seed_count):
        for mixing in ("auto", "pairs"):
            with pytest.MonkeyPatch.context() as monkeypatch:
                try:
                    OutageSearch(monkeypatch, mixing, seed).run_nights()
                except (AssertionError, PromiseViolationError) as error:
                    print(f"seed {seed}, {mixing}: {error}", flush=True)


if __name__ == "__main__":
    search_seeds(*map(int, sys.argv[1:]))
