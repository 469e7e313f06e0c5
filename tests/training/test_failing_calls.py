"""The trainer's calls to a real peer that are delayed, refused or unanswered, and what a closed trainer releases."""

import gc
import threading
import weakref
from dataclasses import replace
from functools import partial

import pytest

from pushsum import BudgetError, CredentialsError, Peer, PeerStateError, PeerUnavailableError, Trainer
from pushsum.training.interruption import Waiter
from tests.training.test_trainer import LISTEN, UNPACED, FaultyPeer, create_model, take_steps


@pytest.fixture
def peer(tmp_path, swarm_factory):
    credentials = swarm_factory(round_period_s=3600, max_update_norm=25).enroll_device()
    with Peer(tmp_path, credentials=credentials, model=create_model(), listen=LISTEN) as peer:
        yield peer


def raise_error(error_type, *_, **__):
    raise error_type("injected error")


def test_a_request_of_a_crashed_trainer_is_not_saved_after_the_next_one_has_resumed(peer):
    slow_peer, requests, model = FaultyPeer(peer), [], create_model()

    def delay_request(*arguments, **options):
        requests.append(partial(peer.submit_update, *arguments, **options))
        raise PeerUnavailableError("injected delay")

    slow_peer.submit_update = delay_request
    take_steps(Trainer(slow_peer, model, UNPACED), model, 5)
    trainer = Trainer(peer, model, UNPACED)
    with pytest.raises(ValueError, match="session_number"):
        requests[0]()
    take_steps(trainer, model, 5 - trainer.step_count)
    assert peer.get_estimate().tensors["w"] == pytest.approx(5)


@pytest.mark.parametrize("order", [1, -1])
def test_two_trainers_submit_the_same_deferred_progress_once(peer, order):
    offline_peer, model = FaultyPeer(peer, is_current=False), create_model()
    settings = replace(UNPACED, mix_timeout_rounds=1e-6)
    first = Trainer(offline_peer, model, settings)
    take_steps(first, model, 3)
    assert first.synchronize()
    assert first.counters["deferred_updates"] == 1
    second = Trainer(offline_peer, create_model(), settings)
    offline_peer.status_overrides.clear()
    for trainer in (first, first, second, second)[::order]:
        trainer.synchronize()
    assert peer.get_estimate().tensors["w"] == pytest.approx(3)


def test_a_running_trainer_continues_after_another_has_attached(peer):
    model = create_model()
    trainer = Trainer(peer, model, UNPACED)
    Trainer(peer, create_model())
    take_steps(trainer, model, 5)
    assert peer.get_estimate().tensors["w"] == pytest.approx(5)


def test_steps_continue_while_another_caller_suspends_the_peer(peer):
    suspending_peer, model = FaultyPeer(peer), create_model()
    trainer = Trainer(suspending_peer, model, UNPACED)
    suspending_peer.submit_update = partial(raise_error, PeerStateError)
    take_steps(trainer, model, 7)
    del suspending_peer.submit_update
    assert trainer.synchronize()
    assert peer.get_estimate().tensors["w"] == pytest.approx(7)


@pytest.mark.parametrize("is_throttle_known", [False, True])
def test_suspend_saves_the_steps_that_the_budget_refuses(peer, is_throttle_known):
    throttled_peer, model = FaultyPeer(peer, contact_count=1), create_model()
    trainer = Trainer(throttled_peer, model, UNPACED)
    take_steps(trainer, model, 3)
    throttled_peer.status_overrides["is_throttled"] = is_throttle_known
    throttled_peer.submit_update, throttled_peer.suspend = partial(raise_error, BudgetError), lambda _: None
    assert not trainer.suspend()
    assert Trainer(peer, model).step_count == 3
    assert peer.get_estimate().tensors["w"] == pytest.approx(3)


def test_a_trainer_resumes_after_an_offline_step_above_max_update_norm(peer):
    model = create_model()
    trainer = Trainer(FaultyPeer(peer, is_current=False), model, UNPACED)
    model["w"] += 20
    assert trainer.synchronize()
    trainer = Trainer(peer, model, UNPACED)
    assert trainer.counters["diverged_updates"] == 1
    take_steps(trainer, model, 5)
    assert peer.get_estimate().tensors["w"] == pytest.approx(5)


@pytest.mark.parametrize(("timeout_s", "is_interrupted"), [(0, False), (0, True), (1e6, True)])
def test_suspend_abandons_a_silent_peer_after_its_timeout_or_another_interrupt(peer, timeout_s, is_interrupted):
    silent_peer, is_released = FaultyPeer(peer), threading.Event()
    trainer = Trainer(silent_peer, create_model())

    def stall_call():
        if timeout_s:
            trainer.interrupt()
        assert is_released.wait(30), "suspend is still waiting"

    silent_peer.get_status = stall_call
    if is_interrupted:
        trainer.interrupt()
    assert not trainer.suspend(timeout_s)
    is_released.set()


def test_close_does_not_wait_for_the_metrics_that_suspend_has_abandoned(peer):
    silent_peer, is_released, wait_results = FaultyPeer(peer), threading.Event(), []
    with Trainer(silent_peer, create_model()) as trainer:
        # The first value is sent at once, and the second is buffered.
        trainer.record_metric("loss", 1)
        silent_peer.record_metric = lambda *_: wait_results.append(is_released.wait(30))
        trainer.record_metric("loss", 1)
        assert not trainer.suspend(0)
    assert not wait_results
    is_released.set()


def test_a_revocation_ends_the_wait_for_the_budget(peer, monkeypatch):
    revoked_peer, model = FaultyPeer(peer), create_model()
    trainer = Trainer(revoked_peer, model, UNPACED)
    revoked_peer.status_overrides.update(is_current=False, budget_remaining_s=1e6)

    def revoke_peer(*_):
        assert "credentials_error" not in revoked_peer.status_overrides, "step is still waiting"
        revoked_peer.status_overrides["credentials_error"] = "revoked"

    monkeypatch.setattr(Waiter, "sleep_until", revoke_peer)
    with pytest.raises(CredentialsError, match="revoked"):
        take_steps(trainer, model, 5)


def test_a_trainer_submits_steps_after_its_peer_restarts_with_an_empty_disk(peer, tmp_path_factory, swarm_factory):
    client, model = FaultyPeer(peer), create_model()
    take_steps(Trainer(peer, model, UNPACED), model, 50, 0.0)
    trainer = Trainer(client, model, UNPACED)
    credentials = swarm_factory(round_period_s=3600).enroll_device()
    with Peer(tmp_path_factory.mktemp("new"), credentials=credentials, model=model, listen=LISTEN) as client.peer:
        take_steps(trainer, model, 5)
        assert client.get_estimate().tensors["w"] == pytest.approx(5)


def test_a_trainer_continues_once_its_peer_has_a_new_budget(peer):
    client, model = FaultyPeer(peer, is_budget_spent=True), create_model()
    trainer = Trainer(client, model, UNPACED)
    assert trainer.is_interrupted
    client.status_overrides.clear()
    assert not trainer.is_interrupted
    take_steps(trainer, model, 5)
    assert peer.get_estimate().tensors["w"] == pytest.approx(5)


def test_progress_is_saved_when_no_thread_can_start(peer, monkeypatch):
    model = create_model()
    trainer = Trainer(peer, model)
    monkeypatch.setattr(threading.Thread, "start", partial(raise_error, RuntimeError))
    take_steps(trainer, model, 3)
    trainer.record_metric("loss", 1.0)
    assert trainer.synchronize()
    assert peer.get_estimate().tensors["w"] == pytest.approx(3)


def test_a_closed_trainer_and_its_peers_estimate_are_freed_without_a_garbage_collection(peer):
    gc.disable()
    try:
        trainer = Trainer(peer, create_model())

        def fail_call(trainer):
            try:
                trainer.peer.leave()
            except PeerStateError:
                return True

        assert fail_call(trainer)
        assert trainer.synchronize()
        references = [weakref.ref(trainer), weakref.ref(peer._driver._core.state.replica.progress[0].merged.values)]
        peer.suspend()
        trainer.close()
        del trainer
        assert all(reference() is None for reference in references)
    finally:
        gc.enable()
