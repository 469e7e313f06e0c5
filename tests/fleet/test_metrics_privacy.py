"""Which names a reader of fleet metrics gets. Window 6 covers swarm rounds 0 to 6, and finishes in round 18."""

import pytest

from pushsum.errors import ProtocolError
from pushsum.fleet.metrics_window import CONTRIBUTOR_BIT_COUNT, WindowMass, decode_share
from pushsum.wire.messages.metrics import MetricShare
from tests.fleet.test_metrics_aggregation import (
    create_fleet,
    read_windows,
    record_losses,
    record_metric,
    run_until_round,
)
from tests.protocol.support import get_protocol, restart_peer

LARGE_FLEET = "abcdefghij"


def list_peers_with_distinct_bits(swarm):
    bit_indexes = {
        name: get_protocol(swarm, name).state.ledger.peer_id % CONTRIBUTOR_BIT_COUNT for name in swarm.devices
    }
    return list({bit_index: name for name, bit_index in bit_indexes.items()}.values())


@pytest.mark.parametrize(
    ("peer_count", "contributor_count", "is_reported"), [(7, 1, True), (8, 1, False), (8, 2, False), (8, 3, True)]
)
def test_a_name_needs_three_contributors_from_eight_peers_on(peer_count, contributor_count, is_reported):
    swarm = create_fleet(LARGE_FLEET[:peer_count])
    expected_mean = record_losses(swarm, list_peers_with_distinct_bits(swarm)[:contributor_count])
    for name in swarm.devices:
        record_metric(swarm, name, "common", 5, 1)
    run_until_round(swarm, 18.1)
    for name in swarm.devices:
        window = read_windows(swarm, name)[6]
        means = {key: value.mean for key, value in window.metrics.items()}
        assert means == pytest.approx({"common": 5} | ({"loss": expected_mean} if is_reported else {}), rel=1e-3)
        assert window.has_omitted_names != is_reported


def test_a_peer_that_hands_over_and_restarts_within_a_window_is_one_contributor():
    swarm = create_fleet(LARGE_FLEET)
    for swarm_round in range(6, 12):
        run_until_round(swarm, swarm_round + 0.5)
        record_metric(swarm, "j", "loss", 7, 1)
        swarm.devices["j"].call(lambda core, now: core.hand_over_metrics(now))
        swarm.run_rounds(0.1)
        restart_peer(swarm, "j")
    run_until_round(swarm, 24.1)
    window = read_windows(swarm, "a")[12]
    assert (window.metrics, window.has_omitted_names) == ({}, True)


def test_a_small_side_of_a_partition_is_no_trial_swarm_even_for_a_reader_without_history():
    swarm = create_fleet(LARGE_FLEET)
    run_until_round(swarm, 19)
    swarm.network.set_partition("ab")
    restart_peer(swarm, "a")
    run_until_round(swarm, 31)
    record_metric(swarm, "b", "loss", 7, 1)
    run_until_round(swarm, 48.1)
    window = read_windows(swarm, "a")[36]
    assert (window.peer_count, window.metrics, window.has_omitted_names) == (2, {}, True)


@pytest.mark.parametrize("name_hashes", [b"", bytes(3), bytes(8)])
def test_a_share_needs_one_name_hash_for_each_value(name_hashes):
    with pytest.raises(ProtocolError, match="metric share"):
        decode_share(MetricShare((WindowMass(6, 6).encode([1]),), name_hashes))
