"""Creates format2_pairs.txz. Copy it to commit 7888a9b, and run `python -m tests.storage.create_pairs_fixture`."""

import random

from pushsum.storage.store import read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from tests.protocol.support import create_swarm
from tests.storage.archives import write_archive
from tests.storage.support import FIXTURE_DIRECTORY, compute_totals


def create_fixture():
    swarm = create_swarm("abcd", workload=MarkedWorkload({"w": 70}, "float32", 10, 0), mixing="pairs")
    for name in swarm.devices:
        swarm.submit_update(name)
    assert swarm.run_rounds(3, lambda: any(device.state.outboxes for device in swarm.devices.values()))
    swarm.submit_update("a")
    directories = {name: device.disk.get_contents() for name, device in swarm.devices.items()}
    disks = [SimulatedDisk(random.Random(0), name, contents) for name, contents in directories.items()]
    assert any(read_state(disk).outboxes for disk in disks)
    assert all(read_state(disk).holding.sums for disk in disks)
    total = swarm.oracle.compute_total(swarm.oracle.list_live())
    assert total.weight == compute_totals(disks)[1]
    write_archive(FIXTURE_DIRECTORY / "format2_pairs", directories, {"mass": total.mass, "weight_units": total.weight})


if __name__ == "__main__":
    create_fixture()
