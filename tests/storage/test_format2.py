"""Committed directories of format 2 open whole. If this fails, add a migration; never replace a released fixture."""

import json

from pushsum.storage.store import read_state
from tests.storage.archives import convert_to_json
from tests.storage.simulated_swarm import SimulatedSwarm
from tests.storage.support import FIXTURE_DIRECTORY, assert_totals_equal, audit_disks, describe_disk, load_archive


def test_logs_and_snapshots_are_read_bit_for_bit():
    disks, expected = load_archive("format2", FIXTURE_DIRECTORY)
    for name, description in expected["peers"].items():
        for disk in (disks[name], disks[f"{name}-snapshot"]):
            assert json.loads(json.dumps(describe_disk(disk), default=convert_to_json)) == description


def test_peers_start_and_extend_their_logs():
    all_disks, expected = load_archive("format2", FIXTURE_DIRECTORY)
    disks = [all_disks[name] for name in expected["peers"]]
    assert_totals_equal(disks, expected)
    swarm = SimulatedSwarm(expected["peers"])
    for disk in disks:
        if not read_state(disk).has_left:
            swarm.start_peer(disk, None).stop()
    assert_totals_equal(disks, expected)
    assert audit_disks(disks).is_balanced
