"""The step of a swarm's only trainer counts at its size, whichever other peers are absent."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.faults import assert_stays_within, get_value
from tests.protocol.support import assert_converges_to, create_swarm, list_owners, restart_peer, submit_update


def create_trained_swarm(trainer_name="a"):
    """Return a swarm of 12 that one step has moved from 1 to 2."""
    swarm = create_swarm("abcdefghijkl", marker_count=64)
    submit_update(swarm, trainer_name, 1.0, as_step=True)
    assert_converges_to(swarm, 2.0)
    return swarm


@pytest.mark.parametrize(
    ("stopped_names", "has_restarted"),
    [("cdefghijkl", False), ("cdefghijkl", True), ("ghijkl", False), ("ghijkl", True), ("l", False)],
)
def test_a_step_counts_at_its_size_while_other_peers_are_offline(stopped_names, has_restarted):
    swarm = create_trained_swarm()
    for name in stopped_names:
        swarm.network.set_offline(name, True)
    swarm.run_rounds(0.2)
    assert submit_update(swarm, "a", 1.0, as_step=True).scale == 12
    if has_restarted:
        restart_peer(swarm, "a")
    assert_stays_within(swarm, 2, 3, 40, "b")
    assert_converges_to(swarm, 3.0, "ab")
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)


def test_a_step_counts_at_its_size_if_members_were_uninstalled_before_its_upload():
    swarm = create_trained_swarm()
    swarm.network.set_offline("a", True)
    for name in sorted(set(list_owners(swarm)).union("ijkl") - {"a"}):
        swarm.destroy_disk(name)
    swarm.run_rounds(0.2)
    assert submit_update(swarm, "a", 1.0, as_step=True).scale == 12
    swarm.network.heal()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 3.0)
    assert swarm.devices["a"].get_status().mixed_update_index == 2


def test_an_offline_step_counts_at_its_size_after_the_swarm_has_moved_on():
    swarm = create_trained_swarm("f")
    swarm.network.set_offline("f", True)
    swarm.run_rounds(0.2)
    submit_update(swarm, "f", 1.0, as_step=True)
    for name in "ijkl":
        swarm.devices[name].stop()
    swarm.run_rounds(6)
    submit_update(swarm, "a", 0.001)
    swarm.run_rounds(4)
    swarm.network.heal()
    assert_stays_within(swarm, 2, 3, 20)
    assert_converges_to(swarm, 3.0)


def test_an_update_is_published_with_a_step_while_most_peers_are_offline():
    swarm = create_trained_swarm()
    for name in "cdefghijkl":
        swarm.network.set_offline(name, True)
    swarm.run_rounds(0.2)
    submit_update(swarm, "a", 1.0, as_step=True)
    submit_update(swarm, "a", 2.0)
    restart_peer(swarm, "a")
    swarm.run_rounds(40)
    assert get_value(swarm, "b") == pytest.approx(3 + 2 / 12, rel=1e-3)


@pytest.mark.parametrize("round_count", [0, 6])
def test_the_scale_of_a_step_is_the_same_after_a_restart_without_partners(round_count):
    swarm, scales = create_swarm("ab"), []
    for _ in range(2):
        scales.append(submit_update(swarm, "a", 1.0, as_step=True, step_weight=0.01).scale)
        swarm.devices["b"].stop()
        restart_peer(swarm, "a")
        swarm.run_rounds(round_count)
    np.testing.assert_allclose(scales, 2)


def test_a_heavy_step_of_the_last_running_peer_counts_once():
    swarm = create_swarm("abc")
    for name in "bc":
        complete_handover(swarm, name, is_permanent=False)
        swarm.run_rounds(4)
    assert submit_update(swarm, "a", 1.0, as_step=True, step_weight=100.0).scale == pytest.approx(3)
    swarm.devices["b"].start()
    assert_converges_to(swarm, 2.0)
