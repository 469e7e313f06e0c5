"""Model generations among running peers. tests/core/test_generations.py has the faults that need exact timing."""

import shutil

import numpy as np
import pytest

from pushsum import (
    CredentialsError,
    GenerationMismatchError,
    InvalidInputError,
    StaleUpdateError,
    read_holdings,
    sign_generation,
)
from pushsum.cluster import Cluster
from pushsum.network.audit_reports import compute_audit
from pushsum.peer.holdings import read_ledger_report
from tests.peer.support import TIMEOUT_S, create_model, is_near, wait_for_average, wait_until

POISON = 1e6
LARGER_SIZE = 200_000


@pytest.fixture(autouse=True)
def extend_first_contact_timeout(monkeypatch):
    monkeypatch.setattr("pushsum.peer.driver._FIRST_CONTACT_TIMEOUT_S", TIMEOUT_S)


def open_poisoned_swarm(open_peer, names):
    first = open_peer(names[0], value=POISON)
    peers = [first, *(open_peer(name, value=POISON, seeds=[first.address]) for name in names[1:])]
    wait_until(lambda: all(peer.get_status().member_count == len(peers) for peer in peers))
    return peers


def wait_for_generation(peers, number=1):
    wait_until(lambda: all(peer.get_status().generation == number for peer in peers))


def test_stopped_suspended_and_restored_peers_keep_their_weight_and_drop_their_mass(swarm, open_peer, tmp_path):
    names = ["first", "second", "stopped", "suspended", "restored"]
    first, second, stopped, suspended, restored = open_poisoned_swarm(open_peer, names)
    restored.close()
    shutil.copytree(tmp_path / "restored", tmp_path / "backup")
    open_peer("restored").suspend(TIMEOUT_S)
    shutil.rmtree(tmp_path / "restored")
    (tmp_path / "backup").rename(tmp_path / "restored")
    suspended.suspend(TIMEOUT_S)
    stopped.submit_update(create_model(POISON), update_id="poison")
    stopped.close()

    assert first.install_generation(sign_generation(swarm.directory, create_model(2))) == 1
    assert is_near(first.get_estimate().tensors, 2)
    wait_for_generation([second])
    assert second.submit_update(create_model(5), update_id="new", generation=1).generation == 1
    peers = [first, second, *(open_peer(name, seeds=[first.address]) for name in names[2:])]
    wait_for_average(peers, 3)
    assert peers[2].get_receipt("poison").generation == 0
    assert peers[4].get_status().rollback_count == 1

    for peer in peers:
        peer.close()
    audit = compute_audit([read_ledger_report(tmp_path / name) for name in names])
    assert (audit.is_balanced, audit.live_weight, audit.departed_weight) == (True, 5, 0)
    assert read_holdings(*(tmp_path / name for name in names)).mass["bias"] == pytest.approx(15, rel=1e-12)


def test_processes_are_killed_during_the_download_and_at_the_switch(tmp_path):
    model = {"w": np.random.default_rng(0).standard_normal(300_000, np.float32)}
    with Cluster(tmp_path, round_period_s=0.2) as cluster:
        for index in range(4):
            cluster.start_peer(index, model={"w": np.full(300_000, POISON, np.float32)}, bandwidth_bits_per_s=8e6)
        clients = [cluster.get_client(index) for index in range(4)]
        assert clients[0].install_generation(sign_generation(cluster.swarm_directory, model)) == 1
        wait_until(lambda: list(cluster.get_data_directory(1).glob("peer.blob.generation-1-*")))
        cluster.kill_peer(1)
        cluster.kill_peer(0)
        cluster.restart_peer(0)
        wait_until(lambda: clients[2].get_status().generation)
        cluster.kill_peer(2)
        for index in (1, 2):
            cluster.restart_peer(index)
        wait_for_generation(clients)
        for client in clients:
            assert np.array_equal(client.wait_for_estimate().tensors["w"], model["w"])
        audit = cluster.audit()
        assert (audit.is_balanced, audit.live_weight) == (True, 4)


def test_update_for_an_old_generation_is_refused_but_a_retry_gets_its_receipt(swarm, open_peer):
    peer = open_peer()
    base = peer.get_estimate()
    receipt = peer.submit_update(create_model(1), update_id="saved", generation=0)
    peer.install_generation(sign_generation(swarm.directory, create_model(2)))
    assert peer.submit_update(create_model(1), update_id="saved", generation=0) == receipt
    for options in ({"base": base}, {"generation": 0}):
        with pytest.raises(StaleUpdateError, match="for generation 0, but the peer is in generation 1"):
            peer.submit_update(create_model(1), update_id="late", **options)
    assert is_near(peer.wait_for_estimate().tensors, 2)


@pytest.mark.parametrize(("adopt", "expected_average"), [(False, 3), (True, 4)])
def test_new_peer_opens_in_the_swarms_generation(swarm, open_peer, adopt, expected_average):
    first = open_peer()
    first.install_generation(sign_generation(swarm.directory, create_model(2)))
    first.submit_update(create_model(2), update_id="new", generation=1)
    second = open_peer(value=POISON, seeds=[first.address], adopt=adopt)
    receipt = second.get_join_receipt()
    assert (receipt.generation, receipt.adopted_tensors is not None) == (1, adopt)
    wait_for_average([first, second], expected_average)


def test_app_with_the_old_schema_gets_an_error_while_its_peer_keeps_mixing(swarm, open_peer):
    first, old_app, updated_app = open_poisoned_swarm(open_peer, ["first", "old", "updated"])
    updated_app.suspend(TIMEOUT_S)
    data = sign_generation(swarm.directory, create_model(2, LARGER_SIZE))
    with pytest.raises(InvalidInputError, match=r"'kernel' has shape.*allow_schema_change"):
        first.install_generation(data)
    assert first.get_status().pending_generation is None
    first.install_generation(data, allow_schema_change=True)
    wait_for_generation([old_app])
    for call in (
        old_app.get_estimate,
        old_app.wait_for_estimate,
        lambda: old_app.submit_update(create_model(1), update_id="old"),
        lambda: open_peer("old-installation", seeds=[first.address], adopt=True),
    ):
        with pytest.raises(GenerationMismatchError, match=r"generation 1 .*'kernel' has shape \(2, 3\)"):
            call()

    updated_app = open_peer("updated", model=create_model(0, LARGER_SIZE))
    updated_app.submit_update(create_model(3, LARGER_SIZE), update_id="new", generation=1)
    wait_for_average([updated_app], 3)
    old_app.suspend(TIMEOUT_S)
    new_app = open_peer("new", model=create_model(0, LARGER_SIZE), seeds=[first.address], adopt=True)
    wait_for_average([updated_app, new_app], 3)

    first.install_generation(sign_generation(swarm.directory, create_model(4)), allow_schema_change=True)
    wait_for_generation([updated_app, new_app], 2)
    assert is_near(open_peer("old").get_estimate().tensors, 4)


@pytest.mark.parametrize("history", ["adopts", "contributes", "has joined"])
@pytest.mark.parametrize("earlier_generation_count", [0, 1])
def test_app_that_started_before_its_generation_opens_after_it(swarm, open_peer, history, earlier_generation_count):
    def read_new_app():
        with open_peer("early", model=create_model(0, 8), seeds=[first.address], adopt=history == "adopts") as peer:
            return peer.wait_for_estimate()

    # Its download takes several batches, so the refused peer saves only a part of it.
    old_model = create_model(1, 2_000_000)
    first = open_peer(model=old_model)
    if history == "has joined":
        open_peer("early", model=old_model, seeds=[first.address]).suspend(TIMEOUT_S)
    for _ in range(earlier_generation_count):
        first.install_generation(sign_generation(swarm.directory, old_model))
    with pytest.raises(InvalidInputError, match="'kernel' has shape"):
        read_new_app()
    first.install_generation(sign_generation(swarm.directory, create_model(2, 8)), allow_schema_change=True)
    assert is_near(read_new_app().tensors, 2)


def test_retry_returns_its_receipt_after_a_schema_change(swarm, open_peer):
    peer = open_peer()
    receipt = peer.submit_update(create_model(1), update_id="old")
    peer.install_generation(sign_generation(swarm.directory, create_model(2, 8)), allow_schema_change=True)
    assert peer.submit_update(create_model(1), update_id="old") == receipt
    with pytest.raises(InvalidInputError, match="different data"):
        peer.submit_update(create_model(3), update_id="old")


def test_model_that_matches_no_generation_is_refused_on_resume(open_peer):
    _, second = open_poisoned_swarm(open_peer, ["first", "second"])
    second.close()
    with pytest.raises(InvalidInputError, match=r"another schema.*no reachable peer has a generation"):
        open_peer("second", model=create_model(0, 8))


def test_forged_damaged_and_replayed_files_change_nothing(swarm, swarm_factory, open_peer, tmp_path):
    peer, backup_directory = open_peer(), shutil.copytree(swarm.directory, tmp_path / "swarm-backup")
    old_data, data, next_data = (sign_generation(swarm.directory, create_model(value)) for value in (1, 2, 3))
    peer.install_generation(data)
    peer.submit_update(create_model(5), update_id="new", generation=2)
    assert peer.install_generation(old_data) == peer.install_generation(data) == 2
    for error_type, message, invalid_data in (
        (CredentialsError, "not signed", sign_generation(swarm_factory().directory, create_model(9), number=9)),
        (InvalidInputError, "old copy", sign_generation(backup_directory, create_model(9), number=2)),
        (InvalidInputError, "fails its hashes", next_data[:-1] + bytes([next_data[-1] ^ 1])),
        (InvalidInputError, "truncated", next_data[:-1]),
        (InvalidInputError, "not a generation file", (swarm.directory / "settings.signed").read_bytes()),
        (InvalidInputError, "not a generation file", b""),
    ):
        with pytest.raises(error_type, match=message):
            peer.install_generation(invalid_data)
    status = peer.get_status()
    assert (status.generation, status.pending_generation) == (2, None)
    assert is_near(peer.wait_for_estimate().tensors, 7)


def test_wait_for_an_update_of_a_replaced_generation_raises(swarm, open_peer):
    peer = open_peer()
    dropped_receipt = peer.submit_update(create_model(1), update_id="dropped")
    peer.install_generation(sign_generation(swarm.directory, create_model(2)))
    receipt = peer.submit_update(create_model(3), update_id="kept", generation=1)
    assert is_near(peer.wait_for_estimate(mixed_after=receipt).tensors, 5)
    with pytest.raises(StaleUpdateError, match="'dropped' was dropped with generation 0; the peer is in generation 1"):
        peer.wait_for_estimate(mixed_after=dropped_receipt)
