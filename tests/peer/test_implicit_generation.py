"""An update that names no generation is checked against the estimate that its caller has read."""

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
