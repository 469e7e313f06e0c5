"""The trainer on real peers. `FaultyPeer` stands between the two where a test needs a fault at an exact point."""

import dataclasses
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from pushsum import InvalidInputError, Peer, PeerUnavailableError, Trainer, TrainerSettings

LISTEN = "127.0.0.1:0"
UNPACED = TrainerSettings(steps_per_update=5, min_update_interval_rounds=0)


def create_model(value=0.0):
    return {"w": np.full(4, value)}


def wait_until(predicate):
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def take_steps(trainer, model, step_count, step_size=1.0):
    for _ in range(step_count):
        model["w"] += step_size
        trainer.step()


class FaultyPeer:
    def __init__(self, peer, **status_overrides):
        self.peer = peer
        self.status_overrides = status_overrides
        self.is_down = self.loses_next_receipt = False
        self.base_age_rounds = 0

    def __getattr__(self, name):
        if self.is_down:
            raise PeerUnavailableError("injected outage")
        return getattr(self.peer, name)

    def get_status(self):
        return dataclasses.replace(self.__getattr__("get_status")(), **self.status_overrides)

    def submit_update(self, delta, *, base, **arguments):
        base = base and dataclasses.replace(base, round_index=base.round_index - self.base_age_rounds)
        receipt = self.__getattr__("submit_update")(delta, base=base, **arguments)
        if self.loses_next_receipt:
            self.loses_next_receipt = False
            raise PeerUnavailableError("injected loss of the response")
        return receipt


@pytest.fixture
def lone_peer(tmp_path, swarm_factory):
    # Rounds are so long that a trainer which waited for a partner would hit the test's timeout.
    credentials = swarm_factory(round_period_s=3600).enroll_device()
    with Peer(tmp_path, credentials=credentials, model=create_model(), weight=3.0, listen=LISTEN) as peer:
        yield peer


def test_a_lone_peer_trains_without_waiting_and_loses_no_step(lone_peer):
    model = create_model()
    with Trainer(lone_peer, model, TrainerSettings(steps_per_update=5)) as trainer:
        take_steps(trainer, model, 1003)
    assert model["w"] == pytest.approx(1003)
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(1003)
    assert lone_peer.get_status().update_count == 2


def test_joining_again_resumes_at_the_last_saved_update(tmp_path, swarm_factory):
    credentials = swarm_factory(round_period_s=3600).enroll_device()
    arguments = {"credentials": credentials, "weight": 1.0, "listen": LISTEN, "settings": UNPACED}
    model = create_model()
    with pytest.raises(KeyboardInterrupt), Trainer.join(tmp_path, model, **arguments) as trainer:
        trainer.user_state["epoch"] = 7
        take_steps(trainer, model, 13)
        raise KeyboardInterrupt
    model = create_model(-1.0)
    trainer = Trainer.join(tmp_path, model, **arguments)
    trainer.close()
    assert (trainer.step_count, trainer.user_state) == (10, {"epoch": 7})
    assert model["w"] == pytest.approx(10)


def test_an_update_whose_receipt_was_lost_applies_once(lone_peer):
    peer, model, receipts = FaultyPeer(lone_peer), create_model(), []
    trainer = Trainer(peer, model, UNPACED, on_update=lambda _, receipt: receipts.append(receipt))
    peer.loses_next_receipt = True
    take_steps(trainer, model, 8)
    peer.is_down = True
    assert not trainer.synchronize()
    take_steps(trainer, model, 20)
    peer.is_down = False
    assert trainer.synchronize()
    assert [receipt.update_index for receipt in receipts] == [1, 2]
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(28)


def test_a_lone_peers_progress_is_never_stale(lone_peer):
    peer, model = FaultyPeer(lone_peer), create_model()
    peer.base_age_rounds = 41
    take_steps(Trainer(peer, model, UNPACED), model, 5)
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(5)


def test_stale_progress_is_discarded_and_training_continues(lone_peer):
    peer, model = FaultyPeer(lone_peer, contact_count=1, rounds_since_mix=10), create_model()
    trainer = Trainer(peer, model, UNPACED)
    peer.base_age_rounds = 41
    take_steps(trainer, model, 5)
    assert model["w"] == pytest.approx(0)
    peer.base_age_rounds = 0
    take_steps(trainer, model, 5)
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(5)
    assert trainer.counters == {"stale_updates": 1, "updates": 1}


def test_a_slow_loop_submits_before_its_base_is_stale(tmp_path, swarm_factory):
    credentials = swarm_factory(round_period_s=0.01, staleness_limit_rounds=200).enroll_device()
    model, settings = create_model(), TrainerSettings(steps_per_update=10**9)
    with Trainer.join(tmp_path, model, credentials=credentials, weight=1, listen=LISTEN, settings=settings) as trainer:
        wait_until(lambda: take_steps(trainer, model, 1) or trainer.counters["updates"])
        assert trainer.peer.get_estimate().tensors["w"] == pytest.approx(model["w"])


def test_a_diverged_step_is_refused_and_undone(lone_peer):
    model = create_model()
    trainer = Trainer(lone_peer, model, UNPACED)
    with pytest.raises(InvalidInputError, match="'w' contains NaN"):
        take_steps(trainer, model, 5, np.nan)
    assert model["w"].tolist() == [0] * 4
    take_steps(trainer, model, 5)
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(5)


@pytest.mark.parametrize("value", ["x" * 5000, "語" * 1400, object()], ids=["ascii", "cjk", "object"])
def test_invalid_user_state_is_refused_and_keeps_the_progress(lone_peer, value):
    model = create_model()
    trainer = Trainer(lone_peer, model, UNPACED)
    trainer.user_state["value"] = value
    with pytest.raises(InvalidInputError, match="user_state"):
        take_steps(trainer, model, 5)
    trainer.user_state.clear()
    assert trainer.synchronize()
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(5)


@pytest.mark.parametrize(("text", "count"), [("é", 1950), ("語", 1300), ("😀", 975), ("\udc80\n\u2028", 480)])
def test_user_state_is_limited_by_its_utf8_size(lone_peer, text, count):
    model = create_model()
    with Trainer(lone_peer, model, UNPACED) as trainer:
        trainer.user_state["value"] = text * count
        take_steps(trainer, model, 5)
    assert Trainer(lone_peer, model).user_state == {"value": text * count}


def test_a_checkpoint_of_release_0_4_resumes_with_its_deferred_progress(lone_peer):
    header = {
        "format": "pushsum-trainer-1",
        "step_count": 15,
        "user_state": {"epoch": 2},
        "weight": 3.0,
        "generation": 0,
        "recent_steps": [[2.0, 1.0, 5.0]],
        "deferral_id": "0123456789abcdef",
        "deferral": {"base_round_index": 0, "interval_count": 3, "unpublished_norm": 0.0, "generation": 0},
        "sizes": {"w": 4},
    }
    payload = bytes.fromhex("01000000000000e03f03000000040000009bbe0d0001010101")
    lone_peer.save_checkpoint(json.dumps(header).encode() + b"\n" + payload)
    trainer = Trainer(lone_peer, model := create_model())
    assert (trainer.step_count, trainer.user_state, trainer.weight) == (15, {"epoch": 2}, 3.0)
    assert model["w"] == pytest.approx([3, 6, 0, -1.5])
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx([3, 6, 0, -1.5])


def test_a_foreign_checkpoint_is_refused(lone_peer):
    lone_peer.submit_update(create_model(), update_id="other", checkpoint=b"\xff")
    with pytest.raises(InvalidInputError, match="checkpoint"):
        Trainer(lone_peer, create_model())


def test_a_new_peer_adopts_the_swarms_model(tmp_path, swarm):
    arguments = {"weight": 1.0, "listen": LISTEN}
    model = create_model(-5.0)
    with (
        Trainer.join(tmp_path / "a", create_model(2.0), credentials=swarm.enroll_device(), **arguments) as first,
        Trainer.join(tmp_path / "b", model, credentials=swarm.enroll_device(), seeds=[first.peer.address], **arguments),
    ):
        assert model["w"] == pytest.approx(2)


def test_steps_start_from_half_of_an_unpublished_update_and_do_not_pile_up_behind_it(lone_peer):
    class UnpublishingPeer(FaultyPeer):
        def get_estimate(self):
            return dataclasses.replace(self.peer.get_estimate(), tensors=create_model())

    peer, model = (
        UnpublishingPeer(lone_peer, contact_count=1, mixed_update_index=0, rounds_since_mix=1),
        create_model(),
    )
    trainer = Trainer(peer, model, dataclasses.replace(UNPACED, mix_timeout_rounds=0))
    take_steps(trainer, model, 5)
    assert model["w"] == pytest.approx(2.5)
    take_steps(trainer, model, 20)
    assert model["w"] == pytest.approx(22.5)
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx(0)
    assert lone_peer.get_estimate().tensors["w"] == pytest.approx(5)


def test_suspending_inside_the_with_block_leaves_the_progress_on_another_disk(tmp_path, swarm):
    arguments = {"weight": 1.0, "listen": LISTEN}
    model = create_model()
    with Peer(tmp_path / "a", credentials=swarm.enroll_device(), model=create_model(), **arguments) as successor:
        arguments |= {"credentials": swarm.enroll_device(), "seeds": [successor.address]}
        with Trainer.join(tmp_path / "b", model, **arguments) as trainer:
            model["w"] += 1
            assert trainer.synchronize()
            trainer.peer.suspend()
        assert successor.get_estimate().tensors["w"] == pytest.approx(1)


def test_training_continues_when_the_only_partner_disappears(tmp_path, swarm):
    arguments = {"model": create_model(), "weight": 1.0, "listen": LISTEN}
    with Peer(tmp_path / "a", credentials=swarm.enroll_device(), **arguments) as peer:
        with Peer(tmp_path / "b", credentials=swarm.enroll_device(), seeds=[peer.address], **arguments) as partner:
            partner.wait_for_estimate()
        model = create_model()
        with Trainer(peer, model, TrainerSettings(steps_per_update=5)) as trainer:
            take_steps(trainer, model, 20_000)
        resumed_model = create_model()
        assert Trainer(peer, resumed_model).step_count == 20_000
    # The first update may have been saved before the peer noticed the loss, and is then unpublished.
    assert 19_995 <= resumed_model["w"][0] <= model["w"][0] <= 20_000


def test_a_peer_back_from_a_long_absence_copies_the_trained_model(tmp_path, swarm_factory):
    swarm = swarm_factory(round_period_s=0.25, staleness_limit_rounds=4)
    credentials = [swarm.enroll_device() for _ in range(3)]

    def open_peer(index, seeds):
        arguments = {"model": create_model(), "weight": 1.0, "listen": LISTEN, "seeds": seeds}
        return Peer(tmp_path / str(index), credentials=credentials[index], **arguments)

    with open_peer(0, []) as first, open_peer(1, [first.address]) as second:
        with open_peer(2, [first.address]) as absent:
            absent.wait_for_estimate()
        first.submit_update(create_model(3.0), update_id="progress", as_step=True)
        resume_round = first.get_status().round_index + 32
        wait_until(lambda: first.get_status().round_index > resume_round)
        model, updates = create_model(), []
        with open_peer(2, [first.address]) as returned:
            settings = TrainerSettings(mix_timeout_rounds=1000)
            Trainer(returned, model, settings, on_update=lambda *update: updates.append(update))
        assert model["w"] == pytest.approx(3) and second.get_estimate().tensors["w"] == pytest.approx(3)
    assert not updates


def test_peers_with_different_data_reach_the_weighted_optimum_and_their_receipts(tmp_path, swarm):
    weights, optima = [1.0, 2.0, 3.0], [-30.0, 0.0, 30.0]
    updates = [[], [], []]

    def compute_contribution(index):
        return sum(peers[index].get_receipt(receipt.update_id).scale * delta["w"] for delta, receipt in updates[index])

    def train_peer(index):
        model, settings = create_model(), TrainerSettings(steps_per_update=5, mix_timeout_rounds=1000)
        with Trainer(peers[index], model, settings, on_update=lambda *update: updates[index].append(update)) as trainer:
            for _ in range(300):
                # A trainer with fewer updates than the others would count for less than its weight.
                barrier.wait(120)
                model["w"] -= 0.01 * (model["w"] - optima[index])
                trainer.step()

    barrier, peers = threading.Barrier(3), []
    try:
        for index, weight in enumerate(weights):
            arguments = {"model": create_model(), "weight": weight, "seeds": [peer.address for peer in peers]}
            peers.append(Peer(tmp_path / str(index), credentials=swarm.enroll_device(), listen=LISTEN, **arguments))
        # A scale is relative to the weight that the peer averages over.
        wait_until(lambda: all(min(peer.get_ledger_report().stripe_weights) == 6 * 2**64 for peer in peers))
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(train_peer, range(3)))
        target = np.average([*map(compute_contribution, range(3))], axis=0, weights=weights)
        wait_until(lambda: all(np.allclose(peer.get_estimate().tensors["w"], target, rtol=1e-3) for peer in peers))
    finally:
        for peer in peers:
            peer.close()
    # The weighted optimum is 10, and the unweighted one is 0.
    assert target == pytest.approx(10, abs=4)


@pytest.mark.parametrize(("name", "value"), [("user_state", [3]), ("step_count", 2.0)])
def test_a_checkpoint_that_could_not_be_restored_is_not_saved(lone_peer, name, value):
    trainer = Trainer(lone_peer, create_model())
    setattr(trainer, name, value)
    with pytest.raises(InvalidInputError, match="step_count must be an int and user_state a dict"):
        trainer.synchronize()
    assert Trainer(lone_peer, create_model()).user_state == {}


def test_join_passes_each_update_to_on_update(join_trainer):
    deltas, model = [], create_model()
    trainer = join_trainer(model, trainer_class=Trainer, on_update=lambda delta, _: deltas.append(delta["w"].tolist()))
    model["w"] += 1
    assert trainer.synchronize()
    assert deltas == [[1] * 4]
