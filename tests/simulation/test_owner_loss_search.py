import pytest

from tests.simulation.owner_loss_search import run_seed


@pytest.mark.parametrize("seed", range(8))
def test_the_loss_of_an_owner_loses_no_update_of_another_peer(seed):
    assert run_seed(seed) is None
