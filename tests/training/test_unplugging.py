"""Interrupts and `suspend`. Every wait here would outlast the test's timeout unless the interrupt ended it."""

import contextlib
import signal
import threading
import uuid

import numpy as np
import pytest

from pushsum import InvalidInputError, Peer, PeerTimeoutError, Trainer, TrainerSettings, run_training_job
from pushsum.cluster import Cluster
from tests.peer.support import wait_until
from tests.training.simulated_peer import Phone, create_swarm

LISTEN = "127.0.0.1:0"
NO_TIMEOUT = TrainerSettings(steps_per_update=1, mix_timeout_rounds=1e6)


def create_model():
    return {"w": np.ones(4)}


@pytest.fixture
def join_phone(tmp_path, swarm_factory):
    """Return a function that joins a model through the peer `join_phone.partner`, always from one data directory."""
    swarm = swarm_factory(staleness_limit_rounds=10**6)
    arguments = {"credentials": swarm.enroll_device(), "weight": 1.0, "listen": LISTEN, "settings": NO_TIMEOUT}

    def join_model(model, **overrides):
        return Trainer.join(tmp_path / "phone", model, **arguments | {"seeds": [partner.address]} | overrides)

    with Peer(tmp_path / "partner", credentials=swarm.enroll_device(), model=create_model(), listen=LISTEN) as partner:
        join_model.partner = partner
        yield join_model


@pytest.mark.parametrize("method_name", ["step", "synchronize"])
@pytest.mark.parametrize("uses_signal", [False, True])
def test_an_interrupt_ends_a_wait_and_the_progress_is_saved(tmp_path, swarm_factory, method_name, uses_signal):
    swarm, model = swarm_factory(round_period_s=3600), create_model()
    arguments = {"credentials": swarm.enroll_device(), "weight": 1.0, "listen": LISTEN, "settings": NO_TIMEOUT}
    # The wait follows the save, so the timer starts only then.
    timers = []
    arguments["on_update"] = lambda *_: timers and timers.pop().start()
    with Trainer.join(tmp_path / "a", model, **arguments) as trainer:
        seeds = [trainer.peer.address]
        previous_handler = signal.signal(signal.SIGUSR1, lambda *_: trainer.interrupt())
        with Peer(tmp_path / "b", credentials=swarm.enroll_device(), model=model, listen=LISTEN, seeds=seeds):
            thread_id = threading.get_ident()
            interrupt = (lambda: signal.pthread_kill(thread_id, signal.SIGUSR1)) if uses_signal else trainer.interrupt
            timers.append(threading.Timer(0.3, interrupt))
            model["w"] += 1
            getattr(trainer, method_name)()
        assert trainer.is_interrupted
    signal.signal(signal.SIGUSR1, previous_handler)
    with Peer(tmp_path / "a", credentials=arguments["credentials"], listen=LISTEN) as peer:
        assert peer.get_status().update_count >= 1


def test_an_interrupt_abandons_a_call_to_a_stalled_peer_and_the_update_applies_once(join_phone, monkeypatch):
    model, is_released = create_model(), threading.Event()
    trainer = join_phone(model)
    submit_update = trainer.peer.submit_update

    def stall_response(*arguments, **options):
        monkeypatch.undo()
        submit_update(*arguments, **options)
        trainer.interrupt()
        is_released.wait()

    monkeypatch.setattr(trainer.peer, "submit_update", stall_response)
    model["w"] += 1
    trainer.step()
    is_released.set()
    assert trainer.suspend(20)
    assert join_phone.partner.get_estimate().tensors["w"] == pytest.approx(2, rel=1e-3)


def test_an_interrupt_ends_the_wait_for_adoption_and_releases_the_directory(join_phone, unreachable_address):
    event = threading.Event()
    arguments = {"seeds": [unreachable_address], "join_timeout_s": 1e6, "interrupt_event": event}
    threading.Timer(0.3, event.set).start()
    with pytest.raises(PeerTimeoutError, match="interrupt_event"):
        join_phone(create_model(), **arguments)
    join_phone(create_model()).close()


def test_suspend_publishes_the_progress_and_closes_without_a_warning(join_phone, caplog):
    model = create_model()
    with join_phone(model) as trainer:
        trainer.interrupt()
        model["w"] += 1
        trainer.step()
        assert trainer.suspend(20)
    assert join_phone.partner.get_estimate().tensors["w"] == pytest.approx(2, rel=1e-3)
    with join_phone(model, weight=7.0) as trainer:
        assert (trainer.step_count, trainer.weight) == (1, 7.0)
    assert not caplog.records


def test_suspend_without_a_reachable_peer_keeps_the_progress_on_disk(join_phone, unreachable_address, caplog):
    model = create_model()
    arguments = {"seeds": [unreachable_address], "adopt": False, "settings": TrainerSettings()}
    with join_phone(model, **arguments) as trainer:
        model["w"] += 1
        assert not trainer.suspend(timeout_s=1e6)
    model = create_model()
    join_phone(model, **arguments).close()
    assert model["w"] == pytest.approx(2)
    assert not [record for record in caplog.records if record.name.startswith("pushsum.training")]


@pytest.mark.parametrize("weight", [0, -1, float("nan"), "3", True])
def test_an_invalid_amount_of_data_is_refused(join_trainer, weight):
    trainer = join_trainer(create_model(), trainer_class=Trainer)
    with pytest.raises(InvalidInputError, match="weight"):
        trainer.weight = weight
    with pytest.raises(InvalidInputError, match="step_weight"):
        trainer.peer.submit_update(create_model(), update_id="step", as_step=True, step_weight=weight)


def test_the_divisor_counts_a_new_amount_of_data_before_its_first_step(monkeypatch):
    swarm = create_swarm("ab")
    phone, partner = (Phone(monkeypatch, swarm, name) for name in "ab")
    phone.trainer.weight = 3
    swarm.run_rounds(1)
    # The partner has a quarter of the step weight and the phone three quarters. Each has half of the joined weight.
    for each, expected_scale in ((partner, 0.5), (phone, 1.5)):
        each.take_steps(1)
        ((_, receipt),) = each.updates
        each.trainer.peer.wait_for_estimate(mixed_after=receipt, timeout_s=10 * swarm.period_s)
        assert each.trainer.peer.get_receipt(receipt.update_id).scale == expected_scale


@pytest.mark.parametrize("uses_client", [False, True])
def test_a_new_amount_of_data_reaches_the_divisor_of_a_real_partner(tmp_path, join_phone, uses_client):
    """The announcement lasts for `staleness_limit_rounds`, so it cannot expire during this test."""
    with contextlib.ExitStack() as stack:
        if uses_client:
            cluster = stack.enter_context(
                Cluster(tmp_path / "swarm", round_period_s=0.05, staleness_limit_rounds=10**6)
            )
            for index in range(2):
                cluster.start_peer(index, model=create_model())
            trainer, partner = Trainer(cluster.get_client(0), create_model(), NO_TIMEOUT), cluster.get_client(1)
        else:
            trainer, partner = stack.enter_context(contextlib.closing(join_phone(create_model()))), join_phone.partner
        trainer.weight = 3

        def publish_step(peer):
            receipt = peer.submit_update(create_model(), update_id=uuid.uuid4().hex, as_step=True)
            peer.wait_for_estimate(mixed_after=receipt)
            return peer.get_receipt(receipt.update_id)

        # A quarter of the swarm's mean, from a peer with half of its weight.
        wait_until(lambda: publish_step(partner).scale == 0.5)


def test_a_real_trainer_with_three_quarters_of_the_data_gets_a_scale_of_one_and_a_half(tmp_path):
    """Both steps have the divisor 4 once the trainer's announcement reaches the owner before the partner's step."""
    with Cluster(tmp_path, round_period_s=0.05, staleness_limit_rounds=10**6, min_cohort_count=1) as cluster:
        for index in range(2):
            cluster.start_peer(index, model=create_model())
        client, partner, model, receipts = cluster.get_client(0), cluster.get_client(1), create_model(), []
        trainer = Trainer(client, model, NO_TIMEOUT, on_update=lambda _, receipt: receipts.append(receipt))
        trainer.weight = 3

        def get_published_scale(peer, receipt):
            peer.wait_for_estimate(mixed_after=receipt)
            return peer.get_receipt(receipt.update_id).scale

        def publish_both_steps():
            receipt = partner.submit_update(create_model(), update_id=uuid.uuid4().hex, as_step=True)
            partner_scale = get_published_scale(partner, receipt)
            model["w"] += 1
            trainer.step()
            return partner_scale, get_published_scale(client, receipts[-1])

        wait_until(lambda: publish_both_steps() == (0.5, 1.5))


@pytest.mark.parametrize("is_job", [False, True])
def test_by_default_a_stop_passes_short_timeouts_to_a_peer_that_cannot_publish(
    tmp_path, swarm_factory, monkeypatch, is_job
):
    """The rest of the 2 s is for saving, and for the transport's 0.25 s. benchmarks/unplug_time.py measures all."""

    def record_timeout(method):
        return lambda peer, timeout_s: timeouts_s.append(timeout_s) or method(peer, timeout_s)

    def train_round(model, context):
        model["w"] += 1
        return 1

    swarm, event, timeouts_s, model = swarm_factory(small_batch_policy="hold"), threading.Event(), [], create_model()
    options = {"credentials": swarm.enroll_device(), "listen": LISTEN}
    with Peer(tmp_path / "seed", credentials=swarm.enroll_device(), model=model, listen=LISTEN) as seed:
        arguments = options | {"weight": 1, "seeds": [seed.address], "interrupt_event": event, "settings": NO_TIMEOUT}
        with monkeypatch.context() as patch:
            for name in ("suspend", "close"):
                patch.setattr(Peer, name, record_timeout(getattr(Peer, name)))
            if is_job:
                arguments["on_update"] = lambda *_: event.set()
                assert not run_training_job(tmp_path / "phone", model, train_round, **arguments).is_published
            else:
                trainer = Trainer.join(tmp_path / "phone", model, **arguments)
                train_round(model, None)
                assert not trainer.suspend()
        assert sum(timeouts_s[:2]) <= 1
        model = create_model()
        with contextlib.closing(Trainer.join(tmp_path / "phone", model, weight=1, **options)) as trainer:
            assert trainer.peer.get_status().update_count == 1 or model["w"] == pytest.approx(2)
