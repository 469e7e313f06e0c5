"""Accuracy, linearity and size of the distance sketch."""

import numpy as np
import pytest

from pushsum.codec.sketch import compute_sketch, estimate_rms
from pushsum.errors import ProtocolError

SIZE = 1 << 18


def create_difference(kind):
    rng, values = np.random.default_rng(0), np.zeros((SIZE // 256, 256))
    if kind == "normal":
        values += rng.normal(size=values.shape)
    elif kind == "constant":
        values += 3
    elif kind == "rank one":
        values += rng.normal(size=(len(values), 1)) * rng.normal(size=256)
    elif kind == "one row":
        values[17] = rng.normal(size=256)
    else:
        values[-1, -1] = 1e6
    return values.ravel()


@pytest.mark.parametrize("kind", ["normal", "constant", "rank one", "one row", "one outlier"])
def test_rms_error_is_about_five_percent(kind):
    values, bounds = create_difference(kind), (0, SIZE)
    estimates = np.array([estimate_rms(compute_sketch(values, bounds, seed), bounds) for seed in range(30)])
    errors = estimates / np.sqrt(np.mean(values**2)) - 1
    assert np.sqrt(np.mean(errors**2)) < 0.06


def test_sketch_is_linear_and_separates_segments():
    first, second = np.random.default_rng(1).normal(size=(2, 50_000))
    bounds = (0, 1, 9, 20_000, 50_000)
    second[9:20_000] = first[9:20_000]
    difference = compute_sketch(first, bounds, 5) - compute_sketch(second, bounds, 5)
    np.testing.assert_allclose(difference, compute_sketch(first - second, bounds, 5), atol=1e-4)
    rms = estimate_rms(difference, bounds)
    assert rms[0] == pytest.approx(abs(first[0] - second[0]))
    assert rms[2] == 0


def test_sketch_of_many_tensors_fits_8_kib():
    bounds = (0, *np.cumsum([1, 50, 20_000] * 100).tolist())
    assert compute_sketch(np.ones(bounds[-1]), bounds, 0).nbytes <= 8192


def test_huge_values_give_a_finite_sketch():
    sketch = compute_sketch(np.full(5000, 1e308), (0, 5000), 0)
    assert np.isfinite(estimate_rms(sketch, (0, 5000))).all()


@pytest.mark.parametrize("sketch", [np.zeros(3), np.zeros((2, 2)), np.full(4, np.nan), np.full(4, np.inf)])
def test_malformed_sketch_is_refused(sketch):
    with pytest.raises(ProtocolError):
        estimate_rms(sketch, (0, 4))
