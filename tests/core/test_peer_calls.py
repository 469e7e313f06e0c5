"""The application's calls on running peers."""

import os
import shutil
import struct
from dataclasses import replace

import pytest

import pushsum
from pushsum.errors import (
    InvalidInputError,
    PeerStateError,
    PeerTimeoutError,
    StaleUpdateError,
    UpdateConflictError,
)
from pushsum.identity.authority import SETTINGS_FILE_NAME, sign_settings
from pushsum.storage import file_identity
from pushsum.storage.store import STATE_NAME
from tests.peer.support import TIMEOUT_S, create_model, is_near, wait_for_average, wait_until


def edit_settings(swarm, old_text, new_text):
    path = swarm.directory / SETTINGS_FILE_NAME
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def test_wait_returns_the_weighted_average_with_the_update_which_becomes_final(open_peer):
    first = open_peer("first", 1.0, weight=3)
    second = open_peer("second", 5.0, first)
    wait_for_average([first, second], 2.0)
    receipt = second.submit_update(create_model(4.0), update_id="update")
    assert not receipt.is_final
    assert is_near(second.wait_for_estimate(mixed_after=receipt, timeout_s=TIMEOUT_S).tensors, 3.0)
    wait_until(lambda: second.get_receipt("update").is_final)
    assert second.get_receipt("update") == receipt
    status = second.get_status()
    assert (status.phase, status.weight, status.update_count, status.mixed_update_index) == ("active", 1.0, 1, 1)


def test_retry_applies_once_and_checkpoint_survives_a_restart(open_peer):
    with open_peer("peer", 1.0) as peer:
        receipt = peer.submit_update(create_model(2.0), update_id="update", checkpoint=b"saved")
    peer = open_peer("peer")
    assert peer.submit_update(create_model(2.0), update_id="update") == receipt
    with pytest.raises(UpdateConflictError, match="different data"):
        peer.submit_update(create_model(3.0), update_id="update")
    assert peer.get_checkpoint() == b"saved"
    assert is_near(peer.wait_for_estimate(mixed_after=receipt, timeout_s=TIMEOUT_S).tensors, 3.0)


def test_refused_updates_save_nothing(open_peer):
    peer, delta = open_peer("peer", 1.0), create_model(1.0)
    with pytest.raises(StaleUpdateError, match="staleness_limit_rounds"):
        peer.submit_update(delta, update_id="update", base=replace(peer.get_estimate(), round_index=-1000))
    with pytest.raises(InvalidInputError, match="max_update_norm"):
        peer.submit_update(create_model(1000.0), update_id="update")
    session_number = peer.start_session()
    peer.start_session()
    with pytest.raises(UpdateConflictError, match="session_number"):
        peer.submit_update(delta, update_id="update", session_number=session_number)
    assert peer.get_status().update_count == 0


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_adopter_contributes_the_estimate_and_keeps_its_receipt(open_peer, swarm, mixing):
    edit_settings(swarm, 'mixing = "auto"', f'mixing = "{mixing}"')
    first = open_peer("first", 2.0, adopt=True)
    assert first.get_join_receipt().adopted_tensors is None
    open_peer("second", 100.0, first, adopt=True, weight=3).close()
    second = open_peer("second", seed=first)
    assert is_near(second.get_join_receipt().adopted_tensors, 2.0)
    second.submit_update(create_model(4.0), update_id="update")
    wait_for_average([first, second], 5.0)


def test_adopter_without_a_reachable_seed_times_out(open_peer, unreachable_address):
    with pytest.raises(PeerTimeoutError, match="an estimate to adopt"):
        open_peer("peer", 1.0, adopt=True, seeds=[unreachable_address], join_timeout_s=0.3)


def test_other_model_is_refused_and_its_join_discarded(open_peer):
    first = open_peer("first", 1.0)
    with pytest.raises(InvalidInputError, match="does not match"):
        open_peer("second", seed=first, model=create_model(1.0, 8))
    wait_for_average([first, open_peer("second", 3.0, first)], 2.0)


def test_partner_and_client_fetch_the_estimate(open_peer, swarm):
    first = open_peer("first", model=create_model(1.0, 100_000))
    second = open_peer("second", seed=first, model=create_model(3.0, 100_000))
    wait_for_average([first, second], 2.0)
    assert is_near(second.fetch_partner_estimate(timeout_s=TIMEOUT_S).tensors, 2.0)
    assert is_near(pushsum.fetch_estimate(credentials=swarm.enroll_device(), seeds=[first.address]).tensors, 2.0)


def test_handover_that_cannot_finish_leaves_the_peer_active(open_peer):
    first = open_peer("first", 1.0)
    with pytest.raises(PeerStateError, match="last peer"):
        first.leave()
    with open_peer("second", 3.0, first) as second:
        wait_for_average([first, second], 2.0)
        wait_until(lambda: len(first.get_ledger_report().joins) == 2)
    with pytest.raises(PeerTimeoutError, match="keeps running"):
        first.leave(timeout_s=0.3)
    first.submit_update(create_model(2.0), update_id="update")
    wait_for_average([first, open_peer("second", seed=first)], 3.0)


def test_signed_settings_change_the_round_period_and_the_mixing(open_peer, swarm):
    first = open_peer("first", 1.0)
    second = open_peer("second", 3.0, first)
    edit_settings(swarm, "round_period_s = 0.1", "round_period_s = 0.15")
    first.install_settings(sign_settings(swarm.directory))
    wait_until(lambda: second.get_status().round_period_s == 0.15)
    second.submit_update(create_model(2.0), update_id="update")
    wait_for_average([first, second], 3.0)
    for index, (old_mixing, mixing) in enumerate([("auto", "pairs"), ("pairs", "auto")], 1):
        edit_settings(swarm, f'mixing = "{old_mixing}"', f'mixing = "{mixing}"')
        second.submit_update(create_model(2.0), update_id=mixing)
        first.install_settings(sign_settings(swarm.directory))
        wait_until(lambda mixing=mixing: second.get_settings().swarm.mixing == mixing)
        wait_for_average([first, second], 3.0 + index)


def test_restart_in_a_renamed_directory_keeps_the_id(open_peer, tmp_path):
    with open_peer("peer", 1.0) as peer:
        peer_id = peer.get_status().peer_id
    (tmp_path / "peer").rename(tmp_path / "renamed")
    status = open_peer("renamed").get_status()
    assert (status.peer_id, status.rollback_count) == (peer_id, 0)


@pytest.mark.parametrize(
    "change_metadata",
    [lambda path: os.chown(path, os.getuid(), os.getgid()), lambda path: path.chmod(0o640), lambda path: path.touch()],
    ids=["chown", "chmod", "touch"],
)
def test_a_change_of_metadata_keeps_the_id(open_peer, tmp_path, change_metadata):
    with open_peer("peer", 1.0) as peer:
        peer_id = peer.get_status().peer_id
    (blob_path,) = (tmp_path / "peer").glob("peer.blob.identity-*")
    changed_at = blob_path.stat().st_ctime_ns
    while blob_path.stat().st_ctime_ns == changed_at:
        for path in (tmp_path / "peer").iterdir():
            change_metadata(path)
    status = open_peer("peer").get_status()
    assert (status.peer_id, status.rollback_count) == (peer_id, 0)


def test_a_copy_over_the_same_files_gets_a_new_id(open_peer, tmp_path):
    """Each file keeps its inode, its content and its modification time."""
    open_peer("peer", 1.0).close()
    shutil.copytree(tmp_path / "peer", tmp_path / "backup")
    shutil.copytree(tmp_path / "backup", tmp_path / "peer", dirs_exist_ok=True)
    assert open_peer("peer").get_status().rollback_count == 1


class AppleLibc:
    """Has no `fallocate`, and answers `getattrlist` as its manual says. The file system has counted `write_count`."""

    write_count = 2

    def getattrlist(self, path, request, reply, size, options):
        assert os.path.exists(path) and struct.unpack("=HH5I", request) == (5, 0, 0x80000, 0, 0, 0, 0)
        assert size.value == 8 and options.value == 0x20
        reply.raw = struct.pack("=II", 8, self.write_count)
        return 0


@pytest.mark.parametrize(
    ("saved_count", "later_count", "changes_metadata", "is_copy"),
    [(2, 2, True, False), (2, 4, True, True), (0, 0, True, True), (2, 3, False, False), (0, 2, False, False)],
    ids=["chmod", "overwritten", "no count", "count changes alone", "saved without count"],
)
def test_on_apples_systems_the_write_count_tells_a_change_of_metadata_from_a_copy(
    open_peer, tmp_path, monkeypatch, saved_count, later_count, changes_metadata, is_copy
):
    libc = AppleLibc()
    monkeypatch.setattr(file_identity, "load_libc", lambda: libc)
    libc.write_count = saved_count
    open_peer("peer", 1.0).close()
    (blob_path,) = (tmp_path / "peer").glob("peer.blob.identity-*")
    changed_at, libc.write_count = blob_path.stat().st_ctime_ns, later_count
    while changes_metadata and blob_path.stat().st_ctime_ns == changed_at:
        blob_path.chmod(0o640)
    assert open_peer("peer").get_status().rollback_count == is_copy


@pytest.mark.parametrize("pattern", ["*", STATE_NAME])
def test_restore_in_place_gets_a_new_id_without_any_other_peer(open_peer, tmp_path, pattern):
    with open_peer("peer", 1.0) as peer:
        peer_id = peer.get_status().peer_id
    shutil.copytree(tmp_path / "peer", tmp_path / "backup")
    open_peer("peer").close()
    for path in (tmp_path / "backup").glob(pattern):
        shutil.copy2(path, tmp_path / "peer")
    status = open_peer("peer").get_status()
    assert status.peer_id != peer_id and status.rollback_count == 1
