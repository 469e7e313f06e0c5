"""Generations with incompressible tensor names."""

import random
import string

import numpy as np

from pushsum import fetch_estimate, sign_generation
from pushsum.tensors.schema import MAX_NAME_LENGTH, MAX_TENSOR_COUNT


def test_a_schema_with_incompressible_names_is_published(swarm, open_peer):
    rng = random.Random(0)
    names = ("".join(rng.choices(string.ascii_letters, k=200)) for _ in range(MAX_TENSOR_COUNT))
    model = dict.fromkeys(names, np.ones(1, np.float32))
    generation = sign_generation(swarm.directory, model)
    with open_peer("seed", model=model) as seed:
        assert seed.install_generation(generation) == 1
    assert open_peer("seed", model=model).get_estimate().generation == 1


def test_the_largest_schema_with_incompressible_names_is_signed(swarm):
    rng, characters = random.Random(0), list(filter(str.isprintable, map(chr, range(0x100, 0x32000))))
    names = ("".join(rng.choices(characters, k=MAX_NAME_LENGTH)) for _ in range(MAX_TENSOR_COUNT))
    assert sign_generation(swarm.directory, dict.fromkeys(names, np.ones(1, np.float32)))


def test_an_export_from_a_seed_keeps_negative_zeros(swarm, open_peer, credentials_path):
    model = {"w": np.array([-0.0, 1, 0, 2], np.float32)}
    seed = open_peer(model=model)
    seed.install_generation(sign_generation(swarm.directory, model))
    assert (
        fetch_estimate(credentials=credentials_path, seeds=[seed.address]).tensors["w"].tobytes()
        == model["w"].tobytes()
    )
