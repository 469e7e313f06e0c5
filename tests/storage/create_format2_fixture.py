"""Creates format2.txz for test_format2.py: `python -m tests.storage.create_format2_fixture`.

Run it in a checkout of commit 7888a9b. Never replace the fixture, since it stands for directories that users hold.
"""

import random

from pushsum.storage.ledger_format import LedgerStore, read_state

from pushsum.storage.store import MARKER_NAME, STATE_NAME
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from tests.protocol.support import add_peer, create_swarm, fill_tensor
from tests.storage.archives import write_archive
from tests.storage.support import FIXTURE_DIRECTORY, compute_totals, describe_disk


def run_swarm():
    """Return the disks of a swarm that had updates, restarts, a leaver, a clone and a partition."""
    swarm = create_swarm("abcd", workload=MarkedWorkload({"w": 70}, "float32", 10, 0))
    add_peer(swarm, "e", None, adopt=True)
    swarm.run_rounds(4)
    devices, backup = dict(swarm.devices), swarm.take_backup("b")
    for name in "abcde":
        swarm.submit_update(name)
    swarm.run_rounds(2)
    devices["c"].hand_over(300, is_permanent=True)
    swarm.add_host("f", ["a"])
    devices["f"] = swarm.restore_backup(backup, "f")
    devices["f"].start()
    swarm.run_rounds(8)
    swarm.submit_update("a", fill_tensor(swarm.workload.create_update(0), 0.5))
    assert swarm.run_rounds(3, lambda: devices["a"].state.outboxes)
    swarm.network.set_partition(["a"])
    swarm.run_rounds(35)
    swarm.network.set_partition([])
    devices["d"].stop(is_power_lost=True)
    devices["d"].start()
    swarm.run_rounds(10)
    for name in "abde":
        swarm.submit_update(name)
    assert swarm.run_rounds(3, lambda: any(device.state.outboxes for device in devices.values()))
    return {name: SimulatedDisk(random.Random(0), name, each.disk.get_contents()) for name, each in devices.items()}


def replace_log_by_snapshot(disk):
    blobs = {name: data for name, data in disk.get_contents().items() if name not in (STATE_NAME, MARKER_NAME)}
    copy = SimulatedDisk(random.Random(0), contents=blobs)
    LedgerStore(copy).create(read_state(disk))
    return copy


def create_fixture():
    disks = run_swarm()
    mass, weight = compute_totals(disks.values())
    peers = {name: describe_disk(disk) for name, disk in disks.items()}
    disks |= {f"{name}-snapshot": replace_log_by_snapshot(disk) for name, disk in disks.items()}
    directories = {name: disk.get_contents() for name, disk in disks.items()}
    write_archive(FIXTURE_DIRECTORY / "format2", directories, {"peers": peers, "mass": mass, "weight_units": weight})


if __name__ == "__main__":
    create_fixture()
