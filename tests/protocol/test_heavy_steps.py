"""A step that was scaled for a whole group is not published over a small part of it."""

import pytest

from tests.protocol.support import assert_converges_to, create_swarm, list_owners, restart_peer, submit_update


@pytest.mark.parametrize(
    ("stopped_names", "has_restarted"),
    [
        ("cdefghijkl", False),
        ("cdefghijkl", True),
        ("ghijkl", False),
        ("ghijkl", True),
        ("l", False),
    ],
)
def test_a_step_waits_for_the_weight_that_it_was_scaled_for(stopped_names, has_restarted):
    swarm = create_swarm("abcdefghijkl")
    first = submit_update(swarm, "a", 1.0, as_step=True)
    start_value = 1 + first.scale / 12
    assert_converges_to(swarm, start_value)
    for name in stopped_names:
        swarm.network.set_offline(name, True)
    swarm.run_rounds(0.2)
    assert submit_update(swarm, "a", 1.0, as_step=True).scale == 12
    if has_restarted:
        restart_peer(swarm, "a")
    for _ in range(40):
        swarm.run_rounds(1)
        assert swarm.devices["b"].get_estimate().tensors["w"].max() <= start_value + 1.01
    assert swarm.devices["b"].get_estimate().is_current
    swarm.network.heal()
    assert_converges_to(swarm, start_value + 1)


def test_a_step_counts_at_its_size_if_members_were_uninstalled_before_its_upload():
    swarm = create_swarm("abcdefghijkl")
    start_value = 1 + submit_update(swarm, "a", 1.0, as_step=True).scale / 12
    assert_converges_to(swarm, start_value)
    swarm.network.set_offline("a", True)
    for name in sorted(set(list_owners(swarm)).union("ijkl") - {"a"}):
        swarm.destroy_disk(name)
    swarm.run_rounds(0.2)
    assert submit_update(swarm, "a", 1.0, as_step=True).scale == 12
    swarm.network.heal()
    swarm.run_rounds(40)
    assert_converges_to(swarm, start_value + 1)
    assert swarm.devices["a"].get_status().mixed_update_index == 2


@pytest.mark.xfail(reason="W62", strict=True, raises=AssertionError)
def test_a_step_that_is_pending_with_a_rebase_counts_at_its_size():
    swarm = create_swarm("abcdefghijkl")
    start_value = 1 + submit_update(swarm, "f", 1.0, as_step=True).scale / 12
    assert_converges_to(swarm, start_value)
    swarm.network.set_offline("f", True)
    swarm.run_rounds(0.2)
    submit_update(swarm, "f", 1.0, as_step=True)
    for name in "ijkl":
        swarm.devices[name].stop()
    swarm.run_rounds(6)
    submit_update(swarm, "a", 0.001)
    swarm.run_rounds(4)
    swarm.network.heal()
    swarm.run_rounds(20)
    assert swarm.devices["a"].get_estimate().tensors["w"].max() <= start_value + 1.01


@pytest.mark.xfail(reason="H62", strict=True)
def test_an_update_is_not_withheld_with_a_heavy_step():
    swarm = create_swarm("abcdefghijkl")
    assert_converges_to(swarm, 1 + submit_update(swarm, "a", 1.0, as_step=True).scale / 12)
    for name in "cdefghijkl":
        swarm.network.set_offline(name, True)
    swarm.run_rounds(0.2)
    submit_update(swarm, "a", 1.0, as_step=True)
    start_value = swarm.devices["b"].get_estimate().tensors["w"].max()
    submit_update(swarm, "a", 2.0)
    restart_peer(swarm, "a")
    swarm.run_rounds(40)
    assert swarm.devices["b"].get_estimate().tensors["w"].max() > start_value + 0.99
