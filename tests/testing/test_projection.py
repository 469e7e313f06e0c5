from itertools import pairwise

import numpy as np
import pytest

from pushsum.testing.oracle.projection import Projection, compute_norms


def create_model(seed):
    rng = np.random.default_rng(seed)
    return {"large": rng.normal(size=(301, 100)), "small": rng.normal(size=7), "empty": np.zeros(0)}


def test_projection_is_linear_and_preserves_norms():
    first, second = create_model(1), create_model(2)
    projection = Projection(first, 256)
    combined = projection.project_tensors({name: 3 * first[name] + second[name] for name in first})
    np.testing.assert_allclose(combined, 3 * projection.project_tensors(first) + projection.project_tensors(second))
    _, large, small = compute_norms(projection.project_tensors(first), projection.bounds)
    assert large == pytest.approx(np.linalg.norm(first["large"]), rel=0.15)
    assert small == pytest.approx(np.linalg.norm(first["small"]))


def test_each_stripe_has_its_own_sums():
    model = {"first": np.ones(50_000), "second": np.ones(50_000)}
    projection = Projection(model, 256)
    assert len(projection.stripe_bounds) == 4
    model["first"][33_333:], model["second"][:16_666] = 0, 0
    vector = projection.project_tensors(model)
    assert [vector[start:stop].any() for start, stop in pairwise(projection.stripe_bounds)] == [True, False, True]


@pytest.mark.parametrize("index", [0, 12_345, 30_099])
def test_a_single_wrong_value_shows_at_full_size(index):
    model = {name: np.zeros_like(tensor) for name, tensor in create_model(0).items()}
    model["large"].flat[index] = 5.0
    projection = Projection(model, 256)
    assert compute_norms(projection.project_tensors(model), projection.bounds)[0] == 5.0
