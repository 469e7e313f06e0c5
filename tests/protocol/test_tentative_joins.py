"""A join that counts tentatively stays in the divisor when an update of its author is replaced."""

from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update


def test_a_longer_entry_of_the_original_does_not_void_the_join_of_a_copy():
    swarm = create_swarm("ab", stripe_count=1)
    swarm.add_host("x", ["a"])
    swarm.add_host("copy", ["a"])
    swarm.network.set_offline("x", True)
    add_peer(swarm, "x", weight=8.0)
    submit_update(swarm, "x", 1.0)
    swarm.restore_backup(swarm.take_backup("x"), "copy").start()
    submit_update(swarm, "x", 1.0)
    assert_converges_to(swarm, 1.8, ["a", "b", "copy"])
    weight_units = swarm.devices["a"].state.replica.get_weight_units(0)
    swarm.network.set_offline("x", False)
    assert not swarm.run_rounds(30, lambda: swarm.devices["a"].state.replica.get_weight_units(0) != weight_units)
    assert_converges_to(swarm, 2.6)
