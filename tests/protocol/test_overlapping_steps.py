"""A trainer may begin its next step before the last is published. That step shares its base with other trainers'."""

from dataclasses import replace

import pytest

from tests.protocol.faults import get_value, wait_for_phase
from tests.protocol.test_announcements import announce_steps, finish_jobs, save_steps, start_swarm


@pytest.mark.parametrize("is_saved_before_block", [False, True])
def test_a_heavier_next_step_is_in_the_divisor_of_its_base(is_saved_before_block):
    swarm = start_swarm()
    announce_steps(swarm, "a")
    save_steps(swarm, "c", value=0.0)
    announce_steps(swarm, "c", 0.0)
    swarm.run_rounds(3)
    announce_steps(swarm, "b")
    save_steps(swarm, "a", value=0.0)
    announce_steps(swarm, "a", 10.0)
    save_steps(swarm, "b")
    announce_steps(swarm, "b", 0.0)
    if is_saved_before_block:
        wait_for_phase(swarm, "upload")
    else:
        swarm.run_rounds(3)
    finish_jobs(swarm, "a", 10.0)
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_heavier_next_steps_do_not_shorten_steps_from_their_own_base():
    swarm = start_swarm()
    announce_steps(swarm, "ab")
    save_steps(swarm, "ab")
    announce_steps(swarm, "ab", 10.0)
    swarm.run_rounds(3)
    assert get_value(swarm, "owner") == pytest.approx(1)


@pytest.mark.parametrize(("event", "previous_weight"), [("restart", 1.0), ("settings", 10.0)])
def test_a_step_is_announced_while_the_previous_one_waits_for_its_first_offer(event, previous_weight):
    swarm = start_swarm()
    device = swarm.devices["a"]
    save_steps(swarm, "a", value=0.0, weight=previous_weight)
    if event == "restart":
        device.stop()
        device.start()
    else:
        settings = replace(swarm.config.settings, metrics_window_s=120)
        for each in swarm.devices.values():
            each.call(lambda core, now: core.node.apply_settings(settings, 1))
    swarm.run_rounds(0.2)
    announce_steps(swarm, "ab", 10.0)
    finish_jobs(swarm, "ba", 10.0)
    assert get_value(swarm, "owner") == pytest.approx(1)


def test_a_block_of_older_bases_does_not_limit_the_weight_of_a_step():
    swarm = start_swarm()
    announce_steps(swarm, "c")
    finish_jobs(swarm, "d")
    base_value = get_value(swarm, "owner")
    announce_steps(swarm, "ab")
    save_steps(swarm, "c", value=0.0)
    announce_steps(swarm, "c", 0.0)
    swarm.run_rounds(3)
    save_steps(swarm, "a", weight=9.0)
    save_steps(swarm, "b", value=0.0)
    swarm.run_rounds(3)
    assert get_value(swarm, "owner") - base_value == pytest.approx(0.9)


def test_a_lowered_announcement_limits_its_step_although_a_block_of_older_bases_has_counted_more():
    swarm = start_swarm()
    announce_steps(swarm, "c")
    finish_jobs(swarm, "d")
    base_value = get_value(swarm, "owner")
    announce_steps(swarm, "a")
    announce_steps(swarm, "b", 9.0)
    save_steps(swarm, "c", value=0.0)
    announce_steps(swarm, "c", 0.0)
    swarm.run_rounds(3)
    announce_steps(swarm, "b")
    finish_jobs(swarm, "a")
    finish_jobs(swarm, "b", 9.0)
    assert get_value(swarm, "owner") - base_value == pytest.approx(1)


def test_steps_whose_weights_alternate_move_the_model_by_their_mean():
    swarm = start_swarm()
    for index in range(8):
        for name, weight in zip("ab", (1.0, 9.0) if index % 2 else (9.0, 1.0), strict=True):
            # The first two steps of a trainer share one base, so the second is limited.
            save_steps(swarm, name, value=float(index >= 2), weight=weight)
            announce_steps(swarm, name, weight)
        swarm.run_rounds(1)
    swarm.run_rounds(3)
    assert get_value(swarm, "owner") == pytest.approx(6)
