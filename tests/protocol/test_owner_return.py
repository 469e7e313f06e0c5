"""An owner returns after its sums were recovered. Each update counts once throughout, whichever members are absent."""

import numpy as np
import pytest

from pushsum.testing.simulator.swarm_checks import complete_handover
from pushsum.wire.messages import MaskedUpload
from tests.protocol.support import get_protocol, list_owners, restart_peer, sum_counter
from tests.protocol.test_sum_recovery import DELAYED_RECOVERY_ROUNDS, start_updates

for_each_swarm = pytest.mark.parametrize(("names", "group_size"), [("abcdef", 48), ("abcdefghijkl", 7)])


def recover_updates(names, group_size, fault="kill", **settings):
    """Return a swarm that has recovered a sum, its owner's members, and a function that ends the owner's `fault`."""
    swarm, owner, survivors = start_updates(names, group_size=group_size, **settings)
    swarm.run_rounds(0.85)
    device, member_ids = swarm.devices[owner], get_protocol(swarm, owner).mixer.configuration.by_peer_id
    members = [name for name in survivors if swarm.devices[name].state.ledger.peer_id in member_ids]
    if fault == "kill":
        device.stop()
        end_fault = device.start
    elif fault == "pause":
        device.node.is_paused, end_fault = True, device.node.resume
    else:
        swarm.network.set_partition([owner])
        end_fault = swarm.network.heal
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS + 2)
    return swarm, survivors, members, end_fault


def assert_stays_at_average(swarm, names, updaters, observers, round_count=16):
    """Check five times a round that each update of `updaters` counts once on all `observers`.

    Between groups, the members have also recovered the owner's own part, which cancels only once it has mixed.
    """
    indexes, is_one_group = [names.index(name) for name in updaters], len(names) <= swarm.config.settings.group_size
    for _ in range(5 * round_count):
        changes = [swarm.devices[name].get_estimate().tensors["w"][indexes] - 1 for name in observers]
        np.testing.assert_allclose(changes, 10 / len(names), rtol=0.01 if is_one_group or observers == names else 0.1)
        swarm.run_rounds(0.2)


@for_each_swarm
@pytest.mark.parametrize("upload_mode", ["masked", "plain"])
@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
def test_each_update_counts_once_throughout_the_return_of_its_owner(names, group_size, fault, upload_mode):
    swarm, survivors, _, end_fault = recover_updates(names, group_size, fault, upload_mode=upload_mode)
    end_fault()
    assert_stays_at_average(swarm, names, survivors, survivors, 30)
    assert_stays_at_average(swarm, names, survivors, names, 1)
    assert not any(key.is_compensation for each in swarm.devices.values() for key in each.state.outboxes)


@for_each_swarm
@pytest.mark.parametrize("change", ["uninstall", "kill", "suspend", "restart and suspend", "leave"])
def test_a_member_that_is_absent_at_the_return_changes_no_coefficient_and_is_not_exposed(names, group_size, change):
    swarm, survivors, (*_, member), end_fault = recover_updates(names, group_size)
    if change == "uninstall":
        swarm.destroy_disk(member)
    elif change == "kill":
        swarm.devices[member].stop()
    else:
        if change == "restart and suspend":
            restart_peer(swarm, member)
            swarm.run_rounds(6)
        complete_handover(swarm, member, is_permanent=change == "leave")
    swarm.run_rounds(4)
    end_fault()
    assert_stays_at_average(swarm, names, survivors, set(survivors) - {member})
    if change not in ("uninstall", "leave"):
        swarm.devices[member].start()
        assert_stays_at_average(swarm, names, survivors, survivors)
        assert sum_counter(swarm, "exposed_uploads") == 0
    assert swarm.oracle.record_counts["UploadUnsealed"] == 0


def test_a_gossip_partner_that_is_uninstalled_before_the_return_changes_no_coefficient():
    names = "abcdefghijkl"
    swarm, survivors, members, end_fault = recover_updates(names, 7)
    partner = next(name for name in list_owners(swarm) if name not in members)
    swarm.destroy_disk(partner)
    end_fault()
    assert_stays_at_average(swarm, names, survivors, set(survivors) - {partner})


@pytest.mark.parametrize(
    ("names", "group_size"),
    [("abcdef", 48), pytest.param("abcdefghijkl", 7, marks=pytest.mark.xfail(reason="W102", raises=AssertionError))],
)
def test_uploads_that_the_owner_never_read_do_not_count_twice_during_its_return(names, group_size):
    swarm, owner, survivors = start_updates(names, group_size=group_size)
    swarm.network.intercept = lambda _, receiver, message: (
        None if receiver == owner and isinstance(message, MaskedUpload) else message
    )
    swarm.run_rounds(0.35)
    swarm.devices[owner].stop()
    swarm.network.intercept = None
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS + 2)
    assert any(swarm.devices[name].get_status().counters.get("shares_compensated") for name in survivors)
    swarm.devices[owner].start()
    assert_stays_at_average(swarm, names, survivors, survivors)


def test_members_that_suspend_and_resume_after_a_recovery_add_no_part_again():
    swarm, survivors, members, _ = recover_updates("abcdef", 48)
    collector = find_collector(swarm, members)
    for name in (each for each in members if each != collector):
        complete_handover(swarm, name, is_permanent=False)
        swarm.devices[name].start()
        swarm.run_rounds(4)
    assert_stays_at_average(swarm, "abcdef", survivors, survivors)


def find_collector(swarm, names):
    owners = {name: get_protocol(swarm, name).mixer.recovery._owners.values() for name in names}
    return next(name for name in names if any(each.outage and each.outage.collector for each in owners[name]))


@pytest.mark.parametrize("restarts_collector", [False, True])
def test_a_member_that_is_killed_during_the_delay_compensates_its_own_part(restarts_collector):
    swarm, owner, survivors = start_updates("abcdef", small_batch_policy="hold")
    swarm.run_rounds(0.85)
    swarm.devices[owner].stop()
    swarm.run_rounds(10)
    collector = find_collector(swarm, survivors)
    others = [name for name in survivors if name != collector]
    for _ in range(2):
        restart_peer(swarm, collector if restarts_collector else others[0])
        swarm.run_rounds(5)
    swarm.run_rounds(DELAYED_RECOVERY_ROUNDS)
    assert_stays_at_average(swarm, "abcdef", survivors, survivors, 1)
    swarm.destroy_disk(collector)
    swarm.devices[owner].start()
    swarm.run_rounds(16)
    assert_stays_at_average(swarm, "abcdef", survivors, others, 1)
