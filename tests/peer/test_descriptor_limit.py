"""Peers in a process whose RLIMIT_NOFILE is 128."""

import contextlib
import socket
import subprocess
import sys

import pytest

from pushsum.identity.credentials import load_credentials
from pushsum.network.addresses import parse_address

# Each line of input is "fill", which takes every free descriptor, or "save", which forces two snapshots.
PEER_PROGRAM = """
import contextlib, itertools, os, resource, sys
import numpy as np
import pushsum

resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
model, update_ids = {"w": np.linspace(1, 2, 50_000)}, map(str, itertools.count())
with pushsum.Peer(sys.argv[1], credentials=sys.argv[2], model=model, listen="127.0.0.1:0") as peer:
    print(peer.address, flush=True)
    for line in sys.stdin:
        if line == "fill\\n":
            with contextlib.suppress(OSError):
                while True:
                    os.dup(0)
        else:
            snapshot_count = peer.get_status().counters["snapshots"]
            while peer.get_status().counters["snapshots"] < snapshot_count + 2:
                peer.submit_update(model, update_id=next(update_ids))
        print("done", flush=True)
"""


@pytest.fixture
def swarm(swarm_factory):
    # Long rounds, so that the peer does not time out the silent connections.
    return swarm_factory(round_period_s=600)


@pytest.fixture
def process(tmp_path, credentials_path):
    command = [sys.executable, "-c", PEER_PROGRAM, tmp_path / "data", credentials_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.address = parse_address(process.stdout.readline().strip())
        yield process
        process.kill()


def run_step(process, name):
    print(name, file=process.stdin, flush=True)
    assert process.stdout.readline() == "done\n"


def test_peer_holds_90_connections_and_saves_while_more_wait(process, swarm):
    context = load_credentials(swarm.enroll_device()).client_context
    with contextlib.ExitStack() as connections:
        for _ in range(90):
            connections.enter_context(context.wrap_socket(socket.create_connection(process.address, 60)))
        for _ in range(100):
            connections.enter_context(socket.create_connection(process.address, 60))
        for _ in range(3):
            run_step(process, "save")


def test_peer_saves_when_the_application_takes_every_descriptor(process):
    for _ in range(5):
        run_step(process, "fill")
        with socket.create_connection(process.address, 60):
            run_step(process, "save")
