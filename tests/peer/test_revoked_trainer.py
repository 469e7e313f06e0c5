import numpy as np

from pushsum import Peer, sign_generation
from pushsum.identity.authority import open_authority
from pushsum.peer.remote import fetch_devices
from tests.peer.support import wait_until


def test_a_revoked_trainer_does_not_scale_down_later_steps(swarm, credentials_path, tmp_path):
    def open_peer(name, **options):
        path = swarm.enroll_device(name)
        return Peer(tmp_path / name, credentials=path, model=model, listen="127.0.0.1:0", **options)

    model = {"w": np.ones(4)}
    with open_peer("healthy") as healthy, open_peer("idle", seeds=[healthy.address]):
        with open_peer("faulty", seeds=[healthy.address]) as faulty:
            faulty.submit_update(model, update_id="step", as_step=True, step_weight=1000)
            wait_until(lambda: healthy.get_status().trainer_count == 1)
            reader = {"credentials": credentials_path, "seeds": [healthy.address]}
            wait_until(lambda: {each.name for each in fetch_devices(**reader)} == {"healthy", "idle", "faulty"})
        with open_authority(swarm.directory) as authority:
            healthy.install_revocation_list(authority.revoke_devices(["faulty"]).data)
        wait_until(lambda: healthy.get_status().trainer_count == 0)
        healthy.install_generation(sign_generation(swarm.directory, model))
        healthy.submit_update(model, update_id="step", as_step=True, generation=1)
        wait_until(lambda: healthy.get_status().mixed_update_index == 1)
        # The only remaining trainer moves the model by its whole step.
        np.testing.assert_allclose(healthy.get_estimate().tensors["w"], 2, rtol=0.01)


def test_a_revoked_directory_counts_again_under_another_name(swarm, credentials_path, tmp_path):
    def open_peer(directory_name, name, **options):
        options |= {"credentials": swarm.enroll_device(name), "listen": "127.0.0.1:0"}
        return Peer(tmp_path / directory_name, model={"w": np.ones(4)}, **options)

    def wait_for_devices(has_left_by_name):
        reader = {"credentials": credentials_path, "seeds": [first.address]}
        wait_until(lambda: {each.name: each.has_left for each in fetch_devices(**reader)} == has_left_by_name)

    with open_peer("first", "first") as first:
        with open_peer("phone", "old", seeds=[first.address]):
            wait_for_devices({"first": False, "old": False})
        with open_authority(swarm.directory) as authority:
            first.install_revocation_list(authority.revoke_devices(["old"]).data)
        wait_for_devices({"first": False, "old": True})
        with open_peer("phone", "new", seeds=[first.address]):
            wait_for_devices({"first": False, "new": False})
