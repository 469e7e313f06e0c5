import errno
import os

import pytest

from pushsum.errors import ProtocolError, StorageError
from pushsum.identity.authority import open_authority
from pushsum.identity.credentials import load_credentials
from pushsum.identity.revocation_gossip import RevocationGossip
from tests.fuzzing import fuzz_parser


@pytest.fixture
def credentials(credentials_path):
    return load_credentials(credentials_path)


@pytest.fixture
def sender(swarm, credentials):
    """Return the gossip of a peer whose list is newer than the one in `credentials`."""
    swarm.enroll_device("stolen")
    with open_authority(swarm.directory) as authority:
        authority.revoke_devices(["stolen"])
    return RevocationGossip(load_credentials(swarm.enroll_device()))


def deliver_frame(gossip, parts):
    return gossip.handle_frame(memoryview(b"".join(parts)))


def raise_disk_full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_saved_list_that_cannot_be_verified_is_not_ignored(credentials, sender, tmp_path, monkeypatch):
    deliver_frame(RevocationGossip(credentials, tmp_path / "list"), sender.create_list_frame())
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="No space left"):
        patch.setattr(os, "open", raise_disk_full)
        RevocationGossip(credentials, tmp_path / "list")


def test_list_applies_after_a_failed_save_and_is_saved_later(credentials, sender, tmp_path, monkeypatch):
    gossip = RevocationGossip(credentials, tmp_path / "list")
    with monkeypatch.context() as patch, pytest.raises(ProtocolError, match="not yet saved"):
        patch.setattr(os, "replace", raise_disk_full)
        deliver_frame(gossip, sender.create_list_frame())
    assert gossip.revocation_list == sender.revocation_list
    deliver_frame(gossip, sender.create_announcement())
    assert RevocationGossip(credentials, tmp_path / "list").revocation_list == sender.revocation_list


def test_list_is_installed_after_the_credentials_file_is_gone(credentials, sender, tmp_path):
    credentials.path.unlink()
    deliver_frame(RevocationGossip(credentials, tmp_path / "list"), sender.create_list_frame())
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"list": sender.revocation_list.data}


def test_fuzzed_frames_never_change_the_list(credentials, sender, tmp_path):
    gossip = RevocationGossip(credentials, tmp_path / "list")

    def parse(data):
        deliver_frame(gossip, [data])
        assert gossip.revocation_list == sender.revocation_list

    request = deliver_frame(gossip, sender.create_announcement())
    samples = [b"".join(parts) for parts in (sender.create_list_frame(), sender.create_announcement(), request)]
    fuzz_parser(parse, samples, ProtocolError)
