"""Members whose coordinator runs release 0.3."""

import pytest

from pushsum.wire.configuration import GroupConfiguration
from tests.protocol.support import (
    add_peer,
    create_swarm,
    get_protocol,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)
from tests.protocol.test_publication import is_published


@pytest.mark.usefixtures("without_sum_recovery")
def test_a_merge_that_the_coordinator_never_broadcasts_does_not_block_a_wait(monkeypatch):
    def assign_member(members, owner_ids):
        return (members[min(1, len(members) - 1)].contact.peer_id,) * len(owner_ids)

    monkeypatch.setattr("pushsum.mixing.coordinator.coordinator.assign_owners", assign_member)
    swarm = create_swarm("abcd")
    receipt = submit_update(swarm, "d", 4.0)
    wait_until(swarm, lambda: is_published(swarm.devices["d"], receipt))
    monkeypatch.setattr(GroupConfiguration, "has_pending_correction", property(lambda group: len(group.members) > 1))
    restart_peer(swarm, "d")
    wait_until(swarm, lambda: is_published(swarm.devices["d"], receipt), max_rounds=12)
    assert swarm.devices["d"].get_estimate().tensors["w"] == pytest.approx(2, abs=1e-3)
    add_peer(swarm, "e")
    wait_until(swarm, lambda: all(each.get_status().group_size == 5 for each in swarm.devices.values()))
    swarm.run_rounds(4)
    assert all(get_protocol(swarm, name).mixer.gate.check_gossip() for name in list_owners(swarm))
