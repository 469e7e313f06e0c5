import pytest

from tests.simulation.provisional_search import run_seed


@pytest.mark.parametrize("seed", range(4))
def test_updates_count_once_through_handovers_while_their_weight_is_absent(seed):
    run_seed(seed)
