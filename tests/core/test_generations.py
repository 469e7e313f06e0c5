"""Faults during the download of a generation and the switch to it."""

import contextlib
import itertools
import random

import numpy as np
import pytest

from pushsum import BudgetError, StaleUpdateError, sign_generation
from pushsum.codec.generations import decode_generation, encode_model
from pushsum.core.model_exchange import ModelExchange
from pushsum.errors import StorageError
from pushsum.peer.core_factory import read_saved_state
from pushsum.storage.store import BLOB_PREFIX, Store
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.core.test_saved_state import MODEL, run_peer, start_core
from tests.peer.support import TIMEOUT_S, create_model, wait_for_average, wait_until

PIECE_COUNT = 8
LARGE_MODEL = {"w": np.random.default_rng(0).standard_normal(400_000, np.float32)}
ZERO_MODEL = {"w": np.zeros(400_000, np.float32)}


@pytest.fixture(autouse=True)
def split_into_pieces(monkeypatch):
    monkeypatch.setattr("pushsum.codec.generations.choose_stripe_count", lambda size: min(size // 2, PIECE_COUNT))


@pytest.fixture
def served_indexes(monkeypatch):
    """Return the set of the piece indexes that any peer serves. Requests for the others are refused."""
    indexes, answer_request = set(), ModelExchange._answer_request

    def answer_or_refuse(exchange, request):
        if request.body.piece_index in indexes:
            answer_request(exchange, request)
        else:
            request.refuse()

    monkeypatch.setattr(ModelExchange, "_answer_request", answer_or_refuse)
    return indexes


def count_pieces(data_directory, number=1):
    return len(list(data_directory.glob(f"{BLOB_PREFIX}generation-{number}-*")))


def test_power_loss_at_any_operation_leaves_the_whole_generation_or_none_of_it():
    new_model = -np.arange(1.0, 9.0)
    content, pieces = encode_model({"kernel": new_model})
    generation, generations_at_crash = decode_generation(1, content), set()

    def switch_generation(disk, rng):
        core, store = start_core(disk, rng)
        core.announce_generation(generation, 0.0, pieces)
        core.advance(0.0)
        store.save(core.take_effects(), core.state)
        store.close()
        return core

    for operation_count in itertools.count():
        disk = SimulatedDisk(rng := random.Random(operation_count))
        run_peer(disk, rng)
        counter = itertools.count()

        def fail_at_count(_, counter=counter, operation_count=operation_count):
            if next(counter) >= operation_count:
                raise OSError("power loss")

        disk.before_operation = fail_at_count
        with contextlib.suppress(StorageError):
            switch_generation(disk, rng)
            break
        disk.lose_power()
        disk.before_operation = lambda _: None
        generations_at_crash.add(number := read_saved_state(disk).generation_number)
        core, store = start_core(disk, rng)
        store.close()
        np.testing.assert_allclose(core.get_estimate(0.0).tensors["kernel"], new_model if number else 2 * MODEL, 1e-3)
        assert np.array_equal(switch_generation(disk, rng).get_estimate(0.0).tensors["kernel"], new_model)
    assert generations_at_crash == {0, 1}


def test_run_without_disk_budget_keeps_the_pieces_that_its_log_names():
    content, pieces = encode_model({"kernel": -MODEL})
    disk = SimulatedDisk(rng := random.Random(0))
    core, store = start_core(disk, rng)
    core.announce_generation(decode_generation(1, content), 0.0, pieces[:1])
    store.save(core.take_effects(), core.state)
    store.close()
    core, store = start_core(disk, rng, max_bytes_written=1000)
    assert core.is_budget_exhausted and core.phase == "dormant"
    with pytest.raises(BudgetError, match="generation 2"):
        core.announce_generation(decode_generation(2, content), 0.0, pieces)
    core.announce_generation(decode_generation(2, content), 0.0)
    store.save(core.take_effects(), core.state)
    store.close()
    core, store = start_core(disk, rng)
    core.announce_generation(decode_generation(1, content), 0.0, pieces)
    core.advance(0.0)
    assert np.array_equal(core.get_estimate(0.0).tensors["kernel"], -MODEL)


def test_download_resumes_after_a_restart(swarm, open_peer, tmp_path, served_indexes):
    seed = open_peer("seed", model=ZERO_MODEL)
    with open_peer("phone", seed=seed, model=ZERO_MODEL):
        served_indexes.update(range(5))
        seed.install_generation(sign_generation(swarm.directory, LARGE_MODEL))
        wait_until(lambda: count_pieces(tmp_path / "phone") == 5)
    served_indexes.symmetric_difference_update(range(PIECE_COUNT))
    phone = open_peer("phone", seed=seed)
    wait_until(lambda: phone.get_status().generation == 1)
    assert np.array_equal(phone.wait_for_estimate(timeout_s=TIMEOUT_S).tensors["w"], LARGE_MODEL["w"])


def test_peers_complete_each_others_downloads_without_the_publisher(swarm, open_peer, tmp_path, served_indexes):
    seed = open_peer("seed", model=ZERO_MODEL)
    for name in ("first", "second"):
        open_peer(name, seed=seed, model=ZERO_MODEL).close()
    seed.install_generation(sign_generation(swarm.directory, LARGE_MODEL))
    for name, indexes in (("first", range(4)), ("second", range(4, PIECE_COUNT))):
        served_indexes.update(indexes)
        with open_peer(name, seed=seed):
            wait_until(lambda name=name: count_pieces(tmp_path / name) == 4)
        served_indexes.clear()
    seed.close()
    served_indexes.update(range(PIECE_COUNT))
    first = open_peer("first")
    peers = [first, open_peer("second", seed=first)]
    wait_until(lambda: all(peer.get_status().generation == 1 for peer in peers))
    for peer in peers:
        assert np.array_equal(peer.wait_for_estimate(timeout_s=TIMEOUT_S).tensors["w"], LARGE_MODEL["w"])


def test_wrong_piece_is_refused(swarm, open_peer, tmp_path, monkeypatch):
    seed = open_peer("seed", 1.0)
    open_peer("phone", 1.0, seed).close()
    seed.install_generation(sign_generation(swarm.directory, create_model(7.0)))
    with monkeypatch.context() as patch:
        patch.setattr(Store, "load_blob", lambda *_: b"wrong")
        phone = open_peer("phone", seed=seed)
        wait_until(lambda: "fails its hash" in (phone.get_status().last_refusal or ""))
        assert count_pieces(tmp_path / "phone") == 0
    wait_for_average([seed, phone], 7.0)


def test_downloading_peer_is_not_current_and_refuses_updates(swarm, open_peer, served_indexes):
    seed = open_peer("seed", 1.0)
    phone = open_peer("phone", 1.0, seed)
    wait_for_average([seed, phone], 1.0)
    seed.install_generation(sign_generation(swarm.directory, create_model(7.0)))
    update_ids = map(str, itertools.count())
    with pytest.raises(StaleUpdateError, match="generation 0 has been replaced"):
        wait_until(lambda: not phone.submit_update(create_model(1.0), update_id=next(update_ids)))
    assert not phone.get_estimate().is_current
    served_indexes.update(range(PIECE_COUNT))
    wait_for_average([seed, phone], 7.0)


def test_generation_whose_model_nobody_has_stops_nothing(swarm, open_peer, tmp_path):
    open_peer("seed", 1.0).close()
    sign_generation(swarm.directory, create_model(7.0))
    (tmp_path / "seed" / "generation.signed").write_bytes((swarm.directory / "generation.signed").read_bytes())
    seed = open_peer("seed")
    peers = [seed, open_peer("second", 1.0, seed), open_peer("third", 1.0, seed)]
    wait_until(lambda: all(peer.get_status().pending_generation == 1 for peer in peers))
    peers[1].submit_update(create_model(3.0), update_id="update")
    wait_for_average(peers, 2.0)
    wait_for_average([*peers, open_peer("adopter", 9.0, seed, adopt=True)], 2.0)
    peers[2].leave(TIMEOUT_S)


def test_only_the_pieces_of_the_last_generation_are_kept(swarm, open_peer, tmp_path):
    with open_peer("peer", model=ZERO_MODEL) as peer:
        for _ in range(2):
            peer.install_generation(sign_generation(swarm.directory, LARGE_MODEL))
    assert [count_pieces(tmp_path / "peer", number) for number in (1, 2)] == [0, PIECE_COUNT]


def test_update_that_was_dropped_with_its_generation_is_not_final(swarm, open_peer, unreachable_address):
    peer = open_peer("peer", 1.0, seeds=[unreachable_address])
    peer.submit_update(create_model(1.0), update_id="dropped")
    peer.install_generation(sign_generation(swarm.directory, create_model(7.0)))
    assert not peer.get_receipt("dropped").is_final
