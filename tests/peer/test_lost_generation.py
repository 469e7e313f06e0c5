"""A generation whose model is lost does not strand a peer that is further behind."""

from pushsum import sign_generation
from tests.peer.support import create_model, wait_for_average, wait_until


def test_a_peer_two_generations_behind_switches_to_the_last_available_one(swarm, open_peer, tmp_path):
    open_peer("late").close()
    with open_peer("seed") as seed:
        seed.install_generation(sign_generation(swarm.directory, create_model(1.0)))
    sign_generation(swarm.directory, create_model(2.0))
    # The only peer that has the second document has no piece of its model.
    (tmp_path / "late" / "generation.signed").write_bytes((swarm.directory / "generation.signed").read_bytes())
    seed = open_peer("seed")
    late = open_peer("late", seeds=[seed.address])
    wait_until(lambda: late.get_status().generation == 1 and seed.get_status().pending_generation == 2)
    assert late.get_status().pending_generation == 2
    late.submit_update(create_model(4.0), update_id="1", generation=1)
    wait_for_average([seed, late], 3.0)
    late.close()
    seed.close()
    new = open_peer(seeds=[open_peer("seed").address])
    wait_until(lambda: new.get_status().generation == 1)


def test_only_recent_generation_documents_are_kept(swarm, open_peer, tmp_path):
    peer = open_peer("peer")
    for value in range(7):
        peer.install_generation(sign_generation(swarm.directory, create_model(value)))
    assert len(list((tmp_path / "peer").glob("generation*.signed"))) == 4
