"""Directories that pushsum 0.3 wrote open whole. If this fails, fix the code; never replace the fixture."""

import json

import numpy as np

from pushsum.ledger.weights import to_float
from pushsum.storage.store import read_state
from tests.storage.archives import convert_to_json
from tests.storage.simulated_swarm import SimulatedSwarm
from tests.storage.support import (
    FIXTURE_DIRECTORY,
    assert_totals_equal,
    audit_disks,
    compute_error,
    describe_disk,
    load_archive,
    serialize_state,
)


def test_each_log_replays_to_the_snapshot_that_the_release_derived_from_it():
    disks, expected = load_archive("release3", FIXTURE_DIRECTORY)
    for name, description in expected["peers"].items():
        assert serialize_state(read_state(disks[name])) == serialize_state(read_state(disks[f"{name}-snapshot"]))
        assert json.loads(json.dumps(describe_disk(disks[name]), default=convert_to_json)) == description


def test_the_swarm_resumes_and_converges_to_the_average_of_its_saved_mass():
    all_disks, expected = load_archive("release3", FIXTURE_DIRECTORY)
    disks = {name: all_disks[name] for name in expected["peers"] if not read_state(all_disks[name]).has_left}
    swarm = SimulatedSwarm(expected["peers"])
    peers = [swarm.start_peer(disk, f"{name}:7400", ["a:7400"]) for name, disk in disks.items()]
    swarm.run_rounds(60)
    target = np.array(expected["mass"]) / to_float(expected["weight_units"])
    assert max(compute_error(peer.get_estimate(), target) for peer in peers) <= 1e-3
    for peer in peers:
        peer.stop()
    assert_totals_equal(disks.values(), expected)
    assert audit_disks(disks.values()).is_balanced
