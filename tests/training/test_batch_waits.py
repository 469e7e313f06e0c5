"""A trainer whose step waits for a masked batch is not cut off."""

import pytest

from tests.protocol.support import sum_counter
from tests.protocol.test_exposure import NAMES, create_group, submit_steps
from tests.training.simulated_peer import Phone


def create_phone(monkeypatch, **settings):
    """Return a trainer in a group whose other members have saved a step every 12 rounds, and their names."""
    swarm, members = create_group(**settings)
    other_names = NAMES.replace(members[0], "")
    for _ in range(2):
        swarm.run_rounds(12)
        submit_steps(swarm, other_names, tensor_name="w")
    swarm.run_rounds(2)
    return Phone(monkeypatch, swarm, members[0]), other_names


@pytest.mark.parametrize("duration_rounds", [0.1, 0.6])
def test_a_fast_trainer_waits_for_slow_members(monkeypatch, duration_rounds):
    phone, other_names = create_phone(monkeypatch)
    swarm, scheduler = phone.swarm, phone.swarm.scheduler
    step_times = [scheduler.now + index * 12 * swarm.period_s for index in range(1, 9)]
    get_status = phone.trainer.peer.get_status

    def submit_due_steps_and_get_status():
        if scheduler.now >= step_times[0]:
            del step_times[0]
            submit_steps(swarm, other_names, tensor_name="w")
        return get_status()

    monkeypatch.setattr(phone.trainer.peer, "get_status", submit_due_steps_and_get_status)
    phone.take_steps(4, 0.1, duration_rounds)
    assert +phone.trainer.counters == {"updates": 4}
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize(("have_others_stopped", "max_round_count"), [(False, 36), (True, 7)])
def test_the_wait_for_a_batch_is_bounded(monkeypatch, have_others_stopped, max_round_count):
    phone, other_names = create_phone(monkeypatch, small_batch_policy="hold")
    swarm, start_time = phone.swarm, phone.swarm.scheduler.now
    for name in other_names * have_others_stopped:
        swarm.devices[name].stop()
    phone.take_steps(1, 0.1)
    assert phone.trainer.counters["mix_timeouts"] == (not have_others_stopped)
    assert swarm.scheduler.now - start_time < max_round_count * swarm.period_s


def test_suspend_does_not_extend_its_wait_for_a_batch(monkeypatch):
    phone, _ = create_phone(monkeypatch)
    swarm, timeouts_s = phone.swarm, []
    monkeypatch.setattr(phone.trainer.peer, "suspend", timeouts_s.append, raising=False)
    phone.take_steps(2, 0.1, duration_rounds=0.6)
    phone.model["w"] += 0.1
    assert phone.trainer.suspend(8 * swarm.period_s)
    assert timeouts_s[0] > 3.5 * swarm.period_s
