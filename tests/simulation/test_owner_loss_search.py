import pytest

from tests.simulation.owner_loss_search import run_seed


@pytest.mark.parametrize("seed", range(8))
def test_the_loss_of_an_owner_loses_no_update_of_another_peer(seed):
    assert run_seed(seed) is None


@pytest.mark.parametrize("seed", [2, 3, 6, 7])
def test_each_update_counts_once_if_another_peer_departs_before_the_owner_returns(seed):
    assert run_seed(seed, has_second_fault=True) is None
