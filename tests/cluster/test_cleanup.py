"""However the calling process ends, no peer process outlives it."""

import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from pushsum.cluster.ports import PortAllocator
from pushsum.errors import InvalidInputError

# It has no __main__ guard and never closes the cluster.
SCRIPT = """
import signal, sys
import numpy as np
from pushsum.cluster import Cluster

signal.signal(signal.SIGINT, signal.default_int_handler)
cluster = Cluster(sys.argv[1])
for index in range(3):
    cluster.start_peer(index, model={"values": np.ones(3)})
cluster.pause_peer(1)
print("ready", flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT, None])
def test_no_process_or_socket_outlives_the_caller(tmp_path, signal_number):
    (tmp_path / "script.py").write_text(SCRIPT)
    command = [sys.executable, tmp_path / "script.py", tmp_path / "cluster"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as caller:
        assert caller.stdout.readline() == "ready\n"
        (fork_server,) = psutil.Process(caller.pid).children()
        peers = fork_server.children()
        (socket_directory,) = (Path(word) for word in fork_server.cmdline() if Path(word).name.startswith("pushsum-"))
        assert len(peers) == 3 and socket_directory.exists()
        if signal_number is not None:
            caller.send_signal(signal_number)
            caller.wait()
    # Without an init process that reaps orphans, the fork server would remain as a zombie.
    for _ in range(600):
        if not psutil.wait_procs([fork_server], timeout=0.1)[1] or not socket_directory.exists():
            break
    assert not any(peer.is_running() for peer in peers)
    assert not socket_directory.exists()


def test_ports_count_from_base_port():
    ports = PortAllocator("127.0.0.1", 7000, 10)
    assert [ports.allocate_port(index) for index in (3, 13, 993)] == [7000, 7001, 7099]
    with pytest.raises(InvalidInputError, match="invalid port 67000"):
        ports.allocate_port(600_000)
