"""Trainers that join, train and stop in a seeded order over several nights, with over K rounds between them.

The bounds on the average come from the receipts of steps and from served estimates. No rebase enters them.
To search more seeds than the tests do: python -m tests.training.night_search FIRST_SEED SEED_COUNT
"""

import contextlib
import random
import sys

import numpy as np
import pytest

from pushsum import PeerUnavailableError
from pushsum.ledger.rebase_state import REBASE_ID_PREFIX
from pushsum.ledger.state import StripePublication
from pushsum.testing.simulator.history import UNITS_PER_WEIGHT, PromiseViolationError
from tests.protocol.support import FixedWorkload, add_peer, create_swarm
from tests.training.simulated_peer import Phone

STALENESS_LIMIT_ROUNDS = 20
PHONE_WEIGHT = 1200
# Tensors of this size are never rounded.
MODEL_SIZE = 64
# In units of the smallest step.
TOLERANCE = 0.05


class Fleet:
    """A seed and phones with a model of 0. Each phone has had a trainer, and `phones` has those that run."""

    def __init__(self, monkeypatch, mixing, phone_count=4, seed_weight=1, seed=0, **settings):
        settings |= {"mixing": mixing, "staleness_limit_rounds": STALENESS_LIMIT_ROUNDS}
        self.swarm = create_swarm("", workload=FixedWorkload({"w": np.zeros(MODEL_SIZE)}), seed=seed, **settings)
        self.names = [f"phone{index}" for index in range(phone_count)]
        self.phones = {}
        self.total_weight = seed_weight + phone_count * PHONE_WEIGHT
        self._monkeypatch = monkeypatch
        add_peer(self.swarm, "seed", 0.0, weight=seed_weight)
        for name in self.names:
            add_peer(self.swarm, name, 0.0, seeds=["seed"], weight=PHONE_WEIGHT, is_dial_only=bool(seed % 2))
        self.swarm.run_rounds(6)
        for name in self.names:
            self.start_phone(name)

    def start_phone(self, name, **settings):
        if self.swarm.devices[name].node is None:
            self.swarm.devices[name].start()
        self.phones[name] = Phone(self._monkeypatch, self.swarm, name, **settings)
        return self.phones[name]

    def stop_phones(self, *names):
        for name in names or list(self.phones):
            self.swarm.devices[name].stop()
            del self.phones[name]

    def wait_until_stale(self):
        self.swarm.run_rounds(STALENESS_LIMIT_ROUNDS + 5)

    def get_estimate(self, name="seed"):
        return self.swarm.devices[name].get_estimate().tensors["w"]

    def compute_average(self):
        """Return the mass over the weight of all disks and of the shares between them."""
        total = self.swarm.oracle.compute_total(self.swarm.oracle.list_live())
        return total.mass * (UNITS_PER_WEIGHT / total.weight)

    def compute_step_average(self):
        """Return what `compute_average` would without any rebase."""
        histories, mass = self.swarm.oracle.histories, np.zeros(MODEL_SIZE)
        for history in histories:
            for update_id, receipt in history.current.receipts.items():
                if not update_id.startswith(REBASE_ID_PREFIX):
                    mass += history.client.weight * receipt.scale * history.client.updates[update_id]
        return mass / self.total_weight


class NightSearch:
    """All steps are positive. They either share one coordinate, or each have their own."""

    def __init__(self, monkeypatch, mixing, seed):
        self._rng = rng = random.Random(seed)
        self._fleet = Fleet(monkeypatch, mixing, rng.randint(3, 5), rng.choice((1, PHONE_WEIGHT)), seed)
        self._swarm = self._fleet.swarm
        self._coordinates = iter(range(MODEL_SIZE) if rng.random() < 0.5 else ())
        self._max_estimate = np.zeros(MODEL_SIZE)
        self._is_training = True

    def run_nights(self, night_count=4):
        fleet, rng, seed_device = self._fleet, self._rng, self._swarm.devices["seed"]
        for night_index in range(night_count):
            is_training = night_index == 0 or rng.random() < 0.5
            self._is_training = is_training
            if not is_training:
                # Nothing that this night's estimates show may raise the limit.
                self._max_estimate = self._max_estimate + self._sum_unpublished()[0]
            waiting = rng.sample(fleet.names, rng.randint(1, len(fleet.names))) if night_index else []
            while waiting or fleet.phones:
                if waiting and (not fleet.phones or rng.random() < 0.6):
                    self._start_phone(waiting.pop())
                elif is_training and rng.random() < 0.6:
                    for _ in range(rng.randint(1, 3)):
                        self._take_step(rng.choice(list(fleet.phones)))
                else:
                    self._stop_phone(rng.choice(list(fleet.phones)), is_training)
                self._run_rounds(rng.choice((0, 0.3, 1, 4)))
            if has_outage := rng.random() < 0.3:
                seed_device.stop()
            fleet.wait_until_stale()
            if has_outage:
                seed_device.start()

    def _start_phone(self, name):
        device = self._swarm.devices[name]
        device.start()
        if self._rng.random() < 0.3:
            device.arm_crash(self._rng.choice(("kill", "power_loss")), self._rng.randint(1, 60))
            self._run_rounds(self._rng.choice((1, 5)))
            device.arm_crash("kill", 0)
        with contextlib.suppress(PeerUnavailableError):
            self._fleet.start_phone(name)

    def _take_step(self, name):
        phone = self._fleet.phones[name]
        phone.model["w"][next(self._coordinates, 0)] += self._rng.choice((1, 1, 3))
        phone.trainer.step()

    def _stop_phone(self, name, is_training):
        trainer, device = self._fleet.phones[name].trainer, self._swarm.devices[name]
        kind = self._rng.choice(("kill", "close", "interrupt", "suspend"))
        if kind == "interrupt" and is_training:
            trainer.interrupt()
            self._take_step(name)
        if kind != "kill":
            trainer.synchronize()
        if kind == "suspend":
            device.hand_over(2 * self._swarm.period_s, is_permanent=False)
            self._run_rounds(2)
        self._fleet.stop_phones(name)

    def _run_rounds(self, round_count):
        self._record_estimates()
        self._swarm.run_rounds(round_count, self._record_estimates)
        average, step_average = self._fleet.compute_average(), self._fleet.compute_step_average()
        assert (deficit := (step_average - average).max()) <= TOLERANCE, f"rebases have erased {deficit:.3g}"
        limit = self._max_estimate + self._sum_unpublished()[1] + self._sum_undelivered()
        excess = (average - np.maximum(limit, step_average)).max()
        assert excess <= TOLERANCE, f"rebases have moved the average {excess:.3g} beyond the newest model"

    def _record_estimates(self):
        for device in self._swarm.devices.values() if self._is_training else ():
            self._max_estimate = np.maximum(self._max_estimate, device.state.holding.estimate)

    def _sum_unpublished(self):
        """Return the sum of the steps that no estimate need have yet, and their part of the average."""
        total, mass = np.zeros((2, MODEL_SIZE))
        for device in self._swarm.devices.values() if self._swarm.config.settings.mixing == "groups" else ():
            client, state = device.history.client, device.state
            published_count = min(
                state.publications.get(each.index, StripePublication()).published_count for each in state.stripes
            )
            for update_id, receipt in device.history.current.receipts.items():
                index = receipt.update_index
                is_in_doubt = any(start < index <= end for start, end in state.list_updates_in_doubt())
                if (index > published_count or is_in_doubt) and not update_id.startswith(REBASE_ID_PREFIX):
                    total += client.updates[update_id]
                    mass += client.weight * receipt.scale * client.updates[update_id]
        return total, mass / self._fleet.total_weight

    def _sum_undelivered(self):
        """Return the part of the average in mass shares, which a receiver deducts from its rebase on arrival."""
        oracle, mass = self._swarm.oracle, np.zeros(MODEL_SIZE)
        for amount in (oracle.shares[key].amount for key in oracle.list_in_flight(oracle.list_live())):
            if not amount.weight:
                mass[amount.offset : amount.offset + len(amount.mass)] += np.maximum(amount.scale * amount.mass, 0)
        return mass / self._fleet.total_weight


def search_seeds(first_seed, seed_count):
    for seed in range(first_seed, first_seed + seed_count):
        for mixing in ("groups", "pairs"):
            with pytest.MonkeyPatch.context() as monkeypatch:
                try:
                    NightSearch(monkeypatch, mixing, seed).run_nights()
                except (AssertionError, PromiseViolationError) as error:
                    print(f"seed {seed}, {mixing}: {error}", flush=True)


if __name__ == "__main__":
    search_seeds(*map(int, sys.argv[1:]))
