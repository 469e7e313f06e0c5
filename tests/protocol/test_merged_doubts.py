"""A doubt that cannot end must not keep later ones with the same owner open."""

import pytest

from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.support import create_swarm, restart_peer, set_owner, submit_update, wait_until
from tests.protocol.test_publication import is_published


@pytest.mark.parametrize("has_earlier_doubt", [False, True])
def test_a_later_doubt_of_a_weightless_member_ends_when_its_owner_returns(has_earlier_doubt):
    def restart_owner(*, has_update):
        set_owner(swarm, "b")
        swarm.run_rounds(1.1 - swarm.scheduler.now / swarm.period_s % 1)
        receipt = submit_update(swarm, "e" if has_update else "c", 4.0)
        swarm.run_rounds(0.3)
        restart_peer(swarm, "b")
        return receipt

    swarm = create_swarm("abcde", stripe_count=1, upload_mode="plain")
    backup = swarm.take_backup("e")
    submit_update(swarm, "e", 5.0)
    wait_for_convergence(swarm)
    member = swarm.restore_backup(backup, "e")
    member.start()
    wait_for_convergence(swarm)
    restart_owner(has_update=has_earlier_doubt)
    swarm.destroy_disk("d")
    swarm.run_rounds(15)
    receipt = submit_update(swarm, "e", 0.0)
    wait_until(swarm, lambda: is_published(member, receipt))
    receipt = restart_owner(has_update=True)
    wait_until(swarm, lambda: is_published(member, receipt), 30)
