"""Training by release 0.3 is in no distance, and still outranks an estimate that lacks it."""

from dataclasses import replace

import pytest

from pushsum.node.distance_tracker import DistanceTracker
from pushsum.overlay.clock import Clock
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update
from tests.protocol.test_newest_estimate import read_value


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("phone_delay_rounds", [0, 10])
@pytest.mark.parametrize("is_restored", [False, True])
def test_light_seeds_do_not_replace_a_model_that_was_trained_before_the_upgrade(
    mixing, phone_delay_rounds, is_restored
):
    with pytest.MonkeyPatch.context() as legacy_patch:
        build_record = Clock.build_record
        legacy_patch.setattr(Clock, "build_record", lambda clock: replace(build_record(clock), mixed_round=None))
        legacy_patch.setattr(DistanceTracker, "_merge_distance", lambda *_: None)
        swarm = create_swarm("ab", mixing=mixing)
        for name in "xy":
            add_peer(swarm, name, weight=99.0, is_dial_only=True)
        assert_converges_to(swarm, 1.0)
        backups = {name: swarm.take_backup(name) for name in "ab"}
        submit_update(swarm, "x", 20.0)
        assert_converges_to(swarm, 10.9)
        for name in "xy":
            complete_handover(swarm, name, is_permanent=False)
        for name in "ab":
            swarm.destroy_disk(name)
    for name in "ab":
        swarm.restore_backup(backups[name], name).start() if is_restored else add_peer(swarm, name)
    swarm.run_rounds(phone_delay_rounds)
    for name in "xy":
        swarm.devices[name].start()
    swarm.run_rounds(50)
    assert [read_value(swarm, name) for name in "abxy"] == pytest.approx([10.9] * 4, rel=0.02)
