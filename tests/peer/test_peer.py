import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import pushsum
from pushsum import (
    InvalidInputError,
    PeerStateError,
    PeerTimeoutError,
    PeerUnavailableError,
    Shaping,
    UpdateConflictError,
    read_holdings,
)
from pushsum.peer.driver import MAX_INLINE_PARAMETER_COUNT
from tests.peer.support import TIMEOUT_S, create_model, is_near, wait_for_average, wait_until


def test_one_peer_saves_updates_once_and_resumes_exactly(open_peer, tmp_path):
    peer = open_peer("alone", value=1.0, weight=3.0)
    receipt = peer.submit_update(create_model(0.5), update_id="first", checkpoint=b"step 1")
    assert peer.submit_update(create_model(0.5), update_id="first", checkpoint=b"step 1") == receipt
    with pytest.raises(UpdateConflictError):
        peer.submit_update(create_model(0.25), update_id="first")
    peer.close()
    holdings = read_holdings(tmp_path / "alone")
    assert holdings.weight == 3.0
    assert all(tensor.dtype == np.float64 and np.all(tensor == 4.5) for tensor in holdings.mass.values())

    resumed = open_peer("alone", model=None)
    assert (resumed.get_receipt("first"), resumed.get_receipt("other")) == (receipt, None)
    assert resumed.get_checkpoint() == b"step 1"
    assert resumed.get_join_receipt().weight == 3.0
    tensors = resumed.wait_for_estimate().tensors
    for name, expected in create_model(1.5).items():
        np.testing.assert_array_equal(tensors[name], expected, strict=True)


def test_resume_keeps_the_saved_model_weight_and_port(open_peer, caplog):
    with open_peer("a", value=1.0, weight=3.0) as peer:
        previous_address = peer.address
    resumed = open_peer("a", value=9.0, weight=5.0)
    assert resumed.address == previous_address
    assert is_near(resumed.get_estimate().tensors, 1.0)
    assert resumed.get_status().joined_weight == 3.0
    assert "ignoring weight=5" in caplog.text


@pytest.mark.parametrize(
    ("size", "second_arguments"),
    [
        (6, {}),
        (6, {"listen": None}),
        (6, {"listen": "0.0.0.0:0"}),
        (6, {"advertise": "localhost:0"}),
        (6, {"shaping": Shaping(slowdown=3, bandwidth_bits_per_s=1e7, delay_s=0.002)}),
        (2 * MAX_INLINE_PARAMETER_COUNT, {}),
    ],
)
def test_two_peers_reach_the_weighted_average(open_peer, size, second_arguments):
    first = open_peer(model=create_model(1.0, size), weight=1.0)
    second = open_peer(model=create_model(5.0, size), weight=3.0, seeds=[first.address], **second_arguments)
    wait_for_average([first, second], 4.0)
    receipt = second.submit_update(create_model(4.0, size), update_id="update")
    assert second.wait_for_estimate(mixed_after=receipt).is_current
    wait_for_average([first, second], 7.0)
    counters = second.get_status().counters
    assert all(counters[name] > 0 for name in ("bytes_sent", "bytes_received", "handshakes", "syncs"))


def test_concurrent_updates_all_apply_once(open_peer):
    peer = open_peer()
    update_ids = [str(index // 2) for index in range(80)]
    with ThreadPoolExecutor(8) as pool:
        receipts = set(pool.map(lambda name: peer.submit_update(create_model(1.0), update_id=name), update_ids))
    assert sorted(receipt.update_index for receipt in receipts) == list(range(1, 41))
    assert is_near(peer.get_estimate().tensors, 40.0)


def test_arrays_are_never_shared_with_the_caller(open_peer):
    model, delta = create_model(1.0), create_model(1.0)
    peer = open_peer(model=model)
    peer.submit_update(delta, update_id="update")
    for tensors in (model, delta, peer.get_estimate().tensors):
        tensors["kernel"][...] = 99
    assert is_near(peer.get_estimate().tensors, 2.0)


@pytest.mark.parametrize(
    ("delta", "arguments", "expected_message"),
    [
        (create_model(np.nan), {}, "finite"),
        (create_model(np.inf), {}, "finite"),
        (create_model(1.0, size=8), {}, "shape"),
        ({"other": np.ones(3)}, {}, "missing"),
        ([1.0], {}, "dict"),
        (create_model(1.0), {"update_id": 7}, "update_id"),
        (create_model(1.0), {"update_id": ""}, "update_id"),
        (create_model(1.0), {"update_id": "x" * 10**6}, "update_id"),
        (create_model(1.0), {"base": create_model(1.0)}, "base"),
        (create_model(1.0), {"checkpoint": "text"}, "checkpoint"),
    ],
)
def test_bad_update_is_refused_and_changes_nothing(open_peer, delta, arguments, expected_message):
    peer = open_peer(value=1.0)
    with pytest.raises(InvalidInputError, match=expected_message):
        peer.submit_update(delta, **{"update_id": "bad"} | arguments)
    assert peer.get_status().update_count == 0
    assert is_near(peer.get_estimate().tensors, 1.0)


@pytest.mark.parametrize("timeout_s", [-1, float("nan"), None, "5"])
def test_bad_timeout_is_refused(open_peer, timeout_s):
    peer = open_peer()
    for method in (peer.wait_for_estimate, peer.fetch_partner_estimate, peer.suspend, peer.leave):
        with pytest.raises(InvalidInputError, match="timeout_s"):
            method(timeout_s=timeout_s)
    assert peer.get_status().phase == "active"


def test_waits_time_out_on_an_isolated_peer_which_keeps_running(open_peer, unreachable_seeds):
    peer = open_peer(weight=2.0, seeds=unreachable_seeds)
    receipt = peer.submit_update(create_model(1.0), update_id="update")
    with pytest.raises(PeerTimeoutError, match="not mixed since update 1"):
        peer.wait_for_estimate(mixed_after=receipt, timeout_s=0.1)
    for method in (peer.fetch_partner_estimate, peer.suspend, peer.leave):
        with pytest.raises(PeerTimeoutError, match=r"timeout_s=0\.1"):
            method(timeout_s=0.1)
    status = peer.get_status()
    assert (status.phase, status.weight) == ("active", 2.0)
    assert is_near(peer.get_estimate().tensors, 0.0)


def test_close_ends_calls_in_progress_and_refuses_later_ones(open_peer, unreachable_seeds):
    peer = open_peer(seeds=unreachable_seeds)
    with ThreadPoolExecutor(1) as pool, peer:
        leaving = pool.submit(peer.leave, timeout_s=float("inf"))
        wait_until(lambda: peer.get_status().phase == "leaving")
        with pytest.raises(PeerStateError, match="in progress"):
            peer.suspend()
    assert isinstance(leaving.exception(), PeerUnavailableError)
    with pytest.raises(PeerUnavailableError, match="closed"):
        peer.get_estimate()


def test_last_peer_cannot_leave(open_peer):
    peer = open_peer()
    for _ in range(2):
        with pytest.raises(PeerStateError, match="last peer"):
            peer.leave()
    assert peer.get_status().phase == "active"


def test_leave_keeps_the_contribution_and_is_permanent(open_peer, tmp_path):
    successor = open_peer("successor", value=1.0)
    leaver = open_peer("leaver", value=5.0, weight=3.0, seeds=[successor.address])
    leaver.leave()
    assert read_holdings(tmp_path / "successor").weight == 4.0
    assert (successor.get_status().weight, successor.get_status().member_count) == (1.0, 1)
    wait_for_average([successor], 4.0)
    with pytest.raises(PeerUnavailableError):
        leaver.get_status()
    with pytest.raises(PeerStateError, match="has left"):
        open_peer("leaver")


def test_suspend_publishes_and_opening_again_resumes(open_peer, tmp_path):
    partner = open_peer("partner", value=1.0)
    open_peer("phone", value=5.0, weight=3.0, seeds=[partner.address]).suspend()
    assert read_holdings(tmp_path / "partner").weight == 4.0
    partner.submit_update(create_model(4.0), update_id="while suspended")
    wait_for_average([partner, open_peer("phone", model=None)], 5.0)


def test_a_join_is_known_to_the_seed_once_opening_returns(open_peer, monkeypatch):
    monkeypatch.setattr("pushsum.peer.driver._FIRST_CONTACT_TIMEOUT_S", TIMEOUT_S)
    seed = open_peer()
    status = open_peer(weight=3.0, seeds=[seed.address]).get_status()
    assert status.join_copy_count == 1
    assert seed.get_ledger_report().joins[status.peer_id] == 3 * 2**64


def test_a_listener_leaves_its_mass_to_a_dial_only_peer(open_peer, tmp_path):
    listener = open_peer(value=1.0)
    phone = open_peer("phone", value=5.0, weight=3.0, listen=None, seeds=[listener.address])
    listener.leave(timeout_s=TIMEOUT_S)
    assert read_holdings(tmp_path / "phone").weight == 4.0
    wait_for_average([phone], 4.0)


def test_adopting_peer_contributes_the_swarm_estimate(open_peer):
    first = open_peer(value=2.0)
    adopter = open_peer(value=100.0, weight=9.0, adopt=True, seeds=[first.address])
    assert is_near(adopter.get_join_receipt().adopted_tensors, 2.0)
    wait_for_average([first, adopter], 2.0)
    with ThreadPoolExecutor(3) as pool:
        assert all(is_near(estimate.tensors, 2.0) for estimate in pool.map(adopter.fetch_partner_estimate, [60] * 3))


def test_adoption_times_out_and_can_be_retried(open_peer, unreachable_seeds):
    with pytest.raises(PeerTimeoutError, match="join_timeout_s") as error:
        open_peer("adopter", value=100.0, adopt=True, seeds=unreachable_seeds, join_timeout_s=0.1)
    assert all(seed in str(error.value) for seed in unreachable_seeds)
    first = open_peer(value=2.0)
    assert is_near(open_peer("adopter", adopt=True, seeds=[first.address]).get_estimate().tensors, 2.0)


def test_another_swarm_is_refused_by_name(open_peer, swarm_factory):
    member = open_peer(value=1.0)
    stranger = open_peer(value=9.0, credentials=swarm_factory().enroll_device(), seeds=[member.address])
    wait_until(lambda: all("another swarm" in str(peer.get_status().last_refusal) for peer in (member, stranger)))
    assert is_near(member.get_estimate().tensors, 1.0)


def test_peer_outlives_the_main_thread_and_does_not_block_exit(credentials_path, tmp_path):
    program = f"""
import sys, threading, numpy, pushsum
model = {{"kernel": numpy.ones({2 * MAX_INLINE_PARAMETER_COUNT})}}
peer = pushsum.Peer(sys.argv[1], credentials=sys.argv[2], model=model, listen="127.0.0.1:0")
def train():
    threading.main_thread().join()
    print(peer.submit_update(model, update_id="late").update_index)
threading.Thread(target=train).start()
"""
    command = [sys.executable, "-c", program, tmp_path / "data", credentials_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=True)
    assert (result.stdout, result.stderr) == ("1\n", "")


def test_every_export_exists():
    assert all(getattr(pushsum, name) for name in pushsum.__all__)
    assert not hasattr(pushsum, "Missing")


def test_peer_imports_only_what_has_phone_builds():
    program = (
        "import sys; before = set(sys.modules); from pushsum import Peer;"
        "print(*{name.partition('.')[0] for name in set(sys.modules) - before} - sys.stdlib_module_names)"
    )
    names = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True).stdout.split()
    assert {name for name in names if not name.startswith(("_", "cython"))} == {"pushsum", "numpy", "xxhash"}
