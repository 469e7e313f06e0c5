"""Documents from two copies of a swarm directory, and an installation that is interrupted."""

import re
import shutil
import time

import pytest

from pushsum import CredentialsError, InvalidInputError, StorageError, sign_generation, sign_settings
from pushsum.core.share_core import ShareCore
from pushsum.identity.authority import open_authority
from pushsum.identity.credentials import load_credentials
from pushsum.identity.document_store import DocumentStore
from tests.peer.support import create_model, is_near, wait_for_average, wait_until


@pytest.fixture
def copy_authority(swarm, tmp_path):
    return lambda: shutil.copytree(swarm.directory, tmp_path / "backup")


def revoke_device(directory, name):
    with open_authority(directory) as authority:
        return authority.revoke_devices([name]).data


def sign_rate(directory, rate):
    (directory / "swarm.toml").write_text(f"round_period_s = 0.05\n[app]\nrate = {rate}")
    return sign_settings(directory)


def wait_for_next_signing_time():
    second = int(time.time())
    wait_until(lambda: int(time.time()) > second)


@pytest.mark.parametrize("later_count", [1, 2, 3])
def test_revocations_of_both_copies_spread_and_persist(swarm, open_peer, copy_authority, tmp_path, later_count):
    first = open_peer("first")
    second = open_peer("second", seeds=[first.address])
    names = "abcde"[: 2 + later_count]
    identities = [load_credentials(swarm.enroll_device(name)).identity for name in names]
    backup = copy_authority()
    for index, name in enumerate(names):
        first.install_revocation_list(revoke_device(swarm.directory if index < 2 else backup, name))
    credentials = load_credentials(swarm.directory / "second.credentials")
    wait_until(lambda: all(map(DocumentStore(credentials, tmp_path / "second").describe_revocation, identities)))
    first.close()
    revoked = open_peer(credentials=swarm.directory / "c.credentials", seeds=[second.address])
    wait_until(lambda: revoked.get_status().credentials_error)


def test_a_revocation_covers_a_certificate_that_was_issued_after_the_backup(swarm, copy_authority, credentials_path):
    path, backup = swarm.enroll_device("phone"), copy_authority()
    with open_authority(swarm.directory) as authority:
        authority.renew_devices({"phone": path})
    store = DocumentStore(load_credentials(credentials_path))
    with open_authority(backup) as authority:
        store.install_document(authority.revoke_devices(["phone"]))
    assert "(phone) is revoked" in store.describe_revocation(load_credentials(path).identity)


@pytest.mark.parametrize("fleet_number", [1, 3])
def test_generations_of_two_copies_do_not_mix_or_replace_the_later_one(swarm, open_peer, copy_authority, fleet_number):
    seed, phone, backup = open_peer(), open_peer("phone"), copy_authority()
    with phone:
        phone.install_generation(sign_generation(swarm.directory, create_model(2), number=fleet_number))
        phone.submit_update(create_model(1000), update_id="poison", generation=fleet_number)
    wait_for_next_signing_time()
    seed.install_generation(sign_generation(backup, create_model(2)))
    phone = open_peer("phone", seeds=[seed.address])
    wait_until(lambda: f"--number {fleet_number + 1}" in (seed.get_status().last_refusal or ""))
    wait_until(lambda: seed.get_status().counters["connections_refused"] > 1)
    assert seed.get_estimate().generation == 1 and is_near(seed.get_estimate().tensors, 2)
    seed.install_generation(sign_generation(backup, create_model(5), number=fleet_number + 1))
    wait_for_average([seed, phone], 5)


def test_a_later_document_with_a_lower_number_is_an_error(swarm, open_peer, copy_authority):
    peer, backup = open_peer(), copy_authority()
    peer.install_generation(sign_generation(swarm.directory, create_model(2), number=5))
    peer.install_settings(sign_settings(swarm.directory, number=5))
    wait_for_next_signing_time()
    with pytest.raises(InvalidInputError, match="--number 6"):
        peer.install_generation(sign_generation(backup, create_model(3)))
    with pytest.raises(InvalidInputError, match="--number 6"):
        peer.install_settings(sign_rate(backup, 1))


def test_two_settings_with_one_version_are_reported(swarm, open_peer, copy_authority):
    seed, phone, backup = open_peer(), open_peer("phone"), copy_authority()
    with phone:
        phone.install_settings(sign_rate(swarm.directory, 1))
    wait_for_next_signing_time()
    seed.install_settings(sign_rate(backup, 2))
    phone = open_peer("phone", seeds=[seed.address])
    wait_until(lambda: "--number 3" in (seed.get_status().last_refusal or ""))
    assert [peer.get_settings().app["rate"] for peer in (phone, seed)] == [1, 2]


@pytest.mark.parametrize(
    ("owner", "method", "expected"), [(ShareCore, "announce_generation", 0), (DocumentStore, "install_document", 1)]
)
def test_an_interrupted_installation_leaves_the_old_or_the_new_generation(
    swarm, open_peer, monkeypatch, owner, method, expected
):
    def raise_storage_error(*_):
        raise StorageError("interrupted")

    with open_peer("seed", value=1) as seed, monkeypatch.context() as patch, pytest.raises(StorageError):
        patch.setattr(owner, method, raise_storage_error)
        seed.install_generation(sign_generation(swarm.directory, create_model(2)))
    seed = open_peer("seed")
    phone = open_peer(value=1, seeds=[seed.address])
    wait_for_average([seed, phone], 1 + expected)
    for status in (seed.get_status(), phone.get_status()):
        assert (status.generation, status.pending_generation) == (expected, None)


@pytest.mark.parametrize("has_run", [False, True])
def test_credentials_without_their_signed_settings_lift_no_limit(swarm_factory, open_peer, has_run):
    path = swarm_factory(max_update_norm=1.0).enroll_device()
    if has_run:
        open_peer("phone", credentials=path).close()
    path.write_text(re.sub(r"(?m)^(signed_settings|max_update_norm) =.*\n", "", path.read_text()))
    phone = open_peer("phone", credentials=path)
    with pytest.raises((CredentialsError, InvalidInputError), match=r"was edited|max_update_norm is 1"):
        phone.submit_update(create_model(9), update_id="large")
    assert phone.get_receipt("large") is None
