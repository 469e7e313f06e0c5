"""Creates release3.txz. Copy it to commit 923b7ee, and run `python -m tests.storage.create_release3_fixture`."""

import random

from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.support import add_peer, create_swarm, list_owners, restart_peer, wait_for_delivery, wait_until
from tests.storage.archives import write_archive
from tests.storage.create_format2_fixture import replace_log_by_snapshot
from tests.storage.support import FIXTURE_DIRECTORY, compute_totals, describe_disk


def run_swarm():
    """Return the devices of a swarm that had expired records, a restore, leaves, idle starts and shares in doubt."""
    swarm = create_swarm("abcde", workload=MarkedWorkload({"w": 70}, "float32", 1, 0))
    add_peer(swarm, "f", None, adopt=True)
    restart_peer(swarm, "a")
    wait_for_convergence(swarm)
    for device in swarm.devices.values():
        device.node.is_paused = True
    swarm.scheduler.run_for(31 * 86400.0)
    for device in swarm.devices.values():
        device.node.resume()
    backup = swarm.take_backup("b")
    for name in "abcdef":
        swarm.submit_update(name)
    wait_for_convergence(swarm)
    swarm.restore_backup(backup, "b").start()
    for name in "ccd":
        restart_peer(swarm, name)
    wait_for_convergence(swarm)
    devices = dict(swarm.devices)
    complete_handover(swarm, "c", is_permanent=True)
    devices["d"].hand_over(300, is_permanent=True)
    wait_until(swarm, lambda: not devices["d"].state.ledger.inboxes)
    restart_peer(swarm, "d")
    wait_for_convergence(swarm)
    complete_handover(swarm, "e", is_permanent=False)
    devices["e"].start()
    devices["e"].stop()
    for name in "abdf":
        swarm.submit_update(name)
    wait_for_delivery(swarm, "upload", is_lost=True)
    devices[list_owners(swarm)[0]].stop(is_power_lost=True)
    swarm.run_rounds(35)
    assert any(outbox.archived for device in devices.values() for outbox in device.state.outboxes.values())
    return devices


def create_fixture():
    disks = {
        name: SimulatedDisk(random.Random(0), name, each.disk.get_contents()) for name, each in run_swarm().items()
    }
    mass, weight = compute_totals(disks.values())
    peers = {name: describe_disk(disk) for name, disk in disks.items()}
    disks |= {f"{name}-snapshot": replace_log_by_snapshot(disk) for name, disk in disks.items()}
    directories = {name: disk.get_contents() for name, disk in disks.items()}
    write_archive(FIXTURE_DIRECTORY / "release3", directories, {"peers": peers, "mass": mass, "weight_units": weight})


if __name__ == "__main__":
    create_fixture()
