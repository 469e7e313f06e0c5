"""Signed settings among running peers."""

import contextlib
import re
import shutil

import pytest

from pushsum import Budget, CredentialsError, InvalidInputError, sign_settings
from pushsum.cluster import Cluster
from pushsum.core.node import ShareNode
from tests.peer.support import create_model, wait_for_average, wait_until


def sign_text(swarm, text, **options):
    (swarm.directory / "swarm.toml").write_text(text)
    return sign_settings(swarm.directory, **options)


def wait_for_version(peers, version):
    wait_until(lambda: all(peer.get_status().settings_version == version for peer in peers))


def remove_signature(credentials_path):
    """Make the file what version 0.1 wrote."""
    credentials_path.write_text(re.sub("signed_settings = .*\n", "", credentials_path.read_text()))
    return credentials_path


@pytest.mark.parametrize("period_s", [0.02, 0.3])
def test_round_period_changes_on_a_running_swarm(swarm, open_peer, period_s):
    first = open_peer("first")
    peers = [first, open_peer(seeds=[first.address]), open_peer(seeds=[first.address], listen=None)]
    with open_peer("offline", seeds=[first.address]) as offline:
        wait_until(lambda: offline.get_status().member_count == 4 and first.get_status().swarm_round_index > 20)
    before = first.get_status()
    peers[1].submit_update(create_model(4), update_id="before")
    assert first.install_settings(sign_text(swarm, f"round_period_s = {period_s}")) == 2
    assert first.settings.round_period_s == period_s
    peers.append(open_peer("offline"))
    wait_for_version(peers, 2)
    peers[2].submit_update(create_model(4), update_id="after")
    wait_for_average(peers, 2)
    assert first.get_status().round_index >= before.round_index
    for status in (peer.get_status() for peer in peers):
        assert (status.round_period_s, status.rollback_count) == (period_s, 0)
        assert status.swarm_round_index >= before.swarm_round_index
    for peer in peers:
        peer.close()
    assert open_peer("offline").settings.round_period_s == period_s


def test_processes_are_killed_while_the_settings_change(tmp_path):
    with Cluster(tmp_path, round_period_s=0.05) as cluster:
        for index in range(4):
            cluster.start_peer(index, model=create_model(1, 400))
        clients = [cluster.get_client(index) for index in range(4)]
        texts = (
            "round_period_s = 0.2\nmin_aggregation_count = 3",
            "round_period_s = 0.03\nmixing = 'pairs'",
            "round_period_s = 0.1\nupload_mode = 'plain'",
        )
        for index, text in enumerate(texts):
            clients[index + 1].submit_update(create_model(4, 400), update_id="one")
            (cluster.swarm_directory / "swarm.toml").write_text(text)
            clients[index].install_settings(sign_settings(cluster.swarm_directory))
            for killed_index in (index + 1, index):
                cluster.kill_peer(killed_index)
                cluster.restart_peer(killed_index)
        wait_for_version(clients, 4)
        wait_for_average(clients, 4)
        audit = cluster.audit()
        assert (audit.is_balanced, audit.live_weight) == (True, 4)


def test_two_different_versions_with_one_number_are_reported_and_a_higher_one_heals(swarm, open_peer, tmp_path, caplog):
    first, second_path = open_peer(value=1), swarm.enroll_device()
    copy_directory = shutil.copytree(swarm.directory, tmp_path / "copy")
    (copy_directory / "swarm.toml").write_text("round_period_s = 0.1")
    first.install_settings(sign_text(swarm, "round_period_s = 0.04"))
    with open_peer("second", credentials=second_path, value=3) as second:
        second.install_settings(sign_settings(copy_directory))
    second = open_peer("second", credentials=second_path, seeds=[first.address])
    wait_until(lambda: "`pushsum configure` with --number 3" in (first.get_status().last_refusal or ""))
    # That refusal replaces the handshake's in `last_refusal`.
    wait_until(lambda: "version 2 has another round_period_s, 0.1;" in caplog.text)
    first.install_settings(sign_settings(swarm.directory, number=3))
    wait_for_average([first, second], 2)


def test_app_values_spread_without_a_new_engine_and_a_replay_has_no_effect(swarm, open_peer, monkeypatch):
    first = open_peer()
    second = open_peer(seeds=[first.address])
    wait_until(lambda: second.get_status().is_current)
    restarted_nodes = []
    monkeypatch.setattr(ShareNode, "_restart_engine", lambda node: restarted_nodes.append(node))
    old_data, data = (
        sign_text(swarm, f"round_period_s = 0.05\nmax_update_norm = 9\n[app]\nrate = {rate}") for rate in (0.1, 0.2)
    )
    assert first.install_settings(data) == first.install_settings(old_data) == 3
    wait_for_version([second], 3)
    assert second.get_settings().app == {"rate": 0.2}
    assert not restarted_nodes


def test_device_cannot_edit_its_own_limit(swarm, swarm_factory, open_peer):
    sign_text(swarm, "round_period_s = 0.05\nmax_update_norm = 1.0")
    first, path = open_peer(), swarm.enroll_device()
    text = path.read_text().replace("max_update_norm = 1.0", "")
    path.write_text(text)
    with pytest.raises(CredentialsError, match=r"edited: max_update_norm is None, but the authority signed 1\.0"):
        open_peer("editor", credentials=path)

    pattern = re.compile("signed_settings = .*")
    path.write_text(pattern.sub(pattern.search(swarm_factory().enroll_device().read_text())[0], text))
    with pytest.raises(CredentialsError, match="settings version 1 is not signed by the authority"):
        open_peer("editor", credentials=path)

    with open_peer("editor", credentials=remove_signature(path), seeds=[first.address]) as editor:
        wait_for_version([editor], 2)
    first.close()
    with pytest.raises(InvalidInputError, match="max_update_norm is 1"):
        open_peer("editor", credentials=path).submit_update(create_model(9), update_id="large")


def test_released_credentials_and_swarm_directory_work_and_then_get_signed_settings(swarm, open_peer):
    paths = [remove_signature(swarm.enroll_device()) for _ in range(2)]
    paths[1].write_text(paths[1].read_text().replace("round_period_s = 0.05", "round_period_s = 0.1"))
    (swarm.directory / "settings.signed").unlink()
    first = open_peer(credentials=paths[0], value=1)
    peers = [first, open_peer(credentials=paths[1], value=3, seeds=[first.address])]
    wait_for_average(peers, 2)
    assert first.get_settings().version == 0
    peers.append(open_peer(value=5, seeds=[first.address]))
    wait_for_version(peers, 1)
    wait_for_average(peers, 3)


def test_settings_of_another_swarm_are_refused(swarm_factory, open_peer):
    peer = open_peer()
    with pytest.raises(CredentialsError, match="not signed by the authority"):
        peer.install_settings(sign_text(swarm_factory(), "round_period_s = 9"))
    assert peer.get_settings().version == 1


def test_settings_that_raise_a_budgets_minimum_do_not_keep_a_peer_from_their_reversal(swarm, open_peer):
    host, options = (
        open_peer("host"),
        {"credentials": swarm.enroll_device(), "budget": Budget(duration_s=1e6, network_bytes=9e6)},
    )
    with open_peer("phone", seeds=[host.address], **options) as phone:
        phone.install_settings(sign_text(swarm, "round_period_s = 0.05\nmixing = 'pairs'"))
    host.install_settings(sign_text(swarm, "round_period_s = 0.05"))

    def open_phone():
        """An opening is refused if the reversal has not arrived during its first contact."""
        with contextlib.suppress(InvalidInputError), open_peer("phone", seeds=[host.address], **options) as phone:
            return phone.get_status().settings_version == 3

    wait_until(open_phone)
