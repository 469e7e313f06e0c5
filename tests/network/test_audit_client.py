import contextlib

import pytest

from pushsum import Peer, PeerUnavailableError
from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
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
            assert report.unreachable == ()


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


def test_peer_that_has_left_is_not_unreachable(swarm, credentials_path, tmp_path):
    with run_peers(swarm, tmp_path) as peers:
        peers[2].leave()
        report = audit_swarm(load_credentials(credentials_path), [peers[0].address, peers[1].address])
        assert report.is_balanced and not report.is_provisional
        assert (report.peer_count, report.live_weight, report.unreachable) == (2, 7.0, ())


def test_silence_past_the_departure_timeout_is_final(swarm_factory, tmp_path):
    swarm = swarm_factory(departure_timeout_s=0.2)
    credentials = load_credentials(swarm.enroll_device())
    with run_peers(swarm, tmp_path) as peers:
        peers[2].close()
        wait_until(lambda: not audit_swarm(credentials, [peers[0].address]).is_provisional)
        report = audit_swarm(credentials, [peers[0].address])
        assert report.is_balanced and report.departed_weight > 0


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
