"""Commands name the true cause of a failure, and read a fleet whose settings conflict with their credentials."""

import shutil

import pytest

from pushsum import Peer, PeerUnavailableError, fetch_estimate
from pushsum.identity.authority import enroll_device, open_authority
from tests.peer.support import TIMEOUT_S, create_model, is_near


def sign_app_value(directory, value):
    with open(directory / "swarm.toml", "a") as file:
        file.write(f"\n[app]\nvalue = {value}\n")
    with open_authority(directory) as authority:
        authority.sign_settings()


def test_a_client_with_conflicting_settings_reads_the_estimate(swarm, tmp_path):
    shutil.copytree(swarm.directory, tmp_path / "copy")
    sign_app_value(swarm.directory, 1)
    sign_app_value(tmp_path / "copy", 2)
    enroll_device(tmp_path / "copy", "reader", tmp_path / "reader")
    with Peer(
        tmp_path / "peer", credentials=swarm.enroll_device(), model=create_model(3.0), listen="127.0.0.1:0"
    ) as peer:
        estimate = fetch_estimate(credentials=tmp_path / "reader", seeds=[peer.address], timeout_s=TIMEOUT_S)
    assert is_near(estimate.tensors, 3.0)


def test_an_unavailable_peer_is_not_blamed_on_the_swarm_directory(swarm):
    with pytest.raises(PeerUnavailableError), open_authority(swarm.directory):
        raise PeerUnavailableError("no response")
