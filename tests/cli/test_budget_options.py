"""The budget in `pushsum peer` and `pushsum status`."""

import json

import numpy as np
import pytest
import safetensors.numpy

from pushsum import Client
from pushsum.cli.status import summarize_health


@pytest.fixture
def peer_arguments(tmp_path, credentials_path):
    safetensors.numpy.save_file({"w": np.ones(4, np.float32)}, tmp_path / "model")
    options = ("--credentials", credentials_path, "--model", tmp_path / "model", "--listen", "127.0.0.1:0")
    return ("peer", tmp_path / "data", *options)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--budget-network-bytes 200e6", "need --budget-duration-s"),
        ("--budget-duration-s 60", "needs network_bytes, disk_bytes or both"),
        ("--budget-duration-s 60 --budget-disk-bytes 200", "disk_bytes=200 is too small"),
    ],
)
def test_an_incomplete_or_small_budget_is_refused(start_command, peer_arguments, options, message):
    process = start_command(*peer_arguments, *options.split())
    assert message in json.loads(process.stdout.readline())["message"]
    assert process.wait() == 1


def test_the_status_shows_what_remains(start_command, peer_arguments):
    process = start_command(*peer_arguments, "--budget-duration-s", 28800, "--budget-network-bytes", "200e6")
    status = Client(json.loads(process.stdout.readline())["socket_path"]).get_status()
    assert status.budget_remaining_disk_bytes is None
    assert "200.0 MB to send" in summarize_health(status)


def test_a_kill_does_not_reset_the_budget(start_command, peer_arguments):
    remaining_bytes = []
    for index in range(2):
        process = start_command(*peer_arguments, "--budget-duration-s", 28800, "--budget-disk-bytes", "100e6")
        client = Client(json.loads(process.stdout.readline())["socket_path"])
        client.submit_update({"w": np.ones(4)}, update_id=str(index), checkpoint=b"x" * 2_000_000)
        remaining_bytes.append(client.get_status().budget_remaining_disk_bytes)
        process.kill()
        process.wait()
    assert remaining_bytes[1] <= remaining_bytes[0] - 2_000_000
