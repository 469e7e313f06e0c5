import numpy as np
import pytest

from pushsum.ledger.local_mass import compute_digest
from tests.ledger.support import UNIT, create_peer, get_mass, get_stripe_values


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("weight", [-2, 0, 3])
def test_rebase_keeps_the_mass_and_install_adds_the_counted_change(dtype, weight):
    rng, state = np.random.default_rng(0), create_peer(dtype=dtype)
    holding, stripe = state.holding, state.stripes[0]
    holding.weight = weight * UNIT
    expected = state.compute_mass()
    for counted_weight in range(-1, 6):
        values, change = rng.normal(size=(2, 6))
        holding.rebase(stripe, values)
        np.testing.assert_array_equal(holding.estimate[:6], values.astype(dtype))
        moved, steps = holding.estimate[:6] + change, np.array([2.0**-counted_weight, 0])
        holding.install(stripe, change, steps, counted_weight * UNIT)
        moved[:5] = np.rint(moved[:5] / steps[0]) * steps[0]
        np.testing.assert_array_equal(holding.estimate[:6], moved.astype(dtype))
        expected[:6] += counted_weight * change
        np.testing.assert_allclose(state.compute_mass(), expected, rtol=0, atol=1e-13)
        assert holding.get_digest(stripe) == compute_digest(holding.estimate[:6])


def test_negative_zero_has_the_digest_of_zero():
    states = [create_peer(value=value) for value in (0.0, -0.0)]
    assert len({state.holding.get_digest(state.stripes[0]) for state in states}) == 1


def test_only_a_change_of_pending_mass_marks_a_stripe():
    state = create_peer()
    holding, (first, second) = state.holding, state.stripes
    holding.add_pending(first, np.ones(6), 0.0)
    holding.rebase(first, np.full(6, 2.0))
    holding.add_to_sum(second, np.ones(6), 3.0)
    assert (holding.changed_stripes, holding.pending) == (set(), {})
    holding.merge_pending(second)
    assert (holding.changed_stripes, holding.sums) == ({1}, {})
    assert (get_stripe_values(holding.estimate), get_mass(state)) == ([2, 3], [6, 9])
