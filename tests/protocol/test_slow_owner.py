"""H14: an idle owner whose link becomes very slow holds up the others only until it has measured that."""

import pytest

from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from tests.protocol.faults import expect_failure, is_published
from tests.protocol.support import list_owners, wait_until
from tests.protocol.test_slow_links import PARAMETER_COUNT, set_link


def publish_from_others(swarm, owner, max_rounds, *, as_step):
    receipts = {name: swarm.submit_update(name, as_step=as_step) for name in swarm.devices if name != owner}
    wait_until(swarm, lambda: all(is_published(swarm.devices[key], each) for key, each in receipts.items()), max_rounds)


def create_idle_swarm(*, has_trained):
    swarm = create_swarm(ConvergenceConfig(5, PARAMETER_COUNT, full_parameter_count=1_000_000, warmup_rounds=20))
    if has_trained:
        publish_from_others(swarm, None, 3, as_step=True)
        swarm.run_rounds(20)
    owner = list_owners(swarm)[0]
    set_link(swarm, owner, 300)
    return swarm, owner


@pytest.mark.parametrize("as_step", [False, True])
def test_the_others_fail_over_without_the_last_blocks_of_a_slow_owner(as_step):
    swarm, owner = create_idle_swarm(has_trained=as_step)
    publish_from_others(swarm, owner, 7, as_step=as_step)
    publish_from_others(swarm, owner, 2, as_step=as_step)


@expect_failure("H14: the first step block waits for all blocks of every neighbor")
def test_the_first_step_does_not_wait_for_a_slow_owner():
    swarm, owner = create_idle_swarm(has_trained=False)
    publish_from_others(swarm, owner, 7, as_step=True)
