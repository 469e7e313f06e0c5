"""A revoked peer causes no traffic, and a full revocation list blocks no revocation."""

import shutil

import pytest

from pushsum import CredentialsError, InvalidInputError, Shaping
from pushsum.identity import authority
from tests.peer.support import wait_until
from tests.peer.test_revocation import revoke_device


def wait_for_rounds(peer, round_count):
    round_index = peer.get_status().round_index
    wait_until(lambda: peer.get_status().round_index >= round_index + round_count)


def test_a_peer_that_knows_of_its_revocation_starts_no_handshake(swarm, open_peer):
    seed = open_peer()
    stolen = open_peer("stolen", seeds=[seed.address], listen=None)
    seed.install_revocation_list(revoke_device(swarm, "stolen"))
    wait_until(lambda: stolen.get_status().credentials_error)
    handshake_count = stolen.get_status().counters["handshakes"]
    wait_for_rounds(stolen, 40)
    # One dial may have been under way.
    assert stolen.get_status().counters["handshakes"] <= handshake_count + 1


def test_a_revoked_peer_receives_a_long_list_over_a_slow_link(swarm, open_peer):
    seed = open_peer(shaping=Shaping(bandwidth_bits_per_s=400_000))
    open_peer("stolen").close()
    with open(swarm.directory / "devices" / "stolen", "a") as file:
        file.writelines(f"{(2 << 125) + offset:x}\n" for offset in range(6_000))
    seed.install_revocation_list(revoke_device(swarm, "stolen"))
    stolen = open_peer("stolen", seeds=[seed.address], listen=None)
    wait_until(lambda: stolen.get_status().credentials_error)


def test_a_backup_revokes_a_later_device_after_enrolling_its_name(swarm, open_peer, tmp_path):
    seed, backup = open_peer(), shutil.copytree(swarm.directory, tmp_path / "backup")
    stolen = open_peer("stolen", seeds=[seed.address])
    with authority.open_authority(backup) as signer:
        with pytest.raises(InvalidInputError, match="enroll the name first"):
            signer.revoke_devices(["stolen"])
        signer.enroll_devices({"stolen": tmp_path / "unused.credentials"})
        seed.install_revocation_list(signer.revoke_devices(["stolen"]).data)
    wait_until(lambda: stolen.get_status().credentials_error)


def test_a_list_spreads_from_a_peer_that_it_revokes(swarm, open_peer, tmp_path):
    other = open_peer("other")
    retired = open_peer("retired", seeds=[other.address])
    data = revoke_device(swarm, "retired")
    retired.install_revocation_list(data)
    path = tmp_path / "other" / "revocations.crl"
    wait_until(lambda: path.exists() and path.read_bytes() == data)


def test_a_revoked_peer_refuses_a_document_that_it_cannot_spread(swarm, open_peer):
    retired = open_peer("retired")
    swarm.enroll_device("stolen")
    for _ in range(2):
        retired.install_revocation_list(revoke_device(swarm, "retired"))
    with pytest.raises(CredentialsError, match=r"to another peer.*is revoked"):
        retired.install_revocation_list(revoke_device(swarm, "stolen"))


def test_a_full_list_continues_in_a_new_one(swarm, open_peer, tmp_path):
    seed = open_peer()
    for name in ("first", "second"):
        open_peer(name).close()
    for index, name in enumerate(("first", "second"), 2):
        with open(swarm.directory / "devices" / name, "a") as file:
            file.writelines(f"{(index << 125) + offset:x}\n" for offset in range(16_000))
        seed.install_revocation_list(revoke_device(swarm, name))
    for name in ("first", "second"):
        peer = open_peer(name, seeds=[seed.address])
        wait_until(lambda peer=peer: peer.get_status().credentials_error)
        with authority.open_authority(swarm.directory) as signer, pytest.raises(CredentialsError, match="is revoked"):
            signer.renew_devices({name: tmp_path / "renewed"})
