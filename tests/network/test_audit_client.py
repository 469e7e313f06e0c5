import contextlib
from dataclasses import replace

import pytest

from pushsum import Peer, PeerUnavailableError
from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
from pushsum.network.audit_reports import compute_audit, decode_report
from pushsum.peer.holdings import read_ledger_report
from tests.peer.support import create_model, wait_for_average, wait_until


@contextlib.contextmanager
def run_peers(swarm, directory, last_listen="127.0.0.1:0"):
    """Yield three mixed peers with weights 1, 2 and 4."""
    with contextlib.ExitStack() as stack:
        peers = []
        for index, listen in enumerate(["127.0.0.1:0", "127.0.0.1:0", last_listen]):
            peer = Peer(
                directory / str(index),
                credentials=swarm.enroll_device(),
                model=create_model(7.0 * index),
                weight=2**index,
                listen=listen,
                seeds=[peer.address for peer in peers],
            )
            peers.append(stack.enter_context(peer))
        wait_for_average(peers, 10.0)
        yield peers


def test_running_swarm_balances_from_one_seed_under_two_names(swarm, credentials_path, tmp_path):
    with run_peers(swarm, tmp_path) as peers:
        seeds = [peers[0].address, peers[0].address.replace("127.0.0.1", "localhost")]
        for index in range(5):
            peers[1].submit_update(create_model(1.0), update_id=str(index))
            report = audit_swarm(load_credentials(credentials_path), seeds)
            assert report.is_balanced and not report.is_provisional
            assert (report.peer_count, report.joined_weight, report.live_weight) == (3, 7.0, 7.0)
            assert (report.averaged_weight, report.unreachable) == (7.0, ())


def test_stopped_peer_is_unreachable_unless_its_directory_is_added(swarm, credentials_path, tmp_path):
    credentials = load_credentials(credentials_path)
    with run_peers(swarm, tmp_path) as peers:
        peers[2].close()
        report = audit_swarm(credentials, [peers[0].address])
        assert report.is_balanced and report.is_provisional
        assert (report.peer_count, report.joined_weight, report.unreachable) == (2, 7.0, (peers[2].address,))
        stopped_reports = [read_ledger_report(tmp_path / "2"), peers[1].get_ledger_report()]
        report = audit_swarm(credentials, [peers[0].address], stopped_reports=stopped_reports)
        assert report.is_balanced and not report.is_provisional
        assert (report.peer_count, report.live_weight, report.unreachable) == (3, 7.0, ())


def test_suspended_peer_is_provisional_also_after_its_neighbor_has_restarted(swarm, credentials_path, tmp_path):
    credentials = load_credentials(credentials_path)
    with run_peers(swarm, tmp_path, last_listen=None) as peers:
        peer_id = peers[2].get_status().peer_id
        peers[2].suspend()
        report = audit_swarm(credentials, [peers[0].address])
        assert (report.is_provisional, report.unreachable) == (True, (f"{peer_id} (not public)",))
        peers[1].leave()
        peers[0].close()
        options = {"credentials": swarm.enroll_device(), "listen": "127.0.0.1:0", "seeds": []}
        with Peer(tmp_path / "0", **options) as restarted:
            report = audit_swarm(credentials, [restarted.address])
        assert (report.is_provisional, report.live_weight, report.departed_weight) == (True, 1.0, 6.0)


def test_peer_that_has_left_is_not_unreachable(swarm, credentials_path, tmp_path):
    with run_peers(swarm, tmp_path) as peers:
        peers[2].leave()
        report = audit_swarm(load_credentials(credentials_path), [peers[0].address, peers[1].address])
        assert report.is_balanced and not report.is_provisional
        assert (report.peer_count, report.live_weight, report.departed_weight, report.unreachable) == (2, 3.0, 4.0, ())


def test_silence_past_the_departure_timeout_is_final(swarm_factory, tmp_path):
    swarm = swarm_factory(departure_timeout_s=0.2)
    credentials = load_credentials(swarm.enroll_device())
    with run_peers(swarm, tmp_path) as peers:
        peers[2].close()
        wait_until(lambda: not audit_swarm(credentials, [peers[0].address]).is_provisional)
        report = audit_swarm(credentials, [peers[0].address])
        assert report.is_balanced and (report.live_weight, report.departed_weight) == (3.0, 4.0)


def test_dial_only_peer_is_read_through_a_neighbor_and_is_unreachable_once_stopped(swarm, credentials_path, tmp_path):
    with run_peers(swarm, tmp_path, last_listen=None) as peers:
        report = audit_swarm(load_credentials(credentials_path), [peers[0].address])
        assert report.is_balanced and not report.is_provisional
        assert (report.peer_count, report.live_weight, report.unreachable) == (3, 7, ())
        peer_id = peers[2].get_status().peer_id
        peers[2].close()
        report = audit_swarm(load_credentials(credentials_path), [peers[0].address])
        assert report.is_balanced and report.is_provisional
        assert report.unreachable == (f"{peer_id} (not public)",)


def test_auditor_from_another_swarm_is_told_why(swarm, swarm_factory, tmp_path):
    with run_peers(swarm, tmp_path) as peers, pytest.raises(PeerUnavailableError, match="another swarm"):
        audit_swarm(load_credentials(swarm_factory().enroll_device()), [peers[0].address])


def test_weight_that_is_counted_twice_or_misreported_is_a_mismatch(swarm, tmp_path):
    with run_peers(swarm, tmp_path) as peers:
        wait_until(lambda: len(peers[0].get_ledger_report().joins) == 3)
        report = peers[0].get_ledger_report()
    audit = compute_audit([report])
    assert audit.is_balanced
    assert (audit.joined_weight, audit.live_weight, audit.departed_weight, audit.averaged_weight) == (7, 1, 6, 7)
    misreported = compute_audit([replace(report, joined_weight=3 * report.joined_weight)])
    assert (misreported.weight_error, misreported.departed_weight, misreported.is_balanced) == (2, 6, False)
    excess = replace(report, stripe_weights=(*report.stripe_weights[1:], report.stripe_weights[0] + 1))
    assert "averages over the weight" in compute_audit([excess]).mismatches[0]
    # The excess may be the weight of a join that has yet to arrive.
    assert compute_audit([replace(excess, unknown_author_ids=("0" * 16,))]).is_balanced


def test_an_auditor_receives_equal_maps_of_joins_once(swarm, credentials_path, tmp_path, monkeypatch):
    def record_report(data):
        join_counts.append(len((report := decode_report(data)).joins))
        return report

    join_counts = []
    monkeypatch.setattr("pushsum.network.audit_client.decode_report", record_report)
    with run_peers(swarm, tmp_path, last_listen=None) as peers:
        wait_until(lambda: all(peer.get_status().member_count == 3 for peer in peers))
        report = audit_swarm(load_credentials(credentials_path), [peers[0].address])
    assert (report.peer_count, report.joined_weight, report.is_balanced) == (3, 7, True)
    assert join_counts[0] == sum(join_counts) == 3
