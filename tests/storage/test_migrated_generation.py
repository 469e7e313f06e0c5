"""Shares that were open in disk format 1 count for their weight alone in a new generation."""

from functools import partial

import numpy as np
import pytest

from pushsum.ledger.generations import decode_generation, encode_model
from pushsum.ledger.totals import DiskTotals
from pushsum.ledger.weights import to_float
from pushsum.storage.store import read_blob, read_state
from tests.storage.simulated_swarm import SimulatedSwarm
from tests.storage.support import audit_disks, load_archive
from tests.storage.test_migrated_swarm import load_live_disks, start_peers


def assert_mass_is_weight_times_model(disks, expected_weight):
    totals = DiskTotals(read_state(disks[0]))
    for disk in disks:
        totals.add_disk(read_state(disk), partial(read_blob, disk))
    mass, weight = totals.compute_totals()
    assert to_float(weight) == audit_disks(disks).live_weight == expected_weight
    np.testing.assert_allclose(mass, 7 * expected_weight, rtol=1e-12)


@pytest.mark.parametrize("archive_name", ["in_flight", "stripes"])
def test_staged_shares_settle_after_a_switch(archive_name):
    disks, expected, swarm = load_live_disks(archive_name), load_archive(archive_name)[1], SimulatedSwarm()
    assert any(read_state(disk).staged for disk in disks.values())
    weight = audit_disks(list(disks.values())).live_weight
    content, pieces = encode_model({"new": np.full(5, 7.0)})
    for round_count in (0, 20):
        peers = start_peers(swarm, disks, expected).values()
        for peer in peers:
            peer.node.run_batch(lambda core, now: core.announce_generation(decode_generation(1, content), now, pieces))
            peer.node.run_batch()
        swarm.run_rounds(round_count)
        for peer in peers:
            peer.stop()
        assert_mass_is_weight_times_model(list(disks.values()), weight)
    assert audit_disks(list(disks.values())).in_flight_weight == 0
