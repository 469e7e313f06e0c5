"""The revocation list among running peers."""

import contextlib
import time

import numpy as np
import pytest

from pushsum import CredentialsError, Peer
from pushsum.network.authority import open_authority


@pytest.fixture
def open_peer(swarm, tmp_path):
    """Return a function that opens the peer `name`, enrolling it on first use."""
    with contextlib.ExitStack() as stack:

        def open_named_peer(name, *seed_peers, listen="127.0.0.1:0"):
            path = swarm.directory / f"{name}.credentials"
            if not path.exists():
                swarm.enroll_device(name)
            seeds = [peer.address for peer in seed_peers]
            peer = Peer(tmp_path / name, credentials=path, model={"a": np.ones(2)}, listen=listen, seeds=seeds)
            return stack.enter_context(peer)

        yield open_named_peer


def revoke_device(swarm, name):
    with open_authority(swarm.directory) as authority:
        return authority.revoke_devices([name]).data


def wait_until(condition):
    while not condition():
        time.sleep(0.02)


def wait_for_list(data_directory, data):
    path = data_directory / "revocations.crl"
    wait_until(lambda: path.exists() and path.read_bytes() == data)


def test_list_given_to_one_peer_reaches_all_and_isolates_the_device(swarm, open_peer, tmp_path):
    first = open_peer("first")
    peers = [first, open_peer("second", first), open_peer("dial-only", first, listen=None)]
    stolen, offline = open_peer("stolen", first), open_peer("offline", first)
    for peer in (*peers, stolen, offline):
        wait_until(lambda peer=peer: peer.get_status().counters.get("shares_received"))
    offline.close()
    empty_list = (swarm.directory / "revocations.crl").read_bytes()
    data = revoke_device(swarm, "stolen")
    first.install_revocation_list(data)
    first.install_revocation_list(empty_list)
    open_peer("offline")
    for name in ("first", "second", "dial-only", "offline", "stolen"):
        wait_for_list(tmp_path / name, data)
    wait_until(lambda: "(stolen) is revoked" in (stolen.get_status().last_refusal or ""))

    stolen.submit_update({"a": np.full(2, 1e6)}, update_id="after-revocation")
    round_index = stolen.get_status().round_index
    wait_until(lambda: stolen.get_status().round_index > round_index + 10)
    for peer in peers:
        np.testing.assert_allclose(peer.get_estimate().tensors["a"], 1, rtol=1e-3)
    stolen.close()
    with pytest.raises(CredentialsError, match="revoked"):
        open_peer("stolen")


def test_new_credentials_carry_the_list_and_a_restart_keeps_it(swarm, open_peer, tmp_path):
    first = open_peer("first")
    swarm.enroll_device("stolen")
    data = revoke_device(swarm, "stolen")
    with open_peer("new", first):
        wait_for_list(tmp_path / "first", data)
    first.close()
    first = open_peer("first")
    open_peer("stolen", first)
    wait_for_list(tmp_path / "stolen", data)
    assert first.get_status().counters.get("shares_received", 0) == 0


def test_list_of_another_swarm_is_refused_and_a_damaged_file_is_ignored(swarm_factory, open_peer, tmp_path, caplog):
    other_swarm = swarm_factory()
    other_swarm.enroll_device("first")
    with open_peer("first") as peer, pytest.raises(CredentialsError, match="not signed by the authority"):
        peer.install_revocation_list(revoke_device(other_swarm, "first"))
    assert not (tmp_path / "first" / "revocations.crl").exists()
    (tmp_path / "first" / "revocations.crl").write_bytes(b"damaged")
    open_peer("first")
    assert "ignoring" in caplog.text
