"""An unnoticed restore issues new labels, also if the wall clock is behind those on the disk."""

import pytest

from pushsum.testing.simulator.violations import PromiseViolationError
from tests.protocol.faults import expect_failure
from tests.protocol.support import assert_converges_to, create_swarm, find_non_owner, restart_peer, submit_update


@pytest.mark.parametrize(
    "has_restarted",
    [False, pytest.param(True, marks=expect_failure("L160: the original's labels cover it", PromiseViolationError))],
)
def test_an_update_after_a_restore_with_an_earlier_clock_counts(has_restarted):
    swarm = create_swarm("abcd", stripe_count=1)
    name = find_non_owner(swarm)
    submit_update(swarm, name, 4.0)
    assert_converges_to(swarm, 2.0)
    backup = swarm.take_backup(name)
    if has_restarted:
        restart_peer(swarm, name)
    submit_update(swarm, name, 4.0)
    assert_converges_to(swarm, 3.0)
    swarm.network.set_offline(name, True)
    swarm.restore_backup(backup, name, keeps_identity=True).start(wall_error_s=-1e6)
    submit_update(swarm, name, 8.0)
    restart_peer(swarm, name, wall_error_s=-1e6)
    swarm.network.set_offline(name, False)
    assert_converges_to(swarm, 5.0)
