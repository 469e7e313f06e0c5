import pytest

from tests.simulation.provisional_search import run_seed


@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=pytest.mark.xfail(reason="W161")), 2, 3])
def test_updates_count_once_through_handovers_while_their_weight_is_absent(seed):
    run_seed(seed)
