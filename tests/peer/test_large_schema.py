"""A schema at the documented limits can be read, fetched and published."""

import numpy as np

from pushsum import fetch_estimate, sign_generation
from pushsum.tensors.safetensors_io import decode_safetensors, encode_safetensors
from pushsum.tensors.schema import MAX_NAME_LENGTH, MAX_TENSOR_COUNT


def create_long_named_model(tensor_count):
    return {f"{index:\U00020000>{MAX_NAME_LENGTH}}": np.ones(1, np.float32) for index in range(tensor_count)}


def test_the_largest_schema_fits_a_safetensors_header():
    model = create_long_named_model(MAX_TENSOR_COUNT)
    tensors, metadata = decode_safetensors(b"".join(encode_safetensors(model, {"surrogate": "\ud800"})))
    assert (tensors.keys(), metadata) == (model.keys(), {"surrogate": "\ud800"})


def test_a_schema_of_several_megabytes_is_published_and_fetched(swarm, open_peer):
    model = create_long_named_model(500)
    peer = open_peer(model=model)
    assert peer.install_generation(sign_generation(swarm.directory, model)) == 1
    estimate = fetch_estimate(credentials=swarm.enroll_device("reader"), seeds=[peer.address])
    assert (estimate.generation, estimate.tensors.keys()) == (1, model.keys())
