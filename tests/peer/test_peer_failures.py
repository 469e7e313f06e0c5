import asyncio
import contextlib
import errno
import os
import random
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from pushsum import (
    DirectoryInUseError,
    InvalidInputError,
    PeerTimeoutError,
    PeerUnavailableError,
    Shaping,
    StorageError,
    read_holdings,
)
from pushsum.base.hosts import join_address
from pushsum.core.share_core import ShareCore
from pushsum.identity.credentials import load_credentials
from pushsum.network.addresses import parse_address
from pushsum.network.framing import FRAME_HEADER, MAGIC, PREAMBLE
from pushsum.network.transport import Transport
from pushsum.peer.config import PeerConfig
from pushsum.peer.driver import MAX_INLINE_PARAMETER_COUNT, PeerDriver
from pushsum.peer.peer import _LoopThread
from pushsum.peer.unix_socket import connect_unix_socket
from pushsum.peer.worker import Worker
from pushsum.storage.files import LocalFile
from pushsum.storage.store import Store
from pushsum.wire.messages import MESSAGE_SERIALIZER, AuditRequest, EstimateReply, Ping
from tests.peer.support import TIMEOUT_S, create_model, is_near, wait_for_average, wait_until

LARGE_SIZE = 2 * MAX_INLINE_PARAMETER_COUNT


@contextlib.contextmanager
def assert_no_leaks():
    """No other peer may run in this process: its background writes would change the descriptor count."""
    threads, descriptor_count = set(threading.enumerate()), psutil.Process().num_fds()
    yield
    assert set(threading.enumerate()) <= threads
    assert psutil.Process().num_fds() <= descriptor_count


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def send_stream(address, credentials_path, data):
    """Send `data` inside TLS, and return once the peer has closed the connection."""
    context = load_credentials(credentials_path).client_context
    with context.wrap_socket(socket.create_connection(parse_address(address), TIMEOUT_S)) as stream:
        stream.sendall(data)
        while stream.recv(65536):
            pass


def build_frame(data):
    return FRAME_HEADER.pack(len(data)) + data


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"model": None}, "model is required"),
        ({"model": {}}, "parameters"),
        ({"model": create_model(np.nan)}, "finite"),
        ({"weight": 0}, "weight"),
        ({"weight": float("inf")}, "weight"),
        ({"weight": "1"}, "weight"),
        ({"seeds": "127.0.0.1:7400"}, "seeds"),
        ({"seeds": ["127.0.0.1"]}, "host:port"),
        ({"listen": "7400"}, "host:port"),
        ({"listen": None, "advertise": "127.0.0.1:7400"}, "dial-only"),
        ({"credentials": "missing.credentials"}, "missing.credentials"),
        ({"credentials": None}, "credentials"),
        ({"join_timeout_s": -1}, "join_timeout_s"),
    ],
)
def test_bad_arguments_create_nothing(open_peer, tmp_path, arguments, expected_message):
    with assert_no_leaks(), pytest.raises(InvalidInputError, match=expected_message):
        open_peer("peer", **arguments)
    assert not (tmp_path / "peer").exists()


def test_port_in_use_is_refused_and_saves_no_join(open_peer):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = join_address(*listener.getsockname())
        with assert_no_leaks(), pytest.raises(InvalidInputError, match=f"cannot listen on {address}"):
            open_peer("peer", value=1.0, listen=address)
    assert is_near(open_peer("peer", value=2.0).get_estimate().tensors, 2.0)


def test_resume_takes_another_port_if_the_previous_one_is_in_use(open_peer):
    with open_peer("peer") as peer:
        previous_address = peer.address
    with socket.create_server(parse_address(previous_address)):
        assert open_peer("peer").address != previous_address


def test_directory_in_use_is_refused(open_peer):
    peer = open_peer("peer")
    with pytest.raises(DirectoryInUseError):
        open_peer("peer", listen=peer.address)
    assert peer.submit_update(create_model(1.0), update_id="update").update_index == 1


def test_directory_in_use_is_refused_without_leaks(open_peer, credentials_path, tmp_path):
    program = """
import sys, numpy, pushsum
with pushsum.Peer("peer", credentials=sys.argv[1], model={"w": numpy.ones(1)}, listen="127.0.0.1:0") as peer:
    print(peer.address, flush=True)
    sys.stdin.read()
"""
    command = [sys.executable, "-c", program, credentials_path]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        address = process.stdout.readline().strip()
        with assert_no_leaks(), pytest.raises(DirectoryInUseError):
            open_peer("peer", listen=address)


def test_resume_with_another_swarm_or_schema_changes_nothing(open_peer, swarm_factory, tmp_path):
    open_peer("peer").close()
    files = read_files(tmp_path / "peer")
    with assert_no_leaks():
        with pytest.raises(InvalidInputError, match="another swarm"):
            open_peer("peer", credentials=swarm_factory().enroll_device())
        with pytest.raises(InvalidInputError, match=r"another schema.*'kernel'"):
            open_peer("peer", model=create_model(0.0, size=8))
    assert read_files(tmp_path / "peer") == files


def test_cancelled_open_releases_the_directory(credentials_path, tmp_path, monkeypatch):
    is_recovering, may_continue, recover = threading.Event(), threading.Event(), Store.recover

    def recover_later(store):
        is_recovering.set()
        may_continue.wait()
        return recover(store)

    async def cancel_and_reopen():
        config = PeerConfig(tmp_path / "peer", credentials_path, create_model(1.0), listen="127.0.0.1:0")
        opening = asyncio.create_task(PeerDriver.open(config))
        await asyncio.to_thread(is_recovering.wait)
        opening.cancel()
        may_continue.set()
        with pytest.raises(asyncio.CancelledError):
            await opening
        await (await PeerDriver.open(config)).close()

    monkeypatch.setattr(Store, "recover", recover_later)
    with assert_no_leaks():
        asyncio.run(cancel_and_reopen())


def test_an_interrupt_just_before_the_batch_loop_starts_releases_the_directory(
    open_peer, unreachable_seeds, monkeypatch
):
    interrupt_event, is_stop_scheduled = threading.Event(), threading.Event()
    stop_thread, start_driver = _LoopThread.stop, PeerDriver._start

    def report_stop(thread, *arguments):
        schedule = thread._loop.call_soon_threadsafe
        patch.setattr(thread._loop, "call_soon_threadsafe", lambda *each: (schedule(*each), is_stop_scheduled.set()))
        stop_thread(thread, *arguments)

    async def run_inline(_, function, *arguments, **options):
        return function(*arguments, **options)

    async def start_after_stop(driver, config):
        interrupt_event.set()
        assert is_stop_scheduled.wait(TIMEOUT_S)
        # The task that cancels all others is created now, and runs before the batch loop's first step.
        await asyncio.sleep(0)
        await start_driver(driver, config)

    with monkeypatch.context() as patch, pytest.raises(PeerTimeoutError, match="interrupt_event"):
        patch.setattr(_LoopThread, "stop", report_stop)
        patch.setattr(Worker, "run", run_inline)
        patch.setattr(PeerDriver, "_start", start_after_stop)
        open_peer("peer", listen=None, adopt=True, seeds=unreachable_seeds, interrupt_event=interrupt_event)
    assert open_peer("peer").get_status().phase in ("joining", "active")


def test_cancelled_long_poll_ends_its_batch_call(credentials_path, tmp_path, unreachable_seeds, monkeypatch):
    poll_times = []
    monkeypatch.setattr(ShareCore, "has_mixed", lambda core, update_index, now: poll_times.append(now))

    async def count_polls_in_one_batch(driver):
        poll_times.clear()
        await driver.get_status()
        return len(poll_times)

    async def cancel_poll():
        config = PeerConfig(tmp_path / "peer", credentials_path, create_model(1), listen=None, seeds=unreachable_seeds)
        driver = await PeerDriver.open(config)
        try:
            waiting = asyncio.create_task(driver.wait_for_estimate(timeout_s=float("inf")))
            await asyncio.sleep(0)
            assert await count_polls_in_one_batch(driver) > 0
            waiting.cancel()
            await asyncio.wait([waiting])
            await driver.get_status()
            assert await count_polls_in_one_batch(driver) == 0
        finally:
            await driver.close()

    asyncio.run(cancel_poll())


def test_forked_child_keeps_neither_the_lock_nor_the_listeners(open_peer, credentials_path, tmp_path):
    program = """
import os, pathlib, sys, numpy, pushsum
from pushsum.peer.unix_socket import open_unix_listener
peer = pushsum.Peer("peer", credentials=sys.argv[1], model={"w": numpy.ones(1)}, listen="127.0.0.1:0")
with open_unix_listener(pathlib.Path("api.sock")):
    if os.fork() == 0:
        print(peer.address, flush=True)
    print(sys.stdin.read(), flush=True)
    os._exit(0)
"""
    command = [sys.executable, "-c", program, credentials_path]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        address = process.stdout.readline().strip()
        with pytest.raises(DirectoryInUseError):
            open_peer("peer", model=None)
        process.kill()
        process.wait()
        assert open_peer("peer", model=None, listen=address).address == address
        with pytest.raises(ConnectionRefusedError):
            connect_unix_socket(tmp_path / "api.sock", TIMEOUT_S)
        assert process.communicate("the child is alive")[0] == "the child is alive\n"


@pytest.mark.parametrize("size", [6, LARGE_SIZE])
@pytest.mark.parametrize(("method_name", "error_number"), [("write", errno.ENOSPC), ("sync", errno.EIO)])
def test_disk_failure_stops_the_peer_and_acknowledges_nothing(open_peer, monkeypatch, size, method_name, error_number):
    def fail(*_):
        raise OSError(error_number, os.strerror(error_number))

    peer = open_peer("peer", model=create_model(0.0, size))
    peer.submit_update(create_model(1.0, size), update_id="saved")
    with monkeypatch.context() as patch:
        patch.setattr(LocalFile, method_name, fail)
        with pytest.raises(StorageError, match=os.strerror(error_number)):
            peer.submit_update(create_model(2.0, size), update_id="failed")
    with pytest.raises(StorageError, match="has stopped"):
        peer.get_estimate()
    resumed = open_peer("peer", model=None)
    assert resumed.get_receipt("saved").update_index == 1
    resumed.submit_update(create_model(2.0, size), update_id="failed")
    assert is_near(resumed.get_estimate().tensors, 3.0)


def test_nothing_is_sent_or_answered_before_the_sync(open_peer, monkeypatch):
    peer = open_peer(model=create_model(1.0, LARGE_SIZE))
    steps, may_sync = [], threading.Event()
    process_effects, sync = ShareCore.take_effects, LocalFile.sync

    def take_effects(core):
        steps.append("take")
        return process_effects(core)

    def sync_later(file):
        steps.append("sync")
        may_sync.wait()
        sync(file)

    monkeypatch.setattr(ShareCore, "take_effects", take_effects)
    monkeypatch.setattr(LocalFile, "sync", sync_later)
    monkeypatch.setattr(Transport, "send_frames", lambda *_: steps.append("send"))
    with ThreadPoolExecutor(1) as pool:
        try:
            submission = pool.submit(peer.submit_update, create_model(1.0, LARGE_SIZE), update_id="update")
            wait_until(lambda: "sync" in steps)
            with pytest.raises(TimeoutError):
                submission.result(timeout=0.2)
            assert steps[-2:] == ["take", "sync"]
        finally:
            may_sync.set()
        assert submission.result().update_index == 1


def test_internal_error_stops_the_peer(open_peer, monkeypatch):
    peer = open_peer("peer", value=1.0)
    with monkeypatch.context() as patch:
        patch.setattr(ShareCore, "get_checkpoint", lambda _: 1 / 0)
        with pytest.raises(PeerUnavailableError, match="internal error: ZeroDivisionError"):
            peer.get_checkpoint()
    assert is_near(open_peer("peer").get_estimate().tensors, 1.0)


def test_a_call_during_the_shutdown_after_a_failure_returns_once_the_directory_is_released(open_peer, monkeypatch):
    peer, is_closing, close_transport = open_peer("peer", value=1.0), threading.Event(), Transport.close

    async def close_later(transport):
        is_closing.set()
        await asyncio.sleep(0.3)
        await close_transport(transport)

    monkeypatch.setattr(Transport, "close", close_later)
    monkeypatch.setattr(ShareCore, "get_checkpoint", lambda _: 1 / 0)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(peer.get_checkpoint)
        assert is_closing.wait(TIMEOUT_S)
        with pytest.raises(PeerUnavailableError, match="internal error"):
            peer.get_status()
        assert is_near(open_peer("peer").get_estimate().tensors, 1.0)


def test_close_during_a_transfer_leaks_and_loses_nothing(open_peer, tmp_path):
    kernels = np.random.default_rng(0).normal(size=(2, LARGE_SIZE))
    shaping = Shaping(bandwidth_bits_per_s=1e6)
    with (
        assert_no_leaks(),
        open_peer("a", model={"kernel": kernels[0]}, shaping=shaping) as first,
        open_peer("b", model={"kernel": kernels[1]}, shaping=shaping, seeds=[first.address]) as second,
    ):
        wait_until(lambda: any(peer.get_status().counters["bytes_sent"] > 30_000 for peer in (first, second)))
    first = open_peer("a", model=None)
    with open_peer("b", model=None, seeds=[first.address]):
        first.leave()
    holdings = read_holdings(tmp_path / "b")
    assert holdings.weight == 2.0
    np.testing.assert_allclose(read_holdings(tmp_path / "a", tmp_path / "b").mass["kernel"], kernels.sum(0), atol=1e-12)
    # The leaver's rounding remainder stays on its disk.
    assert np.linalg.norm(holdings.mass["kernel"] - kernels.sum(0)) < 1e-3 * np.linalg.norm(kernels.sum(0))


@pytest.mark.parametrize(
    ("data", "expected_refusal"),
    [
        (MAGIC + b"\xff", "protocol version 255"),
        (PREAMBLE + FRAME_HEADER.pack(2**40), "frame length"),
        (PREAMBLE + build_frame(b"not a message") * 2, "malformed frame"),
    ],
)
def test_bad_frame_is_refused_by_name(open_peer, credentials_path, data, expected_refusal):
    peer = open_peer()
    send_stream(peer.address, credentials_path, data)
    wait_until(lambda: expected_refusal in str(peer.get_status().last_refusal))


def test_fuzzed_frames_do_not_disturb_averaging(open_peer, credentials_path):
    first = open_peer(value=1.0)
    second = open_peer(value=3.0, seeds=[first.address])
    rng = random.Random(0)
    messages = [AuditRequest(), Ping(1, is_reply=False), EstimateReply((bytes(56),))]
    for _ in range(60):
        data = bytearray(b"".join(MESSAGE_SERIALIZER.encode(rng.choice(messages))))
        for _ in range(rng.randrange(3)):
            data[rng.randrange(len(data))] = rng.randrange(256)
        send_stream(first.address, credentials_path, PREAMBLE + build_frame(data) + build_frame(b"\xff"))
    wait_for_average([first, second], 2.0)
