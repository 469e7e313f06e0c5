import numpy as np
import pytest

from pushsum.codec.fixed_point import Segments, convert_to_fixed_point
from pushsum.codec.low_bits import fill_low_bits

BOUNDS = (0, 40_000, 40_010, 40_020)
SEGMENTS = Segments(BOUNDS)
VALUES = np.random.default_rng(0).integers(-3, 4, BOUNDS[-1]) * 0.5


def compute_noise(own_steps, exponent, secret=b"secret"):
    values = convert_to_fixed_point(VALUES, SEGMENTS)
    filled = fill_low_bits(values, BOUNDS, own_steps, np.full(3, exponent), secret)
    assert np.array_equal(values.compute_values(SEGMENTS), VALUES)
    return filled.compute_values(SEGMENTS) - VALUES


@pytest.mark.parametrize("bit_count", [1, 7, 8, 15, 16, 40])
@pytest.mark.parametrize("step_exponent", [-1, -4])
def test_the_noise_is_unbiased_and_uniform_modulo_the_step(step_exponent, bit_count):
    step, exponent = 2.0**step_exponent, step_exponent - bit_count
    noise = compute_noise((step, 0.0, 2.0**exponent), exponent)
    assert not noise[VALUES == 0].any() and not noise[BOUNDS[1] :].any()
    noise = noise[: BOUNDS[1]][VALUES[: BOUNDS[1]] != 0]
    assert np.abs(noise).max() <= step / 2 and abs(noise.mean()) < step / 100
    integers = np.ldexp(noise, -exponent).astype(np.int64)
    assert [(integers >> index & 1).mean() for index in range(bit_count)] == pytest.approx([0.5] * bit_count, abs=0.02)


def test_the_noise_depends_on_the_secret():
    assert not np.array_equal(compute_noise((0.5,), -5), compute_noise((0.5,), -5, b"other"))


@pytest.mark.parametrize("exponent", [3, -62, -1074])
def test_a_grid_that_cannot_hold_the_values_gets_no_noise(exponent):
    assert not compute_noise((0.5,) * 3, exponent).any()
