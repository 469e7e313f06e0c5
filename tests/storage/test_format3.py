"""Directories of pushsum 0.5 that were killed under load open whole. create_format3_fixture.py wrote them."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

from pushsum import Peer
from pushsum.identity.authority import enroll_device
from pushsum.peer.core_factory import read_saved_state
from pushsum.storage.files import LocalDirectory
from tests.peer.support import wait_until
from tests.storage.archives import describe_format3_state, read_archive
from tests.storage.support import write_directory

_JOINED_WEIGHT = 10.0


@pytest.fixture(params=["small", "compressed"])
def expected(request, tmp_path):
    directories, expected = read_archive(Path(__file__).with_name(f"format3_{request.param}"))
    for name, files in directories.items():
        write_directory(tmp_path / name, files)
    (tmp_path / "swarm" / "devices").mkdir()
    return expected


def test_the_replay_of_a_log_has_the_same_bits(expected, tmp_path):
    for name, description in expected["states"].items():
        assert describe_format3_state(read_saved_state(LocalDirectory(tmp_path / name))) == description


def test_the_swarm_keeps_its_training_and_publishes_what_was_pending(expected, tmp_path):
    with contextlib.ExitStack() as resources:
        peers = []
        for name in expected["states"]:
            enroll_device(tmp_path / "swarm", f"new-{name}", credentials := tmp_path / f"{name}.credentials")
            seeds = [each.get_status().address for each in peers]
            peer = Peer(tmp_path / name, credentials=credentials, listen="127.0.0.1:0", seeds=seeds)
            peers.append(resources.enter_context(peer))
        for update in expected["updates"]:
            peer = peers[update["peer_index"]]
            peer.wait_for_estimate(timeout_s=120, mixed_after=peer.get_receipt(update["update_id"]))

        def read_markers():
            return [each.get_estimate().tensors["markers"] for each in peers]

        wait_until(lambda: len({each.tobytes() for each in read_markers()}) == 1)
        for update, marker in zip(expected["updates"], read_markers()[0], strict=False):
            if update["is_step"]:
                assert 0.01 < marker < 1.01, update
            else:
                assert np.isclose(marker, (1 + update["peer_index"]) / _JOINED_WEIGHT, atol=2e-3), update
