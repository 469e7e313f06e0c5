"""The revocation list among running peers."""

import pytest

from pushsum import CredentialsError
from pushsum.identity.authority import open_authority
from tests.peer.support import create_model, is_near, wait_until


def revoke_device(swarm, name):
    with open_authority(swarm.directory) as authority:
        return authority.revoke_devices([name]).data


def wait_for_list(data_directory, data):
    path = data_directory / "revocations.crl"
    wait_until(lambda: path.exists() and path.read_bytes() == data)


def test_list_given_to_one_peer_reaches_all_and_isolates_the_device(swarm, open_peer, tmp_path):
    first = open_peer("first")
    peers = [
        first,
        open_peer("second", seeds=[first.address]),
        open_peer("dial-only", seeds=[first.address], listen=None),
    ]
    stolen, offline = open_peer("stolen", seeds=[first.address]), open_peer("offline", seeds=[first.address])
    for peer in (*peers, stolen, offline):
        wait_until(lambda peer=peer: peer.get_status().is_current and peer.get_status().contact_count)
    offline.close()
    empty_list = (swarm.directory / "revocations.crl").read_bytes()
    data = revoke_device(swarm, "stolen")
    first.install_revocation_list(data)
    first.install_revocation_list(empty_list)
    open_peer("offline")
    for name in ("first", "second", "dial-only", "offline", "stolen"):
        wait_for_list(tmp_path / name, data)
    wait_until(lambda: "(stolen) is revoked" in (stolen.get_status().last_refusal or ""))

    stolen.submit_update(create_model(1e6), update_id="after-revocation")
    round_index = stolen.get_status().round_index
    wait_until(lambda: stolen.get_status().round_index > round_index + 10)
    for peer in peers:
        assert is_near(peer.get_estimate().tensors, 0)
    stolen.close()
    with pytest.raises(CredentialsError, match="revoked"):
        open_peer("stolen")


def test_new_credentials_carry_the_list_and_a_restart_keeps_it(swarm, open_peer, tmp_path):
    first = open_peer("first")
    open_peer("stolen").close()
    data = revoke_device(swarm, "stolen")
    with open_peer("new", seeds=[first.address]):
        wait_for_list(tmp_path / "first", data)
    first.close()
    first = open_peer("first")
    open_peer("stolen", seeds=[first.address])
    wait_for_list(tmp_path / "stolen", data)
    assert "(stolen) is revoked" in first.get_status().last_refusal


def test_list_of_another_swarm_is_refused(swarm_factory, open_peer, tmp_path):
    other_swarm = swarm_factory()
    other_swarm.enroll_device("first")
    with open_peer("first") as peer, pytest.raises(CredentialsError, match="not signed by the authority"):
        peer.install_revocation_list(revoke_device(other_swarm, "first"))
    assert not (tmp_path / "first" / "revocations.crl").exists()


def test_damaged_saved_list_stops_the_start_until_it_is_replaced(swarm, open_peer, tmp_path):
    open_peer("first").close()
    path = tmp_path / "first" / "revocations.crl"
    path.write_bytes(b"damaged")
    with pytest.raises(CredentialsError, match=r"revocations\.crl is damaged.*replace"):
        open_peer("first")
    path.write_bytes((swarm.directory / "revocations.crl").read_bytes())
    assert open_peer("first").get_status().phase == "active"
