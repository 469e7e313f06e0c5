"""Members whose coordinator runs release 0.3."""

import pytest

from pushsum.wire.configuration import GroupConfiguration
from tests.protocol.support import create_swarm, restart_peer, submit_update, wait_until
from tests.protocol.test_publication import is_published


@pytest.mark.usefixtures("without_sum_recovery")
@pytest.mark.parametrize(
    "max_rounds", [40, pytest.param(12, marks=pytest.mark.xfail(reason="H150", strict=True, raises=AssertionError))]
)
def test_a_merge_that_the_coordinator_never_broadcasts_does_not_block_a_wait(max_rounds, monkeypatch):
    def assign_member(members, owner_ids):
        return (members[min(1, len(members) - 1)].contact.peer_id,) * len(owner_ids)

    monkeypatch.setattr("pushsum.mixing.coordinator.coordinator.assign_owners", assign_member)
    swarm = create_swarm("abcd")
    receipt = submit_update(swarm, "d", 4.0)
    wait_until(swarm, lambda: is_published(swarm.devices["d"], receipt))
    monkeypatch.setattr(GroupConfiguration, "has_pending_correction", property(lambda group: len(group.members) > 1))
    restart_peer(swarm, "d")
    wait_until(swarm, lambda: is_published(swarm.devices["d"], receipt), max_rounds)
    assert swarm.devices["d"].get_estimate().tensors["w"] == pytest.approx(2, abs=1e-3)
