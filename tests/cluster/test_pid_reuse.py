import os
import signal
import subprocess
import sys

from pushsum.cluster.launcher import HostProcess


def test_no_signal_goes_to_the_pid_of_a_process_that_has_exited(tmp_path, monkeypatch):
    with subprocess.Popen([sys.executable, "-c", "import sys; sys.stdin.read()"], stdin=subprocess.PIPE) as child:
        process = HostProcess(child.pid, tmp_path / "control", tmp_path / "log")
    assert not process.is_alive()
    signal_numbers = []
    monkeypatch.setattr(os, "kill", lambda _, signal_number: signal_numbers.append(signal_number))
    process.stop(signal.SIGKILL)
    assert not any(signal_numbers)
