"""Trainers that join, train, split, stop and are uninstalled in a seeded order over several nights.

`StepChecker` recomputes each running peer's estimate after every event. In the end no saved step may be missing.
To search more seeds than the tests do: python -m tests.training.night_search FIRST_SEED SEED_COUNT
"""

import contextlib
import itertools
import logging
import random
import sys
import traceback

import pytest

from pushsum import PeerUnavailableError
from pushsum.testing.simulator.swarm_checks import MAX_CONVERGENCE_ROUNDS
from tests.protocol.support import add_peer
from tests.training.fleet import MODEL_SIZE, PHONE_WEIGHT, Fleet
from tests.training.simulated_peer import SimulatedThread, join_threads


class NightSearch:
    """All steps are positive. They either share one coordinate, or take turns."""

    def __init__(self, monkeypatch, mixing, seed):
        self._rng = rng = random.Random(seed)
        self._fleet = Fleet(monkeypatch, mixing, rng.choice((3, 4, 5, 10)), rng.choice((1, PHONE_WEIGHT)), seed)
        self._swarm = self._fleet.swarm
        self._coordinates = itertools.cycle(range(rng.choice((1, MODEL_SIZE))))

    def run_nights(self, night_count=4):
        fleet, swarm, rng = self._fleet, self._swarm, self._rng
        for night_index in range(night_count):
            waiting = rng.sample(fleet.names, rng.randint(1, len(fleet.names))) if night_index else []
            self._run_night(waiting, is_training=night_index == 0 or rng.random() < 0.7)
            if has_outage := rng.random() < 0.3:
                swarm.devices["seed"].stop()
            fleet.wait_until_stale()
            if has_outage:
                swarm.devices["seed"].start()
        swarm.network.heal()
        for name in rng.sample(fleet.names, len(fleet.names)):
            swarm.devices[name].start()
            self._run_rounds(rng.choice((0, 1, 4)))
        swarm.run_rounds(MAX_CONVERGENCE_ROUNDS)
        fleet.check_model()

    def _run_night(self, waiting, *, is_training):
        fleet, rng = self._fleet, self._rng
        while waiting or fleet.phones:
            if rng.random() < 0.15:
                self._change_partition()
            if waiting and (not fleet.phones or rng.random() < 0.6):
                self._start_phone(waiting.pop())
            elif is_training and rng.random() < 0.6:
                names = rng.sample(sorted(fleet.phones), rng.randint(1, len(fleet.phones)))
                threads = [SimulatedThread(self._swarm.scheduler, self._create_training(name)) for name in names]
                join_threads(self._swarm, threads)
            else:
                self._stop_phone(rng.choice(sorted(fleet.phones)), is_training)
            self._run_rounds(rng.choice((0, 0.3, 1, 4)))

    def _change_partition(self):
        """Split or heal the network within the next three rounds, which may be in the middle of a step."""
        rng, network, names = self._rng, self._swarm.network, self._fleet.names
        delay_s = rng.uniform(0, 3 * self._swarm.period_s)
        if rng.random() < 0.5:
            self._swarm.scheduler.call_later(delay_s, network.heal)
        else:
            side = set(rng.sample(names, rng.randint(1, len(names) - 1)))
            self._swarm.scheduler.call_later(delay_s, network.set_partition, side)

    def _start_phone(self, name):
        device = self._swarm.devices[name]
        device.start()
        if self._rng.random() < 0.3:
            device.arm_crash(self._rng.choice(("kill", "power_loss")), self._rng.randint(1, 60))
            self._run_rounds(self._rng.choice((1, 5)))
            device.arm_crash("kill", 0)
        with contextlib.suppress(PeerUnavailableError):
            self._fleet.start_phone(name)

    def _create_training(self, name):
        phone, step_count, duration_rounds = self._fleet.phones[name], self._rng.randint(1, 3), self._rng.random()

        def take_steps():
            for _ in range(step_count):
                self._add_progress(phone)
                phone.take_steps(1, 0.0, duration_rounds)

        return take_steps

    def _add_progress(self, phone):
        phone.model["w"][next(self._coordinates)] += self._rng.choice((1, 1, 3))

    def _stop_phone(self, name, is_training):
        fleet, rng, phone = self._fleet, self._rng, self._fleet.phones[name]
        kind = rng.choice(("kill", "close", "interrupt", "suspend", "uninstall"))
        if kind in ("interrupt", "uninstall") and is_training:
            phone.trainer.interrupt()
            self._add_progress(phone)
        if kind == "suspend":
            phone.trainer.suspend(2 * self._swarm.period_s)
        elif kind != "kill":
            phone.trainer.synchronize()
        if kind == "uninstall":
            self._run_rounds(rng.random())
            self._swarm.destroy_disk(name)
            add_peer(self._swarm, name, rng.uniform(-5, 5), weight=rng.choice((1, 10)) * PHONE_WEIGHT)
            self._run_rounds(1)
        fleet.stop_phones(name)

    def _run_rounds(self, round_count):
        self._swarm.run_rounds(round_count)
        for device in self._swarm.list_running():
            self._fleet.checker.check_estimate(device)


def search_seeds(first_seed, seed_count):
    logging.disable(logging.WARNING)
    for seed, mixing in itertools.product(range(first_seed, first_seed + seed_count), ("auto", "pairs")):
        with pytest.MonkeyPatch.context() as monkeypatch:
            try:
                NightSearch(monkeypatch, mixing, seed).run_nights()
            except Exception:
                print(f"seed {seed}, {mixing}: {traceback.format_exc(limit=-2)}", flush=True)


if __name__ == "__main__":
    search_seeds(*map(int, sys.argv[1:]))
