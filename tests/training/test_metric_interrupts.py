"""Buffered metrics block neither a signal handler nor a forked child that stops the peer."""

import subprocess
import sys

import pytest

from tests.peer.support import TIMEOUT_S

SETUP = """
import os, signal, sys, threading, numpy, pushsum
from pushsum.metrics.recorder import MetricRecorder
trainer = pushsum.Trainer.join("peer", {"w": numpy.ones(1)}, credentials=sys.argv[1], weight=1, listen=None)
"""
PROGRAMS = {
    "signal": """
record_value = MetricRecorder.record_value
def raise_signal(*arguments):
    MetricRecorder.record_value = record_value
    signal.raise_signal(signal.SIGUSR1)
signal.signal(signal.SIGUSR1, lambda *_: (trainer.peer.close(), os._exit(0)))
pushsum.training.metric_buffer._FLUSH_DELAY_ROUNDS = 1e6
trainer._monitor.metrics._flush_at = float("inf")
trainer.record_metric("loss", 1.0)
MetricRecorder.record_value = raise_signal
trainer.record_metric("loss", 1.0)
sys.exit("the handler did not run")
""",
    "signal during close": """
trainer._monitor.metrics._flush_at = float("inf")
pushsum.training.metric_buffer._FLUSH_DELAY_ROUNDS = 1e6
trainer.record_metric("loss", 1.0)
trainer.peer.record_metric = lambda *_: signal.raise_signal(signal.SIGUSR1)
signal.signal(signal.SIGUSR1, lambda *_: (trainer.close(), os._exit(0)))
trainer.peer.close()
sys.exit("the handler did not run")
""",
    "fork": """
is_sending = threading.Event()
trainer.peer.record_metric = lambda *_: (is_sending.set(), threading.Event().wait())
threading.Thread(target=trainer.record_metric, args=["loss", 1.0], daemon=True).start()
is_sending.wait()
if os.fork() == 0:
    signal.alarm(30)
    trainer.peer.close()
    os._exit(0)
os._exit(os.wait()[1] != 0)
""",
}


@pytest.mark.parametrize("kind", PROGRAMS)
def test_closing_returns_while_a_metric_is_in_progress(credentials_path, tmp_path, kind):
    command = [sys.executable, "-c", SETUP + PROGRAMS[kind], credentials_path]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode == 0, result.stderr
