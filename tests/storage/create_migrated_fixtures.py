"""Creates the archives in migrated/: swarms of disk format 1 that pushsum 0.2 migrated, and left with staged shares.

Copy it into a checkout of commit 7888a9b, and run `python -m tests.storage.create_migrated_fixtures` there.
"""

from tests.storage.simulated_swarm import SimulatedSwarm

from tests.storage.archives import write_archive
from tests.storage.support import FIXTURE_DIRECTORY, load_archive


def create_fixture(name):
    disks, expected = load_archive(name)
    for disk_name, peer in expected["peers"].items():
        # Each peer runs alone, so that no share settles.
        if not peer["has_left"]:
            swarm = SimulatedSwarm()
            swarm.start_peer(disks[disk_name], peer["address"])
            swarm.run_rounds(1)
    contents = {disk_name: disk.get_contents() for disk_name, disk in disks.items()}
    write_archive(FIXTURE_DIRECTORY / "migrated" / name, contents, {})


if __name__ == "__main__":
    for archive_name in ("in_flight", "stripes"):
        create_fixture(archive_name)
