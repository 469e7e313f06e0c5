"""Receipts, arguments, forks and signals that must neither get a wrong answer nor stop the peer."""

import subprocess
import sys
import textwrap
from dataclasses import replace

import pytest

from pushsum import Estimate, InvalidInputError
from pushsum.peer.config import PeerConfig
from pushsum.peer.driver import MAX_INLINE_PARAMETER_COUNT
from tests.peer.support import TIMEOUT_S, create_model, serve_in_thread


@pytest.fixture(params=["peer", "client"])
def front_end(request, open_peer, credentials_path, tmp_path):
    if request.param == "peer":
        yield open_peer()
    else:
        config = PeerConfig(tmp_path / "data", credentials_path, create_model(0), listen=None)
        with serve_in_thread(config, tmp_path / "sock") as client:
            yield client


def test_a_receipt_of_another_peer_with_the_same_id_is_refused(front_end, open_peer):
    own = front_end.submit_update(create_model(1), update_id="batch")
    with pytest.raises(InvalidInputError, match="another peer"):
        front_end.wait_for_estimate(mixed_after=open_peer().submit_update(create_model(2), update_id="batch"))
    assert front_end.wait_for_estimate(mixed_after=own).tensors["bias"] == 1


def test_an_expired_receipt_is_accepted(front_end, monkeypatch):
    monkeypatch.setattr("pushsum.base.receipts.MAX_RECEIPT_COUNT", 2)
    monkeypatch.setattr("pushsum.base.receipts._EXPIRY_BATCH_SIZE", 1)
    receipts = [front_end.submit_update(create_model(1), update_id=f"é {index}") for index in range(4)]
    assert front_end.wait_for_estimate(mixed_after=receipts[0]).tensors["bias"] == 4
    with pytest.raises(InvalidInputError, match="another peer"):
        front_end.wait_for_estimate(mixed_after=replace(receipts[0], update_index=4))


def test_an_id_that_a_restart_would_change_is_refused(front_end):
    with pytest.raises(InvalidInputError, match="surrogate pair"):
        front_end.submit_update(create_model(1), update_id=chr(0xD83D) + chr(0xDE00))


def test_a_very_long_integer_is_refused(front_end):
    with pytest.raises(InvalidInputError, match="base_round_index must fit in 64 bits"):
        front_end.submit_update(create_model(1), update_id="a", base=Estimate({}, 1 - 10**4300, is_current=True))
    with pytest.raises(InvalidInputError, match="generation must fit in 64 bits"):
        front_end.submit_update(create_model(1), update_id="a", generation=10**5000)
    with pytest.raises(InvalidInputError, match="session_number must fit in 64 bits"):
        front_end.submit_update(create_model(1), update_id="a", session_number=10**5000)
    assert front_end.get_receipt("a") is None


def run_with_peer(program, credentials_path, directory):
    prefix = (
        "import os, sys, numpy, pushsum\n"
        "def open_peer(): return pushsum.Peer('data', credentials=sys.argv[1], model={'w': numpy.ones(1)}, listen=None)"
    )
    command = [sys.executable, "-c", prefix + textwrap.dedent(program), credentials_path]
    return subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True, timeout=2 * TIMEOUT_S).stdout


def test_a_forked_child_gets_an_error_and_can_close(credentials_path, tmp_path):
    program = """
        import signal
        with open_peer() as peer:
            if os.fork():
                os.wait()
                print(peer.get_status().phase)
            else:
                signal.alarm(60)
                try:
                    peer.get_status()
                except pushsum.PeerStateError:
                    peer.close()
                    print("closed")
    """
    assert run_with_peer(program, credentials_path, tmp_path).split() == ["closed", "active"]


@pytest.mark.parametrize("parameter_count", [1, 2 * MAX_INLINE_PARAMETER_COUNT])
def test_a_signal_handler_can_suspend_the_peer_during_a_log_call(credentials_path, tmp_path, parameter_count):
    program = f"""
        import logging, signal, threading
        has_peer_record = threading.Event()
        class Handler(logging.Handler):
            def emit(self, record):
                if record.name == "root":
                    signal.raise_signal(signal.SIGTERM)
                else:
                    has_peer_record.set()
        peer = pushsum.Peer("data", credentials=sys.argv[1], model=dict(w=numpy.ones({parameter_count})), listen=None)
        logging.basicConfig(level=logging.DEBUG, handlers=[Handler()])
        signal.signal(signal.SIGTERM, lambda *_: peer.suspend())
        logging.info("step")
        print(has_peer_record.wait(60))
    """
    assert run_with_peer(program, credentials_path, tmp_path).split() == ["True"]


def test_a_signal_handler_can_suspend_the_peer_during_get_logger(credentials_path, tmp_path):
    program = """
        import logging, signal
        class Logger(logging.Logger):
            def __init__(self, name):
                super().__init__(name)
                signal.raise_signal(signal.SIGTERM)
        peer = open_peer()
        logging.root.setLevel(logging.WARNING)
        signal.signal(signal.SIGTERM, lambda *_: print(peer.suspend(), flush=True))
        logging.setLoggerClass(Logger)
        logging.getLogger("application")
    """
    assert run_with_peer(program, credentials_path, tmp_path).split() == ["None"]


def test_log_filters_run_once_and_a_failing_handler_loses_no_later_record(credentials_path, tmp_path):
    program = """
        import logging, pushsum.peer.peer
        filtered, handled = [], []
        class Handler(logging.Handler):
            def emit(self, record):
                handled.append(record)
                raise RuntimeError("the handler has failed")
        logger = logging.getLogger("pushsum.peer.driver")
        logger.addFilter(lambda record: filtered.append(record) or True)
        logging.getLogger("pushsum").addHandler(Handler())
        logging.root.setLevel(logging.DEBUG)
        open_peer().suspend()
        print(len(handled) > 1, filtered == [each for each in handled if each.name == logger.name] != [])
    """
    assert run_with_peer(program, credentials_path, tmp_path).split() == ["True", "True"]


@pytest.mark.parametrize("method_name", ["get_checkpoint", "close"])
def test_a_handler_can_close_the_peer_at_any_line_of_a_call(credentials_path, tmp_path, method_name):
    program = f"""
        import contextlib, itertools
        def handle_line(frame, event, argument):
            if event == "line" and next(line_indexes) == target_index:
                with contextlib.suppress(pushsum.PeerUnavailableError):
                    peer.get_status()
                peer.close()
            return handle_line
        for target_index in itertools.count():
            with open_peer() as peer, contextlib.suppress(pushsum.PeerUnavailableError):
                line_indexes = itertools.count()
                sys.settrace(handle_line)
                try:
                    peer.{method_name}()
                finally:
                    sys.settrace(None)
            if next(line_indexes) <= target_index:
                break
        print(target_index)
    """
    assert int(run_with_peer(program, credentials_path, tmp_path)) > 10


def test_a_host_name_resolves_after_the_main_thread_has_returned(credentials_path, tmp_path):
    program = """
        import asyncio, threading
        from pushsum.network.addresses import resolve_address
        def resolve_later():
            threading.main_thread().join()
            print(asyncio.run(resolve_address("localhost", 1))[0][1][0])
        threading.Thread(target=resolve_later).start()
    """
    assert run_with_peer(program, credentials_path, tmp_path).split() == ["127.0.0.1"]
