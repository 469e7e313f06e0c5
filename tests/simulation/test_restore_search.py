import pytest

from tests.simulation.restore_search import run_seed


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 14, 45, 120])
def test_copies_that_meet_before_any_witness_keep_every_receipt(seed):
    run_seed(seed)
