"""The fuzzer finds planted faults."""

import struct

import numpy as np
import pytest

from tests.fuzzing import fuzz_parser


def test_unexpected_exception_is_reported_with_its_input():
    with pytest.raises(struct.error) as caught:
        fuzz_parser(struct.Struct("<I").unpack, [bytes(4)], ValueError)
    assert "fuzz seed 0" in caught.value.__notes__[0]


def test_allocation_of_a_declared_length_is_reported():
    with pytest.raises((AssertionError, MemoryError), match="allocate"):
        fuzz_parser(lambda data: np.empty(struct.unpack("<I", data), np.uint8), [bytes(4)], struct.error)
