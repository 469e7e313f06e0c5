import math

import numpy as np
import pytest

from pushsum import InvalidInputError, MetricValue
from pushsum.metrics.recorder import MetricRecorder
from pushsum.wire.messages.metrics import MAX_NAME_COUNT


def test_values_are_weighted_by_example_count_and_taken_once():
    recorder = MetricRecorder()
    for value, example_count in ((np.float32(1), 3), (np.array([5.0]), np.int64(1)), (100, 0)):
        recorder.record_value("loss", value, example_count)
    assert recorder.take_values() == {"loss": MetricValue(2, 4)}
    assert recorder.take_values() == {}


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        *(((name, 1, 1), "name") for name in ("", "x" * 65, "a\nb", "\x1b[2J", "\u202e", "\ud800", b"loss", None)),
        *((("loss", value, 1), "value") for value in (math.nan, -math.inf, 1e31, 10**400, "1", None, 1j, np.ones(2))),
        *((("loss", 1, count), "example_count") for count in (-1, math.nan, math.inf, "1", None)),
    ],
)
def test_bad_input_is_refused_with_its_cause(arguments, expected):
    with pytest.raises(InvalidInputError, match=expected):
        MetricRecorder().record_value(*arguments)


def test_the_name_limit_covers_earlier_windows():
    recorder = MetricRecorder()
    for index in range(MAX_NAME_COUNT):
        recorder.record_value(f"loss {index}", 1, 1)
        recorder.take_values()
    with pytest.raises(InvalidInputError, match="the limit is 16 names"):
        recorder.record_value("loss 16", 1, 1)
    recorder.record_value("loss 0", 1, 1)
