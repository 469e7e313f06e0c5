"""Generations with incompressible tensor names, and with peers that compare only generation numbers."""

import random
import shutil
import string

import numpy as np
import pytest

from pushsum import CredentialsError, fetch_estimate, sign_generation
from pushsum.fleet.document_gossip import DocumentGossip
from pushsum.tensors.schema import MAX_NAME_LENGTH, MAX_TENSOR_COUNT
from tests.peer.support import create_model, is_near, wait_until
from tests.peer.test_restored_authority import wait_for_next_signing_time


def test_a_schema_with_incompressible_names_is_published(swarm, open_peer):
    rng = random.Random(0)
    names = ("".join(rng.choices(string.ascii_letters, k=200)) for _ in range(MAX_TENSOR_COUNT))
    model = dict.fromkeys(names, np.ones(1, np.float32))
    generation = sign_generation(swarm.directory, model)
    with open_peer("seed", model=model) as seed:
        assert seed.install_generation(generation) == 1
    assert open_peer("seed", model=model).get_estimate().generation == 1


@pytest.mark.xfail(reason="H33", strict=True, raises=CredentialsError)
def test_the_largest_schema_with_incompressible_names_is_signed(swarm):
    rng, characters = random.Random(0), list(filter(str.isprintable, map(chr, range(0x100, 0x32000))))
    names = ("".join(rng.choices(characters, k=MAX_NAME_LENGTH)) for _ in range(MAX_TENSOR_COUNT))
    assert sign_generation(swarm.directory, dict.fromkeys(names, np.ones(1, np.float32)))


@pytest.mark.xfail(reason="W39", raises=AssertionError)
def test_peers_that_send_no_digests_do_not_mix_two_generations_of_one_number(swarm, open_peer, tmp_path, monkeypatch):
    # Release 0.3 neither sends nor reads `DocumentInventory.digests`.
    monkeypatch.setattr(DocumentGossip, "_list_digests", lambda self: ())
    seed, phone, backup = open_peer(), open_peer("phone"), shutil.copytree(swarm.directory, tmp_path / "backup")
    with phone:
        phone.install_generation(sign_generation(swarm.directory, create_model(2)))
        phone.submit_update(create_model(1000), update_id="poison", generation=1)
    wait_for_next_signing_time()
    seed.install_generation(sign_generation(backup, create_model(2)))
    open_peer("phone", seeds=[seed.address])
    wait_until(lambda: seed.get_status().last_refusal or not is_near(seed.get_estimate().tensors, 2))
    assert is_near(seed.get_estimate().tensors, 2)


def test_an_export_from_a_seed_keeps_negative_zeros(swarm, open_peer, credentials_path):
    model = {"w": np.array([-0.0, 1, 0, 2], np.float32)}
    seed = open_peer(model=model)
    seed.install_generation(sign_generation(swarm.directory, model))
    assert (
        fetch_estimate(credentials=credentials_path, seeds=[seed.address]).tensors["w"].tobytes()
        == model["w"].tobytes()
    )
