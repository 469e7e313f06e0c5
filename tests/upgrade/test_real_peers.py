"""Old directories open through the public API, with sockets and files."""

import contextlib

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum import Peer, read_holdings
from pushsum.cli import audit
from pushsum.cluster.ports import PortAllocator
from pushsum.errors import PeerStateError
from tests.peer.support import wait_until
from tests.storage.support import assert_mass_equal, load_archive, write_directory
from tests.upgrade.support import (
    TOLERANCE,
    compute_error,
    find_max_mass_error,
    flatten_tensors,
    load_fixture,
    replace_strings,
)

_HOST_NAMES = [*"abcdef", *(f"host{index}" for index in range(8))]


def read_files(directories):
    return {path: path.read_bytes() for directory in directories for path in directory.iterdir()}


def check_directories(directories, expected, max_error=1e-12):
    files = read_files(directories)
    holdings = read_holdings(*directories)
    assert holdings.weight_units == expected["weight_units"]
    assert_mass_equal(flatten_tensors(holdings.mass), expected["mass"], max_error)
    assert CliRunner().invoke(audit.command, list(map(str, directories))).exit_code == 0
    assert read_files(directories) == files


@pytest.mark.parametrize(
    "name",
    [
        "in_flight",
        "left",
        "7888a9b-groups-load",
        "923b7ee-groups-suspended",
        "1d0bd08-groups-load",
        "1d0bd08-pairs-load",
    ],
)
def test_real_peers_keep_their_receipts_and_reach_the_average(name, swarm_factory, tmp_path):
    disks, expected = load_fixture(name) if "-" in name else load_archive(name)
    swarm = swarm_factory(mixing=expected.get("mixing", "groups"))
    with contextlib.ExitStack() as resources:
        ports = resources.enter_context(contextlib.closing(PortAllocator("127.0.0.1", None, 1)))
        addresses = {
            f"{host}:7400": f"127.0.0.1:{ports.allocate_port(index)}" for index, host in enumerate(_HOST_NAMES)
        }
        replacements = addresses | {"simulation": swarm.swarm_id}
        directories = [
            write_directory(tmp_path / key, replace_strings(disk.get_contents(), replacements))
            for key, disk in disks.items()
        ]
        check_directories(directories, expected)
        peers = {}
        for key, saved in expected["peers"].items():
            # No peer gets a seed, so they find each other through their saved contacts.
            arguments = {
                "credentials": swarm.enroll_device(),
                "listen": addresses.get(saved.get("address", f"{key}:7400")),
            }
            if saved["has_left"]:
                with pytest.raises(PeerStateError, match="has left"):
                    Peer(tmp_path / key, **arguments | {"listen": None})
            elif not saved.get("is_joining"):
                peers[key] = resources.enter_context(Peer(tmp_path / key, **arguments))
        for key, peer in peers.items():
            saved = expected["peers"][key]
            assert (peer.get_checkpoint() or b"").decode() == (saved["checkpoint"] or "")
            for fields in saved["receipts"]:
                assert (receipt := peer.get_receipt(fields["update_id"])).digest == fields["digest"]
                assert peer.wait_for_estimate(timeout_s=60, mixed_after=receipt).is_current
        target = np.array(expected["mass"]) * 2**64 / expected["weight_units"]
        wait_until(
            lambda: all(
                compute_error(flatten_tensors(each.get_estimate().tensors), target) < TOLERANCE
                for each in peers.values()
            )
        )
    check_directories(directories, expected, find_max_mass_error(disks, expected))
