"""Seeds of the fault search that show open bugs. Each id names an entry in journal/bugs."""

import pytest

from pushsum.testing.simulator.fault_search import run_seed

BUG_IDS_BY_SEED = {
    50003330: "W1310",
    50004474: "W1311",
    50004226: "W1312",
    50005633: "W1313",
    50005478: "W1314",
    50007465: "L1315",
}


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=pytest.mark.xfail(reason=bug_id, strict=False, raises=AssertionError))
        for seed, bug_id in BUG_IDS_BY_SEED.items()
    ],
)
def test_the_seed_passes_all_checks(seed):
    """It is not strict, since any change of the protocol alters what a seed does."""
    assert run_seed(seed).failures == {}
