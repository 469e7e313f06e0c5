"""An update that names no generation is checked against the estimate that its caller has read."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from pushsum import StaleUpdateError, sign_generation
from tests.peer.support import create_model, wait_until


def test_an_update_from_the_replaced_model_is_refused_until_the_new_one_is_read(swarm, open_peer):
    seed = open_peer()
    peer = open_peer(seeds=[seed.address])
    peer.get_estimate()
    receipt = peer.submit_update(create_model(1.0), update_id="first")
    seed.install_generation(sign_generation(swarm.directory, create_model(5.0)))
    wait_until(lambda: peer.get_status().generation == 1)
    assert peer.submit_update(create_model(1.0), update_id="first") == receipt
    with pytest.raises(StaleUpdateError, match="for generation 0"):
        peer.submit_update(create_model(1.0), update_id="second")
    peer.get_estimate()
    assert peer.submit_update(create_model(1.0), update_id="second").generation == 1


def test_a_read_in_another_thread_does_not_admit_an_update_from_the_replaced_model(swarm, open_peer):
    peer = open_peer()
    peer.get_estimate()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(peer.install_generation, sign_generation(swarm.directory, create_model(5.0))).result()
        wait_until(lambda: executor.submit(peer.get_estimate).result().generation == 1)
    with pytest.raises(StaleUpdateError, match="for generation 0"):
        peer.submit_update(create_model(1.0), update_id="old")
