"""Verification and storage of received documents of every kind."""

import errno
import os

import numpy as np
import pytest

from pushsum import sign_generation, sign_settings
from pushsum.base.documents import DocumentKind, parse_document
from pushsum.errors import CredentialsError, StorageError
from pushsum.identity.authority import open_authority
from pushsum.identity.credentials import load_credentials
from pushsum.identity.document_store import DocumentStore
from tests.fuzzing import fuzz_parser, limit_memory


@pytest.fixture(params=DocumentKind, ids=lambda kind: kind.name)
def kind(request):
    return request.param


@pytest.fixture
def credentials(credentials_path):
    return load_credentials(credentials_path)


@pytest.fixture
def sender(swarm, credentials, kind):
    return create_sender(swarm, credentials, kind)


def create_sender(swarm, credentials, kind):
    """Return a store that has a new document of `kind`."""
    store = DocumentStore(credentials)
    if kind is DocumentKind.SETTINGS:
        sign_settings(swarm.directory, number=read_document(swarm, kind).number + 1)
    elif kind is DocumentKind.GENERATION:
        sign_generation(swarm.directory, {"w": np.ones(3)})
    else:
        name = swarm.enroll_device().stem
        with open_authority(swarm.directory) as authority:
            authority.revoke_devices([name])
    store.install_document(read_document(swarm, kind))
    return store


def read_document(swarm, kind):
    return parse_document(kind, (swarm.directory / kind.file_name).read_bytes())


def raise_disk_full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_received_document_survives_a_restart(credentials, sender, kind, tmp_path):
    receiver = DocumentStore(credentials, tmp_path)
    receiver.install_received(kind, sender.newest[kind].data)
    assert receiver.newest == DocumentStore(credentials, tmp_path).newest == sender.newest


def test_replayed_document_has_no_effect(swarm, credentials, sender, kind):
    receiver = create_sender(swarm, credentials, kind)
    expected = dict(receiver.newest)
    receiver.install_received(kind, sender.newest[kind].data)
    receiver.install_document(sender.newest[kind])
    assert receiver.newest == expected


def test_document_of_another_authority_is_refused(swarm_factory, credentials, kind, tmp_path):
    other_swarm = swarm_factory()
    forger = create_sender(other_swarm, load_credentials(other_swarm.enroll_device()), kind)
    with pytest.raises(CredentialsError, match="not signed by the authority"):
        DocumentStore(credentials, tmp_path).install_received(kind, forger.newest[kind].data)
    assert not list(tmp_path.iterdir())


def test_document_is_not_valid_as_another_kind(sender, kind):
    for other_kind in set(DocumentKind) - {kind}:
        with pytest.raises(CredentialsError, match=f"not a {other_kind.label}"):
            parse_document(other_kind, sender.newest[kind].data)


@pytest.mark.parametrize(
    "data", [b"\xff" * 2**20, b"\x30\x83\x0f\x00\x00" + b"\x30\x00" * 0x78000], ids=["long tag", "empty elements"]
)
def test_largest_malformed_document_is_refused_in_little_memory(data):
    with limit_memory(), pytest.raises(CredentialsError, match="not a revocation list"):
        parse_document(DocumentKind.REVOCATION_LIST, data)


def test_saved_document_that_cannot_be_verified_is_not_ignored(credentials, sender, kind, tmp_path, monkeypatch):
    DocumentStore(credentials, tmp_path).install_received(kind, sender.newest[kind].data)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="No space left"):
        patch.setattr(os, "open", raise_disk_full)
        patch.setattr(os, "pipe", raise_disk_full)
        DocumentStore(credentials, tmp_path)


def test_document_applies_after_a_failed_save_and_is_saved_later(credentials, sender, kind, tmp_path, monkeypatch):
    store = DocumentStore(credentials, tmp_path)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="not yet saved"):
        patch.setattr(os, "replace", raise_disk_full)
        store.install_received(kind, sender.newest[kind].data)
    assert store.newest == sender.newest
    store.save_documents()
    assert DocumentStore(credentials, tmp_path).newest == sender.newest


def test_document_is_installed_after_the_credentials_file_is_gone(credentials, sender, kind, tmp_path):
    credentials.path.unlink()
    DocumentStore(credentials, tmp_path).install_received(kind, sender.newest[kind].data)
    expected = {each.file_name: sender.newest[each].data for each in (kind, DocumentKind.SETTINGS)}
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == expected


def test_fuzzed_data_never_installs_another_document(credentials, sender, kind, tmp_path):
    store = DocumentStore(credentials, tmp_path)

    def parse(data):
        store.install_received(kind, bytes(data))
        assert store.newest == sender.newest

    fuzz_parser(parse, [sender.newest[kind].data], CredentialsError)


def test_documents_are_verified_on_a_full_disk(credentials, sender, kind, swarm_factory, tmp_path, monkeypatch):
    other_swarm = swarm_factory()
    forged = create_sender(other_swarm, load_credentials(other_swarm.enroll_device()), kind).newest[kind]
    store = DocumentStore(credentials, tmp_path)
    monkeypatch.setattr(os, "open", raise_disk_full)
    with pytest.raises(CredentialsError, match="is not signed by the authority"):
        store.install_received(kind, forged.data)
    with pytest.raises(StorageError, match="not yet saved"):
        store.install_received(kind, sender.newest[kind].data)
    assert store.newest == sender.newest


def test_a_document_above_the_buffer_of_a_pipe_is_verified_on_a_full_disk(swarm, credentials, monkeypatch):
    sign_generation(swarm.directory, {np.random.default_rng(i).bytes(200).hex(): np.ones(1) for i in range(1000)})
    document, store = read_document(swarm, DocumentKind.GENERATION), DocumentStore(credentials)
    assert len(document.data) > 2**17
    monkeypatch.setattr(os, "open", raise_disk_full)
    store.install_received(document.kind, document.data)
    assert store.get_number(document.kind) == 1
