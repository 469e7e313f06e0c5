"""Creates a data directory for test_format.py: `python -m tests.storage.create_format_fixture OUTPUT_DIRECTORY`.

Run it once for each new format version. Never replace an existing fixture: it stands for directories that users hold.
"""

import contextlib
import dataclasses
import json
import sys
from pathlib import Path

from pushsum.ledger.transitions import apply_record
from pushsum.protocol.effects import Effects
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import Store
from tests.protocol.harness import RECORD_SERIALIZER, Disk, create_swarm, stop_at


def create_fixture(output_directory):
    swarm = create_swarm("abcd", mixing="groups")
    swarm.run_rounds(3)
    for name in "abcd":
        swarm.submit_update(name, "in the snapshot", ord(name) / 100)
    snapshot_record_counts = {name: len(disk.records) for name, disk in swarm.disks.items()}
    for name in "abcd":
        swarm.cut_power(name)
        swarm.start(name)
        swarm.submit_update(name, "in the log", -ord(name) / 50, checkpoint=b"trainer")
    swarm.run_rounds(6)
    _, receiver = stop_at(swarm, "Commit")
    disk, state = swarm.disks[receiver], swarm.cores[receiver].state
    write_directory(output_directory / "peer", disk, snapshot_record_counts[receiver])
    expected = {
        "weight_units": state.compute_weight(),
        "open_share_ids": sorted(key for key, share in state.incoming.items() if share.mass is not None),
        "receipts": [dataclasses.asdict(receipt) for receipt in state.receipts.recent.values()],
        "mass": state.compute_mass().tolist(),
    }
    (output_directory / "expected.json").write_text(json.dumps(expected) + "\n")


def write_directory(data_directory, disk, snapshot_record_count):
    state = Disk(disk.snapshot, disk.records[:snapshot_record_count]).read_state()
    with contextlib.closing(Store(LocalDirectory(data_directory))) as store:
        store.create(state)
        for name, blob in disk.blobs.items():
            store.save_blob(name, [blob])
        for encoded_record in disk.records[snapshot_record_count:]:
            record = RECORD_SERIALIZER.decode(bytearray(encoded_record))
            apply_record(state, record)
            store.save(Effects([record]), state)


if __name__ == "__main__":
    create_fixture(Path(sys.argv[1]))
