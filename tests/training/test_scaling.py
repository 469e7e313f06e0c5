import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.training.scaling import StepLimiter, compute_step_scale
from pushsum.training.settings import TrainerSettings


def compute_all_scales(weights, max_scale):
    return [compute_step_scale(weight, np.delete(weights, index), max_scale) for index, weight in enumerate(weights)]


def test_scales_are_proportional_to_weights_below_the_cap():
    assert compute_all_scales([1.0, 2.0, 3.0], 2.0) == pytest.approx([0.5, 1.0, 1.5])


def test_a_peer_without_partners_has_scale_one():
    assert compute_step_scale(1200.0, [], 2.0) == 1.0


@pytest.mark.parametrize("max_scale", [1.0, 1.5, 2.0, 8.0])
@pytest.mark.parametrize("sigma", [0.0, 1.0, 10.0])
def test_capped_scales_average_one(max_scale, sigma):
    weights = np.sort(np.random.default_rng(0).lognormal(0, sigma, 40))
    scales = compute_all_scales(weights, max_scale)
    assert np.mean(scales) == pytest.approx(1.0)
    assert max(scales) <= max_scale
    assert np.all(np.diff(scales) >= -1e-9)


def test_an_outlier_is_clipped_and_a_lasting_rise_is_not():
    limiter = StepLimiter()
    scales = [limiter.compute_scale(norm) for norm in [0, 0, 0, 1, 1, 1, 1.5] + [100] * 6]
    assert scales[:7] == [1] * 7
    assert scales[7] == pytest.approx(0.02)
    assert scales[-1] == 1


@pytest.mark.parametrize(
    "arguments",
    [
        {"steps_per_update": 0},
        {"steps_per_update": 2.5},
        {"steps_per_update": True},
        {"max_step_scale": 0.5},
        {"drift_gain": float("nan")},
        {"mix_timeout_rounds": float("inf")},
        {"rebase": "no"},
    ],
)
def test_invalid_settings_are_named(arguments):
    with pytest.raises(InvalidInputError, match=next(iter(arguments))):
        TrainerSettings(**arguments)
