import pytest

from pushsum.errors import InvalidInputError
from pushsum.training.settings import TrainerSettings


@pytest.mark.parametrize(
    "arguments",
    [
        {"steps_per_update": 0},
        {"steps_per_update": 2.5},
        {"steps_per_update": True},
        {"max_step_ratio": 0.5},
        {"max_step_ratio": float("nan")},
        {"mix_timeout_rounds": float("inf")},
        {"overlap_threshold_rounds": "no"},
        {"compress_steps": 0},
    ],
)
def test_invalid_settings_are_named(arguments):
    with pytest.raises(InvalidInputError, match=next(iter(arguments))):
        TrainerSettings(**arguments)
