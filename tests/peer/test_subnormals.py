"""A peer ignores its application's mode of flushing subnormal numbers."""

import numpy as np
import pytest


@pytest.fixture(params=["auto", "pairs"])
def swarm(swarm_factory, request):
    return swarm_factory(mixing=request.param)


def test_a_peer_mixes_a_subnormal_value_although_its_application_flushes_them(open_peer):
    torch = pytest.importorskip("torch")
    model = {"w": np.array([5.6e-45, 0.3], np.float32)}
    host = open_peer("host", model=model)
    if not torch.set_flush_denormal(True):
        pytest.skip("this CPU cannot flush subnormal numbers")
    try:
        phone = open_peer("phone", model=model, seeds=[host.address], adopt=True)
        assert model["w"][0] * np.float32(2) == 0
    finally:
        torch.set_flush_denormal(False)
    assert phone.get_estimate().tensors["w"].tobytes() == model["w"].tobytes()
    receipt = phone.submit_update({"w": np.array([0.0, 2.0])}, update_id="first")
    assert phone.wait_for_estimate(mixed_after=receipt).tensors["w"][1] > 1
