import pytest

from tests.simulation.life_cycle_search import run_seed


@pytest.mark.parametrize("seed", range(4))
def test_many_starts_of_each_peer_keep_every_receipt(seed):
    run_seed(seed)
