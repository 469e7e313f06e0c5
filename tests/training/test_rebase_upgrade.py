"""Rebases on training by a release that counts no distance."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.node.distance_tracker import DistanceTracker
from pushsum.overlay.clock import Clock
from pushsum.overlay.handshake import Handshake
from pushsum.wire.versions import Feature
from tests.protocol.support import add_peer
from tests.training.night_search import MODEL_SIZE, PHONE_WEIGHT, Fleet
from tests.training.simulated_peer import SimulatedPeer
from tests.training.test_rebase import save_and_stop, start_phones, train_without

pytestmark = pytest.mark.parametrize("mixing", ["groups", "pairs"])


def downgrade_peers(monkeypatch, fleet, names):
    """Restart the peers `names` without `Feature.TRAINING_DISTANCE`."""
    peer_ids = {fleet.swarm.devices[name].state.ledger.peer_id for name in names}

    def override_method(owner, name, legacy_method):
        method = getattr(owner, name)

        def call_method(self, *arguments):
            return (legacy_method if self._state.ledger.peer_id in peer_ids else method)(self, *arguments)

        monkeypatch.setattr(owner, name, call_method)

    build_hello, features = Handshake.build_hello, (~Feature.TRAINING_DISTANCE).value
    override_method(Handshake, "build_hello", lambda *arguments: replace(build_hello(*arguments), features=features))
    for name in ("_merge_distance", "_send_report"):
        override_method(DistanceTracker, name, lambda *_: None)
    for name in names:
        fleet.swarm.devices[name].stop()
        fleet.swarm.devices[name].start()
        fleet.swarm.run_rounds(8)
        if name in fleet.phones:
            fleet.start_phone(name, rebase=False)


@pytest.mark.parametrize("has_trainer_stopped", [False, True])
@pytest.mark.parametrize("legacy_names", [["phone1"], ["phone1", "seed"]])
def test_a_phone_rebases_on_the_training_of_a_legacy_peer(monkeypatch, mixing, legacy_names, has_trainer_stopped):
    fleet = Fleet(monkeypatch, mixing, phone_count=2, seed=1)
    downgrade_peers(monkeypatch, fleet, legacy_names)
    newest = train_without(fleet, "phone0")
    if has_trainer_stopped:
        fleet.stop_phones()
        fleet.wait_until_stale()
    start_phones(fleet, ["phone0"])
    assert newest[0] > 1
    assert fleet.compute_average() == pytest.approx(newest, rel=0.01)


def test_a_phone_rebases_on_training_before_the_upgrade_of_all_peers(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing, phone_count=2)
    with pytest.MonkeyPatch.context() as legacy_patch:
        build_record = Clock.build_record
        legacy_patch.setattr(Clock, "build_record", lambda clock: replace(build_record(clock), mixed_round=None))
        downgrade_peers(legacy_patch, fleet, ["phone1", "seed"])
        newest = train_without(fleet, "phone0")
        fleet.stop_phones()
        fleet.swarm.devices["seed"].stop()
    fleet.swarm.devices["seed"].start()
    start_phones(fleet, fleet.names)
    assert fleet.compute_average() == pytest.approx(newest, rel=0.01)


def test_a_rebase_omits_the_pull_of_a_stale_legacy_peer(monkeypatch, mixing):
    fleet, (first_delta, second_delta) = Fleet(monkeypatch, mixing, phone_count=3), np.eye(MODEL_SIZE)[:2]
    downgrade_peers(monkeypatch, fleet, ["phone1", "phone2"])
    train_without(fleet, "phone1", step_size=first_delta)
    train_without(fleet, "phone0", step_size=second_delta)
    fleet.start_phone("phone1", rebase=False)
    fleet.swarm.run_rounds(40)
    newest = fleet.get_estimate()
    start_phones(fleet, ["phone0"])
    average, step_average = fleet.compute_average(), fleet.compute_step_average()
    assert average[0] == pytest.approx(step_average[0], rel=0.01)
    assert average[1] == pytest.approx(newest[1], rel=0.01)


def add_adopter(fleet, name):
    add_peer(fleet.swarm, name, 0.0, weight=PHONE_WEIGHT, adopt=True)
    fleet.swarm.run_rounds(8)
    fleet.start_phone(name)
    fleet.swarm.run_rounds(15)


def test_an_adopter_does_not_rebase_on_an_outdated_legacy_peer(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing, phone_count=2)
    downgrade_peers(monkeypatch, fleet, ["phone0"])
    train_without(fleet, "phone0")
    add_adopter(fleet, "adopter")
    fleet.stop_phones()
    fleet.wait_until_stale()
    average = fleet.compute_average()
    fleet.start_phone("phone0", rebase=False)
    fleet.swarm.run_rounds(15)
    start_phones(fleet, ["adopter", "phone1"])
    assert fleet.compute_average() == pytest.approx(average, rel=0.01)


def test_an_adopter_rebases_on_the_training_of_a_legacy_peer(monkeypatch, mixing):
    fleet = Fleet(monkeypatch, mixing, phone_count=1)
    downgrade_peers(monkeypatch, fleet, ["phone0"])
    fleet.phones["phone0"].take_steps(20)
    add_adopter(fleet, "adopter")
    newest = train_without(fleet, "adopter")
    start_phones(fleet, ["adopter"])
    assert fleet.compute_average() == pytest.approx(newest, rel=0.01)


def create_legacy_fleet(monkeypatch, mixing, phone_count):
    """Return a fleet whose peers leave the rebase to their trainers, as a process of release 0.3 does."""
    get_status = SimulatedPeer.get_status
    monkeypatch.setattr(
        SimulatedPeer, "get_status", lambda peer: replace(get_status(peer), unacknowledged_rebase_count=None)
    )
    return Fleet(monkeypatch, mixing, phone_count)


def test_a_trainer_rebases_its_legacy_peer(monkeypatch, mixing):
    fleet = create_legacy_fleet(monkeypatch, mixing, 3)
    newest = train_without(fleet, "phone0")
    fleet.start_phone("phone0").take_steps(12, 0.0)
    assert fleet.phones["phone0"].trainer.counters["rebases"] == 1
    assert 0.93 * newest[0] <= fleet.compute_average()[0] <= 1.001 * newest[0]


def test_a_trainer_does_not_rebase_its_legacy_peer_on_an_older_estimate(monkeypatch, mixing):
    fleet = create_legacy_fleet(monkeypatch, mixing, 3)
    train_without(fleet, "phone0")
    fleet.stop_phones()
    fleet.wait_until_stale()
    for name in fleet.names:
        fleet.start_phone(name).take_steps(12, 0.0)
    assert fleet.compute_average()[0] >= 0.999 * fleet.compute_step_average()[0]


def test_the_rebase_of_a_legacy_peer_repeats_no_unpublished_step(monkeypatch, mixing):
    fleet = create_legacy_fleet(monkeypatch, mixing, 3)
    for name in fleet.names:
        save_and_stop(fleet, name, 1.0)
    fleet.wait_until_stale()
    for name in fleet.names:
        fleet.start_phone(name).take_steps(12, 0.0)
    assert fleet.compute_average() == pytest.approx(fleet.compute_step_average(), rel=0.01)
