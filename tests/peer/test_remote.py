"""Reading a swarm without joining it."""

import asyncio

import ml_dtypes
import numpy as np
import pytest

from pushsum import (
    InvalidInputError,
    PeerTimeoutError,
    PeerUnavailableError,
    Shaping,
    fetch_estimate,
    fetch_fleet_metrics,
    sign_generation,
)
from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
from pushsum.peer.remote import fetch_devices
from tests.peer.support import create_model, is_near, wait_for_average, wait_until


def test_an_export_skips_dead_seeds_and_changes_no_ledger(open_peer, credentials_path, unreachable_address):
    first = open_peer(value=1)
    wait_for_average([first, open_peer(value=3, seeds=[first.address])], 2)
    assert is_near(fetch_estimate(credentials=credentials_path, seeds=[unreachable_address, first.address]).tensors, 2)
    report = audit_swarm(load_credentials(credentials_path), [first.address])
    assert report.is_balanced
    assert (report.peer_count, report.joined_weight, report.live_weight, report.unreachable) == (2, 2, 2, ())
    assert first.get_status().last_refusal is None


def test_an_export_keeps_every_dtype_and_shape_also_inside_an_event_loop(open_peer, credentials_path):
    async def export_model():
        return fetch_estimate(credentials=credentials_path, seeds=[peer.address]).tensors

    values = np.random.default_rng(0).uniform(0, 100, (100, 200))
    model = {
        np.dtype(each).name: values.astype(each) for each in ("f2", "f4", "f8", "i8", "u1", "?", ml_dtypes.bfloat16)
    }
    model |= {"scalar": np.array(7, np.int32), "empty": np.zeros((0, 2), np.float32)}
    peer = open_peer(model=model)
    tensors = asyncio.run(export_model())
    assert tensors.keys() == model.keys()
    for name, expected in model.items():
        assert (tensors[name].dtype, tensors[name].shape) == (expected.dtype, expected.shape)
        assert tensors[name].tobytes() == expected.tobytes()


def test_a_download_may_outlast_the_timeouts_of_both_ends(open_peer, credentials_path):
    model = {"w": np.random.default_rng(0).normal(size=100_000).astype(np.float32)}
    peer = open_peer(model=model, shaping=Shaping(bandwidth_bits_per_s=8e5))
    estimate = fetch_estimate(credentials=credentials_path, seeds=[peer.address], timeout_s=1)
    np.testing.assert_array_equal(estimate.tensors["w"], model["w"])


def test_an_export_names_its_generation(open_peer, credentials_path, swarm):
    peer = open_peer(value=1)
    peer.install_generation(sign_generation(swarm.directory, create_model(2)))
    estimate = fetch_estimate(credentials=credentials_path, seeds=[peer.address])
    assert estimate.generation == 1 and is_near(estimate.tensors, 2)


def test_a_peer_that_is_cut_off_refuses_an_export(open_peer, credentials_path, unreachable_seeds):
    peer = open_peer(seeds=unreachable_seeds)
    with pytest.raises(PeerTimeoutError, match=f"{peer.address}: not current: no other peer is reachable"):
        fetch_estimate(credentials=credentials_path, seeds=[peer.address], timeout_s=0.1)


@pytest.mark.parametrize("fetch_result", [fetch_estimate, fetch_fleet_metrics])
def test_bad_seeds_and_foreign_credentials_are_refused(fetch_result, open_peer, credentials_path, swarm_factory):
    peer = open_peer()
    for seeds in ([], peer.address, ["no port"]):
        with pytest.raises(InvalidInputError):
            fetch_result(credentials=credentials_path, seeds=seeds)
    with pytest.raises(PeerUnavailableError, match="certificate"):
        fetch_result(credentials=swarm_factory().enroll_device(), seeds=[peer.address])


def test_a_peer_that_is_not_current_lists_no_devices(open_peer, credentials_path, unreachable_seeds):
    peer = open_peer(seeds=unreachable_seeds)
    with pytest.raises(PeerTimeoutError, match="it is not current"):
        fetch_devices(credentials=credentials_path, seeds=[peer.address], timeout_s=0.2)
    assert len(fetch_devices(credentials=credentials_path, seeds=[peer.address, open_peer().address])) == 1


def test_a_host_whose_phones_all_sleep_lists_them(open_peer, credentials_path):
    host = open_peer()
    with open_peer(seeds=[host.address], listen=None):
        wait_until(lambda: host.get_status().member_count == 2)
    wait_until(lambda: not host.get_status().connection_count and not host.get_status().is_current)
    assert len(fetch_devices(credentials=credentials_path, seeds=[host.address])) == 2
